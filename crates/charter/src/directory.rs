//! The public part of a charter: all that it takes to verify a certificate, and no secret.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use serde::Serialize;

use crate::{Charter, MemberId, WardId};

/// `docs/certificates.md` describes it as JSON. Bytes are in hexadecimal.
#[derive(Clone, Debug, Serialize)]
pub struct Directory {
    exchange: String,
    id: String,
    edition: u32,
    capacity: usize,
    wards: Vec<Ward>,
    members: Vec<Member>,
}

#[derive(Clone, Debug, Serialize)]
struct Ward {
    members: Vec<MemberId>,
    seats: Vec<String>,
    benches: Vec<Vec<String>>,
}

#[derive(Clone, Debug, Serialize)]
struct Member {
    name: String,
    key: String,
}

impl Directory {
    pub fn of(charter: &Charter) -> Self {
        let ward = |ward| Ward {
            members: charter.ward(ward).members.to_vec(),
            seats: charter.ward(ward).seats.map(|relay| charter.relay_name(relay).into()).into(),
            benches: (charter.benches(ward).iter())
                .map(|bench| bench.iter().map(|key| hex(&key.signing.compressed())).collect())
                .collect(),
        };
        let member =
            |it: crate::Member| Member { name: it.name.into(), key: hex(&it.key.signing.compressed()) };
        Self {
            exchange: charter.name.clone(),
            id: hex(&charter.id),
            edition: charter.edition(),
            capacity: charter.capacity().members,
            wards: (0..charter.wards.len()).map(WardId::at).map(ward).collect(),
            members: charter.members.iter().map(member).collect(),
        }
    }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
