//! Promise 4 where disks fork: any backup may be restored, any number of times, and two devices may hold one key.
//! A text's *elders* are those before it in the outbox that it was written into, and they must not arrive after it.

use std::collections::{BTreeMap, BTreeSet};

use harrow_base::disk::{Disk, Table, Writes};
use harrow_base::{Dice, Duration, RequestId, Start, Time};
use harrow_charter::{Address, HandsetId, MemberId, Parcel, Tenancy};
use harrow_post::rows::{Place, Spare};
use harrow_post::{Folder, Load, Notice, OutboxEntry, Post, Text, rows};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::valley::{ANN, Ages, BOB, HOUSEHOLDS, holds, page, start_as};

const PIECES: [&str; 8] = ["", "\0", " see you", "e\u{301}", "山", "🧀", "\u{10ffff}", "\r\n"];

#[derive(Clone, Default)]
struct Saved {
    disk: Disk,
    outbox: Vec<usize>,
    inbox: Vec<usize>,
    /// The number of its takeover.
    takeover: u32,
    has_stood_down: bool,
}

struct Device {
    household: usize,
    post: Post,
    saved: Saved,
    ahead: Duration,
}

/// Of each row, only the id that it begins with.
const SET_ASIDE: harrow_base::disk::Table<(), usize> = harrow_base::disk::Table::new(0x3c);

struct Written {
    text: Text,
    elders: BTreeSet<usize>,
    was_stored: bool,
    was_overtaken: bool,
    is_passed_over: bool,
    /// The tenure that it was written in, unless it has been confirmed since.
    takeover: Option<u32>,
    /// The elders that a ruined page has taken out of an outbox in which it left this text.
    ruined_elders: BTreeSet<usize>,
    /// A ruined page has taken it from among the texts that are set aside. It leaves no gap, so nothing says where it was listed.
    has_lost_place: bool,
}

type Write = fn(&mut Post, Time, RequestId, Text) -> Result<(), harrow_post::TextError>;

struct World {
    now: Time,
    dice: Dice,
    devices: Vec<Device>,
    backups: Vec<(usize, Saved)>,
    written: Vec<Written>,
    by_body: BTreeMap<String, usize>,
    air: Vec<(usize, Parcel, Time)>,
    cuts_next_write: bool,
    /// Whether members confirm held texts, with no thought for their order.
    may_confirm: bool,
    /// The ledger: each household's latest takeover.
    takeovers: [u32; 3],
    ages: Ages,
    write: Write,
    /// What a relay in earshot gives as the date, at each true time.
    date: fn(Time) -> Option<Time>,
}

impl World {
    fn new(seed: u64, households: usize) -> Self {
        let mut world = Self {
            now: Time::from_secs(86_400),
            dice: Dice::seed_from_u64(seed),
            devices: Vec::new(),
            backups: Vec::new(),
            written: Vec::new(),
            by_body: BTreeMap::new(),
            air: Vec::new(),
            cuts_next_write: false,
            may_confirm: false,
            takeovers: [0; 3],
            date: Some,
            ages: Ages::Unknown,
            write: Post::write,
        };
        for household in 0..households {
            let device = world.boot(household, Saved::default());
            world.devices.push(device);
        }
        world
    }

    fn boot(&mut self, household: usize, saved: Saved) -> Device {
        let ahead = Duration::from_secs(self.dice.random_range(0..864_000));
        let tenancy = if saved.has_stood_down { Tenancy::StoodDown } else { holds(saved.takeover) };
        let post = start_as(
            HOUSEHOLDS[household],
            tenancy,
            &saved.disk,
            Start::Restart,
            &mut self.dice,
            self.now + ahead,
        );
        Device { household, post, saved, ahead }
    }

    fn reboot(&mut self, device: usize, saved: Saved) {
        self.devices[device] = self.boot(self.devices[device].household, saved);
    }

    /// A handset that knows that it is not the first takes the account over.
    fn replace(&mut self, device: usize, saved: Saved) {
        self.reboot(device, saved);
        self.take_over(device);
    }

    fn take_over(&mut self, device: usize) {
        let Device { household, saved, .. } = &mut self.devices[device];
        self.takeovers[*household] += 1;
        (saved.takeover, saved.has_stood_down) = (self.takeovers[*household], false);
        let tenancy = holds(saved.takeover);
        self.act(device, |post, now| post.handle_tenancy(now, |_| tenancy));
    }

    fn add_backup(&mut self, device: usize, backup: Saved) {
        let mut saved = self.devices[device].saved.clone();
        let (goes_live, tenure) = (saved.outbox.is_empty(), holds(backup.takeover).tenure().unwrap());
        rows::add_backup(&mut saved.disk, &backup.disk, |_| Place { may_send: true, tenure, next_seq: 0 })
            .unwrap();
        // The wallet that goes live is the backup's, and takes over anew.
        if goes_live {
            self.takeovers[self.devices[device].household] += 1;
            (saved.takeover, saved.has_stood_down) = (self.takeovers[self.devices[device].household], false);
        }
        let household = self.devices[device].household;
        let (own, backed_up) = (self.inbox(device), self.boot(household, backup.clone()).post.inbox());
        saved.outbox.extend(backup.outbox);
        saved.inbox.extend(backup.inbox);
        self.reboot_from_rows(device, saved);
        let all = own.into_iter().chain(backed_up.iter().map(|entry| self.by_body[&entry.text.body]));
        assert_eq!(
            BTreeSet::from_iter(all),
            BTreeSet::from_iter(self.inbox(device)),
            "a merge loses no text"
        );
    }

    /// A run of rows is lost, as when a page of the database is ruined.
    fn ruin_page(&mut self, device: usize) {
        let mut saved = self.devices[device].saved.clone();
        let keys = Vec::from_iter(saved.disk.keys().map(<[u8]>::to_vec));
        let first = self.dice.random_range(0..=keys.len());
        let end = keys.len().min(first + self.dice.random_range(1..40));
        let rows =
            keys[first..end].iter().map(|key| SET_ASIDE.read(key, saved.disk.get(key).unwrap()).unwrap());
        let lost_aside = BTreeSet::from_iter(rows.flatten().map(|((), id)| id));
        saved.disk.retain(|key, _| !keys[first..end].iter().any(|lost| lost == key));
        // A second page may be ruined too, in the copy of what waits.
        let has_spare = first % 2 == 0;
        if has_spare {
            Spare::of(&self.devices[device].saved.disk).unwrap().refill(&mut saved.disk).unwrap();
        }
        rows::trim(&mut saved.disk).unwrap();
        let waited = Vec::from_iter(
            self.devices[device].post.outbox().into_iter().filter(|it| !it.delivered && !it.overtaken),
        );
        let before = BTreeSet::from_iter(saved.outbox.clone());
        self.reboot_from_rows(device, saved);
        for OutboxEntry { request, text, .. } in waited {
            let (now, written) =
                (self.devices[device].post.written(request, &text), &mut self.written[request.0 as usize]);
            let is_given_up = now.is_none_or(|it| it.overtaken);
            assert!(
                !(has_spare && is_given_up) || written.is_passed_over,
                "{request:?} is lost with one page"
            );
            written.was_overtaken |= is_given_up;
        }
        let kept = BTreeSet::from_iter(self.devices[device].saved.outbox.clone());
        for &lost in before.difference(&kept) {
            self.written[lost].has_lost_place |= lost_aside.contains(&lost);
            for &id in &kept {
                let Written { elders, ruined_elders, .. } = &mut self.written[id];
                ruined_elders.extend(elders.get(&lost));
            }
        }
        self.devices[device].saved.inbox = self.inbox(device);
    }

    fn reboot_from_rows(&mut self, device: usize, saved: Saved) {
        self.reboot(device, saved);
        let inbox = self.inbox(device);
        assert_eq!(inbox.len(), BTreeSet::from_iter(&inbox).len(), "a text is in the inbox twice");
        let mut listed = BTreeSet::new();
        for id in self.devices[device].post.outbox().iter().rev().map(|entry| entry.request.0 as usize) {
            // Nothing links a backup to the texts that a ruined page took out of it.
            let Written { elders, ruined_elders, .. } = &self.written[id];
            assert!(
                !elders.difference(ruined_elders).any(|it| listed.contains(it)),
                "{id} is listed before an earlier text"
            );
            listed.extend((!self.written[id].has_lost_place).then_some(id));
        }
        let Device { post, saved, .. } = &mut self.devices[device];
        saved.outbox.retain(|&id| post.written(RequestId(id as u64), &self.written[id].text).is_some());
        for entry in post.outbox().into_iter().filter(|entry| entry.delivered) {
            assert!(self.written[entry.request.0 as usize].was_stored, "{entry:?} was never stored");
        }
    }

    fn inbox(&self, device: usize) -> Vec<usize> {
        self.devices[device].post.inbox().iter().map(|entry| self.by_body[&entry.text.body]).collect()
    }

    fn act(&mut self, index: usize, action: impl FnOnce(&mut Post, Time)) -> bool {
        let device = &mut self.devices[index];
        device.post.handle_date((self.date)(self.now));
        action(&mut device.post, self.now + device.ahead);
        let effects = device.post.take_effects();
        if !effects.writes.is_empty() && std::mem::take(&mut self.cuts_next_write) {
            let saved = device.saved.clone();
            self.reboot(index, saved);
            return false;
        }
        let shown = if effects.writes.is_empty() { Vec::new() } else { device.post.outbox() };
        for entry in shown.into_iter().filter(|entry| entry.overtaken) {
            let id = entry.request.0 as usize;
            let is_rival = |(other, it): (usize, &Written)| {
                let is_same_pair =
                    (it.text.sender, it.text.recipient) == (entry.text.sender, entry.text.recipient);
                is_same_pair && it.was_stored && other != id
            };
            let is_behind_a_gap =
                self.written[id].ruined_elders.iter().any(|it| !device.saved.outbox.contains(it));
            assert!(
                self.written[id].was_overtaken
                    || is_behind_a_gap
                    || self.written.iter().enumerate().any(is_rival),
                "{id} is overtaken by nothing"
            );
            self.written[id].was_overtaken = true;
        }
        effects.writes.apply_to(&mut device.saved.disk);
        self.air.extend(effects.parcels.into_iter().map(|parcel| (device.household, parcel, self.now)));
        for notice in effects.notices {
            match notice {
                Notice::Acked(RequestId(id)) => {
                    assert!(self.written[id as usize].was_stored, "{id} is acknowledged and was never stored")
                }
                Notice::Stored(text) => {
                    let id = *self.by_body.get(&text.body).expect("only what was written arrives");
                    assert_eq!(text, self.written[id].text);
                    assert!(!device.saved.inbox.contains(&id), "{id} is stored twice");
                    // What a replaced handset writes ranks below its replacement's texts, though it has added their backup.
                    let is_younger = |it: &Written| {
                        it.elders.contains(&id)
                            && it.takeover.is_none_or(|it| Some(it) >= self.written[id].takeover)
                    };
                    let younger = device.saved.inbox.iter().find(|&&it| is_younger(&self.written[it]));
                    assert_eq!(younger, None, "{id} is stored after a later text");
                    let Written { takeover, text: Text { sender, recipient, .. }, .. } = self.written[id];
                    let is_of_later_tenure = |&&it: &&usize| {
                        let Written { text, takeover: other, .. } = &self.written[it];
                        (text.sender, text.recipient) == (sender, recipient)
                            && takeover.is_some()
                            && *other > takeover
                    };
                    let later = device.saved.inbox.iter().find(is_of_later_tenure);
                    assert!(later.is_none(), "{id} is stored after {later:?}, of a later tenure");
                    let is_owed = |it: &Written| !it.was_stored && !it.was_overtaken && !it.is_passed_over;
                    let Written { elders, ruined_elders, .. } = &self.written[id];
                    let passed = elders.difference(ruined_elders).find(|&&it| is_owed(&self.written[it]));
                    assert_eq!(passed, None, "{id} has passed an earlier text");
                    device.saved.inbox.push(id);
                    self.written[id].was_stored = true;
                }
            }
        }
        if !effects.replaced.is_empty() && device.saved.takeover < self.takeovers[device.household] {
            self.stand_down(index);
        }
        true
    }

    fn stand_down(&mut self, device: usize) {
        self.devices[device].saved.has_stood_down = true;
        self.act(device, |post, now| post.handle_tenancy(now, |_| Tenancy::StoodDown));
    }

    /// The member confirms some held text, and takes the account back if need be.
    fn answer(&mut self, device: usize, confirms: bool) {
        let held = Vec::from_iter(self.devices[device].post.held());
        if let Some(&text) = held.choose(&mut self.dice).filter(|_| confirms) {
            held.iter().for_each(|it| self.written[it.0 as usize].takeover = None);
            // Her word passes over those before it that nothing orders.
            held.iter()
                .take_while(|&&it| it != text)
                .for_each(|it| self.written[it.0 as usize].is_passed_over = true);
            self.act(device, |post, now| assert!(post.confirm(now, text).is_some()));
        }
        if self.devices[device].saved.has_stood_down {
            self.take_over(device);
        }
    }

    fn write(&mut self, device: usize, recipient: MemberId) {
        let confirms = self.may_confirm && self.dice.random();
        self.answer(device, confirms);
        let (id, sender) =
            (self.written.len(), *HOUSEHOLDS[self.devices[device].household].choose(&mut self.dice).unwrap());
        let body = format!("{id}.{}", PIECES.choose(&mut self.dice).unwrap());
        let is_elder = |it: &usize| {
            (self.written[*it].text.sender, self.written[*it].text.recipient) == (sender, recipient)
        };
        let elders = self.devices[device].saved.outbox.iter().copied().filter(is_elder).collect();
        let text = Text { sender, recipient, body: body.clone() };
        self.by_body.insert(body, id);
        self.written.push(Written {
            text: text.clone(),
            elders,
            was_stored: false,
            was_overtaken: false,
            is_passed_over: false,
            takeover: Some(self.devices[device].saved.takeover),
            has_lost_place: false,
            ruined_elders: BTreeSet::new(),
        });
        let write = self.write;
        if self.act(device, |post, now| write(post, now, RequestId(id as u64), text).unwrap()) {
            self.devices[device].saved.outbox.push(id);
        }
    }

    /// Each device of the household hears it with this chance.
    fn deliver(&mut self, (from, parcel, sent): &(usize, Parcel, Time), chance: f64) {
        for device in 0..self.devices.len() {
            let is_ours = parcel.to == Address::Handset(HandsetId::at(self.devices[device].household));
            if is_ours && self.dice.random_bool(chance) {
                let from = Address::Handset(HandsetId::at(*from));
                let age = self.ages.of(*sent, self.now);
                self.act(device, |post, now| post.handle_parcel(now, from, &parcel.bytes, age));
            }
        }
    }

    /// With `carries`, every parcel arrives at once. Returns those that did.
    fn run(&mut self, seconds: u64, carries: bool) -> Vec<(usize, Parcel, Time)> {
        let (end, mut carried) = (self.now + Duration::from_secs(seconds), Vec::new());
        loop {
            while carries && !self.air.is_empty() {
                for sent in std::mem::take(&mut self.air) {
                    self.deliver(&sent, 1.0);
                    carried.push(sent);
                }
                assert!(carried.len() < 200_000, "parcels draw parcels without end");
            }
            let timers = self.devices.iter().enumerate();
            let next = timers.filter_map(|(at, it)| Some((it.post.poll_timeout()? - it.ahead, at))).min();
            let Some((due, device)) = next.filter(|(due, _)| *due <= end) else {
                self.now = end;
                return carried;
            };
            self.now = self.now.max(due);
            self.act(device, Post::handle_timeout);
        }
    }
}

impl World {
    /// Ann and Bob take these turns at writing. Returns Bob's backup.
    fn chat(&mut self, writers: &[MemberId]) -> Saved {
        for &writer in writers {
            self.write(writer.index(), if writer == ANN { BOB } else { ANN });
            self.run(3600, true);
        }
        self.devices[BOB.index()].saved.clone()
    }

    /// The conversation as his page shows it, once a blank handset has been given these backups.
    fn bobs_page(&mut self, backups: [&Saved; 2]) -> Vec<usize> {
        self.replace(BOB.index(), Saved::default());
        backups.into_iter().for_each(|backup| self.add_backup(BOB.index(), backup.clone()));
        self.page(BOB.index())
    }

    fn page(&self, device: usize) -> Vec<usize> {
        page(&self.devices[device].post).iter().map(|text| self.by_body[&text.body]).collect()
    }
}

#[test]
fn two_backups_give_a_conversation_in_order_though_texts_were_deleted_between_them() {
    for deleted in 0..8 {
        let mut world = World::new(0, 2);
        let older = world.chat(&[ANN, BOB, ANN, ANN, BOB]);
        world.reboot(ANN.index(), world.devices[ANN.index()].saved.clone());
        world.chat(&[BOB, ANN, ANN, BOB]);
        let numbers = (0..3).filter(|number| deleted >> number & 1 == 1).collect();
        world.act(BOB.index(), |post, _| post.move_texts(Folder::Deleted, &numbers, &BTreeSet::new()));
        let newer = world.chat(&[]);
        assert_eq!(world.bobs_page([&older, &newer]), Vec::from_iter(0..9), "{numbers:?}");
        assert_eq!(world.bobs_page([&newer, &older]), Vec::from_iter(0..9), "{numbers:?}");
    }
}

fn assert_linked_backups_are_in_order(mut world: World) {
    let older = world.chat(&[ANN, ANN]);
    world.reboot(ANN.index(), world.devices[ANN.index()].saved.clone());
    world.replace(BOB.index(), Saved::default());
    let newer = world.chat(&[ANN, ANN]);
    assert_eq!(world.bobs_page([&older, &newer]), [0, 1, 2, 3]);
    assert_eq!(world.bobs_page([&newer, &older]), [0, 1, 2, 3]);
}

#[test]
fn backups_of_one_handset_and_its_replacement_give_the_inbox_in_order() {
    assert_linked_backups_are_in_order(World::new(0, 2));
}

/// Bob's backups from before and after he and Ann both begin again from blank handsets.
fn backups_with_no_link(world: &mut World) -> [Saved; 2] {
    let older = world.chat(&[ANN, ANN]);
    [ANN, BOB].into_iter().for_each(|member| world.replace(member.index(), Saved::default()));
    [older, world.chat(&[ANN, ANN])]
}

#[test]
fn two_backups_give_the_inbox_in_order_though_both_members_began_again_from_blank_handsets() {
    let mut world = World::new(0, 2);
    let [older, newer] = backups_with_no_link(&mut world);
    assert_eq!(world.bobs_page([&newer, &older]), [0, 1, 2, 3]);
    assert_eq!(world.bobs_page([&older, &newer]), [0, 1, 2, 3]);
}

/// Only their tenures say which of the two came first.
#[test]
fn two_backups_give_the_inbox_in_order_though_both_members_began_again_and_no_relay_gave_the_date() {
    let mut world = World { date: |_| None, ..World::new(0, 2) };
    let [older, newer] = backups_with_no_link(&mut world);
    assert_eq!(world.bobs_page([&newer, &older]), [0, 1, 2, 3]);
    assert_eq!(world.bobs_page([&older, &newer]), [0, 1, 2, 3], "the inbox is out of order");
}

/// Its texts have no origin.
fn as_an_older_version_kept_it(mut backup: Saved) -> Saved {
    type Row = ((MemberId, MemberId), Time, Folder, String, Option<(u32, u64)>, [u8; 4]);
    let (inbox, mut writes) = (Table::<u64, Row>::new(0x32), Writes::default());
    for (number, (pair, at, folder, body, ..)) in inbox.load::<Vec<_>>(&backup.disk).unwrap() {
        inbox.put(&mut writes, &number, &(pair, at, folder, body, None, [0; 4]));
    }
    writes.apply_to(&mut backup.disk);
    backup
}

#[test]
fn the_backups_of_an_older_version_give_the_inbox_in_order() {
    let mut world = World::new(0, 2);
    let [older, newer] = backups_with_no_link(&mut world);
    world.chat(&[ANN]);
    world.act(BOB.index(), |post, _| post.move_texts(Folder::Deleted, &[0].into(), &BTreeSet::new()));
    let [older, old_newer, newest] = [older, newer.clone(), world.chat(&[])].map(as_an_older_version_kept_it);
    assert_eq!(world.bobs_page([&older, &newer]), [0, 1, 2, 3]);
    assert_eq!(world.bobs_page([&newer, &older]), [0, 1, 2, 3]);
    assert_eq!(world.bobs_page([&old_newer, &newest]), [2, 3, 4]);
    assert_eq!(world.bobs_page([&newest, &old_newer]), [2, 3, 4]);
}

/// A proof names only her last 16 lives, so his replacement never hears of the first. She loses nothing.
#[test]
fn a_text_is_not_called_overtaken_by_those_in_its_recipients_older_backup() {
    let mut world = World::new(0, 2);
    let restart_ann = |world: &mut World| world.reboot(ANN.index(), world.devices[ANN.index()].saved.clone());
    let older = world.chat(&[ANN]);
    for life in 1..=20 {
        if life == 20 {
            world.replace(BOB.index(), Saved::default());
        }
        restart_ann(&mut world);
        world.chat(&[ANN]);
    }
    let newer = world.chat(&[]);
    world.bobs_page([&older, &newer]);
    world.write(ANN.index(), BOB);
    world.air.clear();
    restart_ann(&mut world);
    world.run(86_400, true);
    assert_eq!(world.page(BOB.index()), [0, 20, 21]);
}

#[test]
fn a_delete_that_is_sent_again_after_a_restore_deletes_no_other_text() {
    let mut world = World::new(0, 2);
    world.chat(&[ANN, ANN, ANN, ANN]);
    let delete = |world: &mut World| {
        world.act(BOB.index(), |post, _| post.move_texts(Folder::Deleted, &[0, 3].into(), &BTreeSet::new()));
    };
    delete(&mut world);
    let backup = world.chat(&[]);
    world.replace(BOB.index(), Saved::default());
    world.add_backup(BOB.index(), backup);
    world.chat(&[ANN]);
    delete(&mut world);
    assert_eq!(world.page(BOB.index()), [1, 2, 4], "a number names another text");
}

#[test]
fn a_backup_that_brings_back_a_deleted_text_leaves_the_archive_alone_however_often_it_is_done() {
    let mut world = World::new(0, 2);
    world.chat(&[ANN, ANN]);
    let move_text = |world: &mut World, place: usize, folder| {
        let number = world.devices[BOB.index()].post.inbox()[place].number;
        world.act(BOB.index(), |post, _| post.move_texts(folder, &[number].into(), &BTreeSet::new()));
    };
    for folder in [Folder::Archived, Folder::Current].repeat(30) {
        let backup = world.chat(&[]);
        move_text(&mut world, 1, folder);
        move_text(&mut world, 0, Folder::Deleted);
        world.add_backup(BOB.index(), Saved { disk: backup.disk, ..Saved::default() });
        let text = &world.devices[BOB.index()].post.inbox()[1];
        assert!(text.number < 1 << 53, "a page cannot hold the number {}", text.number);
        assert_eq!(text.folder, folder);
    }
}

/// Whichever texts were deleted, and whether or not the replacement has had one since. The backup is a member's own part.
#[test]
fn no_number_that_a_lost_handset_gave_out_before_its_backup_names_another_text_after_a_restore() {
    for deleted in [&[0][..], &[2], &[0, 1, 2]] {
        for since in [&[][..], &[ANN]] {
            let mut world = World::new(0, 2);
            world.chat(&[ANN, ANN, ANN]);
            let before = world.devices[BOB.index()].post.inbox();
            let deleted = deleted.iter().copied().collect();
            world.act(BOB.index(), |post, _| post.move_texts(Folder::Deleted, &deleted, &BTreeSet::new()));
            let disk = crate::of_member(&world.chat(&[]).disk, BOB);
            world.replace(BOB.index(), Saved::default());
            world.chat(since);
            let early = world.devices[BOB.index()].post.inbox();
            world.add_backup(BOB.index(), Saved { disk, ..Saved::default() });
            world.chat(&[ANN]);
            for entry in world.devices[BOB.index()].post.inbox() {
                let mut old = before.iter().chain(&early).filter(|old| old.number == entry.number).peekable();
                assert!(
                    old.peek().is_none() || old.any(|old| old.text == entry.text),
                    "{deleted:?} {entry:?}"
                );
            }
        }
    }
}

/// Any housemate can seal a backup, and with it set the count that the whole household shares.
#[test]
fn a_made_up_count_spoils_no_later_backup_and_gives_no_number_that_a_page_cannot_hold() {
    for count in [1 << 52, (1 << 52) + 1, u64::MAX] {
        let mut world = World::new(0, 2);
        let (mut made_up, mut writes) = (Saved::default(), Writes::default());
        Table::<(), u64>::new(0x34).put(&mut writes, &(), &count);
        writes.apply_to(&mut made_up.disk);
        world.add_backup(BOB.index(), made_up);
        let honest = world.chat(&[ANN, ANN]);
        assert_eq!(world.bobs_page([&honest, &honest]), [0, 1]);
        assert!(world.devices[BOB.index()].post.inbox().iter().all(|text| text.number < 1 << 53));
    }
}

#[test]
fn a_newer_backup_that_adds_only_a_reply_puts_it_in_its_place() {
    let mut world = World::new(0, 2);
    let (older, newer) = (world.chat(&[ANN, ANN]), world.chat(&[BOB]));
    world.replace(BOB.index(), Saved::default());
    world.chat(&[ANN, ANN]);
    [older, newer].into_iter().for_each(|backup| world.add_backup(BOB.index(), backup));
    assert_eq!(world.page(BOB.index()), [0, 1, 2, 3, 4]);
}

/// With `edits_rows`, backups are also added to disks that are in use, and damaged disks are salvaged.
fn play(seed: u64, edits_rows: bool, ages: Ages) {
    play_with(Post::write, seed, edits_rows, ages);
}

fn play_with(write: Write, seed: u64, edits_rows: bool, ages: Ages) {
    let mut dice = Dice::seed_from_u64(!seed);
    let households = *[2, 2, 3].choose(&mut dice).unwrap();
    let mut world = World { ages, write, may_confirm: !edits_rows, ..World::new(seed, households) };
    if seed % 3 == 2 {
        // The promise must hold though the date is now missing and now wrong.
        world.date = |now| (now.as_micros() % 7 > 0).then(|| Time::from_micros(now.as_micros() % 999_983));
    }
    let most = [30, 2, 20, 10, 200, 30, 5, 40, 30, 3, 10, 8, 4, 2, 2, 3, 3, 2];
    let weigh = |(step, most): (usize, u32)| {
        (
            step,
            if ![0, 2, 4].contains(&step) && dice.random_bool(0.25) {
                0
            } else {
                dice.random_range(1..=most)
            },
        )
    };
    let mix: Vec<_> = most
        .into_iter()
        .chain(edits_rows.then_some([10, 6]).into_iter().flatten())
        .enumerate()
        .map(weigh)
        .collect();
    let mut past = Vec::new();
    for _ in 0..*[200, 600, 1500].choose(&mut dice).unwrap() {
        let device = dice.random_range(0..world.devices.len());
        let household = world.devices[device].household;
        let recipient = *HOUSEHOLDS[dice.random_range(0..households)].choose(&mut dice).unwrap();
        let backups: Vec<_> = world.backups.iter().filter(|it| it.0 == household).map(|it| &it.1).collect();
        let backup = backups.choose(&mut dice).map(|it| (*it).clone()).unwrap_or_default();
        // One draw is skipped, so that each seed plays the history that it is known by.
        dice.random::<bool>();
        match mix.choose_weighted(&mut dice, |it| it.1).unwrap().0 {
            0 => world.write(device, recipient),
            1 => (0..20).for_each(|_| world.write(device, recipient)),
            2 => drop(world.run(1 << dice.random_range(0..13), false)),
            3 => past.extend(world.run(1 << dice.random_range(0..9), true)),
            step @ 4..=6 if !world.air.is_empty() => {
                let sent = world.air.remove(dice.random_range(0..world.air.len()));
                match step {
                    4 => world.deliver(&sent, 0.85),
                    6 => drop(world.act(device, |post, now| post.handle_stranded(now, &sent.1))),
                    _ => {}
                }
                past.push(sent);
            }
            7 => past.choose(&mut dice).into_iter().for_each(|sent| world.deliver(sent, 0.85)),
            8 => world.reboot(device, world.devices[device].saved.clone()),
            9 => world.cuts_next_write = true,
            10 => world.backups.push((household, world.devices[device].saved.clone())),
            11 if dice.random() => world.replace(device, backup),
            11 => world.reboot(device, backup),
            12 => world.replace(device, Saved::default()),
            13 if world.devices.len() < households + 2 => {
                let twin = world.boot(household, backup);
                world.devices.push(twin);
            }
            14 if device >= households => drop(world.devices.remove(device)),
            15 => {
                let received = (0..200).filter(|_| dice.random()).collect();
                let sent = (0..world.written.len() as u64).filter(|_| dice.random()).map(RequestId).collect();
                world.act(device, |post, _| post.move_texts(Folder::Deleted, &received, &sent));
            }
            16 => world.devices[device].post.handle_load(Load {
                scarcity: dice.random(),
                is_jammed: false,
                is_market_day: false,
            }),
            17 => world.devices[device].ahead += Duration::from_secs(1 << dice.random_range(0..24)),
            18 => world.add_backup(device, backup),
            19 => world.ruin_page(device),
            _ => {}
        }
    }
    world.cuts_next_write = false;
    world.devices.truncate(if dice.random() { households } else { usize::MAX });
    world.devices.iter_mut().for_each(|device| device.post.handle_load(Load::default()));
    let hours = (1..=48).find(|_| {
        (0..households).for_each(|device| world.answer(device, world.may_confirm));
        world.run(3600, true);
        // A text may stay held only where nobody confirms it.
        world.devices.iter().enumerate().all(|(device, Device { post, .. })| {
            let is_unanswered = device >= households || !world.may_confirm;
            post.is_settled()
                || is_unanswered && post.outbox().iter().all(|it| it.delivered || it.overtaken || it.held)
        })
    });
    assert!(
        hours.is_some(),
        "every text is acknowledged or held in the end ({} devices)",
        world.devices.len()
    );
    past.iter().for_each(|sent| world.deliver(sent, 1.0));
    world.run(86_400, true);
    assert!(world.run(864_000, true).is_empty(), "a settled valley falls silent");
}

#[test]
fn texts_arrive_once_and_in_order_however_the_disks_fork() {
    crate::play_seeds("0..500", |seed| play(seed, false, Ages::Unknown));
}

#[test]
fn texts_arrive_once_and_in_order_however_the_disks_are_merged_and_salvaged() {
    crate::play_seeds("0..300", |seed| play(seed, true, Ages::Unknown));
}

#[test]
fn forked_and_merged_disks_keep_their_order_though_fresh_texts_skip_the_handshake() {
    crate::play_seeds("0..600", |seed| play(seed, seed % 2 == 0, Ages::True));
}

#[test]
fn false_ages_neither_disorder_an_inbox_nor_double_or_lose_a_text() {
    crate::play_seeds("0..600", |seed| play(seed, seed % 2 == 0, Ages::Forged));
}

#[test]
fn forked_and_merged_disks_keep_their_order_though_every_text_bears_a_key() {
    crate::play_seeds("0..300", |seed| play_with(Post::write_or_repeat, seed, seed % 2 == 0, Ages::True));
}
