//! Money. The ledger knows nothing of radio: it hands messages to addresses.
//!
//! To follow a payment, read in this order:
//!
//! 1. `wallet/purse.rs`: the payer's handset signs an order for its next number.
//! 2. `wallet/room.rs` and `wallet/clerk.rs`: orders of one ward are gathered into a batch, and sent off.
//! 3. `witness/tour.rs`: the batch collects five votes, each cast by the [`rules`].
//! 4. `wallet/till.rs`: the payee verifies and stores the certificate, and sends a receipt.
//! 5. `wallet/deliveries.rs`: the payer sees the receipt, and shows the payment as completed.
#![no_std]

extern crate alloc;

pub mod audit;
pub mod message;
pub mod papers;
pub mod rules;
mod turn;
pub mod wallet;
mod witness;

pub use turn::{Backoff, Carrier, Effects, Turn};
pub use witness::Witness;
pub use witness::allowance::Allowances;
pub use witness::books::position;
