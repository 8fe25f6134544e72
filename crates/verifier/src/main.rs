//! `harrow-verifier DIRECTORY.json` reads certificates in hexadecimal, one a line, and answers each with
//! a line of JSON: its `ward`, `round`, `voters` and `certified` orders, or why it is `rejected`.

use anyhow::{Context, Result};
use harrow_verifier::{Certificate, Directory};
use serde_json::{Value, json};

fn main() -> Result<()> {
    let path = std::env::args().nth(1).context("name a file that `harrow public-keys` wrote")?;
    let file = std::fs::read(&path).with_context(|| format!("cannot read {path}"))?;
    let directory = serde_json::from_slice(&file).with_context(|| format!("{path} is no directory"))?;
    for line in std::io::stdin().lines() {
        let verdict = judge(line?.trim(), &directory);
        println!("{}", verdict.unwrap_or_else(|why| json!({"rejected": why.to_string()})));
    }
    Ok(())
}

fn judge(hex: &str, directory: &Directory) -> Result<Value> {
    let certificate = Certificate::parse(&hex::decode(hex)?, directory)?;
    let certified = certificate.verify(directory)?;
    let voters: Vec<_> = certificate.votes.iter().map(|vote| vote.seat).collect();
    Ok(
        json!({"ward": certificate.ward, "round": certificate.round, "voters": voters, "certified": certified}),
    )
}
