//! Files that a person names. A slip of the keyboard must not cost them a database, keys, a charter or a backup, so
//! a file is replaced only by another of its kind.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Result, ensure};
use harrow_daemon::{FileError, sync_parent};

/// Enough to know a file by. It holds the largest charter.
const LOOK_BYTES_MAX: u64 = 64 << 20;

/// Fails if the path names anything but an empty file or one of this `kind`.
pub fn check_kind(path: &Path, kind: &str, is_of_kind: impl Fn(&[u8]) -> bool) -> Result<()> {
    // Whatever keeps a path from being looked at will keep it from being written, too.
    let Ok(found) = fs::metadata(path) else { return Ok(()) };
    let mut old = Vec::new();
    if found.is_file() || found.is_dir() {
        let read = File::open(path).and_then(|file| file.take(LOOK_BYTES_MAX).read_to_end(&mut old));
        read.reading(path, "name another file")?;
    }
    ensure!(
        found.is_file() && (old.is_empty() || is_of_kind(&old)),
        "{} is not {kind}, and is left as it is: name another file, or remove that one first",
        path.display()
    );
    Ok(())
}

/// A power cut or a full disk leaves either the old file or the whole new one. The draft has a name that no file has.
pub fn save(path: &Path, bytes: &[u8], kind: &str, is_of_kind: impl Fn(&[u8]) -> bool) -> Result<()> {
    check_kind(path, kind, is_of_kind)?;
    let replace = || {
        let whole = std::path::absolute(path)?;
        let open = |draft: &Path| File::options().write(true).create_new(true).mode(0o600).open(draft);
        let mut draft = tempfile::Builder::new().make_in(whole.parent().unwrap_or(&whole), open)?;
        draft.as_file_mut().write_all(bytes)?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        sync_parent(path)
    };
    replace().writing(path)
}
