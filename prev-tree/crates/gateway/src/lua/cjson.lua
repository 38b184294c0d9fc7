-- The cjson library. Encoding is in Lua, so that the limits on a script's time and memory cover it.

local host = ...
local byte, concat, format, gsub, huge = string.byte, table.concat, string.format, string.gsub, math.huge

local DEPTH_MAX = 1000
local ESCAPES = { ['"'] = '\\"', ["\\"] = "\\\\", ["/"] = "\\/", ["\b"] = "\\b", ["\f"] = "\\f", ["\n"] = "\\n",
  ["\r"] = "\\r", ["\t"] = "\\t" }

local function escape(character)
  return ESCAPES[character] or format("\\u%04x", byte(character))
end

local function quote(text)
  return '"' .. gsub(text, '[%c"\\/]', escape) .. '"'
end

-- The length of a table whose keys are all whole numbers from 1 up. For any other, 0 or less.
local function array_length(subject)
  local length, count = 0, 0
  for key in pairs(subject) do
    if type(key) ~= "number" or key < 1 or key % 1 ~= 0 then return 0 end
    -- Redis keeps the length in 32 bits. So a table whose keys are large, as times and ids are, becomes an object.
    if key > length then length = key < 2^31 and key or -2^31 end
    count = count + 1
  end
  if length > 10 and length > 2 * count then error("Cannot serialise table: excessively sparse array") end
  return length
end

local function encode(value, depth)
  local kind = type(value)
  if value == nil or value == host.null then
    return "null"
  elseif kind == "boolean" then
    return tostring(value)
  elseif kind == "string" then
    return quote(value)
  elseif kind == "number" and -huge < value and value < huge then
    return format("%.14g", value)
  elseif kind ~= "table" then
    error("Cannot serialise " .. kind .. (kind == "number" and ": must not be NaN or Inf" or ": type not supported"))
  elseif depth > DEPTH_MAX then
    error("Cannot serialise, excessive nesting (" .. depth .. ")")
  end

  value = host.contents(value)
  local parts = {}
  for index = 1, array_length(value) do parts[index] = encode(rawget(value, index), depth + 1) end
  if #parts > 0 then return "[" .. concat(parts, ",") .. "]" end
  for key, item in pairs(value) do
    if type(key) ~= "string" and type(key) ~= "number" then
      error("Cannot serialise " .. type(key) .. ": table key must be a number or string")
    end
    parts[#parts + 1] = quote(type(key) == "number" and encode(key) or key) .. ":" .. encode(item, depth + 1)
  end
  return "{" .. concat(parts, ",") .. "}"
end

local function only(...)
  if select("#", ...) ~= 1 then host.blame(1, "expected 1 argument") end
  return ...
end

return {
  _NAME = "cjson",
  _VERSION = "2.1.0",
  null = host.null,
  encode = function(...) return encode(only(...), 1) end,
  decode = function(...)
    local value, problem = host.decode_json(host.text_at(1, only(...)))
    if problem then error(problem) end
    return value
  end,
}
