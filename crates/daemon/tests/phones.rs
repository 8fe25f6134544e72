//! What the browser tests cannot reach: the passing of time, and requests that no browser would make.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::routing::get;
use harrow_daemon::api::phones::Pairing;
use harrow_daemon::connections::{self, CONNECTIONS_MAX};
use harrow_daemon::phones::{PHONES_MAX, PairError, Phones, Request};
use harrow_daemon::{Folder, hold};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

#[test]
fn a_code_outlasts_a_restart_and_wrong_guesses_but_not_its_time() {
    let scratch = tempfile::tempdir().unwrap();
    let load = || Phones::load(&Folder::at(scratch.path())).unwrap();
    let code = load().new_code(100, None).unwrap();
    for (guess, unix_s) in [("", 0), (&code[1..], 0), (&code, 100)] {
        assert!(matches!(
            load().pair_by_code(guess, "mine", unix_s, Request::default()),
            Err(PairError::BadCode)
        ));
    }
    let key = load().pair_by_code(&code, "mine", 99, Request::default()).unwrap();
    assert_eq!(load().holder(&key).unwrap().name, "mine");
    assert!(!std::fs::read_to_string(scratch.path().join("phones.json")).unwrap().contains(&key));
}

#[test]
fn the_list_is_bounded_and_no_number_is_given_twice() {
    let scratch = tempfile::tempdir().unwrap();
    let mut phones = Phones::load(&Folder::at(scratch.path())).unwrap();
    (0..PHONES_MAX).for_each(|_| drop(phones.pair("one", 0, Request::default()).unwrap()));
    assert!(matches!(phones.pair("more", 0, Request::default()), Err(PairError::Full)));
    let last = phones.unpair(PHONES_MAX as u32).unwrap().unwrap();
    let key = phones.pair("more", 0, Request::default()).unwrap();
    assert_ne!(phones.holder(&key).unwrap().number, last.number);
}

#[tokio::test]
async fn a_phones_key_serves_only_the_handsets_own_site_and_only_until_it_is_unpaired() {
    let (scratch, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (folder, own) = (Folder::at(scratch.path()), listener.local_addr().unwrap());
    let mut phones = Phones::load(&folder).unwrap();
    let cookie = format!(
        "Cookie: harrow-phone-a=other; harrow-phone-b={}",
        phones.pair("mine", 0, Request::default()).unwrap()
    );
    let pairing = Arc::new(Pairing { folder, phones: phones.into(), address: Some(own), identity: None });
    let shared = pairing.clone();
    let unpaired_meanwhile = async move || hold(&shared.phones).unpair(1).map(|_| "news").unwrap();
    let routes = axum::Router::new()
        .route("/v1/secret", get(async || "yes"))
        .route("/v1/feed", get(unpaired_meanwhile));
    tokio::spawn(connections::serve(listener, harrow_daemon::api::for_phones(routes, pairing), None));

    for (path, headers, status) in [
        ("/v1/secret", format!("Host: {own}\r\n{cookie}"), "200"),
        ("/v1/secret", format!("Host: {own}"), "401"),
        ("/site/../v1/secret", format!("Host: {own}"), "404"),
        ("/v1/secret", format!("Host: rebound.example\r\n{cookie}"), "403"),
        ("/v1/secret", format!("Host: {own}\r\nOrigin: http://evil.example\r\n{cookie}"), "403"),
        ("/v1/feed", format!("Host: {own}\r\n{cookie}"), "401"),
    ] {
        let (mut stream, mut answer) = (TcpStream::connect(own).await.unwrap(), String::new());
        let request = format!("GET {path} HTTP/1.1\r\n{headers}\r\nConnection: close\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_to_string(&mut answer).await.unwrap();
        assert_eq!(answer.split(' ').nth(1), Some(status), "{path} {headers}");
    }
}

async fn serve_one_page() -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(connections::serve(listener, axum::Router::new().route("/", get(async || "a page.")), None));
    address
}

async fn connect_from(phone: &str, handset: SocketAddr) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(format!("{phone}:0").parse().unwrap()).unwrap();
    socket.connect(handset).await.unwrap()
}

async fn is_served(stream: &mut TcpStream, headers: &str) -> bool {
    let mut answer = Vec::new();
    stream.write_all(format!("GET / HTTP/1.1\r\n{headers}\r\n").as_bytes()).await.ok();
    while !answer.ends_with(b"a page.") {
        if stream.read_buf(&mut answer).await.unwrap_or(0) == 0 {
            return false;
        }
    }
    true
}

#[tokio::test]
async fn silent_connections_make_room_for_new_ones_and_a_flood_displaces_only_itself() {
    let handset = serve_one_page().await;
    let mut members = connect_from("127.0.0.1", handset).await;
    assert!(is_served(&mut members, "").await);
    let mut silent = Vec::new();
    for _ in 0..CONNECTIONS_MAX + 50 {
        let mut stream = connect_from("127.0.0.2", handset).await;
        assert!(is_served(&mut stream, "").await);
        silent.push(stream);
    }
    for stream in &mut silent[..=50] {
        let end = tokio::time::timeout(Duration::from_secs(60), stream.read_u8()).await;
        assert!(end.expect("the oldest silent connections are closed").is_err());
    }
    assert!(is_served(&mut members, "").await);
}

#[tokio::test]
async fn a_request_cannot_take_memory_by_a_long_head() {
    let mut stream = connect_from("127.0.0.1", serve_one_page().await).await;
    assert!(is_served(&mut stream, &format!("Cookie: {}\r\n", "a".repeat(8 << 10))).await);
    assert!(!is_served(&mut stream, &format!("Cookie: {}\r\n", "a".repeat(100 << 10))).await);
}
