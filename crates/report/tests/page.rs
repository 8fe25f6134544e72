use harrow_scenario::draw::Recipe;
use harrow_scenario::{Figures, Record, Scenario, promises};

#[test]
fn a_run_in_which_nothing_arrived_still_gets_a_page_that_stands_alone_and_escapes_names() {
    let mut draft = Recipe::HAMLET.draw(1);
    draft.sites.iter_mut().for_each(|site| site.village = "<script>".into());
    let (scenario, record) = (Scenario::found(&draft).unwrap(), Record::default());
    let breaches = promises::check(&scenario, &record);
    let page =
        harrow_report::of_run("a hamlet", &scenario, &record, &Figures::of(&scenario, &record), &breaches);

    for wanted in ["Promises were broken", "never", "&lt;script&gt;"] {
        assert!(page.contains(wanted), "no {wanted}");
    }
    for unwanted in ["<script", "http", "NaN"] {
        assert!(!page.contains(unwanted), "{unwanted} is there");
    }
}
