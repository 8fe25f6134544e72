use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use harrow_charter::Charter;
use harrow_charter::signature::Pairings;
use harrow_daemon::api::forms::{Receipt, Taking};
use harrow_daemon::{FileError, Folder, Snapshot, money, read_charter};
use harrow_ledger::papers::{Certificate, PaidFor};
use serde_json::json;

/// An old charter lacks the keys of newer members and relays, so it cannot tell their signatures from forgeries.
const IF_OLD: &str = "If the charter is older than the payment, check again with today's, \
                      which `harrow steward charter FILE` saves from any member's handset";

/// Check a saved receipt, with no radio and no running node
#[derive(clap::Args)]
pub struct Args {
    /// A file saved from the till, or from `harrow receipt`
    receipt: PathBuf,
    /// The exchange's charter, which holds the witnesses' keys
    #[arg(long, value_name = "FILE", required_unless_present = "handset")]
    charter: Option<PathBuf>,
    /// Use the charter of the node with this folder
    #[arg(long, value_name = "FOLDER", env = "HARROW_HANDSET")]
    handset: Option<PathBuf>,
    /// Print what the certificate proves as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let charter = match args.charter {
        Some(path) => read_charter(&path)?,
        None => todays_charter(&Folder::at(args.handset.unwrap_or_default()))?,
    };
    let place = args.receipt.display();
    let file = std::fs::read(&args.receipt)
        .reading(&args.receipt, "name a file that `harrow receipt` or the till saved")?;
    let receipt: Receipt = serde_json::from_slice(&file).with_context(|| {
        format!("{place} is not a receipt: save it again, with “Save the receipt” or `harrow receipt`")
    })?;
    let refund_of = check(&receipt, &charter).with_context(|| format!("{place} is NOT genuine"))?;

    let Taking { payer, seq, payee, amount, signers, .. } = receipt.taking;
    if args.json {
        println!(
            "{:#}",
            json!({ "payer": payer, "seq": seq, "payee": payee, "amount": amount, "signers": signers, "refund_of": refund_of })
        );
    } else {
        let (amount, signers) = (money::show(amount), signers.join(", "));
        println!(
            "genuine: {payer:?} paid {payee:?} {amount}, as their payment number {seq}, signed by {signers}"
        );
        if let Some(number) = receipt.refund_of {
            let proof = if refund_of.is_some() { "The certificate says" } else { "Nothing proves" };
            println!("{proof} that it refunds payment number {number} of {payee:?}.");
        }
    }
    Ok(())
}

/// The folder's file has the charter that the node began with, and its database the amendments since.
fn todays_charter(folder: &Folder) -> Result<Charter> {
    let (charter, path) = (folder.charter()?, folder.database());
    let disk = Snapshot::take(&path).and_then(|snapshot| snapshot.open()?.disk());
    let disk = disk.with_context(|| path.display().to_string())?;
    Ok(harrow_node::latest_charter(&charter, &Pairings, [&disk]).unwrap_or(charter))
}

/// A reader believes the receipt's plain words, so each of them must be what the certificate says. Returns the payment that it is
/// proven to refund. An earlier release's refund named that only beside its order.
fn check(Receipt { taking, exchange, refund_of, .. }: &Receipt, charter: &Charter) -> Result<Option<u32>> {
    let certificate = hex::decode(&taking.certificate)
        .ok()
        .and_then(|bytes| Certificate::from_stored(&bytes, charter).ok());
    let certificate = certificate
        .with_context(|| format!("its certificate is damaged, or from another exchange. {IF_OLD}"))?;
    ensure!(
        certificate.is_genuine(charter, &Pairings),
        "this exchange's witnesses did not sign its certificate. {IF_OLD}"
    );

    let [payer, payee] = [&taking.payer, &taking.payee].map(|name| charter.named(name));
    let if_unknown = |member: Option<_>| match member {
        Some(_) => "",
        None => ", unless a name has been corrected since this charter was saved: try today's",
    };
    let (place, order) = (certificate.certified())
        .find(|(_, order)| Some(order.payer) == payer && order.seq == taking.seq)
        .with_context(|| {
            format!("its certificate has no such payment with five votes{}", if_unknown(payer))
        })?;
    let proven = order.payment().map(|(payee, amount)| (Some(payee), amount.hundredths()));
    ensure!(
        proven == Some((payee, taking.amount)),
        "its payee or amount is not the one that was signed{}",
        if_unknown(payee)
    );

    let seats = charter.ward(certificate.batch.ward).seats;
    let signers = certificate.tally.backers(place).iter().map(|seat| charter.relay_name(seats[seat]));
    ensure!(signers.eq(&taking.signers), "it names other witnesses than those who signed");
    ensure!(
        *exchange == charter.name,
        "it names another exchange than {:?}, where it was paid",
        charter.name
    );
    let proven = order.paid_for.refund_of();
    ensure!(
        order.paid_for == PaidFor::Anything || *refund_of == proven,
        "what it says of a refund is not what was signed"
    );
    Ok(proven)
}
