//! How a member authenticates to the ledger, so that it is served from capacity that the public
//! cannot take (rule G16). A token grants nothing else: every post is still verified in full.

use std::time::SystemTime;

use axum::http::{HeaderMap, header::AUTHORIZATION};
use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_proof::{Committee, Domain, MemberId, SecretKey, Signature};

const DOMAIN: Domain = Domain::new("larkspur/member-token/v1");
const SCHEME: &str = "Larkspur-Member ";
/// How far a token's time may be from the server's clock.
const VALIDITY_MS: u64 = 300_000;

/// The value of an `authorization` header for a request that `member` sends now.
pub fn sign(committee: &Committee, member: MemberId, identity: &SecretKey) -> String {
    sign_at(committee, member, identity, now_ms())
}

/// The member that signed the token in `headers`, if there is a valid one.
pub fn verify(committee: &Committee, headers: &HeaderMap) -> Option<MemberId> {
    let (member, time_ms) = signed_time(committee, headers)?;
    (time_ms.abs_diff(now_ms()) <= VALIDITY_MS).then_some(member)
}

/// The member that signed the token in `headers`, and the time by its clock, however old that is.
pub fn signed_time(committee: &Committee, headers: &HeaderMap) -> Option<(MemberId, u64)> {
    let token = headers.get(AUTHORIZATION)?.to_str().ok()?.strip_prefix(SCHEME)?;
    let token = BASE64_STANDARD.decode(token).ok()?;
    let (&[member, time @ ..], signature) = token.split_first_chunk::<9>()?;
    let (member, time_ms) = (MemberId(member), u64::from_be_bytes(time));
    let (key, signature) = (committee.member(member)?.identity_key, signature.try_into().ok()?);
    let is_signed = key.verify(DOMAIN, &message(committee, time_ms), &Signature(signature));
    is_signed.then_some((member, time_ms))
}

/// As [`sign`], by a clock that says `time_ms`.
pub fn sign_at(
    committee: &Committee,
    member: MemberId,
    identity: &SecretKey,
    time_ms: u64,
) -> String {
    let signature = identity.sign(DOMAIN, &message(committee, time_ms));
    let token = [&[member.0][..], &time_ms.to_be_bytes(), &signature.0].concat();
    SCHEME.to_owned() + &BASE64_STANDARD.encode(token)
}

fn message(committee: &Committee, time_ms: u64) -> Vec<u8> {
    [&committee.network().0[..], &time_ms.to_be_bytes()].concat()
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{NetworkId, Parameters, fixtures::Fixture};

    use super::*;

    #[test]
    fn only_a_fresh_token_of_this_network_signed_by_the_named_member_is_accepted() {
        let (committee, member) = (Fixture::new(4).committee, MemberId(2));
        let other = Fixture::with(4, NetworkId(*b"another1"), Parameters::default()).committee;
        let key = SecretKey::from_seed(&Fixture::seed(2));
        let check = |token: String| {
            verify(&committee, &HeaderMap::from_iter([(AUTHORIZATION, token.parse().unwrap())]))
        };
        assert_eq!(check(sign(&committee, member, &key)), Some(member));
        for token in [
            sign(&committee, MemberId(1), &key),
            sign(&committee, MemberId(4), &key),
            sign(&other, member, &key),
            sign_at(&committee, member, &key, now_ms() - 2 * VALIDITY_MS),
            sign_at(&committee, member, &key, now_ms() + 2 * VALIDITY_MS),
            format!("{SCHEME}AAAA"),
        ] {
            assert_eq!(check(token), None);
        }
    }
}
