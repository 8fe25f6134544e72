//! Probes for tracing a simulated day. They write tables into the folder that `PROBE` names.
extern crate std;
use core::sync::atomic::{AtomicU64, Ordering::Relaxed};
pub use std::format;
use std::{cell::RefCell, collections::HashMap, fs::File, io::{BufWriter, Write}, string::String, vec::Vec};

pub static NOW: AtomicU64 = AtomicU64::new(0);
pub static FRAME: AtomicU64 = AtomicU64::new(0);
pub use std::sync::LazyLock;
static DIR: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("PROBE").ok());
std::thread_local! {
    static FILES: RefCell<HashMap<&'static str, BufWriter<File>>> = RefCell::default();
    static KINDS: RefCell<HashMap<Vec<u8>, String>> = RefCell::default();
}
pub fn is_on() -> bool { DIR.is_some() }
pub fn log(table: &'static str, row: core::fmt::Arguments) {
    let Some(dir) = &*DIR else { return };
    FILES.with_borrow_mut(|files| {
        let file = files.entry(table).or_insert_with(|| BufWriter::new(File::create(format!("{dir}/{table}.csv")).unwrap()));
        writeln!(file, "{:.1},{row}", NOW.load(Relaxed) as f64 / 1e6).unwrap();
    });
}
pub fn flush() { FILES.with_borrow_mut(|files| files.values_mut().for_each(|it| it.flush().unwrap())); }
std::thread_local! { static CURRENT: RefCell<String> = RefCell::default(); }
pub fn current(kind: String) { CURRENT.set(kind) }
pub fn name(bytes: &[u8]) { if is_on() { let k = CURRENT.with_borrow(|it| it.clone()); if !k.is_empty() { KINDS.with_borrow_mut(|it| it.insert(bytes.into(), k)); } } }
pub fn kind(bytes: &[u8]) -> Option<String> { KINDS.with_borrow(|it| it.get(bytes).cloned()) }
pub fn read_knob(name: &str, usual: f32) -> f32 { std::env::var(name).map_or(usual, |it| it.parse().unwrap()) }
#[macro_export]
macro_rules! knob {
    ($name:literal) => { $crate::knob!($name, 0.0) != 0.0 };
    ($name:literal, $usual:expr) => {{ static K: $crate::probe::LazyLock<f32> = $crate::probe::LazyLock::new(|| $crate::probe::read_knob($name, $usual)); *K }};
}
