//! How the ledger replaces its key, and which key a verifier accepts for what.
//!
//! Each key appoints the next in a [`Succession`], and the ledger's signatures carry the latest
//! ones. So a verifier that knows an earlier key needs nothing else. A later committee file then
//! names the new key, which retires the old. The rules are in `docs/spec/keys.md`.

use std::{fmt, str::FromStr};

use bytes::Bytes;

use crate::{
    Committee, Digest, Domain, Error, Header, Height, LedgerKey, NetworkId, Round, Scheme,
    SecretKey, Signature, TxId,
    codec::{Codec, serde_as_text},
    codec_of_fields,
    ledger_key::{Secret, SignElsewhere},
};

const APPOINTMENT_DOMAIN: Domain = Domain::new("larkspur/succession/v1");
const ACCEPTANCE_DOMAIN: Domain = Domain::new("larkspur/succession-acceptance/v1");
const CARRIED_DOMAIN: Domain = Domain::new("larkspur/successions/v1");
const STATEMENT_DOMAIN: Domain = Domain::new("larkspur/ledger-statement/v1");

/// Begins a long signature. No Ed25519 signature has these bytes, as its S is below 2^253.
const LONG_MARK: [u8; 64] = [0xff; 64];
/// The most bytes of successions in one signature: 94 to Ed25519 keys, or the first two to ML-DSA.
const MAX_CARRIED_BYTES: usize = 16 << 10;

/// The claim that one key of the ledger has handed over to the next. As text it is hexadecimal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Succession {
    /// The number of the new key. The network's first key has 0.
    pub number: u32,
    /// The new key.
    pub key: LedgerKey,
    /// The signature of the key before it.
    pub appointment: Bytes,
    /// Its own signature.
    pub acceptance: Bytes,
}

codec_of_fields!(Succession { number, key, appointment, acceptance });

impl Succession {
    /// Whether a key that signs this tagged message hands over to another (H1).
    pub fn is_appointment(tagged: &[u8]) -> bool {
        tagged.starts_with(&APPOINTMENT_DOMAIN.tag(&[]))
    }

    fn message(network: NetworkId, number: u32, keys: [&LedgerKey; 2]) -> Vec<u8> {
        let mut message = [&network.0[..], &number.to_be_bytes()].concat();
        for key in keys {
            message.push(key.scheme() as u8);
            key.name().write(&mut message);
        }
        message
    }

    fn bytes(&self) -> usize {
        3 * size_of::<u32>()
            + 1
            + self.key.bytes().len()
            + self.appointment.len()
            + self.acceptance.len()
    }

    /// Rule H1.
    fn verify(&self, network: NetworkId, old: &LedgerKey) -> Result<(), Error> {
        let message = Self::message(network, self.number, [old, &self.key]);
        let holds = old.scheme().may_become(self.key.scheme())
            && old.verify(APPOINTMENT_DOMAIN, &message, &self.appointment)
            && self.key.verify(ACCEPTANCE_DOMAIN, &message, &self.acceptance);
        if holds { Ok(()) } else { Err(Error::BadSignature("succession of the ledger's key")) }
    }

    /// The number of the key that `successions` lead to.
    pub fn last_number(successions: &[Self]) -> u32 {
        successions.last().map_or(0, |last| last.number)
    }

    /// Whether `successions` lead to or past this key, and not through a rival of it. Nothing is verified.
    pub(crate) fn claim_descent(successions: &[Self], (number, key): (u32, &LedgerKey)) -> bool {
        let is_rival = |it: &Self| it.number == number && it.key != *key;
        Self::last_number(successions) >= number && !successions.iter().any(is_rival)
    }

    /// Verifies those of `successions` that come after a trusted key, and returns the last key (H2).
    pub(crate) fn follow<'a>(
        network: NetworkId,
        (trusted_number, mut key): (u32, &'a LedgerKey),
        successions: &'a [Self],
    ) -> Result<&'a LedgerKey, Error> {
        let later = successions.iter().skip_while(|it| it.number <= trusted_number);
        for (expected, succession) in (u64::from(trusted_number) + 1..).zip(later) {
            if u64::from(succession.number) != expected {
                return Err(Error::UnknownLedgerKey);
            }
            succession.verify(network, key)?;
            key = &succession.key;
        }
        Ok(key)
    }
}

impl fmt::Display for Succession {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.to_bytes()))
    }
}

impl FromStr for Succession {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let bytes = hex::decode(text);
        Self::from_bytes(bytes.map_err(|_| Error::Malformed("a succession is not hexadecimal"))?)
    }
}

serde_as_text!(Succession);

/// A signature of the stand-in ledger. One statement can have many, so compare what they sign.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LedgerSignature {
    /// By the network's first key, if that is Ed25519.
    Short(Signature),
    /// By any other key.
    Long {
        /// The latest successions, oldest first. The last names the key that has signed.
        successions: Vec<Succession>,
        /// It covers those too, so that nobody can strip or change them.
        signature: Bytes,
    },
}

impl LedgerSignature {
    /// The successions that it carries. They are not verified here.
    pub fn successions(&self) -> &[Succession] {
        match self {
            Self::Short(_) => &[],
            Self::Long { successions, .. } => successions,
        }
    }

    /// The number of the key that it claims to be by.
    pub fn key_number(&self) -> u32 {
        Succession::last_number(self.successions())
    }

    /// Whether it claims to be by this key or one of its successors, and not by a rival (H3).
    fn claims_descent(&self, key: (u32, &LedgerKey)) -> bool {
        Succession::claim_descent(self.successions(), key)
    }

    /// Whether a signature that has been verified is by a key that `committee` has retired, or by a rival
    /// of its key.
    pub fn is_by_retired_key(&self, committee: &Committee) -> bool {
        committee.ledger_key().is_ok_and(|current| !self.claims_descent(current))
    }

    /// How many bytes it has besides the 64 of a short one.
    pub fn extra_bytes(&self) -> usize {
        let Self::Long { successions, signature } = self else { return 0 };
        2 * size_of::<u32>()
            + successions.iter().map(Succession::bytes).sum::<usize>()
            + signature.len()
    }

    /// Whether a verifier of release 0.2.0 would fail to read it.
    pub fn is_long(&self) -> bool {
        matches!(self, Self::Long { .. })
    }

    /// Which key of the ledger of `committee` has signed `message` (H3). `what` names the message in errors.
    pub fn signed_by(
        &self,
        committee: &Committee,
        message: (Domain, &[u8]),
        what: &'static str,
    ) -> SignedBy {
        match self.check(committee, message, what) {
            Ok(None) => SignedBy::PresentKey,
            Ok(Some(_)) => SignedBy::RetiredKey,
            Err(error) => SignedBy::Unchecked(error),
        }
    }

    /// Checks a statement as history. A key that has been retired counts if `date` is no later than its
    /// retirement (H5).
    pub(crate) fn verify(
        &self,
        committee: &Committee,
        message: (Domain, &[u8]),
        date: Date,
        what: &'static str,
    ) -> Result<(), Error> {
        let is_late = self.check(committee, message, what)?.is_some_and(|last| date.is_after(last));
        if is_late { Err(Error::RetiredKey) } else { Ok(()) }
    }

    /// Rule H3. For a retired key it returns the last date that this may sign.
    fn check(
        &self,
        committee: &Committee,
        message: (Domain, &[u8]),
        what: &'static str,
    ) -> Result<Option<Date>, Error> {
        let current = committee.ledger_key()?;
        let (trusted, last_date) = if self.claims_descent(current) {
            let mut later = committee.later_ledger_keys().iter().map(|it| (it.number, &it.key));
            (later.rfind(|&it| self.claims_descent(it)).unwrap_or(current), None)
        } else {
            let mut all = committee.retired_ledger_keys().iter();
            let retired = all.rfind(|it| self.claims_descent((it.number, &it.key)));
            retired.map(|it| ((it.number, &it.key), Some(it.last))).ok_or(Error::RetiredKey)?
        };
        self.check_from(committee.network(), trusted, message, what).map(|()| last_date)
    }

    fn check_from(
        &self,
        network: NetworkId,
        trusted: (u32, &LedgerKey),
        (domain, message): (Domain, &[u8]),
        what: &'static str,
    ) -> Result<(), Error> {
        let key = Succession::follow(network, trusted, self.successions())?;
        let holds = match self {
            Self::Short(signature) => key.verify(domain, message, &signature.0),
            Self::Long { successions, signature } => {
                key.verify(STATEMENT_DOMAIN, &statement(successions, domain, message), signature)
            }
        };
        if holds { Ok(()) } else { Err(Error::BadSignature(what)) }
    }
}

/// How far a signature of the ledger may be believed (H16). Whatever acts on one decides by this.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum SignedBy {
    /// The key that the committee names, or a successor of that. It is the ledger's word.
    PresentKey,
    /// A key that may have leaked, and can then sign anything under any date. So the statement is at most
    /// history, which something else must confirm.
    RetiredKey,
    /// No key that the committee knows. Anyone may have made it.
    Unchecked(Error),
}

impl SignedBy {
    /// Whether it is the present key's, and not a retired one's. It fails if it is neither.
    pub fn is_present(self) -> Result<bool, Error> {
        match self {
            Self::PresentKey => Ok(true),
            Self::RetiredKey => Ok(false),
            Self::Unchecked(error) => Err(error),
        }
    }

    /// Fails unless it is the present key's.
    pub fn require_present(self) -> Result<(), Error> {
        self.is_present()?.then_some(()).ok_or(Error::RetiredKey)
    }
}

fn concatenated(successions: &[Succession]) -> Vec<u8> {
    successions.iter().flat_map(Codec::to_bytes).collect()
}

/// What a long signature signs.
fn statement(successions: &[Succession], domain: Domain, message: &[u8]) -> Vec<u8> {
    [&CARRIED_DOMAIN.hash(&concatenated(successions)).0[..], &domain.tag(message)].concat()
}

impl Codec for LedgerSignature {
    fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Short(signature) => signature.write(out),
            Self::Long { successions, signature } => {
                LONG_MARK.write(out);
                Bytes::from(concatenated(successions)).write(out);
                signature.write(out);
            }
        }
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let short = Signature::read(input)?;
        if short.0 != LONG_MARK {
            return Ok(Self::Short(short));
        }
        let (carried, signature) = (Bytes::read(input)?, Bytes::read(input)?);
        if carried.len() > MAX_CARRIED_BYTES || signature.len() > LedgerKey::MAX_SIGNATURE_BYTES {
            return Err(Error::Malformed("the ledger's signature is too long"));
        }
        // Copies, as a round is kept for long, and may come in a buffer of megabytes.
        let [mut carried, signature] = [carried, signature].map(|it| Bytes::copy_from_slice(&it));
        let next = || (!carried.is_empty()).then(|| Succession::read(&mut carried));
        let successions = std::iter::from_fn(next).collect::<Result<_, _>>()?;
        Ok(Self::Long { successions, signature })
    }
}

/// The latest round, height, time and expiry that a statement of the ledger speaks of.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Date {
    pub(crate) round: Round,
    pub(crate) height: Height,
    pub(crate) time_ms: u64,
    pub(crate) expiry_ms: u64,
}

impl Date {
    /// Of what names only a round.
    pub(crate) fn of_round(round: Round) -> Self {
        Self { round, ..Self::default() }
    }

    /// The same, for a statement that also speaks of this header.
    pub(crate) fn with_header(self, header: &Header) -> Self {
        let (round, time_ms) =
            (self.round.max(header.round()), self.time_ms.max(header.log_time_ms));
        Self { round, height: self.height.max(header.height), time_ms, ..self }
    }

    /// The same, for one that speaks of this transaction.
    pub(crate) fn with_id(self, id: &TxId) -> Self {
        Self { expiry_ms: self.expiry_ms.max(id.expiry_ms()), ..self }
    }

    fn is_after(self, last: Self) -> bool {
        self.round > last.round
            || self.height > last.height
            || self.time_ms > last.time_ms
            || self.expiry_ms > last.expiry_ms
    }
}

/// A key of the ledger that an earlier epoch's file named, and the next no longer did.
#[derive(Clone, Debug)]
pub(crate) struct RetiredKey {
    number: u32,
    key: LedgerKey,
    last: Date,
}

impl RetiredKey {
    /// The key of `old`, unless `next` keeps it. `closing` is the header between the two.
    pub(crate) fn by(closing: &Header, old: &Committee, next: &Committee) -> Option<Self> {
        let (number, key) = old.ledger_key().ok()?;
        let lifetime_ms = old.parameters().max_lifetime_ms.into();
        let expiry_ms = closing.log_time_ms.saturating_add(lifetime_ms);
        let last = Date { expiry_ms, ..Date::default() }.with_header(closing);
        (next.file().ledger_key_number() > number).then(|| Self { number, key: key.clone(), last })
    }
}

/// What can sign as the ledger.
pub trait LedgerSigner {
    /// Signs `message` as a message of the given kind.
    fn sign_as_ledger(&self, domain: Domain, message: &[u8]) -> LedgerSignature;
}

/// As a network's first key.
impl LedgerSigner for SecretKey {
    fn sign_as_ledger(&self, domain: Domain, message: &[u8]) -> LedgerSignature {
        LedgerSignature::Short(self.sign(domain, message))
    }
}

/// The ledger's secret key, with all the successions that lead to it from the network's first.
#[derive(Clone)]
pub struct LedgerSecret {
    secret: Secret,
    successions: Vec<Succession>,
}

impl LedgerSecret {
    /// The key for 32 secret random bytes. A network's first key has no successions.
    pub fn new(
        scheme: Scheme,
        seed: &[u8; 32],
        successions: Vec<Succession>,
    ) -> Result<Self, Error> {
        Ok(Self { secret: Secret::from_seed(scheme, seed)?, successions })
    }

    /// A key for which `sign` signs, in its scheme. `seed` is only for [`Self::keyed_hash`].
    pub fn elsewhere(
        key: LedgerKey,
        seed: [u8; 32],
        successions: Vec<Succession>,
        sign: SignElsewhere,
    ) -> Self {
        Self { secret: Secret::Elsewhere { key, sign, seed }, successions }
    }

    /// Appoints the key for 32 secret random bytes to follow this one, and returns it.
    pub fn successor(
        &self,
        network: NetworkId,
        scheme: Scheme,
        seed: &[u8; 32],
    ) -> Result<Self, Error> {
        self.appoint(network, Self::new(scheme, seed, Vec::new())?)
    }

    /// The same for any key. It gets this one's successions, and the new one.
    pub fn appoint(&self, network: NetworkId, Self { secret, .. }: Self) -> Result<Self, Error> {
        let old = self.public();
        if !old.scheme().may_become(secret.scheme()) {
            return Err(Error::Malformed("the ledger's key never moves back from ml-dsa-65"));
        }
        let (number, key) = (Succession::last_number(&self.successions) + 1, secret.public());
        let message = Succession::message(network, number, [&old, &key]);
        let appointment = self.secret.sign(APPOINTMENT_DOMAIN, &message);
        let acceptance = secret.sign(ACCEPTANCE_DOMAIN, &message);
        let new = Succession { number, key, appointment, acceptance };
        Ok(Self { secret, successions: [&self.successions[..], &[new]].concat() })
    }

    /// The public half.
    pub fn public(&self) -> LedgerKey {
        self.secret.public()
    }

    /// All that lead to it, oldest first.
    pub fn successions(&self) -> &[Succession] {
        &self.successions
    }

    /// Whether its signatures are [long](LedgerSignature::Long).
    pub fn signs_long(&self) -> bool {
        !self.successions.is_empty() || self.secret.scheme() != Scheme::Ed25519
    }

    /// Whether each signature waits for another process.
    pub fn is_elsewhere(&self) -> bool {
        matches!(self.secret, Secret::Elsewhere { .. })
    }

    /// The bare signature of a message that has its tag already, as a remote signer gives it.
    pub fn sign_bytes(&self, tagged: &[u8]) -> Bytes {
        self.secret.sign_bytes(tagged)
    }

    /// Whether it is the key that `committee` names, or descends from that.
    pub fn descends_from(&self, committee: &Committee) -> bool {
        let follow = |named| Succession::follow(committee.network(), named, &self.successions);
        committee.ledger_key().and_then(follow).is_ok_and(|last| *last == self.public())
    }

    /// Whether `committee` has retired it, or names a rival. This signs nothing.
    pub fn is_retired_by(&self, committee: &Committee) -> bool {
        committee.ledger_key().is_ok_and(|it| !Succession::claim_descent(&self.successions, it))
    }

    /// Whether its signatures carry every succession after the key that `committee` names.
    pub fn is_within_reach_of(&self, committee: &Committee) -> bool {
        let named = committee.file().ledger_key_number();
        self.carried().first().is_none_or(|first| first.number <= named.saturating_add(1))
    }

    /// Checks that a verifier which pins `committee` accepts its signatures.
    pub fn check_accepted_by(&self, committee: &Committee) -> Result<(), Error> {
        if self.is_retired_by(committee) {
            return Err(Error::RetiredKey);
        }
        let (signature, named) =
            (self.sign_as_ledger(STATEMENT_DOMAIN, &[]), committee.ledger_key()?);
        signature.check_from(committee.network(), named, (STATEMENT_DOMAIN, &[]), "ledger")
    }

    /// `committee` as the holder of this key knows it: it and its successors verify what any key up to this
    /// one has signed, however few successions that carries. `None` unless this key descends from its key.
    pub fn extend(&self, committee: &Committee) -> Option<Committee> {
        self.descends_from(committee).then(|| committee.clone().with_ledger_keys(&self.successions))
    }

    /// A hash of `message` that nobody can work out without the secret.
    pub fn keyed_hash(&self, domain: Domain, message: &[u8]) -> Digest {
        self.secret.keyed_hash(domain, message)
    }

    /// As many of the latest successions as a signature holds.
    fn carried(&self) -> &[Succession] {
        let mut bytes = 0;
        let overflows = |succession: &Succession| {
            bytes += succession.bytes();
            bytes > MAX_CARRIED_BYTES
        };
        &self.successions[self.successions.iter().rposition(overflows).map_or(0, |at| at + 1)..]
    }
}

impl fmt::Debug for LedgerSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the secret of {}", self.public().name())
    }
}

impl From<SecretKey> for LedgerSecret {
    fn from(first: SecretKey) -> Self {
        Self { secret: Secret::Ed25519(first.into()), successions: Vec::new() }
    }
}

impl LedgerSigner for LedgerSecret {
    fn sign_as_ledger(&self, domain: Domain, message: &[u8]) -> LedgerSignature {
        if !self.signs_long() {
            let signature = Signature::from_bytes(self.secret.sign(domain, message));
            return LedgerSignature::Short(signature.expect("an Ed25519 signature has 64 bytes"));
        }
        let successions = self.carried().to_vec();
        let signature =
            self.secret.sign(STATEMENT_DOMAIN, &statement(&successions, domain, message));
        LedgerSignature::Long { successions, signature }
    }
}
