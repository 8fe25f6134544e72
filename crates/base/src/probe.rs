extern crate std;
pub use std::format;
use std::{collections::HashMap, fs::File, io::{BufWriter, Write}, string::String, vec::Vec, sync::Mutex};
pub use std::sync::LazyLock;
static OUT: LazyLock<Option<Mutex<BufWriter<File>>>> = LazyLock::new(|| std::env::var("PROBE").ok().map(|p| Mutex::new(BufWriter::new(File::create(p).unwrap()))));
static KINDS: LazyLock<Mutex<HashMap<Vec<u8>, String>>> = LazyLock::new(Default::default);
pub fn is_on() -> bool { OUT.is_some() }
pub fn log(row: core::fmt::Arguments) { if let Some(o) = &*OUT { writeln!(o.lock().unwrap(), "{row}").unwrap(); } }
pub fn flush() { if let Some(o) = &*OUT { o.lock().unwrap().flush().unwrap(); } }
std::thread_local! { static CURRENT: core::cell::RefCell<String> = Default::default(); }
pub fn current(kind: String) { CURRENT.set(kind) }
pub fn name(bytes: &[u8]) { if is_on() { let k = CURRENT.with_borrow(|it| it.clone()); if !k.is_empty() { call(bytes, k) } } }
pub fn call(bytes: &[u8], k: String) { KINDS.lock().unwrap().insert(bytes.into(), k); }
pub fn kind(bytes: &[u8]) -> Option<String> { KINDS.lock().unwrap().get(bytes).cloned() }
pub fn read_knob(name: &str, usual: f32) -> f32 { std::env::var(name).map_or(usual, |it| it.parse().unwrap()) }
#[macro_export]
macro_rules! knob {
    ($name:literal) => { $crate::knob!($name, 0.0) != 0.0 };
    ($name:literal, $usual:expr) => {{ static K: core::sync::atomic::AtomicU64 = core::sync::atomic::AtomicU64::new(0); $crate::probe::cached(&K, $name, $usual) }};
}
use core::sync::atomic::{AtomicU64, Ordering::Relaxed};
static EPOCH: AtomicU64 = AtomicU64::new(1);
#[inline] pub fn cached(k: &AtomicU64, name: &str, usual: f32) -> f32 { let (e, mut v) = (EPOCH.load(Relaxed), k.load(Relaxed)); if v >> 32 != e { v = e << 32 | u64::from(read_knob(name, usual).to_bits()); k.store(v, Relaxed); } f32::from_bits(v as u32) }
pub fn renew(file: &str) { EPOCH.fetch_add(1, Relaxed); if let Some(o) = &*OUT { *o.lock().unwrap() = BufWriter::new(File::create(file).unwrap()); } }
