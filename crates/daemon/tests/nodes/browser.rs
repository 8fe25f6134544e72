//! An HTTP client that sends just the headers that it is given.

use std::io::{Read, Write};
use std::net::TcpStream;

use harrow_daemon::settings::WifiSettings;
use harrow_daemon::{Client, Folder};
use serde_json::{Value, json};

/// On the loopback interface.
pub fn give_wifi(folder: &Folder, address: &str) {
    let mut settings = folder.settings().unwrap();
    let wifi = WifiSettings { interface: "lo".into(), address: address.parse().unwrap() };
    settings.handset.as_mut().unwrap().wifi = Some(wifi);
    folder.set_settings(&settings).unwrap();
}

#[derive(Clone)]
pub struct Browser {
    pub host: String,
    headers: String,
}

pub struct Answer {
    pub status: u16,
    head: String,
    pub body: String,
}

impl Answer {
    pub fn header(&self, name: &str) -> &str {
        self.head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": ")).unwrap_or_default()
    }

    pub fn cookie(&self) -> &str {
        self.header("set-cookie").split(';').next().unwrap()
    }
}

impl Browser {
    pub fn at(host: &str) -> Self {
        Self { host: host.into(), headers: String::new() }
    }

    pub fn with_token(Client(folder): &Client) -> Self {
        let link = folder.link().unwrap();
        let (host, token) = link.strip_prefix("http://").unwrap().split_once("/#token=").unwrap();
        Self::at(host).with("Authorization", &format!("Bearer {token}"))
    }

    pub fn with(&self, name: &str, value: &str) -> Self {
        Self { host: self.host.clone(), headers: format!("{}{name}: {value}\r\n", self.headers) }
    }

    pub fn send(&self, method: &str, path: &str, body: &str) -> Answer {
        self.send_over(TcpStream::connect(&self.host).unwrap(), method, path, body)
    }

    pub fn send_over(&self, mut line: impl Read + Write, method: &str, path: &str, body: &str) -> Answer {
        let (Self { host, headers }, length, mut answer) = (self, body.len(), Vec::new());
        let request = format!(
            "{method} {path} HTTP/1.1\r\nHost: {host}\r\n{headers}Connection: close\r\n\
             Content-Type: application/json\r\nContent-Length: {length}\r\n\r\n{body}"
        );
        line.write_all(request.as_bytes()).unwrap();
        line.read_to_end(&mut answer).unwrap();
        let answer = String::from_utf8_lossy(&answer);
        let (head, body) = answer.split_once("\r\n\r\n").unwrap();
        Answer { status: head[9..12].parse().unwrap(), head: head.into(), body: body.into() }
    }

    pub fn invite(&self, sell_only: bool) -> Value {
        let form = json!({ "sell_only": sell_only }).to_string();
        serde_json::from_str(&self.send("POST", "/v1/phones/invitation", &form).body).unwrap()
    }

    /// A new phone on a rehearsal's Wi-Fi.
    pub fn pair_another(&self, sell_only: bool) -> Self {
        let invitation = self.invite(sell_only);
        let link = invitation["pair"]["link"].as_str().unwrap().strip_prefix("http://").unwrap();
        let (host, code) = link.split_once("/#pair=").unwrap();
        let (phone, form) = (Self::at(host), json!({ "name": "mine", "code": code }).to_string());
        phone.with("Cookie", phone.send("POST", "/v1/pair", &form).cookie())
    }
}
