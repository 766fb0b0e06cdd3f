//! A copy of a wallet finds in the log what it lacks, before it begins anything (rule 10).

use std::{collections::BTreeMap, io};

use larkspur_api::{Code, Refusal};
use larkspur_proof::Transaction;
use tokio::time::{Instant, timeout_at};

use super::{
    Wallet,
    identity::{Identity, damaged},
    transaction_name,
};
use crate::{certificates::off_thread, network::now_ms};

/// Finds are grouped, so that a search writes few files, and a payment reads few of the finds.
fn found_stem(salt: u64) -> String {
    format!("found.{:x}", salt >> 60)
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
            identity.origin(&dir).map(|origin| (origin, identity))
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
                self.save_found(&sent).await?;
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

    async fn save_found(&self, sent: &[Transaction]) -> io::Result<()> {
        let mut groups = BTreeMap::<_, Vec<u8>>::new();
        for it in sent {
            let line = format!("{:016x} {}\n", it.salt(), hex::encode(it.bytes()));
            groups.entry(found_stem(it.salt())).or_default().extend(line.as_bytes());
        }
        for (stem, lines) in groups {
            let mut number = 0;
            while self.files.create(&format!("{stem}.{number}"), &lines).await? != lines {
                number += 1;
            }
        }
        Ok(())
    }

    /// The first transaction with this salt that any search has found.
    pub(super) async fn found(&self, salt: u64) -> io::Result<Option<Vec<u8>>> {
        let prefix = format!("{salt:016x} ");
        for number in 0.. {
            let name = format!("{}.{number}", found_stem(salt));
            let Some(saved) = self.files.read(&name).await? else { break };
            let text = String::from_utf8_lossy(&saved);
            if let Some(found) = text.lines().find_map(|it| it.strip_prefix(&prefix)) {
                return hex::decode(found)
                    .map(Some)
                    .map_err(|_| damaged(&self.files.path_of(&name)));
            }
        }
        Ok(None)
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
                && paid.sender() == self.sender.public()
            {
                newest_ms = newest_ms.max(paid.id().expiry_ms());
            }
        }
        self.exchange_closings().await?;
        let limit_ms: u64 =
            self.client.network.certificates.newest().parameters().max_lifetime_ms.into();
        // A lost attempt may have had any lifetime that the network allows.
        let until_ms = now_ms() + limit_ms;
        Ok(format!("{} {until_ms}\n", newest_ms.min(now_ms()).saturating_sub(limit_ms)))
    }

    pub(super) async fn count_sending(&self) -> io::Result<()> {
        let dir = self.files.path().to_owned();
        off_thread(move || Identity::read(&dir)?.map_or(Ok(()), |it| it.count(&dir))).await
    }
}
