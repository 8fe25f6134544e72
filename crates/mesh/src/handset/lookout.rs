//! Receiver diversity for a market. Its idle handsets take turns as *lookouts* on the answer channel.
//!
//! Those that hear a relay's frame contend for it. The winner repeats it on the same channel, which delivers it and
//! tells the others to stand down. It then sends the relay the copies that it asked for in place of an ack, and repeats
//! the frame until the handset that it is for acks it.

use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::radio::{Answer, Command, Heard, Purpose, Tuning};
use harrow_base::{Duration, Time};
use rand::Rng;

use super::Handset;
use super::access::Rank;
use super::echo::send_copy;
use crate::channels::COMMON;
use crate::hop::patience;
use crate::parameters::lookouts::*;
use crate::wire::{Echo, Opened, Receipt};

#[derive(Default)]
pub struct Lookout {
    /// Its present or next watch.
    watch_from: Time,
    delivery: Option<Delivery>,
}

struct Delivery {
    bytes: Vec<u8>,
    receipt: Receipt,
    echo: Echo,
    stage: Stage,
    due: Time,
    is_acked: bool,
    /// The frame has advice for the whole market, and has not been on the common channel.
    has_news: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Contending {
        slot: Time,
        is_sensing: bool,
    },
    Won,
    Confirming,
    /// By the place in [`REPEATS`].
    Repeating(usize),
}

impl Lookout {
    /// Whether the answer was to a question of this part's.
    pub fn handle_answer(&mut self, now: Time, answer: Answer) -> bool {
        let Some(delivery) = &mut self.delivery else { return false };
        let Stage::Contending { slot, is_sensing: true } = delivery.stage else { return false };
        delivery.stage = if now < slot { Stage::Contending { slot, is_sensing: false } } else { Stage::Won };
        delivery.due = slot.min(now + SENSE_INTERVAL);
        self.delivery.take_if(|_| answer != Answer::Clear);
        true
    }

    /// Another's copy ends the contention, and an ack ends the repeats.
    pub fn overhear(&mut self, frame: &Opened) {
        self.delivery
            .take_if(|it| it.receipt == frame.receipt && matches!(it.stage, Stage::Contending { .. }));
        if let Some(delivery) = &mut self.delivery {
            delivery.is_acked |= frame.body.acks.contains(&delivery.receipt);
        }
    }
}

impl Handset {
    pub(super) fn may_watch(&self, now: Time) -> bool {
        !self.is_trading
            && self.core.atlas.markets.contains(&self.locator.place().spot)
            && self.core.atlas.channels.echoes().is_some()
            && self.echoes.may_give()
            && self.in_crowd(now)
    }

    pub(super) fn is_on_watch(&self, now: Time) -> bool {
        let from = self.lookout.watch_from;
        self.lookout.delivery.is_some() || (from..from + WATCH).contains(&now) && self.may_watch(now)
    }

    /// Contends for a frame that asks for the lookouts.
    pub(super) fn contend(&mut self, now: Time, heard: Heard, frame: &Opened) -> Option<()> {
        let echo = frame.body.echo.filter(|_| frame.is_for_lookouts(&self.core.atlas))?;
        let is_able = self.lookout.delivery.is_none()
            && self.may_watch(now)
            && !self.echoes.is_busy()
            && self.echoes.can_afford(&self.core, now, echo.span(heard.bytes.len(), echo.copies), true)
            && echo.is_sound(&self.core.atlas, heard.bytes.len());
        is_able.then_some(())?;
        let lateness = 1.0 + libm::logf(self.core.dice.random()) / libm::logf(CONTENDERS_MAX);
        let slot = now + self.core.atlas.slot(Sf7) * (1 + (lateness * SLOTS as f32) as u32);
        self.lookout.delivery = Some(Delivery {
            bytes: heard.bytes.into(),
            receipt: frame.receipt,
            echo,
            stage: Stage::Contending { slot, is_sensing: false },
            due: slot.min(now + SENSE_INTERVAL),
            is_acked: false,
            has_news: frame.body.exit.is_some(),
        });
        Some(())
    }

    pub(super) fn poll_lookout(&mut self, now: Time) -> Option<Command> {
        if self.may_watch(now) {
            if now >= self.lookout.watch_from + WATCH {
                self.lookout.watch_from = now + self.core.jitter(2 * REST);
            }
            let from = self.lookout.watch_from;
            self.core.wake_at(if now < from { from } else { from + WATCH });
        }
        let mut delivery = self.lookout.delivery.take_if(|_| !self.echoes.is_busy())?;
        let command = self.deliver(now, &mut delivery);
        if delivery.stage != Stage::Repeating(REPEATS.len()) {
            self.lookout.delivery = Some(delivery);
        }
        command
    }

    fn deliver(&mut self, now: Time, delivery: &mut Delivery) -> Option<Command> {
        if now < delivery.due {
            self.core.wake_at(delivery.due);
            return None;
        }
        let mut tuning = Tuning { channel: self.core.atlas.channels.answer(), sf: Sf7 };
        let (next, is_sent) = match delivery.stage {
            Stage::Contending { slot, .. } => {
                delivery.stage = Stage::Contending { slot, is_sensing: true };
                self.core.await_answer();
                return Some(Command::Sense(tuning));
            }
            Stage::Won => (Stage::Confirming, true),
            Stage::Confirming => {
                self.echoes.confirm(&mut self.core, delivery.bytes.clone(), delivery.echo);
                (Stage::Repeating(0), false)
            }
            Stage::Repeating(place) => {
                let is_common = REPEATS[place].1;
                let is_wanted = !delivery.is_acked || is_common && delivery.has_news;
                tuning.channel = if is_common { COMMON } else { tuning.channel };
                if is_wanted && self.access.take_clear(now) != Some(tuning) {
                    return self.access.sense(&mut self.core, now, tuning, Rank::First);
                }
                delivery.has_news &= !is_common;
                (Stage::Repeating(place + 1), is_wanted)
            }
        };
        let pause = match next {
            Stage::Repeating(_) if delivery.is_acked => Duration::ZERO,
            Stage::Repeating(place) => {
                REPEATS.get(place).map_or(Duration::ZERO, |it| it.0 + self.core.jitter(it.0))
            }
            _ => Sf7.time_on_air(delivery.bytes.len()) + patience::SLACK,
        };
        (delivery.stage, delivery.due) = (next, now + pause);
        self.core.wake_at(now);
        is_sent.then(|| send_copy(&mut self.core, now, tuning, &delivery.bytes, 0, Purpose::Certificates))?
    }
}
