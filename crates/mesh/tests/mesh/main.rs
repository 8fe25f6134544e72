mod duty;
mod faults;
mod porters;
mod stories;
mod valley;
mod wire;
