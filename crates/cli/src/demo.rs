use std::{
    env,
    fmt::Display,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow};
use larkspur_client::{Client, Key, Outcome};
use larkspur_harness::{
    cluster::{Cluster, Options},
    faults::{Action, Target},
};
use larkspur_proof::{Committee, Preconfirmation, SecretKey, codec::Codec};
use serde_json::json;

use crate::{
    common::{Exit, Failure, Output, Result},
    trial,
};

const ROUND: Duration = Duration::from_secs(2);
const TIME_LIMIT: Duration = Duration::from_secs(300);

/// See it work: payments confirmed, verified offline, carried through a crash, and settled
#[derive(clap::Args)]
pub struct Args {}

#[tokio::main(worker_threads = 2)]
pub async fn run(Args {}: Args, output: Output) -> Result {
    let shown = trial::unless_interrupted(tokio::time::timeout(TIME_LIMIT, show(output))).await?;
    shown.context("interrupted")?.context("the demo did not finish in time")?
}

async fn show(output: Output) -> Result {
    say(output, "1. Start four members and a base ledger, each its own process.")?;
    let options = Options { round: ROUND, ..Options::new(env::current_exe()?, 4) };
    let mut cluster = Cluster::start(&options).await?;
    let (client, key) = (cluster.client()?, SecretKey::from_seed(&rand::random()));
    client.ready().await;
    let mut payer = Payer { client, key, output, paid: Vec::new() };
    say(output, "   They are up. Any one of the four may crash or be Byzantine.")?;

    say(output, "\n2. Pay. Each answer fixes a position in the order, for ever.")?;
    payer.pay(&["Ada pays Bo 5", "Bo pays Cy 3", "Cy pays Ada 1"]).await?;

    say(
        output,
        "\n3. Verify an answer as a merchant would: offline, with only the committee file.",
    )?;
    verify_offline(&payer.paid[0], cluster.committee(), output)?;

    say(output, "\n4. Kill the leader, and go on paying.")?;
    for member in cluster.apply(Action::Kill, Target::Leader).await?.iter() {
        say(output, format!("   Member {member} was leading, and is dead."))?;
    }
    payer.pay(&["Ada pays Di 8", "Di pays Bo 2"]).await?;

    say(output, "\n5. Go past the committee, straight to the ledger. No member can stop this.")?;
    let forced = payer.client.sign(b"Ed withdraws 40", &payer.key);
    let slot = payer.client.force(&forced).await?.position();
    say(output, format!("   {:16} has the ledger's receipt for {slot}", "Ed withdraws 40"))?;

    say(
        output,
        "\n6. Wait for settlement. A round takes 2 seconds here, and 12 minutes at Larkspur.",
    )?;
    for payment in &payer.paid {
        let position = payer.client.wait_honoured(payment).await?.position();
        say(output, format!("   {:16} settled at {position}, as promised", payload(payment)))?;
    }
    let position = payer.client.wait_settled(Key::Id(*forced.id())).await?.position();
    say(output, format!("   {:16} settled at {position}", "Ed withdraws 40"))?;
    // A quorum hides a member that has crashed or is stuck.
    cluster.wait_until_ready().await.map_err(|error| Failure::new(Exit::Violation, error))?;
    say(output, "\nEvery promise was kept. For a committee of your own to play with: larkspur dev")
}

struct Payer {
    client: Client,
    key: SecretKey,
    output: Output,
    paid: Vec<Preconfirmation>,
}

impl Payer {
    async fn pay(&mut self, payments: &[&str]) -> Result {
        for payment in payments {
            let (transaction, sent) =
                (self.client.sign(payment.as_bytes(), &self.key), Instant::now());
            let confirmed = match self.client.submit(transaction).await {
                Outcome::Confirmed(confirmed) => confirmed,
                Outcome::Refused(refusal) => return Err(Failure::new(Exit::Refused, refusal)),
                Outcome::Unknown { .. } => {
                    return Err(Failure::new(Exit::Unknown, anyhow!("no answer")));
                }
            };
            let (position, ms) = (confirmed.position(), sent.elapsed().as_millis());
            say(self.output, format!("   {payment:16} confirmed at {position} in {ms} ms"))?;
            self.paid.push(confirmed);
        }
        Ok(())
    }
}

fn verify_offline(payment: &Preconfirmation, committee: &Committee, output: Output) -> Result {
    let (file, started) = (payment.to_bytes(), Instant::now());
    let (bytes, mut received) = (file.len(), Preconfirmation::from_bytes(file)?);
    let (position, took) = (received.verify(committee)?, started.elapsed());
    let (what, signers) = (payload(&received), received.certified.certificate().signers.len());
    say(
        output,
        format!("   {what:16} is at {position}, say {signers} members ({bytes} bytes, {took:.1?})"),
    )?;

    received.entry += 1;
    let why = received.verify(committee).err().context("a forgery was accepted")?;
    say(output, format!("   Moved one place, it is rejected: {why}."))
}

fn payload(payment: &Preconfirmation) -> String {
    let bytes = payment.transaction.as_ref().map(|transaction| transaction.payload());
    String::from_utf8_lossy(bytes.unwrap_or_default()).into_owned()
}

fn say(output: Output, text: impl Display) -> Result {
    output.print(&json!({ "text": text.to_string().trim() }), text)
}
