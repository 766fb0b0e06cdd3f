//! Epochs that the ledger has settled to their end. Their keys may leak, so nothing that those keys
//! sign may stop a follower: neither a fork, nor a rival closing proof.

use std::{fs, sync::Arc};

use futures::future::join_all;
use larkspur_proof::Header;

use crate::{error::Error, files, shared::Shared};

/// It has the digest of the newest closing header that is settled.
const FILE_NAME: &str = "settled-closing";

impl Shared {
    /// Takes a header of the chain that a final round has settled.
    pub(crate) fn note_settled(&self, header: &Header) -> Result<(), Error> {
        let known = self.alarms.oldest_open_epoch().max(self.config.committee.epoch());
        let Some((epoch, closing)) = header.epoch_of_child().filter(|it| it.0 > known) else {
            return Ok(());
        };
        // Whoever writes in this directory holds that lock.
        let _writing = self.saved_epoch.lock();
        if epoch > self.alarms.oldest_open_epoch() {
            files::write(&self.config.data, FILE_NAME, &closing.0)?;
            self.retire_before(epoch);
        }
        Ok(())
    }

    /// A rival closing proof stops the log, so that may never reach the settled header. Anyone's
    /// copy of that header names the closing header that won.
    pub(crate) async fn let_the_ledger_decide(self: &Arc<Self>) -> Result<(), Error> {
        let (known, round) = (self.known(), self.final_round.read().clone());
        let sources = [self.sources.read().all(), vec![self.archive.clone()]].concat();
        let Some(round) = round.map(|it| it.header) else { return Ok(()) };
        let calls =
            Vec::from_iter(sources.iter().map(|it| it.certified_in(round.settled_height, &known)));
        let headers = join_all(calls).await;
        let settled =
            headers.into_iter().flatten().find(|it| it.header.digest() == round.settled_digest);
        if let Some(settled) = settled
            && let Some((_, winner)) = settled.header.epoch_of_child()
            && known.closings_from(0).iter().any(|it| it.header().digest() == winner)
        {
            self.off_thread(move |shared| shared.note_settled(&settled.header)).await?;
        }
        self.certificates.resume_if_decided().await;
        Ok(())
    }

    /// Call it before any source is asked. If the file is missing or damaged, the next round says the same.
    pub(crate) fn load_settled_closing(&self) {
        let (saved, known) =
            (fs::read(self.config.data.join(FILE_NAME)).unwrap_or_default(), self.known());
        let mut closings = known.closings_from(known.pinned().epoch()).iter();
        if let Some(settled) = closings.find(|it| it.header().digest().0[..] == saved) {
            self.retire_before(settled.header().epoch + 1);
        }
    }

    fn retire_before(&self, epoch: u64) {
        self.certificates.note_settled_before(epoch);
        self.alarms.note_settled_before(epoch);
    }
}
