//! The contract's arguments, made of our own types.

use blst::min_sig::{PublicKey, Signature};
use larkspur_proof::{
    CertifiedHeader, Committee, CommitteeFile, Digest,
    codec::Codec,
    merkle::{History, Path},
};
use serde_json::{Value, json};

pub fn hex(bytes: impl AsRef<[u8]>) -> String {
    format!("0x{}", hex::encode(bytes))
}

/// The fields of both objects.
pub fn join(mut first: Value, second: Value) -> Value {
    first.as_object_mut().unwrap().extend(second.as_object().unwrap().clone());
    first
}

/// What the constructor takes of a committee file. `details` is for `postClosing`, whose files all have it.
pub fn committee(file: &CommitteeFile) -> Value {
    let mut keys = Vec::new();
    for member in &file.members {
        keys.extend(PublicKey::uncompress(member.certifying_key.bytes()).unwrap().serialize());
    }
    json!({
        "network": hex(file.network.0),
        "epoch": file.epoch,
        "limits": hex(file.parameters.to_bytes()),
        "keys": hex(keys),
        "details": hex(file.details().unwrap_or_default().0),
    })
}

/// Any bytes as a certified header. If they do not end with a point, its y is given as 0.
pub fn certified(bytes: &[u8]) -> Value {
    let mut compressed = *bytes.last_chunk::<48>().unwrap();
    // A point that lacks only its flag is given its true y, so that the flag is what is tested.
    compressed[0] |= 0x80;
    let point = Signature::uncompress(&compressed).map_or([0; 96], |it| it.serialize());
    json!({ "certified": hex(bytes), "y": hex(&point[48..]) })
}

pub fn deploy(first: &Committee, round_seconds: u64) -> Value {
    json!({ "call": "deploy", "committee": committee(first.file()), "roundSeconds": round_seconds })
}

/// `history` has all headers before this one, and `path` is that of the settled header in it.
pub fn post(header: &CertifiedHeader, history: &History, path: &Path) -> Value {
    let largest_first = history.to_bytes().split_off(size_of::<u64>());
    let peaks = Vec::from_iter(largest_first.rchunks(size_of::<Digest>()).map(hex));
    let path = Vec::from_iter(path.0.iter().map(|sibling| hex(sibling.0)));
    join(certified(&header.to_bytes()), json!({ "call": "post", "peaks": peaks, "path": path }))
}
