mod chip;
mod joining;
mod ordeal;
mod routine;
mod screens;
mod store;
mod troubles;
mod valley;
