//! The contract's interface and code, and its arguments made of our own types.

use std::num::NonZero;

use alloy::{
    primitives::{Address, B256, Bytes, address},
    sol_types::{SolCall, SolValue},
};
use larkspur_proof::{
    CertifiedHeader, Committee, Contract, Digest, Parameters,
    codec::Codec,
    merkle::{History, Path},
};

use crate::Error;

alloy::sol! {
    #[derive(PartialEq)]
    struct Limits {
        uint32 maxPayloadBytes;
        uint32 maxLifetimeMs;
        uint32 maxSegmentLength;
        uint32 maxForcedPerRound;
    }
    struct Epoch { uint64 epoch; address keyTable; Limits limits; bytes32 openedBy; }
    struct Post { bytes certified; bytes signatureY; bytes32[] peaks; bytes32[] path; }
    struct Tip {
        uint64 height;
        uint64 logTimeMs;
        uint64 round;
        uint32 endOffset;
        uint64 viewNumber;
        uint64 endIndex;
        uint64 postedInBlock;
        bytes32 digest;
        bytes32 root;
    }

    interface Settlement {
        event Forced(uint64 indexed round, uint32 offset, bytes transaction);
        event Posted(uint64 indexed height, bytes certified);
        event Closed(uint64 indexed round, bytes header);

        function post(Post posting);
        function postClosing(Post posting, Limits limits, bytes32 details, bytes keys);
        function force(bytes data);
        function close();

        function NETWORK() returns (bytes8);
        function ROUND_SECONDS() returns (uint32);
        function roundDigest(uint64 round) returns (bytes32);
        function closedInBlock(uint64 round) returns (uint256);
        function slotOf(bytes32 hash) returns (uint64 round, uint32 offset);
        function openRound() returns (uint64 round, uint256 dueSeconds);
        function newestRound() returns (bytes);
        function settled() returns (Tip);
        function posted() returns (Tip);
        function committee() returns (Epoch current, bytes keys);

        error Malformed();
        error Version();
        error WrongNetwork();
        error WrongEpoch();
        error Oversized();
        error TooFewSigners();
        error NotFinal();
        error BadSignature();
        error Mismatch();
        error BadCommittee();
        error Stale();
        error Fork();
        error WrongInbox();
        error CommitteeOnly();
        error Expired();
        error LifetimeTooLong();
        error NotDue();
    }
}

/// The deterministic deployment proxy, which has this address on public chains and on anvil. It takes
/// a salt and creation code, and runs CREATE2.
pub const DEPLOYER: Address = address!("4e59b44847b379578588920cA78FbF26c0B4956C");
const SALT: B256 = B256::ZERO;

/// What `contracts/src` compiles to. `contracts/build.sh` fails if it is not.
const CREATION_CODE: &str = include_str!("../Settlement.hex");

/// Where the contract of a network with this first committee is, or will be (U1). The address depends
/// on the code and all of the constructor's arguments, and on nothing else: not on who deploys it, and
/// not on the ledger that `first` names.
pub fn contract_for(
    first: &Committee,
    chain_id: NonZero<u32>,
    round_seconds: NonZero<u32>,
) -> Contract {
    let address = DEPLOYER.create2_from_code(SALT, init_code(first, round_seconds));
    Contract { chain_id, address: larkspur_proof::Address(address.into_array()), round_seconds }
}

/// Fails if a first committee's file names any other contract than [its own](contract_for).
pub fn check_address(committee: &Committee) -> Result<(), Error> {
    let Some(named) = committee.file().ledger.contract().filter(|_| committee.epoch() == 1) else {
        return Ok(());
    };
    let (found, expected) =
        (named.address, contract_for(committee, named.chain_id, named.round_seconds).address);
    if found == expected {
        return Ok(());
    }
    Err(Error::Mismatch(format!(
        "the committee file names the contract {found}, but Larkspur's code with this file's network, \
         limits and keys has the address {expected}"
    )))
}

/// What [`DEPLOYER`] is called with.
pub fn deployment(first: &Committee, round_seconds: NonZero<u32>) -> Vec<u8> {
    [SALT.to_vec(), init_code(first, round_seconds)].concat()
}

fn init_code(first: &Committee, round_seconds: NonZero<u32>) -> Vec<u8> {
    let code = alloy::hex::decode(CREATION_CODE.trim()).expect("the file is hexadecimal");
    let network = alloy::primitives::FixedBytes(first.network().0);
    let arguments = (network, first.epoch(), limits(first), keys(first), round_seconds.get());
    [code, arguments.abi_encode_params()].concat()
}

pub fn limits(committee: &Committee) -> Limits {
    let Parameters { max_payload_bytes, max_lifetime_ms, max_segment_length, max_forced_per_round } =
        *committee.parameters();
    Limits {
        maxPayloadBytes: max_payload_bytes,
        maxLifetimeMs: max_lifetime_ms,
        maxSegmentLength: max_segment_length,
        maxForcedPerRound: max_forced_per_round,
    }
}

pub fn keys(committee: &Committee) -> Bytes {
    let keys = committee.file().members.iter().map(|member| member.certifying_key.uncompressed());
    keys.flat_map(|key| key.expect("a committee's keys are points")).collect()
}

/// `history` has all headers before this one, and `path` is that of the settled header in it.
pub fn posting(certified: &CertifiedHeader, history: &History, path: &Path) -> Result<Post, Error> {
    let word = |digest: &Digest| B256::from(digest.0);
    let signature = certified.certificate.signature.uncompressed();
    let signature = signature.ok_or(Error::Log("a certificate is no point of the curve".into()))?;
    Ok(Post {
        certified: certified.to_bytes().into(),
        signatureY: Bytes::copy_from_slice(&signature[signature.len() / 2..]),
        peaks: history.peaks().iter().rev().map(word).collect(),
        path: path.0.iter().map(word).collect(),
    })
}

/// The headers before `tip`, if this is the input of a call that has posted it.
pub fn history_in(input: &[u8], tip: &Tip) -> Option<History> {
    let closing = || Some(Settlement::postClosingCall::abi_decode(input).ok()?.posting);
    let post =
        Settlement::postCall::abi_decode(input).ok().map(|it| it.posting).or_else(closing)?;
    let mut bytes = tip.height.checked_sub(1)?.to_bytes();
    bytes.extend(post.peaks.iter().rev().flatten());
    let history = History::from_bytes(bytes).ok()?;
    let mut with_tip = history.clone();
    with_tip.push(&Digest(tip.digest.0));
    (with_tip.root().0 == tip.root.0).then_some(history)
}
