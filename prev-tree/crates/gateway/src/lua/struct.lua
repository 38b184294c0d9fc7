-- The struct library. The host follows the formats (packing.rs), and this checks the arguments and raises the errors.

local host = ...

local function checked(result, problem, position)
  if position then host.blame(position, problem) end
  if problem then error(problem) end
  return result
end

return {
  pack = function(...) return checked(host.pack_struct(host.text_at(1, ...), { ... })) end,
  size = function(...) return checked(host.measure_struct(host.text_at(1, ...))) end,
  unpack = function(...)
    local format, packed, start = host.text_at(1, ...), host.text_at(2, ...), select(3, ...)
    start = start == nil and 1 or math.modf(host.number_at(3, ...))
    if start == 0 then host.blame(3, "offset must be 1 or greater") end
    -- Redis takes a negative start for a huge one.
    if not (0 < start and start < 2^53) then start = 2^53 end
    return unpack(checked(host.unpack_struct(format, packed, start)))
  end,
}
