//! Finding notices among the ledger's rounds (Z2), and where their windows end (Z3).

use super::{Notice, Terms};
use crate::{Committees, Inbox, Round, RoundHeader, codec::Codec};

/// The time in which holders may present their pre-confirmations to one restart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Window {
    /// Those of its plan.
    pub terms: Terms,
    /// The round that has the notice.
    pub first: RoundHeader,
    /// Its last round, once that has closed.
    pub last: Option<RoundHeader>,
}

impl Window {
    /// Whether a pre-confirmation that is forced now is in time.
    pub fn is_open(&self) -> bool {
        self.last.is_none()
    }

    /// The earliest time at which it ends, in Unix milliseconds.
    pub fn ends_ms(&self) -> u64 {
        self.first.closed_ms.saturating_add(self.terms.window_ms)
    }

    /// Whether a header of this log time shows that the committee was still at work after the notice,
    /// which is then void (Z2).
    pub fn is_voided_by(&self, log_time_ms: u64) -> bool {
        log_time_ms >= self.first.closed_ms
    }

    fn may_end_with(&self, round: &RoundHeader) -> bool {
        round.closed_ms >= self.ends_ms()
            && round.round >= self.first.round.plus(self.terms.window_rounds.into())
    }
}

/// The windows in the rounds that the settled log has not absorbed. There is one for each plan at
/// most, and only a quorum can approve a plan.
#[derive(Clone, Debug, Default)]
pub struct Windows {
    all: Vec<Window>,
    last_read: Round,
    settled_log_time_ms: u64,
}

impl Windows {
    /// Takes the ledger's newest round. Returns the first that [`Self::read`] has yet to be given.
    pub fn resume(&mut self, newest: &RoundHeader) -> Round {
        // Another notice of the same plan may have been passed over, and now be the first.
        if self.all.iter().any(|it| it.is_voided_by(newest.settled_log_time_ms)) {
            *self = Self::default();
        }
        self.settled_log_time_ms = self.settled_log_time_ms.max(newest.settled_log_time_ms);
        self.last_read = self.last_read.max(newest.settled_head.round);
        self.last_read.next()
    }

    /// Takes the next round, which has been verified.
    pub fn read(&mut self, known: &Committees, inbox: &Inbox) {
        let round = &inbox.round.header;
        self.last_read = round.round;
        for window in self.all.iter_mut().filter(|it| it.is_open() && it.may_end_with(round)) {
            window.last = Some(round.clone());
        }
        let payloads = inbox.entries.slots().map(|it| it.bytes().slice_ref(it.payload()));
        for notice in payloads.filter_map(|payload| Notice::from_bytes(payload).ok()) {
            let window = Window { terms: notice.terms, first: round.clone(), last: None };
            if !window.is_voided_by(self.settled_log_time_ms)
                && self.all.iter().all(|earlier| earlier.terms != notice.terms)
                && notice.verify(known.nearest(notice.terms.epoch), round.closed_ms).is_ok()
            {
                self.all.push(window);
            }
        }
    }

    /// In the order of their notices.
    pub fn all(&self) -> &[Window] {
        &self.all
    }
}
