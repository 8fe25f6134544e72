//! Temporary instruments for tuning. Every line that uses them ends in a `PROBE` comment, or calls `knob`.
#![allow(clippy::all, clippy::pedantic, missing_docs)]
pub extern crate std;
use alloc::collections::BTreeMap;
use core::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
static KNOBS: [AtomicU32; 256] = [const { AtomicU32::new(u32::MAX) }; 256];
pub static NOW: AtomicU64 = AtomicU64::new(0);
pub static TRACE: AtomicBool = AtomicBool::new(false);
static IS_COUNTING: AtomicBool = AtomicBool::new(false);
static COUNTS: std::sync::Mutex<BTreeMap<(&'static str, u32), (u64, f64)>> = std::sync::Mutex::new(BTreeMap::new());
pub fn knob(index: usize, default: f32) -> f32 {
    match KNOBS[index].load(Relaxed) {
        u32::MAX => default,
        bits => f32::from_bits(bits),
    }
}
pub fn count(name: &'static str, sub: u32, value: f64) {
    if IS_COUNTING.load(Relaxed) {
        let mut counts = COUNTS.lock().unwrap();
        let entry = counts.entry((name, sub)).or_default();
        *entry = (entry.0 + 1, entry.1 + value);
    }
}
pub fn start() {
    for (k, v) in std::env::var("K").unwrap_or_default().split(',').filter_map(|it| it.split_once('=')) {
        KNOBS[k.parse::<usize>().unwrap()].store(v.parse::<f32>().unwrap().to_bits(), Relaxed);
    }
    IS_COUNTING.store(std::env::var("COUNTS").is_ok(), Relaxed);
}
pub fn stride(now_s: u64) {
    if now_s % 3600 == 0 && std::env::var("PACE").is_ok() { std::eprintln!("pace {} h at {}", now_s / 3600, std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() % 100_000); }
    if let Ok(span) = std::env::var("TRACE") {
        let (a, b) = span.split_once('-').unwrap();
        TRACE.store((a.parse().unwrap()..b.parse().unwrap()).contains(&now_s), Relaxed);
    }
    if std::env::var("RESET").is_ok_and(|it| now_s <= it.parse().unwrap()) {
        COUNTS.lock().unwrap().clear();
    }
}
pub fn finish() {
    for ((name, sub), (n, sum)) in COUNTS.lock().unwrap().iter() {
        std::println!("# {name} {sub}: {n} sum {sum:.0} mean {:.2}", sum / *n as f64);
    }
}
#[macro_export]
macro_rules! trace {
    ($($arg:tt)*) => { if $crate::probe::TRACE.load(core::sync::atomic::Ordering::Relaxed) { $crate::probe::std::print!("{:.2} ", $crate::probe::NOW.load(core::sync::atomic::Ordering::Relaxed) as f64 / 1e6); $crate::probe::std::println!($($arg)*) } };
}
static LABELS: std::sync::Mutex<BTreeMap<alloc::vec::Vec<u8>, &'static str>> = std::sync::Mutex::new(BTreeMap::new());
pub static CAUSE: std::sync::Mutex<&'static str> = std::sync::Mutex::new("");
pub fn is_on() -> bool { knob(100, 0.0) > 0.0 }
pub fn label(bytes: &[u8], label: impl FnOnce(&str) -> alloc::string::String) {
    if !is_on() { return; }
    let label: &'static str = label(*CAUSE.lock().unwrap()).leak();
    let mut labels = LABELS.lock().unwrap();
    for count in 1..=bytes.len().div_ceil(150) {
        bytes.chunks(bytes.len().div_ceil(count)).for_each(|part| _ = labels.insert(part.into(), label));
    }
}
pub fn label_of(payload: &[u8]) -> &'static str { if is_on() { LABELS.lock().unwrap().get(payload).copied().unwrap_or("L other") } else { "" } }
