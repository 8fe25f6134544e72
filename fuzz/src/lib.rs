//! What the fuzzers of live nodes share: a small valley, and the way that an input becomes a message.
//!
//! Starting a node costs more than a thousand inputs do, so one cast of nodes hears many in a row. A crash
//! may therefore need the inputs before it. Its backtrace says where to look.

use std::collections::VecDeque;
use std::sync::LazyLock;

use harrow_base::{Dice, Duration, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::signature::{Claim, Signature, Verifier};
use harrow_charter::{Address, Charter, HandsetId, MemberId, RelayId, SiteId};
use harrow_payments::{Carrier, Effects, Turn};
use harrow_scenario::Scenario;
use harrow_scenario::draw::Recipe;
use rand::SeedableRng;

/// How many inputs a cast hears before it is replaced.
const INPUTS_PER_CAST: u32 = 4000;
const ECHOES_MAX: usize = 16;

pub static VALLEY: LazyLock<Scenario> = LazyLock::new(|| {
    let draft = Recipe { handsets: 5, members: 6, ..Recipe::HAMLET }.draw(1);
    let mut valley = Scenario::found(&draft).expect("a drawn valley is sound");
    valley.appoint_steward(HandsetId(0), 1);
    valley
});

pub fn member_secret(member: MemberId) -> Secret {
    Secret::from_seed(&VALLEY.member_seed(member))
}

pub fn relay_secret(relay: RelayId) -> Secret {
    Secret::from_seed(&VALLEY.relay_seed(relay))
}

pub fn household(handset: HandsetId) -> Vec<(MemberId, Secret)> {
    VALLEY.charter.handset(handset).members.iter().map(|&member| (member, member_secret(member))).collect()
}

/// Takes any signature, as if the attacker held every key.
pub struct Credulous;

impl Verifier for Credulous {
    fn verify(&self, claims: &[Claim], signature: &Signature) -> bool {
        !claims.is_empty() && signature.0[47] != 0xee
    }
}

/// Nodes that hear inputs.
pub trait Cast {
    fn new(stage: &mut Stage, start: Start) -> Self;
    /// `cue` is for the cast to use as it likes.
    fn hear(&mut self, stage: &mut Stage, from: Address, cue: u8, bytes: &[u8]);
}

pub struct Stage {
    pub now: Time,
    pub charter: Charter,
    pub dice: Dice,
    /// What the cast said lately. An input can say it back with changes, and so match its hashes and nonces.
    echoes: VecDeque<Vec<u8>>,
}

impl Stage {
    pub fn note_said(&mut self, bytes: Vec<u8>) {
        self.echoes.push_front(bytes);
        self.echoes.truncate(ECHOES_MAX);
    }

    pub fn with_turn<T>(&mut self, act: impl FnOnce(&mut Turn) -> T) -> T {
        let mut effects = Effects::default();
        let (now, charter, dice) = (self.now, &self.charter, &mut self.dice);
        let (verifier, carrier) = (&Credulous, &Network(now));
        let result = act(&mut Turn { now, charter, verifier, carrier, dice, effects: &mut effects });
        effects.parcels.into_iter().for_each(|parcel| self.note_said(parcel.bytes));
        result
    }

    pub fn is_due(&self, timeout: Option<Time>) -> bool {
        timeout.is_some_and(|due| due <= self.now)
    }

    fn address(&self, byte: u8) -> Address {
        let number = usize::from(byte / 4);
        match byte % 4 {
            0 => Address::Handset(HandsetId::at(number % self.charter.handsets.len())),
            1 => Address::Guest {
                near: SiteId::at(number % self.charter.survey.sites.len()),
                number: self.now.as_secs() as u16,
            },
            _ => Address::Relay(RelayId::at(number % self.charter.relays.len())),
        }
    }
}

pub struct Play<C> {
    running: Option<(Stage, C)>,
    inputs: u32,
}

impl<C: Cast> Play<C> {
    pub const NEW: Self = Self { running: None, inputs: 0 };

    /// An input is a sender, a pause, which echo if any, a cue, and then the message.
    pub fn take(&mut self, input: &[u8]) {
        let [sender, pause, echo, cue, bytes @ ..] = input else { return };
        if self.inputs.is_multiple_of(INPUTS_PER_CAST) {
            self.running = None;
        }
        let casts = self.inputs / INPUTS_PER_CAST;
        let (stage, cast) = self.running.get_or_insert_with(|| {
            let (charter, dice) = ((*VALLEY.charter).clone(), Dice::seed_from_u64(casts.into()));
            let mut stage = Stage { now: VALLEY.clock_at_start, charter, dice, echoes: VecDeque::new() };
            let cast = C::new(&mut stage, if casts % 3 == 2 { Start::Restart } else { Start::Founding });
            (stage, cast)
        });
        self.inputs += 1;
        // Long pauses are dear, and left to the fuzzer they would fill its corpus.
        let is_long = self.inputs.is_multiple_of(256);
        stage.now = stage.now + Duration::from_millis(u64::from(*pause) * if is_long { 2000 } else { 1 });
        let mut message = stage.echoes.get(usize::from(*echo)).cloned().unwrap_or_default();
        message.resize(message.len().max(bytes.len()), 0);
        message.iter_mut().zip(bytes).for_each(|(said, change)| *said ^= change);
        let from = stage.address(*sender);
        cast.hear(stage, from, *cue, &message);
    }
}

/// Makes a fuzzer of a [`Cast`].
#[macro_export]
macro_rules! fuzz_cast {
    ($cast:ty) => {
        thread_local!(static PLAY: std::cell::RefCell<$crate::Play<$cast>> = const {
            std::cell::RefCell::new($crate::Play::NEW)
        });
        libfuzzer_sys::fuzz_target!(|input: &[u8]| PLAY.with_borrow_mut(|play| play.take(input)));
    };
}

/// Idle at some times, and at others pressed, with a relay down. Either way it is sometimes a market.
struct Network(Time);

impl Network {
    fn is_pressed(&self) -> bool {
        self.0.as_secs() / 500 % 3 == 0
    }
}

impl Carrier for Network {
    fn price_of(&self, relay: RelayId) -> Option<f32> {
        (relay.0 != 3 || !self.is_pressed()).then_some(1.0 + f32::from(relay.0))
    }

    fn scarcity(&self) -> f32 {
        if self.is_pressed() { 1.2 + 0.1 * (self.0.as_secs() / 125 % 4) as f32 } else { 0.0 }
    }

    fn is_in_crowd(&self) -> bool {
        self.0.as_secs() / 700 % 2 == 0
    }

    fn reserve(&self) -> Duration {
        Duration::from_secs(if self.is_pressed() { 0 } else { 10 })
    }

    fn locate(&self, device: Address) -> Address {
        device
    }

    fn piece_bytes(&self) -> usize {
        180
    }
}
