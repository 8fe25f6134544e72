//! A relay's figures for its keeper, as JSON and in Prometheus's text format.

use std::fmt::Write;

use harrow_node::Relay;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::driver::Turn;

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Health {
    pub relay: String,
    pub version: String,
    /// It has a trouble of its own. A neighbour's death, or a handset of another version, does not count.
    pub sick: bool,
    pub troubles: Vec<String>,
    pub radio_answering: bool,
    /// Since the process started. A frame that the radio refused does not count as sent.
    pub frames_heard: u64,
    pub frames_sent: u64,
    pub frames_refused: u64,
    /// In the last window of the duty cycle, which is usually an hour.
    pub airtime_used_s: f64,
    pub airtime_allowed_s: f64,
    pub queued: usize,
    pub battery_percent: Option<u8>,
    /// The loudest first.
    pub neighbours: Vec<Neighbour>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Neighbour {
    pub relay: String,
    pub snr_db: f32,
    pub frames: u64,
    pub heard_ago_s: u64,
}

impl Health {
    pub(super) fn of(turn: &Turn<Relay>) -> Self {
        let (relay, charter, now) = (&*turn.node, turn.node.charter(), turn.now);
        let mut neighbours = Vec::from_iter(relay.contacts().iter().map(|(&id, contact)| {
            Neighbour {
                relay: Some(charter.relay_name(id))
                    .filter(|it| !it.is_empty())
                    .map_or(format!("number {}", id.0), Into::into),
                snr_db: contact.snr_db,
                frames: contact.frames,
                heard_ago_s: now.since(contact.heard_at).as_secs(),
            }
        }));
        neighbours.sort_by(|a, b| b.snr_db.total_cmp(&a.snr_db));
        let (spent, queued) = relay.load(now);
        let airtime_allowed_s = charter.band.duty_cycle * f64::from(charter.band.duty_window_s);
        Self {
            relay: charter.relay_name(relay.id()).into(),
            version: env!("CARGO_PKG_VERSION").into(),
            sick: turn.is_sick(),
            troubles: turn.troubles(),
            radio_answering: turn.is_radio_answering,
            frames_heard: turn.traffic.heard,
            frames_sent: turn.traffic.sent,
            frames_refused: turn.traffic.refusals.count,
            airtime_used_s: airtime_allowed_s * f64::from(spent),
            airtime_allowed_s,
            queued,
            battery_percent: relay.battery_percent(),
            neighbours,
        }
    }

    pub fn to_prometheus(&self) -> String {
        let mut out = String::new();
        let mut family = |name: &str, help: &str, samples: Vec<(String, f64)>| {
            let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
            let _ = writeln!(out, "# HELP harrow_{name} {help}\n# TYPE harrow_{name} {kind}");
            samples.iter().for_each(|(labels, value)| _ = writeln!(out, "harrow_{name}{labels} {value}"));
        };
        let one = |value: f64| vec![(String::new(), value)];
        let each = |value: fn(&Neighbour) -> f64| {
            self.neighbours.iter().map(|it| (labels(&[("neighbour", &it.relay)]), value(it))).collect()
        };
        let identity = labels(&[("relay", &self.relay), ("version", &self.version)]);
        let charge = self.battery_percent.map_or(Vec::new(), |percent| one(f64::from(percent) / 100.0));
        family("relay_info", "Its name and version.", vec![(identity, 1.0)]);
        family("sick", "Whether it has a trouble of its own.", one(self.sick.into()));
        family("troubles", "How many troubles it lists.", one(self.troubles.len() as f64));
        family("radio_answering", "Whether the packet forwarder answers.", one(self.radio_answering.into()));
        family("frames_heard_total", "Frames heard.", one(self.frames_heard as f64));
        family("frames_sent_total", "Frames sent.", one(self.frames_sent as f64));
        family(
            "frames_refused_total",
            "Frames that the radio did not send.",
            one(self.frames_refused as f64),
        );
        family("airtime_used_seconds", "Airtime used in the last duty window.", one(self.airtime_used_s));
        family("airtime_allowed_seconds", "Airtime allowed in one duty window.", one(self.airtime_allowed_s));
        family("queued_pieces", "Pieces that wait to be sent.", one(self.queued as f64));
        family("battery_charge_ratio", "The battery's charge, if it has a working gauge.", charge);
        family("neighbour_snr_db", "Mean SNR of a neighbour's last frames.", each(|it| it.snr_db.into()));
        family("neighbour_frames_total", "Frames heard from a neighbour.", each(|it| it.frames as f64));
        family(
            "neighbour_silence_seconds",
            "Time since a neighbour was heard.",
            each(|it| it.heard_ago_s as f64),
        );
        out
    }
}

fn labels(pairs: &[(&str, &str)]) -> String {
    let escaped = |value: &str| value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
    let pairs = Vec::from_iter(pairs.iter().map(|(name, value)| format!("{name}=\"{}\"", escaped(value))));
    format!("{{{}}}", pairs.join(","))
}

#[test]
fn a_name_cannot_end_its_label() {
    assert_eq!(
        labels(&[("relay", r#"The "Ram"\"#), ("version", "1")]),
        r#"{relay="The \"Ram\"\\",version="1"}"#
    );
}
