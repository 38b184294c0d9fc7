-- KEYS: the stock, the buyer and the order. ARGV: the most that may be sold, and the order's value.
for index = 1, 2 do
  if tonumber(redis.call('GET', KEYS[index]) or 0) >= tonumber(ARGV[1]) then return false end
end
redis.call('SET', KEYS[3], ARGV[2])
return {redis.call('INCR', KEYS[1]), redis.call('INCR', KEYS[2])}
