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
pub fn name(bytes: &[u8], kind: impl FnOnce() -> String) { if is_on() { KINDS.with_borrow_mut(|it| it.insert(bytes.into(), kind())); } }
pub fn kind(bytes: &[u8]) -> String { KINDS.with_borrow_mut(|it| it.remove(bytes)).unwrap_or("other,,,".into()) }
pub fn read_knob(name: &str, usual: f32) -> f32 { std::env::var(name).map_or(usual, |it| it.parse().unwrap()) }
#[macro_export]
macro_rules! knob {
    ($name:literal) => { $crate::knob!($name, 0.0) != 0.0 };
    ($name:literal, $usual:expr) => {{ static K: $crate::probe::LazyLock<f32> = $crate::probe::LazyLock::new(|| $crate::probe::read_knob($name, $usual)); *K }};
}
