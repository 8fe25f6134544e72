//! A retired steward's key could still mislead a node that has missed the handover, so the handset erases it.

use std::time::Duration;

use harrow_node::Handset;

use crate::Folder;
use crate::driver::{Handle, Turn};

const LOOK_GAP: Duration = Duration::from_secs(10);

pub(crate) fn watch(folder: Folder, handset: Handle<Handset>) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(LOOK_GAP);
            let folder = folder.clone();
            // On the node's thread, as is the adding of a key. If the disk has failed, it is done next time.
            let _ = runtime.block_on(handset.ask(move |turn: Turn<Handset>| {
                let (desk, charter) = (turn.node.desk()?, turn.node.charter());
                charter.former_steward()?;
                folder.erase_steward_keys(|secret| desk.has_retired(&secret.enrol().key, charter)).ok()
            }));
        }
    });
    Ok(())
}
