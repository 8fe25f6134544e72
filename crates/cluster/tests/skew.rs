use std::time::Duration;

use harrow_cluster::Skew;

fn skew(readings_ms: &[[u64; 3]], speed: f64) -> Skew {
    let mut skew = Skew::default();
    readings_ms.iter().for_each(|readings| skew.note(readings.map(Duration::from_millis), speed));
    skew
}

#[test]
fn a_slow_answer_is_not_taken_for_a_wrong_clock() {
    assert_eq!(skew(&[[1000, 1001, 1200], [2000, 2199, 2200]], 20.0), Skew::default());
}

#[test]
fn a_clock_that_was_once_ahead_or_behind_matters_more_in_a_faster_run() {
    for told in [980, 1022] {
        let readings = [[1000, told, 1002], [2000, 2001, 2002]];
        assert!(skew(&readings, 1.0).is_harmless());
        assert_eq!(skew(&readings, 20.0), Skew(Duration::from_millis(400)));
        assert!(!skew(&readings, 20.0).is_harmless());
    }
}
