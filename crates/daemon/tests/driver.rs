//! The driver around a toy machine that signs whatever it is asked to, on a disk that can fail.

use std::path::Path;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use harrow_base::disk::{Disk, Table, Writes};
use harrow_base::duty::Duty;
use harrow_base::radio::{Answer, Band, Command, Frame, Heard, SpreadingFactor, Tuning};
use harrow_base::{RequestId, Start, Time};
use harrow_daemon::driver::{Driver, Handle, Turn};
use harrow_daemon::settings::Settings;
use harrow_daemon::timekeeper::{Reading, Timekeeper};
use harrow_daemon::{Clock, Folder, Keys, MarkMemory, Snapshot, Store};
use harrow_node::{Node, Notice, Output};
use harrow_radio::{Event, Plan, Radio};

use self::deadline::Deadline;

#[path = "nodes/deadline.rs"]
mod deadline;
#[path = "driver/marks.rs"]
mod marks;

const CLOCK: Clock = Clock { start_unix_s: 0, start_reading_s: 0.0, speed: 1.0, slowdown: None };
const PROMISES: Table<u32, ()> = Table::new(0x50);
/// A file that makes the next start on a sound database fail.
const STUMBLE: &str = "stumble";

struct Toy {
    start: Start,
    running_since: Time,
    promises: Vec<(u32, ())>,
    outputs: Vec<Output>,
    duty: Duty,
}

impl Toy {
    fn promise(&mut self, seq: u32) {
        let (mut writes, tuning) = (Writes::default(), Tuning { channel: 0, sf: SpreadingFactor::Sf7 });
        PROMISES.put(&mut writes, &seq, &());
        self.outputs = vec![
            Output::Radio(Command::Send(Frame { tuning, bytes: vec![1], purposes: Vec::new() })),
            Output::Show(Notice::Signed { request: RequestId(0), seq }),
            Output::Save(writes),
        ];
    }
}

impl Node for Toy {
    fn note_running_since(&mut self, since: Time) {
        self.running_since = since;
    }
    fn handle_frame(&mut self, _: Time, _: Heard) -> bool {
        false
    }
    fn handle_answer(&mut self, _: Time, _: Answer) {}
    fn handle_timeout(&mut self, _: Time) {}
    fn poll_output(&mut self, _: Time) -> Option<Output> {
        self.outputs.pop()
    }
    fn poll_timeout(&self) -> Option<Time> {
        None
    }
    fn is_settled(&self) -> bool {
        true
    }
}

/// Reports the disk as a power cut would leave it at the moment that a frame goes out. It is then silent until its timeout.
struct Spy {
    folder: Folder,
    sent: Sender<Snapshot>,
    timeout: Option<Time>,
}

impl Radio for Spy {
    type Signal = ();

    fn handle_signal(&mut self, _: Time, (): ()) {}
    fn handle_command(&mut self, _: Time, _: Command) {
        self.sent.send(Snapshot::take(&self.folder.database()).unwrap()).unwrap();
        self.timeout = Some(Time::ZERO);
    }
    fn handle_timeout(&mut self, _: Time) {
        self.timeout = None;
    }
    fn poll_event(&mut self) -> Option<Event> {
        None
    }
    fn poll_timeout(&self) -> Option<Time> {
        self.timeout
    }
    fn owes_answer(&self) -> bool {
        false
    }
    fn is_answering(&self) -> bool {
        self.timeout.is_none()
    }
}

struct Running {
    handle: Handle<Toy>,
    sent: Receiver<Snapshot>,
    thread: thread::JoinHandle<()>,
}

impl Running {
    fn start(folder: &Folder) -> Self {
        Self::start_with(folder, Reading::now)
    }

    fn start_with(folder: &Folder, read_clocks: impl Fn() -> Reading + Send + 'static) -> Self {
        Self::start_marked(folder, read_clocks, MarkMemory::default())
    }

    fn start_marked(
        folder: &Folder,
        read_clocks: impl Fn() -> Reading + Send + 'static,
        memory: MarkMemory,
    ) -> Self {
        let (folder, (spy, sent), (give, take)) = (folder.clone(), channel(), channel());
        let thread = thread::spawn(move || {
            let (database, stumble) = (folder.database(), folder.path().join(STUMBLE));
            let boot = move |disk: &Disk, start, now| {
                if fs::read(&database).unwrap().starts_with(b"redb") && fs::remove_file(&stumble).is_ok() {
                    return Err(PROMISES.damaged());
                }
                let duty = Duty::new(&Band::EU868, start, now);
                Ok(Toy {
                    start,
                    running_since: now,
                    promises: PROMISES.load(disk)?,
                    outputs: Vec::new(),
                    duty,
                })
            };
            let (driver, handle) =
                Driver::new(folder.clone(), [0; 16], CLOCK, Timekeeper::new(read_clocks), boot, |_| {
                    Ok(Spy { folder, sent: spy, timeout: None })
                })
                .unwrap();
            give.send(handle).unwrap();
            driver.with_mark_in(memory).run().unwrap();
        });
        Self { handle: take.recv().unwrap(), sent, thread }
    }

    async fn promise(&self, seq: u32) {
        self.handle.ask(move |turn| turn.node.promise(seq)).await.unwrap();
    }

    /// How it started, and how many promises it found on its disk.
    async fn stop(self) -> (Start, usize) {
        let found = self.handle.ask(|turn| (turn.node.start, turn.node.promises.len())).await.unwrap();
        drop(self.handle);
        self.thread.join().unwrap();
        found
    }
}

fn new_folder(path: &Path) -> Folder {
    let (charter, plan) = ("charter.bin".into(), Plan::eu868());
    let settings =
        Settings { charter, api_port: 0, mark_memory: None, clock: CLOCK, plan, relay: None, handset: None };
    let folder = Folder::at(path);
    folder.create(&settings, &Keys::default(), Start::Founding).unwrap();
    folder
}

#[tokio::test]
async fn a_promise_and_its_notice_are_on_the_disk_before_the_frame_leaves() {
    let scratch = tempfile::tempdir().unwrap();
    let node = Running::start(&new_folder(scratch.path()));
    node.promise(7).await;

    let store = node.sent.try_recv().unwrap().open().unwrap();
    assert_eq!(PROMISES.load(&store.disk().unwrap()), Ok(vec![(7, ())]));
    let feed: Vec<_> =
        store.notices_after(0, 10).unwrap().into_iter().map(|dated| (dated.number, dated.notice)).collect();
    assert_eq!(feed, [(1, Notice::Signed { request: RequestId(0), seq: 7 })]);
}

#[tokio::test]
async fn the_radios_timeout_is_run_though_a_client_is_always_waiting() {
    let scratch = tempfile::tempdir().unwrap();
    let (node, (open, gate)) = (Running::start(&new_folder(scratch.path())), channel());
    let send = move |turn: Turn<Toy>| gate.recv().map(|()| turn.node.promise(1));
    let look = || node.handle.ask(|turn| turn.is_radio_answering);
    let (_, first, second, _) =
        tokio::join!(biased; node.handle.ask(send), look(), look(), async { open.send(()) });
    assert_eq!([first, second], [Ok(false), Ok(true)]);
}

#[tokio::test]
async fn only_the_very_first_start_is_a_founding_even_after_a_wipe() {
    let scratch = tempfile::tempdir().unwrap();
    let folder = new_folder(scratch.path());
    let node = Running::start(&folder);
    node.promise(1).await;
    assert_eq!(node.stop().await, (Start::Founding, 0));
    assert_eq!(Running::start(&folder).stop().await, (Start::Restart, 1));

    fs::remove_file(folder.database()).unwrap();
    assert_eq!(Running::start(&folder).stop().await, (Start::Restart, 0));
}

#[tokio::test]
async fn a_damaged_database_is_set_aside_and_the_node_starts_empty() {
    let damages: [fn(&mut Vec<u8>); 4] = [
        |bytes| bytes[..8].fill(0x55),
        |bytes| bytes.truncate(bytes.len() / 3),
        |bytes| bytes[4096..].fill(0xff),
        |bytes| {
            let row = [0x50, 0xf8, 0xac, 0xd1, 0x91, 0x01];
            (0..bytes.len() - row.len())
                .for_each(|at| bytes[at + 1] ^= u8::from(bytes[at..].starts_with(&row)));
        },
    ];
    for (number, damage) in damages.into_iter().enumerate() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = new_folder(scratch.path());
        let node = Running::start(&folder);
        node.promise(0x1234_5678).await;
        node.stop().await;
        let mut bytes = fs::read(folder.database()).unwrap();
        damage(&mut bytes);
        fs::write(folder.database(), bytes).unwrap();

        assert_eq!(Running::start(&folder).stop().await, (Start::Restart, 0), "damage {number}");
        let troubles = Running::start(&folder).handle.ask(|turn| turn.troubles()).await.unwrap();
        assert!(troubles.concat().contains("found damage"), "damage {number}");
        let names = fs::read_dir(scratch.path()).unwrap().map(|entry| entry.unwrap().file_name());
        assert_eq!(
            names.filter(|name| name.to_string_lossy().contains("damaged")).count(),
            1,
            "damage {number}"
        );
    }
}

#[tokio::test]
async fn a_sound_database_that_the_machine_cannot_use_is_left_as_it_is() {
    let scratch = tempfile::tempdir().unwrap();
    let (folder, row) = (new_folder(scratch.path()), vec![0x50]);
    Store::open(&folder.database()).unwrap().keep(&Writes([(row.clone(), Some(vec![1]))].into())).unwrap();
    let halted = Running::start(&folder).handle.ask(|_| ()).await.unwrap_err();
    assert!(halted.0.contains("is sound and is left as it is"), "{halted}");
    assert!(Snapshot::take(&folder.database()).unwrap().open().unwrap().disk().unwrap().contains_key(&row));
}

/// A node on clocks that the test winds.
struct Wound {
    node: Running,
    clocks: Arc<Mutex<Reading>>,
    _scratch: tempfile::TempDir,
}

impl Wound {
    async fn start() -> Self {
        let reading = Reading { monotonic: Instant::now(), unix: Duration::from_secs(1000) };
        let (scratch, clocks) = (tempfile::tempdir().unwrap(), Arc::new(Mutex::new(reading)));
        let shared = clocks.clone();
        let node = Running::start_with(&new_folder(scratch.path()), move || *shared.lock().unwrap());
        node.promise(1).await;
        Self { node, clocks, _scratch: scratch }
    }

    /// So many seconds pass, and the system clock then reads `unix_s`.
    fn wind(&self, seconds: u64, unix_s: u64) {
        let mut reading = self.clocks.lock().unwrap();
        reading.monotonic += Duration::from_secs(seconds);
        reading.unix = Duration::from_secs(unix_s);
    }

    /// The node's time after such a winding.
    async fn after(&self, seconds: u64, unix_s: u64) -> u64 {
        self.wind(seconds, unix_s);
        self.node.handle.ask(|turn| turn.now.as_secs()).await.unwrap()
    }
}

const YEAR_S: u64 = 365 * 86_400;

#[tokio::test]
async fn a_glitch_of_the_system_clock_is_not_believed() {
    let wound = Wound::start().await;
    assert_eq!(wound.after(10, 1010 + YEAR_S).await, 1010);
    assert_eq!(wound.after(10, 1020).await, 1020);
    assert_eq!(wound.after(60, 5).await, 1080);
    assert_eq!(wound.after(10, 1090).await, 1090);
    assert_eq!(wound.node.stop().await.0, Start::Founding);
}

#[tokio::test]
async fn a_small_step_of_the_system_clock_is_followed_and_time_never_goes_back() {
    let wound = Wound::start().await;
    assert_eq!(wound.after(0, 1002).await, 1002);
    assert_eq!(wound.after(0, 1000).await, 1002);
    assert_eq!(wound.after(2, 1002).await, 1003);
    assert_eq!(wound.after(10, 1012).await, 1012);
}

#[tokio::test]
async fn a_node_restarts_to_follow_a_lasting_step_either_way() {
    for unix_s in [1000 + YEAR_S, 100] {
        let wound = Wound::start().await;
        assert_eq!(wound.after(0, unix_s).await, 1000);
        wound.wind(60, unix_s + 60);
        let deadline = Deadline::start();
        while wound.node.handle.ask(|turn| turn.node.start).await != Ok(Start::Restart) {
            deadline.pause().await;
        }
        assert_eq!(wound.after(0, unix_s + 60).await, unix_s + 60);
        assert_eq!(wound.node.stop().await, (Start::Restart, 1));
    }
}

#[tokio::test]
async fn a_machine_that_is_built_afresh_is_told_for_how_long_its_disk_has_forgotten_nothing() {
    let wound = Wound::start().await;
    let handle = &wound.node.handle;
    let running_s = async || handle.ask(|turn| turn.now.since(turn.node.running_since).as_secs()).await;
    wound.after(600, 1600).await;
    let old = handle.restart_after(|_, folder| Snapshot::take(&folder.database()).unwrap()).await.unwrap();
    assert_eq!(running_s().await, Ok(600));

    wound.after(0, YEAR_S).await;
    wound.wind(60, YEAR_S + 60);
    let deadline = Deadline::start();
    while handle.ask(|turn| turn.now.as_secs()).await != Ok(YEAR_S + 60) {
        deadline.pause().await;
    }
    assert_eq!(running_s().await, Ok(660));

    wound.node.promise(2).await;
    let put_back = |database: &Path, old: Snapshot| {
        fs::remove_file(database).unwrap();
        fs::write(database, old.0).unwrap();
    };
    handle.restart_after(move |_, folder| put_back(&folder.database(), old)).await.unwrap();
    assert_eq!(running_s().await, Ok(0));
}

/// The feed is whole, and the promise is gone. A client that repeats a payment must be told that it may be forgotten.
#[tokio::test]
async fn a_repair_under_a_running_node_counts_as_a_new_start() {
    let wound = Wound::start().await;
    let look = async || loop {
        match wound.node.handle.ask(|turn| (turn.start, turn.node.promises.len())).await {
            Ok(seen) => break seen,
            Err(_) => wound.wind(10, 1010),
        }
    };
    let damage = |_: &Store, folder: &Folder| {
        let mut bytes = Snapshot::take(&folder.database()).unwrap().0;
        bytes[0] ^= 1;
        fs::remove_file(folder.database()).unwrap();
        fs::write(folder.database(), bytes).unwrap();
    };
    // The second leaves the same notice of loss as the first. After the third, the node starts only at its second try.
    for stumbles in [false, false, true] {
        wound.node.promise(1).await;
        if stumbles {
            let stumble = |turn: Turn<Toy>| fs::write(turn.folder.path().join(STUMBLE), []).unwrap();
            wound.node.handle.ask(stumble).await.unwrap();
        }
        let (before, _) = look().await;
        let restarted = wound.node.handle.restart_after(damage).await;
        assert!(stumbles || restarted.is_ok());
        let (after, promises) = look().await;
        assert!(promises == 0 && after != before, "it claims to have forgotten nothing");
    }
}

/// What a radio that sends whenever it may has sent in its busiest true hour of three. At each true second, the
/// system clock is ahead by `ahead_s` of it.
async fn busiest_hour(ahead_s: fn(u64) -> u64) -> Duration {
    const FRAME: Duration = Duration::from_millis(300);
    let (wound, mut sent_at_s) = (Wound::start().await, Vec::new());
    for second in 1..3 * 3600 {
        wound.wind(1, 1000 + second + ahead_s(second));
        let has_sent = wound.node.handle.ask(|turn| {
            let may_send = turn.node.duty.headroom(turn.now) >= FRAME;
            may_send.then(|| turn.node.duty.spend(turn.now, FRAME)).is_some()
        });
        sent_at_s.extend((has_sent.await == Ok(true)).then_some(second));
    }
    let in_hour_from =
        |&first: &u64| sent_at_s.iter().filter(|at| (first..first + 3600).contains(at)).count();
    FRAME * sent_at_s.iter().map(in_hour_from).max().unwrap() as u32
}

#[tokio::test]
async fn no_hour_holds_more_than_the_duty_budget_however_the_clock_is_set_forward() {
    let settings: [fn(u64) -> u64; 3] = [|_| 0, |second| second / 5400 * 3600, |second| second];
    for (number, ahead_s) in settings.into_iter().enumerate() {
        let sent = busiest_hour(ahead_s).await;
        assert!(sent <= Duration::from_secs(36), "setting {number}: {sent:?} in one hour");
    }
}

#[test]
fn a_machine_that_wakes_before_the_founding_counts_from_there() {
    use harrow_daemon::timekeeper::from_epoch_if_lost;

    let (clock, booted) = (Clock { start_unix_s: 1_800_000_000, ..CLOCK }, std::time::Instant::now());
    let up = std::cell::Cell::new(Duration::ZERO);
    let read = from_epoch_if_lost(clock, || Reading { monotonic: booted + up.get(), unix: up.get() });
    up.set(Duration::from_secs(90));
    assert_eq!(clock.at(read().unix), Time::from_secs(90));
}
