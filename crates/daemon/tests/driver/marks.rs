//! The mark, in files that stand for a clock's RAM and for a folder in memory.

use std::fs;
use std::path::PathBuf;

use harrow_base::Start;
use harrow_daemon::timekeeper::Reading;
use harrow_daemon::{Folder, MarkMemory};

use super::{Running, new_folder};

struct Board {
    folder: Folder,
    device: Option<PathBuf>,
    volatile: PathBuf,
    _scratch: tempfile::TempDir,
}

impl Board {
    /// It has run once, and made one promise.
    async fn new(has_device: bool) -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let (device, volatile) = (scratch.path().join("nvmem"), scratch.path().join("run"));
        fs::write(&device, [0xa5; 64]).unwrap();
        fs::create_dir(&volatile).unwrap();
        let folder = new_folder(&scratch.path().join("node"));
        let board = Self { folder, device: has_device.then_some(device), volatile, _scratch: scratch };
        board.run(1).await;
        board
    }

    fn start(&self) -> Running {
        let memory = MarkMemory::new(self.folder.path(), self.device.as_deref(), Some(&self.volatile));
        Running::start_marked(&self.folder, Reading::now, memory.unwrap())
    }

    async fn run(&self, promise: u32) -> Start {
        let node = self.start();
        node.promise(promise).await;
        node.stop().await.0
    }

    fn cut_power(&self) {
        fs::remove_dir_all(&self.volatile).and_then(|()| fs::create_dir(&self.volatile)).unwrap();
    }

    /// What it returns puts the card back as it is now. The file that counts commits keeps its time of birth, as in an image.
    fn image(&self) -> impl FnOnce() {
        let counter = || {
            let mut files = fs::read_dir(self.folder.path()).unwrap().map(|it| it.unwrap().path());
            files.find(|it| it.file_name().unwrap().to_string_lossy().starts_with("commit-")).unwrap()
        };
        let (database, name) = (fs::read(self.folder.database()).unwrap(), counter());
        move || {
            fs::write(self.folder.database(), database).unwrap();
            fs::rename(counter(), name).unwrap();
        }
    }
}

#[tokio::test]
async fn a_clocks_memory_proves_the_disk_current_after_a_power_cut() {
    let board = Board::new(true).await;
    board.cut_power();
    assert_eq!(board.run(2).await, Start::Resume);
    assert_eq!(fs::read(board.device.as_ref().unwrap()).unwrap()[20..], [0xa5; 44]);
}

#[tokio::test]
async fn the_copy_does_so_after_a_crash_and_not_after_a_power_cut() {
    let board = Board::new(false).await;
    assert_eq!(board.run(2).await, Start::Resume);
    board.cut_power();
    assert_eq!(board.run(3).await, Start::Restart);
    assert_eq!(board.run(4).await, Start::Resume);
}

#[tokio::test]
async fn an_image_of_the_whole_card_is_noticed() {
    for has_device in [true, false] {
        let board = Board::new(has_device).await;
        let put_back = board.image();
        board.run(2).await;
        put_back();
        board.cut_power();
        let node = board.start();
        // The feed of a disk that is known to be old leaps ahead.
        let last_notice = node.handle.ask(|turn| turn.store.last_notice()).await.unwrap();
        assert_eq!((node.stop().await, last_notice > 1), ((Start::Restart, 1), has_device));
    }
}

#[tokio::test]
async fn and_a_keepers_word_that_it_was_only_moved_does_not_outweigh_the_mark() {
    let board = Board::new(true).await;
    let (put_back, word) = (board.image(), board.folder.path().join("moved-here"));
    board.run(2).await;
    put_back();
    fs::write(&word, "").unwrap();
    let last_notice = board.start().handle.ask(|turn| turn.store.last_notice()).await.unwrap();
    assert!(last_notice > 1 && !word.exists());
}

#[tokio::test]
async fn a_cut_between_the_commit_and_the_mark_loses_nothing_and_a_torn_mark_is_blank() {
    let board = Board::new(true).await;
    let device = board.device.as_ref().unwrap();
    let mut before = fs::read(device).unwrap();
    for promise in 2..5 {
        assert_eq!(board.run(promise).await, Start::Resume);
        fs::write(device, &before).unwrap();
        board.cut_power();
    }
    before[7] ^= 1;
    fs::write(device, before).unwrap();
    let node = board.start();
    assert_eq!(node.handle.ask(|turn| turn.store.last_notice()).await, Ok(4));
    assert_eq!(node.stop().await, (Start::Restart, 4));
}

#[tokio::test]
async fn nothing_leaves_while_the_mark_cannot_be_written() {
    let board = Board::new(true).await;
    let (node, device) = (board.start(), board.device.as_ref().unwrap());
    node.handle.ask(|_| ()).await.unwrap();
    fs::remove_file(device).unwrap();
    let halted = node.handle.ask(|turn| turn.node.promise(2)).await.unwrap_err();
    assert!(halted.0.contains("the memory that holds its mark"), "{halted}");
    assert!(node.sent.try_recv().is_err() && !device.exists());
}
