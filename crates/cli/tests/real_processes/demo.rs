//! A quiet `harrow demo` for one test.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Command;

use serde_json::{Value, json};

use crate::{Running, eventually, harrow, succeeds};

pub struct Demo {
    /// What it printed at its start.
    pub said: String,
    pub nodes: PathBuf,
    running: Running,
    _scratch: tempfile::TempDir,
}

impl Demo {
    pub fn start(speed: &str) -> Self {
        // The commands that it prints must survive a path like this.
        let scratch = tempfile::Builder::new().prefix("Ada's files").tempdir().unwrap();
        let mut running =
            Running::start(harrow(&["demo", "--quiet", "--speed", speed]).env("TMPDIR", scratch.path()));
        let said = running.says(" pay ");
        let nodes = scratch.path().read_dir().unwrap().next().unwrap().unwrap().path().join("nodes");
        Self { said, nodes, running, _scratch: scratch }
    }

    pub fn end(&mut self) {
        succeeds(Command::new("kill").arg(self.running.0.id().to_string()));
        eventually("the demo has ended", || self.running.0.try_wait().unwrap().is_some());
    }

    pub fn valley(&self) -> Value {
        serde_json::from_str(&self.call("GET /v1/valley", Value::Null)).unwrap()
    }

    pub fn mischief(&self, what: &str, node: &str) {
        self.call("POST /v1/mischief", json!({"do": what, "node": node}));
    }

    fn call(&self, request: &str, body: Value) -> String {
        let link = self.said.split_whitespace().find(|word| word.starts_with("http://")).unwrap();
        let (host, token) = link.strip_prefix("http://").unwrap().split_once("/#token=").unwrap();
        let (mut stream, body, mut answer) =
            (TcpStream::connect(host).unwrap(), body.to_string(), String::new());
        let head = format!("Host: {host}\r\nAuthorization: Bearer {token}\r\nContent-Type: application/json");
        write!(stream, "{request} HTTP/1.0\r\n{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
            .unwrap();
        stream.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with("HTTP/1.0 2"), "{answer}");
        answer.split_once("\r\n\r\n").unwrap().1.into()
    }
}
