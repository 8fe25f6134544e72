//! The checker passes an honest record, and catches each way of spoiling it.

use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_node::{Notice, Outcome, Taking, Text};
use harrow_scenario::draw::Recipe;
use harrow_scenario::verdict::{Outlook, Verdict};
use harrow_scenario::{Figures, Record, Scenario, Seen, promises};

const ANN: MemberId = MemberId(0);
const BEN: MemberId = MemberId(1);
const DAY: &str = r#"
    {"t":10,"do":"pay","id":"cheese","payer":"m0","payee":"m1","amount":700}
    {"t":20,"do":"pay","id":"cow","payer":"m0","payee":"m1","amount":700}
    {"t":30,"do":"text","id":"first","sender":"m0","recipient":"m1","body":"first"}
    {"t":40,"do":"text","id":"second","sender":"m0","recipient":"m1","body":"second"}"#;
const BENS_HANDSET_IS_LOST: &str = r#"
    {"t":60,"do":"destroy","node":"h1"}
    {"t":70,"do":"recover","handset":"h1"}"#;

struct Story {
    scenario: Scenario,
    history: Vec<(Time, Seen)>,
}

impl Story {
    /// Ann, whose limit is 1,000, buys a cheese from Ben, who has no credit, is refused a cow, and writes to him twice.
    fn honest(more_events: &str) -> Self {
        let mut draft = Recipe { handsets: 2, members: 2, ..Recipe::HAMLET }.draw(1);
        (draft.members[0].credit_limit, draft.members[1].credit_limit) = (1000, 0);
        let lines = DAY.lines().chain(more_events.lines()).filter(|line| !line.is_empty());
        draft.events = lines.map(|line| serde_json::from_str(line).unwrap()).collect();
        let mut story = Self { scenario: Scenario::found(&draft).unwrap(), history: Vec::new() };
        story.signed(10, "cheese", 0);
        story.received(15, 0, |_| {});
        story.shown(17, "cheese", Outcome::Completed);
        story.shown(25, "cow", Outcome::Refused);
        for (t, id) in [(31, "first"), (41, "second")] {
            story.stored(t, id);
            story.saw(t + 1, Notice::Acked(story.request(id)));
        }
        let balances = [(ANN, -700), (BEN, 700)];
        story.history.push((Time::from_secs(100), Seen::Audit(balances.into())));
        story.history.extend(balances.map(|(member, amount)| {
            (Time::from_secs(100), Seen::Balance { member, amount, is_checked: true })
        }));
        story
    }

    fn request(&self, id: &str) -> RequestId {
        *self.scenario.request_names.iter().find(|(_, name)| *name == id).unwrap().0
    }

    fn saw(&mut self, t: u64, notice: Notice) {
        self.history.push((Time::from_secs(t), Seen::Notice(notice)));
    }

    fn signed(&mut self, t: u64, id: &str, seq: u32) {
        self.saw(t, Notice::Signed { request: self.request(id), seq });
    }

    fn shown(&mut self, t: u64, id: &str, outcome: Outcome) {
        self.saw(t, Notice::Shown { request: self.request(id), outcome });
    }

    fn stored(&mut self, t: u64, body: &str) {
        self.saw(t, Notice::Stored(Text { sender: ANN, recipient: BEN, body: body.into() }));
    }

    fn received(&mut self, t: u64, seq: u32, spoil: fn(&mut Taking)) {
        let (amount, signers) = (700.try_into().unwrap(), self.scenario.charter.witnesses(ANN)[..5].to_vec());
        let mut taking = Taking {
            payer: ANN,
            seq,
            payee: BEN,
            amount,
            signers,
            certificate: vec![1],
            received_at: Time::ZERO,
        };
        spoil(&mut taking);
        self.saw(t, Notice::Received(taking));
    }

    fn forget(&mut self, t: u64) -> &mut Self {
        self.history.retain(|(at, _)| at.as_secs() != t);
        self
    }

    fn record(&mut self) -> Record {
        self.history.sort_by_key(|&(at, _)| at);
        Record { frames: Vec::new(), history: self.history.clone() }
    }

    fn verdict(&mut self) -> Verdict {
        let record = self.record();
        Verdict::of_run(&self.scenario, &Figures::of(&self.scenario, &record))
    }

    fn broken(&mut self) -> Vec<&'static str> {
        let record = self.record();
        promises::check(&self.scenario, &record).iter().map(|breach| breach.promise).collect()
    }
}

#[test]
fn an_honest_record_passes_and_its_waits_leave_out_what_could_not_be_afforded() {
    let mut story = Story::honest("");
    assert_eq!(story.broken(), [""; 0]);
    let record = story.record();
    let figures = Figures::of(&story.scenario, &record);
    assert_eq!((figures.payments.count(), figures.payments.percentile(99)), (1, 5.0));
    assert_eq!((figures.payer_told.percentile(50), figures.texts.percentile(50)), (7.0, 1.0));
}

#[test]
fn each_broken_promise_is_caught() {
    type Spoiler = fn(&mut Story);
    let spoilers: [(&str, Spoiler); 20] = [
        ("only what was sent arrives", |story| story.stored(50, "forged")),
        ("a text arrives at most once", |story| story.stored(50, "second")),
        ("texts arrive in the sender's order", |story| story.forget(31).stored(50, "first")),
        ("no text is lost", |story| _ = story.forget(41)),
        ("a text is acknowledged only once stored", |story| story.forget(41).stored(50, "second")),
        ("a stored text is acknowledged", |story| _ = story.forget(42)),
        ("five of the payer's seven sign", |story| {
            story.forget(15).received(15, 0, |it| it.signers[0] = it.signers[1])
        }),
        ("one certificate for each sequence number", |story| story.received(16, 0, |it| it.payee = ANN)),
        ("a payee is shown a payment once", |story| story.received(16, 0, |_| {})),
        ("only what the payer signed is paid", |story| _ = story.forget(10)),
        ("a request is paid once", |story| {
            _ = (story.signed(11, "cheese", 1), story.received(16, 1, |_| {}))
        }),
        ("an outcome never changes", |story| story.shown(50, "cow", Outcome::Released)),
        ("completed only once the payee holds the certificate", |story| {
            story.forget(15).received(18, 0, |_| {})
        }),
        ("refused or released means unpaid", |story| story.forget(17).shown(17, "cheese", Outcome::Released)),
        ("nothing stays pending", |story| _ = story.forget(25)),
        ("an affordable payment is paid", |story| {
            story.forget(15).forget(17).shown(17, "cheese", Outcome::Refused)
        }),
        ("payments go in order, and leave no balance below its limit", |story| {
            story.signed(20, "cow", 1);
            story.received(22, 1, |_| {});
        }),
        ("an audit sums to zero", |story| story.history.push((Time::ZERO, Seen::Audit([(BEN, 1)].into())))),
        ("a handset shows the true balance", |story| {
            story
                .history
                .push((Time::from_secs(101), Seen::Balance { member: BEN, amount: 1400, is_checked: true }))
        }),
        ("an unchecked balance catches up in the end", |story| {
            story
                .history
                .push((Time::from_secs(101), Seen::Balance { member: BEN, amount: 1400, is_checked: false }))
        }),
    ];
    for (promise, spoil) in spoilers {
        let mut story = Story::honest("");
        spoil(&mut story);
        assert!(story.broken().contains(&promise), "missed: {promise}");
    }
}

/// The swarm lets a deadlocked account's payments stay pending, so that breach cannot stand in for this one.
#[test]
fn a_payment_that_was_signed_and_never_certified_gives_its_payee_nothing_to_spend() {
    let mut story =
        Story::honest(r#"{"t":50,"do":"pay","id":"hay","payer":"m1","payee":"m0","amount":1400}"#);
    story.forget(25).forget(100).signed(20, "cow", 1);
    story.signed(50, "hay", 0);
    story.received(55, 0, |it| (it.payer, it.payee, it.amount) = (BEN, ANN, 1400.try_into().unwrap()));
    story.history.push((Time::from_secs(100), Seen::Audit([(ANN, 700), (BEN, -700)].into())));
    assert!(story.broken().contains(&"payments go in order, and leave no balance below its limit"));
}

#[test]
fn what_a_lost_handset_held_may_come_again_but_only_once_and_in_order() {
    let mut story = Story::honest(BENS_HANDSET_IS_LOST);
    story.received(80, 0, |_| {});
    story.stored(81, "second");
    assert_eq!(story.broken(), [""; 0]);
    story.received(90, 0, |_| {});
    story.stored(91, "first");
    assert_eq!(story.broken(), ["texts arrive in the sender's order", "a payee is shown a payment once"]);
}

#[test]
fn a_run_is_not_passed_while_a_request_has_never_arrived() {
    assert_eq!(Story::honest("").verdict().outlook, Outlook::Copes);
    let verdict = Story::honest("").forget(41).forget(42).verdict();
    assert_eq!(verdict.outlook, Outlook::Tight);
    assert!(verdict.to_string().contains("1 of 2 texts never arrived."), "{verdict}");
}

#[test]
fn a_run_that_stops_before_its_last_request_has_no_verdict() {
    for (stop_s, is_judged) in [(5, false), (35, false), (50, true)] {
        let mut story = Story::honest("");
        story.scenario.stop_at(Time::from_secs(stop_s));
        let expected =
            if is_judged { "This plan can work." } else { "This run gives no verdict on the plan." };
        assert_eq!(story.verdict().headline, expected, "at {stop_s} s");
    }
}
