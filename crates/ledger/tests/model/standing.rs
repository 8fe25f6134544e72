//! Every order in which the lives of one account can set up, renew, run, copy and lose one standing order, for three months.
//!
//! The account is a list, and a life that is left alone is an old backup. Two things are taken from the other models: a
//! life pays only at the head, and a pending request is held when its life passes a payment to the same payee or a number
//! that it cannot see. Nothing is taken from the search for a repeated id, nor from the pause after a takeover, so the
//! watermark alone must keep the rule. The member never lets a doubtful instalment go.

use std::collections::{BTreeSet, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use harrow_base::Time;
use harrow_charter::{Amount, MemberId, Tenure};
use harrow_ledger::wallet::standing::{
    Month, Spending, Spent, StandingOrder, StandingTerms, Today, Watermark,
};

const LANDLORD: MemberId = MemberId(1);
const GROCER: MemberId = MemberId(2);
const MONTHS: Month = 3;
const LIVES: usize = 2;

/// Rent is for a month, and groceries are not.
type Payment = (Amount, Option<Month>);

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Life {
    /// These are all on its disk.
    head: Watermark,
    listed: Vec<Spent>,
    order: Option<StandingOrder>,
    keyed: BTreeSet<Month>,
    pending: Option<Payment>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    month: Month,
    account: Vec<Payment>,
    lives: Vec<Life>,
}

impl Life {
    /// The sum never changes, since only the search for a repeated id would mind that.
    fn set_terms(&mut self, month: Month) {
        let (payer, note, amount) = (MemberId(0), "rent".into(), 50.try_into().unwrap());
        let terms = StandingTerms {
            payer,
            payee: LANDLORD,
            note,
            amount,
            day: None,
            last_month: None,
            set_on: Time::ZERO,
        };
        let tenure = Some(Tenure::default());
        self.order = Some(match self.order.take() {
            Some(order) => order.renewed(terms, Some(month), tenure),
            None => StandingOrder::new(terms, month, tenure),
        });
    }

    fn run(&mut self, today: Today) {
        let spending = || Spending { head: self.head, listed: self.listed.clone() };
        for due in self.order.iter_mut().flat_map(|it| it.fall_due(today, Tenure::default(), spending)) {
            if self.keyed.insert(due.month) && !due.is_doubtful {
                self.pending = Some((due.purchase.amount, Some(due.month)));
            }
        }
    }

    /// `is_own` is `None` if it does not see the order.
    fn pass(&mut self, (amount, month): Payment, is_own: Option<bool>) {
        let (seq, payee) = (self.head.next, if month.is_some() { LANDLORD } else { GROCER });
        self.listed.extend(is_own.map(|is_own| Spent { seq, payee, amount, is_own }));
        self.head = Watermark { next: seq + 1, spent: self.head.spent + i128::from(amount) };
        self.pending.take_if(|_| payee == LANDLORD || is_own.is_none());
    }
}

impl World {
    fn steps(&self, at: usize) -> Vec<Self> {
        let (life, month, mut next) = (&self.lives[at], self.month, Vec::new());
        next.push_mut(self.clone()).lives[at].set_terms(month);
        for is_due in [false, true] {
            next.push_mut(self.clone()).lives[at].run(Today { month, is_due });
        }
        if let Some(&payment) = self.account.get(life.head.next as usize) {
            for is_own in [Some(false), None] {
                next.push_mut(self.clone()).lives[at].pass(payment, is_own);
            }
        } else {
            let groceries = Some((50.try_into().unwrap(), None)).filter(|it| !self.account.contains(it));
            for payment in life.pending.into_iter().chain(groceries) {
                let world = next.push_mut(self.clone());
                world.account.push(payment);
                world.lives[at].pass(payment, Some(true));
            }
        }
        if self.lives.len() < LIVES {
            for other in [life.clone(), Life::default()] {
                next.push_mut(self.clone()).lives.push(other);
            }
        }
        next
    }
}

#[test]
fn no_month_is_paid_twice_unasked() {
    let mut left = vec![World { month: 0, account: Vec::new(), lives: vec![Life::default()] }];
    let (mut seen, mut most, hasher) = (HashSet::new(), 0, BuildHasherDefault::<DefaultHasher>::new());
    while let Some(world) = left.pop() {
        // Lives are alike, so their order does not matter.
        let lives = BTreeSet::from_iter(world.lives.iter().map(|it| hasher.hash_one(it)));
        if !seen.insert(hasher.hash_one((world.month, &world.account, world.lives.len(), lives))) {
            continue;
        }
        let paid = Vec::from_iter(world.account.iter().filter_map(|it| it.1));
        assert_eq!(paid.len(), BTreeSet::from_iter(&paid).len(), "{:?}", world.account);
        most = most.max(paid.len());
        left.extend((0..world.lives.len()).flat_map(|at| world.steps(at)));
        left.extend((world.month + 1 < MONTHS).then(|| World { month: world.month + 1, ..world }));
    }
    println!("{} states", seen.len());
    assert_eq!(most, MONTHS as usize, "some world must pay every month");
}

#[test]
fn a_life_that_has_missed_only_groceries_pays_unasked() {
    let mut life = Life::default();
    life.pass((50.try_into().unwrap(), None), Some(false));
    life.set_terms(0);
    life.run(Today { month: 0, is_due: true });
    assert_eq!(life.pending, Some((50.try_into().unwrap(), Some(0))));
}

#[test]
fn a_takeover_pauses_an_order_until_its_member_renews_it_and_a_missed_month_is_then_doubtful() {
    let (mut life, later) = (Life::default(), Tenure { generation: 0, takeover: 7 });
    life.set_terms(0);
    let (mut order, today) = (life.order.unwrap(), Today { month: 1, is_due: true });
    let nothing = || Spending { head: Watermark::default(), listed: Vec::new() };
    assert_eq!(order.fall_due(today, later, nothing), []);
    let due = order.clone().renewed(order.terms, None, Some(later)).fall_due(today, later, nothing);
    assert_eq!(Vec::from_iter(due.iter().map(|it| (it.month, it.is_doubtful))), [(0, true), (1, false)]);
}
