//! What a packet forwarder sends over UDP, and a KISS modem down its line.
#![no_main]

use harrow_radio::Plan;
use harrow_radio::kiss::{Deframer, FromModem, ToModem};
use harrow_radio::semtech::{Datagram, Message};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let plan = Plan::eu868();
    if let Some(datagram) = Datagram::parse(input) {
        match &datagram.message {
            Message::PushData(_, packets) => packets.iter().for_each(|packet| _ = packet.frame(&plan)),
            Message::PullResp(packet) => _ = packet.frame(&plan),
            _ => {}
        }
        datagram.emit();
    }

    let mut line = Deframer::default();
    for frame in input.iter().filter_map(|&byte| line.push(byte)) {
        let (from_modem, to_modem) = (FromModem::parse(&frame), ToModem::parse(&frame));
        if let Some(FromModem::Radio(modulation)) = from_modem {
            modulation.tuning(&plan);
        }
        assert_eq!(
            from_modem.as_ref().and_then(|it| FromModem::parse(&sent(|out| it.emit(out)))),
            from_modem
        );
        assert_eq!(to_modem.as_ref().and_then(|it| ToModem::parse(&sent(|out| it.emit(out)))), to_modem);
    }
});

fn sent(emit: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let (mut bytes, mut line) = (Vec::new(), Deframer::default());
    emit(&mut bytes);
    bytes.into_iter().find_map(|byte| line.push(byte)).expect("what is sent is one frame")
}
