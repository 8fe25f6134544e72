mod chip;
mod joining;
mod routine;
mod screens;
mod store;
mod troubles;
mod valley;
