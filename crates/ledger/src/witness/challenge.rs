//! How a member proves that a call of `Witness` is its own, and was made since the ledger's start (G22g).
//! Its token alone does not, as whoever reads that can send it again with any request.

use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_api::{Code, Refusal, member_token, v1};
use larkspur_proof::{Committee, Domain, MemberId, Position, SecretKey, Signature, codec::Codec};
use tonic::{Request, Status, metadata::MetadataMap};

const DOMAIN: Domain = Domain::new("larkspur/witness-call/v1");
const CHALLENGE_TRAILER: &str = "larkspur-challenge";
const SIGNATURE_HEADER: &str = "larkspur-witness-signature";
/// Begins the challenge of a ledger that knows drafts. It is signed with the rest, so nobody can remove it.
const KNOWS_DRAFTS: &[u8] = b"LKDR";

/// Random, and new at each start of the ledger.
#[derive(Clone, Copy, Debug, Default)]
pub struct Challenge([u8; 16]);

impl Challenge {
    pub(crate) fn random() -> Self {
        let mut bytes: [u8; 16] = rand::random();
        bytes[..KNOWS_DRAFTS.len()].copy_from_slice(KNOWS_DRAFTS);
        Self(bytes)
    }

    /// The one that the ledger has sent with this refusal, if any.
    pub fn of(refusal: &Status) -> Option<Self> {
        decode(refusal.metadata(), CHALLENGE_TRAILER).map(Self)
    }

    /// The refusal of a member's call that is not signed with this challenge.
    pub(crate) fn refusal(self) -> Status {
        let why = "sign the call with the challenge of this start of the ledger";
        let mut refusal = Status::from(Refusal::new(Code::TokenExpired, why));
        encode(refusal.metadata_mut(), CHALLENGE_TRAILER, &self.0);
        refusal
    }

    /// Signs a request that already has its member's token.
    pub fn sign(
        self,
        request: &mut Request<v1::WitnessRequest>,
        committee: &Committee,
        identity: &SecretKey,
    ) {
        let signature = identity.sign(DOMAIN, &self.message(request, committee));
        encode(request.metadata_mut(), SIGNATURE_HEADER, &signature.0);
    }

    /// Says who has made the request.
    pub(crate) fn check(
        self,
        request: &Request<v1::WitnessRequest>,
        committee: &Committee,
    ) -> Caller {
        let Some((member, time_ms)) =
            member_token::signed_time(committee, request.metadata().as_ref())
        else {
            return Caller::Public;
        };
        let signature = decode(request.metadata(), SIGNATURE_HEADER).map(Signature);
        let is_signed =
            committee.member(member).zip(signature).is_some_and(|(member, signature)| {
                member.identity_key.verify(DOMAIN, &self.message(request, committee), &signature)
            });
        if is_signed {
            Caller::Member { epoch: committee.epoch(), member, time_ms }
        } else {
            Caller::Unproven
        }
    }

    /// It covers the token, and all that the ledger takes a member's word for.
    fn message(self, request: &Request<v1::WitnessRequest>, committee: &Committee) -> Vec<u8> {
        let v1::WitnessRequest { seen, certified_header, wanted, draft, .. } = request.get_ref();
        let v1::Signed { final_round, receipt, complete, start_number } =
            seen.clone().unwrap_or_default();
        let token = request.metadata().get("authorization").map(|it| it.as_bytes().to_vec());
        let mut message = [&committee.network().0[..], &self.0].concat();
        for field in
            [token.unwrap_or_default().into(), final_round, receipt, certified_header.clone()]
        {
            field.write(&mut message);
        }
        complete.write(&mut message);
        wanted.and_then(|wanted| wanted.slot).map(Position::from).write(&mut message);
        // Without lengths, so that a member of version 0.2.0, which has neither, signs the same bytes.
        if self.0.starts_with(KNOWS_DRAFTS) {
            message.extend(draft);
            message.extend(start_number);
        }
        message
    }
}

/// Who has called `Witness`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Caller {
    /// It has no member's token.
    Public,
    /// It has a member's token, which may be a copy.
    Unproven,
    /// This member of that epoch's committee, whose clock said `time_ms`.
    Member { epoch: u64, member: MemberId, time_ms: u64 },
}

fn encode(metadata: &mut MetadataMap, name: &'static str, bytes: &[u8]) {
    metadata.insert(name, BASE64_STANDARD.encode(bytes).parse().expect("it is ASCII"));
}

fn decode<const N: usize>(metadata: &MetadataMap, name: &str) -> Option<[u8; N]> {
    BASE64_STANDARD.decode(metadata.get(name)?).ok()?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    #[test]
    fn a_member_signs_its_draft_only_for_a_ledger_that_reads_it() {
        let committee = Fixture::new(4).committee;
        let covers_draft = |challenge: Challenge| {
            let [with, without] = ["draft", ""].map(|it| {
                let request = v1::WitnessRequest { draft: it.into(), ..Default::default() };
                challenge.message(&Request::new(request), &committee)
            });
            with != without
        };
        assert!(covers_draft(Challenge::random()) && !covers_draft(Challenge([7; 16])));
    }
}
