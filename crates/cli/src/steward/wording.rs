//! The desk's answers in plain words.

use harrow_daemon::api::steward::books::Kept;
use harrow_daemon::api::steward::forms::{
    Audit, Entry, Held, Leaving, Member, Overview, Relay, Report, Vitals, Witness,
};
use harrow_daemon::api::steward::readiness::{Readiness, Tone, Visit};
use harrow_daemon::money;
use harrow_sheet::Import;

use crate::member::handset::lines;

pub fn entry(
    Entry { number, kind, name, limit, opening, heir, count, witnesses, in_force, waiting }: &Entry,
) -> String {
    let limit = limit.map_or(String::new(), |limit| format!(", limit {}", money::show(limit)));
    let opening = opening.map_or(String::new(), |it| format!(", opening balance {}", money::show(it)));
    let heir = heir
        .as_ref()
        .map_or(String::new(), |it| format!(", with {} to {}", money::show(it.amount), it.member));
    let count = count.map_or(String::new(), |count| format!(", for {count} more"));
    let state = if *in_force { "in force" } else { "on its way" };
    let waiting = waiting.as_ref().map_or(String::new(), |it| format!(". {it}"));
    // A relay with no seat is replaced without any witness.
    let held = if *in_force && *witnesses == 0 {
        String::new()
    } else {
        format!(", held by {witnesses} of 7 witnesses")
    };
    format!("amendment {number}: {kind} {name}{limit}{opening}{heir}{count}: {state}{held}{waiting}")
}

pub fn import(Import { added, updated, unchanged, unused, notes, faults }: &Import, is_done: bool) -> String {
    let state = if is_done { "signed" } else { "with --accept it would sign" };
    let [added, updated] = [(added, "admission"), (updated, "limit")]
        .map(|(count, noun)| format!("{count} {noun}{}", if *count == 1 { "" } else { "s" }));
    let mut all = vec![format!("{state}: {added} and {updated}; {unchanged} unchanged")];
    all.extend((!unused.is_empty()).then(|| format!("columns that are not used: {}", unused.join(", "))));
    lines(&[&all[..], notes, faults].concat(), String::clone)
}

pub fn notice_sent(_: &Overview) -> String {
    "the notice is on its way".into()
}

pub fn overview(
    Overview { exchange, amendments, vacancies, room_left, spare_relays, missing, dropped, held, .. }: &Overview,
) -> String {
    let vacancies: Vec<_> = vacancies.iter().map(|(spot, count)| format!("{count} at {spot}")).collect();
    let vacancies = if vacancies.is_empty() { "none".into() } else { vacancies.join(", ") };
    let missing = missing.map_or(String::new(), |[first, last]| {
        format!("\nwaiting for amendments {first} to {last} of an earlier desk: give this handset a charter that has them")
    });
    let dropped = dropped.map_or(String::new(), |[first, last]| {
        format!("\nCHANGES {first} TO {last} WERE DROPPED, since another desk was at work: make again any that the log lacks")
    });
    let held = String::from_iter(held.iter().map(|Held { member, change, witnesses }| {
        format!("\nPAYMENTS OF {member} ARE HELD by {witnesses} of 7 witnesses, for {change} that was lost with an earlier desk: make it again, or thaw them")
    }));
    format!(
        "{exchange}\n{}{missing}{dropped}{held}\nvacancies: {vacancies}\nnumbers are left for {room_left} more vacancies and {spare_relays} more relays",
        lines(amendments, entry)
    )
}

pub fn member(
    Member { member, village, limit, frozen, in_force, left, leaving, opening }: &Member,
) -> String {
    let state = match *leaving {
        _ if *left => return format!("{member}, {village}: has left"),
        Some(Leaving { balance: Some(balance), .. }) if balance != 0 => {
            let closing = if balance > 0 {
                ". If they have died or vanished, see `harrow steward close --help`"
            } else {
                ""
            };
            format!(
                ", CANNOT LEAVE at {}: undo it, let them settle, and begin again{closing}",
                money::show(balance)
            )
        }
        Some(Leaving { balance: Some(_), .. }) => {
            ", leaving: at zero, but a steward must hand over first".into()
        }
        Some(Leaving { wards_left, .. }) => format!(", leaving: waiting for {wards_left} of the wards"),
        None => String::new(),
    };
    let opening = opening.as_ref().filter(|it| it.listed != *member).map_or(String::new(), |it| {
        format!(", with the opening balance of {} that was listed for {}", money::show(it.balance), it.listed)
    });
    format!(
        "{member}, {village}: limit {}{}{}{state}{opening}",
        money::show(*limit),
        if *frozen { ", FROZEN" } else { "" },
        if *in_force { "" } else { " (NOT YET IN FORCE)" }
    )
}

pub fn relay(Relay { relay, village, health, awaited, report, vitals, .. }: &Relay) -> String {
    let said = report.as_ref().map_or("no report yet".into(), |report| {
        let Report { heard_s, airtime_left_percent, queued, awake, behind, differs } = *report;
        let troubles = [(!awake, ", catching up"), (behind > 0, ", lacks amendments"), (differs, ", HOLDS OTHER AMENDMENTS")];
        let troubles: String = troubles.into_iter().filter_map(|(is_so, words)| is_so.then_some(words)).collect();
        let (day, minutes) = (heard_s as u64 / 86_400, heard_s as u64 % 86_400 / 60);
        format!(
            "{airtime_left_percent}% airtime left, {queued} queued, heard on day {day} at {:02}:{:02}{troubles}",
            minutes / 60,
            minutes % 60
        )
    });
    let said = said + &vitals.as_ref().map_or(String::new(), machine);
    let state =
        if health.tone == Tone::Bad { health.words.to_uppercase() } else { health.words.to_lowercase() };
    format!(
        "{relay}, {village}: {state}; {said}{}",
        if *awaited { " (asked, and no answer yet)" } else { "" }
    )
}

pub fn readiness(Readiness { summary, visits, notes, .. }: &Readiness) -> String {
    let visit = |Visit { relay, village, witness, reasons }: &Visit| {
        format!("  {relay}, {village}{}. {}", if *witness { ", a witness" } else { "" }, reasons.join(" "))
    };
    let all = [summary.clone()].into_iter().chain(visits.iter().map(visit)).chain(notes.iter().cloned());
    lines(&Vec::from_iter(all), String::clone)
}

fn machine(Vitals { battery_percent, clock_ahead_s: [least, most], version, .. }: &Vitals) -> String {
    let battery = battery_percent.map_or("no battery gauge".into(), |percent| format!("battery {percent}%"));
    format!("; {battery}, clock {least:+} to {most:+} s from the desk's, version {version}")
}

pub fn audit(Audit { complete, payments, sum, balances, findings, witnesses, .. }: &Audit) -> String {
    let mut all: Vec<_> =
        balances.iter().map(|(name, &sum)| format!("{name:<20} {:>14}", money::show(sum))).collect();
    all.push(format!("{:<20} {:>14}", "sum", money::show(*sum)));
    let agreeing = witnesses.iter().filter(|witness| witness.verdict == "agrees").count();
    all.push(format!("payments verified: {payments}; {agreeing} of {} witnesses agree", witnesses.len()));
    all.extend(witnesses.iter().filter(|witness| witness.verdict != "agrees").map(dissent));
    all.extend(findings.iter().map(|finding| format!("FOUND: {finding}")));
    all.extend((!complete).then(|| {
        "INCOMPLETE: five witnesses of each ward must agree, so these balances may be wrong".into()
    }));
    lines(&all, String::clone)
}

pub fn kept(Kept { number, as_of, payments, complete, in_order, .. }: &Kept) -> String {
    let state = match (complete, in_order) {
        (_, true) => "in order",
        (true, false) => "NEEDS A LOOK",
        (false, false) => "incomplete",
    };
    format!(
        "audit {number}, as of {}: {state}; payments: {payments}",
        as_of.as_deref().unwrap_or("an unknown date")
    )
}

fn dissent(Witness { relay, ward, verdict, claims, proven, .. }: &Witness) -> String {
    match claims.zip(*proven) {
        Some((claims, proven)) => {
            format!(
                "DISAGREES: {relay} says that it holds {claims} settled orders of ward {ward}, and {proven} were proven"
            )
        }
        None if verdict == "behind" => format!("{relay} has yet to catch up with ward {ward}"),
        None => format!("no answer from {relay}, of ward {ward}"),
    }
}

#[test]
fn a_change_that_no_witness_need_hold_gives_no_count() {
    let made = r#"{"number": 2, "kind": "replace", "name": "tower", "witnesses": 0, "in_force": true}"#;
    assert_eq!(entry(&serde_json::from_str(made).unwrap()), "amendment 2: replace tower: in force");
}
