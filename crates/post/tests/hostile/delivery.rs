//! Whatever either end restores, a text arrives unless a later one of its writer's was stored. Ann writes to Bob, and each
//! has one handset on at a time. She confirms a held text only if no later one has been stored.

use std::collections::BTreeSet;

use harrow_base::disk::Disk;
use harrow_base::{Dice, Duration, RequestId, Start, Time};
use harrow_charter::{Address, HandsetId, Parcel, Tenancy};
use harrow_post::rows::{self, Place, Spare};
use harrow_post::{Folder, Notice, OutboxEntry, Post, Text};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::valley::{ANN, BOB, HOUSEHOLDS, holds, start_as};

const WRITER: usize = 0;
const READER: usize = 1;

#[derive(Clone)]
struct Saved {
    disk: Disk,
    tenancy: Tenancy,
}

struct Handset {
    post: Post,
    saved: Saved,
    spare: Spare,
    backups: Vec<Saved>,
    /// The ledger's latest.
    takeover: u32,
}

/// When a text was written, repeated or confirmed.
#[derive(Clone, Copy)]
struct Moment {
    tenancy: Tenancy,
    step: usize,
    /// It repeats a request that had never arrived, so it stands for the first try.
    is_retry: bool,
}

impl Moment {
    /// The ledger orders two handsets that both think that they hold the account, and any replacement is after the first.
    fn is_after(self, other: Self) -> bool {
        match (self.tenancy.tenure(), other.tenancy.tenure()) {
            (Some(own), Some(theirs)) if own != theirs => own > theirs,
            (Some(only), None) | (None, Some(only)) if only.takeover == 0 => other.tenancy == holds(0),
            _ => self.step > other.step,
        }
    }
}

struct Written {
    /// The first is its writing.
    moments: Vec<Moment>,
    has_key: bool,
    /// The texts that its disk listed when it was written.
    elders: BTreeSet<usize>,
    /// The last step by which it was.
    stored_by: Option<usize>,
}

struct World {
    now: Time,
    dice: Dice,
    handsets: Vec<Handset>,
    air: Vec<(usize, Parcel, Time)>,
    written: Vec<Written>,
    steps: usize,
    /// She must be asked nothing while her disks have only been restarted, and the first replaced by a blank one.
    is_writer_sound: bool,
    has_first_handset: bool,
}

fn number(text: &Text) -> usize {
    text.body.parse().unwrap()
}

impl World {
    fn new(seed: u64) -> Self {
        let (now, mut dice) = (Time::from_secs(86_400), Dice::seed_from_u64(seed));
        let handsets = [WRITER, READER].map(|who| Handset {
            post: start_as(HOUSEHOLDS[who], holds(0), &Disk::new(), Start::Restart, &mut dice, now),
            saved: Saved { disk: Disk::new(), tenancy: holds(0) },
            spare: Spare::default(),
            backups: Vec::new(),
            takeover: 0,
        });
        let (air, written) = Default::default();
        Self {
            now,
            dice,
            handsets: handsets.into(),
            air,
            written,
            steps: 0,
            is_writer_sound: true,
            has_first_handset: true,
        }
    }

    fn restart(&mut self, who: usize) {
        let Handset { post, saved, .. } = &mut self.handsets[who];
        *post =
            start_as(HOUSEHOLDS[who], saved.tenancy, &saved.disk, Start::Restart, &mut self.dice, self.now);
        self.act(who, |_, _| {});
        self.check_outbox();
    }

    fn replace_disk(&mut self, who: usize, saved: Saved) {
        if who == WRITER {
            self.is_writer_sound &=
                std::mem::take(&mut self.has_first_handset) && saved.tenancy == Tenancy::TakingOver;
        }
        self.handsets[who].spare = Spare::of(&saved.disk).unwrap();
        self.handsets[who].saved = saved;
        // What a lost handset had sent is another's text at once, which `forks.rs` plays.
        self.air.retain(|(from, ..)| *from != who);
        self.restart(who);
        println!("  it lists {:?}", Vec::from_iter(self.outbox().iter().map(|it| number(&it.text))));
    }

    fn add_backup(&mut self, who: usize, backup: &Saved) {
        let mut saved = self.handsets[who].saved.clone();
        let place =
            Place { may_send: true, tenure: backup.tenancy.tenure().unwrap_or_default(), next_seq: 0 };
        rows::add_backup(&mut saved.disk, &backup.disk, |_| place).unwrap();
        self.replace_disk(who, saved);
    }

    /// A run of the writer's rows is lost, and the second copy is sound.
    fn ruin_page(&mut self) {
        let waiting = |world: &Self| {
            Vec::from_iter(
                world.outbox().into_iter().filter(|it| !it.delivered && !it.overtaken).map(|it| it.text),
            )
        };
        let (waited, Handset { saved, spare, .. }) = (waiting(self), &mut self.handsets[WRITER]);
        let (mut saved, mut places) = (saved.clone(), 0..);
        let first = self.dice.random_range(0..=saved.disk.iter().count());
        let lost = first..first + self.dice.random_range(1..40);
        saved.disk.retain(|_, _| !lost.contains(&places.next().unwrap()));
        std::mem::take(spare).refill(&mut saved.disk).unwrap();
        rows::trim(&mut saved.disk).unwrap();
        self.replace_disk(WRITER, saved);
        let waits = waiting(self);
        assert!(waited.iter().all(|it| waits.contains(it)), "a waiting text is lost");
    }

    fn set_tenancy(&mut self, who: usize, tenancy: Tenancy) {
        self.handsets[who].saved.tenancy = tenancy;
        self.act(who, |post, now| post.handle_tenancy(now, |_| tenancy));
    }

    /// If it does not hold the account, it reads the history and takes over.
    fn reach_ward(&mut self, who: usize) {
        if self.handsets[who].saved.tenancy.tenure().is_none() {
            if self.handsets[who].takeover > 0 {
                self.act(who, |post, now| post.handle_other_takeover(now, HOUSEHOLDS[who][0]));
            }
            self.handsets[who].takeover += 1;
            self.set_tenancy(who, holds(self.handsets[who].takeover));
        }
    }

    fn moment(&mut self) -> Moment {
        self.steps += 1;
        Moment { tenancy: self.handsets[WRITER].saved.tenancy, step: self.steps, is_retry: false }
    }

    fn write(&mut self, has_key: bool) {
        let elders = self.outbox().iter().map(|it| number(&it.text)).collect();
        self.written.push(Written { moments: Vec::new(), has_key, elders, stored_by: None });
        self.key_in(self.written.len() - 1);
    }

    fn key_in(&mut self, id: usize) {
        if self.handsets[WRITER].saved.tenancy == Tenancy::StoodDown {
            self.reach_ward(WRITER);
        }
        let (text, moment) = (Text { sender: ANN, recipient: BOB, body: id.to_string() }, self.moment());
        if self.outbox().iter().all(|it| it.text != text) {
            let Written { moments, stored_by, .. } = &mut self.written[id];
            moments.push(Moment { is_retry: !moments.is_empty() && stored_by.is_none(), ..moment });
            println!("  {id} is keyed in, {:?}, key {}", moment.tenancy, self.written[id].has_key);
            let write = if self.written[id].has_key { Post::write_or_repeat } else { Post::write };
            self.act(WRITER, |post, now| write(post, now, RequestId(id as u64), text).unwrap());
        }
    }

    fn outbox(&self) -> Vec<OutboxEntry> {
        self.handsets[WRITER].post.outbox()
    }

    /// Whether a text has been stored that was written, repeated or confirmed after this one was written.
    fn is_passed(&self, id: usize) -> bool {
        let Written { moments, elders, .. } = &self.written[id];
        self.written.iter().enumerate().filter(|(other, _)| *other != id).any(|(other, text)| {
            let counts =
                |it: &&Moment| Some(it.step) <= text.stored_by && !(it.is_retry && elders.contains(&other));
            text.moments.iter().filter(counts).any(|it| moments.iter().any(|&own| it.is_after(own)))
        })
    }

    fn answer(&mut self) {
        let held = Vec::from_iter(self.outbox().into_iter().filter(|it| it.held));
        if let Some(first) = held.iter().position(|it| !self.is_passed(number(&it.text))) {
            for entry in &held {
                let moment = self.moment();
                self.written[number(&entry.text)].moments.push(moment);
            }
            println!("  {} is confirmed", held[first].text.body);
            self.act(WRITER, |post, now| assert!(post.confirm(now, held[first].request).is_some()));
        }
    }

    fn act(&mut self, who: usize, action: impl FnOnce(&mut Post, Time)) {
        let Handset { post, saved, spare, takeover, .. } = &mut self.handsets[who];
        action(post, self.now);
        let effects = post.take_effects();
        let is_replaced = !effects.replaced.is_empty() && saved.tenancy != holds(*takeover);
        let has_written = !effects.writes.is_empty();
        spare.follow(effects.writes.0.iter().map(|(key, value)| (&key[..], value.as_deref()))).unwrap();
        effects.writes.apply_to(&mut saved.disk);
        self.air.extend(effects.parcels.into_iter().map(|parcel| (who, parcel, self.now)));
        for notice in effects.notices {
            if let Notice::Stored(text) = notice {
                self.see_stored(number(&text));
            }
        }
        assert!(
            !self.is_writer_sound || self.handsets[WRITER].post.held().next().is_none(),
            "a text is held"
        );
        if has_written && who == WRITER {
            self.check_outbox();
        }
        if is_replaced {
            self.set_tenancy(who, Tenancy::StoodDown);
        }
    }

    fn check_outbox(&self) {
        for entry in self.outbox() {
            let (id, was_stored) =
                (number(&entry.text), self.written[number(&entry.text)].stored_by.is_some());
            assert!(!entry.delivered || was_stored, "{id} is delivered, and was never stored");
            assert!(!entry.overtaken || was_stored || self.is_passed(id), "{id} is overtaken by nothing");
        }
    }

    fn see_stored(&mut self, id: usize) {
        let inbox = Vec::from_iter(self.handsets[READER].post.inbox().iter().map(|it| number(&it.text)));
        assert_eq!(BTreeSet::from_iter(&inbox).len(), inbox.len(), "{id} is stored twice");
        let is_later = |&&other: &&usize| {
            let [own, theirs] = [id, other].map(|it| &self.written[it].moments);
            own.iter().all(|&own| theirs.iter().all(|it| it.is_after(own) && it.step > own.step))
        };
        assert_eq!(inbox.iter().take_while(|&&it| it != id).find(is_later), None, "{id} is out of order");
        println!("  {id} is stored");
        self.written[id].stored_by = Some(self.steps);
    }

    /// Each parcel takes a second, and arrives with this chance.
    fn run(&mut self, seconds: u64, chance: f64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            let timers = self.handsets.iter().filter_map(|it| it.post.poll_timeout());
            let next = if self.air.is_empty() { timers.min().unwrap_or(end).min(end) } else { self.now };
            self.now = next.max(self.now + Duration::from_secs(1));
            for (from, parcel, sent) in std::mem::take(&mut self.air) {
                if self.dice.random_bool(chance) {
                    let address = Address::Handset(HandsetId::at(from));
                    self.act(1 - from, |post, now| {
                        post.handle_parcel(now, address, &parcel.bytes, Some(now.since(sent)))
                    });
                }
            }
            [WRITER, READER].into_iter().for_each(|who| self.act(who, Post::handle_timeout));
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Write,
    Repeat,
    Run,
    RunCutOff,
    Restart,
    ManyNights,
    BackUp,
    PutImageBack,
    GoBlank,
    AddBackup,
    RuinPage,
    EmptyInbox,
    ReachWard,
    Answer,
}

const MIX: [(Step, u32); 14] = [
    (Step::Write, 30),
    (Step::Repeat, 6),
    (Step::Run, 15),
    (Step::RunCutOff, 5),
    (Step::Restart, 10),
    (Step::ManyNights, 1),
    (Step::BackUp, 20),
    (Step::PutImageBack, 6),
    (Step::GoBlank, 10),
    (Step::AddBackup, 15),
    (Step::RuinPage, 3),
    (Step::EmptyInbox, 6),
    (Step::ReachWard, 20),
    (Step::Answer, 6),
];

fn play(seed: u64) {
    let (mut world, mut dice) = (World::new(seed), Dice::seed_from_u64(!seed));
    let mix = MIX.map(|(step, most)| (step, dice.random_range(most / 4..=most)));
    let writers_share = *[0.0, 0.5, 0.8, 1.0].choose(&mut dice).unwrap();
    let share_with_keys = *[0.0, 0.5, 1.0].choose(&mut dice).unwrap();
    for _ in 0..*[15, 40, 100].choose(&mut dice).unwrap() {
        let (who, loser) = (dice.random_range(0..2), usize::from(!dice.random_bool(writers_share)));
        let backup = world.handsets[loser].backups.choose(&mut dice).cloned();
        let step = mix.choose_weighted(&mut dice, |it| it.1).unwrap().0;
        println!("{step:?}, by handset {who} or of disk {loser}");
        match step {
            Step::Write => world.write(dice.random_bool(share_with_keys)),
            Step::Repeat => {
                let keyed = Vec::from_iter((0..world.written.len()).filter(|&it| world.written[it].has_key));
                keyed.choose(&mut dice).into_iter().for_each(|&id| world.key_in(id));
            }
            Step::Run => world.run(1 << dice.random_range(1..13), 0.9),
            Step::RunCutOff => world.run(1 << dice.random_range(1..13), 0.0),
            Step::Restart => world.restart(who),
            Step::ManyNights => {
                let chance = f64::from(dice.random_range(0..=1));
                for _ in 0..20 {
                    world.write(false);
                    world.run(600, chance);
                    world.restart(WRITER);
                }
            }
            Step::BackUp => {
                let Handset { saved, backups, .. } = &mut world.handsets[loser];
                backups.push(saved.clone());
            }
            Step::PutImageBack => backup.into_iter().for_each(|it| world.replace_disk(loser, it)),
            Step::GoBlank => {
                world.replace_disk(loser, Saved { disk: Disk::new(), tenancy: Tenancy::TakingOver })
            }
            Step::AddBackup => backup.into_iter().for_each(|it| world.add_backup(loser, &it)),
            Step::RuinPage if loser == WRITER => world.ruin_page(),
            Step::RuinPage => {}
            Step::EmptyInbox => world.act(READER, |post, _| {
                let numbers = post.inbox().iter().map(|it| it.number).collect();
                post.move_texts(Folder::Deleted, &numbers, &BTreeSet::new());
            }),
            Step::ReachWard => world.reach_ward(who),
            Step::Answer => world.answer(),
        }
    }
    let is_owed = |world: &World, entry: &OutboxEntry| {
        !(entry.delivered || entry.overtaken || entry.held && world.is_passed(number(&entry.text)))
    };
    let has_ended = (0..200).any(|_| {
        world.answer();
        [WRITER, READER].into_iter().for_each(|who| world.reach_ward(who));
        world.run(3600, 1.0);
        !world.outbox().iter().any(|it| is_owed(&world, it))
    });
    assert!(has_ended, "a text never arrives");
}

#[test]
fn whatever_either_end_restores_a_text_arrives_unless_a_later_one_was_stored() {
    crate::play_seeds("0..7000", play);
}
