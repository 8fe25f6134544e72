//! A plan in words.

use std::fmt::{self, Display, Formatter};

use crate::{HILLS_DB, Plan};

impl Display for Plan {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        writeln!(out, "{}\n", self.verdict)?;
        let (hours, minutes) = (self.busiest_from_s / 3600, self.busiest_from_s / 60 % 60);
        writeln!(
            out,
            "The busiest hour starts {hours} h {minutes} min in, with {} payments and {} texts.",
            self.payments, self.texts
        )?;

        writeln!(out, "\nThe bottleneck: airtime needed in that hour, of what a relay may use")?;
        for relay in &self.bottlenecks {
            let seat = if relay.is_witness { ", a witness" } else { "" };
            writeln!(out, "  {:>4.0}%  {} in {}{seat}", relay.load * 100.0, relay.relay, relay.village)?;
        }
        if self.bottlenecks.iter().any(|relay| relay.load > 1.0) {
            writeln!(
                out,
                "  Payments go first. What does not fit is texts, which go by hand or wait for a quieter hour."
            )?;
        }

        writeln!(out, "\nWeak points: what the loss of one relay would do")?;
        if self.losses.is_empty() {
            writeln!(out, "  No single relay's loss would cut off a village or a quorum.")?;
        }
        for loss in &self.losses {
            write!(out, "  {}: {} members without a quorum", loss.relay, loss.members_without_quorum)?;
            if loss.members_cut_off > 0 {
                let villages = Vec::from_iter(loss.villages.iter().map(String::as_str)).join(", ");
                write!(out, "; {} cut off at home, in {villages}", loss.members_cut_off)?;
            }
            if loss.members_halted_by_a_power_cut > loss.members_without_quorum {
                write!(out, "; {} unable to pay after a power cut", loss.members_halted_by_a_power_cut)?;
            }
            writeln!(out)?;
        }

        if !self.faint.is_empty() {
            writeln!(
                out,
                "  Cut off if the links are {HILLS_DB} dB weaker than surveyed: {}",
                self.faint.join(", ")
            )?;
        }

        writeln!(out, "\nOne more relay: where it would help most")?;
        if self.sitings.is_empty() {
            writeln!(out, "  No surveyed place would ease the busiest relays.")?;
        }
        for siting in &self.sitings {
            let village =
                if siting.village == siting.at { String::new() } else { format!(" in {}", siting.village) };
            writeln!(
                out,
                "  at {}{village} ({:.2}, {:.2} km): {:.0}% less strain, and the busiest relay at {:.0}%",
                siting.at,
                siting.x_km,
                siting.y_km,
                siting.relief * 100.0,
                siting.peak_load * 100.0
            )?;
        }
        self.room.iter().try_for_each(|room| write!(out, "\n{room}"))
    }
}
