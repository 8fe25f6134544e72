//! `harrow demo`: a made-up [`valley`] of real processes, some [`trade`] to keep it busy, and the
//! [`controls`] behind the page that shows it. The browser tests run on it too.

mod controls;
mod pocket;
mod trade;
mod valley;

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use harrow_charter::MemberId;
use harrow_cluster::{Layout, Live};
use harrow_daemon::{Client, Clock, Folder, api};
use harrow_scenario::Scenario;
use tokio::net::TcpListener;
use tokio::task::spawn_blocking;

use crate::pocket::{Plug, Pocket};

pub struct Options {
    /// 0 for any that is free.
    pub port: u16,
    pub speed: f64,
    pub is_quiet: bool,
    pub visitors: Vec<String>,
    /// The emulated board's program, for one more visitor.
    pub pocket: Option<PathBuf>,
}

/// Dropping it, and the runtime, kills every process that it started.
pub struct Demo {
    live: Arc<Live>,
    pocket: Option<Arc<Pocket>>,
    folder: PathBuf,
    listener: TcpListener,
    token: String,
    link: String,
    is_quiet: bool,
}

impl Demo {
    /// Returns once every node is answering.
    pub async fn start(mut options: Options, folder: &Path) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, options.port)).await;
        let listener =
            listener.map_err(|error| anyhow::anyhow!("port {}: {error}: choose another", options.port))?;
        options.visitors.extend(options.pocket.as_ref().map(|_| valley::POCKETEER.into()));
        let mut scenario = Scenario::found(&valley::draft(&options.visitors))?;
        let desk = scenario.charter.member(member(&scenario, valley::STEWARD)).handset;
        scenario.appoint_steward(desk, valley::VACANCIES_PER_SPOT);
        let (start_unix_s, first_port) =
            (Clock::unix_now().as_secs(), Layout::free_ports(scenario.nodes.len())?);
        let layout = Layout {
            start_unix_s,
            speed: options.speed,
            real_time: None,
            machines: Vec::new(),
            first_port,
            has_marks: true,
        };
        let live = Arc::new(Live::set(scenario, layout, folder)?);
        let pocket =
            options.pocket.map(|firmware| Pocket::new(live.clone(), &firmware).map(Arc::new)).transpose()?;
        for node in
            live.scenario().node_ids().filter(|&it| pocket.as_ref().is_none_or(|own| own.node() != it))
        {
            let is_spare = live.scenario().node(node).name == valley::SPARE;
            if is_spare { live.lose(node).await? } else { live.switch_on(node).await? }
        }
        let token = format!("{:032x}", rand::random::<u128>());
        let link = format!("http://{}/#token={token}", listener.local_addr()?);
        Ok(Self { live, pocket, folder: folder.into(), listener, token, link, is_quiet: options.is_quiet })
    }

    pub fn link(&self) -> &str {
        &self.link
    }

    pub fn shopper(&self) -> Folder {
        handset(&self.live, valley::SHOPPER).0
    }

    /// Has a newcomer use the pocket handset, and says what its screen showed.
    pub async fn check_pocket(self, pictures: Option<PathBuf>) -> Result<()> {
        let pocket = self.pocket.context("the demo has no pocket handset")?;
        let _plug = Plug(pocket.clone());
        tokio::select! {
            checked = spawn_blocking(move || pocket::check(&pocket, pictures.as_deref())) => checked?,
            death = self.live.death() => Err(death),
        }
    }

    /// Returns only if something has failed.
    pub async fn run(self) -> Result<()> {
        let mut routes = controls::routes(self.live.clone(), self.pocket.as_ref().map(|it| it.node()));
        let _plug = self.pocket.clone().map(Plug);
        if let Some(pocket) = self.pocket {
            routes = routes.merge(pocket::routes(pocket.clone()));
            spawn_blocking(move || pocket.recover()).await??;
        }
        let routes = api::guarded(routes, self.listener.local_addr()?, &self.token, &self.folder);
        tokio::select! {
            served = axum::serve(self.listener, routes).into_future() => Ok(served?),
            death = self.live.death() => Err(death),
            () = trade::keep_up(&self.live), if !self.is_quiet => Ok(()),
        }
    }
}

fn member(scenario: &Scenario, name: &str) -> MemberId {
    scenario.charter.named(name).expect("the demo's valley has that member")
}

fn handset(live: &Live, name: &str) -> Client {
    Client(live.folder(live.scenario().handset_of(member(live.scenario(), name))))
}
