//! Paying an order at most once, with nothing on disk. `docs/spec/wallet.md` has the argument.

use std::{collections::HashMap, convert::Infallible, sync::Mutex, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use larkspur_api::{Code, Refusal, Retry};
use larkspur_proof::{Error as Flaw, Height, Transaction, TxId, Via, codec::Codec};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use crate::{
    Client, Error, Fate, Inclusion, Key, Order, Outcome, Paid, Placement, SenderKey, SignError,
    ledger::poll, network::now_ms,
};

/// Before a refused attempt is sent again.
const PAUSE: Duration = Duration::from_secs(1);
/// The bounds on how long `pay` leaves an attempt to the members alone. A change of leader takes less.
const LEAST_PATIENCE: Duration = Duration::from_secs(3);
const MOST_PATIENCE: Duration = Duration::from_secs(15);
/// In an outage every open order asks for its fate. Beyond this many at once, they take turns.
const MAX_QUESTIONS: usize = 32;
/// Beyond it, the wallet forgets which attempts are dead, and asks again.
const MAX_REMEMBERED_ORDERS: usize = 100_000;

/// What has become of an order (O5).
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Payment {
    /// It was paid, once.
    Paid(Paid),
    /// All its attempts are proved dead. Only now is it safe to pay in another way, and only if no
    /// copy of the order has ever had more `tries`, or will have.
    Lapsed,
    /// It may have been paid, or may yet be. Call again with the same order.
    Unknown {
        /// Why the members or the ledger last declined, if they did.
        last_refusal: Option<Refusal>,
        /// The Unix time from which the network takes its open attempt. It is often in the past.
        retry_at_ms: u64,
    },
}

/// Why a call has no outcome. Another call may have paid the order, or may yet.
#[derive(Debug, thiserror::Error)]
pub enum WalletError {
    /// The order is not valid, or not this wallet's, or cannot be forced without an Ethereum node.
    #[error(transparent)]
    Invalid(#[from] Flaw),
    /// A remote key gave no signature.
    #[error(transparent)]
    Sign(#[from] SignError),
}

/// Pays each [`Order`] at most once, however many processes pay it, and wherever they crash.
///
/// Each call ends within the client's [`deadline`](crate::Options::deadline), and may be dropped at any time.
/// One that waits for the ledger logs a warning if a restart's window is open. A wallet keeps no proofs, so
/// [present](Client::present) those that you have saved.
pub struct Wallet {
    client: Client,
    key: SenderKey,
    questions: Semaphore,
    /// How many attempts are proved dead, by the first one's id and the step. It only saves time.
    dead: Mutex<HashMap<(TxId, u32), u32>>,
}

/// One call's work on one attempt.
struct Attempt<'a> {
    wallet: &'a Wallet,
    transaction: Transaction,
    deadline: Instant,
    last_refusal: &'a Mutex<Option<Refusal>>,
}

enum Decision {
    Paid(Box<Paid>),
    Dead,
    /// Nothing will change during this call.
    GiveUp,
}

impl Wallet {
    /// `key` is a [`SecretKey`](larkspur_proof::SecretKey), or [a remote one](SenderKey::remote).
    pub fn new(client: Client, key: impl Into<SenderKey>) -> Self {
        let questions = Semaphore::new(MAX_QUESTIONS);
        Self { client, key: key.into(), questions, dead: Mutex::default() }
    }

    /// Pays the order, unless it has been paid. If the members have not confirmed an attempt after
    /// half of the call's time, it is forced too, as that is impossible once it has expired (O6).
    pub async fn pay(&self, order: &Order) -> Result<Payment, WalletError> {
        self.run(order, Some(if order.is_ledger_only { Via::Ledger } else { Via::Either })).await
    }

    /// Like [`Self::pay`], but past the committee at once, even after `pay`. It takes a round.
    pub async fn force(&self, order: &Order) -> Result<Payment, WalletError> {
        self.run(order, Some(Via::Ledger)).await
    }

    /// What has become of the order by now. It pays nothing, and waits for no round.
    pub async fn outcome(&self, order: &Order) -> Result<Payment, WalletError> {
        self.run(order, None).await
    }

    /// The number of the order's open attempt, and how far the log has been searched for it, if it needs a
    /// search. While this pair rises from one unknown outcome to the next, call again at once, as only this
    /// process can go on from there. The height alone may fall, when the next attempt's search begins.
    pub fn searched(&self, order: &Order) -> Option<(u32, Height)> {
        let schedule = (order.attempt_id(0), order.step_ms);
        let open = lock(&self.dead).get(&schedule).copied().unwrap_or(0);
        Some((open, self.client.network.searches.reached(&order.attempt(open))?))
    }

    async fn run(&self, order: &Order, via: Option<Via>) -> Result<Payment, WalletError> {
        self.check(order, via)?;
        let deadline = sleep(self.client.network.options.deadline).deadline();
        let (schedule, last_refusal) = ((order.attempt_id(0), order.step_ms), Mutex::default());
        let first = lock(&self.dead).get(&schedule).copied().unwrap_or(0);
        // An attempt is signed only once all before it are proved dead (O3).
        for number in first..order.tries {
            let signing = timeout_at(deadline, self.key.complete(order.attempt(number)));
            let transaction = signing.await.map_err(|late| SignError::Failed(late.into()))??;
            let attempt =
                Attempt { wallet: self, transaction, deadline, last_refusal: &last_refusal };
            match timeout_at(deadline, attempt.decide(via)).await {
                Ok(Decision::Paid(paid)) => return Ok(Payment::Paid(*paid)),
                Ok(Decision::Dead) => self.remember_dead(schedule, number + 1),
                Ok(Decision::GiveUp) | Err(_) => {
                    let last_refusal = lock(&last_refusal).take();
                    return Ok(Payment::Unknown {
                        last_refusal,
                        retry_at_ms: attempt.opens_at_ms(),
                    });
                }
            }
        }
        Ok(Payment::Lapsed)
    }

    fn check(&self, order: &Order, via: Option<Via>) -> Result<(), Flaw> {
        order.check()?;
        let (found, expected) = (order.network, self.client.committee().network());
        if found != expected {
            return Err(Flaw::WrongNetwork { found, expected });
        }
        if order.sender != self.key.public() {
            return Err(Flaw::Malformed("the order is another sender's"));
        }
        let lacks_node = self.client.is_on_ethereum() && self.client.node().is_err();
        if via == Some(Via::Ledger) && lacks_node { Err(Flaw::NeedsChain) } else { Ok(()) }
    }

    fn remember_dead(&self, schedule: (TxId, u32), count: u32) {
        let mut dead = lock(&self.dead);
        if dead.len() >= MAX_REMEMBERED_ORDERS {
            dead.clear();
        }
        dead.insert(schedule, count);
    }
}

impl Attempt<'_> {
    async fn decide(&self, via: Option<Via>) -> Decision {
        let decision = match via {
            None => return self.look().await,
            Some(Via::Ledger) => first_of(vec![self.ask(true).boxed(), self.force().boxed()]).await,
            Some(_) => self.pay().await,
        };
        let retry = lock(self.last_refusal).as_ref().map(|it| it.code.retry());
        if !matches!((&decision, retry), (Decision::GiveUp, Some(Retry::Never))) {
            return decision;
        }
        // An earlier call may have paid it. The caller still needs this refusal, and no later one.
        let (transaction, last_refusal) = (self.transaction.clone(), &Mutex::default());
        Attempt { transaction, last_refusal, ..*self }.look().await
    }

    async fn look(&self) -> Decision {
        first_of(vec![self.ask(false).boxed(), self.look_up().boxed()]).await
    }

    /// The ledger hears of an attempt only if the members do not simply confirm it.
    async fn pay(&self) -> Decision {
        let expiry_ms = self.transaction.id().expiry_ms();
        let life = Duration::from_millis(expiry_ms.saturating_sub(now_ms()));
        let (start, left) = (Instant::now(), self.deadline - Instant::now());
        let patience = (left / 2).clamp(LEAST_PATIENCE, MOST_PATIENCE).min(life / 2);
        let mut submitting = self.wallet.client.submit(self.transaction.clone()).boxed();
        let first = match timeout(patience.min(left / 2), &mut submitting).await {
            Ok(Outcome::Confirmed(proof)) => return self.paid(&Inclusion::Certified(proof)),
            Ok(outcome) => std::future::ready(outcome).boxed(),
            Err(_) => submitting,
        };
        let mut steps = vec![self.submit(first).boxed(), self.ask(true).boxed()];
        if life >= PAUSE {
            steps.push(self.force_at(start + patience).boxed());
        }
        first_of(steps).await
    }

    async fn submit(&self, first: BoxFuture<'_, Outcome>) -> Option<Decision> {
        let mut outcome = first.await;
        loop {
            let refusal = match outcome {
                Outcome::Confirmed(proof) => return Some(self.paid(&Inclusion::Certified(proof))),
                Outcome::Refused(refusal) => refusal,
                Outcome::Unknown { last_refusal } => {
                    last_refusal.unwrap_or(Code::Unreachable).into()
                }
            };
            if let Next::End(decision) = self.pause_after(refusal).await {
                return decision;
            }
            outcome = self.wallet.client.submit(self.transaction.clone()).await;
        }
    }

    async fn force(&self) -> Option<Decision> {
        while let Err(Error::Refused(refusal)) = self.wallet.client.force(&self.transaction).await {
            if let Next::End(decision) = self.pause_after(refusal).await {
                return decision;
            }
        }
        None
    }

    /// The members may still confirm it, so the ledger's refusals are not the caller's concern.
    async fn force_at(&self, when: Instant) -> Option<Decision> {
        sleep_until(when).await;
        while let Err(Error::Refused(refusal)) = self.wallet.client.force(&self.transaction).await
            && !refusal.code.retry().is_final()
        {
            sleep(PAUSE).await;
        }
        None
    }

    async fn pause_after(&self, refusal: Refusal) -> Next {
        let code = refusal.code;
        *lock(self.last_refusal) = Some(refusal);
        match code {
            // Only its fate can tell what became of it (O3).
            Code::Expired => return Next::End(None),
            // Sending is of no use until the caller has mended its token or its order.
            _ if code.retry() == Retry::Never => return Next::End(Some(Decision::GiveUp)),
            _ => sleep(PAUSE).await,
        }
        let wait = Duration::from_millis(self.opens_at_ms().saturating_sub(now_ms()));
        let is_too_early = code == Code::LifetimeTooLong && wait > self.deadline - Instant::now();
        if is_too_early { Next::End(Some(Decision::GiveUp)) } else { Next::SendAgain }
    }

    async fn ask(&self, waits: bool) -> Option<Decision> {
        let once = || async {
            let _turn = self.wallet.questions.acquire().await;
            let fate = self.wallet.client.fate(&self.transaction).await?;
            Ok(match fate {
                Fate::Settled(inclusion) => Some(self.paid(&inclusion)),
                Fate::Dead(_) => Some(Decision::Dead),
                Fate::Unknown => None,
            })
        };
        if !waits {
            return self.unless_failed(once().await);
        }
        tokio::select! {
            decision = poll(once) => self.unless_failed(decision.map(Some)),
            never = self.wallet.client.mind_restarts(None) => match never {},
            never = self.close_rounds() => match never {},
        }
    }

    /// On Ethereum, the watchers that close rounds may be as silent as the committee.
    async fn close_rounds(&self) -> Infallible {
        match self.wallet.client.node() {
            Ok(node) => node.close_rounds_for(self.transaction.clone()).await,
            Err(_) => std::future::pending().await,
        }
    }

    async fn look_up(&self) -> Option<Decision> {
        let found = self.wallet.client.lookup(Key::Id(*self.transaction.id())).await;
        self.unless_failed(found).map(|proof| self.paid(&Inclusion::Certified(proof)))
    }

    /// A failure to ask ends nothing else. On Ethereum, a client without a node cannot ask at all.
    fn unless_failed<T>(&self, answer: Result<Option<T>, Error>) -> Option<T> {
        if let Err(Error::Refused(refusal)) = &answer {
            *lock(self.last_refusal) = Some(refusal.clone());
        }
        answer.ok()?
    }

    fn paid(&self, inclusion: &Inclusion) -> Decision {
        let proof = match inclusion {
            Inclusion::Certified(proof) | Inclusion::Posted(proof) => proof.to_bytes(),
            Inclusion::SettledAhead(proof) => proof.to_bytes(),
            Inclusion::Settled(proof) => proof.to_bytes(),
            Inclusion::Accepted(_) => {
                unreachable!("a receipt is neither a fate nor a confirmation")
            }
        };
        let (transaction, proof) = (self.transaction.clone(), proof.into());
        let position = Placement::of(inclusion, &transaction);
        Decision::Paid(Paid { transaction, position, proof }.into())
    }

    fn opens_at_ms(&self) -> u64 {
        let newest = self.wallet.client.network.certificates.newest();
        self.transaction.id().expiry_ms() - u64::from(newest.parameters().max_lifetime_ms)
    }
}

/// What follows a refusal.
enum Next {
    SendAgain,
    End(Option<Decision>),
}

/// Runs the steps together, until one decides or all have ended.
async fn first_of(steps: Vec<BoxFuture<'_, Option<Decision>>>) -> Decision {
    let mut decisions = FuturesUnordered::from_iter(steps).filter_map(std::future::ready);
    decisions.next().await.unwrap_or(Decision::GiveUp)
}

fn lock<T>(shared: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    shared.lock().expect("nothing panics under this lock")
}

/// Nothing implements it. It lets the compiler tell an older program how to upgrade.
#[diagnostic::on_unimplemented(
    message = "a wallet no longer has a directory: use `Wallet::new(client, key)`, and pay an `Order`",
    note = "run `larkspur wallet export DIRECTORY` first: see \"Upgrading a wallet\" in the changelog"
)]
pub trait Removed {}

#[doc(hidden)]
impl Wallet {
    /// ```compile_fail,E0277
    /// larkspur_client::Wallet::create("wallet");
    /// ```
    pub fn create(_: impl Removed) {}

    pub fn open(_: Client, _: impl Sized, _: impl Removed) {}
}
