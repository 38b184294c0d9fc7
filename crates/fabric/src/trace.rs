//! Lab only.
#![allow(missing_docs)]
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;
type Table = Vec<(&'static str, Vec<u32>)>;
static ALL: Mutex<Vec<Arc<Mutex<Table>>>> = Mutex::new(Vec::new());
static ON: LazyLock<bool> = LazyLock::new(|| {
    let Ok(dir) = std::env::var("TRACE") else { return false };
    if std::env::args().nth(1).as_deref() != Some("gateway") { return false; }
    std::thread::spawn(move || {
        use std::io::Write;
        let mut file = std::fs::File::create(format!("{dir}/trace-{}", std::process::id())).unwrap();
        loop {
            let ms = || std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
            let next = (ms() / 250 + 1) * 250;
            std::thread::sleep(Duration::from_millis(next - ms().min(next)));
            let side = SIDE.swap((next / 500) % 2 == 1, std::sync::atomic::Ordering::Relaxed) as u8;
            let settled = (next % 500 == 0) as u8;
            let mut sum = BTreeMap::<&str, Vec<u32>>::new();
            for table in ALL.lock().unwrap().iter() {
                let mut fresh: Table = Vec::new();
                for (name, counts) in table.lock().unwrap().iter_mut() { fresh.push((name, counts.clone())); counts.fill(0); }
                for (name, counts) in fresh {
                    sum.entry(name).or_insert(vec![0; 1024]).iter_mut().zip(counts).for_each(|(a, b)| *a += b);
                }
            }
            let cells: Vec<String> = sum.iter().map(|(name, c)| {
                let n: u32 = c.iter().sum();
                let at = |q: f64| { let mut s = 0; c.iter().position(|x| { s += x; s as f64 >= q * n as f64 }).unwrap() * 8 };
                format!("\"{name}\":[{},{},{},{}]", n * 4, at(0.5), at(0.99), at(0.999))
            }).collect();
            writeln!(file, "{{\"side\":[{side},{settled},0,0]{}{}}}", if cells.is_empty() { "" } else { "," }, cells.join(",")).unwrap();
        }
    });
    true
});
thread_local! { static MINE: Arc<Mutex<Table>> = { let t = Arc::<Mutex<Table>>::default(); ALL.lock().unwrap().push(t.clone()); t }; }
pub fn note(name: &'static str, time: Duration) {
    if !*ON { return; }
    MINE.with(|t| {
        let mut t = t.lock().unwrap();
        let i = t.iter().position(|it| std::ptr::eq(it.0, name)).unwrap_or_else(|| { t.push((name, vec![0; 1024])); t.len() - 1 });
        t[i].1[(time.as_micros() as usize / 8).min(1023)] += 1;
    });
}
pub static SIDE: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(true);
pub fn count(name: &'static str) { note(name, Duration::ZERO) }
pub struct Span(pub &'static str, Option<std::time::Instant>);
pub fn span(name: &'static str) -> Span { Span(name, ON.then(std::time::Instant::now)) }
impl Drop for Span { fn drop(&mut self) { if let Some(at) = self.1 { note(self.0, at.elapsed()) } } }
#[macro_export]
macro_rules! knob { ($name:literal, $default:expr) => {{ static V: std::sync::LazyLock<(u64, bool)> = std::sync::LazyLock::new(|| (std::env::var($name).map_or($default, |v| v.parse().unwrap()), std::env::var("TOGGLE").is_ok_and(|it| it.contains($name)))); if V.1 && !$crate::trace::SIDE.load(std::sync::atomic::Ordering::Relaxed) { $default } else { V.0 } }}; }
