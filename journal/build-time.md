# Build time

**Problem.** A future's body is compiled in each crate that polls it, and a generic one for each closure. `Box::pin` at the caller hides nothing.
By their symbols, the simulator's tests held 99 copies of the transaction coordinator and 505 of their runner.

**Chosen.** The coordinator and the runner take boxed closures. The rare paths of a get, a write and a retry, and the mender's loops, return boxed futures from plain functions.
At opt-level 1 the tests' code fell from 30.8 to 22.4 MB, and their compilation from 233 to 102 s of wall time, in one run each on a busy machine. The digest of 300 seeds is the same.

**Also found.** Development dependencies turn on features of `memchr` and `scopeguard`, so `cargo run` after `cargo test` compiles most crates again. CI runs the simulator that the tests built.
