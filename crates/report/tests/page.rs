use harrow_base::Time;
use harrow_base::radio::{Purpose, SpreadingFactor, Tuning};
use harrow_scenario::draw::Recipe;
use harrow_scenario::{Figures, Record, Scenario, Sent, Usage, promises};

#[test]
fn a_run_in_which_nothing_arrived_still_gets_a_page_that_stands_alone_and_escapes_names() {
    let mut draft = Recipe::HAMLET.draw(1);
    draft.sites.iter_mut().for_each(|site| site.village = "<script>".into());
    let (scenario, record) = (Scenario::found(&draft).unwrap(), Record::default());
    let breaches = promises::check(&scenario, &record);
    let page =
        harrow_report::of_run("a hamlet", &scenario, &record, &Figures::of(&scenario, &record), &breaches);

    for wanted in
        ["This plan will not cope", "The aim is 75 s", "Promises were broken", "never", "&lt;script&gt;"]
    {
        assert!(page.contains(wanted), "no {wanted}");
    }
    for unwanted in ["<script", "http", "NaN"] {
        assert!(!page.contains(unwanted), "{unwanted} is there");
    }
}

#[test]
fn relays_airtime_is_given_by_purpose_and_hour_with_repeats_apart() {
    let scenario = Scenario::found(&Recipe::HAMLET.draw(1)).unwrap();
    let [relay, handset] = [true, false]
        .map(|is_relay| scenario.node_ids().find(|&id| scenario.is_relay(id) == is_relay).unwrap());
    let tuning = Tuning { channel: 0, sf: SpreadingFactor::Sf7 };
    // Each of these frames is on the air for 0.317 s.
    let hundred = |node, hour: u64, parts: &[(Purpose, bool, u16)]| {
        let purposes =
            parts.iter().map(|&(purpose, is_repeat, bytes)| (Usage { purpose, is_repeat }, bytes)).collect();
        vec![
            Sent { at: Time::from_secs(3600 * hour), node, tuning, bytes: 200, purposes, post_bytes: 0 };
            100
        ]
    };
    let frames = [
        hundred(relay, 0, &[(Purpose::Votes, false, 150), (Purpose::Votes, true, 50)]),
        hundred(handset, 0, &[(Purpose::Votes, false, 200)]),
        hundred(relay, 1, &[(Purpose::Texts, true, 200)]),
    ];
    let record = Record { frames: frames.concat(), ..Record::default() };
    let page = harrow_report::of_run("a hamlet", &scenario, &record, &Figures::of(&scenario, &record), &[]);

    let cell = |(first, repeats)| format!("<td>{first}<span class=\"note\"> + {repeats}</span></td>");
    let first_hour = scenario.clock_at_start.as_secs() / 3600;
    for (heading, votes, texts) in [
        (format!("{:02}:00", first_hour % 24), (24, 8), (0, 0)),
        (format!("{:02}:00", (first_hour + 1) % 24), (0, 0), (0, 32)),
        ("all".into(), (24, 8), (0, 32)),
    ] {
        let row = format!("<tr><th>{heading}</th>{}{}</tr>", cell(votes), cell(texts));
        assert!(page.contains(&row), "no {row}");
    }
}
