-- The bit library: operations on signed numbers of 32 bits. The host does them, and this checks their arguments.

local operate = (...).operate_on_bits

local function number(argument)
  return tonumber(argument) or error("bad argument to the bit library (number expected)", 0)
end

local function with_two(name)
  return function(subject, other) return operate(name, number(subject), number(other)) end
end

local function with_any(name)
  return function(first, ...)
    local result, others = operate("bor", number(first), 0), { ... }
    for index = 1, select("#", ...) do result = operate(name, result, number(others[index])) end
    return result
  end
end

local bit = {}
for name in ("lshift rshift arshift rol ror"):gmatch("%S+") do bit[name] = with_two(name) end
for name in ("band bor bxor"):gmatch("%S+") do bit[name] = with_any(name) end

function bit.tobit(subject) return bit.bor(subject) end
function bit.bnot(subject) return bit.bxor(subject, -1) end
function bit.bswap(subject) return operate("bswap", number(subject), 0) end

-- A negative count of digits asks for capitals.
function bit.tohex(subject, ...)
  local digits = select("#", ...) == 0 and 8 or bit.tobit(...)
  local text = string.format(digits < 0 and "%08X" or "%08x", bit.tobit(subject) % 2^32)
  return text:sub(9 - math.min(math.abs(digits), 8))
end

return bit
