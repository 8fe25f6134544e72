//! Every order in which the lives of one account can set up, renew, run, copy and lose one standing order, for three months.
//!
//! The account is a list, and a life that is left alone is an old backup. Two things are taken from the other models: a
//! life pays only at the head, and a pending request is held when its life passes a payment to the same payee or a number
//! that it cannot see. Nothing is taken from the pause after a takeover, and the member never lets a doubtful instalment go.
//!
//! One search hides any order from any life, and takes nothing from marks, so the watermark alone must keep the rule. In the
//! other the date goes back and each life has its own sum, and the witnesses show every order.

use std::collections::{BTreeSet, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use harrow_base::Time;
use harrow_charter::{Amount, MemberId, Tenure};
use harrow_ledger::papers::{Deed, Mark, Order};
use harrow_ledger::wallet::Novelty;
use harrow_ledger::wallet::standing::{
    Consent, Month, Reading, Spending, Spent, StandingOrder, StandingTerms, Today, Watermark,
};

const LANDLORD: MemberId = MemberId(1);
const GROCER: MemberId = MemberId(2);
const MONTHS: Month = 3;
const LIVES: usize = 2;

/// Rent is for a month and has a mark, and groceries are not.
type Payment = (Amount, Option<(Month, u32)>);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Fault {
    LostHistory,
    FalseDate { is_put_right: bool },
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Life {
    /// These are all on its disk.
    head: Watermark,
    listed: Vec<Spent>,
    order: Option<StandingOrder>,
    keyed: BTreeSet<Month>,
    pending: Option<Payment>,
    /// Another life's rent, where marks are looked at.
    past: Vec<Order>,
    rise: u64,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    fault: Fault,
    month: Month,
    account: Vec<Payment>,
    lives: Vec<Life>,
}

fn agreed(month: Month, is_due: bool) -> Today {
    Today::agreed(Reading { month, is_due }, Reading { month, is_due }).unwrap()
}

impl Life {
    fn set_terms(&mut self, month: Month) {
        let (payer, note, amount) = (MemberId(0), "rent".into(), (50 + self.rise).try_into().unwrap());
        let terms = StandingTerms {
            payer,
            payee: LANDLORD,
            note,
            amount,
            day: None,
            last_month: None,
            set_on: Time::ZERO,
        };
        let consent = Consent::In(Tenure::default());
        self.order = Some(match self.order.take() {
            Some(order) => order.renewed(terms, Some(month), consent),
            None => StandingOrder::new(terms, month, consent),
        });
    }

    fn run(&mut self, today: Today) {
        let spending = || Spending { head: self.head, listed: self.listed.clone() };
        for due in self.order.iter_mut().flat_map(|it| it.fall_due(today, Tenure::default(), spending)) {
            let (request, purchase) = (due.request, &due.purchase);
            let is_its_own =
                |it| purchase.was_tried_by(request, it) || purchase.was_changed_since(request, it);
            if self.keyed.insert(due.month) && !due.is_doubtful && !self.past.iter().any(is_its_own) {
                let mark = purchase.mark(request, Novelty::MayHaveChanged);
                self.pending = Some((purchase.amount, Some((due.month, mark))));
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
        let is_history_lost = self.fault == Fault::LostHistory;
        next.push_mut(self.clone()).lives[at].set_terms(month);
        for is_due in [false, true] {
            next.push_mut(self.clone()).lives[at].run(agreed(month, is_due));
        }
        if let Some(&payment) = self.account.get(life.head.next as usize) {
            let life = &mut next.push_mut(self.clone()).lives[at];
            if let (amount, Some((_, mark))) = payment
                && !is_history_lost
            {
                let order = Order::plain(MemberId(0), life.head.next, Deed::Pay { payee: LANDLORD, amount });
                life.past.push(Order { mark: Some(Mark::new(mark)), ..order });
            }
            life.pass(payment, Some(false));
            if is_history_lost {
                next.push_mut(self.clone()).lives[at].pass(payment, None);
            }
        } else {
            let groceries = Some((50.try_into().unwrap(), None))
                .filter(|it| is_history_lost && !self.account.contains(it));
            for payment in life.pending.into_iter().chain(groceries) {
                let world = next.push_mut(self.clone());
                world.account.push(payment);
                world.lives[at].pass(payment, Some(true));
            }
        }
        if self.lives.len() < LIVES {
            for other in [life.clone(), Life::default()] {
                next.push_mut(self.clone()).lives.push(Life { rise: (!is_history_lost).into(), ..other });
            }
        }
        next
    }
}

#[test]
fn no_month_is_paid_twice_unasked() {
    search(Fault::LostHistory);
}

#[test]
fn nor_if_the_date_was_ahead_and_the_sum_has_changed() {
    search(Fault::FalseDate { is_put_right: false });
}

fn search(fault: Fault) {
    let mut left = vec![World { fault, month: 0, account: Vec::new(), lives: vec![Life::default()] }];
    let (mut seen, mut most, hasher) = (HashSet::new(), 0, BuildHasherDefault::<DefaultHasher>::new());
    while let Some(world) = left.pop() {
        // Lives are alike, so their order does not matter.
        let lives = BTreeSet::from_iter(world.lives.iter().map(|it| hasher.hash_one(it)));
        if !seen.insert(hasher.hash_one((world.fault, world.month, &world.account, world.lives.len(), lives)))
        {
            continue;
        }
        let paid = Vec::from_iter(world.account.iter().filter_map(|it| Some(it.1?.0)));
        assert_eq!(paid.len(), BTreeSet::from_iter(&paid).len(), "{:?}", world.account);
        most = most.max(paid.len());
        left.extend((0..world.lives.len()).flat_map(|at| world.steps(at)));
        if world.fault == (Fault::FalseDate { is_put_right: false }) {
            let fault = Fault::FalseDate { is_put_right: true };
            left.extend((0..world.month).map(|month| World { fault, month, ..world.clone() }));
        }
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
    life.run(agreed(0, true));
    assert_eq!(life.pending.map(|(sum, rent)| (sum.hundredths(), rent.unwrap().0)), Some((50, 0)));
}

#[test]
fn a_takeover_pauses_an_order_until_its_member_renews_it_and_a_missed_month_is_then_doubtful() {
    let (mut life, later) = (Life::default(), Tenure { generation: 0, takeover: 7 });
    life.set_terms(0);
    let (mut order, today) = (life.order.unwrap(), agreed(1, true));
    let nothing = || Spending { head: Watermark::default(), listed: Vec::new() };
    assert_eq!(order.fall_due(today, later, nothing), []);
    let due = order.clone().renewed(order.terms, None, Consent::In(later)).fall_due(today, later, nothing);
    assert_eq!(Vec::from_iter(due.iter().map(|it| (it.month, it.is_doubtful))), [(0, true), (1, false)]);
}

#[test]
fn a_consent_given_during_a_takeover_holds_in_that_run_and_that_takeover_alone() {
    use harrow_charter::Tenancy::{Holds, StoodDown, TakingOver};

    let (mut life, [run, other]) = (Life::default(), [1, 2].map(Time::from_secs));
    life.set_terms(0);
    let terms = life.order.unwrap().terms;
    let [first, second] = [7, 9].map(|takeover| Holds(Tenure { generation: 0, takeover }));
    let is_paused_after = |looks: &[_]| {
        let mut order = StandingOrder::new(terms.clone(), 0, Consent::now(TakingOver, run));
        looks.iter().for_each(|&(tenancy, run)| order.review(tenancy, run));
        looks.last().is_some_and(|&(tenancy, run)| order.is_paused(tenancy, run))
    };
    assert!(!is_paused_after(&[(TakingOver, run), (first, run), (first, other)]));
    assert!(is_paused_after(&[(first, other)]));
    assert!(is_paused_after(&[(first, run), (second, run)]));
    assert!(is_paused_after(&[(StoodDown, run), (TakingOver, run), (second, run)]));
}

#[test]
fn readings_that_differ_give_no_date() {
    let due = Reading { month: 3, is_due: true };
    for other in [Reading { month: 0, ..due }, Reading { is_due: false, ..due }] {
        assert!(Today::agreed(due, other).is_none() && Today::agreed(other, due).is_none());
    }
}

#[test]
fn terms_that_begin_in_a_later_month_leave_the_months_before_as_they_were() {
    let paid_after = |last_month, changes: &[(u64, Option<Month>)]| {
        let mut life = Life::default();
        life.set_terms(0);
        let (mut order, consent) = (life.order.unwrap(), Consent::In(Tenure::default()));
        order.terms.last_month = last_month;
        for &(sum, first_month) in changes {
            let terms =
                StandingTerms { amount: sum.try_into().unwrap(), last_month: None, ..order.terms.clone() };
            order = order.renewed(terms, first_month, consent).kept(consent);
        }
        let nothing = || Spending { head: Watermark::default(), listed: Vec::new() };
        let due = (0..5).flat_map(|month| order.fall_due(agreed(month, true), Tenure::default(), nothing));
        Vec::from_iter(due.map(|it| it.purchase.amount.hundredths()))
    };
    assert_eq!(paid_after(None, &[(60, Some(2))]), [50, 50, 60, 60, 60]);
    assert_eq!(paid_after(None, &[(60, Some(2)), (70, Some(4))]), [50, 50, 60, 60, 70]);
    assert_eq!(paid_after(None, &[(60, Some(3)), (70, Some(1))]), [50, 70, 70, 70, 70]);
    assert_eq!(paid_after(None, &[(60, Some(3)), (70, None)]), [50, 50, 50, 70, 70]);
    assert_eq!(paid_after(Some(0), &[(60, Some(3)), (70, None)]), [50, 70, 70]);
    assert_eq!(paid_after(Some(0), &[(60, Some(3))]), [50, 60, 60]);
}

#[test]
fn new_terms_for_a_later_month_pay_none_of_a_paused_orders_months() {
    let mut life = Life::default();
    life.set_terms(0);
    let paused = life.order.unwrap().kept(Consent::Lacking);
    assert_eq!(
        paused.clone().renewed(paused.terms, Some(3), Consent::In(Tenure::default())).next_month(),
        Some(3)
    );
}
