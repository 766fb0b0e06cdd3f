//! Who may submit, and on what terms.

use std::{num::NonZero, time::Duration};

use larkspur_api::{
    Code,
    token::{Claims, Issuer},
    v1,
};
use larkspur_proof::Transaction;

use crate::rig::{Rig, Stream, at, until};

const LIFETIME: Duration = Duration::from_secs(600);

fn issuer() -> Issuer {
    Issuer::from_seed(&[1; 32])
}

fn rig(anonymous_rate: Option<u32>) -> Rig {
    Rig::with(4, |config| {
        (config.clients.issuers, config.clients.anonymous_rate) =
            (vec![issuer().public()], anonymous_rate);
    })
}

fn token(rig: &Rig, claims: &Claims) -> String {
    issuer().issue(rig.fixture.committee.network(), claims)
}

async fn stream(rig: &Rig, token: &str) -> Stream {
    Stream::open_as(rig.client(), &rig.fixture, Some(token)).await
}

/// Sends one transaction, and certifies it if it reaches the replica.
async fn submit(rig: &mut Rig, stream: &mut Stream) -> Result<(), Code> {
    stream.send(&rig.transactions(1)).await;
    tokio::select! {
        outcomes = stream.outcomes() => return outcomes.last().unwrap().map(drop),
        taken = rig.take(1) => rig.certify(&taken),
    };
    stream.outcomes().await.last().unwrap().map(drop)
}

async fn renew(stream: &Stream, token: String) {
    stream.requests.send(v1::SubmitRequest { token, ..Default::default() }).await.unwrap();
}

#[tokio::test]
async fn a_closed_member_names_what_is_wrong_with_a_token_and_takes_a_good_one() {
    let (mut rig, claims) = (rig(Some(0)), Claims::new("acme", LIFETIME));
    let forged = Issuer::from_seed(&[2; 32]).issue(rig.fixture.committee.network(), &claims);
    let cases = [
        (rig.stream().await, Err(Code::TokenMissing)),
        (stream(&rig, &forged).await, Err(Code::TokenInvalid)),
        (
            stream(&rig, &token(&rig, &Claims::new("acme", Duration::ZERO))).await,
            Err(Code::TokenExpired),
        ),
        (stream(&rig, &token(&rig, &claims)).await, Ok(())),
    ];
    for (mut stream, expected) in cases {
        assert_eq!(submit(&mut rig, &mut stream).await, expected);
    }
}

#[tokio::test]
async fn a_bad_token_is_refused_where_anonymous_clients_are_welcome_unless_no_issuer_is_known() {
    for (mut rig, expected) in [(rig(None), Err(Code::TokenInvalid)), (Rig::new(), Ok(()))] {
        let (mut anonymous, mut confused) = (rig.stream().await, stream(&rig, "junk").await);
        assert_eq!(submit(&mut rig, &mut anonymous).await, Ok(()));
        assert_eq!(submit(&mut rig, &mut confused).await, expected);
    }
}

#[tokio::test]
async fn a_stream_outlives_its_token_only_by_renewing_it_for_the_same_client() {
    let mut rig = rig(Some(0));
    let mut stream = stream(&rig, &token(&rig, &Claims::new("acme", LIFETIME))).await;
    let early = rig.transactions(1);
    stream.send(&early).await;
    rig.take(1).await;
    renew(&stream, token(&rig, &Claims::new("acme", Duration::from_secs(2)))).await;
    rig.certify(&early);
    assert_eq!(stream.outcomes().await, [Ok(at(0, 0))]);
    until(async || submit(&mut rig, &mut stream).await == Err(Code::TokenExpired)).await;
    for (client, expected) in [("another", Err(Code::TokenInvalid)), ("acme", Ok(()))] {
        renew(&stream, token(&rig, &Claims::new(client, LIFETIME))).await;
        assert_eq!(submit(&mut rig, &mut stream).await, expected);
    }
}

#[tokio::test]
async fn a_tokens_rate_and_the_anonymous_allowance_are_enforced_apart() {
    let mut rig = rig(Some(10));
    let limited = token(&rig, &Claims { rate: Some(50), ..Claims::new("acme", LIFETIME) });
    for (mut stream, rate) in [(rig.stream().await, 10), (stream(&rig, &limited).await, 50)] {
        stream.send(&rig.transactions(200)).await;
        let taken = rig.take(rate).await;
        rig.certify(&taken);
        let outcomes = stream.outcomes().await;
        assert!(outcomes[..rate].iter().all(Result::is_ok));
        assert_eq!(outcomes[rate..], vec![Err(Code::RateLimited); 200 - rate]);
    }
}

#[tokio::test]
async fn the_lanes_credit_is_shared_by_the_weights_in_tokens() {
    let mut rig = rig(None);
    rig.allow(0);
    let weighty = Claims { weight: NonZero::new(3).unwrap(), ..Claims::new("acme", LIFETIME) };
    let (mut named, mut anonymous) =
        (stream(&rig, &token(&rig, &weighty)).await, rig.stream().await);
    let sent = [rig.transactions(1_000), rig.transactions(1_000)];
    named.send(&sent[0]).await;
    anonymous.send(&sent[1]).await;
    // Answers to later requests show that the earlier ones have been queued.
    for stream in [&mut named, &mut anonymous] {
        stream.send_bytes(vec!["junk".into()]).await;
        stream.read(1).await;
    }
    assert!(rig.submissions.is_empty());
    rig.allow(800);
    let taken = rig.take(800).await;
    let is_named = |transaction: &&Transaction| sent[0].contains(transaction);
    assert_eq!(taken.len(), 800);
    assert!(taken.iter().filter(is_named).count().abs_diff(600) <= 2);
}

#[tokio::test]
async fn a_change_of_issuers_applies_to_open_streams() {
    let (mut rig, next) = (rig(None), Issuer::from_seed(&[2; 32]));
    let (claims, address) = (Claims::new("acme", LIFETIME), rig.gateway.api_address());
    let trust = |rig: &Rig, issuers| {
        let mut config = larkspur_member::Config::new(address, address, address);
        config.clients.issuers = issuers;
        rig.gateway.reloader().reload(&config).unwrap();
    };
    let mut old = stream(&rig, &token(&rig, &claims)).await;
    assert_eq!(submit(&mut rig, &mut old).await, Ok(()));

    trust(&rig, vec![issuer().public(), next.public()]);
    let mut new = stream(&rig, &next.issue(rig.fixture.committee.network(), &claims)).await;
    assert_eq!(submit(&mut rig, &mut new).await, Ok(()));
    assert_eq!(submit(&mut rig, &mut old).await, Ok(()));

    trust(&rig, vec![next.public()]);
    assert_eq!(submit(&mut rig, &mut old).await, Err(Code::TokenInvalid));
    assert_eq!(submit(&mut rig, &mut new).await, Ok(()));
}

#[tokio::test]
async fn a_transaction_larger_than_the_anonymous_rate_is_not_called_rate_limited() {
    let rig = Rig::with(4, |config| config.clients.anonymous_kib_per_second = 256.try_into().ok());
    let mut stream = rig.stream().await;
    stream.send_bytes(vec![vec![0; 300_000].into()]).await;
    let outcomes = stream.outcomes().await;
    assert_ne!(outcomes, [Err(Code::RateLimited)], "it advises a retry that cannot succeed");
}
