//! Putting parts together. A part is not signed, so any may be false. All are kept, and each new one is tried with every
//! choice of the others: a false one costs only its own place.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::bits::Reader;
use harrow_charter::Charter;

use super::code::interpolate;
use super::{Indices, Part, name_of};
use crate::message::Message;
use crate::papers::{Certificate, Reference, Wire};

/// Parts that are kept under one name. One more is tried with at most 462 choices of them.
const RIVALS_MAX: usize = 11;

/// The latest `N` parts that have not made anything yet.
#[derive(Default)]
pub struct Assembly<const N: usize>(VecDeque<Part>);

impl<const N: usize> Assembly<N> {
    pub fn under(&self, name: Reference) -> impl DoubleEndedIterator<Item = &Part> {
        self.0.iter().filter(move |it| it.name == name)
    }

    pub fn indices(&self, name: Reference) -> Indices {
        self.under(name).fold(Indices::default(), |held, it| held.with(it.index))
    }

    /// Returns the first thing that `read` makes of this part with any of the others, which are then forgotten.
    pub fn add<T>(&mut self, part: &Part, mut read: impl FnMut(&[u8]) -> Option<T>) -> Option<T> {
        if self.0.contains(part) {
            return None;
        }
        let fits = |it: &&Part| {
            (it.count, it.bytes.len()) == (part.count, part.bytes.len()) && it.index != part.index
        };
        let others = Vec::from_iter(self.under(part.name).filter(fits));
        let choices = (0..1u32 << others.len()).filter(|it| it.count_ones() + 1 == u32::from(part.count));
        for choice in choices {
            let chosen =
                (0..others.len()).filter(|place| choice >> place & 1 == 1).map(|place| others[place]);
            let known = Vec::from_iter(chosen.chain([part]).map(|it| (it.index, &it.bytes[..])));
            let indices = known.iter().fold(Indices::default(), |all, it| all.with(it.0));
            if indices.len() == part.count
                && let Some(whole) =
                    read(&Vec::from_iter((0..part.count).flat_map(|it| interpolate(&known, it))))
            {
                let is_used = |it: &Part| it.name == part.name && known.contains(&(it.index, &it.bytes[..]));
                self.0 = self.0.iter().filter(|it| !is_used(it)).cloned().collect();
                return Some(whole);
            }
        }
        if self.under(part.name).count() >= RIVALS_MAX {
            self.0.iter().position(|it| it.name == part.name).map(|oldest| self.0.remove(oldest));
        } else if self.0.len() >= N {
            self.0.pop_front();
        }
        self.0.push_back(part.clone());
        None
    }
}

/// The parts of certificates that are being broadcast in earshot. A rush has about ten on the air at a time.
#[derive(Default)]
pub struct Broadcasts(Assembly<40>);

impl Broadcasts {
    /// The message itself, unless it is the part that completes a `Cry`. Then it is that `Cry`.
    pub fn hear(&mut self, message: Message, charter: &Charter) -> Message {
        let Message::CryPart { load, part } = &message else { return message };
        let read = |bytes: &[u8]| {
            (name_of(bytes) == part.name)
                .then(|| Certificate::parse(&mut Reader::new(bytes), charter).ok())?
        };
        let whole = self.0.add(part, read).map(|certificate| Message::Cry { certificate, load: *load });
        whole.unwrap_or(message)
    }
}
