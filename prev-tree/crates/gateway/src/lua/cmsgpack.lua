-- The cmsgpack library. Tables are walked in Lua, so that the limits on a script's time and memory cover that.

local host = ...

-- As in Redis, a table that lies deeper is packed as nil.
local DEPTH_MAX = 16
-- Redis wants room for each argument twice, on a stack of 8,000.
local ARGUMENTS_MAX = 4000

-- How many keys a table has, and whether those are the whole numbers from 1 to that count.
local function measure(subject)
  local count, highest = 0, 0
  for key in pairs(subject) do
    count = count + 1
    highest = math.max(highest, type(key) == "number" and key >= 1 and key % 1 == 0 and key or math.huge)
  end
  return count, highest == count
end

local function pack(parts, value, depth)
  if type(value) ~= "table" or depth == DEPTH_MAX then
    parts[#parts + 1] = host.pack_scalar(value)
    return
  end
  value = host.contents(value)
  local count, is_array = measure(value)
  parts[#parts + 1] = host.pack_header(count, is_array)
  if is_array then
    for index = 1, count do pack(parts, value[index], depth + 1) end
    return
  end
  for key, item in pairs(value) do
    pack(parts, key, depth + 1)
    pack(parts, item, depth + 1)
  end
end

return {
  _NAME = "cmsgpack",
  _VERSION = "lua-cmsgpack 0.4.0",
  pack = function(...)
    if select("#", ...) == 0 then host.blame(0, "MessagePack pack needs input.") end
    if select("#", ...) > ARGUMENTS_MAX then host.blame(0, "Too many arguments for MessagePack pack.") end
    local parts, values = {}, { ... }
    for index = 1, select("#", ...) do pack(parts, values[index], 0) end
    return table.concat(parts)
  end,
  unpack = function(...)
    local values, count, problem = host.unpack_all(host.text_at(1, ...))
    -- Lua itself complains of a key, and names no line then.
    if problem then error(problem, string.find(problem, "^table index") and 0 or 1) end
    return unpack(values, 1, count)
  end,
}
