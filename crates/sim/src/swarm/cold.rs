//! A steward at work among nodes that start as real ones do: with no airtime in hand, and with everything to check.

use harrow_base::Dice;
use harrow_scenario::Draft;
use harrow_scenario::draft::{Line, Verb};
use rand::Rng;

use super::steward::PROBE_BEFORE_S;

/// A desk that has started says that it may need this long, and it must not need longer.
const DESK_READY_S: f64 = 1800.0;

/// Puts the storm off until the desk should be ready, and returns by how long.
pub fn delay(draft: &mut Draft) -> f64 {
    let is_delayed = |line: &&mut Line| !matches!(line.verb, Verb::Lie { .. });
    draft.events.iter_mut().filter(is_delayed).for_each(|line| line.t += DESK_READY_S);
    draft.settings.end_s += DESK_READY_S;
    DESK_READY_S
}

/// Before its last tasks the desk starts again: from its own disk, from a copy made during the storm, or from none.
pub fn restart_desk(draft: &mut Draft, handset: &str, copied_s: f64, dice: &mut Dice) {
    let (node, at_s) = (|| handset.to_string(), draft.settings.end_s - PROBE_BEFORE_S);
    let (off, on) = ((at_s, Verb::Off { node: node() }), (at_s + 2.0, Verb::On { node: node() }));
    let events = match dice.random_range(0..3) {
        0 => vec![off, on],
        1 => vec![
            (copied_s, Verb::Backup { node: node() }),
            off,
            (at_s + 1.0, Verb::Restore { node: node() }),
            on,
        ],
        _ => vec![(at_s, Verb::Destroy { node: node() }), (at_s + 2.0, Verb::Recover { handset: node() })],
    };
    draft.events.extend(events.into_iter().map(|(t, verb)| Line { t, verb }));
    draft.sort_events();
}
