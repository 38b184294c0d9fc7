# The bundled Lua lacks Redis's security fixes

**How it showed.** A review of the dependencies found that the crate `lua-src` has Lua 5.1.5 as it was released, without the fixes of October 2025.
The sandbox seemed to keep scripts from each hole. The first tests of that were too weak: they built only the sandbox of the serving threads, though the helpers' differs,
took any failure of `unpack` for a pass, and never looked at what a function returns or changes.

| hole | it needs | why a script cannot |
|---|---|---|
| CVE-2025-49844 | Lua code that runs while the parser fetches its first text | `load` and its kin are removed from the interpreter before any Lua runs, the sandbox included. |
| CVE-2025-46817 | a range that overflows in `unpack` | It gets a wrapper, which checks the range as C will see it. |
| CVE-2025-46818 | `setfenv`, `newproxy`, or the metatable of a basic type | The functions are removed likewise, and the sandbox shows no such metatable. |
| CVE-2025-46819 | a long bracket with about a billion `=` | The interpreter compiles no more than 64 MiB, whatever its limits. A request has 16 MiB. |

**Tests.** `lua::published_holes` builds both sandboxes. It demands the exact outcome of `unpack` for 1,159 ranges. It calls every function with each kind of shared value, writes into what
comes back, and compares all shared tables afterwards. `gateway::published_holes` sends such scripts to a real gateway and its helpers. No script was found that had reached a hole.

**Not done.** Lua's C is unchanged: that would mean keeping a copy of it. So a lookup of the key -2^31 still subtracts one in an `int`, which Redis's fix for CVE-2025-46817 also changes.
It wraps and finds nothing, and a test holds the compiler to that. Whoever gives scripts another function must look at this table.
