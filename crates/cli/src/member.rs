use std::{
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Context;
use larkspur_base::Backend;
use larkspur_ledger::StandInBackend;
use larkspur_member::{Config, Informed, RunError};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::watch,
};
use tokio_util::sync::CancellationToken;

use crate::{
    common::{
        Advise, CommitteeArg, Result, affordable_connections, on_hangup, open_node,
        reserve_descriptors, stop_signal,
    },
    setup::permit,
};

/// A member that is informed (R19) sets this to its process id when it becomes its next binary.
const INFORMED_PROCESS: &str = "LARKSPUR_INFORMED_PROCESS";

/// Run one member of the committee. On SIGTERM or Ctrl-C it hands over leadership, then stops.
/// On SIGHUP it reloads its addresses for peers, its TLS certificate and its issuers of tokens.
/// On SIGUSR1 it stops waiting for the ledger after a restart of the whole committee
#[derive(clap::Args)]
pub struct Args {
    /// The member's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result {
    let informed = informed()?;
    let mut config = Config::load(&args.config).advise("see docs/operate/configuration.md")?;
    permit::require_spent(&config.key)?;
    let backend = backend(&config)?;
    let at_start = config.clone();
    config.limits.max_connections = affordable_connections(config.limits.max_connections);
    reserve_descriptors(config.limits.max_connections.get())?;
    let stop_signal = stop_signal()?;
    let (sender, settings) = watch::channel(config.clone());
    on_hangup(move || reload(&args.config, &at_start, &sender))?;
    warm_memory(config.warm_memory_mib);
    // Unhandled, a limit on file size would kill the member. Handled, it is a write that fails.
    let _too_large = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
    let stop = CancellationToken::new();
    let (stopper, stopped) = (stop.clone(), stop.clone());
    tokio::spawn(async move {
        stop_signal.await;
        stopper.cancel();
    });
    let own = informed.clone();
    let ended = tokio::task::spawn_blocking(move || {
        larkspur_member::run(&settings, &*backend, &own, &stop)
    })
    .await?;
    let advice = match &ended {
        Err(RunError::Superseded(_)) if stopped.is_cancelled() => return Ok(()),
        Err(RunError::Superseded(binary)) => return take_over(binary, &informed),
        Err(RunError::Upgrade(_)) => "see \"Upgrade\" in docs/operate/changes.md",
        Err(RunError::Copies(_)) => "see docs/operate/copies.md",
        Err(RunError::Sealed(_)) => {
            "it must never run again, so leave that file: start your new member instead. See \
             docs/operate/restart.md"
        }
        Err(RunError::Halt(_)) => "keep the data as it is, and see docs/operate/evidence.md",
        Err(RunError::Disk(_)) => "make room or repair the disk, then start the member again",
        // These come before the store is opened, which may upgrade it.
        Err(RunError::ReadCommittee(..) | RunError::NotTheFirst(_)) => {
            "nothing has been changed on disk: correct this, then start the member again"
        }
        _ => "correct this, then start the member again",
    };
    ended.advise(advice)
}

/// A signal reaches only the running process, so unlike a setting it cannot be left in force.
fn informed() -> Result<Informed> {
    let (informed, mut signals) = (Informed::default(), signal(SignalKind::user_defined1())?);
    if std::env::var(INFORMED_PROCESS) == Ok(std::process::id().to_string()) {
        informed.set();
    }
    let by_operator = informed.clone();
    tokio::spawn(async move {
        if signals.recv().await.is_some() && !by_operator.is_set() {
            tracing::warn!(
                "going on without the ledger, on the operator's word that no disk is old"
            );
            by_operator.set();
        }
    });
    Ok(informed)
}

fn backend(config: &Config) -> Result<Box<dyn Backend + Send>> {
    // The member reports a file that cannot be used.
    let committee = CommitteeArg { path: config.committee.clone() }.load().ok();
    let Some(committee) = committee.filter(|it| it.file().ledger.contract().is_some()) else {
        return Ok(Box::new(StandInBackend));
    };
    let url = config.ethereum_url.as_ref().context("this network settles on Ethereum");
    let url = url.advise("set ethereum_url to your own node in the member's configuration")?;
    let archives =
        config.open_archives(&committee).advise("correct `archives` in the configuration")?;
    Ok(Box::new(open_node(url, &committee)?.with_archives(archives)))
}

/// Replaces this process with the staged binary, which keeps its number and its arguments (N13).
fn take_over(binary: &Path, informed: &Informed) -> Result {
    let error = Command::new(std::path::absolute(binary)?)
        .args(std::env::args_os().skip(1))
        .envs(informed.is_set().then(|| (INFORMED_PROCESS, std::process::id().to_string())))
        .exec();
    Err(anyhow::Error::new(error).context(format!("cannot run {}", binary.display())))
        .advise("start the member with the new binary yourself")
}

/// `at_start` is the file as it was first read.
fn reload(path: &Path, at_start: &Config, running: &watch::Sender<Config>) -> anyhow::Result<()> {
    let new = Config::load(path)?;
    if at_start.reloaded(&new)? != new {
        tracing::warn!(
            "only dial, tls, clients.issuers, next_binary, key_command and next_key_command are reloaded: the other changes take a restart"
        );
    }
    let reloaded = running.borrow().reloaded(&new)?;
    running.send_replace(reloaded);
    Ok(())
}

/// Touches memory once, and has the allocator keep all that is freed. In a virtual machine a first
/// touch can cost milliseconds a huge page, which would otherwise be paid just as the load rises.
fn warm_memory(mib: u16) {
    if mib > 0 {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
        let mut memory = vec![0u8; usize::from(mib) << 20];
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
        let parts = memory.chunks_mut((usize::from(mib) << 20).div_ceil(threads));
        std::thread::scope(|scope| parts.for_each(|part| _ = scope.spawn(|| part.fill(1))));
        std::hint::black_box(memory);
    }
}
