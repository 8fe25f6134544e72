//! What a run says of its costs, and giving up on one that has jammed.

use std::num::NonZero;

use harrow_base::radio::Purpose;
use harrow_plan::Roofline;
use harrow_scenario::draft::{Line, SiteKind, Verb};
use harrow_scenario::draw::Recipe;
use harrow_scenario::spending::Spending;
use harrow_scenario::{Draft, Figures, Scenario};
use harrow_sim::mischief::Mischief;
use harrow_sim::{Backlog, Run, Simulation, Watcher};

fn play(draft: &Draft, watcher: impl Watcher) -> (Scenario, Run) {
    let scenario = Scenario::found(draft).unwrap();
    let run = Simulation::new(&scenario, Mischief::default(), watcher).finish();
    (scenario, run)
}

fn figures(draft: &Draft) -> Figures {
    let (scenario, run) = play(draft, ());
    Figures::of(&scenario, &run.record)
}

#[test]
fn texts_and_their_acks_are_not_billed_to_payments_nor_the_other_way_round() {
    let paying = figures(&Recipe { texts: 0, ..Recipe::HAMLET }.draw(1));
    let spent_s: f64 = paying.relays.iter().map(|relay| relay.seconds).sum();
    assert_eq!(paying.costs.texts.seconds, 0.0);
    assert!(paying.costs.payments.seconds > 0.0 && paying.costs.payments.seconds < spent_s);

    let writing = figures(&Recipe { payments: 0, texts: 300, ..Recipe::HAMLET }.draw(1));
    assert_eq!((writing.costs.texts.count, writing.costs.payments.seconds), (300, 0.0));
    let spending: Spending = writing.relays_by_hour.values().sum();
    let share_of_hop_acks =
        spending.seconds(|it| it.purpose == Purpose::HopAcks) / spending.seconds(|_| true);
    let own_s = spending.seconds(|it| matches!(it.purpose, Purpose::Texts | Purpose::Acks));
    assert!(writing.costs.texts.seconds * (1.0 - share_of_hop_acks) > 0.999 * own_s, "{:?}", writing.costs);
}

#[test]
fn a_payment_is_late_if_its_payer_leaves_before_seeing_the_outcome() {
    let late = |leaves_at| {
        let mut draft = Recipe { payments: 0, texts: 0, ..Recipe::HAMLET }.draw(1);
        let market = draft.sites.iter().find(|site| site.is_market()).unwrap().site.clone();
        let carry = |t, spot| Line { t, verb: Verb::Move { handset: "h1".into(), spot } };
        let verb =
            Verb::Pay { id: "p".into(), payer: "m1".into(), payee: "m0".into(), amount: 1, handset: None };
        draft.events = vec![
            carry(0.0, market),
            Line { t: 3000.0, verb },
            carry(leaves_at, draft.handsets[1].home.clone()),
        ];
        figures(&draft).costs.late
    };
    assert_eq!([3000.1, 6000.0].map(late), [1, 0]);
}

#[test]
fn a_run_spends_more_than_its_bound() {
    let (scenario, run) = play(&Recipe::HAMLET.draw(1), ());
    let Roofline { spent, bounds: [often, seldom], .. } = Roofline::of(&scenario, &run.record).unwrap();
    let rising = [0.0, seldom.with_handsets_forwarding, seldom.relays_alone, often.relays_alone, spent];
    assert!(rising.is_sorted_by(|one, other| one < other), "{rising:?}");
}

#[test]
fn a_run_is_given_up_only_once_enough_payments_are_overdue() {
    let mut draft = Recipe::HAMLET.draw(1);
    let backlog = || Backlog::giving_up_at(NonZero::new(5));
    assert!(play(&draft, backlog()).1.record == play(&draft, ()).1.record);

    let relays = draft.sites.iter().filter(|site| site.kind == SiteKind::Relay);
    draft.events.extend(relays.map(|relay| Line { t: 0.0, verb: Verb::Off { node: relay.site.clone() } }));
    draft.sort_events();
    let mut backlog = backlog();
    let (_, run) = play(&draft, &mut backlog);
    assert!(backlog.overdue(run.ended) >= 5 && run.ended.as_secs() < 3600, "{:?}", run.ended);
}

#[test]
fn a_smaller_budget_needs_a_longer_batch_interval() {
    let shortest = |duty_cycle| {
        let mut draft = Recipe { payments: 2000, texts: 0, ..Recipe::HAMLET }.draw(1);
        draft.settings.radio.duty_cycle = duty_cycle;
        Roofline::of(&Scenario::found(&draft).unwrap(), &Default::default()).unwrap()
    };
    let Roofline { bounds: [often, _], shortest_interval_s, .. } = shortest(0.01);
    assert!(often.with_handsets_forwarding < 1.0 && shortest_interval_s.unwrap() < often.interval_s);
    // With this budget, the bound at 30 s is a fifth over it.
    let tight = shortest(0.01 * often.with_handsets_forwarding / 1.2);
    assert!(tight.shortest_interval_s.unwrap() > often.interval_s, "{tight:?}");
}
