//! Money.
#![no_std]
