//! One ward's payments to one member: the certificates held, and the bounds that statements set on the rest.

use harrow_base::{Duration, Time};
use harrow_ledger::wallet::Takings;
use rand::Rng;

use super::detours::Detours;
use super::lease::Lease;
use super::open_votes::OpenVotes;
use crate::papers::{Marks, Scope, Stamp, Statement};
use crate::turn::Turn;

/// What the till knows of one ward's payments to the member.
pub struct Drawer {
    pub held: Takings,
    /// When old takings were last archived.
    pub tidied_at: Option<Time>,
    pub statement: Option<Statement>,
    /// It came with a backup, so it says nothing of what was paid after that was made.
    pub is_statement_restored: bool,
    /// The most that can have been forgotten. `None` until a statement has come since the start.
    pub ceiling: Option<i128>,
    /// Five witnesses have said that nothing more was forgotten. It stands in for a ceiling while there is no question.
    pub seems_current: bool,
    pub question: Option<Question>,
    /// Statements that have come in a row without ending the doubt.
    pub inexact: u32,
    pub answered_at: Time,
    pub lease: Lease,
    /// How many questions have been sent since the start.
    pub asks: usize,
    pub open_votes: OpenVotes,
    pub detours: Detours,
    /// What the next question names. Only the member's own ward is given any.
    pub sought: Marks,
}

#[derive(Default)]
pub struct Question {
    pub challenge: u32,
    /// What was held when it was first asked.
    pub held: Option<i128>,
    /// And the marks that it named then. An answer without them is no answer, or the first witness could leave them out.
    pub sought: Marks,
    /// A lease runs from then.
    pub asked_at: Time,
    /// The earliest stamp of any certificate that has come since.
    pub disturbed: Option<Stamp>,
    pub due: Time,
    pub tries: u32,
    pub put_offs: u32,
    pub is_urgent: bool,
    /// It is a scrub's, and nothing has given cause for it or gone amiss with it.
    pub is_routine: bool,
}

impl Drawer {
    pub fn new(held: Takings, ceiling: Option<i128>) -> Self {
        Self {
            held,
            tidied_at: None,
            statement: None,
            is_statement_restored: false,
            ceiling,
            seems_current: false,
            question: None,
            inexact: 0,
            answered_at: Time::ZERO,
            lease: Lease::default(),
            asks: 0,
            open_votes: OpenVotes::default(),
            detours: Detours::default(),
            sought: Marks::default(),
        }
    }

    /// What a statement adds to the certificates held. Those stamped after it are surely not counted in it.
    pub fn forgotten(&self, statement: Option<&Statement>) -> i128 {
        statement
            .map_or(0, |it| (it.figures.least - self.held.sum(|held| held.stamp <= it.figures.until)).max(0))
    }

    /// Whether a statement has come since any restore, and left no room for a payment that is neither counted nor held.
    pub fn is_statement_whole(&self) -> bool {
        self.statement.as_ref().is_some_and(|it| {
            let known = it.figures.least.max(self.held.sum(|held| held.stamp <= it.figures.until));
            !self.is_statement_restored && it.scope() != Scope::Certificates && it.figures.most <= known
        })
    }

    pub fn at_least(&self) -> i128 {
        self.held.sum(|_| true) + self.forgotten(self.statement.as_ref())
    }

    pub fn at_most(&self) -> Option<i128> {
        let by_hearsay = (self.seems_current && self.question.is_none()).then_some(0);
        by_hearsay.or(self.ceiling).map(|ceiling| self.held_with(ceiling))
    }

    /// What is held and so much more. A later statement may have shown more still: payments whose certificates never
    /// came were never forgotten.
    pub fn held_with(&self, unseen: i128) -> i128 {
        (self.held.sum(|_| true) + unseen).max(self.at_least())
    }

    /// The most that the ward has paid and the till does not hold, if that is known.
    pub fn unseen(&self) -> Option<i128> {
        self.at_most().map(|at_most| at_most - self.held.sum(|_| true))
    }

    pub fn is_certain(&self) -> bool {
        self.question.as_ref().is_none_or(|it| it.is_routine)
    }

    pub fn forget_ceiling(&mut self) {
        (self.ceiling, self.seems_current, self.question) = (None, false, None);
        (self.open_votes, self.detours) = Default::default();
    }

    pub fn doubt(&mut self, turn: &mut Turn, wait: Duration) -> &mut Question {
        let question = self.question.get_or_insert_with(|| Question {
            challenge: Scope::Votes.put_in(turn.dice.random()),
            due: turn.after_about(wait),
            ..Question::default()
        });
        question.is_routine = false;
        question
    }
}
