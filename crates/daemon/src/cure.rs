//! What to tell someone whose file could not be read or written. The cure depends on the cause: a file that
//! another user owns is not mended by removing it.

use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Result, anyhow};

pub trait FileError<T> {
    /// `otherwise` is the cure for a file that is missing or damaged.
    fn reading(self, path: &Path, otherwise: &str) -> Result<T>;
    fn writing(self, path: &Path) -> Result<T>;
}

impl<T, E: Into<anyhow::Error>> FileError<T> for Result<T, E> {
    fn reading(self, path: &Path, otherwise: &str) -> Result<T> {
        self.map_err(|error| explain("read", path, &error.into(), otherwise))
    }

    fn writing(self, path: &Path) -> Result<T> {
        self.map_err(|error| explain("write", path, &error.into(), "check that its folder exists"))
    }
}

fn explain(verb: &str, path: &Path, error: &anyhow::Error, otherwise: &str) -> anyhow::Error {
    let from_system = error.downcast_ref::<io::Error>().filter(|error| error.raw_os_error().is_some());
    let cure = match from_system.map(io::Error::kind) {
        None | Some(ErrorKind::NotFound | ErrorKind::NotADirectory) => otherwise,
        Some(ErrorKind::IsADirectory) => "name a file, and not a folder",
        Some(ErrorKind::AlreadyExists) => "a file has that name, so choose another",
        Some(ErrorKind::PermissionDenied) => "run this with sudo, or as the user who owns it",
        Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge) => {
            "free some space on the disk"
        }
        Some(ErrorKind::ReadOnlyFilesystem) => "the disk is read-only, so check it and mount it again",
        Some(_) => "check the disk",
    };
    anyhow!("cannot {verb} {} ({error:#}): {cure}", path.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cure_follows_the_cause() {
        for (errno, cure) in
            [(2, "remove it"), (13, "who owns it"), (28, "on the disk"), (5, "check the disk")]
        {
            let failed = Err::<(), _>(io::Error::from_raw_os_error(errno));
            let said = failed.reading(Path::new("pins.json"), "remove it").unwrap_err().to_string();
            assert!(said.ends_with(cure), "{said}");
        }
    }
}
