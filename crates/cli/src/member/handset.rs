//! The options that every member's command shares, and the session that it runs in.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use harrow_daemon::api::forms::Status;
use harrow_daemon::api::locks::{Door, Knock, Session};
use harrow_daemon::{Client, ClientError, Folder, Visit};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::output;

const LOCK_WAIT: std::time::Duration = std::time::Duration::from_secs(5);

/// The cure for a lost answer, where the request itself names what it does.
pub const AGAIN: &str = "give the same command again, which cannot do it twice";

/// The status of a refusal for want of a PIN.
const LOCKED: u16 = 423;

#[derive(clap::Args)]
pub struct Handset {
    /// The folder of a running handset
    #[arg(long, value_name = "FOLDER", env = "HARROW_HANDSET")]
    handset: PathBuf,
    /// Who does it, if the handset has several members. Their PIN is asked for, unless HARROW_PIN holds it
    #[arg(long, visible_alias = "from")]
    pub member: Option<String>,
    /// Print the API's own answer
    #[arg(long)]
    json: bool,
    /// Repeat a command whose answer was lost, with the key that its error gave. It is then done only once
    #[arg(long, value_name = "KEY", default_value_t = Client::fresh_key(), hide_default_value = true)]
    retry: String,
}

#[derive(clap::Args)]
pub struct Request {
    /// The request's number. Asking twice under one number does it once
    #[arg(long)]
    id: Option<u64>,
    #[arg(skip = Client::fresh_id())]
    fresh_id: u64,
    #[command(flatten)]
    pub handset: Handset,
}

impl Request {
    pub fn with_id(id: u64, handset: Handset) -> Self {
        Self { id: Some(id), fresh_id: Client::fresh_id(), handset }
    }

    pub fn id(&self) -> u64 {
        self.id.unwrap_or(self.fresh_id)
    }

    /// The handset's `start`, which vouches that the id is new. One that was typed in may not be.
    pub async fn start(&self) -> Result<Option<u64>> {
        if self.id.is_some() {
            return Ok(None);
        }
        Ok(Some(self.handset.door().get::<Status>("/v1/status").await?.start))
    }

    /// Unless the handset has turned the request down, an error says how to repeat it safely.
    pub async fn post<T: Serialize + DeserializeOwned>(
        &self,
        path: &str,
        form: &impl Serialize,
        words: impl Fn(&T) -> String,
    ) -> Result<()> {
        let cure = format!("try again with --id {}, which cannot do it twice", self.id());
        self.handset
            .report(&self.handset.change(&cure, async |visit| visit.post(path, form).await).await?, words)
    }
}

/// Turns a signal into an error, so that the command can say how to repeat its request.
pub async fn unless_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        done = work => done,
        () = harrow_daemon::interruption()? => Err(anyhow!("interrupted")),
    }
}

impl Handset {
    pub fn at(handset: PathBuf, json: bool) -> Self {
        Self { handset, member: None, json, retry: Client::fresh_key() }
    }

    /// For what needs no session.
    pub fn door(&self) -> Visit {
        Visit { key: Some(self.retry.clone()), ..Client(Folder::at(&self.handset)).visit() }
    }

    /// The member with their PIN, or `None` if it is not clear who is meant.
    pub async fn knock(&self) -> Result<Option<Knock>> {
        let Door { members, .. } = self.door().get("/v1/household").await?;
        let has_pin = match (&self.member, members.as_slice()) {
            (Some(name), members) => members.iter().any(|own| own.is_called(name) && own.has_pin),
            (None, [only]) => only.has_pin,
            (None, _) => return Ok(None),
        };
        let pin = if has_pin { secret("HARROW_PIN", "PIN")? } else { String::new() };
        Ok(Some(Knock { member: self.member.clone(), pin }))
    }

    /// Unlocks the handset for as long as `work` takes.
    pub async fn visit<T, E: Into<anyhow::Error>>(
        &self,
        work: impl AsyncFnOnce(&Visit) -> Result<T, E>,
    ) -> Result<T> {
        let mut visit = self.door();
        if let Some(knock) = self.knock().await? {
            visit.session = Some(visit.post::<Session>("/v1/unlock", &knock).await?.session);
        }
        let done = work(&visit).await;
        // If it fails, the handset has stopped or hangs, and nobody else knows the session.
        let _ = tokio::time::timeout(LOCK_WAIT, visit.post::<()>("/v1/lock", &())).await;
        done.map_err(|error| self.explain(error.into()))
    }

    /// The same for a request that may move money. Unless the handset has turned it down, an error says so, with the `cure`.
    pub async fn change<T>(
        &self,
        cure: &str,
        work: impl AsyncFnOnce(&Visit) -> Result<T, ClientError>,
    ) -> Result<T> {
        let mut may_be_taken = false;
        let work = async |visit: &Visit| {
            may_be_taken = true;
            let made = work(visit).await;
            may_be_taken = !matches!(made, Err(ClientError::Refused { status: 400..500, .. }));
            Ok(made?)
        };
        match self.visit(async |visit: &Visit| unless_interrupted(work(visit)).await).await {
            Err(error) if may_be_taken => Err(anyhow!("{error}. It may be done all the same: {cure}")),
            made => made,
        }
    }

    /// Adds the option that cures a refusal, which the API cannot know of.
    pub fn explain(&self, error: anyhow::Error) -> anyhow::Error {
        match error.downcast_ref() {
            Some(ClientError::Refused { status, sentence })
                if *status == LOCKED
                    || (self.member.is_none() && sentence.contains("name a member of this handset")) =>
            {
                anyhow!("{sentence} (say who with --member)")
            }
            _ => error,
        }
    }

    pub async fn get<T: Serialize + DeserializeOwned>(
        &self,
        path: &str,
        words: impl Fn(&T) -> String,
    ) -> Result<()> {
        self.print(&self.visit(async |visit| visit.get(path).await).await?, words)
    }

    pub async fn post<T: Serialize + DeserializeOwned>(
        &self,
        path: &str,
        form: &impl Serialize,
        words: impl Fn(&T) -> String,
    ) -> Result<()> {
        let post = async |visit: &Visit| visit.post(path, form).await;
        let made = if Visit::is_done_once_by_key(path) {
            self.visit(post).await
        } else {
            self.change(AGAIN, post).await
        };
        self.report(&made?, words)
    }

    pub async fn list<T: Serialize + DeserializeOwned>(
        &self,
        path: &str,
        words: fn(&T) -> String,
    ) -> Result<()> {
        self.get(path, |list: &Vec<T>| lines(list, words)).await
    }

    pub fn print<T: Serialize>(&self, answer: &T, words: impl Fn(&T) -> String) -> Result<()> {
        output::print(&self.render(answer, words)?)
    }

    /// The same after a change, which stands whether or not the answer can be written.
    pub fn report<T: Serialize>(&self, answer: &T, words: impl Fn(&T) -> String) -> Result<()> {
        self.render(answer, words).map(|text| output::report(&text))
    }

    fn render<T: Serialize>(&self, answer: &T, words: impl Fn(&T) -> String) -> Result<String> {
        let words = if self.json { json(answer)? } else { words(answer) };
        Ok(words.split('\n').map(|line| tame(line) + "\n").collect())
    }
}

pub fn lines<T>(list: &[T], words: impl Fn(&T) -> String) -> String {
    match list {
        [] => "nothing yet".into(),
        list => list.iter().map(|item| tame(&words(item))).collect::<Vec<_>>().join("\n"),
    }
}

/// Names and texts are other members' doing, and must not be able to steer the terminal.
fn tame(words: &str) -> String {
    words.replace(char::is_control, " ")
}

/// JSON lets DEL and the C1 controls stand in a string. Escaped, they keep their meaning and cannot steer the terminal.
pub fn json(answer: &impl Serialize) -> serde_json::Result<String> {
    let escape = |letter: char| match letter {
        '\u{7f}'..='\u{9f}' => format!("\\u{:04x}", u32::from(letter)),
        _ => letter.into(),
    };
    Ok(serde_json::to_string_pretty(answer)?.chars().map(escape).collect())
}

/// Secrets are never arguments, which every user of the machine can see.
pub fn secret(variable: &str, prompt: &str) -> Result<String> {
    let typed = || rpassword::prompt_password(format!("{prompt}: "));
    std::env::var(variable)
        .or_else(|_| typed())
        .map_err(|_| anyhow!("there is no terminal to ask at: set {variable}"))
}

/// Leaves out the values that are not given.
pub fn with_query<'a>(path: &str, values: impl IntoIterator<Item = (&'a str, Option<String>)>) -> String {
    let given = values.into_iter().filter_map(|(name, value)| Some((name, value?)));
    format!("{path}?{}", form_urlencoded::Serializer::new(String::new()).extend_pairs(given).finish())
}
