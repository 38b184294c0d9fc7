//! Printing. `println!` panics if its disk is full, and a panic aborts without a reason.

/// As `println!`, but returns the error.
macro_rules! say {
    ($($words:tt)*) => {
        anyhow::Context::context(
            std::io::Write::write_fmt(&mut std::io::stdout(), format_args!("{}\n", format_args!($($words)*))),
            "cannot write to the standard output",
        )
    };
}
pub(crate) use say;

/// As `eprintln!`. If this fails, there is nowhere left to say so, and the exit status must do.
pub fn complain(words: impl std::fmt::Display) {
    use std::io::Write;
    let _ = writeln!(std::io::stderr(), "{words}");
}
