//! What a member tells its peers about the highest header that it may have signed (R7).

use std::sync::Arc;

use larkspur_proof::{
    CertificateKind, Header, Height, MemberId, NetworkId, TxId, fixtures::Fixture,
};

use larkspur_protocol::{
    Action, EarlyShare, Event, IdIndex, IndexFailure, Keys, Message, Now, Progress, Qc, Recovered,
    Replica, Report, Setup, Tuning, Verifier, View, initial_safety_state,
};
use larkspur_safety::{Authenticator, Signer};

struct NoIds;

impl IdIndex for NoIds {
    fn are_known(&self, ids: &[&TxId]) -> Result<Vec<bool>, IndexFailure> {
        Ok(vec![false; ids.len()])
    }

    fn claim(&self, _: &TxId, _: u64) -> Result<bool, IndexFailure> {
        Ok(true)
    }

    fn may_forget_before(&self, _: u64) {}
}

/// Member 0, from a disk that holds this safety state and no batch.
fn start(safety_state: Option<bytes::Bytes>) -> Replica {
    let Fixture { committee, mut identities, mut certifiers, .. } = Fixture::new(4);
    let keys = Keys { identity: identities.remove(0), certifying: certifiers.remove(0) };
    let setup = Setup {
        is_first_start: true,
        me: MemberId(0),
        tuning: Tuning::default(),
        keys: Box::new(keys),
        verify: Box::new(Verifier::new(committee.clone(), [0; 32])),
        ids: Box::new(NoIds),
        recovered: Recovered { safety_state, ..Recovered::default() },
        seed: [0; 32],
        committees: committee.into(),
    };
    Replica::new(setup, Now::default()).unwrap()
}

fn says_it_signed(mut replica: Replica) -> Option<Height> {
    replica.handle(Event::Message(MemberId(1), Message::TimeRequest(0)), Now::default());
    replica.step(Now::default()).unwrap().into_iter().find_map(|action| match action {
        Action::Send(_, Message::Time(_, _, signed)) => Some(signed),
        _ => None,
    })
}

/// A bit that flips in the last write loses its batches, after their shares have gone out.
#[test]
fn a_member_owns_up_to_a_header_whose_batch_its_disk_has_lost() {
    let Fixture { committee, mut identities, mut certifiers, .. } = Fixture::new(4);
    let keys = Keys { identity: identities.remove(0), certifying: certifiers.remove(0) };
    let verify = Box::new(Verifier::new(committee.clone(), [0; 32]));
    let authenticator = &mut Authenticator::new(committee.clone(), verify);
    let on_disk = Some(initial_safety_state());
    let mut signer = Signer::new(committee, Box::new(keys), on_disk, authenticator).unwrap();
    signer.extend(Fixture::new(4).log().append(1, Vec::new()).header(), None).unwrap();
    assert_eq!(says_it_signed(start(Some(signer.safety_state()))), Some(Height(1)));
}

#[test]
fn a_member_with_an_empty_disk_may_have_signed_anything() {
    assert_eq!(says_it_signed(start(None)), Some(Height(u64::MAX)));
}

/// Old disk (R2). The same key may have signed for another network, which shows nothing.
#[test]
fn a_member_that_is_shown_an_early_share_which_it_forgot_no_longer_says_how_high_it_signed() {
    let fixture = Fixture::new(4);
    let header = Header { view: View(1), ..fixture.log().append(1, Vec::new()).header().clone() };
    let foreign = Header { network: NetworkId([9; 8]), ..header.clone() };
    let table = [(&header, 0, Height(u64::MAX)), (&header, 1, Height(0)), (&foreign, 0, Height(0))];
    for (header, signer, signed) in table {
        let share =
            fixture.certifiers[signer].share(&CertificateKind::Early.message(&header.digest()));
        let mut report = Report::from(Progress { qc: Arc::new(Qc::GENESIS), tc: None });
        report.your_early_share = Some(EarlyShare { header: header.clone(), share });
        let mut replica = start(Some(initial_safety_state()));
        let shown = Event::Message(MemberId(2), Message::Report(0, Arc::new(report)));
        replica.handle(shown, Now::default());
        assert_eq!(says_it_signed(replica), Some(signed));
    }
}
