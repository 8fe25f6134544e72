//! The exchange on this one machine: founded just as the real one will be, and run behind `harrow air`.
//!
//! It has its own network key and relays' keys, so nothing that is signed in it counts in the real exchange.

use std::fs;

use anyhow::{Result, ensure};
use harrow_charter::keys::Words;
use harrow_cluster::Testbed;
use harrow_daemon::api::phones::{Invitation, NewInvitation};
use harrow_daemon::{Client, Folder};
use harrow_scenario::draft::HandsetRow;
use tempfile::TempDir;

use crate::{Founded, Kind, Proposal, found};

/// The steward's, and blank ones.
const HANDSETS_MAX: usize = 12;

/// Dropping it ends its processes and removes their folders.
pub(crate) struct Rehearsal {
    testbed: Testbed,
    founded: Founded,
    relays: usize,
    /// The first is the steward's.
    pub handsets: Vec<Handset>,
    scratch: TempDir,
}

#[derive(Clone)]
pub(crate) struct Handset {
    pub folder: Folder,
    /// The link that pairs its first phone, as on the card that comes with a real one.
    pub card: String,
}

impl Handset {
    async fn with_card(folder: Folder) -> Result<Self> {
        if !cfg!(target_os = "linux") {
            return Ok(Self { card: folder.link()?, folder });
        }
        let form = NewInvitation { printed: true, sell_only: false };
        let invitation: Invitation = Client(folder.clone()).post("/v1/phones/invitation", &form).await?;
        Ok(Self { card: invitation.pair.link, folder })
    }
}

impl Rehearsal {
    pub async fn start(mut proposal: Proposal, words: &Words, speed: f64) -> Result<Self> {
        // Nobody's real key or words are needed: founding members join by code like the rest.
        proposal.places.iter_mut().for_each(|place| place.card.clear());
        proposal.members.iter_mut().for_each(|member| member.application.clear());
        let scratch = tempfile::Builder::new().prefix("harrow").tempdir()?;
        let founded = found(&proposal, Some(words), 0, &Founded::path_in(scratch.path()))?;

        // Every handset stands beside the steward's, as it would on the day of joining.
        let (mut valley, home) =
            (proposal.empty_valley(&proposal.layout()), &proposal.check_ready()?.village);
        let radio = |number| HandsetRow { handset: format!("handset #{number}"), home: home.clone() };
        valley.handsets = (0..HANDSETS_MAX).map(radio).collect();
        let mut testbed = Testbed::start(&valley, speed, scratch.path()).await?;
        let relays: Vec<_> = proposal.of_kind(Kind::Relay).map(|place| founded.relay(&place.name)).collect();
        for (radio, folder) in relays.iter().chain([&founded.steward_handset()]).enumerate() {
            testbed.switch_on(radio, folder).await?;
        }
        let handsets = vec![Handset::with_card(founded.steward_handset()).await?];
        Ok(Self { testbed, founded, relays: relays.len(), handsets, scratch })
    }

    pub async fn add_handset(&mut self) -> Result<()> {
        let number = self.handsets.len();
        ensure!(
            number < HANDSETS_MAX,
            "a rehearsal has {HANDSETS_MAX} handsets at most: end it, and start another"
        );
        let folder = Folder::at(self.scratch.path().join(format!("handset-{number}")));
        fs::create_dir_all(folder.path())?;
        for file in fs::read_dir(self.founded.blank_handset().path())? {
            let file = file?;
            fs::copy(file.path(), folder.path().join(file.file_name()))?;
        }
        self.testbed.switch_on(self.relays + number, &folder).await?;
        self.handsets.push(Handset::with_card(folder).await?);
        Ok(())
    }
}
