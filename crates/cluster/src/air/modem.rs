//! An SX1262 board with MeshCore's KISS firmware, as its handset sees it over TCP.

use std::net::SocketAddr;

use anyhow::Result;
use harrow_base::radio::{Answer, Command, Frame};
use harrow_radio::kiss::{Deframer, FromModem, Modulation, ToModem};
use harrow_radio::{Plan, rssi_dbm};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};

use super::{Antenna, Delivery};

const INVALID_PARAM: u8 = 0x02;
const UNKNOWN_COMMAND: u8 = 0x05;

struct Board {
    antenna: Antenna,
    plan: Plan,
    deframer: Deframer,
    modulation: Modulation,
    power_dbm: u8,
    was_taken: bool,
}

pub async fn install(address: SocketAddr, antenna: Antenna, plan: Plan) -> Result<()> {
    let board = Board {
        antenna,
        plan,
        deframer: Deframer::default(),
        modulation: Modulation::default(),
        power_dbm: 0,
        was_taken: false,
    };
    tokio::spawn(board.serve(TcpListener::bind(address).await?));
    Ok(())
}

impl Board {
    /// A new connection takes the place of the last, whose machine may have lost power without a word.
    async fn serve(mut self, listener: TcpListener) -> Option<()> {
        let (mut line, mut buffer) = (None::<TcpStream>, [0; 1024]);
        loop {
            let mut replies = Vec::new();
            tokio::select! {
                Ok((stream, _)) = listener.accept() => {
                    (self.deframer, self.modulation, self.power_dbm) = Default::default();
                    line = stream.set_nodelay(true).and(stream.writable().await).ok().map(|()| stream);
                }
                count = async { line.as_mut()?.read(&mut buffer).await.ok() }, if line.is_some() => match count {
                    Some(count @ 1..) => buffer[..count].iter().for_each(|&byte| self.handle_byte(byte, &mut replies)),
                    _ => line = None,
                },
                delivery = self.antenna.delivery() => self.handle_delivery(delivery?, &mut replies),
            }
            let mut bytes = Vec::new();
            replies.iter().for_each(|reply| reply.emit(&mut bytes));
            if let Some(stream) = line.as_ref().filter(|_| !bytes.is_empty()) {
                // What a full buffer cuts off is lost, as on a serial line.
                let _ = stream.try_write(&bytes);
            }
        }
    }

    fn handle_byte(&mut self, byte: u8, replies: &mut Vec<FromModem>) {
        let Some(frame) = self.deframer.push(byte) else { return };
        match (ToModem::parse(&frame), self.modulation.tuning(&self.plan)) {
            (Some(ToModem::SetRadio(modulation)), _) => match modulation.tuning(&self.plan) {
                Some(tuning) => {
                    self.modulation = modulation;
                    self.antenna.command(Command::Listen(tuning));
                    replies.push(FromModem::Ok);
                }
                None => replies.push(FromModem::Error(INVALID_PARAM)),
            },
            (Some(ToModem::Data(bytes)), Some(tuning)) => {
                self.antenna.command(Command::Send(Frame { tuning, bytes, purposes: Vec::new() }));
            }
            (Some(ToModem::Data(_)), None) => replies.push(FromModem::TxDone(false)),
            (Some(ToModem::IsChannelBusy), Some(tuning)) => self.antenna.command(Command::Sense(tuning)),
            (Some(ToModem::IsChannelBusy), None) => replies.push(FromModem::ChannelBusy(false)),
            // The medium's answer to the next question already allows for the channel's power.
            (Some(ToModem::GetCurrentRssi), _) => replies.push(FromModem::CurrentRssi(rssi_dbm(0.0) as i8)),
            (Some(ToModem::GetRadio), _) => replies.push(FromModem::Radio(self.modulation)),
            (Some(ToModem::SetTxPower(dbm)), _) => {
                self.power_dbm = dbm;
                replies.push(FromModem::Ok);
            }
            (Some(ToModem::GetTxPower), _) => replies.push(FromModem::TxPower(self.power_dbm)),
            (Some(ToModem::TxDelay(_) | ToModem::FullDuplex(_)), _) => {}
            (None, _) => replies.push(FromModem::Error(UNKNOWN_COMMAND)),
        }
    }

    fn handle_delivery(&mut self, delivery: Delivery, replies: &mut Vec<FromModem>) {
        match delivery {
            Delivery::Heard(frame, snr_db) if self.modulation.tuning(&self.plan) == Some(frame.tuning) => {
                let (snr_quarter_db, rssi_dbm) = ((snr_db * 4.0).round() as i8, rssi_dbm(snr_db) as i8);
                replies.extend([
                    FromModem::Data(frame.bytes.clone()),
                    FromModem::RxMeta { snr_quarter_db, rssi_dbm },
                ]);
            }
            Delivery::Taken(taken) => self.was_taken = taken.is_ok(),
            Delivery::Answered(Answer::Sent) => replies.push(FromModem::TxDone(self.was_taken)),
            Delivery::Answered(answer) => replies.push(FromModem::ChannelBusy(answer == Answer::Busy)),
            Delivery::Heard(..) | Delivery::PowerOn => {}
        }
    }
}
