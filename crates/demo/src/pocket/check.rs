//! A newcomer's first day on the emulated handset, with no person. It goes only by the screen and by the others' APIs.

use std::fs;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use harrow_daemon::api::forms::{NewSale, NewText, Sale, Taking};
use harrow_daemon::{Client, ClientError, hold};
use harrow_pocket::Key;
use harrow_pocket::hand::Hand;
use serde_json::{Value, json};
use tokio::runtime::Handle;

use super::emulator::Order;
use super::{Fingers, PIN, Pocket};
use crate::handset;
use crate::valley::{MARKET, STALLHOLDER, STEWARD};

const NEWCOMER: &str = "Nell";

struct Day<'a> {
    hand: Fingers<'a>,
    began: Instant,
    pictures: Option<&'a Path>,
}

/// It blocks. With a folder for `pictures`, it leaves one there of each screen that it stops at.
pub fn check(pocket: &Pocket, pictures: Option<&Path>) -> Result<()> {
    let mut day = Day { hand: pocket.hand(), began: Instant::now(), pictures };
    let stall = handset(&pocket.live, STALLHOLDER);
    day.join(&handset(&pocket.live, STEWARD))?;
    day.buy_cheese(&stall)?;
    day.trade_texts(&stall)?;
    let before_cut = hold(&pocket.face).usage;
    day.lose_power_while_paying()?;

    day.hand.go_home()?;
    day.stop_at("-7.70 Harrow 42.30 left to spend", "home")?;
    let takings: Vec<Taking> = day.persist(async || stall.get("/v1/takings").await.map(Some))?;
    let taken = Vec::from_iter(takings.iter().filter(|it| it.payer == NEWCOMER).map(|it| it.amount));
    ensure!(
        taken == [450, 320],
        "the stall should hold one payment of 450 and one of 320, and holds {taken:?}"
    );
    let after_cut = hold(&pocket.face).usage;
    println!(
        "The stall agrees. Heap at its peak: {} kB. Stack: {} kB. Instructions: {} million.",
        before_cut.heap_peak_bytes.max(after_cut.heap_peak_bytes) / 1000,
        before_cut.stack_peak_bytes.max(after_cut.stack_peak_bytes) / 1000,
        (before_cut.instructions + after_cut.instructions) / 1_000_000
    );
    Ok(())
}

impl Day<'_> {
    fn stop_at(&mut self, words: &str, picture: &str) -> Result<()> {
        let view = self.hand.wait_for(words)?;
        println!("{:>4} s  {view}", self.began.elapsed().as_secs());
        if let Some(path) = self.pictures.map(|folder| folder.join(format!("{picture}.png"))) {
            fs::write(&path, self.hand.pocket.picture()?).with_context(|| path.display().to_string())?;
        }
        Ok(())
    }

    /// Asks another handset until it has the answer. It may have yet to hear from the relays.
    fn persist<T>(&mut self, ask: impl AsyncFn() -> Result<Option<T>, ClientError>) -> Result<T> {
        loop {
            match Handle::current().block_on(ask()) {
                Ok(Some(answer)) => return Ok(answer),
                other => {
                    self.hand.pause().with_context(|| format!("the last answer was {:?}", other.err()))?
                }
            }
            self.hand.look()?;
        }
    }

    fn join(&mut self, steward: &Client) -> Result<()> {
        self.stop_at("no account yet", "blank")?;
        self.hand.apply(NEWCOMER)?;
        self.stop_at("Show this to the steward", "code")?;
        let application = self.hand.look()?.link.context("there is no code")?;
        let admission =
            json!({ "name": NEWCOMER, "home": MARKET, "limit": 5000, "application": application });
        let member = self.persist(async || {
            let welcome: Value =
                steward.post("/v1/steward/welcome", &json!({ "application": application })).await?;
            if welcome.is_null() {
                steward.post::<Value>("/v1/steward/admit", &admission).await?;
            }
            Ok(welcome["member"].as_u64())
        })?;
        self.hand.press(Key::Enter)?;
        self.hand.enter(&member.to_string())?;
        self.hand.choose_pin(PIN)?;
        self.hand.wait_for("[Nell] 0.00").map(drop).map_err(Into::into)
    }

    fn buy_cheese(&mut self, stall: &Client) -> Result<()> {
        let (id, customer) = (Client::fresh_id(), Some(NEWCOMER.into()));
        let sale = NewSale { id, seller: None, amount: 450, customer, note: "cheddar".into(), start: None };
        self.persist(async || stall.post::<Sale>("/v1/sales", &sale).await.map(Some))?;
        self.hand.read_text(STALLHOLDER, "Please pay 4.50")?;
        self.stop_at("Pay 4.50", "request")?;
        self.hand.choose("Pay 4.50")?;
        self.hand.choose("Pay")?;
        self.stop_at("Made: ", "pending")?;
        self.stop_at("[Paid] 4.50 to Bruno cheddar", "paid")
    }

    fn trade_texts(&mut self, stall: &Client) -> Result<()> {
        let (question, body) = ("Any curds next week?", "Yes, I will keep some for you".into());
        self.hand.write_text(STALLHOLDER, question)?;
        self.hand.wait_for("You, delivered")?;
        self.persist(async || Ok(stall.inbox().await?.into_iter().find(|it| it.text.body == question)))?;
        let text =
            NewText { id: Client::fresh_id(), sender: None, recipient: NEWCOMER.into(), body, start: None };
        self.persist(async || stall.text(&text).await.map(Some))?;
        self.stop_at(&text.body, "texts")
    }

    fn lose_power_while_paying(&mut self) -> Result<()> {
        let pocket = self.hand.pocket;
        self.hand.key_in_payment(STALLHOLDER, "3.20", "butter")?;
        self.stop_at("[Pay this?] 3.20", "confirm")?;
        // The board takes the second straight after the first, before any answer from its radio.
        pocket.order(Order::Press(Key::Enter, Some(std::sync::mpsc::channel().0)));
        pocket.order(Order::CutAtNextFrame);
        while pocket.is_on() {
            self.hand.pause()?;
        }
        println!(
            "{:>4} s  The power is cut, after the payment's first frame.",
            self.began.elapsed().as_secs()
        );
        pocket.switch(true)?;
        self.hand.wait_for("type your PIN")?;
        self.hand.enter(PIN)?;
        self.hand.choose("Payments")?;
        self.stop_at("-3.20 Bruno", "payments")?;
        self.hand.choose("-3.20")?;
        self.hand.wait_for("[Paid] 3.20").map(drop).map_err(Into::into)
    }
}
