mod bench;
mod outside_figures;
mod reception;
mod sending;
