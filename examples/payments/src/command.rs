//! The payloads that this application understands, and how executing one can end.

use larkspur_application::client::proof::PublicKey;
use serde::Serialize;

/// The issuer's payload that turns references on. Until then a payload with one is malformed, as it is
/// for copies that are not upgraded, so that every log replays to the state that it had.
const ENABLE_REFERENCES: &[u8] = b"enable once";
const MAX_REFERENCE_BYTES: usize = 100;

/// What a payload asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request<'a> {
    Plain(Command),
    /// `once REFERENCE COMMAND`: of a sender's commands with one reference, at most one succeeds.
    Once(&'a [u8], Command),
    EnableReferences,
}

impl<'a> Request<'a> {
    pub fn parse(payload: &'a [u8]) -> Option<Self> {
        if payload == ENABLE_REFERENCES {
            return Some(Self::EnableReferences);
        }
        let Some(rest) = payload.strip_prefix(b"once ") else {
            return Command::parse(payload).map(Self::Plain);
        };
        let end = rest.iter().position(|&byte| byte == b' ');
        let end = end.filter(|end| (1..=MAX_REFERENCE_BYTES).contains(end))?;
        Some(Self::Once(&rest[..end], Command::parse(&rest[end + 1..])?))
    }

    pub fn command(self) -> Option<Command> {
        match self {
            Self::Plain(command) | Self::Once(_, command) => Some(command),
            Self::EnableReferences => None,
        }
    }
}

/// A command is words with single spaces between them. Whatever follows the last one is a memo.
/// An account is a sender's public key, in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    /// `deposit CENTS ACCOUNT`: the issuer brings money in.
    Deposit { cents: u64, to: PublicKey },
    /// `pay CENTS ACCOUNT`: the sender pays the account.
    Pay { cents: u64, to: PublicKey },
    /// `withdraw CENTS`: the sender takes money out.
    Withdraw { cents: u64 },
}

impl Command {
    fn parse(payload: &[u8]) -> Option<Self> {
        let mut words = payload.split(|&byte| byte == b' ').map(|word| str::from_utf8(word).ok());
        let (verb, amount) = (words.next()??, words.next()??);
        // Digits alone, so that no wallet can show another amount than the one that is paid.
        let is_plain = amount.bytes().all(|byte| byte.is_ascii_digit()) && !amount.starts_with('0');
        let cents = amount.parse().ok().filter(|_| is_plain)?;
        let mut account = || words.next()??.parse().ok();
        match verb {
            "deposit" => Some(Self::Deposit { cents, to: account()? }),
            "pay" => Some(Self::Pay { cents, to: account()? }),
            "withdraw" => Some(Self::Withdraw { cents }),
            _ => None,
        }
    }

    /// The account that it credits.
    pub fn recipient(self) -> Option<PublicKey> {
        match self {
            Self::Deposit { to, .. } | Self::Pay { to, .. } => Some(to),
            Self::Withdraw { .. } => None,
        }
    }
}

/// How an entry ended. Only `Succeeded` changes a balance. The numbers are stored and hashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Succeeded = 0,
    /// The sender has less than the amount.
    InsufficientFunds = 1,
    /// The payload is not a [`Request`].
    Malformed = 2,
    /// Somebody other than the issuer tried to deposit.
    NotIssuer = 3,
    /// The deposit would take the sum of all balances beyond 64 bits.
    Overflow = 4,
    /// The sender or the recipient is a key of small order, for which anybody can sign.
    WeakKey = 5,
    /// An earlier command of this sender has succeeded with the same reference.
    Repeated = 6,
}

impl Outcome {
    pub fn from_number(number: u8) -> Option<Self> {
        use Outcome::*;
        let all = [Succeeded, InsufficientFunds, Malformed, NotIssuer, Overflow, WeakKey, Repeated];
        all.into_iter().find(|&outcome| outcome as u8 == number)
    }
}
