//! Where a node serves its API: on loopback for whoever has the folder's token, and on a handset's Wi-Fi for
//! paired phones.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::Router;

use crate::api::phones::Pairing;
use crate::driver::{HALT_WAIT, say};
use crate::phones::Phones;
use crate::settings::Settings;
use crate::tls::Identity;
use crate::{Folder, api, connections, wifi};

/// A program that starts itself again says here which port it was given, so that its open pages find it.
pub(crate) const EARLIER_PORT: &str = "HARROW_EARLIER_PORT";

/// The sockets outlast a blank handset's routes, so that its pages stay at one address when it gets its keys.
pub struct Server {
    local: TcpListener,
    wifi: Option<wifi::Sockets>,
    pub pairing: Arc<Pairing>,
}

impl Server {
    pub fn listen(folder: &Folder, settings: &Settings) -> Result<Self> {
        let earlier = || std::env::var(EARLIER_PORT).ok()?.parse().ok();
        let port = Some(settings.api_port).filter(|&it| it != 0).or_else(earlier).unwrap_or(0);
        let place = folder.path().display();
        let local = TcpListener::bind((Ipv4Addr::LOCALHOST, port))
            .with_context(|| format!("{place}: cannot listen on port {port}: change api_port"))?;
        local.set_nonblocking(true)?;
        let wifi = settings.handset.as_ref().and_then(|own| own.wifi.as_ref());
        let wifi = wifi.map(|it| wifi::listen(folder, it)).transpose().with_context(|| place.to_string())?;
        // A client that finds the address must find the token too, or it would make another.
        folder.token()?;
        publish(folder, local.local_addr()?);
        let address = wifi.as_ref().map(|it| it.pages.local_addr()).transpose()?;
        let identity = wifi.as_ref().and_then(|it| it.identity.clone());
        let pairing =
            Pairing { folder: folder.clone(), phones: Phones::load(folder)?.into(), address, identity };
        Ok(Self { local, wifi, pairing: Arc::new(pairing) })
    }

    /// Serves until `until` is done.
    pub fn serve(&self, routes: Router, until: impl Future<Output = ()>) -> Result<()> {
        let folder = &self.pairing.folder;
        let local = api::guarded(routes.clone(), self.local.local_addr()?, &folder.token()?, folder.path());
        let mut doors = vec![(&self.local, local, None)];
        if let Some(wifi::Sockets { pages, identity, plain }) = &self.wifi {
            let (tls, host) =
                (identity.as_ref().map(Identity::acceptor).transpose()?, wifi::host(pages.local_addr()?));
            doors.push((pages, api::for_phones(routes, self.pairing.clone()), tls));
            doors.extend(plain.as_ref().map(|plain| (plain, api::to_https(host), None)));
        }
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            for (listener, routes, tls) in doors {
                let listener = tokio::net::TcpListener::from_std(listener.try_clone()?)?;
                tokio::spawn(connections::serve(listener, routes, tls));
            }
            until.await;
            Ok(())
        })
    }

    /// Serves for as long as the process lives, on a thread of its own.
    pub fn spawn(self, routes: Router) {
        std::thread::spawn(move || {
            if let Err(error) = self.serve(routes, std::future::pending()) {
                say(&format!("the API has stopped: {error:#}"));
            }
        });
    }
}

/// Writes the address where commands look for it. Phones need no such file, so on a full disk the node starts
/// without it, and its pages can say what is wrong.
fn publish(folder: &Folder, address: SocketAddr) {
    if let Err(error) = folder.set_address(address) {
        say(&format!("{error:#}; meanwhile the API is at {address}"));
        let folder = folder.clone();
        std::thread::spawn(move || {
            while folder.set_address(address).is_err() {
                std::thread::sleep(HALT_WAIT);
            }
        });
    }
}
