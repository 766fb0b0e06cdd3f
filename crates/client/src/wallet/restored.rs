//! A copy of a wallet finds in the log what it lacks, before it begins anything (rule 10).

use std::io;

use larkspur_api::{Code, Refusal};
use larkspur_proof::Via;
use tokio::time::{Instant, timeout_at};

use super::{
    Wallet,
    identity::{Identity, damaged},
    transaction_name,
};
use crate::{certificates::off_thread, network::now_ms};

pub fn found_name(salt: u64) -> String {
    format!("found.{salt:016x}")
}

impl Wallet {
    /// The wallet's identity, once the directory is known to lack no payment.
    pub(super) async fn catch_up(
        &self,
        deadline: Instant,
    ) -> io::Result<Result<Identity, Refusal>> {
        let (dir, sender) = (self.files.path().to_owned(), self.sender.public());
        let (origin, identity) = off_thread(move || {
            let identity = Identity::read(&dir)?.map_or_else(|| Identity::give(&dir, false), Ok)?;
            identity.origin(&dir, sender).map(|origin| (origin, identity))
        })
        .await?;
        let copy = format!("copy.{origin}.{sender}");
        let whole = format!("{copy}.whole");
        if origin == identity.first_origin || self.files.read(&whole).await?.is_some() {
            return Ok(Ok(identity));
        }
        let (from_ms, until_ms) = self.gap(&copy, identity.made_ms).await?;
        let why = match timeout_at(deadline, self.client.sent_by(sender, from_ms, until_ms)).await {
            Ok(Ok(sent)) => {
                for it in sent {
                    self.files.create(&found_name(it.salt()), it.bytes()).await?;
                }
                return self.files.create(&whole, b"").await.map(|_| Ok(identity));
            }
            Ok(Err(error)) => format!("has failed ({error})"),
            Err(_) => "has not ended yet".into(),
        };
        let why = format!(
            "this wallet is a copy, and its search of the log for payments that it lacks {why}. \
             Call again. Only if it surely lacks none, create the file `{whole}` in it"
        );
        Ok(Err(Refusal::new(Code::CatchingUp, why)))
    }

    /// The time in which the directory may lack payments. The first caller decides.
    async fn gap(&self, name: &str, made_ms: u64) -> io::Result<(u64, u64)> {
        let saved = match self.files.read(name).await? {
            Some(saved) => saved,
            None => self.files.create(name, self.measure_gap(made_ms).await?.as_bytes()).await?,
        };
        let parse = || {
            let (from_ms, until_ms) = str::from_utf8(&saved).ok()?.trim().split_once(' ')?;
            from_ms.parse().ok().zip(until_ms.parse().ok())
        };
        parse().ok_or_else(|| damaged(&self.files.path_of(name)))
    }

    async fn measure_gap(&self, mut newest_ms: u64) -> io::Result<String> {
        // An attempt without a proof may have been dated by a wrong clock.
        for name in self.files.names().await? {
            if let Some(attempt) = name.strip_suffix(".proof")
                && let Some(saved) = self.files.read(&transaction_name(attempt)).await?
                && let Ok(Some(paid)) = self.decode(attempt, saved)
            {
                newest_ms = newest_ms.max(paid.id().expiry_ms());
            }
        }
        self.exchange_closings().await?;
        let limit_ms =
            self.client.network.certificates.newest().parameters().max_lifetime_ms.into();
        let lifetime_ms = self.lifetime_by(Via::Ledger).as_millis();
        let until_ms = now_ms() + lifetime_ms.try_into().unwrap_or(u64::MAX).min(limit_ms);
        Ok(format!("{} {until_ms}\n", newest_ms.min(now_ms()).saturating_sub(limit_ms)))
    }

    pub(super) async fn count_sending(&self) -> io::Result<()> {
        let (dir, sender) = (self.files.path().to_owned(), self.sender.public());
        off_thread(move || Identity::read(&dir)?.map_or(Ok(()), |it| it.count(&dir, sender))).await
    }
}
