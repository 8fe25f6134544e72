//! What a founding leaves: a folder for each node, ready to be put on it.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use harrow_base::radio::Band;
use harrow_daemon::settings::Settings;
use harrow_daemon::{FileError, Folder, sync_parent, write_charter, write_durably};

use crate::found::Made;

const RELAY_SETTINGS: &str = include_str!("../../../deploy/relay/settings.toml");
const HANDSET_SETTINGS: &str = include_str!("../../../deploy/handset/settings.toml");

pub struct Founded(PathBuf);

impl Founded {
    pub fn at(path: &Path) -> Self {
        Self(path.into())
    }

    /// Where an exchange's folder keeps its real founding.
    pub fn path_in(folder: &Path) -> PathBuf {
        folder.join("founded")
    }

    pub fn relay(&self, name: &str) -> Folder {
        Folder::at(self.0.join("relays").join(name))
    }

    pub fn steward_handset(&self) -> Folder {
        Folder::at(self.0.join("steward-handset"))
    }

    /// Every other handset starts as a copy of this.
    pub fn blank_handset(&self) -> Folder {
        Folder::at(self.0.join("blank-handset"))
    }

    /// All of it appears at once, or none.
    pub(crate) fn write(&self, made: &Made, start_unix_s: u64) -> Result<()> {
        let beside = std::path::absolute(&self.0)?.parent().unwrap_or(&self.0).to_owned();
        let scratch = tempfile::tempdir_in(beside).writing(&self.0)?;
        let draft = Self(scratch.path().join("draft"));
        let furnish = |folder: &Folder, settings: &str| {
            DirBuilder::new().recursive(true).mode(0o700).create(folder.path()).writing(&self.0)?;
            write_durably(
                &folder.path().join("settings.toml"),
                with_start(settings, start_unix_s).as_bytes(),
            )?;
            write_charter(&folder.path().join("charter.bin"), &made.charter)?;
            anyhow::Ok(sync_parent(folder.path())?)
        };
        // A folder may be copied to its node more than once, so none claims that its keys are unused.
        for (name, seed) in &made.relays {
            furnish(&draft.relay(name), RELAY_SETTINGS)?;
            draft.relay(name).mark_as_new_relay()?;
            seed.iter().try_for_each(|&seed| {
                draft.relay(name).recover(&[(name.clone(), seed)].into_iter().collect())
            })?;
        }
        furnish(&draft.blank_handset(), HANDSET_SETTINGS)?;
        let desk = draft.steward_handset();
        furnish(&desk, HANDSET_SETTINGS)?;
        desk.set_steward_key(&made.steward_key)?;
        made.steward_account
            .iter()
            .try_for_each(|account| desk.recover(&[account.clone()].into_iter().collect()))?;
        fs::rename(&draft.0, &self.0).and_then(|()| sync_parent(&self.0)).writing(&self.0)
    }
}

/// The band cannot be amended, so one on which the nodes would refuse to start must not be founded.
pub(crate) fn check_band(band: &Band) -> Result<()> {
    let settings: Settings = toml::from_str(RELAY_SETTINGS)?;
    settings.check(band).context("radio: no relay would start")
}

/// Changes that one line, and so keeps the comments for whoever sets the node up.
fn with_start(settings: &str, start_unix_s: u64) -> String {
    let line = |line: &str| match line.starts_with("start_unix_s =") {
        true => format!("start_unix_s = {start_unix_s}\n"),
        false => format!("{line}\n"),
    };
    settings.lines().map(line).collect()
}
