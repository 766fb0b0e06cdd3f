//! What the commands that run until they are stopped share.

use std::{io, net::SocketAddr, num::NonZero};

use anyhow::{Context, anyhow};
use larkspur_api::server::{OVERFLOW_CONNECTIONS, Tls};
use rustix::{
    io::fcntl_dupfd_cloexec,
    process::{Resource, Rlimit, getrlimit, setrlimit},
};
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
};

use super::{Advise, Result};

/// Beside the connections of clients: up to 512 handshakes at the port for peers, 300 for links,
/// files, and the connections that the client port and the admin port are refusing.
const OTHER_DESCRIPTORS: u64 = 1_280 + 2 * OVERFLOW_CONNECTIONS as u64;

/// Lowers a limit on connections to what the hard limit on open files allows, with a warning.
pub fn affordable_connections(wanted: NonZero<usize>) -> NonZero<usize> {
    let hard_limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    match NonZero::new(hard_limit.saturating_sub(OTHER_DESCRIPTORS) as usize) {
        Some(allowed) if allowed < wanted => {
            tracing::warn!(wanted, allowed, "raise `ulimit -n` to serve more connections");
            allowed
        }
        _ => wanted,
    }
}

/// Makes sure that callers cannot take every descriptor: the next write would fail, and stop the
/// process. Most systems start one with room for 1,024, and let it ask for more.
pub fn reserve_descriptors(max_connections: usize) -> Result {
    let needed = OTHER_DESCRIPTORS.saturating_add(max_connections as u64);
    let limit = getrlimit(Resource::Nofile);
    if let Some(most) = limit.maximum.filter(|&most| most < needed) {
        return Err(anyhow!("this process may open {most} files, and needs {needed}"))
            .advise("raise the hard limit: `ulimit -n`, or LimitNOFILE in a systemd unit");
    }
    // `None` is no limit, which not every system accepts for the current one.
    let current = limit.current.map(|current| limit.maximum.unwrap_or(current.max(needed)));
    setrlimit(Resource::Nofile, Rlimit { current, ..limit })?;
    // Linux stalls a thread for tens of milliseconds each time that it grows the table of
    // descriptors. Opening the highest one makes it do that now, and not when a client chooses.
    _ = fcntl_dupfd_cloexec(io::stderr(), (needed - 1).try_into().unwrap_or_default());
    Ok(())
}

/// Listens at `address`, or advises another port.
pub async fn bind(address: SocketAddr) -> Result<TcpListener> {
    let bound = TcpListener::bind(address).await;
    bound.with_context(|| format!("cannot listen on {address}")).advise("choose another port")
}

/// Keeps SIGHUP from killing a node while it reads its settings. Tokio never removes a handler.
pub fn survive_hangups() -> Result {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let _inside = runtime.enter();
    Ok(signal(SignalKind::hangup()).map(drop)?)
}

/// Calls `reload` on each SIGHUP, which is caught from this call on. It may read files. If it fails,
/// it must have changed nothing.
pub fn on_hangup(reload: impl Fn() -> anyhow::Result<()> + Clone + Send + 'static) -> Result {
    let mut hangups = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            if let Ok(Err(error)) = tokio::task::spawn_blocking(reload.clone()).await {
                tracing::error!(error = format!("{error:#}"), "nothing was reloaded");
            }
        }
    });
    Ok(())
}

/// For the nodes that have no configuration file.
pub fn reload_tls_on_hangup(tls: Option<Tls>) -> Result {
    on_hangup(move || {
        match tls.as_ref().map(Tls::reload).transpose()? {
            Some(()) => tracing::info!("reloaded the TLS certificate"),
            None => tracing::info!("there is nothing to reload"),
        }
        Ok(())
    })
}

/// Resolves on SIGTERM or Ctrl-C. Both are caught from this call on.
pub fn stop_signal() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
