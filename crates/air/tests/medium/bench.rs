//! A few radios on a bench, with links set by hand.

use harrow_air::{Event, Kind, Medium, RadioId, Refusal};
use harrow_base::radio::{Answer, Band, Command, Frame, SpreadingFactor, Tuning};
use harrow_base::{Duration, Time};
use harrow_charter::{Link, Site, SiteId, Survey};

pub const STILL: Band = Band { fading_db: 0.0, ..Band::EU868 };
pub const SF7: Tuning = Tuning { channel: 0, sf: SpreadingFactor::Sf7 };
/// It stands at site 0. Sender `n` stands at site `n`, and is radio `n`.
pub const HEARER: RadioId = RadioId(0);

pub struct Bench {
    pub medium: Medium,
    pub now: Time,
    /// Which sender each frame that reached the hearer came from, and how strongly.
    pub heard: Vec<(u32, f32)>,
    pub began: usize,
    pub answers: Vec<(RadioId, Answer)>,
}

impl Bench {
    /// One hearer, and one sender for each of these strengths at it.
    pub fn new(hearer: Kind, strengths_db: &[f32]) -> Self {
        Self::with(STILL, 0.0, hearer, strengths_db)
    }

    pub fn with(band: Band, loss: f32, hearer: Kind, strengths_db: &[f32]) -> Self {
        let site = |links| Site {
            name: "".into(),
            village: "".into(),
            x_km: 0.0,
            y_km: 0.0,
            is_market: false,
            links,
            market: None,
        };
        let senders =
            strengths_db.iter().map(|&snr_db| site(vec![Link { to: SiteId(0), snr_db, loss }].into()));
        let survey = Survey { sites: [site(Vec::new().into())].into_iter().chain(senders).collect() };
        let mut medium = Medium::new(&survey, band, 1);
        for site in 0..survey.sites.len() {
            let radio = medium.add_radio(if site == 0 { hearer } else { Kind::Handset }, SiteId::at(site));
            medium.switch_on(Time::ZERO, radio);
        }
        let mut bench = Self { medium, now: Time::ZERO, heard: Vec::new(), began: 0, answers: Vec::new() };
        if hearer == Kind::Handset {
            bench.command(HEARER, Command::Listen(SF7)).unwrap();
        }
        bench.wait_ms(1000);
        bench
    }

    pub fn command(&mut self, radio: RadioId, command: Command) -> Result<(), Refusal> {
        self.medium.handle_command(self.now, radio, command)
    }

    pub fn try_send(&mut self, sender: u32, tuning: Tuning, bytes: usize) -> Result<(), Refusal> {
        self.command(
            RadioId(sender),
            Command::Send(Frame { tuning, bytes: vec![0; bytes], purposes: Vec::new() }),
        )
    }

    /// At SF7 the frame begins in 10 ms, and lasts 82.176 ms.
    pub fn send(&mut self, sender: u32, tuning: Tuning) {
        self.try_send(sender, tuning, 38).unwrap();
    }

    pub fn wait(&mut self, span: Duration) {
        self.now += span;
        while let Some((_, event)) = self.medium.poll(self.now) {
            match event {
                Event::Began { .. } => self.began += 1,
                Event::Ended { sender, receptions, .. } => {
                    self.heard.extend(receptions.iter().map(|reception| (sender.0, reception.snr_db)));
                }
                Event::Answered { radio, answer } => self.answers.push((radio, answer)),
            }
        }
    }

    pub fn wait_ms(&mut self, millis: u64) {
        self.wait(Duration::from_millis(millis));
    }

    /// Lets the air clear, and says whose frames have been heard since it was last asked.
    pub fn senders_heard(&mut self) -> Vec<u32> {
        self.wait_ms(3000);
        self.heard.drain(..).map(|(sender, _)| sender).collect()
    }
}
