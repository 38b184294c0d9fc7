# The library's public API

**The problem.** `put(key, value, Some(600_000))` read like ten minutes and was a deadline in 1970, so the key was
silently gone. Keys had to be `Bytes`, which the crate did not export, and the gateway's own calls stood among the
application's.

**Time.** `Expiry::{Never, After(Duration), At(SystemTime)}` makes the caller say which is meant. `After` is resolved
once, when the call begins, so that retries do not lengthen a life. Inside an update it runs from the time of the run
that counts. Both round up to a millisecond, and saturate.

**Keys and values.** Calls that only look at a key take `impl AsRef<[u8]>`. A write outlives its future, so it must own
its bytes. There were three ways:

| | |
|---|---|
| `impl AsRef<[u8]>` | copies every value, even a `Bytes` of 1 MiB from the gateway |
| `impl Into<Bytes>` | takes `&str` and `&[u8]` only if they are `'static` |
| `impl IntoBytes`, our own | moves what is owned and copies what is borrowed; one more name to learn |

We chose the third. Nothing here was timed.

**What is hidden.** Witnesses, commit watermarks and times in milliseconds serve the gateway and the tools. They are
`#[doc(hidden)]`, and their types are in the module `internal`.

**Examples.** A doc test cannot count on a `ppool` binary, which `cargo test -p ppool-client` does not build. So the
documentation includes the files of `examples/tour`, and `ppool`'s test `library` runs those same files on a real pool.
