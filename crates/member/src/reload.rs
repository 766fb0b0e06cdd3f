//! The settings that change while a member runs: `dial`, `tls` and `clients.issuers`.

use larkspur_api::server::TlsError;
use tokio::{sync::watch, task::spawn_blocking};

use crate::{Clients, Config, gateway::Reloader, links::Links};

/// Why a running member cannot take a new configuration.
#[derive(Debug, thiserror::Error)]
pub enum ReloadError {
    /// Open connections would not be covered by the change.
    #[error("turning {0} on or off takes a restart")]
    Switched(&'static str),
    /// The certificate or its key is unusable.
    #[error(transparent)]
    Tls(#[from] TlsError),
}

impl Config {
    /// This configuration, with those settings of `new` that can change while the member runs.
    pub fn reloaded(&self, new: &Self) -> Result<Self, ReloadError> {
        if self.tls.is_some() != new.tls.is_some() {
            return Err(ReloadError::Switched("TLS"));
        }
        if self.clients.issuers.is_empty() != new.clients.issuers.is_empty() {
            return Err(ReloadError::Switched("tokens"));
        }
        new.load_tls()?;
        let clients = Clients { issuers: new.clients.issuers.clone(), ..self.clients.clone() };
        Ok(Self { dial: new.dial.clone(), tls: new.tls.clone(), clients, ..self.clone() })
    }
}

/// Passes each new configuration on to the parts that use it.
pub async fn apply(mut settings: watch::Receiver<Config>, links: Links, gateway: Reloader) {
    while settings.changed().await.is_ok() {
        let (config, gateway) = (settings.borrow_and_update().clone(), gateway.clone());
        links.reload(&config);
        match spawn_blocking(move || gateway.reload(&config)).await {
            Ok(Ok(())) => tracing::info!("reloaded the configuration"),
            Ok(Err(error)) => tracing::error!(%error, "cannot reload the TLS certificate"),
            Err(_) => return,
        }
    }
}
