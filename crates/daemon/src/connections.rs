//! Serves HTTP with a bound on what its clients can take: so many connections, each with so much buffer.
//!
//! A phone that walks out of the Wi-Fi closes nothing, and a hostile one opens connections on purpose. So a listener
//! that is full makes room for a new connection by closing an old one, and no timer has to guess which are dead.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio_rustls::TlsAcceptor;

use crate::hold;

/// For each listener. A handset's two then leave half of systemd's 1,024 open files for everything else.
pub const CONNECTIONS_MAX: usize = 256;
/// What is read ahead from a connection, and so the longest head of a request.
const BUFFER_BYTES_MAX: usize = 32 << 10;
/// After this much silence TCP asks whether the client is still there, so that most of the dead go by themselves.
const KEEPALIVE: Duration = Duration::from_secs(60);

struct Connection {
    client: IpAddr,
    /// When it was opened, or its latest request came.
    used: Arc<Mutex<Instant>>,
    task: JoinHandle<()>,
}

/// Never returns.
pub async fn serve(mut listener: TcpListener, routes: Router, tls: Option<TlsAcceptor>) {
    let mut open: Vec<Connection> = Vec::new();
    loop {
        let (stream, client) = Listener::accept(&mut listener).await;
        open.retain(|connection| !connection.task.is_finished());
        if open.len() >= CONNECTIONS_MAX
            && let Some(place) = most_dispensable(&open)
        {
            let task = open.swap_remove(place).task;
            task.abort();
            task.await.ok();
        }
        // It fails only on a connection that is already closed.
        SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE)).ok();
        let used = Arc::new(Mutex::new(Instant::now()));
        let (routes, last_use, tls) = (routes.clone(), used.clone(), tls.clone());
        // The handshake is part of the task, so one that stalls holds nobody up, and makes room as any connection does.
        let task = tokio::spawn(async move {
            let Some(tls) = tls else { return answer(stream, routes, last_use).await };
            if let Ok(stream) = tls.accept(stream).await {
                answer(stream, routes, last_use).await;
            }
        });
        open.push(Connection { client: client.ip(), used, task });
    }
}

async fn answer(stream: impl AsyncRead + AsyncWrite + Unpin, routes: Router, used: Arc<Mutex<Instant>>) {
    let routes = TowerToHyperService::new(routes);
    let service = service_fn(move |request| {
        *hold(&used) = Instant::now();
        routes.call(request)
    });
    let served =
        http1::Builder::new().max_buf_size(BUFFER_BYTES_MAX).serve_connection(TokioIo::new(stream), service);
    served.await.unwrap_or_default();
}

/// The least recently used connection of the client that has the most, so that a flood displaces only itself.
fn most_dispensable(open: &[Connection]) -> Option<usize> {
    let mut counts = BTreeMap::<IpAddr, usize>::new();
    open.iter().for_each(|connection| *counts.entry(connection.client).or_default() += 1);
    (0..open.len())
        .max_by_key(|&place| (counts[&open[place].client], std::cmp::Reverse(*hold(&open[place].used))))
}
