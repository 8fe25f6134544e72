//! The urgent calls that wait for an answer. The handset rings until they have one, even while it is locked.

use alloc::format;

use harrow_base::{Duration, Time};
use harrow_charter::MemberId;
use harrow_node::calls::Call;

use super::form::{Form, Step};
use super::{age, sentence};
use crate::Tone;
use crate::device::Device;

pub const RING_GAP: Duration = Duration::from_secs(30);

fn first(device: &Device, own: MemberId) -> Option<&Call> {
    device.handset()?.calls().waiting_for(own).next()
}

pub fn is_ringing(device: &Device) -> bool {
    device.profile.residents.keys().any(|&own| first(device, own).is_some())
}

/// It takes the place of the member's home.
pub fn form(device: &Device, own: MemberId) -> Option<Form> {
    let &Call { caller, id, ref body, made_s, at, .. } = first(device, own)?;
    let when = match made_s.zip(device.handset()?.known_date(device.now)) {
        Some((made_s, date)) => {
            format!("Made: {}", age(date.max(Time::from_secs(made_s.into())), Time::from_secs(made_s.into())))
        }
        None => format!("Arrived: {}", age(device.now, at)),
    };
    let form =
        Form::new(&format!("URGENT: {}", device.name(caller))).tone(Tone::Bad).live().line(body).soft(when);
    Some(form.choice("Tell them I have seen it", move |device, _| {
        device
            .ask(|handset, now| handset.answer_call(now, own, (caller, id)).map_err(sentence))
            .map(|()| Step::Stay)
    }))
}
