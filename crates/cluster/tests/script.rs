use harrow_base::Time;
use harrow_cluster::diary::{Diary, Line};
use harrow_cluster::script::{Power, Script, Step};
use harrow_node::Request;
use harrow_scenario::draw::Recipe;
use harrow_scenario::{Action, Event, NodeId, Scenario};

fn script(node: NodeId, actions: Vec<Action>) -> Script {
    let mut scenario = Scenario::found(&Recipe::HAMLET.draw(1)).unwrap();
    scenario.events =
        (1..).map(Time::from_secs).zip(actions).map(|(at, action)| Event { at, action }).collect();
    Script::of(&scenario, node)
}

fn at(seconds: u64, step: Step) -> (Time, Step) {
    (Time::from_secs(seconds), step)
}

#[test]
fn what_a_member_does_while_the_handset_is_down_is_done_in_order_once_it_is_back() {
    let (node, request) = (NodeId(10), |id| Request::Release(harrow_base::RequestId(id)));
    let (ask, asked) = (|id| Action::Request(node, request(id)), |id| Step::Request(request(id)));
    let actions =
        vec![Action::Pause(node), ask(1), Action::Destroy(node), ask(2), Action::Recover(node), ask(3)];
    let script = script(node, actions);

    let down = [at(1, Step::Freeze), at(3, Step::Kill), at(3, Step::Destroy)];
    let back = [at(5, Step::Furnish), at(5, Step::Start), at(5, asked(1)), at(5, asked(2)), at(6, asked(3))];
    assert_eq!(script.steps, [down.as_slice(), &back].concat());
    assert_eq!(
        [0, 1, 2, 5].map(|played| script.power(played)),
        [Power::On, Power::Frozen, Power::Off, Power::On]
    );
}

#[test]
fn a_relay_is_audited_powered_or_not_and_goes_on_lying_after_a_restart() {
    let node = NodeId(0);
    let script = script(node, vec![Action::Lie(node), Action::Off(node), Action::Audit, Action::On(node)]);
    assert_eq!(
        script.steps,
        [at(1, Step::Lie), at(2, Step::Kill), at(3, Step::Audit(0)), at(4, Step::Start)]
    );
    assert!(!script.is_lying(0) && script.is_lying(3));
}

#[test]
fn a_diary_that_a_power_cut_tore_carries_on_from_its_last_whole_line() {
    let scratch = tempfile::tempdir().unwrap();
    let (path, played) =
        (scratch.path().join("h0"), |steps| Line::Played { steps, cursor: 0, not_before: Time::ZERO });
    let (mut diary, _) = Diary::open(&path, true).unwrap();
    (1..=2).for_each(|steps| diary.write(&played(steps)).unwrap());
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, &bytes[..bytes.len() - 2]).unwrap();

    let (mut diary, lines) = Diary::open(&path, true).unwrap();
    assert_eq!(lines, [played(1)]);
    diary.write(&played(3)).unwrap();
    assert_eq!(Diary::read(&path).unwrap(), [played(1), played(3)]);
}
