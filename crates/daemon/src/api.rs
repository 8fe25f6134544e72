//! The local HTTP API, as `docs/api.md` describes it.
//!
//! To add to it, give [`handset`] or [`relay`] a route whose handler calls [`Handle::ask`], put its JSON
//! in [`forms`], and fail with a [`Problem`].

pub mod forms;
mod guard;
pub mod handset;
mod problem;
pub mod relay;

use std::sync::Arc;

use axum::Json;
pub use guard::guarded;
use harrow_charter::{Charter, MemberId};
use harrow_node::{Handset, Node};
pub use problem::Problem;

use crate::driver::Handle;

type Reply<T> = Result<Json<T>, Problem>;

/// What a handset's handlers share.
pub struct Household {
    pub handle: Handle<Handset>,
    pub charter: Arc<Charter>,
    /// Those whose keys are on this handset.
    pub members: Vec<MemberId>,
}

impl Household {
    /// The member whom the request's `field` names.
    fn anyone(&self, field: &str, name: &str) -> Result<MemberId, Problem> {
        let found = self.charter.members.iter().position(|member| member.name == name);
        found.map(MemberId::at).ok_or_else(|| {
            Problem::invalid(format!(
                "{field}: no member is called {name:?}: check the spelling in the directory"
            ))
        })
    }

    /// The member of this handset whom `field` names. A handset with one member needs no name.
    fn own(&self, field: &str, name: Option<&str>) -> Result<MemberId, Problem> {
        let named = name.map(|name| self.anyone(field, name)).transpose()?;
        match (named, self.members.as_slice()) {
            (Some(member), members) if members.contains(&member) => Ok(member),
            (None, &[only]) => Ok(only),
            (_, members) => {
                let names: Vec<_> =
                    members.iter().map(|&own| self.charter.member(own).name.as_str()).collect();
                Err(Problem::invalid(format!(
                    "{field}: name a member of this handset: {}",
                    names.join(" or ")
                )))
            }
        }
    }
}

async fn status<N: Node>(handle: &Handle<N>) -> Reply<forms::Status> {
    let status = handle.ask(|turn| forms::Status {
        now_s: turn.now.as_secs_f64(),
        settled: turn.node.is_settled(),
        radio_answering: turn.is_radio_answering,
        lag: turn.lag,
    });
    Ok(Json(status.await?))
}
