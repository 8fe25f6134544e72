//! `harrow audit` on copies of the relays' disks that were made at different times.

use super::*;

const FIRST_COPY: u64 = HOUR;

/// Two members of wards that share no relay, each with a neighbour in that ward. Only the neighbours have credit.
fn two_wards() -> (Draft, [(MemberId, MemberId); 2]) {
    let mut valley = Recipe { relays: 40, members: 24, ..QUIET }.draw(1);
    let charter = Scenario::found(&valley).unwrap().charter;
    let pairs = [STEWARD, stranger(&charter)].map(|neighbour| {
        let ward = charter.ward(charter.member(neighbour).ward);
        let &member = ward.members.iter().find(|&&it| it != neighbour).unwrap();
        valley.members[member.index()].credit_limit = 0;
        valley.members[neighbour.index()].credit_limit = 100_000;
        (member, neighbour)
    });
    (valley, pairs)
}

/// The findings if the witnesses of `early` are copied before most of the trade, and the rest after it.
fn findings(scenario: &Scenario, tasks: &[(u64, Task)], early: MemberId) -> Vec<String> {
    findings_of_each(scenario, tasks, &[scenario.charter.witnesses(early).to_vec()]).concat()
}

/// The same for each of these sets of early relays.
fn findings_of_each(scenario: &Scenario, tasks: &[(u64, Task)], early: &[Vec<RelayId>]) -> Vec<Vec<String>> {
    let (charter, mut simulation) = (&scenario.charter, play(scenario, tasks, FIRST_COPY));
    let copy = |it: &Simulation<()>| {
        Vec::from_iter(charter.relays_in_service().map(|relay| (relay, it.disk(relay.into()).clone())))
    };
    let before = copy(&simulation);
    play_on(&mut simulation, 12 * HOUR);
    let after = copy(&simulation);
    let audit = |old: &[RelayId]| {
        let disks =
            before.iter().zip(&after).map(|(then, now)| if old.contains(&now.0) { then } else { now });
        harrow_node::audit(charter, &harrow_charter::signature::Pairings, disks.map(|(id, disk)| (*id, disk)))
    };
    assert_eq!(audit(&[]).findings, [""; 0]);
    early.iter().map(|old| audit(old).findings).collect()
}

fn assert_only_asks_for_new_copies(findings: &[String]) {
    assert!(matches!(findings, [only] if only.contains("copy them again")), "{findings:?}");
}

fn twenty_payments(payer: MemberId, payee: MemberId) -> impl Iterator<Item = (u64, Verb)> {
    (0..20).map(move |n| (2 * HOUR + 60 * n, pay(n, payer, payee, 100)))
}

#[test]
fn one_who_has_spent_takings_from_a_ward_that_was_copied_earlier_is_not_accused() {
    let (valley, [(_, payer), (payee, shop)]) = two_wards();
    let trade = twenty_payments(payer, payee).chain([(4 * HOUR, pay(20, payee, shop, 2000))]);
    assert_only_asks_for_new_copies(&findings(&scenario_in(valley, trade), &[], payer));
}

#[test]
fn whichever_of_their_own_witnesses_were_copied_earlier_too() {
    let (valley, [(_, payer), (payee, shop)]) = two_wards();
    let trade = twenty_payments(payer, payee).chain([(4 * HOUR, pay(20, payee, shop, 2000))]);
    let scenario = scenario_in(valley, trade);
    let [others, own] = [payer, payee].map(|it| scenario.charter.witnesses(it));
    let early = |seats: u8| {
        let chosen = (0..own.len()).filter(|seat| seats >> seat & 1 == 1).map(|seat| own[seat]);
        Vec::from_iter(chosen.chain(others.iter().copied()))
    };
    let findings = findings_of_each(&scenario, &[], &Vec::from_iter((0..128).map(early))).concat();
    assert!(!findings.is_empty());
    findings.chunks(1).for_each(assert_only_asks_for_new_copies);
}

/// The payee's ward is shown the certificate, but not the payer's earlier number, nor the taking that covered both.
#[test]
fn nor_is_a_payer_whose_later_certificate_only_another_ward_holds() {
    let (valley, [(payer, customer), (payee, shop)]) = two_wards();
    let trade = [(customer, payer, 501), (payer, customer, 1), (payer, payee, 500), (payee, shop, 500)];
    let trade = (0..).zip(trade).map(|(n, (from, to, sum))| (2 * HOUR + 300 * n, pay(n, from, to, sum)));
    assert_only_asks_for_new_copies(&findings(&scenario_in(valley, trade), &[], payer));
}

#[test]
fn nor_is_one_who_has_settled_up_and_left_since() {
    let (valley, [(_, payer), (leaver, _)]) = two_wards();
    let trade = [(100, pay(0, payer, leaver, 500)), (2 * HOUR, pay(1, leaver, payer, 500))];
    let leave = Task::Amend(Change::Membership { member: leaver, membership: Membership::Leaving });
    assert_only_asks_for_new_copies(&findings(&scenario_in(valley, trade), &[(3 * HOUR, leave)], leaver));
}

#[test]
fn a_limit_that_is_truly_passed_is_reported_as_members_write_amounts() {
    let scenario = scenario([(100, pay(0, BEN, STEWARD, 250))]);
    let (simulation, mut charter) = (play(&scenario, &[], HOUR), Charter::clone(&scenario.charter));
    charter.members.at_mut(BEN.index()).credit_limit = Amount::ZERO;
    let disks = charter.relays_in_service().map(|relay| (relay, simulation.disk(relay.into())));
    let audit = harrow_node::audit(&charter, &harrow_charter::signature::Pairings, disks);
    assert_eq!(audit.findings, ["m1 stands at -2.50, below their limit"]);
}
