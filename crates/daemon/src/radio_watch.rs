//! Tells the node's log when its radio is silent. The drivers keep trying, and say nothing themselves.

use std::time::Duration;

use crate::driver::{Handle, say};

/// Longer than a packet forwarder's usual keep-alive interval of ten seconds.
const LOOK_GAP: Duration = Duration::from_secs(15);

/// Writes one line when the radio is found silent, which ends in `cure`, and one when it answers again.
pub(crate) fn start<N: 'static>(node: Handle<N>, cure: String) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    std::thread::spawn(move || {
        let mut was_answering = true;
        loop {
            std::thread::sleep(LOOK_GAP);
            // A node whose disk has failed refuses, and has said why.
            let Ok(is_answering) = runtime.block_on(node.ask(|turn| turn.is_radio_answering)) else {
                continue;
            };
            match (was_answering, is_answering) {
                (true, false) => say(&format!("the radio is not answering: {cure}")),
                (false, true) => say("the radio is answering again"),
                _ => {}
            }
            was_answering = is_answering;
        }
    });
    Ok(())
}
