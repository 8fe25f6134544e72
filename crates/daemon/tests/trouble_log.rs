use harrow_base::Time;
use harrow_daemon::trouble_log::TroubleLog;
use harrow_node::Trouble;

#[test]
fn a_trouble_is_logged_once_when_it_begins_and_once_when_it_is_over() {
    let mut log = TroubleLog::default();
    let mut look = |minutes: u64, ahead_s: Option<i64>| {
        let troubles = Vec::from_iter(ahead_s.map(|ahead_s| Trouble::ClockWrong { ahead_s }));
        log.changes(Time::from_secs(60 * minutes), || troubles).concat()
    };
    assert!(look(0, Some(-600)).starts_with("trouble: This clock is 10 minutes behind"));
    assert_eq!(look(10, Some(-660)), "");
    assert!(look(20, None).starts_with("no longer so: This clock is 10 minutes behind"));
    assert_eq!(look(30, None), "");
}
