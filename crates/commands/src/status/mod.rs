mod network;
mod slowness;

use std::{convert::Infallible, path::PathBuf, str::FromStr};

use anyhow::anyhow;
use larkspur_client::{Code, Fate, Inclusion, Key, Options};
use larkspur_proof::{Transaction, codec::Codec};

use crate::{
    common::{Advise, Exit, Failure, Output, Result, TrustArgs, once_caught_up},
    present,
    user::{self, Held, OutArgs, Promise, Summary},
};

/// Show the committee and the ledger, or where one transaction stands
///
/// Given a pre-confirmation, it also checks it against the ledger, and exits with 6 if the ledger
/// contradicts it. With --wait, a false one ends in a file of evidence. If the committee is being
/// restarted it says so, and with --wait it presents the pre-confirmation.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  larkspur status\n  larkspur status payment.lkpc --wait")]
pub struct Args {
    /// A transaction's id, a position such as 1042:17, or the file of a transaction or a proof
    #[arg(value_name = "ID|POSITION|FILE")]
    subject: Option<Subject>,
    /// Wait until it is final on the ledger
    // Gains the final proof in one call. Off because it can take two rounds. Use it when the next
    // step needs settlement. Not measured, and no journal entry.
    #[arg(long, requires = "subject")]
    wait: bool,
    #[command(flatten)]
    out: OutArgs,
    #[command(flatten)]
    committee: TrustArgs,
}

#[derive(Clone)]
enum Subject {
    Key(Key),
    File(PathBuf),
}

impl FromStr for Subject {
    type Err = Infallible;

    fn from_str(text: &str) -> std::result::Result<Self, Infallible> {
        let key = text.parse().map(Key::Id).or_else(|_| text.parse().map(Key::Position));
        Ok(key.map_or_else(|_| Self::File(text.into()), Self::Key))
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args, output: Output) -> Result {
    args.out.check()?;
    let client = user::connect(&args.committee, Options::default())?;
    if let Some(Subject::File(path)) = &args.subject
        && args.wait
    {
        user::wait_for_epoch_of(path, &client).await;
    }
    let promise = match &args.subject {
        Some(Subject::File(path)) => Promise::in_file(path, &client).await,
        _ => Promise::default(),
    };
    let show = |inclusion: &Inclusion| {
        promise.check(inclusion)?;
        args.show(inclusion, output)
    };
    let look_up = async |key| match once_caught_up(async || client.inclusion(key).await).await {
        Ok(Some(inclusion)) => show(&inclusion),
        Ok(None) => args.wait_for_unknown(output).map(|()| true),
        Err(error) if args.wait && error.is_transient() => Ok(true),
        Err(error) => Err(user::explain(error)),
    };
    let held = match &args.subject {
        None if args.out.is_given() => {
            return Err(anyhow!("--out saves a transaction's proof, and no transaction was named"))
                .advise("give an id, a position or a file; to save this report, redirect stdout");
        }
        None => return network::show(&client, output).await,
        Some(Subject::Key(Key::Id(id))) => Held::Id(*id),
        Some(Subject::Key(position)) => {
            if look_up(*position).await? {
                args.show(&client.wait_final(*position).await.map_err(user::explain)?, output)?;
            }
            return Ok(());
        }
        Some(Subject::File(path)) if !path.exists() => {
            return Err(anyhow!("{} is no id, position or file", path.display()))
                .advise("an id has 80 hexadecimal digits, and a position is written like 1042:17");
        }
        Some(Subject::File(path)) if Transaction::from_bytes(user::read(path)?).is_ok() => {
            Held::read(path, &client).await?
        }
        Some(Subject::File(path)) => match user::read_proof(path, &client).await? {
            Inclusion::Certified(preconfirmation) => {
                let preconfirmation = present::with_transaction(path, preconfirmation);
                let inclusion =
                    match once_caught_up(async || client.check(&preconfirmation).await).await {
                        // The ledger is away, or a follower is behind. The wait makes the same check.
                        Err(error) if args.wait && error.is_transient() => {
                            Inclusion::Certified(preconfirmation.clone())
                        }
                        checked => checked.map_err(user::explain)?,
                    };
                let waits = args.show(&inclusion, output)?;
                if !inclusion.is_final()
                    && let Some(window) = client.open_window().await
                {
                    output.progress(present::describe(&window).1);
                }
                if waits {
                    let wait = client.wait_honoured(&preconfirmation);
                    let proof = present::with_predecessors(path, &client, wait).await;
                    args.show(&Inclusion::Settled(proof.map_err(user::explain)?), output)?;
                }
                return Ok(());
            }
            other => Held::Id(*other.id()),
        },
    };
    // Only its signed bytes can be sought in the log, once the ledger has forgotten its id.
    let is_pruned = matches!(held, Held::Transaction(_))
        && client
            .ledger_inclusion(Key::Id(held.id()))
            .await
            .is_err_and(|it| it.code() == Some(Code::Pruned));
    if !is_pruned && !look_up(Key::Id(held.id())).await? {
        return Ok(());
    }
    match held.fate(&client, args.wait).await? {
        Fate::Settled(inclusion) => show(&inclusion).map(drop),
        Fate::Dead(proof) => promise.check_absence(&proof).and(Err(user::dead(&proof))),
        Fate::Unknown => Err(held.unknown()),
    }
}

impl Args {
    /// For a transaction that nobody knows: it fails without `--wait`.
    fn wait_for_unknown(&self, output: Output) -> Result {
        if self.wait {
            output.progress("nobody knows it yet; waiting...");
            return Ok(());
        }
        let error = anyhow!("neither the members nor the ledger know this transaction");
        Err(Failure::new(Exit::Unknown, error).advise(
            "it may still settle: pass --wait, or ask `larkspur fate` before you sign a replacement",
        ))
    }

    /// Prints an inclusion, and says whether to wait for a later one. If not, it saves this one.
    fn show(&self, inclusion: &Inclusion, output: Output) -> Result<bool> {
        let (summary, waits) = (Summary::of(inclusion), self.wait && !inclusion.is_final());
        // An interruption would leave a weaker proof under the name that was meant for a final one.
        let summary = if waits { summary } else { summary.saved_if_asked(inclusion, &self.out)? };
        output.print(&summary, &summary)?;
        if waits {
            output.progress("waiting for the ledger's round...");
        }
        Ok(waits)
    }
}
