mod chip;
mod joining;
mod screens;
mod store;
mod troubles;
mod valley;
