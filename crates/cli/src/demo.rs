use std::time::Instant;

use anyhow::Result;
use harrow_base::radio::Band;
use harrow_charter::MemberId;
use harrow_cluster::{Cluster, Layout};
use harrow_daemon::Client;
use harrow_daemon::api::forms::{NewPayment, NewText, Notice};
use harrow_scenario::draft::{HandsetRow, LinkRow, MemberRow, Settings, SiteKind, SiteRow};
use harrow_scenario::{Draft, Scenario};

use crate::cluster::until_interrupted;
use crate::{member, money};

/// Each place, and how many kilometres up the valley it is.
const RELAYS: [(&str, f64); 8] = [
    ("church", 0.0),
    ("mill", 0.6),
    ("school", 1.1),
    ("bridge", 1.7),
    ("inn", 2.2),
    ("barn", 2.9),
    ("quarry", 4.0),
    ("ridge", 5.5),
];
const SPOTS: [(&str, f64); 2] = [("market", 0.8), ("farm", 7.0)];
/// Each member, and where they are.
const MEMBERS: [(&str, &str); 3] = [("Ada", "market"), ("Bruno", "market"), ("Cleo", "farm")];

/// Start a small valley of real processes, and watch a payment and a text arrive
#[derive(clap::Args)]
pub struct Args {
    /// Leave the valley running afterwards, to try the other commands on
    #[arg(long)]
    stay: bool,
    /// How many times faster than life
    #[arg(long, value_name = "N", default_value_t = 1.0)]
    speed: f64,
}

pub fn run(args: Args) -> Result<()> {
    let (began, draft, scratch) =
        (Instant::now(), valley(), tempfile::Builder::new().prefix("harrow").tempdir()?);
    let (scenario, source) = (Scenario::found(&draft)?, scratch.path().join("scenario"));
    draft.write(&source)?;
    let (start_unix_s, first_port) =
        (Layout::soonest_start(&scenario, began.elapsed()), Layout::free_ports(scenario.nodes.len())?);
    let layout = Layout { start_unix_s, speed: args.speed, machines: Vec::new(), first_port };

    until_interrupted(async {
        let mut cluster = Cluster::start(scenario, &source, layout.clone(), 0, scratch.path()).await?;
        let handsets = [0, 1, 2].map(|n| Client(cluster.folder(cluster.scenario().handset_of(MemberId(n)))));
        println!("{} relays, {} handsets and the air between them are running,", RELAYS.len(), MEMBERS.len());
        println!("each as a process of its own. Everything below goes by simulated LoRa.\n");
        layout.sleep_until(harrow_base::Time::ZERO).await;
        cluster.watch_over(story(&handsets)).await??;
        if args.stay {
            println!("\nThe valley runs until Ctrl-C. In another terminal, try:\n");
            println!("  export HARROW_HANDSET={}", handsets[0].0.path().display());
            println!("  harrow pay Cleo 3.20 --wait\n  harrow text Bruno 'Lovely cheese'\n  harrow balance");
            println!("  harrow audit {}/nodes/*", scratch.path().display());
            cluster.watch_over(std::future::pending::<()>()).await?;
        }
        cluster.finish().await.map(drop)
    })
}

async fn story(handsets @ [ada, bruno, cleo]: &[Client; 3]) -> Result<()> {
    let (payee, note) = ("Bruno".into(), "cheese".into());
    let keyed_s = ada.pay(&NewPayment { id: 1, payer: None, payee, amount: 1250, note }).await?.keyed_s;
    let tell = |at_s: f64, words: &str| println!("{:>6.1} s  {words}", at_s - keyed_s);
    tell(keyed_s, "At the market, Ada pays Bruno 12.50 for cheese. Her handset says: pending.");
    if let (at_s, Notice::Received(taking)) = next(bruno, |saw| matches!(saw, Notice::Received(_))).await? {
        let (amount, signers) = (money::show(taking.amount), taking.signers.join(", "));
        tell(at_s, &format!("Bruno holds a certificate for {amount}, signed by the relays at {signers}."));
    }
    if let (at_s, Notice::Shown { state, .. }) = next(ada, |saw| matches!(saw, Notice::Shown { .. })).await? {
        tell(at_s, &format!("Ada's handset says: {}.", format!("{state:?}").to_lowercase()));
    }

    let text = NewText {
        id: 2,
        sender: None,
        recipient: "Cleo".into(),
        body: "Got the cheese, home by noon".into(),
    };
    tell(ada.text(&text).await?.written_s, "Ada texts Cleo, at the farm, far out of her handset's range.");
    if let (at_s, Notice::Stored(text)) = next(cleo, |saw| matches!(saw, Notice::Stored(_))).await? {
        tell(at_s, &format!("Cleo's handset shows {:?} from {}.\n", text.body, text.sender));
    }
    for handset in handsets {
        handset.balances().await?.iter().for_each(|balance| println!("{}", member::balance(balance)));
    }
    Ok(())
}

/// Waits for a handset to show something.
async fn next(handset: &Client, is_awaited: fn(&Notice) -> bool) -> Result<(f64, Notice)> {
    let mut last = 0;
    loop {
        for entry in handset.feed(last, 60).await?.notices {
            if is_awaited(&entry.notice) {
                return Ok((entry.at_s, entry.notice));
            }
            last = entry.number;
        }
    }
}

fn valley() -> Draft {
    let site = |kind, (name, x_km): (&str, f64)| SiteRow {
        site: name.into(),
        kind,
        village: "Harrow".into(),
        x_km,
        y_km: 0.0,
    };
    let relays = RELAYS.into_iter().map(|place| site(SiteKind::Relay, place));
    let sites: Vec<_> = relays.chain(SPOTS.into_iter().map(|place| site(SiteKind::Spot, place))).collect();
    let pairs = sites.iter().flat_map(|from| sites.iter().map(move |to| (from, to)));
    let links =
        pairs.filter(|(from, to)| from.site != to.site || from.kind == SiteKind::Spot).map(|(from, to)| {
            let snr_db = (15.0 - 6.0 * (from.x_km - to.x_km).abs()) as f32;
            LinkRow { from: from.site.clone(), to: to.site.clone(), snr_db, loss: 0.02 }
        });
    let radio =
        Band { channels: 8, max_frame_bytes: 200, duty_cycle: 0.01, duty_window_s: 3600, fading_db: 3.0 };
    Draft {
        settings: Settings { seed: 1, start_hour: 9.0, end_s: 365.0 * 86_400.0, nearby_km: 8.0, radio },
        links: links.collect(),
        handsets: MEMBERS.map(|(name, home)| HandsetRow { handset: name.into(), home: home.into() }).into(),
        members: MEMBERS
            .map(|(name, _)| MemberRow { member: name.into(), handset: name.into(), credit_limit: 10_000 })
            .into(),
        events: Vec::new(),
        sites,
    }
}
