//! What crosses a handset's Wi-Fi. `tests/browser/phones.test.js` has what a browser makes of it.

use std::fs;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use harrow_daemon::{Client, Folder, run_handset};
use serde_json::{Value, json};
use tokio_rustls::rustls::crypto;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::browser::{Answer, Browser, give_wifi};
use crate::deadline::Deadline;
use crate::support::{claim, folder, shared_with_ann, start, unpack};

/// It reaches this machine, and is no loopback address.
const ADDRESS: &str = "0.0.0.0:0";

struct Tapped<'a>(TcpStream, &'a mut Vec<u8>);

impl Read for Tapped<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.0.read(bytes).inspect(|&count| self.1.extend(&bytes[..count]))
    }
}

impl Write for Tapped<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|&count| self.1.extend(&bytes[..count]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// A phone that trusts only the handset's certificate, and all that it has sent and heard.
struct Air {
    phone: Browser,
    code: String,
    config: Arc<ClientConfig>,
    recording: Vec<u8>,
}

impl Air {
    #[expect(deprecated, reason = "ring has no post-quantum key exchange, but is small to cross-compile")]
    fn of(handset: &Client) -> Self {
        let invitation = Browser::with_token(handset).invite(false);
        let link = invitation["pair"]["link"].as_str().unwrap().strip_prefix("https://");
        let (host, code) = link.expect("the link is plain HTTP").split_once("/#pair=").unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(certificate(&handset.0).into()).unwrap();
        let config = ClientConfig::builder_with_provider(crypto::ring::default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap();
        let config = config.with_root_certificates(roots).with_no_client_auth().into();
        Self { phone: Browser::at(host), code: code.into(), config, recording: Vec::new() }
    }

    fn send(&mut self, cookie: &str, method: &str, path: &str, body: Value) -> Answer {
        let tls = ClientConnection::new(self.config.clone(), "0.0.0.0".try_into().unwrap()).unwrap();
        let line = Tapped(TcpStream::connect(&self.phone.host).unwrap(), &mut self.recording);
        self.phone.with("Cookie", cookie).send_over(
            StreamOwned::new(tls, line),
            method,
            path,
            &body.to_string(),
        )
    }

    fn open_page(&mut self, cookie: &str) -> Answer {
        self.send(cookie, "GET", "/v1/household", Value::Null)
    }
}

fn certificate(folder: &Folder) -> Vec<u8> {
    let saved: Value = serde_json::from_slice(&fs::read(folder.path().join("tls.json")).unwrap()).unwrap();
    hex::decode(saved["certificate"].as_str().unwrap()).unwrap()
}

#[tokio::test]
async fn a_recording_has_no_code_cookie_pin_session_or_words() {
    let valley = unpack("12");
    give_wifi(&folder(&valley, "payer"), ADDRESS);
    let mut air = Air::of(&shared_with_ann(&valley, &[]).await.0);
    let (code, words, pin) = (air.code.clone(), claim(7)["words"].take(), "135792468013");
    let paired = air.send("", "POST", "/v1/pair", json!({ "name": "mine", "code": code }));
    assert!(paired.header("set-cookie").ends_with("; Secure"));
    let form = json!({ "member": "Ann", "words": words, "new_pin": pin });
    let unlocked: Value =
        serde_json::from_str(&air.send(paired.cookie(), "POST", "/v1/pin", form).body).unwrap();

    let (recording, key) =
        (String::from_utf8_lossy(&air.recording), paired.cookie().split_once('=').unwrap().1);
    for secret in [&code, key, pin, words.as_str().unwrap(), unlocked["session"].as_str().unwrap()] {
        assert!(!recording.contains(secret), "{secret}");
    }
    let (mut plain, mut answer) = (TcpStream::connect(&air.phone.host).unwrap(), Vec::new());
    write!(plain, "GET / HTTP/1.1\r\n\r\n").unwrap();
    plain.read_to_end(&mut answer).ok();
    assert!(!answer.starts_with(b"HTTP"));
}

#[tokio::test]
async fn a_key_that_an_earlier_release_sent_in_clear_is_swapped_though_an_answer_is_lost() {
    let (valley, key) = (unpack("12"), "ab".repeat(32));
    let (folder, hash) = (folder(&valley, "payee"), blake3::hash(key.as_bytes()).to_string());
    let phone = json!({ "number": 1, "name": "old", "paired_unix_s": 5, "sells_for": null, "key": hash });
    let saved = json!({ "phones": [phone], "last_number": 1, "code": null });
    fs::write(folder.path().join("phones.json"), saved.to_string()).unwrap();
    give_wifi(&folder, ADDRESS);
    let (mut air, old) = (Air::of(&start(folder, run_handset).await), format!("harrow-phone-abababab={key}"));

    let [lost, new] = [(); 2].map(|()| air.open_page(&old).cookie().to_owned());
    assert_eq!(air.open_page(&format!("{old}; {new}")).cookie(), new);
    assert_eq!([&old, &lost, &new].map(|cookie| air.open_page(cookie).status), [401, 401, 200]);
}

#[tokio::test]
async fn the_certificate_outlasts_a_restart_and_a_damaged_one_is_replaced() {
    let started_with = async |file: Option<&[u8]>| {
        let valley = unpack("12");
        let (folder, path) = (folder(&valley, "payee"), valley.path().join("nodes/payee/tls.json"));
        file.inspect(|bytes| fs::write(&path, bytes).unwrap());
        give_wifi(&folder, ADDRESS);
        let handset = Client(folder.clone());
        let node = std::thread::spawn(move || run_handset(&folder));
        let deadline = Deadline::start();
        while handset.status().await.is_err() {
            assert!(!node.is_finished(), "{:?}", node.join());
            deadline.pause().await;
        }
        assert_eq!(Air::of(&handset).open_page("").status, 401);
        (fs::read(path).unwrap(), valley)
    };
    let (first, _valley) = started_with(None).await;
    assert_eq!(started_with(Some(&first)).await.0, first);
    let mut flipped = first.clone();
    flipped[first.len() - 10] = if first[first.len() - 10] == b'0' { b'1' } else { b'0' };
    for damaged in [&flipped, &first[..100]] {
        assert_ne!(started_with(Some(damaged)).await.0, first);
    }
}

/// The start cannot write the file's draft, as on a full disk.
#[tokio::test]
async fn no_card_has_a_fingerprint_that_the_disk_lacks() {
    let valley = unpack("12");
    let folder = folder(&valley, "payee");
    let draft = folder.path().join("tls.json.new");
    fs::create_dir(&draft).unwrap();
    give_wifi(&folder, ADDRESS);
    let handset = start(folder, run_handset).await;
    let invite = async || handset.post::<Value>("/v1/phones/invitation", &json!({ "printed": true })).await;
    assert!(!handset.0.path().join("tls.json").exists());
    assert!(invite().await.is_err());
    fs::remove_dir(draft).unwrap();
    invite().await.unwrap();
    assert_eq!(Air::of(&handset).open_page("").status, 401);
}
