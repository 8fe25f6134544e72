//! The ledger's messages, under any signature, heard by a witness, a household's wallet and a guest's.
#![no_main]

use harrow_base::bits::Reader;
use harrow_base::disk::Disk;
use harrow_base::{RequestId, Start};
use harrow_charter::{Address, HandsetId, MemberId, SEATS};
use harrow_fuzz::{Cast, Stage, fuzz_cast, household, member_secret, relay_secret};
use harrow_ledger::papers::Wire;
use harrow_payments::Witness;
use harrow_payments::message::Message;
use harrow_payments::wallet::{PaidFor, Purchase, Terms, Wallet};
use rand::Rng;

const PAYER: MemberId = MemberId(0);

struct Ledger {
    witness: Witness,
    wallets: [Wallet; 2],
    requests: u64,
}

impl Cast for Ledger {
    fn new(stage: &mut Stage, start: Start) -> Self {
        stage.with_turn(|turn| {
            let (ward, seat, disk) =
                (turn.charter.member(PAYER).ward, turn.dice.random_range(0..SEATS), &Disk::new());
            let secret = relay_secret(turn.charter.ward(ward).seats[seat]);
            let own = Wallet::new(turn, &household(HandsetId(0)), false, disk, start).unwrap();
            let guest = Wallet::new(turn, &[(PAYER, member_secret(PAYER))], true, disk, start).unwrap();
            let witness = Witness::new(turn, ward, seat, secret, disk, start).unwrap();
            Self { witness, wallets: [own, guest], requests: 0 }
        })
    }

    fn hear(&mut self, stage: &mut Stage, from: Address, cue: u8, bytes: &[u8]) {
        // The padding stands in for a signature, so that the fuzzer need not find the exact length.
        // After two ones, zeros are even a point of the curve.
        let padded = [bytes, &[if cue < 0x80 { 0 } else { 0xff }; 56]].concat();
        let Ok(message) = Message::parse(&mut Reader::new(&padded), &stage.charter) else { return };
        let again = Message::from_bytes(&message.to_bytes(&stage.charter), &stage.charter);
        assert_eq!(again.as_ref(), Ok(&message));

        let wallet = &mut self.wallets[usize::from(cue & 1)];
        stage.with_turn(|turn| {
            match cue >> 1 & 3 {
                0 => self.witness.handle_message(turn, from, &message),
                1 => self.witness.handle_overheard(turn, from, &message),
                _ => _ = wallet.handle_message(turn, from, &message),
            }
            if turn.dice.random_ratio(1, 300) {
                self.requests += 1;
                let amount = (1u64 << (cue >> 3)).try_into().unwrap();
                let purchase = Purchase {
                    payer: PAYER,
                    payee: MemberId(3),
                    amount,
                    note: "x".into(),
                    paid_for: PaidFor::Anything,
                };
                wallet.pay(turn, RequestId(self.requests), purchase, Terms::Current).unwrap();
            } else if turn.dice.random_ratio(1, 1500) {
                wallet.release(turn, RequestId(turn.now.as_secs() % (1 + self.requests)));
            }
            if self.witness.poll_timeout().is_some_and(|due| due <= turn.now) {
                self.witness.handle_timeout(turn);
            }
            if wallet.poll_timeout().is_some_and(|due| due <= turn.now) {
                wallet.handle_timeout(turn);
            }
        });
    }
}

fuzz_cast!(Ledger);
