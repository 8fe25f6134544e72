//! Draws when the exchange changes, and what the cast do around those moments.

use std::ops::Range;

use harrow_base::Dice;
use harrow_scenario::Draft;
use harrow_scenario::draft::{LinkRow, SiteKind, SiteRow, Verb};
use rand::Rng;

use super::{CAST, Growth, NEW_RELAY};
use crate::swarm::steward::author::Author;
use crate::swarm::steward::{PARDON_BEFORE_S, PROBE_BEFORE_S};

/// A lodger who waits for the handset to hear of them over the air enters their words this long before the end.
const ENTRY_BEFORE_S: f64 = 3.0 * 3600.0;

impl Growth {
    /// Adds the cast, the new relay and their doings to a storm.
    pub fn draw(draft: &mut Draft, storm_s: Range<f64>, dice: &mut Dice) -> Self {
        let mut author = Author::new(draft, storm_s, dice);
        let [founders @ .., settler] = CAST;
        founders.into_iter().for_each(|name| author.add_member(name));
        // The lodger's vacancy is at the host's spot. In the judges' charter its handset is nobody's.
        let [.., host, vacancy] = &mut author.draft.handsets[..] else {
            unreachable!("both were just added")
        };
        vacancy.home = host.home.clone();
        let founding = Draft { events: Vec::new(), ..author.draft.clone() };
        author.draft.members.last_mut().expect("the lodger was added last").handset = "host".into();
        author.add_member(settler);

        let (relay_added, (room_made, settled)) = (author.new_roof(), author.settling());
        let ((lodged, is_host_refitted), leaving) = (author.lodging(), author.leaving());
        // The desk may be in the middle of its check on the leaver, and the last amendment still on its way.
        let last = [relay_added, settled, lodged, leaving].into_iter().fold(0.0, f64::max);
        let handed_over = last + author.dice.random_range(1.0..240.0f64).round();
        let t = author.close_to(handed_over);
        author.pay_to(t, "to-heir", "heir");
        let end = draft.settings.end_s;
        draft.sort_events();
        Self {
            founding,
            relay_added,
            room_made,
            settled,
            lodged,
            is_host_refitted,
            leaving,
            handed_over,
            end,
        }
    }
}

impl Author<'_> {
    /// It stands near some relay, and truly hears those whom that one hears. The amendment has only an estimate.
    fn new_roof(&mut self) -> f64 {
        let beside = self.draft.sites[self.dice.random_range(0..7)].clone();
        let (site, x_km) = (NEW_RELAY.to_string(), beside.x_km + self.dice.random_range(-0.4..0.4));
        let heard = self.draft.links.iter().filter(|link| link.from == beside.site);
        let heard: Vec<_> = heard.map(|link| (link.to.clone(), link.snr_db)).collect();
        for (other, snr_db) in heard.into_iter().chain([(beside.site.clone(), 15.0)]) {
            let snr_db = snr_db + self.dice.random_range(-4.0..4.0);
            for (from, to) in [(site.clone(), other.clone()), (other, site.clone())] {
                self.draft.links.push(LinkRow { from, to, snr_db, loss: 0.05 });
            }
        }
        self.draft.sites.push(SiteRow { site: site.clone(), kind: SiteKind::Relay, x_km, ..beside });

        let added = self.any_moment();
        let (comes_on, t) = (added + self.dice.random_range(1.0..300.0), self.close_to(added));
        self.add(0.0, Verb::Off { node: site.clone() });
        self.add(comes_on, Verb::On { node: site });
        self.pay_to(t, "past-new-roof", "steward");
        added
    }

    fn settling(&mut self) -> (f64, f64) {
        let (room_made, friend) = (self.any_moment(), self.any_local());
        let settled = room_made + self.dice.random_range(1.0..120.0f64).round();
        let starts = settled + self.dice.random_range(1.0..60.0);
        self.add(0.0, Verb::Destroy { node: "settler".into() });
        self.add(starts, Verb::Recover { handset: "settler".into() });
        self.pay(starts + 1.0, "settler-pays", "settler", 700, None);
        self.text(starts + 2.0, "settler-writes", "settler", &friend);
        self.text(starts + 3.0, "settler-greets", "settler", "host");
        (room_made, settled)
    }

    fn lodging(&mut self) -> (f64, bool) {
        let (lodged, friend, is_refitted) = (self.any_moment(), self.any_local(), self.dice.random_bool(0.5));
        for (id, sender, recipient) in [("to-host", friend.as_str(), "host"), ("from-host", "host", &friend)]
        {
            for number in 0..2 {
                let t = self.close_to(lodged + 60.0 * f64::from(number));
                self.text(t, &format!("{id}{number}"), sender, recipient);
            }
        }
        let t = self.close_to(lodged);
        self.pay(t, "host-pays", "host", 200, None);
        let soon = lodged + self.dice.random_range(1.0..60.0);
        let enters = if is_refitted { soon } else { self.draft.settings.end_s - ENTRY_BEFORE_S };
        self.add(enters, Verb::Off { node: "host".into() });
        self.add(enters + 1.0, Verb::On { node: "host".into() });
        self.pay(enters + 2.0, "lodger-pays", "lodger", 600, None);
        self.text(enters + 3.0, "lodger-writes", "lodger", &friend);
        (lodged, is_refitted)
    }

    /// The leaver pays out what they are paid, so they end at zero unless the amendment falls between a pair.
    fn leaving(&mut self) -> f64 {
        let (leaving, end) = (self.any_moment(), self.draft.settings.end_s);
        for (pair, around) in [self.dice.random_range(0.0..leaving), leaving].into_iter().enumerate() {
            let (paid, pays) = (self.close_to(around), self.close_to(around));
            self.pay_to(paid, &format!("curb-to-leaver{pair}"), "leaver");
            self.pay(pays, &format!("curb-leaver{pair}"), "leaver", 300, None);
        }
        self.pay_to(end - PROBE_BEFORE_S, "curb-to-leaver-probe", "leaver");
        self.pay(end - PROBE_BEFORE_S, "curb-leaver-probe", "leaver", 1, None);
        self.add(end - PARDON_BEFORE_S - 1.0, Verb::Audit);
        leaving
    }
}
