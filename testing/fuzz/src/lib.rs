//! A fuzz target for every decoder of outside bytes, and one for the safety rules.
//!
//! The targets are plain functions. `testing/fuzz/run` gives them to libFuzzer, and `cargo test`
//! runs each on its seeds and on random changes to them.

mod checker;
mod committee;
mod epochs;
mod files;
mod formats;
mod hostile_caller;
mod ledger_state;
mod parts;
mod restart;
mod sample;
mod schemes;
mod servers;
mod texts;

use bytes::Bytes;
use larkspur_proof::codec::Codec;

/// One thing to fuzz.
pub struct Target {
    /// What `testing/fuzz/run` calls it.
    pub name: &'static str,
    /// Good inputs, made by the code that makes real ones.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Panics if the input exposes a bug. Says whether the input got past every check, as each
    /// seed must, so that a target cannot decay into one that tests only the first.
    pub run: fn(&[u8]) -> bool,
}

/// Every target.
pub const TARGETS: &[Target] = &[
    formats::TRANSACTION,
    formats::CERTIFIED_HEADER,
    formats::PRECONFIRMATION,
    formats::BATCH,
    formats::EXCERPT,
    formats::INBOX,
    formats::FORCED_RECEIPT,
    formats::FORCED_PROOF,
    formats::SETTLEMENT_PROOF,
    formats::ABSENCE_PROOF,
    formats::EVIDENCE,
    formats::ORDER,
    parts::PARTIAL_BATCH,
    parts::WHOLE_PART,
    parts::MANIFEST,
    schemes::ML_DSA_HEADER,
    schemes::LONG_ROUND,
    restart::SURVIVORS,
    restart::RESTART_PLAN,
    restart::APPROVAL,
    restart::NOTICE,
    restart::SEAL,
    restart::SHARES,
    restart::PRESENTATION,
    epochs::CLOSING_PROOFS,
    epochs::SUCCESSOR,
    epochs::PLAN,
    texts::COMMITTEE_FILE,
    texts::NAMES,
    texts::SETTINGS,
    texts::TRACE,
    texts::FAULTS,
    texts::TOPOLOGY,
    texts::PEM,
    checker::HISTORY,
    checker::SETTLED_LOG,
    checker::TALLY,
    checker::EVENTS,
    committee::MESSAGE,
    committee::BYZANTINE,
    committee::RESTART,
    hostile_caller::HOSTILE_CALLER,
    ledger_state::LEDGER_STATE,
    files::STORE_FILES,
    files::LEDGER_FILES,
    servers::WATCHER_FILES,
    servers::MEMBER_API,
    servers::LEDGER_API,
    servers::WATCHER_API,
    servers::SETTLED_API,
    servers::ADMIN_API,
    servers::LINK,
    servers::CLIENT,
    servers::LEDGER_READERS,
    servers::ETHEREUM_NODE,
];

/// The steps that an input encodes, up to the first that does not decode.
fn decode_steps<T: Codec>(input: &[u8], most: usize) -> Vec<T> {
    let mut rest = Bytes::copy_from_slice(input);
    std::iter::from_fn(|| T::read(&mut rest).ok()).take(most).collect()
}

/// The input that encodes `steps`.
fn encode_steps<T: Codec>(steps: &[T]) -> Vec<u8> {
    steps.iter().flat_map(T::to_bytes).collect()
}

/// Flips `bits` in `bytes` from `at` on, as far as they reach.
fn flip(bytes: &mut [u8], at: usize, bits: &[u8]) {
    bytes.iter_mut().skip(at).zip(bits).for_each(|(byte, bits)| *byte ^= bits);
}
