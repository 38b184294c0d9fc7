# The bundled Lua lacks Redis's security fixes

**How it showed.** By reading. The crate `lua-src` has Lua 5.1.5 as it was released, without the fixes of October 2025. The sandbox seemed to keep scripts from each hole, but no test held it so.

| hole | it needs | why a script cannot |
|---|---|---|
| CVE-2025-49844 | Lua code that runs while the parser fetches its first text | It has no `load`, nor any other way to start the parser. |
| CVE-2025-46817 | a range that overflows in `unpack` | It gets a wrapper, which checks the range as C will see it. |
| CVE-2025-46818 | `setfenv`, `newproxy`, or the metatable of a basic type | It has none of them. |
| CVE-2025-46819 | a long bracket with about a billion `=` | A request has 16 MiB. |

**Tests.** `lua::tests::published_holes` walks all values that a script's globals lead to, and tries the edges of `unpack` and the longest bracket.

**Not done.** Lua itself is unchanged: that would mean keeping a copy of it. Whoever gives scripts another function must look at this table.
