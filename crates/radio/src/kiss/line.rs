//! The cable to the modem, which may be pulled out and pushed back in at any time.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Deframer, FromModem};

const BAUD: u32 = 115_200;
/// How often to look for a modem that is not there.
const RETRY_WAIT: Duration = Duration::from_millis(250);
/// The longest that a modem which has stopped reading can hold up the node.
const WRITE_WAIT: Duration = Duration::from_millis(200);
const CONNECT_WAIT: Duration = Duration::from_secs(2);
/// How soon the reader lets go of a line that the driver has dropped.
const READ_WAIT: Duration = Duration::from_secs(2);

/// Where the modem is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Port {
    /// The path of a device.
    Serial(String),
    /// `host:port`.
    Tcp(String),
}

/// The writing end of an open port. Once it is dropped, the port is closed and opened again.
pub struct Line {
    pub(super) writer: Box<dyn Write + Send>,
    _in_use: Arc<()>,
}

pub enum Signal {
    Plugged(Line),
    Said(FromModem),
    Unplugged,
}

impl Port {
    /// Keeps the port open on a thread of its own, until `signal` returns `false`.
    pub(super) fn watch(self, signal: impl Fn(Signal) -> bool + Send + 'static) {
        thread::spawn(move || {
            loop {
                let in_use = Arc::new(());
                let user = Arc::downgrade(&in_use);
                if let Ok((reader, writer)) = self.open()
                    && !(signal(Signal::Plugged(Line { writer, _in_use: in_use }))
                        && read(reader, &user, &signal)
                        && signal(Signal::Unplugged))
                {
                    return;
                }
                thread::sleep(RETRY_WAIT);
            }
        });
    }

    fn open(&self) -> io::Result<(Box<dyn Read>, Box<dyn Write + Send>)> {
        match self {
            Self::Serial(path) => {
                let writer = serialport::new(path, BAUD).timeout(WRITE_WAIT).open()?;
                let mut reader = writer.try_clone()?;
                reader.set_timeout(READ_WAIT)?;
                Ok((Box::new(reader), Box::new(writer)))
            }
            Self::Tcp(host) => {
                let mut streams =
                    host.to_socket_addrs()?.map(|to| TcpStream::connect_timeout(&to, CONNECT_WAIT));
                let stream = streams.find_map(Result::ok).ok_or(ErrorKind::ConnectionRefused)?;
                stream.set_nodelay(true)?;
                stream.set_read_timeout(Some(READ_WAIT))?;
                stream.set_write_timeout(Some(WRITE_WAIT))?;
                Ok((Box::new(stream.try_clone()?), Box::new(stream)))
            }
        }
    }
}

/// Reads until the line goes dead or is dropped. Returns whether anyone still listens.
fn read(mut reader: impl Read, user: &Weak<()>, signal: impl Fn(Signal) -> bool) -> bool {
    let (mut deframer, mut buffer) = (Deframer::default(), [0; 1024]);
    let waits = [ErrorKind::TimedOut, ErrorKind::WouldBlock, ErrorKind::Interrupted];
    while user.strong_count() > 0 {
        let count = match reader.read(&mut buffer) {
            Ok(count) if count > 0 => count,
            Err(error) if waits.contains(&error.kind()) => continue,
            _ => return true,
        };
        let frames = buffer[..count].iter().filter_map(|&byte| deframer.push(byte));
        if !frames.filter_map(|frame| FromModem::parse(&frame)).all(|message| signal(Signal::Said(message))) {
            return false;
        }
    }
    true
}
