mod by_hand;
mod duty;
mod faults;
mod stories;
mod valley;
mod wire;
