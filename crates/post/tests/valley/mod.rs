//! A few handsets with disks, and a record of what their members saw, held against promise 4 as it grows.
//! The tests play the network.
#![allow(dead_code, reason = "each test file uses its own part")]

use std::sync::{Arc, LazyLock};

use harrow_base::disk::Disk;
use harrow_base::radio::Band;
use harrow_base::{Dice, Duration, RequestId, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{
    Address, Amount, Charter, Counts, HandsetId, MemberId, MemberRow, Numbering, Parcel, Site, SiteId,
    Survey, Tenancy, Tenure, WardId,
};
use harrow_post::rows::{Place, Spare};
use harrow_post::{Folder, Notice, Post, Text, TextError};
use rand::{Rng, SeedableRng};

pub const ANN: MemberId = MemberId(0);
pub const BOB: MemberId = MemberId(1);
/// Cat and Dan share a handset, in Bob's village.
pub const CAT: MemberId = MemberId(2);
pub const DAN: MemberId = MemberId(3);
pub const MEMBERS: [MemberId; 4] = [ANN, BOB, CAT, DAN];
pub const HOUSEHOLDS: [&[MemberId]; 3] = [&[ANN], &[BOB], &[CAT, DAN]];

static SECRETS: LazyLock<[Secret; 4]> = LazyLock::new(|| [1, 2, 3, 4].map(|n| Secret::from_seed(&[n; 32])));
static CHARTER: LazyLock<Arc<Charter>> = LazyLock::new(|| charter(&HOUSEHOLDS, &*SECRETS));

pub fn charter(households: &[&[MemberId]], secrets: &[Secret]) -> Arc<Charter> {
    let handset = |members: &[MemberId]| harrow_charter::HandsetRow {
        name: String::new(),
        home: SiteId(u16::from(members != [ANN])),
        members: members.into(),
    };
    let member = |member: &MemberId| MemberRow {
        name: format!("member {}", member.0),
        handset: HandsetId::at(households.iter().position(|it| it.contains(member)).unwrap()),
        credit_limit: Amount::default(),
        ward: WardId(0),
        key: secrets[member.index()].enrol().key,
    };
    let village = |name: &str| Site {
        name: name.into(),
        village: name.into(),
        x_km: 0.0,
        y_km: 0.0,
        is_market: false,
        links: Default::default(),
        market: None,
    };
    Arc::new(Charter {
        language: harrow_language::Model::default(),
        stewardship: Default::default(),
        openings: Default::default(),
        listed: Default::default(),
        turnaround_ms: harrow_base::radio::TURNAROUND_MS,
        turnover: Default::default(),
        numbering: Numbering::fixed(Counts {
            relays: 0,
            sites: 2,
            handsets: households.len() as _,
            members: secrets.len() as _,
        }),
        name: String::new(),
        id: [7; 16],
        network_key: [0; 32],
        band: Band { channels: 1, ..Band::EU868 },
        survey: Survey { sites: vec![village("Upper"), village("Lower")] },
        relays: Default::default(),
        derived: Default::default(),
        handsets: Vec::from_iter(households.iter().copied().map(handset)).into(),
        members: Vec::from_iter(households.concat().iter().map(member)).into(),
        wards: Vec::new(),
    })
}

pub fn handset_of(member: MemberId) -> usize {
    member.index().min(2)
}

/// A parcel on its way.
#[derive(Clone, Debug)]
pub struct Sent {
    pub from: usize,
    pub parcel: Parcel,
    pub at: Time,
}

/// What the network says of a parcel's age.
#[derive(Clone, Copy, Debug)]
pub enum Ages {
    Unknown,
    True,
    /// Every parcel is said to be new.
    Forged,
}

impl Ages {
    pub fn of(self, sent: Time, now: Time) -> Option<Duration> {
        match self {
            Self::Unknown => None,
            Self::True => Some(now.since(sent)),
            Self::Forged => Some(Duration::ZERO),
        }
    }
}

/// A disk, and which requests the texts on it are.
#[derive(Clone, Default)]
struct Saved {
    disk: Disk,
    outbox: Vec<usize>,
    inbox: Vec<usize>,
    /// The number of its takeover.
    takeover: u32,
}

struct Handset {
    post: Post,
    saved: Saved,
    backup: Option<Saved>,
    clock_ahead: Duration,
}

struct Request {
    text: Text,
    was_stored: bool,
    was_acked: bool,
    was_erased: bool,
    was_given_up: bool,
}

pub struct Valley {
    pub now: Time,
    pub air: Vec<Sent>,
    pub ages: Ages,
    /// What a relay in earshot gives as the date, at each true time.
    pub date: fn(Time) -> Option<Time>,
    /// The next handset to write to its disk loses power first.
    pub cuts_next_write: bool,
    /// Whether a member whose handset stands down takes the account back, and confirms each held text that was never erased.
    pub answers_for_members: bool,
    /// The ledger: each household's latest takeover.
    takeovers: [u32; 3],
    handsets: Vec<Handset>,
    /// A second handset of some household, which runs on out of earshot.
    spare: Option<Handset>,
    requests: Vec<Request>,
    dice: Dice,
}

impl Valley {
    pub fn new(seed: u64) -> Self {
        let (now, mut dice) = (Time::from_secs(86_400), Dice::seed_from_u64(seed));
        let handsets = (0..HOUSEHOLDS.len())
            .map(|index| Handset {
                post: start(index, &Disk::new(), Start::Founding, &mut dice, now),
                saved: Saved::default(),
                backup: None,
                clock_ahead: Duration::ZERO,
            })
            .collect();
        Self {
            now,
            air: Vec::new(),
            ages: Ages::Unknown,
            date: |_| None,
            cuts_next_write: false,
            answers_for_members: true,
            takeovers: [0; 3],
            handsets,
            spare: None,
            requests: Vec::new(),
            dice,
        }
    }

    pub fn post(&mut self, member: MemberId) -> &mut Post {
        &mut self.handsets[handset_of(member)].post
    }

    pub fn write(&mut self, sender: MemberId, recipient: MemberId, body: &str) {
        self.write_by(Post::write, sender, recipient, body);
    }

    /// The same request as an earlier one with these words, if there was one, from a client that cannot say which.
    pub fn write_or_repeat(&mut self, sender: MemberId, recipient: MemberId, body: &str) {
        let text = Text { sender, recipient, body: body.into() };
        match self.requests.iter().position(|it| it.text == text) {
            None => self.write_by(Post::write_or_repeat, sender, recipient, body),
            Some(id) => self.act(handset_of(sender), |post, now| {
                post.write_or_repeat(now, RequestId(id as u64), text).unwrap()
            }),
        }
    }

    pub fn write_by(
        &mut self,
        write: fn(&mut Post, Time, RequestId, Text) -> Result<(), TextError>,
        sender: MemberId,
        recipient: MemberId,
        body: &str,
    ) {
        let (index, request) = (handset_of(sender), self.requests.len());
        let text = Text { sender, recipient, body: body.into() };
        self.requests.push(Request {
            text: text.clone(),
            was_stored: false,
            was_acked: false,
            was_erased: false,
            was_given_up: false,
        });
        self.handsets[index].saved.outbox.push(request);
        let cuts = std::mem::take(&mut self.cuts_next_write);
        self.act(index, |post, now| write(post, now, RequestId(request as u64), text).unwrap());
        self.cuts_next_write = cuts;
    }

    pub fn move_texts(&mut self, member: MemberId, to: Folder, received: &[u64], sent: &[RequestId]) {
        let (received, sent) = (received.iter().copied().collect(), sent.iter().copied().collect());
        self.act(handset_of(member), |post, _| post.move_texts(to, &received, &sent));
    }

    pub fn deliver(&mut self, sent: &Sent) {
        let Address::Handset(to) = sent.parcel.to else { panic!("texts go to handsets") };
        let from = Address::Handset(HandsetId::at(sent.from));
        let age = self.ages.of(sent.at, self.now);
        self.act(to.index(), |post, now| post.handle_parcel(now, from, &sent.parcel.bytes, age));
    }

    pub fn strand(&mut self, sent: &Sent) {
        self.act(sent.from, |post, now| post.handle_stranded(now, &sent.parcel));
    }

    pub fn take_air(&mut self) -> Vec<Sent> {
        std::mem::take(&mut self.air)
    }

    /// Lets time pass with nothing delivered.
    pub fn wait(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.fire_next_timer(end) {}
    }

    /// Lets time pass with everything delivered at once, and returns what that was.
    pub fn run(&mut self, seconds: u64) -> Vec<Sent> {
        let (end, mut carried) = (self.now + Duration::from_secs(seconds), Vec::new());
        while !self.air.is_empty() || self.fire_next_timer(end) {
            for sent in self.take_air() {
                self.deliver(&sent);
                carried.push(sent);
            }
        }
        carried
    }

    /// Carries texts that the record does not know of, and so checks nothing and saves nothing.
    pub fn carry_unchecked(&mut self, seconds: u64) {
        for from in (0..self.handsets.len()).cycle().take(seconds as usize) {
            self.now += Duration::from_secs(1);
            let Handset { post, clock_ahead, .. } = &mut self.handsets[from];
            post.handle_timeout(self.now + *clock_ahead);
            for parcel in post.take_effects().parcels {
                let Address::Handset(to) = parcel.to else { panic!("texts go to handsets") };
                let (Handset { post, clock_ahead, .. }, from) =
                    (&mut self.handsets[to.index()], HandsetId::at(from));
                post.handle_parcel(self.now + *clock_ahead, Address::Handset(from), &parcel.bytes, None);
            }
        }
    }

    fn fire_next_timer(&mut self, end: Time) -> bool {
        let timers = self.handsets.iter().enumerate();
        let next =
            timers.filter_map(|(index, it)| Some((it.post.poll_timeout()? - it.clock_ahead, index))).min();
        let Some((due, index)) = next.filter(|(due, _)| *due <= end) else {
            self.now = end;
            return false;
        };
        self.now = self.now.max(due);
        self.act(index, Post::handle_timeout);
        true
    }

    pub fn restart(&mut self, member: MemberId) {
        self.restart_handset(handset_of(member));
    }

    /// The clock is anything up to a day out after each start.
    fn restart_handset(&mut self, index: usize) {
        let handset = &mut self.handsets[index];
        handset.clock_ahead = Duration::from_secs(self.dice.random_range(0..86_400));
        handset.post = start_as(
            HOUSEHOLDS[index],
            holds(handset.saved.takeover),
            &handset.saved.disk,
            Start::Restart,
            &mut self.dice,
            self.now + handset.clock_ahead,
        );
    }

    pub fn back_up(&mut self, member: MemberId) {
        let handset = &mut self.handsets[handset_of(member)];
        handset.backup = Some(handset.saved.clone());
    }

    pub fn set_tenancy(&mut self, member: MemberId, tenancy: Tenancy) {
        self.act(handset_of(member), |post, now| post.handle_tenancy(now, |_| tenancy));
    }

    pub fn pass_takeover(&mut self, member: MemberId) {
        self.act(handset_of(member), |post, now| post.handle_other_takeover(now, member));
    }

    pub fn date_takeover(&mut self, member: MemberId, date: Time) {
        self.act(handset_of(member), |post, now| post.handle_takeover_date(now, member, date));
    }

    /// The witnesses certify a takeover by this handset.
    pub fn take_over(&mut self, member: MemberId) {
        let index = handset_of(member);
        self.takeovers[index] += 1;
        self.handsets[index].saved.takeover = self.takeovers[index];
        self.set_tenancy(member, holds(self.takeovers[index]));
    }

    pub fn confirm(&mut self, member: MemberId, request: RequestId) {
        let held = Vec::from_iter(self.post(member).held().take_while(|&it| it != request));
        let is_passing = self.post(member).held().any(|it| it == request);
        held.iter().for_each(|it| self.requests[it.0 as usize].was_given_up |= is_passing);
        self.act(handset_of(member), |post, now| _ = post.confirm(now, request));
    }

    /// The handset is not told. Does nothing if there is no backup.
    pub fn restore(&mut self, member: MemberId) {
        if let Some(backup) = self.handsets[handset_of(member)].backup.clone() {
            self.replace_disk(handset_of(member), backup);
        }
    }

    /// Adds the backup's texts to those on the disk.
    pub fn add_backup(&mut self, member: MemberId) {
        let Handset { saved, backup, .. } = &mut self.handsets[handset_of(member)];
        let backup = backup.as_ref().unwrap();
        let place = Place { may_send: true, tenure: holds(backup.takeover).tenure().unwrap(), next_seq: 0 };
        harrow_post::rows::add_backup(&mut saved.disk, &backup.disk, |_| place).unwrap();
        self.restart(member);
    }

    /// Restarts on what is left of a disk that has lost these rows, and their second copy too.
    pub fn salvage(&mut self, member: MemberId, loss: harrow_base::disk::Writes) {
        self.salvage_with(member, loss, |_| Spare::default());
    }

    pub fn salvage_with(
        &mut self,
        member: MemberId,
        loss: harrow_base::disk::Writes,
        spare: fn(&Disk) -> Spare,
    ) {
        let disk = &mut self.handsets[handset_of(member)].saved.disk;
        let spare = spare(disk);
        loss.apply_to(disk);
        spare.refill(disk).unwrap();
        harrow_post::rows::trim(disk).unwrap();
        self.restart(member);
    }

    /// This handset changes places with the spare, which begins with the backup, or blank if there is none.
    pub fn swap_with_spare(&mut self, member: MemberId) {
        let index = handset_of(member);
        let saved = self.handsets[index].backup.clone().unwrap_or_default();
        let spare = self.spare.take().unwrap_or_else(|| Handset {
            post: start_as(
                HOUSEHOLDS[index],
                holds(saved.takeover),
                &saved.disk,
                Start::Restart,
                &mut self.dice,
                self.now,
            ),
            saved,
            backup: None,
            clock_ahead: Duration::ZERO,
        });
        self.spare = Some(std::mem::replace(&mut self.handsets[index], spare));
    }

    /// A blank handset takes the place of this one. The backup is kept.
    pub fn go_blank(&mut self, member: MemberId) {
        self.replace_disk(handset_of(member), Saved::default());
        self.take_over(member);
    }

    /// A blank handset takes the place of this one, whose backup goes with it.
    pub fn lose(&mut self, member: MemberId) {
        self.handsets[handset_of(member)].backup = None;
        self.go_blank(member);
    }

    fn replace_disk(&mut self, index: usize, saved: Saved) {
        let old = std::mem::replace(&mut self.handsets[index].saved, saved);
        for request in old.outbox {
            self.requests[request].was_erased |= !self.handsets[index].saved.outbox.contains(&request);
        }
        self.restart_handset(index);
    }

    /// For a story whose reader cannot know, until later, what a lost disk of theirs had stored.
    pub fn forget_what_was_stored(&mut self) {
        self.requests.iter_mut().for_each(|request| request.was_stored = false);
    }

    pub fn inbox(&mut self, member: MemberId) -> Vec<String> {
        let inbox = self.post(member).inbox().into_iter();
        inbox.filter(|entry| entry.text.recipient == member).map(|entry| entry.text.body).collect()
    }

    pub fn page(&mut self, member: MemberId) -> Vec<String> {
        page(self.post(member)).into_iter().map(|text| text.body).collect()
    }

    pub fn is_settled(&self) -> bool {
        self.handsets.iter().all(|handset| handset.post.is_settled())
    }

    pub fn assert_nothing_is_lost(&self) {
        assert!(self.is_settled(), "every text is acknowledged in the end");
        for request in self.requests.iter().filter(|request| !request.was_erased) {
            assert!(request.was_stored && request.was_acked, "no text is lost: {:?}", request.text);
        }
        for handset in &self.handsets {
            assert_eq!(
                handset.post.inbox().len(),
                handset.saved.inbox.len(),
                "the inbox holds what was shown"
            );
        }
    }

    fn act(&mut self, index: usize, action: impl FnOnce(&mut Post, Time)) {
        let handset = &mut self.handsets[index];
        handset.post.handle_date((self.date)(self.now));
        action(&mut handset.post, self.now + handset.clock_ahead);
        let effects = handset.post.take_effects();
        if !effects.writes.is_empty() && std::mem::take(&mut self.cuts_next_write) {
            return self.restart_handset(index);
        }
        // Only a story in which the member does not answer may give up a text that was never erased.
        let has_written = !effects.writes.is_empty() && !self.answers_for_members;
        effects.writes.apply_to(&mut handset.saved.disk);
        let is_replaced = !effects.replaced.is_empty() && handset.saved.takeover < self.takeovers[index];
        self.air.extend(effects.parcels.into_iter().map(|parcel| Sent { from: index, parcel, at: self.now }));
        let outbox = if has_written { self.handsets[index].post.outbox() } else { Vec::new() };
        for entry in outbox.iter().filter(|it| it.overtaken) {
            self.requests[entry.request.0 as usize].was_given_up = true;
        }
        for notice in effects.notices {
            match notice {
                Notice::Stored(text) => self.see_stored(index, &text),
                Notice::Acked(RequestId(request)) => {
                    let request = &mut self.requests[request as usize];
                    assert!(request.was_stored, "acknowledged only once stored: {:?}", request.text);
                    request.was_acked = true;
                }
            }
        }
        let member = HOUSEHOLDS[index][0];
        if is_replaced {
            self.set_tenancy(member, Tenancy::StoodDown);
        }
        if self.answers_for_members {
            // Once, since a handset that has stood down holds its texts until it takes the account back.
            self.answers_for_members = false;
            let held = Vec::from_iter(self.handsets[index].post.held());
            for id in held {
                if !self.requests[id.0 as usize].was_erased {
                    self.confirm(member, id);
                }
            }
            is_replaced.then(|| self.take_over(member));
            self.answers_for_members = true;
        }
    }

    /// Where a body was written twice, this is taken to be the first copy that has not yet arrived.
    fn see_stored(&mut self, index: usize, text: &Text) {
        assert_eq!(handset_of(text.recipient), index);
        let copies = (0..self.requests.len()).filter(|&request| self.requests[request].text == *text);
        let place =
            copies.min_by_key(|&copy| self.requests[copy].was_stored).expect("only what was sent arrives");
        let inbox = &mut self.handsets[index].saved.inbox;
        assert!(!inbox.contains(&place), "a text arrives at most once: {text:?}");
        for (later, other) in self.requests.iter().enumerate().skip(place + 1) {
            if (other.text.sender, other.text.recipient) == (text.sender, text.recipient) {
                // A text that arrives again is held only against what is still in the inbox.
                let is_ahead =
                    if self.requests[place].was_stored { inbox.contains(&later) } else { other.was_stored };
                assert!(
                    !is_ahead,
                    "texts arrive in the sender's order: {text:?} after {:?}",
                    other.text.body
                );
            }
        }
        let is_away = |request| self.spare.iter().any(|spare| spare.saved.outbox.contains(&request));
        for (_, earlier) in self.requests[..place].iter().enumerate().filter(|(it, _)| !is_away(*it)) {
            let is_same_pair = (earlier.text.sender, earlier.text.recipient) == (text.sender, text.recipient);
            assert!(
                !is_same_pair || earlier.was_stored || earlier.was_erased || earlier.was_given_up,
                "{:?} was passed",
                earlier.text
            );
        }
        inbox.push(place);
        self.requests[place].was_stored = true;
    }
}

pub fn start(index: usize, disk: &Disk, start: Start, dice: &mut Dice, now: Time) -> Post {
    start_with(HOUSEHOLDS[index], disk, start, dice, now)
}

/// A handset that holds only these members' keys.
pub fn start_with(members: &[MemberId], disk: &Disk, start: Start, dice: &mut Dice, now: Time) -> Post {
    start_as(members, holds(0), disk, start, dice, now)
}

/// The texts in and out, as the pages order them.
pub fn page(post: &Post) -> Vec<Text> {
    let sent = post.outbox().into_iter().map(|entry| ((entry.written_after, false), entry.text));
    let received = post.inbox().into_iter().map(|entry| ((entry.number, true), entry.text));
    let mut texts = Vec::from_iter(sent.chain(received));
    texts.sort_by_key(|(place, _)| *place);
    texts.into_iter().map(|(_, text)| text).collect()
}

pub fn holds(takeover: u32) -> Tenancy {
    Tenancy::Holds(Tenure { generation: 0, takeover })
}

pub fn start_as(
    members: &[MemberId],
    tenancy: Tenancy,
    disk: &Disk,
    start: Start,
    dice: &mut Dice,
    now: Time,
) -> Post {
    let keys = members.iter().map(|&member| (member, SECRETS[member.index()].clone()));
    Post::new(CHARTER.clone(), &keys.collect::<Vec<_>>(), |_| tenancy, disk, start, Dice::from_rng(dice), now)
        .unwrap()
}
