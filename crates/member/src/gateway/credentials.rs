//! Who a client is, and on what terms it may submit.

use std::sync::{Arc, Weak};

use larkspur_api::{
    Code, Refusal,
    token::{Claims, Verifier},
};
use larkspur_proof::{Domain, NetworkId, PublicKey};
use larkspur_protocol::admission::{Flow, Terms};
use parking_lot::RwLock;

use crate::config::Clients;

const CLIENT_NAME: Domain = Domain::new("larkspur/client-name/v1");

/// Which clients the operator lets in.
pub(super) struct Policy {
    /// A member that knows no issuer ignores tokens, so an open network needs no special client.
    verifier: Option<RwLock<Arc<Verifier>>>,
    anonymous: Terms,
}

/// What one stream has shown.
#[derive(Default)]
pub(super) struct Credential {
    /// What its newest token says, or why that is no good.
    token: Option<Result<Claims, Refusal>>,
    /// A good token, and who found it good. It is checked again once the issuers have changed.
    verified: Option<(Vec<u8>, Weak<Verifier>)>,
    /// Whom its transactions have been taken from. A stream keeps its order only within one flow.
    client: Option<u128>,
}

impl Policy {
    pub(super) fn new(network: NetworkId, clients: &Clients) -> Self {
        let Clients { issuers, anonymous_rate, anonymous_kib_per_second, anonymous_weight } =
            clients;
        let byte_rate = anonymous_kib_per_second.map(|kib| kib.saturating_mul(1 << 10));
        Self {
            verifier: (!issuers.is_empty())
                .then(|| Arc::new(Verifier::new(network, issuers)).into()),
            anonymous: Terms { weight: *anonymous_weight, rate: *anonymous_rate, byte_rate },
        }
    }

    /// Replaces the issuers, for open streams too. It cannot turn tokens on or off.
    pub(super) fn trust(&self, network: NetworkId, issuers: &[PublicKey]) {
        if let Some(verifier) = &self.verifier {
            *verifier.write() = Arc::new(Verifier::new(network, issuers));
        }
    }
}

impl Credential {
    /// Checks a token, which replaces any earlier one. Returns false if it is invalid.
    pub(super) fn show(&mut self, policy: &Policy, token: &[u8], unix_ms: u64) -> bool {
        let Some(verifier) = policy.verifier.as_ref().map(|it| it.read().clone()) else {
            return true;
        };
        let claims = self.token.insert(verifier.verify(token, unix_ms));
        self.verified = claims.is_ok().then(|| (token.to_vec(), Arc::downgrade(&verifier)));
        claims.is_ok()
    }

    /// The client and its terms. A bad token is refused even where anonymous clients are welcome,
    /// as its owner would otherwise lose its share without being told.
    pub(super) fn terms(
        &mut self,
        policy: &Policy,
        unix_ms: u64,
    ) -> Result<(u128, Terms), Refusal> {
        if let Some(verifier) = &policy.verifier
            && let Some((token, _)) =
                self.verified.take_if(|(_, by)| by.as_ptr() != Arc::as_ptr(&verifier.read()))
        {
            self.show(policy, &token, unix_ms);
        }
        let (client, terms) = match &self.token {
            None if policy.anonymous.rate == Some(0) => return Err(Code::TokenMissing.into()),
            None => (Flow::ANONYMOUS, policy.anonymous),
            Some(Err(refusal)) => return Err(refusal.clone()),
            Some(Ok(claims)) => {
                claims.check_expiry(unix_ms)?;
                let digest = CLIENT_NAME.hash(claims.client.as_bytes());
                let client = u128::from_be_bytes(*digest.0.first_chunk().expect("it has 32 bytes"));
                (client, Terms { weight: claims.weight, rate: claims.rate, byte_rate: None })
            }
        };
        if *self.client.get_or_insert(client) != client {
            let message = "The token names another client than before. Open a new stream for it.";
            return Err(Refusal::new(Code::TokenInvalid, message));
        }
        Ok((client, terms))
    }
}
