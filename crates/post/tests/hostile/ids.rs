//! A sent text is named by its id alone. Cat and Dan share a handset, and their clients count their ids.

use std::collections::BTreeSet;

use harrow_base::disk::Disk;
use harrow_base::{Dice, Duration, RequestId, Start, Time};
use harrow_charter::{Address, HandsetId, MemberId};
use harrow_post::rows::Place;
use harrow_post::{Folder, Notice, OutboxEntry, Post, Text, rows};
use rand::SeedableRng;

use crate::valley::{ANN, BOB, CAT, DAN, handset_of, page, start, start_with};

struct Handsets {
    disks: [Disk; 3],
    dice: Dice,
    now: Time,
}

impl Handsets {
    fn new(seed: u64) -> Self {
        Self { disks: Default::default(), dice: Dice::seed_from_u64(seed), now: Time::from_secs(86_400) }
    }

    fn boot(&mut self, index: usize) -> Post {
        start(index, &self.disks[index], Start::Restart, &mut self.dice, self.now)
    }

    /// Starts every handset, has this member's act, and carries all that follows. Returns the ids that were acked.
    fn act(&mut self, member: MemberId, action: impl FnOnce(&mut Post)) -> Vec<RequestId> {
        let (mut posts, mut acked) = ([0, 1, 2].map(|index| self.boot(index)), Vec::new());
        action(&mut posts[handset_of(member)]);
        for from in (0..3).cycle().take(300) {
            self.now += Duration::from_secs(1);
            posts[from].handle_timeout(self.now);
            let effects = posts[from].take_effects();
            effects.writes.apply_to(&mut self.disks[from]);
            for notice in effects.notices {
                if let Notice::Acked(id) = notice {
                    acked.push(id);
                }
            }
            for parcel in effects.parcels {
                let Address::Handset(to) = parcel.to else { panic!("texts go to handsets") };
                posts[to.index()].handle_parcel(
                    self.now,
                    Address::Handset(HandsetId::at(from)),
                    &parcel.bytes,
                    None,
                );
            }
        }
        acked
    }

    fn write(&mut self, id: u64, sender: MemberId, recipient: MemberId, body: &str) {
        let (now, text) = (self.now, Text { sender, recipient, body: body.into() });
        let acked = self.act(sender, |post| post.write(now, RequestId(id), text).unwrap());
        assert_eq!(acked, [RequestId(id)]);
    }

    fn restore(&mut self, backup: &Disk) {
        rows::add_backup(&mut self.disks[2], backup, |_| Place { may_send: true, ..Place::default() })
            .unwrap();
    }

    fn sent(&mut self, body: &str) -> Option<OutboxEntry> {
        self.boot(2).outbox().into_iter().find(|entry| entry.text.body == body)
    }

    fn delete(&mut self, body: &str) {
        let id = self.sent(body).unwrap().request;
        self.act(CAT, |post| post.move_texts(Folder::Deleted, &BTreeSet::new(), &[id].into()));
    }

    /// Cat's conversation with Bob, as her page shows it.
    fn cats_page(&mut self) -> Vec<String> {
        let is_with_bob = |text: &Text| [(CAT, BOB), (BOB, CAT)].contains(&(text.sender, text.recipient));
        page(&self.boot(2)).into_iter().filter(is_with_bob).map(|text| text.body).collect()
    }
}

/// Cat has answered Bob, under the id 1.
fn cats_answer() -> Handsets {
    let mut handsets = Handsets::new(0);
    handsets.write(1, BOB, CAT, "Coming?");
    handsets.write(1, CAT, BOB, "No");
    handsets
}

/// The rows of another handset, on which the id 1 went to this text.
fn backup_of(sender: MemberId, recipient: MemberId) -> Disk {
    let mut other = Handsets::new(1);
    other.write(1, sender, recipient, "Hello");
    other.disks[2].clone()
}

#[test]
fn a_backup_that_has_used_the_id_of_another_text_neither_moves_nor_deletes_it_and_loses_none() {
    for (sender, recipient) in [(DAN, BOB), (DAN, ANN), (CAT, ANN)] {
        let (mut handsets, backup) = (cats_answer(), backup_of(sender, recipient));
        (0..2).for_each(|_| handsets.restore(&backup));
        assert_eq!(handsets.boot(2).outbox().len(), 2);
        assert!(handsets.sent("Hello").unwrap().request.0 < 1 << 53);

        handsets.delete("Hello");
        assert_eq!(handsets.sent("No").map(|entry| entry.request), Some(RequestId(1)));
        assert_eq!(handsets.cats_page(), ["Coming?", "No"]);
        handsets.restore(&backup);
        assert_eq!(handsets.boot(2).outbox().len(), 2);
    }
}

#[test]
fn a_text_that_was_given_a_new_id_is_acked_under_it_and_a_later_backup_adds_to_its_conversation() {
    let (mut handsets, mut other) = (cats_answer(), Handsets::new(1));
    let (mut post, mut backups) = (other.boot(2), Vec::new());
    for (id, body) in [(1, "Hello"), (2, "Again")] {
        post.write(other.now, RequestId(id), Text { sender: DAN, recipient: ANN, body: body.into() })
            .unwrap();
        post.take_effects().writes.apply_to(&mut other.disks[2]);
        backups.push(other.disks[2].clone());
    }
    backups.iter().for_each(|backup| handsets.restore(backup));
    let ids = ["Hello", "Again"].map(|body| handsets.sent(body).unwrap().request);
    assert!(ids[0] != RequestId(1) && ids[1] == RequestId(2));
    assert_eq!(handsets.act(DAN, |_| {}), ids);
}

#[test]
fn a_text_of_another_branch_moves_no_other_with_its_id() {
    let mut handsets = cats_answer();
    handsets.restore(&backup_of(CAT, BOB));
    assert_eq!(handsets.sent("No").map(|entry| entry.request), Some(RequestId(1)));
    handsets.delete("Hello");
    assert_eq!(handsets.cats_page(), ["Coming?", "No"]);
}

#[test]
fn a_backups_waiting_text_is_sent_though_the_disk_has_one_for_the_same_reader() {
    let [mut handsets, other] = [(0, "Mine"), (1, "Other")].map(|(seed, body)| {
        let mut handsets = Handsets::new(seed);
        let mut post = handsets.boot(2);
        post.write(handsets.now, RequestId(1), Text { sender: CAT, recipient: BOB, body: body.into() })
            .unwrap();
        post.take_effects().writes.apply_to(&mut handsets.disks[2]);
        handsets
    });
    handsets.restore(&other.disks[2]);
    handsets.act(CAT, |_| {});
    assert_eq!(handsets.cats_page(), ["Other", "Mine"]);
    // The two disks have one tenure, so only Cat knows that hers is the later.
    assert!(handsets.sent("Other").unwrap().delivered);
    assert_eq!(handsets.act(CAT, |_| {}), []);
    assert!(!handsets.sent("Mine").unwrap().overtaken);
}

#[test]
fn two_texts_that_an_earlier_version_left_under_one_id_are_told_apart() {
    let mut handsets = cats_answer();
    handsets.disks[2].fill_from(backup_of(DAN, ANN));
    handsets.delete("Hello");
    assert_eq!(handsets.cats_page(), ["Coming?", "No"]);
    assert_eq!(handsets.sent("Hello"), None);
}

#[test]
fn the_id_of_a_text_stays_taken_while_its_writers_key_is_away() {
    let mut handsets = cats_answer();
    handsets.write(2, BOB, CAT, "Why not?");
    let mut post = start_with(&[DAN], &handsets.disks[2], Start::Restart, &mut handsets.dice, handsets.now);
    post.write(handsets.now, RequestId(1), Text { sender: DAN, recipient: ANN, body: "Hello".into() })
        .unwrap();
    post.take_effects().writes.apply_to(&mut handsets.disks[2]);
    assert_eq!(handsets.cats_page(), ["Coming?", "No", "Why not?"]);
}

/// It takes no id: Dan's backup reorders texts of his, which came after Cat's answer.
#[test]
fn a_housemates_backup_that_reorders_his_own_inbox_moves_no_text_of_hers() {
    for is_from_before_the_count in [false, true] {
        let mut handsets = cats_answer();
        handsets.write(1, ANN, DAN, "Hay?");
        handsets.write(2, ANN, DAN, "Straw?");
        handsets.disks[2].retain(|key, _| !(is_from_before_the_count && key[0] == 0x35));
        // His backup lacks the first, and has a third that he has made up.
        let mut backup = crate::of_member(&handsets.disks[2], DAN);
        let mut straw = backup.get(&[0x32, 2]).unwrap().to_vec();
        *straw.iter_mut().nth_back(4).unwrap() += 1;
        backup.remove(&[0x32, 1]);
        backup.insert(vec![0x32, 3], straw);
        handsets.restore(&backup);
        assert_eq!(handsets.boot(2).inbox().len(), 4);
        assert_eq!(handsets.cats_page(), ["Coming?", "No"], "{is_from_before_the_count}");
    }
}
