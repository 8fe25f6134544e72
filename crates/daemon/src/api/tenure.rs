//! A handset that another has replaced, and the way to take the account back.

use axum::http::StatusCode;
use harrow_charter::MemberId;
use harrow_node::{Handset, Trouble};

use super::Problem;

pub(super) fn has_stood_down(handset: &Handset, member: MemberId) -> bool {
    handset.stood_down().any(|it| it == member)
}

/// For what only the handset that holds the account may do.
pub(super) fn check_holds(handset: &Handset, member: MemberId) -> Result<(), Problem> {
    if has_stood_down(handset, member) {
        let name = handset.charter().member(member).name.into();
        return Err(Problem(StatusCode::CONFLICT, Trouble::StoodDown { name }.to_string()));
    }
    Ok(())
}
