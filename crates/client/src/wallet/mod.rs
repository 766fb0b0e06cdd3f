//! Paying exactly once. `docs/spec/wallet.md` has the files and the argument.

mod directory;
mod identity;
mod proofs;
mod restored;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::ControlFlow::{self, Break, Continue},
    path::{Path, PathBuf},
    pin::pin,
    sync::atomic::AtomicU64,
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use larkspur_api::{Refusal, Retry};
use larkspur_proof::{
    Committee, Error as Flaw, SecretKey, Transaction, TransactionDraft, Via, codec::Codec,
};
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep, timeout_at},
};

use self::{
    directory::{Directory, MARK, no_wallet},
    identity::Identity,
};
use crate::{
    Client, Error, ExpectedPayment, Fate, Inclusion, Outcome, Paid, Placement, network::now_ms,
    salts::Salts,
};

const MAX_KEY_BYTES: usize = 100;
const CANCELLED: &[u8] = b"cancelled\n";
/// Before a refused transaction is sent again, and before the ledger is first asked for its fate.
const PAUSE: Duration = Duration::from_secs(1);
/// The bounds on how long `pay` leaves a transaction to the members alone. A change of leader takes less.
const LEAST_PATIENCE: Duration = Duration::from_secs(3);
const MOST_PATIENCE: Duration = Duration::from_secs(15);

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
    /// Unless you change it, `force` on Ethereum takes the whole limit, so as to get into a block.
    pub lifetime: Duration,
    default_lifetime: Duration,
    client: Client,
    sender: SecretKey,
    files: Directory,
    /// The directory has the closing proof of each epoch from the pinned one to the one before this.
    unsaved_epoch: AtomicU64,
    has_saved_pinned: OnceCell<()>,
    /// The same wallet with the committee file that was pinned before, for the proofs of that time.
    earlier: OnceCell<Option<Box<Wallet>>>,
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
    /// Makes the directory of a new wallet, and fails if that has been done. Do not call it at each
    /// start: in the place of a wallet that is lost or not mounted, a new one pays every key again.
    pub fn create(directory: impl AsRef<Path>) -> io::Result<()> {
        Directory::make(directory.as_ref())?;
        // The count shows that it has had an identity, in case that file is lost.
        Identity::give(directory.as_ref(), None)?.count(directory.as_ref())
    }

    /// Opens the directory in which it remembers payments, which [`Self::create`] has made.
    pub fn open(
        client: Client,
        sender: SecretKey,
        directory: impl AsRef<Path>,
    ) -> io::Result<Self> {
        let limit_ms = client.network.certificates.newest().parameters().max_lifetime_ms;
        let lifetime = Client::LIFETIME.min(Duration::from_millis(limit_ms.into()) / 2);
        let files = Directory::open(directory.as_ref())?;
        let unsaved_epoch = client.committee().epoch().into();
        let (has_saved_pinned, earlier) = Default::default();
        Ok(Self {
            lifetime,
            default_lifetime: lifetime,
            client,
            sender,
            files,
            unsaved_epoch,
            has_saved_pinned,
            earlier,
        })
    }

    /// Makes the payment that `key` names, unless it has been made. The key is yours, such as an
    /// order's number, and has at most 100 bytes. If the members have not confirmed it after half of
    /// the call's time, it is forced too, as that is impossible once it has expired.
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
        self.require_wallet().await?;
        let (names, mut found) = (BTreeSet::from_iter(self.files.names().await?), BTreeMap::new());
        for (name, (key, attempt)) in names.iter().filter_map(|it| Some((it, parse_name(it)?))) {
            let (next, attempt) = (stem(&key, attempt.saturating_add(1)), stem(&key, attempt));
            if !names.contains(&transaction_name(&next))
                && let Some(saved) = self.files.read(name).await?
                && !self.seems_paid(&attempt, &saved).await?
                && let Some(transaction) = self.decode(&attempt, saved)?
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
        let (deadline, mut last_refusal) =
            (sleep(self.client.network.options.deadline).deadline(), None);
        for number in 0.. {
            let (attempt, next) = (stem(key, number), transaction_name(&stem(key, number + 1)));
            // Read first, so that the attempt was written before them.
            let is_dead = self.files.read(&next).await?.is_some();
            let was_begun = is_dead || !self.proofs(&attempt).await?.is_empty();
            let transaction = match self.claim(key, &attempt, order, was_begun, deadline).await? {
                Continue(transaction) => transaction,
                Break(outcome) => return Ok(outcome),
            };
            if self.files.read(&next).await?.is_some() {
                continue;
            }
            if let Some(paid) = self.saved_proof(&attempt, &transaction, deadline).await? {
                return Ok(Payment::Paid(paid));
            }
            self.prepare(&attempt, order.is_some()).await?;
            let deciding = self.decide(&transaction, order, deadline, &mut last_refusal);
            match timeout_at(deadline, deciding).await {
                Ok(Some(Decision::Paid(paid))) => {
                    return Ok(Payment::Paid(self.save(&attempt, paid).await?));
                }
                // If our clock says that it still lives, it is behind, and a new one would die too.
                Ok(Some(Decision::Dead))
                    if order.is_none() || transaction.id().expiry_ms() <= now_ms() => {}
                _ => break,
            }
        }
        Ok(Payment::Unknown { last_refusal })
    }

    /// The attempt's transaction, or else the call's outcome. The first caller decides.
    async fn claim(
        &self,
        key: &str,
        attempt: &str,
        order: Option<Order<'_>>,
        was_begun: bool,
        deadline: Instant,
    ) -> Result<ControlFlow<Payment, Transaction>, WalletError> {
        let name = transaction_name(attempt);
        let proposed = match (self.files.read(&name).await?, order) {
            (Some(saved), _) if !(was_begun && saved == CANCELLED) => saved,
            _ if was_begun => {
                let flaw = Flaw::Malformed(
                    "its transaction is missing, and later files of its key are not",
                );
                return Err(WalletError::Damaged(self.files.path_of(&name), flaw));
            }
            _ => {
                self.require_wallet().await?;
                let salts = match self.catch_up(deadline).await? {
                    Ok(identity) => identity.salts(),
                    Err(why) => return Ok(Break(Payment::Unknown { last_refusal: Some(why) })),
                };
                match (self.found(salts.digest(key)).await?, order) {
                    (Some(found), _) => found,
                    (None, Some(order)) => {
                        self.sign(key, order, &salts, deadline).await?.to_bytes()
                    }
                    (None, None) => CANCELLED.to_vec(),
                }
            }
        };
        let saved = self.decode(attempt, self.files.create(&name, &proposed).await?)?;
        if let (Some(saved), Some(Order { payload, .. })) = (&saved, order) {
            let expected = ExpectedPayment { sender: Some(self.sender.public()), payload };
            expected.check(saved).map_err(|_| WalletError::KeyReused)?;
        }
        Ok(saved.map_or(Break(Payment::Cancelled), Continue))
    }

    /// Only in a wallet does a missing attempt show that none was made. One of 0.2.0 has no mark yet.
    async fn require_wallet(&self) -> io::Result<()> {
        if self.files.read(MARK).await?.is_none() {
            if !self.files.names().await?.iter().any(|it| parse_name(it).is_some()) {
                return Err(no_wallet(self.files.path()));
            }
            self.files.create(MARK, b"").await?;
        }
        Ok(())
    }

    async fn sign(
        &self,
        key: &str,
        Order { payload, via }: Order<'_>,
        salts: &Salts,
        deadline: Instant,
    ) -> Result<Transaction, WalletError> {
        self.exchange_closings().await?;
        let newest = || self.client.network.certificates.newest();
        let lifetime = self.lifetime_by(via);
        let lasts = |it: &Committee| lifetime.as_millis() <= it.parameters().max_lifetime_ms.into();
        let fits = |it: &Committee| {
            payload.len() <= it.parameters().max_payload_bytes as usize && lasts(it)
        };
        if !fits(&newest()) {
            // The limit may have been raised. If nobody answers, nothing is signed beyond the known one.
            _ = timeout_at(deadline, self.client.network.ask_everyone(fits)).await;
        }
        if !lasts(&newest()) {
            return Err(
                Flaw::Malformed("the lifetime is over the network's max_lifetime_ms").into()
            );
        }
        let draft = self.client.draft(payload, lifetime);
        let salt = salts.salt(key, self.sender.public(), draft.expiry_ms);
        let signed = TransactionDraft { via, salt, ..draft }.sign(&self.sender);
        Ok(signed.check_fits(&newest()).map(|()| signed)?)
    }

    fn lifetime_by(&self, via: Via) -> Duration {
        let needs_a_block = via == Via::Ledger && self.client.is_on_ethereum();
        if needs_a_block && self.lifetime == self.default_lifetime {
            // The contract may not know a later limit than the pinned one yet.
            Duration::from_millis(self.client.committee().parameters().max_lifetime_ms.into())
        } else {
            self.lifetime
        }
    }

    fn decode(&self, attempt: &str, saved: Vec<u8>) -> Result<Option<Transaction>, WalletError> {
        if saved == CANCELLED {
            return Ok(None);
        }
        Transaction::from_bytes(saved)
            .and_then(|it| it.verify_signed(self.client.committee()).map(|()| Some(it)))
            .map_err(|flaw| {
                WalletError::Damaged(self.files.path_of(&transaction_name(attempt)), flaw)
            })
    }

    /// Sends the transaction while it asks for its fate, until either decides or both have given up.
    async fn decide(
        &self,
        transaction: &Transaction,
        order: Option<Order<'_>>,
        deadline: Instant,
        last_refusal: &mut Option<Refusal>,
    ) -> Option<Decision> {
        let is_forced =
            transaction.is_ledger_only() || order.is_some_and(|it| it.via == Via::Ledger);
        let send = |pause| sleep(pause).then(|()| self.send(transaction, is_forced));
        let ask = sleep(order.map_or(Duration::ZERO, |_| PAUSE)).then(|()| self.fate(transaction));
        let mut steps = FuturesUnordered::from_iter([ask.map(|it| (false, it)).boxed()]);
        steps.extend(order.map(|_| send(Duration::ZERO).map(|it| (true, it)).boxed()));
        let mut fallback = pin!(self.force_in_time(transaction, deadline).fuse());
        let mut is_submitting = order.is_some() && !is_forced;
        loop {
            let (was_sent, step) = tokio::select! {
                step = steps.next() => step?,
                () = &mut fallback, if is_submitting => continue,
            };
            match step {
                Step::Decided(decision) => return Some(decision),
                Step::Done => {}
                Step::Refused(refusal) => match last_refusal.insert(refusal).code.retry() {
                    // Nothing changes until the caller has mended its token.
                    Retry::Never if was_sent => return None,
                    Retry::CheckFate => is_submitting &= !was_sent,
                    _ => steps.extend(was_sent.then(|| send(PAUSE).map(|it| (true, it)).boxed())),
                },
            }
        }
    }

    /// Forces a transaction that the members have left unconfirmed. Once it has expired, it can be
    /// neither forced nor proved dead while they are silent, and its key would be stuck.
    async fn force_in_time(&self, transaction: &Transaction, deadline: Instant) {
        let life = Duration::from_millis(transaction.id().expiry_ms().saturating_sub(now_ms()));
        let left = deadline - Instant::now();
        let patience = (left / 2).clamp(LEAST_PATIENCE, MOST_PATIENCE).min(life / 2);
        if life < PAUSE || patience >= left {
            return;
        }
        sleep(patience).await;
        while let Step::Refused(refusal) = self.send(transaction, true).await
            && !refusal.code.retry().is_final()
        {
            sleep(PAUSE).await;
        }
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
fn stem(key: &str, attempt: u64) -> String {
    format!("{}.{attempt}", hex::encode(key))
}

fn transaction_name(stem: &str) -> String {
    format!("{stem}.lktx")
}

/// The key and the attempt's number in a [`transaction_name`].
fn parse_name(name: &str) -> Option<(String, u64)> {
    let (stem, attempt) = name.strip_suffix(".lktx")?.split_once('.')?;
    Some((String::from_utf8(hex::decode(stem).ok()?).ok()?, attempt.parse().ok()?))
}
