//! One certificate for up to 256 batches. Checking a certificate takes a client a millisecond, and a
//! voucher's path a few microseconds.

use std::sync::Arc;

use larkspur_chain::Checkpoint;
use larkspur_proof::{
    Batch, CertifiedHeader, Committee, Digest, Header, Height, Voucher,
    codec::Codec,
    codec_of_fields,
    merkle::{History, Suffix},
};

/// Up to 256 consecutive headers, from just above a multiple of that. The header after a full window
/// can vouch for each of them.
#[derive(Clone)]
pub struct Window {
    before: History,
    digests: Vec<Digest>,
}

codec_of_fields!(Window { before, digests });

impl Window {
    /// The height that vouches for the window of `height`.
    pub fn voucher_of(height: Height) -> Height {
        Height(height.0.next_multiple_of(Header::MAX_LOOKBACK) + 1)
    }

    /// Moves the `open` window past the next batch, and returns the window that this batch vouches for.
    /// A log that begins midway has none until a checkpoint gives it the earlier history.
    pub fn advance(open: &mut Option<Self>, batch: &Batch) -> Option<Self> {
        let (header, mut full) = (batch.header(), None);
        if header.height.0 % Header::MAX_LOOKBACK == 1 {
            full = open.take();
            let before = match &full {
                Some(full) => Some(full.history()),
                None if header.height == Height(1) => Some(History::default()),
                None => Checkpoint::from_bytes(batch.checkpoint.clone())
                    .ok()
                    .map(|it| it.history().clone()),
            };
            let before = before
                .filter(|it| it.count() + 1 == header.height.0 && it.root() == header.history_root);
            *open = before.map(|before| Self { before, digests: Vec::new() });
        }
        open.iter_mut().for_each(|window| window.digests.push(header.digest()));
        full
    }

    fn history(&self) -> History {
        let mut history = self.before.clone();
        self.digests.iter().for_each(|digest| history.push(digest));
        history
    }

    /// Gives each of `headers`, which are in this window, the certificate of `later`. One for which that
    /// is no valid voucher, as across a change of committee, keeps its own.
    pub fn vouch<'a>(
        &self,
        later: &CertifiedHeader,
        committee: &Committee,
        headers: impl Iterator<Item = &'a mut Arc<CertifiedHeader>>,
    ) {
        if later.voucher.is_some() {
            return;
        }
        let tree = Suffix::new(&self.before, &self.digests);
        for certified in headers {
            let (header, certificate) = (certified.header.clone(), later.certificate.clone());
            let voucher =
                Voucher { header: later.header.clone(), path: tree.path(header.height.0 - 1) };
            let vouched = CertifiedHeader { header, voucher: Some(voucher), certificate };
            if vouched.signed_header(committee).is_ok() {
                *certified = vouched.into();
            }
        }
    }
}
