use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

#[tokio::test]
async fn the_api_admits_only_its_own_machine_and_site_with_the_token() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own = listener.local_addr().unwrap();
    let routes = axum::Router::new().route("/v1/secret", axum::routing::get(async || "yes"));
    let folder = tempfile::tempdir().unwrap();
    let routes = harrow_daemon::api::guarded(routes, own, "sesame", folder.path());
    tokio::spawn(async { axum::serve(listener, routes).await });

    let (token, port) = ("Authorization: Bearer sesame", own.port());
    for (headers, status) in [
        (format!("Host: {own}\r\n{token}"), "200"),
        (format!("Host: localhost:{port}\r\nOrigin: http://localhost:{port}\r\n{token}"), "200"),
        (format!("Host: {own}"), "401"),
        (format!("Host: {own}\r\n{token}s"), "401"),
        (format!("Host: rebound.example:{port}\r\n{token}"), "403"),
        (format!("Host: {own}\r\nOrigin: http://evil.example\r\n{token}"), "403"),
        (format!("Host: {own}\r\nOrigin: null\r\n{token}"), "403"),
    ] {
        let (mut stream, mut answer) = (TcpStream::connect(own).await.unwrap(), String::new());
        let request = format!("GET /v1/secret HTTP/1.1\r\n{headers}\r\nConnection: close\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_to_string(&mut answer).await.unwrap();
        assert_eq!(answer.split(' ').nth(1), Some(status), "{headers}");
    }
}
