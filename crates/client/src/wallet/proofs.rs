//! A wallet's saved proofs, and the files that it takes to check them with no network.

use std::{io, sync::atomic::Ordering::Relaxed};

use larkspur_proof::{ClosingProof, Committee, Digest, Error as Flaw, Transaction, codec::Codec};
use tokio::time::{Instant, timeout_at};

use super::Wallet;
use crate::{Client, ExpectedPayment, Options, Paid, paid};

impl Wallet {
    /// Learns the closing proofs in the directory, and saves those that only the client has.
    pub(super) async fn exchange_closings(&self) -> io::Result<()> {
        let certificates = &self.client.network.certificates;
        let (mut epoch, mut copy) = (self.unsaved_epoch.load(Relaxed), 0);
        while self.client.network.check_running().is_ok() {
            let name = numbered(&format!("epoch.{epoch}"), copy, "lkcp");
            let ours = certificates.read(|it| it.closings_from(epoch).first().map(Codec::to_bytes));
            let saved = match ours {
                Some(ours) => Some(self.files.create(&name, &ours).await?),
                None => self.files.read(&name).await?,
            };
            let Some(saved) = saved else { break };
            if let Ok(proof) = ClosingProof::from_bytes(saved)
                && proof.header().epoch == epoch
                && self.client.learn(proof).await.is_ok()
            {
                (epoch, copy) = (epoch + 1, 0);
                self.unsaved_epoch.fetch_max(epoch, Relaxed);
            } else {
                copy += 1;
            }
        }
        Ok(())
    }

    pub(super) async fn proofs(&self, attempt: &str) -> io::Result<Vec<Vec<u8>>> {
        self.copies(attempt, "proof").await
    }

    async fn copies(&self, stem: &str, extension: &str) -> io::Result<Vec<Vec<u8>>> {
        let mut copies = Vec::new();
        while let Some(copy) = self.files.read(&numbered(stem, copies.len(), extension)).await? {
            copies.push(copy);
        }
        Ok(copies)
    }

    /// The attempt's first proof that verifies. If the directory lacks what that takes, as one of
    /// 0.2.0 does, the network has until `deadline` to supply it.
    pub(super) async fn saved_proof(
        &self,
        attempt: &str,
        saved: &Transaction,
        deadline: Instant,
    ) -> io::Result<Option<Paid>> {
        let proofs = self.proofs(attempt).await?;
        let mut undecided = Vec::new();
        for proof in &proofs {
            match self.verify(proof, saved).await? {
                Ok(paid) => return Ok(Some(paid)),
                Err(flaw) => undecided.extend(is_undecided(&flaw).then_some(proof)),
            }
        }
        let expected = expecting(saved);
        for proof in undecided {
            let online = expected.verify_own(&self.client, proof, Some(saved.bytes()));
            if let Ok(Ok(paid)) = timeout_at(deadline, online).await
                && paid.transaction.id() == saved.id()
            {
                return self.save(attempt, paid).await.map(Some);
            }
        }
        Ok(None)
    }

    /// Whether the attempt has a proof that is not known to be damaged.
    pub(super) async fn seems_paid(&self, attempt: &str, saved: &[u8]) -> io::Result<bool> {
        let proofs = self.proofs(attempt).await?;
        let Ok(Some(saved)) = self.decode(attempt, saved.to_vec()) else {
            return Ok(!proofs.is_empty());
        };
        for proof in proofs {
            if self.verify(&proof, &saved).await?.err().is_none_or(|it| is_undecided(&it)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Saves what it takes to check a verified proof, and then the proof, after any that do not
    /// verify. Another caller's may have been saved first.
    pub(super) async fn save(&self, attempt: &str, ours: Paid) -> io::Result<Paid> {
        self.has_saved_pinned.get_or_try_init(|| self.save_pinned()).await?;
        self.exchange_closings().await?;
        if let Some(digest) = self.unsigned_round(&ours.proof) {
            self.files.create(&round_name(&digest), b"final\n").await?;
        }
        for copy in 0.. {
            let saved = self.files.create(&numbered(attempt, copy, "proof"), &ours.proof).await?;
            if saved == ours.proof {
                break;
            }
            if let Ok(first) = self.verify(&saved, &ours.transaction).await? {
                return Ok(first);
            }
        }
        Ok(ours)
    }

    async fn save_pinned(&self) -> io::Result<()> {
        let pinned = self.client.committee();
        let (stem, ours) =
            (format!("epoch.{}", pinned.epoch()), serde_json::to_vec(pinned.file())?);
        let mut copy = 0;
        while self.files.create(&numbered(&stem, copy, "json"), &ours).await? != ours {
            copy += 1;
        }
        Ok(())
    }

    async fn open_earlier(&self) -> io::Result<Option<Box<Self>>> {
        for epoch in (0..self.client.committee().epoch()).rev() {
            for file in self.copies(&format!("epoch.{epoch}"), "json").await? {
                if let Ok(committee) = Committee::from_json(&String::from_utf8_lossy(&file))
                    && (committee.network(), committee.epoch())
                        == (self.client.committee().network(), epoch)
                    && let Ok(client) = Client::new(committee.into(), Options::default())
                {
                    return Ok(Some(
                        Self::open(client, self.sender.clone(), self.files.path())?.into(),
                    ));
                }
            }
        }
        Ok(None)
    }

    /// Checks a proof by the directory alone.
    async fn verify(&self, proof: &[u8], saved: &Transaction) -> io::Result<Result<Paid, Flaw>> {
        let mut wallet = self;
        loop {
            let verdict = wallet.verify_from_pinned(proof, saved).await?;
            if matches!(verdict, Err(Flaw::WrongEpoch { found, expected }) if found < expected)
                && let Some(earlier) =
                    wallet.earlier.get_or_try_init(|| wallet.open_earlier()).await?
            {
                wallet = earlier;
            } else {
                return Ok(verdict);
            }
        }
    }

    async fn verify_from_pinned(
        &self,
        proof: &[u8],
        saved: &Transaction,
    ) -> io::Result<Result<Paid, Flaw>> {
        self.exchange_closings().await?;
        let trusted = match self.unsigned_round(proof) {
            Some(digest) => self.files.read(&round_name(&digest)).await?.map(|_| digest),
            None => None,
        };
        let known = self.client.committees();
        Ok(paid::decode(proof).and_then(|inclusion| {
            if inclusion.id() != saved.id() {
                return Err(Flaw::Mismatch("the transaction"));
            }
            match trusted {
                Some(digest) => inclusion.verify_on_chain(&known, &digest)?,
                None => inclusion.verify_with(&known)?,
            };
            expecting(saved).paid_by(known.newest(), &inclusion, proof, Some(saved.bytes()))
        }))
    }

    /// On Ethereum, the digest of the round that `proof` rests on.
    fn unsigned_round(&self, proof: &[u8]) -> Option<Digest> {
        let inclusion = self.client.is_on_ethereum().then(|| paid::decode(proof))?.ok()?;
        Some(inclusion.round()?.header.digest())
    }
}

fn expecting(saved: &Transaction) -> ExpectedPayment<'_> {
    ExpectedPayment { sender: None, payload: saved.payload() }
}

/// These say nothing against a proof.
fn is_undecided(flaw: &Flaw) -> bool {
    matches!(flaw, Flaw::NeedsChain | Flaw::WrongEpoch { .. })
}

fn round_name(digest: &Digest) -> String {
    format!("round.{digest}")
}

/// A file is never replaced, so one that is damaged is followed by a copy with the next number.
fn numbered(stem: &str, copy: usize, extension: &str) -> String {
    match copy {
        0 => format!("{stem}.{extension}"),
        _ => format!("{stem}.{copy}.{extension}"),
    }
}
