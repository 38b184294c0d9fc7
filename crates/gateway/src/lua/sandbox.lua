-- Builds the only globals that a script can see. Returns them, and the function that runs a script among them.
--
-- Two rules keep a script in its bounds:
--
-- 1. The gateway looks at the clock at every call of a function, and every hundred instructions. It cannot interrupt
--    a function that is written in C. So those that can run for long on little memory are wrapped, and say
--    beforehand how long at worst. For a search, that is found by a rehearsal (patterns.rs).
-- 2. A script cannot catch the error that stops it.

local host, libraries = ...
local error, pcall, rawset, select, tostring, type = error, pcall, rawset, select, tostring, type
local abs, insert, remove, rep, sort = math.abs, table.insert, table.remove, string.rep, table.sort

-- Scripts share one interpreter, so nothing that they share can be changed.

local frozen = {}

local function refuse_change()
  error("Attempt to modify a readonly table", 2)
end

local function freeze(contents)
  local proxy = setmetatable({}, { __index = contents, __newindex = refuse_change, __metatable = false })
  frozen[proxy] = true
  return proxy
end

local function changeable(subject)
  if frozen[subject] then refuse_change() end
  return subject
end

local function pick(library, names)
  local picked = {}
  for name in names:gmatch("%S+") do picked[name] = library[name] end
  return picked
end

-- Rule 1.

local function afford(steps)
  if not (steps <= host.steps_max) then host.give_up() end
end

local strings = pick(string, "byte char format len lower reverse sub upper")

function strings.find(subject, pattern, start, is_plain)
  host.afford_search(is_plain and "plain" or "find", subject, pattern, start)
  return string.find(subject, pattern, start, is_plain)
end

function strings.match(subject, pattern, start)
  host.afford_search("match", subject, pattern, start)
  return string.match(subject, pattern, start)
end

function strings.gmatch(subject, pattern)
  host.afford_search("gmatch", subject, pattern)
  return string.gmatch(subject, pattern)
end

function strings.gsub(subject, pattern, replacement, count)
  host.afford_search("gsub", subject, pattern, replacement)
  return string.gsub(subject, pattern, replacement, count)
end

function strings.rep(text, count)
  afford(abs(count))
  return rep(text, count)
end

local tables = pick(table, "concat getn maxn")

function tables.insert(list, ...)
  if select("#", ...) > 1 then afford(abs(#list - ...)) end
  return insert(changeable(list), ...)
end

function tables.remove(list, position)
  if position then afford(abs(#list - position)) end
  return remove(changeable(list), position)
end

-- With a comparison in Lua, the clock is looked at meanwhile.
function tables.sort(list, is_before)
  return sort(changeable(list), function(one, other)
    if is_before then return is_before(one, other) end
    return one < other
  end)
end

-- Rule 2. Whatever error the gateway raises is a userdata, which a script cannot make.

local function pass_on_fatal(succeeded, ...)
  local problem = ...
  if not succeeded and (type(problem) == "userdata" or problem == "not enough memory") then error(problem, 0) end
  return succeeded, ...
end

local function try(...)
  return pass_on_fatal(pcall(...))
end

-- Lua would run the handler of rule 1's error with the clock switched off.
local function handle(handler, succeeded, ...)
  if succeeded then return true, ... end
  local _, handled = try(handler, ...)
  return false, handled
end

-- The redis library.

local call_command

local redis = {
  LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
  REDIS_VERSION = "7.2.0", REDIS_VERSION_NUM = 0x070200,
}

function redis.pcall(...) return call_command({ ... }, select("#", ...)) end

function redis.call(...)
  local reply = redis.pcall(...)
  if type(reply) == "table" and reply.err then error(reply) end
  return reply
end

function redis.error_reply(text) return { err = text } end
function redis.status_reply(text) return { ok = text } end
function redis.sha1hex(text) return host.sha1hex(tostring(text)) end
function redis.replicate_commands() return true end
-- A script may run several times, so what it logged would mislead.
function redis.log() end

function redis.setresp(version)
  if version ~= 2 then error("scripts see replies only as in RESP2", 2) end
end

local globals = pick(_G, [[_VERSION assert error getmetatable ipairs next pairs rawequal rawget select setmetatable
  tonumber tostring type]])
globals.pcall = try
function globals.xpcall(body, handler) return handle(handler, try(body)) end
function globals.rawset(subject, key, value) return rawset(changeable(subject), key, value) end

-- Lua's own check of the range overflows, and it then writes beyond its stack.
function globals.unpack(list, first, last)
  first, last = first or 1, last or #list
  if not (abs(first) < 2^29 and abs(last) < 2^29) then error("too many results to unpack", 2) end
  return unpack(list, first, last)
end

for name, library in pairs(libraries) do globals[name] = freeze(library) end
globals.math = freeze(math)
globals.redis = freeze(redis)
globals.server = globals.redis
globals.string = freeze(strings)
globals.table = freeze(tables)
globals._G = freeze(globals)

setmetatable(globals, {
  __index = function(_, name)
    error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
})
local string_metatable = getmetatable("")
string_metatable.__index = strings
string_metatable.__metatable = false

local function finish(...)
  call_command, globals.KEYS, globals.ARGV = nil, nil, nil
  return pass_on_fatal(...)
end

return globals._G, function(script, call, keys, arguments)
  call_command, globals.KEYS, globals.ARGV = call, keys, arguments
  return finish(pcall(script))
end
