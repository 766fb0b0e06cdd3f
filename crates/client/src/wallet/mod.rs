//! Paying exactly once. `docs/spec/wallet.md` has the files and the argument.

mod directory;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use larkspur_api::{Refusal, Retry};
use larkspur_proof::{Error as Flaw, SecretKey, Transaction, TransactionDraft, Via, codec::Codec};
use tokio::time::{Instant, sleep, timeout};

use self::directory::Directory;
use crate::{
    Client, Error, ExpectedPayment, Fate, Inclusion, Outcome, Paid, Placement, network::now_ms,
};

const MAX_KEY_BYTES: usize = 100;
const CANCELLED: &[u8] = b"cancelled\n";
/// Before a refused transaction is sent again, and before the ledger is first asked for its fate.
const PAUSE: Duration = Duration::from_secs(1);

/// What has become of a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Payment {
    /// It was made, once.
    Paid(Paid),
    /// It can never be made under this key.
    Cancelled,
    /// It may have been made, or may yet be. Call `pay` or `cancel` again with the same key.
    Unknown {
        /// Why the members or the ledger last declined, if they did.
        last_refusal: Option<Refusal>,
    },
}

/// Why a wallet cannot go on. A payment that was begun before may yet be made: use the same key again.
#[derive(Debug, thiserror::Error)]
pub enum WalletError {
    /// The key is empty, or too long.
    #[error("a payment's key must have 1 to {MAX_KEY_BYTES} bytes")]
    BadKey,
    /// The key names another payment.
    #[error("this key was first used with another payload or sender")]
    KeyReused,
    /// No member would take the transaction.
    #[error(transparent)]
    Invalid(#[from] larkspur_proof::Error),
    /// A saved transaction cannot be read, so nobody can tell whether its payment was made.
    #[error("{0} is damaged, or is another network's: {1}")]
    Damaged(PathBuf, larkspur_proof::Error),
    /// The directory cannot be read or written.
    #[error("cannot use the wallet's directory: {0}")]
    Io(#[from] io::Error),
}

/// Makes each payment at most once, through crashes and lost answers.
///
/// Any number of calls and processes may share a directory. Each call ends within the client's
/// [`deadline`](crate::Options::deadline), and may be dropped at any time.
pub struct Wallet {
    /// How long each transaction lives. By default a minute, or half of the network's limit if that is less.
    pub lifetime: Duration,
    client: Client,
    sender: SecretKey,
    files: Directory,
}

/// What a call asks for. `cancel` has none.
#[derive(Clone, Copy)]
struct Order<'a> {
    payload: &'a [u8],
    via: Via,
}

enum Decision {
    Paid(Paid),
    Dead,
}

impl Wallet {
    /// Opens or makes the directory in which it remembers payments.
    pub fn open(
        client: Client,
        sender: SecretKey,
        directory: impl AsRef<Path>,
    ) -> io::Result<Self> {
        let limit = Duration::from_millis(client.committee().parameters().max_lifetime_ms.into());
        let files = Directory::open(directory.as_ref())?;
        Ok(Self { lifetime: Client::LIFETIME.min(limit / 2), client, sender, files })
    }

    /// Makes the payment that `key` names, unless it has been made. The key is yours, such as an
    /// order's number, and has at most 100 bytes.
    pub async fn pay(&self, key: &str, payload: &[u8]) -> Result<Payment, WalletError> {
        self.run(key, Some(Order { payload, via: Via::Either })).await
    }

    /// Like [`Self::pay`], but past the committee, even after `pay` with that key. It takes a round.
    pub async fn force(&self, key: &str, payload: &[u8]) -> Result<Payment, WalletError> {
        if self.client.is_on_ethereum() && self.client.network.options.ethereum.is_none() {
            return Err(larkspur_proof::Error::NeedsChain.into());
        }
        self.run(key, Some(Order { payload, via: Via::Ledger })).await
    }

    /// Sends nothing more under `key`, and finds out whether it was paid. Only after
    /// [`Payment::Cancelled`] is it safe to pay in another way. That takes up to two rounds after the
    /// last transaction has expired.
    pub async fn cancel(&self, key: &str) -> Result<Payment, WalletError> {
        self.run(key, None).await
    }

    /// The payloads, by key, of payments that were begun and are not known to be paid or cancelled.
    pub async fn unfinished(&self) -> Result<BTreeMap<String, Vec<u8>>, WalletError> {
        let (names, mut found) = (BTreeSet::from_iter(self.files.names().await?), BTreeMap::new());
        for (name, (key, attempt)) in names.iter().filter_map(|it| Some((it, parse_name(it)?))) {
            if !names.contains(&attempt_name(&key, attempt.saturating_add(1)))
                && let Some(saved) = self.files.read(name).await?
                && !self.seems_paid(&key, attempt, &saved).await?
                && let Some(transaction) = self.decode(name, saved)?
            {
                found.insert(key, transaction.payload().to_vec());
            }
        }
        Ok(found)
    }

    async fn run(&self, key: &str, order: Option<Order<'_>>) -> Result<Payment, WalletError> {
        if !(1..=MAX_KEY_BYTES).contains(&key.len()) {
            return Err(WalletError::BadKey);
        }
        let (began, mut last_refusal) = (Instant::now(), None);
        for attempt in 0.. {
            let Some(transaction) = self.claim(&attempt_name(key, attempt), order).await? else {
                return Ok(Payment::Cancelled);
            };
            if self.files.read(&attempt_name(key, attempt + 1)).await?.is_some() {
                continue;
            }
            // A proof that cannot be verified offline is merely fetched again.
            let proofs = self.proofs(key, attempt).await?;
            if let Some(paid) = proofs.iter().find_map(|it| self.verify(it, &transaction).ok()) {
                return Ok(Payment::Paid(paid));
            }
            let left = self.client.network.options.deadline.saturating_sub(began.elapsed());
            match timeout(left, self.decide(&transaction, order, &mut last_refusal)).await {
                Ok(Some(Decision::Paid(paid))) => {
                    return Ok(Payment::Paid(self.save(key, attempt, paid).await?));
                }
                // If our clock says that it still lives, it is behind, and a new one would die too.
                Ok(Some(Decision::Dead))
                    if order.is_none() || transaction.id().expiry_ms() <= now_ms() => {}
                _ => break,
            }
        }
        Ok(Payment::Unknown { last_refusal })
    }

    /// The transaction under `name`, or `None` if it is cancelled. The first caller decides.
    async fn claim(
        &self,
        name: &str,
        order: Option<Order<'_>>,
    ) -> Result<Option<Transaction>, WalletError> {
        let Some(Order { payload, via }) = order else {
            return self.decode(name, self.files.create(name, CANCELLED).await?);
        };
        let draft = TransactionDraft { via, ..self.client.draft(payload, self.lifetime) };
        let ours = draft.sign(&self.sender);
        ours.check_fits(&self.client.network.certificates.newest())?;
        let saved = self.decode(name, self.files.create(name, ours.bytes()).await?)?;
        let expected = ExpectedPayment { sender: Some(ours.sender()), payload };
        saved.iter().try_for_each(|it| expected.check(it)).map_err(|_| WalletError::KeyReused)?;
        Ok(saved)
    }

    fn decode(&self, name: &str, saved: Vec<u8>) -> Result<Option<Transaction>, WalletError> {
        if saved == CANCELLED {
            return Ok(None);
        }
        let committee = self.client.network.certificates.newest();
        Transaction::from_bytes(saved)
            .and_then(|transaction| transaction.verify(&committee).map(|()| Some(transaction)))
            .map_err(|flaw| WalletError::Damaged(self.files.path_of(name), flaw))
    }

    async fn proofs(&self, key: &str, attempt: u64) -> io::Result<Vec<Vec<u8>>> {
        let mut proofs = Vec::new();
        while let Some(proof) = self.files.read(&proof_name(key, attempt, proofs.len())).await? {
            proofs.push(proof);
        }
        Ok(proofs)
    }

    fn verify(&self, proof: &[u8], saved: &Transaction) -> Result<Paid, Flaw> {
        let expected = ExpectedPayment { sender: None, payload: saved.payload() };
        let paid = expected.verify(&self.client.committees(), proof, Some(saved.bytes()))?;
        (paid.transaction.id() == saved.id())
            .then_some(paid)
            .ok_or(Flaw::Mismatch("the transaction"))
    }

    /// Whether the attempt has a proof that is not known to be damaged.
    async fn seems_paid(&self, key: &str, attempt: u64, saved: &[u8]) -> io::Result<bool> {
        let (proofs, committee) =
            (self.proofs(key, attempt).await?, self.client.network.certificates.newest());
        let saved = Transaction::from_bytes(saved.to_vec()).ok();
        let Some(saved) = saved.filter(|it| it.verify(&committee).is_ok()) else {
            return Ok(!proofs.is_empty());
        };
        Ok(proofs.iter().any(|proof| {
            matches!(
                self.verify(proof, &saved),
                Ok(_) | Err(Flaw::NeedsChain | Flaw::WrongEpoch { .. })
            )
        }))
    }

    /// Saves a proof after any that do not verify. Another caller's may have been saved first.
    async fn save(&self, key: &str, attempt: u64, ours: Paid) -> io::Result<Paid> {
        for copy in 0.. {
            let saved = self.files.create(&proof_name(key, attempt, copy), &ours.proof).await?;
            if saved == ours.proof {
                break;
            }
            if let Ok(first) = self.verify(&saved, &ours.transaction) {
                return Ok(first);
            }
            // Otherwise every call would add one more that cannot be verified offline.
            if self.verify(&ours.proof, &ours.transaction).is_err() {
                break;
            }
        }
        Ok(ours)
    }

    /// Sends the transaction while it asks for its fate, until either decides or both have given up.
    async fn decide(
        &self,
        transaction: &Transaction,
        order: Option<Order<'_>>,
        last_refusal: &mut Option<Refusal>,
    ) -> Option<Decision> {
        let is_forced =
            transaction.is_ledger_only() || order.is_some_and(|it| it.via == Via::Ledger);
        let send = |pause| sleep(pause).then(|()| self.send(transaction, is_forced));
        let ask = sleep(order.map_or(Duration::ZERO, |_| PAUSE)).then(|()| self.fate(transaction));
        let mut steps = FuturesUnordered::from_iter([ask.map(|it| (false, it)).boxed()]);
        steps.extend(order.map(|_| send(Duration::ZERO).map(|it| (true, it)).boxed()));
        while let Some((was_sent, step)) = steps.next().await {
            match step {
                Step::Decided(decision) => return Some(decision),
                Step::Done => {}
                Step::Refused(refusal) => match last_refusal.insert(refusal).code.retry() {
                    // Nothing changes until the caller has mended its token.
                    Retry::Never => break,
                    Retry::CheckFate => {}
                    _ => steps.extend(was_sent.then(|| send(PAUSE).map(|it| (true, it)).boxed())),
                },
            }
        }
        None
    }

    async fn send(&self, transaction: &Transaction, is_forced: bool) -> Step {
        if is_forced {
            return match self.client.force(transaction).await {
                Err(Error::Refused(refusal)) => Step::Refused(refusal),
                _ => Step::Done,
            };
        }
        match self.client.submit(transaction.clone()).await {
            Outcome::Confirmed(proof) => paid(transaction, &Inclusion::Certified(proof)),
            Outcome::Refused(refusal) => Step::Refused(refusal),
            // It has taken the whole deadline.
            Outcome::Unknown { .. } => Step::Done,
        }
    }

    async fn fate(&self, transaction: &Transaction) -> Step {
        match self.client.wait_fate(transaction).await {
            Ok(Fate::Settled(inclusion)) => paid(transaction, &inclusion),
            Ok(Fate::Dead(_)) => Step::Decided(Decision::Dead),
            Err(Error::Refused(refusal)) => Step::Refused(refusal),
            // On Ethereum, a client without a node cannot ask.
            Ok(Fate::Unknown) | Err(_) => Step::Done,
        }
    }
}

/// How one sending ends, or the wait for a fate.
enum Step {
    Decided(Decision),
    Refused(Refusal),
    Done,
}

fn paid(transaction: &Transaction, inclusion: &Inclusion) -> Step {
    let proof = match inclusion {
        Inclusion::Certified(proof) | Inclusion::Posted(proof) => proof.to_bytes(),
        Inclusion::SettledAhead(proof) => proof.to_bytes(),
        Inclusion::Settled(proof) => proof.to_bytes(),
        Inclusion::Accepted(_) => return Step::Done,
    };
    let (transaction, position) = (transaction.clone(), Placement::of(inclusion, transaction));
    Step::Decided(Decision::Paid(Paid { transaction, position, proof: proof.into() }))
}

/// Hexadecimal, so that no key can name another directory, and no two differ only in case.
fn attempt_name(key: &str, attempt: u64) -> String {
    format!("{}.{attempt}.lktx", hex::encode(key))
}

fn proof_name(key: &str, attempt: u64, copy: usize) -> String {
    match copy {
        0 => format!("{}.{attempt}.proof", hex::encode(key)),
        _ => format!("{}.{attempt}.{copy}.proof", hex::encode(key)),
    }
}

/// The inverse of [`attempt_name`].
fn parse_name(name: &str) -> Option<(String, u64)> {
    let (stem, attempt) = name.strip_suffix(".lktx")?.split_once('.')?;
    Some((String::from_utf8(hex::decode(stem).ok()?).ok()?, attempt.parse().ok()?))
}
