# Build time

**Problem.** A future's body is compiled in each crate that polls it, and a generic one for each closure. `Box::pin` at the caller hides nothing.
By their symbols, the simulator's tests of d7466306 held 99 copies of the transaction coordinator.

**Chosen.** The coordinator takes a boxed closure. The rare paths of a get, a write and a retry, and the mender's loops, return boxed futures from plain functions. The runner of the scripts was boxed already.
The program of the simulator's tests fell from 60.7 to 50.9 MB. Its build was not timed, for the machine was never quiet. What is left is spread over thousands of functions.

**For one script,** `--lib` saves a second build of the library, and `--config profile.dev.package.ppool-sim.opt-level=0` compiles the tests in a minute on a busy machine. A script then runs several times slower.

**CI** runs the simulator that the tests have built. Development dependencies turn on features, so `cargo run` after `cargo test` compiled most crates again.

**A wrong step.** The coordinator first kept its change's last output in a cell, as a plain write does. It would then hold a large reply while the second run built another. It boxes the output instead.

**Not chosen: `cargo-nextest`, or several programs for the scripts.** A whole `cargo xtask ci` from an empty build folder took 14 minutes on 32 cores: 1.4 for the lints, 5 to build the tests, and under 6 to run them.
Of those, the pools take 91 s, the models 85, the simulator 88 and the fault runs 36. The models and the simulator already use all cores, and beside them the real pools would be refused calls. All the rest is about half a minute.
