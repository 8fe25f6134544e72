//! The pocket handset's firmware on an emulated Cortex-M33, with one of the valley's radios.

mod check;
mod emulator;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use axum::routing::{get, post};
use axum::{Json, Router};
use harrow_cluster::Live;
use harrow_daemon::api::Problem;
use harrow_daemon::{FileError, hold, words};
use harrow_pocket::hand::{Hand, Stuck};
use harrow_pocket::{Canvas, Exchange, HEIGHT, Key, View, WIDTH};
use harrow_scenario::NodeId;
use serde::Deserialize;
use serde_json::{Value, json};

pub use self::check::check;
use self::emulator::{EXCHANGE_FILE, Emulator, FLASH_FILE, Face, LOG, MARK_FILE, Order};
use crate::valley::POCKETEER;

const PIN: &str = "1234";
/// As much as the RP2350 board gives its store.
const FLASH_BYTES: usize = 11 << 20;
/// In the machine's time, for a whole job such as the check.
const PATIENCE: Duration = Duration::from_secs(540);
const LOOK_GAP: Duration = Duration::from_millis(200);

pub struct Pocket {
    live: Arc<Live>,
    node: NodeId,
    firmware: PathBuf,
    face: Arc<Mutex<Face>>,
    emulator: Mutex<Option<Emulator>>,
}

const _: () = assert!(
    harrow_pocket::ROWS_FORMAT == harrow_daemon::format::FORMAT,
    "pocket handsets hold the same rows, so their firmware needs the new format's migration too"
);

impl Pocket {
    /// It is blank, and on.
    pub fn new(live: Arc<Live>, firmware: &Path) -> Result<Self> {
        let firmware = firmware.canonicalize().reading(firmware, "run `scripts/pocket`, which builds it")?;
        let node = live.scenario().handset_of(crate::member(live.scenario(), POCKETEER));
        let folder = live.folder(node);
        let exchange = Exchange::new(folder.settings()?.plan, folder.charter()?.into())?;
        fs::write(folder.path().join(EXCHANGE_FILE), exchange.to_file())?;
        let pocket = Self { live, node, firmware, face: Arc::default(), emulator: None.into() };
        pocket.wipe().map(|()| pocket)
    }

    pub fn node(&self) -> NodeId {
        self.node
    }

    /// Gives it the account of the member whose radio it has.
    pub fn recover(&self) -> Result<(), Stuck> {
        let (scenario, mut hand) = (self.live.scenario(), self.hand());
        hand.choose("I have my recovery words")?;
        hand.enter_words(&words::of(&scenario.member_words(crate::member(scenario, POCKETEER))))?;
        hand.choose_pin(PIN).map(drop)
    }

    fn wipe(&self) -> Result<()> {
        self.switch(false)?;
        fs::write(self.live.folder(self.node).path().join(FLASH_FILE), vec![0xff; FLASH_BYTES])?;
        fs::write(self.live.folder(self.node).path().join(MARK_FILE), [])?;
        self.switch(true)
    }

    fn switch(&self, is_on: bool) -> Result<()> {
        let (mut emulator, folder) = (hold(&self.emulator), self.live.folder(self.node));
        *emulator = None;
        self.live.switch_radio(self.node, false);
        if is_on {
            self.live.switch_radio(self.node, true);
            let band = self.live.scenario().charter.band;
            *emulator = Some(Emulator::start(
                &self.firmware,
                folder.path(),
                folder.settings()?,
                band,
                self.face.clone(),
            )?);
        }
        Ok(())
    }

    fn is_on(&self) -> bool {
        hold(&self.emulator).as_ref().is_some_and(Emulator::is_on)
    }

    /// A handset that is off takes no notice.
    fn order(&self, order: Order) {
        let _ = hold(&self.emulator).as_ref().map(|it| it.orders.send(order));
    }

    fn hand(&self) -> Fingers<'_> {
        Fingers { pocket: self, deadline: Instant::now() + PATIENCE }
    }

    /// A screen that is off is black.
    fn picture(&self) -> Result<Vec<u8>> {
        let pixels = hold(&self.face)
            .screen
            .as_ref()
            .map_or(vec![0; 3 * WIDTH * HEIGHT], |(_, it)| Canvas::to_rgb(it));
        let mut file = Vec::new();
        let mut encoder = png::Encoder::new(&mut file, WIDTH as u32, HEIGHT as u32);
        encoder.set_color(png::ColorType::Rgb);
        encoder.write_header()?.write_image_data(&pixels).context("the screen cannot be made a picture")?;
        Ok(file)
    }
}

/// Dropping it cuts the handset's power, and so ends any thread that works its keys.
pub struct Plug(pub Arc<Pocket>);

impl Drop for Plug {
    fn drop(&mut self) {
        hold(&self.0.emulator).take();
    }
}

struct Fingers<'a> {
    pocket: &'a Pocket,
    deadline: Instant,
}

impl Hand for Fingers<'_> {
    fn press(&mut self, key: Key) -> Result<View, Stuck> {
        let (presser, done) = mpsc::channel();
        self.pocket.order(Order::Press(key, Some(presser)));
        if done.recv_timeout(self.deadline.saturating_duration_since(Instant::now()))
            == Err(mpsc::RecvTimeoutError::Timeout)
        {
            return Err(Stuck("time is up, and the handset has not answered a key".into()));
        }
        let view = hold(&self.pocket.face).screen.as_ref().map(|(view, _)| view.clone());
        match view {
            Some(view) => Ok(view),
            None if self.pocket.is_on() => self.look(),
            None => {
                let log = fs::read_to_string(self.pocket.live.folder(self.pocket.node).path().join(LOG));
                Err(Stuck(format!("the emulated board has stopped: {}", log.unwrap_or_default())))
            }
        }
    }

    fn pause(&mut self) -> Result<(), Stuck> {
        std::thread::sleep(LOOK_GAP);
        (Instant::now() < self.deadline).then_some(()).ok_or_else(|| Stuck("time is up".into()))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Touch {
    Key(Key),
    Power(bool),
    Wipe,
}

pub fn routes(pocket: Arc<Pocket>) -> Router {
    let picture = async |State(pocket): State<Arc<Pocket>>| pocket.picture().map_err(Problem::from);
    Router::new()
        .route("/v1/pocket", get(face))
        .route("/v1/pocket/screen.png", get(picture))
        .route("/v1/pocket/touch", post(touch))
        .with_state(pocket)
}

async fn face(State(pocket): State<Arc<Pocket>>) -> Json<Value> {
    let (is_on, face) = (pocket.is_on(), hold(&pocket.face));
    let view = face.screen.as_ref().map(|(view, _)| view);
    Json(json!({
        "on": is_on,
        "pin": PIN,
        "changes": face.changes,
        "words": view.map(View::to_string),
        "link": view.and_then(|it| it.link.as_ref()),
        "tunes": face.tunes.len(),
        "notes": face.tunes.last().map(|it| it.notes()),
    }))
}

async fn touch(
    State(pocket): State<Arc<Pocket>>,
    form: Result<Json<Touch>, JsonRejection>,
) -> Result<Json<()>, Problem> {
    match form?.0 {
        Touch::Key(key) => pocket.order(Order::Press(key, None)),
        Touch::Power(is_on) => pocket.switch(is_on)?,
        Touch::Wipe => pocket.wipe()?,
    }
    Ok(Json(()))
}
