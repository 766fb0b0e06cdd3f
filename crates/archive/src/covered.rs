//! A chunk keeps one certificate of ML-DSA for each epoch, which vouches for its other headers (X17).
//! That is 70 kB with 31 members, in place of 2.2 MB.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_chain::Checkpoint;
use larkspur_proof::{
    Batch, Certificate, CertifiedHeader, Committees, Header, Height, Scheme, Voucher,
    codec::Codec,
    merkle::{History, Suffix},
};

use crate::layout::{self, Row};

/// The tree of all headers before `header`, from the `body` of its batch.
pub fn history_before(header: &Header, mut body: Bytes) -> Option<History> {
    if header.height == Height(1) {
        return Some(History::default());
    }
    // A body of version 2 begins with a zero, and a later one with its version.
    if *body.first()? != 0 {
        body = body.slice(1..);
    }
    let (checkpoint, _) = Batch::read_checkpoint_and_voids(header, &mut body).ok()?;
    Some(Checkpoint::from_bytes(checkpoint).ok()?.history().clone())
}

/// Has the last direct certificate of each epoch vouch for the rows before it. Signers answer only
/// for their committee's look-back, so without one the rows keep their own.
pub fn vouch(rows: &mut [Row], before: &History, known: &Committees) {
    let digests = Vec::from_iter(rows.iter().map(|row| row.certified.header.digest()));
    for epoch in rows.chunk_by_mut(|a, b| a.certified.header.epoch == b.certified.header.epoch) {
        let Some(last) = epoch.iter().rposition(|row| row.certified.voucher.is_none()) else {
            continue;
        };
        let later = epoch[last].certified.clone();
        let committee = known.nearest(later.header.epoch);
        if later.certificate.signature.scheme() == Scheme::Bls || committee.lookback() == 0 {
            continue;
        }
        let tree = Suffix::new(before, &digests[..layout::row_of(later.header.height)]);
        for Row { certified, .. } in &mut epoch[..last] {
            let path = tree.path(certified.header.height.0 - 1);
            let vouched = CertifiedHeader {
                header: certified.header.clone(),
                voucher: Some(Voucher { header: later.header.clone(), path }),
                certificate: later.certificate.clone(),
            };
            if vouched.signed_header(committee).is_ok() {
                *certified = vouched.into();
            }
        }
    }
}

/// The rows as they are stored: one that has the certificate of its voucher's row has no signers.
pub fn omit(rows: &[Row]) -> Vec<Row> {
    let mut stored = rows.to_vec();
    for Row { certified, .. } in &mut stored {
        if covering(rows, certified) == Some(&certified.certificate) {
            *certified = certified.without_long_certificate().into();
        }
    }
    stored
}

/// Undoes [`omit`]. A row that nothing covers stays without signers, and so never verifies.
pub fn restore(rows: &mut [Row]) {
    for at in 0..rows.len() {
        if rows[at].certified.certificate.signers.is_empty()
            && let Some(certificate) = covering(rows, &rows[at].certified).cloned()
        {
            Arc::make_mut(&mut rows[at].certified).certificate = certificate;
        }
    }
}

fn covering<'a>(rows: &'a [Row], vouched: &CertifiedHeader) -> Option<&'a Certificate> {
    let later = &vouched.voucher.as_ref()?.header;
    let row = &rows.get(layout::row_of(later.height))?.certified;
    (row.header == *later && row.voucher.is_none()).then_some(&row.certificate)
}
