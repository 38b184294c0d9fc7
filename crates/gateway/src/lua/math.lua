-- The math library, with Redis's generator of random numbers. A script that seeds it draws what it would draw there.
--
-- Lua's own is C's `rand`, which all threads share, and which begins alike in every process.

local host = ...
local floor = math.floor

local library = {}
for name, member in pairs(math) do library[name] = member end

function library.random(...)
  host.random_state = host.next_random_state(host.random_state)
  local fraction = floor(host.random_state / 2^17) % (2^31 - 1) / (2^31 - 1)
  local count, low, high = select("#", ...), ...
  if count == 0 then return fraction end
  if count > 2 then error("wrong number of arguments", 2) end
  if count == 1 then low, high = 1, low end
  low, high = host.integer(low), host.integer(high)
  if low > high then error("bad argument #" .. count .. " to 'random' (interval is empty)", 2) end
  return floor(fraction * host.integer(high - low + 1)) + low
end

function library.randomseed(seed)
  host.random_state = host.integer(seed) % 2^32 * 2^16 + 0x330e
end

return library
