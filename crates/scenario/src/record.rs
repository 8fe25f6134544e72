//! What the medium carried and the handsets showed in a run.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use harrow_base::radio::{Band, Frame, Portion, Purpose, Tuning};
use harrow_base::{Duration, Time};
use harrow_charter::MemberId;
use harrow_node::{Notice, Outcome};
use serde_json::{Value, json};

use crate::error::{Placed, ScenarioError};
use crate::{NodeId, Scenario};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Record {
    /// In time order.
    pub frames: Vec<Sent>,
    /// In time order.
    pub history: Vec<(Time, Seen)>,
}

/// A frame that went on the air.
#[derive(Clone, Debug, PartialEq)]
pub struct Sent {
    pub at: Time,
    pub node: NodeId,
    pub tuning: Tuning,
    pub bytes: u16,
    /// Empty where the runner cannot know, as behind a real radio's driver.
    pub purposes: Vec<(Usage, u16)>,
    /// How many of the bytes in `purposes` served conversations.
    pub post_bytes: u16,
}

/// What airtime went on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Usage {
    pub purpose: Purpose,
    /// This node had sent it before, or its source had.
    pub is_repeat: bool,
}

impl Sent {
    pub fn new(at: Time, node: NodeId, frame: Frame) -> Self {
        let usage = |it: &Portion| (Usage { purpose: it.purpose, is_repeat: it.is_repeat }, it.bytes);
        let purposes = frame.purposes.iter().map(usage).collect();
        let is_post = |it: &&Portion| !it.purpose.is_overhead() && it.packet.is_some_and(|name| name.is_post);
        let post_bytes = frame.purposes.iter().filter(is_post).map(|it| it.bytes).sum();
        Self { at, node, tuning: frame.tuning, bytes: frame.bytes.len() as u16, purposes, post_bytes }
    }

    pub fn airtime(&self, band: &Band) -> Duration {
        band.time_on_air(self.tuning.sf, self.bytes.into())
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Seen {
    Notice(Notice),
    /// A member who is left out has a balance of 0.
    Audit(BTreeMap<MemberId, i128>),
    /// What the member's own handset shows at the end. Unless it is checked, the handset says that it may be wrong.
    Balance {
        member: MemberId,
        amount: i128,
        is_checked: bool,
    },
}

impl Record {
    /// The members whose handsets had not checked their balances by the end.
    pub fn unchecked(&self) -> impl Iterator<Item = MemberId> {
        self.history.iter().filter_map(|(_, seen)| match *seen {
            Seen::Balance { member, is_checked: false, .. } => Some(member),
            _ => None,
        })
    }

    /// Writes `witnesses.csv`, `air.csv` and `history.jsonl`.
    pub fn write(&self, scenario: &Scenario, folder: &Path) -> Result<(), ScenarioError> {
        let charter = &scenario.charter;
        fs::create_dir_all(folder).at(folder.display())?;
        write_file(&folder.join("witnesses.csv"), |file| {
            let mut table = csv::Writer::from_writer(file);
            table.write_record(["member", "witnesses"])?;
            for member in charter.members.iter() {
                let seats = charter.ward(member.ward).seats.map(|relay| charter.relay_name(relay));
                let between = if seats.iter().any(|name| name.contains(' ')) { "; " } else { " " };
                table.write_record([member.name, &seats.join(between)])?;
            }
            table.flush()
        })?;
        write_file(&folder.join("air.csv"), |file| {
            let mut table = csv::Writer::from_writer(file);
            table.write_record(["t", "node", "channel", "sf", "bytes"])?;
            for Sent { at, node, tuning, bytes, .. } in &self.frames {
                let name = &scenario.node(*node).name;
                table.serialize((at.as_secs_f64(), name, tuning.channel, tuning.sf as u8, bytes))?;
            }
            table.flush()
        })?;
        write_file(&folder.join("history.jsonl"), |file| {
            self.history.iter().try_for_each(|(at, seen)| {
                let (saw, fields) = row(scenario, seen);
                writeln!(file, r#"{{"t":{},"saw":"{saw}",{}"#, at.as_secs_f64(), &fields.to_string()[1..])
            })
        })
    }
}

fn write_file(
    path: &Path,
    fill: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<(), ScenarioError> {
    let mut file = BufWriter::new(File::create(path).at(path.display())?);
    fill(&mut file).and_then(|()| file.flush()).at(path.display())
}

fn row(scenario: &Scenario, seen: &Seen) -> (&'static str, Value) {
    let charter = &scenario.charter;
    let name = |member| charter.member(member).name;
    let id = |request| scenario.request_names.get(request);
    match seen {
        Seen::Notice(Notice::Stored(text)) => (
            "stored",
            json!({ "sender": name(text.sender), "recipient": name(text.recipient), "body": text.body }),
        ),
        Seen::Notice(Notice::Acked(request)) => ("acked", json!({ "id": id(request) })),
        Seen::Notice(Notice::Signed { request, seq }) => ("signed", json!({ "id": id(request), "seq": seq })),
        Seen::Notice(Notice::Received(taking)) => {
            let signers: Vec<_> = taking.signers.iter().map(|&relay| charter.relay_name(relay)).collect();
            let fields = json!({
                "payer": name(taking.payer), "seq": taking.seq, "payee": name(taking.payee),
                "amount": taking.amount, "signers": signers, "certificate": hex::encode(&taking.certificate),
            });
            ("received", fields)
        }
        Seen::Notice(Notice::Shown { request, outcome }) => {
            let state = match outcome {
                Outcome::Completed => "completed",
                Outcome::Refused => "refused",
                Outcome::Released => "released",
            };
            ("shown", json!({ "id": id(request), "state": state }))
        }
        Seen::Audit(balances) => {
            let balances: BTreeMap<_, _> = (0..charter.members.len())
                .map(MemberId::at)
                .map(|member| (name(member), amount(balances.get(&member).copied().unwrap_or(0))))
                .collect();
            ("audit", json!({ "balances": balances }))
        }
        &Seen::Balance { member, amount: balance, is_checked } => {
            ("balance", json!({ "member": name(member), "amount": amount(balance), "checked": is_checked }))
        }
    }
}

/// JSON's integers end at 64 bits. A balance beyond them is written as near as it can be.
fn amount(hundredths: i128) -> Value {
    i64::try_from(hundredths).map_or_else(|_| json!(hundredths as f64), Value::from)
}
