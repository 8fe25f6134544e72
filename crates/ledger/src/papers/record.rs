//! What a witness keeps until the books are closed on it: anything that five witnesses have signed.

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, WardId};
use serde::{Deserialize, Serialize};

use super::{Bypass, Certificate, Stamp, Statement, Wire};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Certificate(Certificate),
    Statement(Statement),
    Bypass(Bypass),
}

/// Records that prove the same thing have the same key, whoever signed them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordKey {
    pub stamp: Stamp,
    pub hash: [u8; 16],
}

impl Record {
    pub fn key(&self) -> RecordKey {
        let mut hasher = blake3::Hasher::new();
        let stamp = match self {
            Self::Certificate(certificate) => {
                let places = certificate.backed().fold(0u64, |places, (place, _)| places | 1 << place);
                hasher.update(&certificate.batch.digest()).update(&places.to_be_bytes());
                certificate.batch.stamp
            }
            Self::Statement(statement) => {
                hasher.update(&statement.contents());
                statement.figures.until
            }
            // No date ends it.
            Self::Bypass(bypass) => {
                let (payer, seq) = bypass.number();
                hasher.update(&payer.0.to_be_bytes()).update(&seq.to_be_bytes());
                bypass.undecided().iter().for_each(|order| _ = hasher.update(&order.canonical()));
                Stamp::default()
            }
        };
        let mut hash = [0; 16];
        hasher.finalize_xof().fill(&mut hash);
        RecordKey { stamp, hash }
    }

    /// Whether five witnesses did sign something in it.
    pub fn is_proof(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        match self {
            Self::Certificate(it) => it.backed().next().is_some() && it.is_genuine(charter, verifier),
            Self::Statement(it) => {
                it.has_quorum() && charter.ever(it.ward, &[], |then| it.is_genuine(then, verifier))
            }
            Self::Bypass(it) => it.is_proof(charter, verifier),
        }
    }
}

/// A bypass begins as would a statement of a ward that there is not, so that it costs the other records no bit.
impl Wire for Record {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        to.flag(!matches!(self, Self::Certificate(_)));
        match self {
            Self::Certificate(certificate) => certificate.emit(to, charter),
            Self::Statement(statement) => statement.emit(to, charter),
            Self::Bypass(Bypass(reports)) => {
                WardId::at(charter.wards.len()).emit(to, charter);
                reports.emit(to, charter);
            }
        }
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Ok(if !from.flag()? {
            Self::Certificate(Wire::parse(from, charter)?)
        } else if WardId::parse(&mut from.clone(), charter).is_ok() {
            Self::Statement(Wire::parse(from, charter)?)
        } else if from.number(2)? == charter.wards.len() as u64 {
            Self::Bypass(Bypass(Wire::parse(from, charter)?))
        } else {
            return Err(Malformed);
        })
    }
}
