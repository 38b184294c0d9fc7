-- Builds the only globals that a script can see. Returns them, a function that runs a script among them, and one that
-- lets go of its arguments. A run returns true and the script's result, or false, the text of its error, its place if it
-- has one, and whether Redis or Valkey might not have raised it.
--
-- Four rules keep a script in its bounds, and keep it from storing what it would not store in Redis:
--
-- 1. The gateway looks at the clock at every call of a function, and every few instructions. It cannot interrupt
--    a function that is written in C. So those that can run for long on little memory are wrapped, and say
--    beforehand how long at worst. For a search, that is found by a rehearsal (patterns.rs).
-- 2. A script cannot catch the error that stops it.
-- 3. Nor can it catch an error that Redis would not have raised. It would go on by a branch that it never takes there.
-- 4. An error that it catches has Redis's words. A library raises its errors at level 1, so they begin with the name of
--    this chunk. A frame in C (frames.rs) then puts the script's line in its place. An error that meets no such frame
--    sends the script to the slow lane, where every library function has one. So does one whose line only those can tell.

local host, libraries = ...
local error, pcall, rawset, select, tostring, type = error, pcall, rawset, select, tostring, type
local abs, find, insert, remove, rep, sort = math.abs, string.find, table.insert, table.remove, string.rep, table.sort

-- Rule 3. Once this is set, the script ends with it.
local refusal

local function refuse(text)
  refusal = text
  error(text, 0)
end

-- The script has seen that something is absent which Valkey has. If it fails, that may be why.
local has_missed

-- Arguments, as a function in C takes them.

function host.blame(position, problem)
  error("bad argument #" .. position .. " to '?' (" .. problem .. ")")
end

local function expect(kind, position, ...)
  host.blame(position, kind .. " expected, got " .. (select("#", ...) < position and "no value" or type((select(position, ...)))))
end

local function table_at_first(...)
  if type((...)) ~= "table" then expect("table", 1, ...) end
  return (...)
end

function host.text_at(position, ...)
  local argument = select(position, ...)
  if type(argument) ~= "string" and type(argument) ~= "number" then expect("string", position, ...) end
  return argument .. ""
end

function host.number_at(position, ...)
  return tonumber((select(position, ...))) or expect("number", position, ...)
end

function host.integer_at(position, ...)
  local number = host.number_at(position, ...)
  -- What C makes of such a number depends on the machine.
  if not (abs(number) < 2^63) then refuse("a number is too large for an integer") end
  local low_bits = math.modf(number) % 2^32
  return low_bits < 2^31 and low_bits or low_bits - 2^32
end

-- Scripts share one interpreter, so nothing that they share can be changed.

local frozen = {}

local READONLY = "Attempt to modify a readonly table"

local function refuse_change()
  error(READONLY, 2)
end

local function freeze(contents)
  local proxy = setmetatable({}, { __index = contents, __newindex = refuse_change, __metatable = false })
  frozen[proxy] = contents
  return proxy
end

-- By the contents of a library: the names that it lacks, and for each what a look at it does.
local lacks = {}

local function look_at(library, name)
  local on_look = lacks[library] and lacks[library][name]
  if on_look then on_look(name) end
end

-- For a walk through a table. What this returns must never reach a script.
local function contents(subject)
  has_missed = has_missed or lacks[frozen[subject]] ~= nil
  return frozen[subject] or subject
end
host.contents = contents

local function changeable(subject)
  if frozen[subject] then error(READONLY, 0) end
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

local strings = pick(string, "byte len lower reverse sub upper")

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

strings.gfind = strings.gmatch

function strings.gsub(subject, pattern, replacement, count)
  host.afford_search("gsub", subject, pattern, replacement)
  return string.gsub(subject, pattern, replacement, count)
end

function strings.rep(text, count)
  afford(host.integer_at(1, count))
  return rep(text, count)
end

-- These read each argument as a number, or write it as one. One long string can be given thousands of times.
local ARGUMENT_STEPS, FREE_ARGUMENTS = 500, 8

local function priced_by_arguments(work)
  if host.is_last_resort then return work end
  return function(...)
    local count = select("#", ...)
    if count > FREE_ARGUMENTS then
      local steps = count * ARGUMENT_STEPS
      for _, argument in pairs({ ... }) do steps = steps + (type(argument) == "string" and #argument or 0) end
      afford(steps)
    end
    return work(...)
  end
end

strings.char, strings.format = priced_by_arguments(string.char), priced_by_arguments(string.format)
libraries.math.max, libraries.math.min = priced_by_arguments(math.max), priced_by_arguments(math.min)

-- Where nobody waits, these need no wrapper. Their errors are then worded as in Redis.
if host.is_last_resort then
  for name in pairs(strings) do strings[name] = string[name] end
end

local tables = pick(table, "concat getn maxn setn")

-- To move a hole, Lua may rebuild the whole table. So only elements that are there may move. C cuts a position to 32 bits,
-- so one that is near the length may be far from it afterwards.
local function afford_move(...)
  local list, position = table_at_first(...), host.integer_at(2, ...)
  if host.is_last_resort then return end
  for index = position + 1, #list do
    if rawget(list, index) == nil then host.give_up() end
  end
end

function tables.insert(...)
  if select("#", ...) == 3 then afford_move(...) end
  if frozen[(...)] then refuse(READONLY) end
  return insert(...)
end

function tables.remove(...)
  if select(2, ...) then afford_move(...) end
  return remove(...)
end

-- With a comparison in Lua, the clock is looked at meanwhile.
function tables.sort(...)
  local list, is_before = ...
  if is_before ~= nil and type(is_before) ~= "function" then return sort(...) end
  return sort(list, function(one, other)
    if is_before then return is_before(one, other) end
    return one < other
  end)
end

-- A frame would hide the line at which a comparison has failed.
if host.is_last_resort then tables.sort = sort end

-- Rules 2 to 4.

-- In the slow lane: the text that the script has raised itself, until it is caught. It may read like one of Lua's.
local own_text

local function raise(text)
  own_text = text
  error(text, 0)
end

local function overflow()
  return (select(2, pcall(overflow)))
end

-- A real overflow may have taken the place of those very words. Then a second one has other words.
local function is_own(text)
  return text == own_text and (text ~= "C stack overflow" or overflow() == text)
end

local function is_fatal(problem)
  -- Whatever error the gateway raises is a userdata, which a script cannot make.
  if type(problem) == "userdata" then
    local text = host.is_last_resort and string.match(tostring(problem), "[^\n]*") or ""
    if not find(text, "stack overflow", 1, true) then return problem ~= host.null end
    problem = string.match(text, "C stack overflow") or "stack overflow"
  elseif type(problem) ~= "string" or is_own(problem) then
    return false
  end
  if find(problem, "^sandbox:%d+: ") then
    if not host.is_last_resort then return true end
    refusal = "this error cannot be worded as in Redis: " .. problem
  end
  if #problem > 200 then return false end
  -- When the limit on memory keeps Lua's stack from growing, its libraries raise these as ordinary errors. The stack
  -- is also deeper here than in Redis.
  if find(problem, "stack overflow", 1, true) or find(problem, "too many results to unpack", 1, true) then
    if not host.is_last_resort then return true end
    refusal = problem
  end
  return problem == "not enough memory"
end

local function pass_on_fatal(succeeded, ...)
  if not succeeded and (is_fatal((...)) or refusal) then error((...), 0) end
  own_text = nil
  return succeeded, ...
end

local function try(...)
  return pass_on_fatal(pcall(...))
end

local function handle(handler, problem)
  if type(handler) ~= "function" then return "error in error handling" end
  local has_handled, handled = try(handler, problem)
  if not has_handled then refuse("the handler of an xpcall has failed") end
  return handled
end

-- Lua would run the handler of rule 1's error with the clock switched off, so this runs it when the body is gone.
local function try_then_handle(body, handler)
  local function finish(succeeded, ...)
    if succeeded then return true, ... end
    return false, handle(handler, (...))
  end
  return finish(try(body))
end

-- The slow lane has no such clock. There the handler runs on top of what has failed, where a level of `error` can see that.
local function handle_in_place(body, handler)
  local has_handled, handled
  local function on_error(problem)
    if is_fatal(problem) or refusal then return problem end
    own_text = nil
    has_handled, handled = pcall(handle, handler, problem)
    return handled
  end
  local function finish(succeeded, ...)
    if succeeded then return true, ... end
    if has_handled then return false, handled end
    pass_on_fatal(false, ...)
    -- Lua had no stack left for `on_error`.
    refuse("C stack overflow")
  end
  return finish(xpcall(body, on_error))
end

-- The redis library.

local call_command

local redis = {
  LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
  REPL_NONE = 0, REPL_AOF = 1, REPL_SLAVE = 2, REPL_REPLICA = 2, REPL_ALL = 3,
  REDIS_VERSION = "7.2.0", REDIS_VERSION_NUM = 0x070200,
}

function redis.pcall(...) return call_command({ ... }, select("#", ...)) end

function redis.call(...)
  local reply = call_command({ ... }, select("#", ...))
  if type(reply) == "table" and reply.err then error(reply) end
  return reply
end

local BAD_ARGUMENTS = "ERR wrong number or type of arguments"

local function is_one_string(...)
  return select("#", ...) == 1 and type((...)) == "string"
end

-- The first word of an error is its code, so one word alone gets the code ERR.
function redis.error_reply(...)
  if not is_one_string(...) then return { err = BAD_ARGUMENTS } end
  local text = strings.match(..., "^%-?(%Z*)")
  local code, message = strings.match(text, "^([^ ]*) (.*)")
  return { err = (code or "ERR") .. " " .. strings.match(message or text, "^[\r\n]*(.-)[\r\n]*$") }
end

function redis.status_reply(...)
  return is_one_string(...) and { ok = ... } or { err = BAD_ARGUMENTS }
end

-- What is no string counts as an empty one.
function redis.sha1hex(...)
  if select("#", ...) ~= 1 then error({ err = "ERR wrong number of arguments" }) end
  local text = ...
  return host.sha1hex((type(text) == "string" or type(text) == "number") and text or "")
end

function redis.replicate_commands() return true end

function redis.set_repl(...)
  if select("#", ...) ~= 1 then error({ err = "ERR redis.set_repl() requires one argument." }) end
  local flags = tonumber((...)) or 0
  if not (-1 < flags and flags < 4) then
    error({ err = "ERR Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE." })
  end
end

-- A script may run several times, so what it logged would mislead.
function redis.log(level, ...)
  if select("#", ...) == 0 then error({ err = "ERR redis.log() requires two arguments or more." }) end
  level = tonumber(level) or error({ err = "ERR First argument must be a number (log level)." })
  if not (-1 < level and level < 4) then error({ err = "ERR Invalid debug level." }) end
end

function redis.setresp(...)
  if select("#", ...) ~= 1 then error({ err = "ERR redis.setresp() requires one argument." }) end
  local version = tonumber((...)) or 0
  if not (2 <= version and version < 4) then error({ err = "ERR RESP version must be 2 or 3." }) end
  host.use_resp3(version >= 3)
end

local globals = pick(_G, "_VERSION assert ipairs rawequal select tonumber tostring type")

local function nonexistent(name)
  return "Script attempted to access nonexistent global variable '" .. tostring(name) .. "'"
end

local function lack(library, names, on_look)
  lacks[library] = {}
  for name in names:gmatch("%S+") do lacks[library][name] = on_look end
  setmetatable(library, { __index = look_at })
end

-- Redis or Valkey has these, so a script must not go on as if they were absent.
lack(globals, [[__redis__err__handler __server__err__handler collectgarbage coroutine gcinfo getfenv load loadstring
  newproxy os setfenv]], function(name) refuse(nonexistent(name)) end)
lack(libraries.cmsgpack, "_COPYRIGHT _DESCRIPTION", function(name)
  refuse("Passive Pool's scripts have no cmsgpack." .. name)
end)
-- These are nil in Redis too, and scripts ask for them to tell it from Valkey.
lack(redis, "SERVER_NAME VALKEY_VERSION VALKEY_VERSION_NUM", function() has_missed = true end)

-- As in Redis, a command's error is caught as its text.
local function as_text(succeeded, ...)
  local problem = ...
  if succeeded or type(problem) ~= "table" then return succeeded, ... end
  local text = problem.err
  if type(text) == "string" or type(text) == "number" then return false, text end
  return false, problem, text
end

function globals.pcall(...)
  -- With nothing to call, Redis calls a `true` that is left on its stack.
  if select("#", ...) == 0 then return try(true) end
  return as_text(try(...))
end
function globals.xpcall(...)
  local body, handler = ...
  if select("#", ...) < 2 then host.blame(2, "value expected") end
  return (host.is_last_resort and handle_in_place or try_then_handle)(body, handler)
end
function globals.getmetatable(...)
  local subject = ...
  if type(subject) == "string" or subject == globals._G then refuse("scripts cannot see this metatable") end
  if frozen[subject] then return nil end
  return getmetatable(...)
end
function globals.setmetatable(...)
  local subject, metatable = ...
  if select("#", ...) > 1 and (metatable == nil or type(metatable) == "table") then changeable(subject) end
  return setmetatable(...)
end
function globals.rawget(...)
  local subject, key = ...
  look_at(frozen[subject], key)
  return rawget(frozen[subject] or table_at_first(...), select(2, ...))
end
function globals.next(...) return next(contents(table_at_first(...)), select(2, ...)) end
function globals.pairs(...)
  if frozen[(...)] then return globals.next, (...), nil end
  return pairs(...)
end
function globals.rawset(...)
  if select("#", ...) > 2 then changeable((...)) end
  return rawset(...)
end

-- Lua's own check of the range overflows, and it then writes beyond its stack.
function globals.unpack(...)
  local list, first, last = table_at_first(...), select(2, ...)
  first, last = first == nil and 1 or host.integer_at(2, ...), last == nil and #list or host.integer_at(3, ...)
  if first <= last and (last - first > 2^20 or last == 2^31 - 1) then refuse("too many results to unpack") end
  -- Each argument takes one of the 8,000 places on the stack, so it gets no more than it was given.
  return unpack(...)
end

-- This function and its frame lie between the script's level 1 and Lua's.
function globals.error(...)
  local problem, level = ...
  level = level == nil and 1 or host.integer_at(2, ...)
  if type(problem) == "string" and find(problem, "^sandbox:%d+: ") then refuse("this error would pass for a library's") end
  if type(problem) ~= "string" and type(problem) ~= "number" then error(problem) end
  if host.is_last_resort then raise(level > 0 and host.prefix_at(level) .. problem or problem) end
  if level > 1 and not host.is_as_in_redis(level) then host.give_up() end
  error(problem, level > 0 and math.min(level, 2^30) + 2 or 0)
end

if host.is_last_resort then
  function globals.assert(...)
    if (...) then return ... end
    if select("#", ...) == 0 then host.blame(1, "value expected") end
    local text = select(2, ...) == nil and "assertion failed!" or host.text_at(2, ...)
    raise(host.prefix_at(1) .. string.match(text, "%Z*"))
  end
end

-- What Redis has, and this has not.
for library, names in pairs({
  [libraries.cjson] = [[decode_array_with_array_mt decode_invalid_numbers decode_max_depth encode_invalid_numbers
    encode_keep_buffer encode_max_depth encode_number_precision encode_sparse_array new]],
  [libraries.cmsgpack] = "unpack_limit unpack_one",
  [redis] = "acl_check_cmd breakpoint debug",
  [strings] = "dump",
  [tables] = "foreach foreachi",
}) do
  for name in names:gmatch("%S+") do
    library[name] = function() refuse("Passive Pool's scripts have no function '" .. name .. "'") end
  end
end

-- Rule 4.

local function explain(problem)
  local text = type(problem) == "string" and not refusal and string.match(problem, "^sandbox:%d+: (.*)")
  if not text then error(problem, 0) end
  -- A script can choose this text, so the search must be quick on any.
  local position, complaint = string.match(text, "^bad argument #(%d+) to '[^']*' %((.*)%)$")
  return complaint or text, position
end

local function frame(library)
  for name, member in pairs(library) do
    if type(member) == "function" and host.is_in_lua(member) then
      library[name] = host.framed(member, explain, host.is_last_resort)
    end
  end
end

if host.is_last_resort then
  -- Only these two call a script's functions. Its `__index` may fail within `pcall`, and those frames must stay.
  globals.pcall, globals.xpcall = host.framed(globals.pcall), host.framed(globals.xpcall, explain)
  for _, library in pairs({ globals, redis, tables, libraries.bit, libraries.math }) do frame(library) end
else
  globals.error = host.framed(globals.error, explain)
  globals.setmetatable = host.framed(globals.setmetatable, explain)
  redis.call = host.framed(redis.call, explain)
end
-- Scripts often catch their errors, and that should not cost the slow lane.
frame(libraries.cjson)
frame(libraries.cmsgpack)
frame(libraries.struct)

for name, library in pairs(libraries) do globals[name] = freeze(library) end
globals.redis = freeze(redis)
globals.server = globals.redis
globals.string = freeze(strings)
globals.table = freeze(tables)
globals._G = freeze(globals)

setmetatable(globals, {
  __index = host.framed(function(_, name)
    look_at(globals, name)
    if type(name) ~= "string" and type(name) ~= "number" then
      error("Second argument to luaProtectedTableError must be a string or number")
    end
    error(nonexistent(name))
  end, explain),
})
local string_metatable = getmetatable("")
string_metatable.__index = strings
string_metatable.__metatable = false

-- Where the error was raised that ends the script, if its stack tells that.
local place

-- Redis writes the place into an error that is a table, and reads it back. Its metamethods have their say in both.
local function has_metamethods(problem)
  return type(problem) == "table" and getmetatable(problem) ~= nil and not frozen[problem]
end

local function note_place(problem)
  if frozen[problem] then
    place = "@err_handler_def:10"
    return "err_handler_def:10: " .. READONLY
  end
  local is_gateways = type(problem) == "userdata" and problem ~= host.null
  if host.is_last_resort or not is_gateways then place = host.place_of_error(host.is_last_resort) end
  if place and has_metamethods(problem) then
    local source, line = string.match(place, "(.*):(.*)")
    host.stamp(problem, source, tonumber(line))
  end
  return problem
end

local function text_in(problem, field)
  local has_read, text = pcall(function() return problem[field] end)
  if not has_read and is_fatal(text) then error(text, 0) end
  return has_read and (type(text) == "string" or type(text) == "number") and text .. "" or nil
end

-- The text of an error that ends the script, and its place.
local function describe(problem)
  if type(problem) ~= "table" then return "ERR " .. tostring(problem), place end
  local text = text_in(problem, "err") or "ERR unknown error"
  if not has_metamethods(problem) then return text, place end
  local source, line = text_in(problem, "source"), text_in(problem, "line")
  return text, source and line and source .. ":" .. line
end

-- Redis names the place of an overflow too. Where a library's calls have filled Lua's stack, the script's would have.
local function describe_refusal()
  if not find(refusal, "stack overflow", 1, true) then return "ERR " .. refusal end
  local text = string.gsub(refusal, "^sandbox:%d+: ", "")
  local line = text == "stack overflow" and string.match(place or "", "^@(.*)")
  return "ERR " .. (line and line .. ": " or "") .. text, place
end

local function finish(succeeded, result)
  if not succeeded and is_fatal(result) then error(result, 0) end
  if succeeded and not refusal then return true, result end
  if not (refusal or place) then host.give_up() end
  local text, named_place
  if not refusal then text, named_place = describe(result) end
  -- The error's metamethods may have been refused something, too.
  if refusal then text, named_place = describe_refusal() end
  return false, text, named_place, refusal ~= nil or has_missed
end

local function run(script, call, keys, arguments)
  call_command, globals.KEYS, globals.ARGV = call, keys, arguments
  refusal, has_missed, place, own_text, host.random_state = nil, false, nil, nil, nil
  return finish(host.start(script, note_place))
end

local function forget()
  call_command, globals.KEYS, globals.ARGV = nil, nil, nil
end

return globals._G, run, forget
