//! The production signer without real keys, and the proofs that the models show it.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use larkspur_chain::{self as chain, Ballot};
use larkspur_proof::{
    Committee, Digest, Height, MemberId, MemberSet, MultiSignature, Share, Signature,
    fixtures::Fixture,
};
use larkspur_safety::{
    Authenticator, Qc, Sign, Signer, Tc, Timeout, Verified, Verify, initial_safety_state,
};

pub static COMMITTEE: LazyLock<Arc<Committee>> = LazyLock::new(|| Fixture::new(4).committee);

pub fn new_signer(has_disk: bool) -> Signer {
    signer_from(has_disk.then(initial_safety_state))
}

/// The signer after a crash.
pub fn restarted(signer: &Signer) -> Signer {
    signer_from(Some(signer.safety_state()))
}

fn signer_from(on_disk: Option<Bytes>) -> Signer {
    Signer::new(COMMITTEE.clone(), Box::new(NoKeys), on_disk, &mut authenticator())
        .expect("the state is readable")
}

pub fn view(view: u8) -> chain::View {
    chain::View(view.into())
}

pub fn rank((in_view, height): (u8, u8)) -> chain::Rank {
    chain::Rank { view: view(in_view), height: Height(height.into()) }
}

const QUORUM: MemberSet = MemberSet(0b111);
const SIGNATURE: Signature = Signature([0; 64]);

pub fn qc(ballot: Ballot) -> Verified<Qc> {
    let qc = Qc { ballot, signers: QUORUM, signatures: vec![SIGNATURE; 3] };
    authenticator().qc(Arc::new(qc)).expect("it has a quorum")
}

pub fn qc_at(at: (u8, u8)) -> Verified<Qc> {
    let mut ballot = Ballot::GENESIS;
    (ballot.view, ballot.block.height) = (rank(at).view, rank(at).height);
    qc(ballot)
}

pub fn tc(given_up: u8, high: (u8, u8)) -> Verified<Tc> {
    let timeout = Timeout { view: view(given_up), high: rank(high), signature: SIGNATURE };
    let tc = Tc { signers: QUORUM, timeouts: vec![timeout; 3] };
    authenticator().tc(Arc::new(tc)).expect("it has a quorum")
}

/// A share shows what it signs, so that the two kinds can be told apart.
pub fn share(message: &Digest) -> Share {
    Share::Bls(std::array::from_fn(|at| message.0.get(at).copied().unwrap_or(0)))
}

fn authenticator() -> Authenticator {
    Authenticator::new(COMMITTEE.clone(), Box::new(NoKeys))
}

/// The model decides which QCs and TCs exist, so signatures carry no information here.
struct NoKeys;

impl Sign for NoKeys {
    fn sign(&self, _: &Digest) -> Signature {
        SIGNATURE
    }

    fn share(&self, message: &Digest) -> Share {
        share(message)
    }
}

impl Verify for NoKeys {
    fn signatures(&mut self, _: &[(MemberId, Digest, Signature)]) -> bool {
        true
    }

    fn sum(&mut self, _: &[Share]) -> Option<MultiSignature> {
        None
    }

    fn signed(&mut self, _: MemberSet, _: &Digest, _: &MultiSignature) -> bool {
        false
    }
}

/// What the models' bounds are too small for.
#[cfg(test)]
mod tests {
    use larkspur_proof::Header;

    use super::*;

    fn chain() -> impl Iterator<Item = Header> {
        let child = |it: &Header| {
            Some(Header { view: view(1), height: it.height.next(), parent: it.digest(), ..*it })
        };
        std::iter::successors(Some(Header::genesis(&COMMITTEE)), child).skip(1)
    }

    #[test]
    fn a_commit_makes_room_for_one_more_tentative_header() {
        let (mut signer, headers) = (new_signer(true), Vec::from_iter(chain().take(30)));
        signer.record(&qc_at((1, 30)));
        let taken = |signer: &mut Signer, from: usize| {
            headers[from..].iter().take_while(|it| signer.extend_tentatively(it, false)).count()
        };
        assert_eq!(taken(&mut signer, 0), Signer::MAX_TENTATIVE);
        signer.extend(&headers[0], None).unwrap();
        assert_eq!(taken(&mut signer, 1), Signer::MAX_TENTATIVE);
        assert_eq!(signer.head(), headers[Signer::MAX_TENTATIVE].rank());
    }

    #[test]
    fn a_recovering_member_has_no_tentative_header() {
        let mut signer = new_signer(false);
        signer.record(&qc_at((1, 1)));
        assert!(!signer.extend_tentatively(&chain().next().unwrap(), false));
    }

    /// Why no rule names those who voted in both of two QCs of one view whose chains have forked. Once
    /// more than f are faulty, both chains have QCs, and V2 lets an honest member go from one to the other.
    #[test]
    fn an_honest_member_can_vote_on_both_sides_of_a_fork_within_a_view() {
        let child = |parent: &Ballot, log_time_ms| chain::Block {
            view: view(1),
            parent: parent.block,
            views_ended: 0,
            log_time_ms,
            round: None,
            bundles: Vec::new(),
            recovery_nonces: Vec::new(),
            tc: None,
            plan: None,
        };
        let [ours, theirs] = [1, 2].map(|log_time_ms| child(&Ballot::GENESIS, log_time_ms));
        let (mut signer, genesis) = (new_signer(true), qc(Ballot::GENESIS));
        assert!(signer.vote(&ours, Some(&genesis), None).is_some());
        assert!(signer.vote(&theirs, Some(&genesis), None).is_none());
        let theirs = theirs.ballot();
        assert!(signer.vote(&child(&theirs, 3), Some(&qc(theirs)), None).is_some());
    }
}
