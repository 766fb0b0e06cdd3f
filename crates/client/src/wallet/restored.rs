//! A copy of a wallet finds in the log what it lacks, before it begins anything (rule 10).

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use larkspur_api::{Code, Refusal};
use larkspur_proof::{Transaction, codec::Codec};
use tokio::time::{Instant, timeout_at};

use super::{
    Wallet,
    directory::{create, has_checksum, with_checksum},
    identity::{Identity, REMOVED, damaged},
    parse_name, stem,
};
use crate::{certificates::off_thread, network::now_ms, salts::Salts};

/// This many attempts are read to choose the start of a search, even after the deadline.
const MIN_ATTEMPTS_READ: usize = 100;
/// The wallet was copied before its first attempt, so others may have begun from the same directory.
const UNUSED: &str = "unused";

/// Finds are grouped, so that a search writes few files, and a payment reads few of the finds.
fn found_stem(digest: u64) -> String {
    format!("found.{:x}", digest >> 60)
}

impl Wallet {
    /// The wallet's identity, once the directory is known to lack no payment.
    pub(super) async fn catch_up(
        &self,
        deadline: Instant,
    ) -> io::Result<Result<Identity, Refusal>> {
        let dir = self.files.path().to_owned();
        let network = Some(self.client.committee().network());
        let (copy, identity) = off_thread(move || {
            let identity =
                Identity::read(&dir)?.map_or_else(|| Identity::give(&dir, network), Ok)?;
            identity.gap_name(&dir).map(|copy| (copy, identity))
        })
        .await?;
        let Some(copy) = copy else { return Ok(Ok(identity)) };
        let whole = format!("{copy}.whole");
        let sent = match self.gap(&copy, &identity, deadline).await? {
            Some((from_ms, until_ms)) => {
                let search = self.client.sent_by(identity.salts(), from_ms, until_ms);
                timeout_at(deadline, search).await.ok()
            }
            None => None,
        };
        let why = match sent {
            Some(Ok(sent)) => {
                self.save_found(&identity.salts(), &sent).await?;
                return self.files.create(&whole, b"").await.map(|_| Ok(identity));
            }
            Some(Err(error)) => format!("has failed ({error})"),
            None => "has not ended yet".into(),
        };
        let why = format!(
            "this wallet is a copy, and its search of the log for payments that it lacks {why}. \
             Call again. Only if it surely lacks none, create the file `{whole}` in it"
        );
        Ok(Err(Refusal::new(Code::CatchingUp, why)))
    }

    async fn save_found(&self, salts: &Salts, sent: &[Transaction]) -> io::Result<()> {
        let mut groups = BTreeMap::<_, Vec<u8>>::new();
        for it in sent {
            let digest = salts.digest_in(it);
            let line = format!("{digest:016x} {}\n", hex::encode(it.bytes()));
            groups.entry(found_stem(digest)).or_default().extend(line.as_bytes());
        }
        for (stem, lines) in groups {
            let (lines, mut number) = (with_checksum(&lines), 0);
            while self.files.create(&format!("{stem}.{number}"), &lines).await? != lines {
                number += 1;
            }
        }
        Ok(())
    }

    /// The first transaction with this key's digest that any search has found, and that is no other
    /// wallet's.
    pub(super) async fn found(&self, digest: u64) -> io::Result<Option<Vec<u8>>> {
        let prefix = format!("{digest:016x} ");
        for number in 0.. {
            let name = format!("{}.{number}", found_stem(digest));
            let Some(saved) = self.files.read(&name).await? else { break };
            if !has_checksum(&saved) {
                return Err(damaged(&self.files.path_of(&name)));
            }
            let text = String::from_utf8_lossy(&saved);
            for line in text.lines().filter_map(|it| it.strip_prefix(&prefix)) {
                let found = hex::decode(line).ok().and_then(|it| Transaction::from_bytes(it).ok());
                let found = found.ok_or_else(|| damaged(&self.files.path_of(&name)))?;
                if found.sender() == self.sender.public()
                    || self.files.read(UNUSED).await?.is_none()
                {
                    return Ok(Some(found.to_bytes()));
                }
            }
        }
        Ok(None)
    }

    /// The time in which the directory may lack payments, unless the deadline comes first. The first
    /// caller decides.
    async fn gap(
        &self,
        name: &str,
        identity: &Identity,
        deadline: Instant,
    ) -> io::Result<Option<(u64, u64)>> {
        let saved = match self.files.read(name).await? {
            Some(saved) => saved,
            None => match self.measure_gap(identity, deadline).await? {
                Some(gap) => self.files.create(name, &with_checksum(gap.as_bytes())).await?,
                None => return Ok(None),
            },
        };
        let parse = || {
            let (from_ms, until_ms) =
                str::from_utf8(&saved).ok()?.lines().next()?.split_once(' ')?;
            from_ms.parse().ok().zip(until_ms.parse().ok())
        };
        parse()
            .filter(|_| has_checksum(&saved))
            .map(Some)
            .ok_or_else(|| damaged(&self.files.path_of(name)))
    }

    async fn measure_gap(
        &self,
        identity: &Identity,
        deadline: Instant,
    ) -> io::Result<Option<String>> {
        self.exchange_closings().await?;
        // This machine's clock may be wrong, and the limit may have been raised since the copy was made.
        let Ok(present_ms) = timeout_at(deadline, self.client.present_ms()).await else {
            return Ok(None);
        };
        let limit_ms: u64 =
            self.client.network.certificates.newest().parameters().max_lifetime_ms.into();
        let now_ms = now_ms().clamp(present_ms, present_ms + limit_ms);
        let from_ms = match self.last_whole_ms(identity, deadline).await? {
            // A time that is still far ahead is from a wrong clock, and says nothing.
            whole_ms if whole_ms > now_ms + limit_ms => 0,
            whole_ms => whole_ms.min(now_ms).saturating_sub(limit_ms),
        };
        // A lost attempt may have had any lifetime that the network allows.
        Ok(Some(format!("{from_ms} {}\n", now_ms + limit_ms)))
    }

    /// The latest expiry of a payment that was proved while the directory lacked none. An earlier
    /// one only lengthens the search, so it stops reading at the deadline. It records if there is none
    /// because the directory was never used.
    async fn last_whole_ms(&self, identity: &Identity, deadline: Instant) -> io::Result<u64> {
        let (names, salts) = (BTreeSet::from_iter(self.files.names().await?), identity.salts());
        if !names.iter().any(|it| parse_name(it).is_some()) {
            self.files.create(UNUSED, b"").await?;
        }
        let mut newest_ms = None;
        // Before its owner removed the tally, it may have paid as an unnoticed copy.
        let is_unsearched = |origin| !names.contains(&format!("copy.{origin}.whole"));
        if names.iter().filter_map(|it| it.strip_prefix(REMOVED)).any(is_unsearched) {
            return Ok(identity.made_ms);
        }
        let attempts = names.iter().rev().filter_map(|it| Some((it, parse_name(it)?)));
        for (read, (name, (key, number))) in Vec::from_iter(attempts).into_iter().enumerate() {
            if read >= MIN_ATTEMPTS_READ && Instant::now() >= deadline {
                break;
            }
            let attempt = stem(&key, number);
            // A wrong clock may have dated it, unless it was proved before the copy was made. One with
            // another salt is from 0.2.0, which notices no copy.
            if names.contains(&format!("{attempt}.proof"))
                && !names.contains(&format!("{attempt}.late"))
                && let Some(saved) = self.files.read(name).await?
                && let Ok(Some(paid)) = self.decode(&attempt, saved)
                && salts.digest_in(&paid) == salts.digest(&key)
            {
                newest_ms = newest_ms.max(Some(paid.id().expiry_ms()));
            }
        }
        Ok(newest_ms.unwrap_or(identity.made_ms))
    }

    /// Records what a later copy must know of a call that may get a proof (rules 9 and 10).
    pub(super) async fn prepare(&self, attempt: &str, will_send: bool) -> io::Result<()> {
        let (dir, late) = (self.files.path().to_owned(), format!("{attempt}.late"));
        off_thread(move || {
            let Some(identity) = Identity::read(&dir)? else { return Ok(()) };
            if will_send {
                identity.count(&dir)?;
            }
            if identity.gap_name(&dir)?.is_some() {
                create(&dir, &late, b"")?;
            }
            Ok(())
        })
        .await
    }
}
