//! A holder's part in a restart (`docs/spec/restart.md`): noticing its window, and presenting
//! pre-confirmations so that they keep their positions.

mod kept;
mod streamed;

use std::{
    convert::Infallible,
    sync::{Arc, MutexGuard},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use larkspur_api::Code;
use larkspur_proof::{
    Preconfirmation, Round, RoundHeader, SecretKey, Transaction, TransactionDraft, Via,
    restart::{Presentation, Window, Windows},
};
use tokio::time::{Instant, sleep};

pub(crate) use self::streamed::Streamed;
use crate::{Client, Error, ledger::POLL_EVERY, network::Network};

/// How often a client's waits, all together, look for a window.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const PRESENTED_AT_ONCE: usize = 16;
/// How often one payload is signed with another expiry. By default that finds a clock two hours off.
const MAX_CORRECTIONS: u32 = 48;

/// What a client has found of restarts.
#[derive(Default)]
pub(crate) struct Lookout {
    windows: Windows,
    /// The newest round for which it has asked for closing proofs.
    asked_in: Round,
    /// When a wait last looked, and the windows that were last found.
    looked_at: Option<Instant>,
    found: Vec<Window>,
    /// Held by the one wait that presents the streams' pre-confirmations.
    presenting: Arc<tokio::sync::Mutex<()>>,
}

impl Network {
    pub fn keep_streamed(&self, confirmed: Vec<Preconfirmation>) {
        // No restart is possible on Ethereum.
        if !confirmed.is_empty() && self.pinned.file().ledger.contract().is_none() {
            let mut streamed = self.streamed();
            confirmed.into_iter().for_each(|it| streamed.add(it));
        }
    }

    fn streamed(&self) -> MutexGuard<'_, Streamed> {
        self.streamed.lock().expect("nothing panics under this lock")
    }
}

impl Client {
    /// A working committee absorbs each round before the next closes. So a wait looks for no window
    /// until this many have closed beyond the settled head.
    pub const STALLED_ROUNDS: u64 = 3;

    /// The windows of the restarts that have been announced and are not over, oldest first. There are
    /// none on a healthy network. While one [is open](Window::is_open), [`Self::present`] every
    /// pre-confirmation that has not settled.
    pub async fn restart_windows(&self) -> Result<Vec<Window>, Error> {
        let Some(newest) = self.ledger_status().await?.final_round else { return Ok(Vec::new()) };
        self.read_windows(&mut *self.network.lookout.lock().await, &newest.header).await
    }

    async fn read_windows(
        &self,
        lookout: &mut Lookout,
        newest: &RoundHeader,
    ) -> Result<Vec<Window>, Error> {
        if self.is_on_ethereum() {
            return Ok(Vec::new());
        }
        self.learn_closings(lookout, newest).await?;
        let (known, mut call) = (self.committees(), None);
        for round in lookout.windows.resume(newest).0..=newest.round.0 {
            let inbox;
            (inbox, call) = self.served_round(Round(round), call).await?;
            lookout.windows.read(&known, &inbox);
        }
        let is_over = |window: &Window| {
            let closing = known.closings_from(window.terms.epoch).first();
            closing.is_some_and(|it| it.header().height <= newest.settled_height)
        };
        Ok(lookout.windows.all().iter().filter(|it| !is_over(it)).cloned().collect())
    }

    /// The same as of a verified round, for a caller that polls the ledger anyway. It reads nothing
    /// unless settlement has stalled, so it may find a window two rounds late.
    pub async fn windows_if_stalled(&self, newest: &RoundHeader) -> Result<Vec<Window>, Error> {
        if newest.round < newest.settled_head.round.plus(Self::STALLED_ROUNDS) {
            return Ok(Vec::new());
        }
        self.read_windows(&mut *self.network.lookout.lock().await, newest).await
    }

    /// A window that is open, for a caller that polls: it costs at most one small request a second
    /// while the committee works. It logs a warning for each new one. A failure gives the last answer.
    pub async fn open_window(&self) -> Option<Window> {
        self.found_windows().await.into_iter().find(Window::is_open)
    }

    /// The same for the newest window of a restart that is not over, even if that has ended. Operators
    /// cannot overlook what is presented late (Z10).
    pub async fn newest_window(&self) -> Option<Window> {
        self.found_windows().await.pop()
    }

    /// The newest epoch whose closing header has settled, if settlement has stalled. After a restart,
    /// nothing else in a round rules out the dropped headers until the new committee has posted (Z9).
    pub(crate) async fn closed_if_stalled(&self, newest: &RoundHeader) -> Option<u64> {
        if self.is_on_ethereum()
            || newest.round < newest.settled_head.round.plus(Self::STALLED_ROUNDS)
        {
            return None;
        }
        // A server that gives no closing proofs can still prove what has settled.
        _ = self.learn_closings(&mut *self.network.lookout.lock().await, newest).await;
        let known = self.committees();
        let closings = known.closings_from(known.pinned().epoch()).iter().map(|it| it.header());
        closings.rev().find(|it| it.height <= newest.settled_height).map(|it| it.epoch)
    }

    /// Asks the ledger for closing proofs, once in each round.
    async fn learn_closings(
        &self,
        lookout: &mut Lookout,
        newest: &RoundHeader,
    ) -> Result<(), Error> {
        if lookout.asked_in < newest.round {
            let (unknown, ledger) = (self.committees().newest().epoch() + 1, self.network.roster());
            self.network.catch_up(unknown, ledger.ledger_channel.clone()).await?;
            lookout.asked_in = newest.round;
        }
        Ok(())
    }

    async fn found_windows(&self) -> Vec<Window> {
        let is_due = {
            let looked_at = &mut self.network.lookout.lock().await.looked_at;
            let is_due = looked_at.is_none_or(|at| at.elapsed() >= LOOK_EVERY);
            if is_due {
                *looked_at = Some(Instant::now());
            }
            is_due
        };
        if is_due
            && let Some(newest) = self.ledger_status().await.ok().and_then(|it| it.final_round)
        {
            self.look_for_a_window(&newest.header).await;
        }
        self.network.lookout.lock().await.found.clone()
    }

    pub(crate) async fn look_for_a_window(&self, newest: &RoundHeader) {
        let Ok(windows) = self.windows_if_stalled(newest).await else { return };
        let before =
            std::mem::replace(&mut self.network.lookout.lock().await.found, windows.clone());
        for window in windows.iter().filter(|it| it.is_open() && !before.contains(it)) {
            tracing::warn!(
                ends_ms = window.ends_ms(),
                "the committee is being restarted: a pre-confirmation that has not settled is sure \
                 to keep its position only if it is presented before the window ends"
            );
        }
    }

    /// Runs beside a wait, and warns of a window. A wait for `held` presents that and then what streams
    /// have had confirmed, and tries until it has succeeded. That counts for every later plan too.
    pub(crate) async fn mind_restarts(&self, held: Option<&Preconfirmation>) -> Infallible {
        let (mut unpresented, mut has_failed) = (held, false);
        loop {
            sleep(LOOK_EVERY).await;
            let Some((window, held)) = self.newest_window().await.zip(held) else { continue };
            let presenting = async {
                if unpresented.is_some() {
                    let round = self.present(std::slice::from_ref(held)).await?;
                    tracing::info!(id = %held.id, %round, "presented a pre-confirmation");
                    unpresented = None;
                }
                self.present_streamed(&window).await
            };
            if let Err(error) = presenting.await
                && !std::mem::replace(&mut has_failed, true)
            {
                tracing::error!(id = %held.id, %error, "cannot present yet, and will try again");
            }
        }
    }

    async fn present_streamed(&self, window: &Window) -> Result<(), Error> {
        let presenting = self.network.lookout.lock().await.presenting.clone();
        let Ok(_turn) = presenting.try_lock() else { return Ok(()) };
        let mut held = self.network.streamed().unsettled(window.first.settled_head);
        let Some(last) = held.last().cloned() else { return Ok(()) };
        // The id leaves the signature out, so what was sequenced may be a better copy.
        let is_good = |it: &Transaction| it.verify_signed(self.committee()).is_ok();
        held.retain(|it| it.transaction.as_ref().is_some_and(is_good));
        self.present(&held).await?;
        self.network.streamed().remove_through(&last);
        Ok(())
    }

    /// Forces these pre-confirmations to the ledger, so that a restart keeps their positions. Each needs
    /// its `transaction`, unless that was forced. It is safe to repeat, and outlasts a full inbox.
    ///
    /// They are in time if the round that it returns is not after the window's last.
    pub async fn present(&self, held: &[Preconfirmation]) -> Result<Round, Error> {
        for one in held {
            if one.transaction.is_none() && one.entry >= one.header().forced {
                let why = "only a pre-confirmation with its transaction can be presented";
                return Err(larkspur_proof::Error::Malformed(why).into());
            }
            // One bad certificate would spoil all that share a presentation with it.
            self.verify(one.clone()).await?;
        }
        let limit = self.committees().newest().parameters().max_payload_bytes as usize;
        if limit <= Presentation::OVERHEAD_BYTES {
            let bytes = Presentation::OVERHEAD_BYTES + 1;
            return Err(larkspur_proof::Error::Oversized { bytes, limit }.into());
        }
        let forcing = Presentation::payloads(held, limit).into_iter().map(|it| self.force_all(it));
        let rounds = stream::iter(Vec::from_iter(forcing)).buffer_unordered(PRESENTED_AT_ONCE);
        rounds.try_fold(Round(0), |latest, round| async move { Ok(latest.max(round)) }).await
    }

    /// Forces the pieces of one presentation, and returns the round of the last.
    async fn force_all(&self, pieces: Vec<Vec<u8>>) -> Result<Round, Error> {
        loop {
            let (key, mut rounds) = (SecretKey::from_seed(&rand::random()), Vec::new());
            for piece in &pieces {
                rounds.push(self.force_payload(piece, &key).await?);
            }
            match rounds[..] {
                [first, .., last] if last > first.plus(Presentation::MAX_ROUNDS) => {}
                _ => return Ok(rounds.pop().unwrap_or_default()),
            }
        }
    }

    /// Forces a ledger-only transaction with this payload, and returns its round. It outlasts a full
    /// inbox, an unreachable ledger and a wrong clock, so the payload may be forced more than once.
    pub async fn force_payload(&self, payload: &[u8], key: &SecretKey) -> Result<Round, Error> {
        let step_ms = self.committees().newest().parameters().max_lifetime_ms / 2;
        let (mut steps, mut corrections) = (1, 0);
        loop {
            let mut draft =
                TransactionDraft { via: Via::Ledger, ..self.draft(payload, Duration::ZERO) };
            draft.expiry_ms = draft.expiry_ms.saturating_add_signed(steps * i64::from(step_ms));
            let error = match self.force(&draft.sign(key)).await {
                Ok(forced) => return Ok(forced.position().round),
                Err(error) => error,
            };
            // The ledger was slow to answer, or its time is not ours.
            steps += match error.code() {
                Some(Code::Expired | Code::ClockAhead) if corrections < MAX_CORRECTIONS => 1,
                Some(Code::LifetimeTooLong) if corrections < MAX_CORRECTIONS => -1,
                code if error.is_transient() && code != Some(Code::ReadOnly) => {
                    sleep(POLL_EVERY).await;
                    continue;
                }
                _ => return Err(error),
            };
            corrections += 1;
        }
    }
}
