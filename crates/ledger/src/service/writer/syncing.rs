//! Sync before answering (G12). While batches are being written, the writer checks and indexes the next.

use std::{pin::pin, sync::Arc, thread};

use futures::{
    executor::block_on,
    future::{Either, select},
};
use larkspur_proof::{CertifiedHeader, Committees, Header, Position};
use tokio::sync::{mpsc, oneshot};

use super::{Command, Writer};
use crate::disk::DiskError;

/// What may be shown once a sync has finished. It is taken when that sync begins.
struct Covered {
    posted: Header,
    written: Position,
    certified: Option<Arc<CertifiedHeader>>,
    committees: Arc<Committees>,
    answers: Vec<Box<dyn FnOnce() + Send>>,
}

impl Writer {
    pub(super) fn sync(&mut self) -> Result<(), DiskError> {
        let covered = self.covered();
        self.disk.sync()?;
        self.show(covered)
    }

    /// Syncs, and meanwhile takes posts for the next sync. It returns the first command of any other
    /// kind unapplied, as that may need the disk.
    pub(super) fn sync_beside_posts(
        &mut self,
        commands: &mut mpsc::Receiver<Command>,
    ) -> Result<Option<Command>, DiskError> {
        // In a catch-up, a post can restore a round, which syncs.
        if self.catch_up.is_some() || *self.state.posted() == self.tip.borrow().posted {
            return self.sync().map(|()| None);
        }
        let (covered, write) = (self.covered(), self.disk.begin_sync()?);
        let (writing, mut written) = oneshot::channel::<()>();
        let other = thread::scope(|scope| {
            let write = scope.spawn(move || (write(), drop(writing)).0);
            let other = loop {
                match block_on(select(&mut written, pin!(commands.recv()))) {
                    Either::Right((Some(Command::Post(batches, to)), _)) => {
                        let repeats = self.post(&batches)?;
                        self.answer(to, repeats);
                    }
                    Either::Right((other, _)) => break other,
                    Either::Left(_) => break None,
                }
            };
            write.join().expect("writing does not panic").map(|()| other)
        })?;
        self.show(covered).map(|()| other)
    }

    fn covered(&mut self) -> Covered {
        Covered {
            posted: self.state.posted().clone(),
            written: self.state.next_slot(),
            certified: self.certified.clone(),
            committees: self.state.committees().clone(),
            answers: std::mem::take(&mut self.answers),
        }
    }

    fn show(&mut self, covered: Covered) -> Result<(), DiskError> {
        let Covered { posted, written, certified, committees, answers } = covered;
        self.committees.send_replace(committees);
        if let Some(newest) = &certified
            && certified != self.tip.borrow().certified
        {
            self.disk.save_certificate(newest)?;
        }
        self.tip.send_if_modified(|tip| {
            tip.certified = certified;
            let has_more = std::mem::replace(&mut tip.written, written) != written;
            std::mem::replace(&mut tip.posted, posted) != tip.posted || has_more
        });
        let wanted = self.finish_catch_up()?;
        let lack = self.lack();
        self.tip.send_if_modified(|tip| {
            tip.lack = lack;
            tip.has_gone_on = wanted.is_none() && self.turnout.is_some();
            std::mem::replace(&mut tip.wanted, wanted) != wanted
        });
        let now = self.read_clock();
        self.clock.time_ms(&self.state, now);
        let doubts = self.clock.is_in_doubt();
        self.tip.send_if_modified(|tip| {
            (tip.time, tip.is_time_known) = (self.clock.believed, self.clock.is_known());
            std::mem::replace(&mut tip.doubts_clock, doubts) != doubts
        });
        answers.into_iter().for_each(|send| send());
        Ok(())
    }
}
