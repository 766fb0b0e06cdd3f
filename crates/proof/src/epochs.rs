//! How a verifier gets from the committee file that it pinned to the newest committee.
//!
//! Each epoch ends with a *closing header*, whose checkpoint holds the next committee file. The
//! rules are in `docs/spec/epochs.md`.

use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;

use crate::{
    Batch, Certificate, CertifiedHeader, Claim, Committee, Digest, Error, Evidence, Header,
    codec::{self, Codec, file_of_fields},
};

/// The claim that a committee has handed over to the next. Trust it only after
/// [`Committees::learn`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClosingProof {
    /// The epoch's last header, with a final certificate of its own.
    pub certified: Arc<CertifiedHeader>,
    /// That header's checkpoint, which ends with the next committee file and the file's length.
    pub checkpoint: Bytes,
}

file_of_fields!(ClosingProof, b"LKCP", 1, "a closing proof", { certified, checkpoint });

impl ClosingProof {
    /// No valid one's encoding is longer.
    pub const MAX_BYTES: usize = 496_000;

    /// The closing proof that `batch` is, if its header closes an epoch.
    pub fn of(batch: &Batch) -> Option<Self> {
        let Batch { certified, checkpoint, .. } = batch;
        (certified.header.closes_epoch())
            .then(|| Self { certified: certified.clone(), checkpoint: checkpoint.clone() })
    }

    /// Decodes any number of closing proofs, one after another, as a `.lkcp` file holds them.
    pub fn all_from_bytes(input: impl Into<Bytes>) -> Result<Vec<Self>, Error> {
        let mut input = input.into();
        std::iter::from_fn(|| (!input.is_empty()).then(|| Self::read(&mut input))).collect()
    }

    /// The checkpoint of a closing header (N3). `state` is what any other checkpoint would hold.
    pub fn checkpoint(state: &[u8], next_file: &[u8]) -> Bytes {
        [state, next_file, &codec::length(next_file.len()).to_be_bytes()].concat().into()
    }

    /// The closing header.
    pub fn header(&self) -> &Header {
        &self.certified.header
    }

    /// Checks that `committee` certified the header as its last, and that the checkpoint is that
    /// header's. Returns the next committee file, unchecked.
    fn certified_file(&self, committee: &Committee) -> Result<&[u8], Error> {
        let header = self.header();
        if !header.closes_epoch() || self.certified.voucher.is_some() {
            return Err(Error::Malformed("a closing proof needs a closing header, and no voucher"));
        }
        self.certified.verify(committee)?;
        Batch::check_checkpoint_size(header, &self.checkpoint)?;
        if Batch::checkpoint_digest(&self.checkpoint) != header.checkpoint {
            return Err(Error::Mismatch("the closing proof's checkpoint"));
        }
        self.next_file()
    }

    /// The next committee file, as the checkpoint has it. Nothing is verified.
    pub fn next_file(&self) -> Result<&[u8], Error> {
        let file = self.checkpoint.split_last_chunk().and_then(|(front, length)| {
            front.get(front.len().checked_sub(u32::from_be_bytes(*length) as usize)?..)
        });
        file.ok_or(Error::Malformed("the checkpoint does not end with a committee file"))
    }
}

const _: () = assert!(
    5 + Header::BYTES + 1 + Certificate::MAX_BYTES + 4 + Batch::MAX_CLOSING_CHECKPOINT_BYTES
        <= ClosingProof::MAX_BYTES
);

/// The last file that was found to be a committee's successor. A member checks it with the plan, so
/// it need not verify the proofs of possession again, at over 1 ms each, while confirmations wait.
#[derive(Clone, Debug, Default)]
pub(crate) struct LastSuccessor(Arc<Mutex<Option<(Bytes, Committee)>>>);

impl LastSuccessor {
    pub(crate) fn or_check(
        &self,
        json: &[u8],
        check: impl FnOnce() -> Result<Committee, Error>,
    ) -> Result<Committee, Error> {
        let last = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, next)) = last().as_ref().filter(|(file, _)| file == json) {
            return Ok(next.clone());
        }
        check().inspect(|next| *last() = Some((Bytes::copy_from_slice(json), next.clone())))
    }
}

/// All that a verifier trusts: the committee file that it pinned, and the closing proofs after it.
///
/// Verify what has a certificate against [`Self::of`] its header. Verify evidence against
/// [`Self::nearest`], a settlement proof [with all of them](crate::SettlementProof::verify_with),
/// and all else against [`Self::newest`].
#[derive(Clone, Debug)]
pub struct Committees {
    /// One for each epoch, from the pinned one.
    committees: Vec<Arc<Committee>>,
    /// One for each committee but the newest.
    closings: Vec<ClosingProof>,
    /// Two closing headers of one epoch, once they have been seen.
    rivals: Option<Arc<Evidence>>,
}

impl From<Arc<Committee>> for Committees {
    fn from(pinned: Arc<Committee>) -> Self {
        Self { committees: vec![pinned], closings: Vec::new(), rivals: None }
    }
}

impl From<Committee> for Committees {
    fn from(pinned: Committee) -> Self {
        Arc::new(pinned).into()
    }
}

impl Committees {
    /// The committee that was pinned.
    pub fn pinned(&self) -> &Arc<Committee> {
        &self.committees[0]
    }

    /// The committee of the latest epoch that is known.
    pub fn newest(&self) -> &Arc<Committee> {
        &self.committees[self.closings.len()]
    }

    /// The committee of `epoch`. If that is not known, the pinned or the newest one, against
    /// which any header of `epoch` fails with [`Error::WrongEpoch`].
    pub fn nearest(&self, epoch: u64) -> &Arc<Committee> {
        &self.committees[self.index(epoch)]
    }

    /// The committee of each known epoch, from the pinned one.
    pub fn all(&self) -> &[Arc<Committee>] {
        &self.committees
    }

    /// Whether the committee of some known epoch has this fingerprint.
    pub fn has_fingerprint(&self, fingerprint: &Digest) -> bool {
        self.committees.iter().rev().any(|committee| committee.fingerprint() == *fingerprint)
    }

    /// The closing proofs that a verifier lacks if its newest committee is of `epoch`, oldest first.
    pub fn closings_from(&self, epoch: u64) -> &[ClosingProof] {
        &self.closings[self.index(epoch)..]
    }

    /// The closing proof that began the newest epoch, unless that is the pinned one.
    pub fn last_closing(&self) -> Option<&ClosingProof> {
        self.closings.last()
    }

    /// The closing header of a claim's epoch, if the two conflict. It stands for any rival of a later
    /// epoch, whose signers need have nobody in common with the claim's.
    pub fn closing_against(&self, claim: &Claim) -> Option<Claim> {
        let closing = self.closings_from(claim.certified.header().epoch).first()?;
        Some(Claim::from(closing.certified.clone())).filter(|it| it.conflict_with(claim).is_some())
    }

    /// All that it has learnt, as a `.lkcp` file.
    pub fn closing_proofs(&self) -> Vec<u8> {
        self.closings.iter().flat_map(Codec::to_bytes).collect()
    }

    /// The evidence that stopped this verifier, if it has seen two closing proofs for one epoch.
    pub fn rivals(&self) -> Option<&Evidence> {
        self.rivals.as_deref()
    }

    /// The committee whose certificate `header` needs. It fails if the header cannot lie between
    /// the closing headers on either side of it, so that retired keys can date nothing after theirs.
    pub fn of(&self, header: &Header) -> Result<&Arc<Committee>, Error> {
        let index = self.check_start(header)?;
        let closing = self.closings.get(index).map(ClosingProof::header);
        if closing.is_some_and(|closing| header != closing && !header.may_lead_to(closing)) {
            return Err(Error::OutsideEpoch { epoch: header.epoch });
        }
        Ok(&self.committees[index])
    }

    /// Verifies a closing proof, and returns whether it brought a new committee. One from before
    /// the pinned epoch is ignored. A second closing header for one epoch stops this verifier: from
    /// then on, this and [`Self::of`] fail with [`Error::RivalClosing`].
    pub fn learn(&mut self, proof: &ClosingProof) -> Result<bool, Error> {
        let header = proof.header();
        if header.network == self.pinned().network() && header.epoch < self.pinned().epoch() {
            return self.check_running().map(|()| false);
        }
        let index = self.check_start(header)?;
        let (committee, known) = (&self.committees[index], self.closings.get(index));
        if known == Some(proof) {
            return Ok(false);
        }
        let file = proof.certified_file(committee)?;
        if known.is_some_and(|known| known.header() == header) {
            return Ok(false);
        }
        let next = committee.successor(file)?.after(committee, header);
        if next.fingerprint() != header.next {
            return Err(Error::Mismatch("the next committee file"));
        }
        if let Some(known) = known {
            let [ours, theirs] = [known, proof].map(|proof| proof.certified.clone().into());
            self.rivals = Some(Arc::new(Evidence::new(ours, theirs)));
            return Err(Error::RivalClosing { epoch: header.epoch });
        }
        // A copy, as the checkpoint may be a slice of a much larger buffer.
        let checkpoint = Bytes::copy_from_slice(&proof.checkpoint);
        self.closings.push(ClosingProof { certified: proof.certified.clone(), checkpoint });
        self.committees.push(Arc::new(next));
        Ok(true)
    }

    /// Takes a closing proof on trust, for a simulation whose signatures are not real.
    #[cfg(feature = "fixtures")]
    pub fn assume(&mut self, proof: ClosingProof, next: Arc<Committee>) {
        self.closings.push(proof);
        self.committees.push(next);
    }

    /// [`Self::learn`]s from each closing proof of a `.lkcp` file.
    pub fn learn_file(&mut self, bytes: impl Into<Bytes>) -> Result<(), Error> {
        let proofs = ClosingProof::all_from_bytes(bytes)?;
        proofs.iter().try_for_each(|proof| self.learn(proof).map(drop))
    }

    /// Checks `header` by itself, and that it can come after the closing header of the epoch
    /// before. Returns the index of its committee.
    fn check_start(&self, header: &Header) -> Result<usize, Error> {
        self.check_running()?;
        let index = self.index(header.epoch);
        header.check(&self.committees[index])?;
        if self.closings[..index].last().is_some_and(|it| !it.header().may_lead_to(header)) {
            return Err(Error::OutsideEpoch { epoch: header.epoch });
        }
        Ok(index)
    }

    fn check_running(&self) -> Result<(), Error> {
        let epoch = self.rivals().map(|evidence| evidence.first.certified.header().epoch);
        epoch.map_or(Ok(()), |epoch| Err(Error::RivalClosing { epoch }))
    }

    fn index(&self, epoch: u64) -> usize {
        let later = epoch.saturating_sub(self.pinned().epoch());
        later.min(self.closings.len() as u64) as usize
    }
}
