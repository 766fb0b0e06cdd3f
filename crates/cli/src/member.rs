use std::path::PathBuf;

use larkspur_member::{Config, RunError};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::{
    frame::{Advise, Result, reserve_descriptors, stop_signal},
    setup::permit,
};

/// Run one member of the committee. On SIGTERM or Ctrl-C it hands over the lead, then stops
#[derive(clap::Args)]
pub struct Args {
    /// The member's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result {
    let config = Config::load(&args.config).advise("see docs/operate/configuration.md")?;
    permit::require_spent(&config.key)?;
    reserve_descriptors(config.limits.max_connections.get())?;
    let stop_signal = stop_signal()?;
    // Unhandled, a limit on file size would kill the member. Handled, it is a write that fails.
    let _too_large = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
    let stop = CancellationToken::new();
    let stopper = stop.clone();
    tokio::spawn(async move {
        stop_signal.await;
        stopper.cancel();
    });
    let ended = tokio::task::spawn_blocking(move || larkspur_member::run(&config, &stop)).await?;
    let advice = match &ended {
        Err(RunError::Halt(_)) => "keep the data as it is, and see docs/operate/evidence.md",
        Err(RunError::Disk(_)) => "make room or mend the disk, then start the member again",
        _ => "nothing has been changed on disk: correct this, then start the member again",
    };
    ended.advise(advice)
}
