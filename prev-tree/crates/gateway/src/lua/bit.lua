-- The bit library: operations on signed numbers of 32 bits. The host does them, and this checks their arguments.

local host = ...
local operate = host.operate_on_bits

local function with_two(name)
  return function(...) return operate(name, host.number_at(1, ...), host.number_at(2, ...)) end
end

-- Redis takes the others from the last, which decides which one an error blames.
local function with_any(name)
  return function(...)
    local result, all = operate("bor", host.number_at(1, ...), 0), { ... }
    for index = select("#", ...), 2, -1 do
      result = operate(name, result, tonumber(all[index]) or host.number_at(index, ...))
    end
    return result
  end
end

local bit = {}
for name in ("lshift rshift arshift rol ror"):gmatch("%S+") do bit[name] = with_two(name) end
for name in ("band bor bxor"):gmatch("%S+") do bit[name] = with_any(name) end

local function signed_at(position, ...)
  return operate("bor", host.number_at(position, ...), 0)
end

function bit.tobit(...) return signed_at(1, ...) end
function bit.bnot(...) return operate("bxor", signed_at(1, ...), -1) end
function bit.bswap(...) return operate("bswap", signed_at(1, ...), 0) end

-- A negative count of digits asks for capitals.
function bit.tohex(...)
  local subject, digits = signed_at(1, ...), select("#", ...) < 2 and 8 or signed_at(2, ...)
  local text = string.format(digits < 0 and "%08X" or "%08x", subject % 2^32)
  return text:sub(9 - math.min(math.abs(digits), 8))
end

return bit
