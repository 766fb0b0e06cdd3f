//! A fixed-size summary of the whole state, from which the state hash comes.

use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography::lthash::LtHash;
use larkspur_application::{
    BoxError,
    client::proof::{Digest, Domain, Hasher, PublicKey, codec::Codec},
};

const STATE_DOMAIN: Domain = Domain::new("larkspur-payments/state/v1");
const OUTCOMES_DOMAIN: Domain = Domain::new("larkspur-payments/outcomes/v1");
const REFERENCE_DOMAIN: Domain = Domain::new("larkspur-payments/reference/v1");

/// Stands for a reference that a sender has used. Its length tells it from an account and from a balance.
pub type Reference = [u8; 33];

pub fn reference(sender: &PublicKey, text: &[u8]) -> Reference {
    let mut reference = [0; 33];
    reference[..32].copy_from_slice(&REFERENCE_DOMAIN.hash(&[&sender.0, text].concat()).0);
    reference
}

/// A homomorphic hash (LtHash) of the set of non-zero balances and used references. Changing one balance costs the same
/// however many accounts there are, and the order of changes does not matter.
#[derive(Clone, Default)]
pub struct BalancesHash(LtHash);

impl BalancesHash {
    pub fn replace(&mut self, account: &PublicKey, before: u64, after: u64) {
        let element = |cents: u64| [&account.0[..], &cents.to_be_bytes()].concat();
        if before > 0 {
            self.0.subtract(&element(before));
        }
        if after > 0 {
            self.0.add(&element(after));
        }
    }

    pub fn add_reference(&mut self, reference: &Reference) {
        self.0.add(reference);
    }

    pub fn combine(&mut self, other: &Self) {
        self.0.combine(&other.0);
    }
}

#[derive(Clone)]
pub struct Summary {
    /// The only sender who may deposit.
    pub issuer: PublicKey,
    /// The sum of all balances.
    pub supply: u64,
    /// How many balances are not zero.
    pub accounts: u64,
    /// A hash chain over the outcome of every entry so far.
    pub outcomes: Digest,
    pub balances: BalancesHash,
}

impl Summary {
    pub fn genesis(issuer: PublicKey) -> Self {
        let balances = BalancesHash::default();
        Self { issuer, supply: 0, accounts: 0, outcomes: Digest::ZERO, balances }
    }

    /// Appends the outcomes of one batch, as their numbers.
    pub fn add_outcomes(&mut self, outcomes: &[u8]) {
        let mut hasher = Hasher::new(OUTCOMES_DOMAIN);
        hasher.update(&self.outcomes.0);
        hasher.update(outcomes);
        self.outcomes = hasher.finish();
    }

    pub fn state_hash(&self) -> Digest {
        STATE_DOMAIN.hash(&self.to_bytes())
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = self.issuer.to_bytes();
        self.supply.write(&mut bytes);
        self.accounts.write(&mut bytes);
        self.outcomes.write(&mut bytes);
        bytes.extend_from_slice(&self.balances.0.encode());
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, BoxError> {
        let input = &mut bytes.to_vec().into();
        Ok(Self {
            issuer: Codec::read(input)?,
            supply: Codec::read(input)?,
            accounts: Codec::read(input)?,
            outcomes: Codec::read(input)?,
            balances: BalancesHash(LtHash::decode(input)?),
        })
    }
}
