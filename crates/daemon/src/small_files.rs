//! The small files that a node writes for itself, and does not need on the air. One that is damaged is set aside at the
//! start, as a database is, and its loss lets nobody in.

use std::fs;

use anyhow::Result;

use crate::api::muting;
use crate::driver::say;
use crate::folder::{LATER_CHARTER, TOKEN};
use crate::phones::{self, Phones};
use crate::pins::{self, Pins};
use crate::{FileError, Folder, Store, entropy, sync_parent, tls};

pub(crate) fn mend(folder: &Folder, is_handset: bool) -> Result<()> {
    // The caller says why it cannot run a node whose folder is taken.
    let Ok(_claim) = folder.claim() else { return Ok(()) };
    let files = [
        (
            LATER_CHARTER,
            crate::read_charter(&folder.path().join(LATER_CHARTER)).is_ok(),
            "its amendments are fetched again",
        ),
        (TOKEN, folder.token().is_ok(), "programs and links need the new one"),
        (muting::FILE, muting::load(folder).is_ok(), "mute them again"),
        (
            tls::FILE,
            tls::Identity::load(folder).is_ok(),
            "each phone will ask about a new certificate, so print a new card",
        ),
        (phones::FILE, Phones::load(folder).is_ok(), "pair each phone again"),
        (
            pins::FILE,
            Pins::load(folder).is_ok(),
            "each member needs their recovery words to choose a new PIN",
        ),
    ];
    for (name, is_sound, cure) in files {
        let path = folder.path().join(name);
        // One that cannot even be read may well be whole.
        if is_sound || fs::read(&path).is_err() {
            continue;
        }
        let notice = format!("The file {name} was damaged and is set aside: {cure}.");
        say(&notice);
        if is_handset {
            let notices = Vec::from_iter(folder.loss().into_iter().chain([notice]));
            folder.note_loss(&notices.join(" ")).writing(folder.path())?;
        }
        Store::keep_copy(&path, "damaged").writing(&path)?;
        if name == pins::FILE && !folder.is_blank()? {
            lock_everyone(folder)?;
        } else {
            fs::remove_file(&path).writing(&path)?;
        }
        sync_parent(&path).writing(&path)?;
    }
    Ok(())
}

/// Gives each member a PIN that nobody knows. The file is made apart, so that a power cut leaves nobody without one.
fn lock_everyone(folder: &Folder) -> Result<()> {
    let members = crate::run::members_of(folder, &folder.charter()?)?;
    let draft = Folder::at(folder.path().join("pins.new"));
    fs::create_dir_all(draft.path()).writing(draft.path())?;
    let mut pins = Pins::load(&draft)?;
    for (member, _) in members {
        let pin = String::from_iter(entropy()[..12].iter().map(|byte| char::from(b'0' + byte % 10)));
        pins.set(member, &pin)?;
    }
    let path = folder.path().join(pins::FILE);
    fs::rename(draft.path().join(pins::FILE), &path)
        .and_then(|()| fs::remove_dir_all(draft.path()))
        .writing(&path)
}
