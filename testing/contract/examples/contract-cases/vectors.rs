//! The specification's vectors, with what the contract takes beside their bytes.

use larkspur_proof::{
    CertifiedHeader, ClosingProof, CommitteeFile, Header, Inbox, Transaction, codec::Codec,
};
use serde_json::{Value, json};

use crate::arguments::{self, hex, join};

/// Closing proofs whose only fault is in the checkpoint or in `details`. The contract sees neither,
/// and a quorum of honest members certifies none of them.
const INVISIBLE_FAULTS: [&str; 6] = [
    "another checkpoint",
    "a checkpoint of over 128 KiB",
    "no protocol",
    "another ledger",
    "a false proof of possession",
    "a file of 96,001 bytes",
];

pub struct Vectors {
    formats: Value,
    epochs: Value,
}

fn items<'a>(file: &'a Value, section: &str) -> impl Iterator<Item = (&'a Value, Vec<u8>)> {
    let items = file[section].as_array().unwrap().iter();
    items.map(|item| (item, hex::decode(item["hex"].as_str().unwrap()).unwrap()))
}

fn error(item: &Value) -> &str {
    item["error"].as_str().unwrap_or_default()
}

fn committee(file: &Value) -> Value {
    arguments::committee(&serde_json::from_value(file.clone()).unwrap())
}

impl Vectors {
    pub fn load() -> Self {
        Self {
            formats: include_str!("../../../../docs/spec/vectors.json").parse().unwrap(),
            epochs: include_str!("../../../../docs/spec/epoch-vectors.json").parse().unwrap(),
        }
    }

    fn case(&self, item: &Value, error: &str) -> Value {
        let file = &self.formats["committees"][item["committee"].as_str().unwrap()];
        json!({ "name": item["name"], "committee": committee(file), "error": error })
    }

    pub fn small_order_points(&self) -> Vec<[u8; 32]> {
        let points = self.formats["small_order_points"].as_array().unwrap().iter();
        points.map(|it| hex::FromHex::from_hex(it.as_str().unwrap()).unwrap()).collect()
    }

    pub fn transactions(&self) -> Vec<Value> {
        let case = |(item, bytes): (&Value, Vec<u8>)| {
            // The contract refuses one that it may not force before it looks at the signature.
            let is_barred = ["", "bad_signature"].contains(&error(item))
                && Transaction::from_bytes(bytes.clone()).unwrap().is_committee_only();
            let case = self.case(item, if is_barred { "committee_only" } else { error(item) });
            let id = format!("0x{}", item["expect"]["id"].as_str().unwrap_or_default());
            join(case, json!({ "data": hex(bytes), "id": id }))
        };
        items(&self.formats, "transactions").map(case).collect()
    }

    /// The contract takes no voucher, and takes the header that a good voucher's certificate signs.
    pub fn certificates(&self) -> Vec<Value> {
        let mut cases = Vec::new();
        for (item, bytes) in items(&self.formats, "certified_headers") {
            let mut add = |error, bytes: &[u8]| {
                cases.push(join(self.case(item, error), arguments::certified(bytes)));
            };
            match CertifiedHeader::from_bytes(bytes.clone()) {
                Ok(CertifiedHeader { voucher: Some(voucher), certificate, .. }) => {
                    add("malformed", &bytes);
                    let later =
                        CertifiedHeader { header: voucher.header, voucher: None, certificate };
                    if error(item).is_empty() {
                        add("", &later.to_bytes());
                    }
                }
                _ => add(error(item), &bytes),
            }
        }
        cases
    }

    /// Each single closing proof of the first epoch that has a committee file in it.
    pub fn closings(&self) -> Vec<Value> {
        let first = committee(&self.epochs["verifiers"]["1"]["committee"]);
        let case = |(item, bytes): (&Value, Vec<u8>)| {
            let proof =
                ClosingProof::from_bytes(bytes).ok().filter(|_| item["committee"] == "1")?;
            let (front, length) = proof.checkpoint.split_last_chunk()?;
            let file = &front[front.len().checked_sub(u32::from_be_bytes(*length) as usize)?..];
            let next: CommitteeFile = serde_json::from_slice(file).ok()?;
            if INVISIBLE_FAULTS.iter().any(|name| item["name"] == *name) {
                return None;
            }
            let case = json!({
                "name": item["name"],
                "committee": first,
                "next": arguments::committee(&next),
                "isValid": error(item).is_empty(),
            });
            Some(join(case, arguments::certified(&proof.certified.to_bytes())))
        };
        items(&self.epochs, "closing_proofs").filter_map(case).collect()
    }

    /// Forcing a good inbox's transactions must give the three fields of its round that describe them.
    pub fn inboxes(&self) -> Vec<Value> {
        let case = |(item, bytes): (&Value, Vec<u8>)| {
            let inbox = Inbox::from_bytes(bytes.clone()).unwrap();
            let forced = inbox.entries.transactions();
            let first_expiry_ms = forced.iter().map(|it| it.id().expiry_ms()).min().unwrap_or(0);
            let transactions = Vec::from_iter(forced.iter().map(|it| hex(it.bytes())));
            let expected = json!({
                "time": first_expiry_ms / 1_000, "transactions": transactions, "fields": hex(&bytes[56..124])
            });
            join(self.case(item, ""), expected)
        };
        items(&self.formats, "inboxes").filter(|it| error(it.0).is_empty()).map(case).collect()
    }

    /// The pairs within an epoch. The contract compares epochs with its own, not with each other.
    pub fn pairs(&self) -> Vec<Value> {
        let case = |(item, bytes): (&Value, Vec<u8>)| {
            let (low, high) = bytes.split_at(Header::BYTES);
            let [first, second] = [low, high].map(|it| Header::from_bytes(it.to_vec()).unwrap());
            (first.epoch_of_child() == Some((second.epoch, second.opened_by))).then(|| {
                json!({ "low": hex(low), "high": hex(high), "isValid": item["expect"]["may_lead_to"] })
            })
        };
        items(&self.epochs, "header_pairs").filter_map(case).collect()
    }
}
