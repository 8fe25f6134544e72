//! An SX1302 concentrator under Semtech's packet forwarder, as its relay sees it.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result};
use harrow_air::Refusal;
use harrow_base::radio::{Command, Frame, Heard};
use harrow_radio::Plan;
use harrow_radio::semtech::{Datagram, Message, Rxpk};
use tokio::net::{UdpSocket, lookup_host};
use tokio::time::{Instant, sleep_until};

use super::{Antenna, Delivery};

/// Between `PULL_DATA`s, in the machine's time: until a relay that is starting answers, and after that.
const CALL_WAIT: Duration = Duration::from_millis(20);
const KEEPALIVE_WAIT: Duration = Duration::from_millis(500);

pub async fn install(relay: String, antenna: Antenna, plan: Plan) -> Result<()> {
    let address = lookup_host(&relay).await.ok().and_then(|mut found| found.find(SocketAddr::is_ipv4));
    let address = address.with_context(|| format!("{relay} has no IPv4 address"))?;
    let own = if address.ip().is_loopback() { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
    let socket = UdpSocket::bind((own, 0)).await?;
    socket.connect(address).await?;
    tokio::spawn(serve(socket, antenna, plan));
    Ok(())
}

async fn serve(socket: UdpSocket, mut antenna: Antenna, plan: Plan) -> Option<()> {
    let eui = u64::from(antenna.id.0).to_be_bytes();
    let (mut buffer, mut own_token, mut their_token) = ([0; 1024], 0_u16, 0);
    let (mut pull_at, mut pull_wait) = (Instant::now(), CALL_WAIT);
    loop {
        let message = tokio::select! {
            () = sleep_until(pull_at) => {
                pull_at = Instant::now() + pull_wait;
                Message::PullData(eui)
            }
            count = socket.recv(&mut buffer) => match count.ok().and_then(|count| Datagram::parse(&buffer[..count])) {
                Some(Datagram { message: Message::PullAck, .. }) => {
                    pull_wait = KEEPALIVE_WAIT;
                    continue;
                }
                Some(Datagram { token, message: Message::PullResp(packet) }) => {
                    their_token = token;
                    if let Some((tuning, bytes)) = packet.frame(&plan) {
                        antenna.command(Command::Send(Frame { tuning, bytes, purposes: Vec::new() }));
                        continue;
                    }
                    Message::TxAck(eui, Some(error_name(Refusal::NoSuchChannel)))
                }
                _ => continue,
            },
            delivery = antenna.delivery() => match delivery? {
                Delivery::PowerOn => {
                    (pull_at, pull_wait) = (Instant::now(), CALL_WAIT);
                    continue;
                }
                Delivery::Taken(taken) => Message::TxAck(eui, taken.err().map(error_name)),
                Delivery::Heard(frame, snr_db) => {
                    let heard = Heard { bytes: &frame.bytes, tuning: frame.tuning, snr_db };
                    Message::PushData(eui, Rxpk::new(antenna.clock.now(), heard, &plan).into_iter().collect())
                }
                Delivery::Answered(_) => continue,
            },
        };
        own_token = own_token.wrapping_add(1);
        let token = if matches!(message, Message::TxAck(..)) { their_token } else { own_token };
        // It fails while the relay is off, and a forwarder does not care.
        let _ = socket.send(&Datagram { token, message }.emit()).await;
    }
}

/// The nearest of the protocol's errors. It has none for the duty cycle, which real hardware does not keep.
fn error_name(refusal: Refusal) -> String {
    if refusal == Refusal::NoSuchChannel { "TX_FREQ" } else { "COLLISION_PACKET" }.into()
}
