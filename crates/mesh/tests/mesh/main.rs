mod by_hand;
mod duty;
mod echo;
mod faults;
mod market;
mod stories;
mod valley;
mod wire;
