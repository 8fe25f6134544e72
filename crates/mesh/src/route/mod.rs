//! To whom a piece goes next. Routes come from the survey and from what is overheard. Nothing is
//! advertised.

mod anypath;
mod choice;
pub mod cost;
mod neighbours;
mod porters;
mod slope;
mod whereabouts;

pub use choice::{PORTER_PRICE, Route, Sender};
pub use neighbours::Neighbours;
pub use porters::{PORTERS_MAX, SHIFT};
pub use slope::height_of;
pub use whereabouts::Whereabouts;
