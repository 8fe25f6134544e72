//! The ways in: joining, recovering an account, and the PIN.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_charter::MemberId;
use harrow_charter::keys::Words;
use harrow_charter::stewardship::is_fit_name;
use harrow_member::pin::DIGITS;
use harrow_member::words::{self, WORDS};

use super::form::{Field, Form, Step};
use super::{Page::Door, sentence};
use crate::device::{Applicant, Claim, Device, Plea};
use crate::{Style, Tone};

const NAME_BYTES_MAX: usize = 64;
const WORDS_PER_PAGE: usize = 12;

#[derive(Clone)]
pub enum Page {
    Name,
    /// From this word on.
    NewWords(String, Words, usize),
    /// With the words that have been typed.
    Typing(Vec<&'static str>, Errand),
    Unknown(Words),
    Code(String),
    Number,
    Abandon,
    /// With the first of its two typings.
    NewPin(Claim, Option<String>),
    Pin(MemberId),
}

/// What the words are typed for.
#[derive(Clone)]
pub enum Errand {
    /// A newcomer types back the words that they were given.
    Join(String, Words),
    Recover,
    Move,
}

impl Page {
    pub const RECOVER: super::Page = Door(Self::Typing(Vec::new(), Errand::Recover));

    pub fn form(&self, device: &Device, typed: &str) -> Option<Form> {
        Some(match self.clone() {
            Self::Name => name(),
            Self::NewWords(name, words, first) => new_words(name, words, first),
            Self::Typing(so_far, errand) => typing(so_far, errand, typed),
            Self::Unknown(words) => unknown(words),
            Self::Code(link) => {
                let mut form = Form::new("Show this to the steward. Then press Enter.");
                form.link = Some(link);
                let is_move = matches!(device.profile.applicant.as_ref()?.plea, Plea::Move(..));
                form.submit(move |_, _| {
                    Ok(if is_move { Step::Back } else { Step::Replace(Door(Self::Number)) })
                })
            }
            Self::Number => number(device.profile.applicant.clone()?),
            Self::Abandon => Form::new("Start again?")
                .line(
                    "If the steward has acted on your code, only your 24 words will bring the account back.",
                )
                .choice("No", |_, _| Ok(Step::Back))
                .choice("Yes, start again", |device, _| {
                    device.set_applicant(None).map(|()| Step::Session(None))
                }),
            Self::NewPin(claim, first) => new_pin(device, claim, first),
            Self::Pin(member) => pin(device, member),
        })
    }
}

/// What the handset shows while no member's pages can be. `own` has given their PIN, if anyone has.
pub fn first(device: &Device, own: Option<MemberId>) -> Form {
    let residents = Vec::from_iter(device.profile.residents.keys().copied());
    match (&residents[..], &device.profile.applicant, device.admission) {
        ([], _, Some(claim)) => new_pin(device, claim, None),
        ([], Some(applicant), None) => waiting(applicant.clone()),
        ([], None, None) => Form::new(&device.charter().name)
            .line("This handset has no account yet.\n")
            .when(device.profile.has_lost_rows, |form| form.styled(Style::Warning, "Its flash was damaged. Your words bring your account back."))
            .open("I want to join", Door(Page::Name))
            .open("I have my recovery words", Page::RECOVER)
            .open("My handset was stolen", Door(Page::Typing(Vec::new(), Errand::Move))),
        _ if own.is_some() => Form::new("Catching up")
            .tone(Tone::Waiting)
            .line("The handset is asking the relays for news of the exchange that it has lost. Keep it near one.")
            .soft("If this lasts a day, your words bring the account to another.")
            .live(),
        (&[member], ..) => pin(device, member),
        _ => residents.iter().fold(Form::new("Who are you?"), |form, &it| form.open(device.name(it), Door(Page::Pin(it)))),
    }
}

fn name() -> Form {
    let form =
        Form::new("Join").line("Your name, as everyone will see it:").field(Field::Text(NAME_BYTES_MAX));
    form.submit(|device, typed| {
        is_fit_name(typed.trim()).then_some(()).ok_or("Type your name.")?;
        Ok(Step::Push(Door(Page::NewWords(typed.trim().into(), Words(device.board.entropy()), 0))))
    })
}

fn new_words(name: String, made: Words, first: usize) -> Form {
    let all = words::of(&made);
    let numbered =
        Vec::from_iter(all.split(' ').zip(1..).map(|(word, number)| format!("{number:>2} {word:<12}")));
    let (left, right) = numbered[first..first + WORDS_PER_PAGE].split_at(WORDS_PER_PAGE / 2);
    let form = Form::new("Your recovery words")
        .soft("Write them on paper, and show them to nobody. Only they can bring your account back.");
    let form = left.iter().zip(right).fold(form, |form, (left, right)| form.line(format!("{left}  {right}")));
    match first + WORDS_PER_PAGE {
        WORDS => form.open("I have written all 24", Door(Page::Typing(Vec::new(), Errand::Join(name, made)))),
        next => form.open("The other 12", Door(Page::NewWords(name, made, next))),
    }
}

fn typing(mut so_far: Vec<&'static str>, errand: Errand, typed: &str) -> Form {
    let ask = if matches!(errand, Errand::Join(..)) {
        "Check your paper: type each word."
    } else {
        "Type your recovery words."
    };
    Form::new(&format!("Word {} of {WORDS}", so_far.len() + 1))
        .line(ask)
        .soft("Its first four letters will do.\n")
        .soft(words::complete(typed).unwrap_or_default())
        .field(Field::Word)
        .submit(move |device, typed| {
            let word = words::complete(typed).ok_or("No recovery word is spelt so.")?;
            if matches!(&errand, Errand::Join(_, made) if words::of(made).split(' ').nth(so_far.len()) != Some(word)) {
                return Err("That is not the word. Go back with Esc, and correct your paper.".into());
            }
            so_far.push(word);
            if so_far.len() < WORDS {
                return Ok(Step::Push(Door(Page::Typing(so_far, errand))));
            }
            let read = words::read(&so_far.join(" ")).map_err(sentence)?;
            match (errand, words::holder(&read, device.charter())) {
                (Errand::Join(name, _), _) => device.apply(&read, Some(&name)).map(|()| Step::Session(None)),
                (Errand::Move, Some((member, _))) => device.ask_for_move(member, &read).map(|()| Step::Session(None)),
                (Errand::Recover, Some((member, seed))) => {
                    let claim = Claim { member, seed, is_new: false };
                    device.check_household(member).map(|()| Step::Root(Door(Page::NewPin(claim, None))))
                }
                (Errand::Recover, None) if device.profile.residents.is_empty() => {
                    Ok(Step::Root(Door(Page::Unknown(read))))
                }
                (_, None) => Err("This handset knows no member with those words. If you joined lately, have the steward load today's exchange file.".into()),
            }
        })
}

fn unknown(words: Words) -> Form {
    Form::new("Unknown words")
        .line("This handset knows no member with those words. If you joined after it was made, ask the steward for your member's number.\n")
        .choice("I have my number", move |device, _| device.apply(&words, None).map(|()| Step::Root(Door(Page::Number))))
}

fn waiting(applicant: Applicant) -> Form {
    let asking = |words| {
        Form::new("Asking the relays")
            .tone(Tone::Waiting)
            .live()
            .line(format!("{words} That takes some minutes, within their reach.\n"))
    };
    let form = match (&applicant.plea, applicant.number) {
        (Plea::Move(..), Some(_)) => asking("Has your account been moved?".into()),
        (_, Some(number)) => asking(format!("Are you member {}?", number.0)),
        (Plea::Move(..), None) => Form::new("Shut the thief out")
            .line("Have the steward freeze your key, and then move your account with your code.\n"),
        (Plea::Admit(_), None) => Form::new("Joining")
            .line("The steward scans your code, and then tells you your member's number.\n"),
        (Plea::Nothing, None) => Form::new("Joining").line("Ask the steward for your member's number.\n"),
    };
    let form = match applicant.plea.clone() {
        Plea::Admit(code) => {
            form.open("Show my code", Door(Page::Code(code))).open("Type my number", Door(Page::Number))
        }
        Plea::Nothing => form.open("Type my number", Door(Page::Number)),
        Plea::Move(code, member) => form.open("Show my code", Door(Page::Code(code))).choice(
            "The steward has moved it",
            move |device, _| {
                device
                    .set_applicant(Some(Applicant { number: Some(member), ..applicant }))
                    .map(|()| Step::Stay)
            },
        ),
    };
    form.open("Start again", Door(Page::Abandon))
}

fn number(applicant: Applicant) -> Form {
    let form = Form::new("Your number")
        .line("The number that the steward's page shows for you:")
        .field(Field::Text(9));
    form.submit(move |device, typed| {
        let number = MemberId(typed.trim().parse().map_err(|_| "Type it in digits.")?);
        if number.index() >= device.charter().members.len() {
            return Err("This handset has no room for that number. If it is right, have the steward load today's exchange file.".into());
        }
        device.set_applicant(Some(Applicant { number: Some(number), ..applicant })).map(|()| Step::Session(None))
    })
}

pub fn new_pin(device: &Device, claim: Claim, first: Option<String>) -> Form {
    let ask = if first.is_some() { "Type it once more:" } else { "Choose a PIN of 4 to 12 digits:" };
    let form = Form::new("New PIN").line(format!("Welcome, {}.\n", device.name(claim.member))).line(ask);
    form.field(Field::Pin).submit(move |device, typed| match first {
        None if DIGITS.contains(&typed.len()) => {
            Ok(Step::Push(Door(Page::NewPin(claim, Some(typed.into())))))
        }
        None => Err("It needs four digits at least.".into()),
        Some(first) if first == typed => {
            device.settle(claim, typed).map(|()| Step::Session(Some(claim.member)))
        }
        Some(_) => Err("That is not the same. Type it again, or go back with Esc.".into()),
    })
}

fn pin(device: &Device, member: MemberId) -> Form {
    Form::new("Locked")
        .line(format!("{}, type your PIN:", device.name(member)))
        .field(Field::Pin)
        .choice("Unlock", move |device, typed| {
            DIGITS.contains(&typed.len()).then_some(()).ok_or("A PIN has four digits at least.")?;
            device.check_pin(member, typed).map(|()| Step::Session(Some(member)))
        })
        .open("I forgot my PIN", Page::RECOVER)
}
