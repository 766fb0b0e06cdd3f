//! A payment as one value, from which every copy of a program derives the same transactions.
//! `docs/spec/wallet.md` has the rules.

use bytes::Bytes;
use larkspur_proof::{
    Domain, Error, NetworkId, PublicKey, Transaction, TransactionDraft, TxId, Via,
    codec::{self, Codec},
};

use crate::sender_key::unsigned;

const MAGIC: &[u8; 4] = b"LKOR";
const VERSION: u8 = 1;
const SALT_DOMAIN: Domain = Domain::new("larkspur/order/v1");
const CHECKSUM_DOMAIN: Domain = Domain::new("larkspur/order-checksum/v1");
/// From an id's time to its order's deadline. It leaves a minute of the usual limit for a fast clock.
const ID_LIFETIME_MS: u64 = 240_000;

/// A payment (O1). Save [its encoding](Codec::to_bytes) with the debt, and pay that at every retry.
///
/// **With any other field than `tries` changed, it is another payment.** So never take `deadline_ms`
/// from the clock at the moment of paying.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    /// The network that it is for.
    pub network: NetworkId,
    /// Whose key signs it.
    pub sender: PublicKey,
    /// Tells it from the sender's other orders, in 1 to 100 bytes.
    pub name: String,
    /// When its first attempt expires, in Unix milliseconds.
    pub deadline_ms: u64,
    /// What it says to the application.
    pub payload: Bytes,
    /// How many attempts it may have, from 1 to 1,000.
    pub tries: u32,
    /// From one attempt's expiry to the next's. It must exceed the time that proving one dead takes.
    pub step_ms: u32,
    /// Whether only the ledger may take it, so that its attempts are proved dead with no member.
    pub is_ledger_only: bool,
}

impl Order {
    /// An order with one try, and a step of an hour.
    pub fn new(
        network: NetworkId,
        sender: PublicKey,
        name: impl Into<String>,
        deadline_ms: u64,
        payload: impl Into<Bytes>,
    ) -> Self {
        let (name, payload, step_ms) = (name.into(), payload.into(), 3_600_000);
        Self {
            network,
            sender,
            name,
            deadline_ms,
            payload,
            tries: 1,
            step_ms,
            is_ledger_only: false,
        }
    }

    /// The order that a request's UUIDv7 or ULID names. Its deadline is 240 s after the time in that id.
    ///
    /// The payload may have the id only as [`name`](Self::name) does: a UUID in lower case, a ULID in upper case.
    pub fn from_id(
        network: NetworkId,
        sender: PublicKey,
        id: &str,
        payload: impl Into<Bytes>,
    ) -> Result<Self, Error> {
        let (name, time_ms) = (uuid_v7(id).or_else(|| ulid(id))).ok_or(Error::Malformed(
            "an order's id must be a UUIDv7 or a ULID, which holds a time",
        ))?;
        let order = Self::new(network, sender, name, time_ms + ID_LIFETIME_MS, payload);
        order.check()?;
        let is_respelt = |usual: &str| {
            let mut pieces = order.payload.windows(usual.len());
            pieces.any(|it| it.eq_ignore_ascii_case(usual.as_bytes()) && it != usual.as_bytes())
        };
        if is_respelt(&order.name) || is_respelt(&order.name.replace('-', "")) {
            return Err(Error::Malformed(
                "an order's payload has its id in another case than its name, so a retry could pay \
                 again. Use the name, unless this payload may have been paid: see \
                 docs/integrate/paying.md",
            ));
        }
        Ok(order)
    }

    /// Checks that each field is within its range, as decoding and paying do.
    pub fn check(&self) -> Result<(), Error> {
        Err(Error::Malformed(if !(1..=100).contains(&self.name.len()) {
            "an order's name must have 1 to 100 bytes"
        } else if !(10_u64.pow(12)..10_u64.pow(14)).contains(&self.deadline_ms) {
            "an order's deadline must be a Unix time in milliseconds"
        } else if !(1..=1_000).contains(&self.tries) {
            "an order must have 1 to 1,000 tries"
        } else if self.step_ms == 0 {
            "an order's step must be at least a millisecond"
        } else if self.payload.len() > Transaction::MAX_PAYLOAD_BYTES {
            "an order's payload must have at most 131,072 bytes"
        } else {
            return Ok(());
        }))
    }

    /// The id of an attempt, numbered from 0. Looking it up needs no key, and pays nothing.
    pub fn attempt_id(&self, number: u32) -> TxId {
        *self.attempt(number).id()
    }

    /// An attempt without its signature (O2).
    pub(crate) fn attempt(&self, number: u32) -> Transaction {
        let named = [&self.deadline_ms.to_be_bytes(), self.name.as_bytes()].concat();
        let later_ms = u64::from(number) * u64::from(self.step_ms);
        let draft = TransactionDraft {
            network: self.network,
            via: if self.is_ledger_only { Via::Ledger } else { Via::Either },
            expiry_ms: self.deadline_ms.saturating_add(later_ms),
            salt: u64::from_be_bytes(short_hash(SALT_DOMAIN, &named)),
            payload: &self.payload,
        };
        unsigned(draft, self.sender)
    }
}

impl Codec for Order {
    fn write(&self, out: &mut Vec<u8>) {
        let start = out.len();
        MAGIC.write(out);
        VERSION.write(out);
        self.network.write(out);
        self.sender.write(out);
        self.is_ledger_only.write(out);
        self.deadline_ms.write(out);
        self.step_ms.write(out);
        self.tries.write(out);
        Bytes::from(self.name.clone()).write(out);
        self.payload.write(out);
        short_hash(CHECKSUM_DOMAIN, &out[start..]).write(out);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let whole = input.clone();
        if codec::take(input, MAGIC.len())? != MAGIC[..] {
            return Err(Error::Malformed("this is not an order"));
        }
        codec::expect_version(input, "the order", VERSION)?;
        let order = Self {
            network: Codec::read(input)?,
            sender: Codec::read(input)?,
            is_ledger_only: Codec::read(input)?,
            deadline_ms: Codec::read(input)?,
            step_ms: Codec::read(input)?,
            tries: Codec::read(input)?,
            name: String::from_utf8(Bytes::read(input)?.into())
                .map_err(|_| Error::Malformed("an order's name must be UTF-8"))?,
            payload: Codec::read(input)?,
        };
        // A damaged order would be another payment.
        let checksum = short_hash(CHECKSUM_DOMAIN, &whole[..whole.len() - input.len()]);
        if <[u8; 8]>::read(input)? != checksum {
            return Err(Error::Malformed("the order is damaged"));
        }
        order.check().map(|()| order)
    }
}

fn short_hash(domain: Domain, message: &[u8]) -> [u8; 8] {
    *domain.hash(message).0.first_chunk().expect("a hash has 32 bytes")
}

/// Its usual spelling, and its time (RFC 9562).
fn uuid_v7(id: &str) -> Option<(String, u64)> {
    let (name, digits) = (id.to_ascii_lowercase(), id.replace('-', ""));
    let bytes: [u8; 16] = hex::decode(digits).ok()?.try_into().ok()?;
    let is_v7 = bytes[6] >> 4 == 7 && bytes[8] >> 6 == 2;
    (is_v7 && id.split('-').map(str::len).eq([8, 4, 4, 4, 12]))
        .then_some((name, (u128::from_be_bytes(bytes) >> 80) as u64))
}

/// The same for a ULID, whose first 10 of 26 digits are its time.
fn ulid(id: &str) -> Option<(String, u64)> {
    let name = id.to_ascii_uppercase();
    let digits = name.chars().map(|it| "0123456789ABCDEFGHJKMNPQRSTVWXYZ".find(it));
    let digits = digits.collect::<Option<Vec<_>>>().filter(|it| it.len() == 26)?;
    Some((name, digits[..10].iter().fold(0, |time_ms, &digit| time_ms * 32 + digit as u64)))
}
