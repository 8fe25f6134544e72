//! What the step to format 16 makes of the payments that earlier releases left.

use std::fs;

use harrow_base::disk::{Disk, Table, Writes};
use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change, Membership};
use harrow_daemon::Remains;
use harrow_daemon::format::{STEPS, upgrade};
use harrow_ledger::papers::{Deed, Order};
use harrow_ledger::wallet::{Account, Binding, Epoch, Keyed, Stage};

use crate::exchanges::Exchange;
use crate::support::{AMENDMENTS, folder, rows_of, steward, unpack, with_steward};

/// Bob's chain of three has four votes, and its orders have no ids.
#[test]
fn a_request_from_before_claims_is_bound_to_the_number_of_its_order() {
    for archive in ["2-market", "12-market"] {
        let rows = rows_of(&Exchange::unpack(archive).folder("bob"));
        let mut line: Vec<_> = Table::<RequestId, Keyed>::new(0x20).load(&rows).unwrap();
        line.retain(|(_, it)| it.stage == Stage::InLine);
        line.sort_by_key(|(_, it)| it.place);
        let (_, account) = Table::<MemberId, Account>::new(0x21).load::<Vec<_>>(&rows).unwrap().remove(0);
        let chain = Vec::from_iter(account.signed.iter().chain(&account.ahead));
        assert!(line.len() == 3 && !chain.is_empty());
        for (place, (_, keyed)) in line.iter().enumerate() {
            assert_eq!(keyed.binding, Binding::Slot(Epoch::First, account.next + place as u32));
            assert!(chain.get(place).is_none_or(|it| it.payment() == Some(keyed.purchase.payment())));
        }
    }
}

/// Whether the upgrade calls another disk's payment to Bruno unconfirmed, after these changes to his membership.
fn is_unconfirmed_after(changes: &[Membership]) -> bool {
    let valley = unpack("15");
    let Remains { mut rows, .. } = Remains::of(&fs::read(folder(&valley, "payer").database()).unwrap());
    let (mut charter, mut writes) = (with_steward(&valley), Writes::default());
    let [ada, member] = ["Ada", "Bruno"].map(|name| charter.named(name).unwrap());
    let order = Order::plain(ada, 90, Deed::Pay { payee: member, amount: 4711.try_into().unwrap() });
    Table::new(0x47).put(&mut writes, &(ada, order.seq), &(order, Time::ZERO));
    for &membership in changes {
        let amendment = Amendment::sign(Change::Membership { member, membership }, &steward(), &charter);
        AMENDMENTS.put(&mut writes, &amendment.number, &amendment);
        charter = charter.amended(&amendment, &Pairings).unwrap();
    }
    writes.apply_to(&mut rows);
    let rows: Disk = upgrade(rows, 15, STEPS).unwrap();
    Table::<(MemberId, u32), ()>::new(0x4c).load::<Vec<_>>(&rows).unwrap() == [((ada, 90), ())]
}

#[test]
fn another_disks_payment_to_a_member_who_has_left_becomes_unconfirmed() {
    use Membership::{Leaving, Left, Staying};
    let changes: [&[_]; 4] = [&[], &[Leaving], &[Leaving, Left], &[Leaving, Left, Staying]];
    assert_eq!(changes.map(is_unconfirmed_after), [false, false, true, false]);
}
