//! A committee whose ledger is a contract.

use larkspur_proof::{
    AbsenceProof, Address, CommitteeFile, Contract, Digest, Error, FinalRound, ForcedProof,
    ForcedReceipt, LedgerId, Position, Round, fixtures::Fixture,
};

#[test]
fn nothing_of_the_ledger_verifies_offline_and_a_round_verifies_only_by_its_own_digest() {
    let fixture = Fixture::new(4).on_chain();
    let (committee, transaction) = (&fixture.committee, fixture.transaction(0, 5));
    let inbox = fixture.log().round(Round(1), 9, Digest::ZERO, vec![transaction.clone()]);
    let (round, id, signature) = (inbox.round, *transaction.id(), FinalRound::NO_SIGNATURE);
    let (digest, position) = (round.header.digest(), Position { round: Round(1), offset: 0 });
    let proof =
        ForcedProof { round: round.clone(), id, entry: 0, path: inbox.entries.tree().path(0) };

    assert_eq!(round.verify(committee), Err(Error::NeedsChain));
    assert_eq!(proof.verify(committee), Err(Error::NeedsChain));
    let receipt = ForcedReceipt { id, position, signature: signature.clone() };
    assert_eq!(receipt.verify(committee), Err(Error::NeedsChain));
    let absence = AbsenceProof { round: round.clone(), signature, transaction };
    assert_eq!(absence.verify(committee), Err(Error::NeedsChain));

    assert_eq!(proof.verify_on_chain(committee, &digest), Ok(position));
    assert_eq!(proof.verify_on_chain(committee, &Digest::ZERO), Err(Error::NotOnChain));
    let other = ForcedProof { id: *fixture.transaction(1, 5).id(), ..proof };
    assert!(matches!(other.verify_on_chain(committee, &digest), Err(Error::Mismatch(_))));
    let signed = round.header.sign(&fixture.ledger);
    assert!(matches!(signed.verify_on_chain(committee, &digest), Err(Error::Malformed(_))));
}

#[test]
fn a_successor_keeps_the_chain_the_contract_and_the_length_of_rounds() {
    let (stand_in, first) = (Fixture::new(4), Fixture::new(4).on_chain());
    let may_follow = |old: &Fixture, id| {
        let next = old.successor(1..5, |file: &mut CommitteeFile| file.ledger.id = id);
        old.committee.successor(next.json().as_bytes()).is_ok()
    };
    let (same, one) = (first.committee.file().ledger.contract().unwrap(), 1.try_into().unwrap());
    assert!(may_follow(&first, LedgerId::Contract(same)));
    for other in [
        Contract { chain_id: one, ..same },
        Contract { address: Address([1; 20]), ..same },
        Contract { round_seconds: one, ..same },
    ] {
        assert!(!may_follow(&first, LedgerId::Contract(other)));
    }
    assert!(!may_follow(&first, LedgerId::Key(first.ledger.public().into())));
    assert!(!may_follow(&stand_in, LedgerId::Contract(same)));
}
