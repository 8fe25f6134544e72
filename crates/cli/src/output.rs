//! Standard output can be a file on a full disk, or a closed pipe. `println!` panics then, and whoever sees a command
//! fail will run it again.

use std::io::{Write, stderr, stdout};

use anyhow::{Context, Result};

/// For an answer that is itself what was asked for.
pub fn print(text: &str) -> Result<()> {
    let mut out = stdout().lock();
    out.write_all(text.as_bytes()).and_then(|()| out.flush()).context("the answer cannot be written")
}

/// For the answer to a request that has been carried out, which must not look like a failure.
pub fn report(text: &str) {
    if let Err(error) = print(text) {
        warn(&format!(
            "{error:#}. The request was taken all the same, so do not repeat it:\n{}",
            text.trim_end()
        ));
    }
}

/// Standard error may be the same full file, and then only the exit status is left. An error may quote a file from
/// anyone, which must not be able to steer the terminal.
pub fn warn(words: &str) {
    let words = words.replace(|it: char| it.is_control() && it != '\n', " ");
    let _ = writeln!(stderr(), "harrow: {words}");
}
