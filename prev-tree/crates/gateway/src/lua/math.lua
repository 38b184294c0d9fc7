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
  local count = select("#", ...)
  if count == 0 then return fraction end
  if count > 2 then error("wrong number of arguments") end
  local low = count == 1 and 1 or host.integer_at(1, ...)
  local high = host.integer_at(count, ...)
  if low > high then host.blame(count, "interval is empty") end
  return floor(fraction * host.integer_at(1, high - low + 1)) + low
end

function library.randomseed(...)
  host.random_state = host.integer_at(1, ...) % 2^32 * 2^16 + 0x330e
end

return library
