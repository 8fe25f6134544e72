//! A spare handset's folder while a member has borrowed it, and erasing what they leave there.

use std::fs;

use anyhow::Result;

use super::{ADDRESS, DATABASE, Folder, KEYS, LATER_CHARTER, LOSS, SETTINGS, TOKEN, write_durably};
use crate::FileError;

/// While it is there the key is a borrower's, and is used as a guest's. It lists the files that the folder had before.
const BORROWED: &str = "borrowed";
/// The next start erases all that the borrower has left.
const HANDED_BACK: &str = "handed-back";
/// These are the borrower's even if the blank handset had made them.
const BORROWERS: [&str; 5] = [KEYS, DATABASE, crate::pins::FILE, crate::api::muting::FILE, LOSS];
/// How the names of the handset's own files begin, which stay even if they are new.
const HANDSETS: [&str; 9] = [
    LATER_CHARTER,
    TOKEN,
    ADDRESS,
    crate::phones::FILE,
    crate::tls::FILE,
    "wifi",
    "upgrade",
    "zone",
    "commit-",
];

impl Folder {
    pub(crate) fn is_borrowed(&self) -> bool {
        self.0.join(BORROWED).exists()
    }

    /// It comes before the keys.
    pub(crate) fn set_borrowed(&self, is_borrowed: bool) -> Result<()> {
        if !is_borrowed {
            return self.remove(BORROWED);
        }
        write_durably(&self.0.join(BORROWED), self.file_names()?.join("\n").as_bytes())
    }

    pub(crate) fn hand_back(&self) -> Result<()> {
        write_durably(&self.0.join(HANDED_BACK), &[])
    }

    /// Leaves it blank, if it has been handed back. A power cut only has this done again. Files from before the borrowing
    /// stay, since one may be all that is left of the spare's last owner.
    pub(crate) fn erase_borrower(&self) -> Result<()> {
        if !self.0.join(HANDED_BACK).exists() {
            return Ok(());
        }
        let list = fs::read_to_string(self.0.join(BORROWED)).unwrap_or_default();
        let was_here = |name: &str| list.lines().any(|line| line == name);
        let is_left = |name: &&str| {
            // With no sound list, no file is known to be new.
            let is_new = was_here(SETTINGS) && !was_here(name) && ![BORROWED, HANDED_BACK].contains(name);
            is_new && !HANDSETS.iter().any(|own| name.starts_with(own))
        };
        let names = self.file_names()?;
        let left = names.iter().map(String::as_str).filter(is_left);
        left.chain(BORROWERS).chain([BORROWED, HANDED_BACK]).try_for_each(|name| self.remove(name))
    }

    fn file_names(&self) -> Result<Vec<String>> {
        let entries = fs::read_dir(&self.0).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let files = entries.reading(&self.0, "check the disk")?.into_iter().filter(|it| it.path().is_file());
        Ok(files.filter_map(|it| it.file_name().into_string().ok()).collect())
    }
}
