//! The settings that change while a member runs: `dial`, `tls`, `clients.issuers`, `next_binary`,
//! `key_command` and `next_key_command`.

use larkspur_api::server::TlsError;
use tokio::{sync::watch, task::spawn_blocking};

use crate::{Clients, Config, gateway::Reloader};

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
        let Self { dial, tls, next_binary, key_command, next_key_command, .. } = new.clone();
        Ok(Self { dial, tls, clients, next_binary, key_command, next_key_command, ..self.clone() })
    }
}

/// Passes each new configuration on to the parts that use it.
pub async fn apply(mut settings: watch::Receiver<Config>, gateway: Reloader) {
    while settings.changed().await.is_ok() {
        let (config, gateway) = (settings.borrow_and_update().clone(), gateway.clone());
        match spawn_blocking(move || gateway.reload(&config)).await {
            Ok(Ok(())) => tracing::info!("reloaded the configuration"),
            Ok(Err(error)) => tracing::error!(%error, "cannot reload the TLS certificate"),
            Err(_) => return,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::{KeyRing, Keys, TlsFiles};

    #[test]
    fn a_reload_refuses_a_chain_whose_second_certificate_has_lost_a_line() {
        let (dir, any_port) = (tempfile::tempdir().unwrap(), ([127, 0, 0, 1], 0).into());
        let files = TlsFiles { certificate: dir.path().join("cert"), key: dir.path().join("key") };
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        fs::write(&files.key, made.signing_key.serialize_pem()).unwrap();
        let (path, own) = (files.certificate.clone(), made.cert.pem());
        let config = Config { tls: Some(files), ..Config::new(any_port, any_port, any_port) };
        let takes = |second: &[&str]| {
            fs::write(&path, own.clone() + &second.join("\n")).unwrap();
            config.reloaded(&config).is_ok()
        };
        let lines = Vec::from_iter(own.lines());
        assert!(takes(&lines));
        for lost in 0..lines.len() {
            let damaged = [&lines[..lost], &lines[lost + 1..]].concat();
            assert!(!takes(&damaged), "it takes a chain without line {lost}");
        }
    }

    /// After a rotation, the operator moves `next_key_command` to `key_command` and deletes the old secret.
    #[test]
    fn a_second_rotation_by_key_command_needs_no_restart() {
        let secret = || vec!["printf".into(), "%s".into(), Keys::generate().secret_text()];
        let any_port = ([127, 0, 0, 1], 0).into();
        let mut running = Config::new(any_port, any_port, any_port);
        (running.key_command, running.next_key_command) = (vec!["false".into()], secret());
        let mut new = running.clone();
        new.key_command = std::mem::replace(&mut new.next_key_command, secret());
        assert!(KeyRing::load(&new).is_ok());
        let keys = KeyRing::load(&running.reloaded(&new).unwrap());
        assert!(keys.is_ok(), "it still runs the retired secret's command");
    }
}
