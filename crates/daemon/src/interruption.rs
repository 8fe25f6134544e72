//! The signals by which a person or a script stops a command.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Catches Ctrl-C and SIGTERM from now on, and gives something to wait for them with.
pub fn interruption() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
    })
}
