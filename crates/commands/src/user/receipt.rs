//! A receipt: a settled transaction in JSON that people can read, with the proof of every field.

use std::{fmt, path::Path};

use anyhow::anyhow;
use base64::{Engine, prelude::BASE64_STANDARD};
use chrono::{DateTime, SecondsFormat};
use larkspur_api::json::base64;
use larkspur_client::Client;
use larkspur_proof::{
    Committee, Digest, Error, FinalRound, SettlementProof, Transaction, codec::Codec,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{
    invalid,
    proofs::{blame, in_full},
};
use crate::common::{Exit, Failure, Output, Result};

const VERSION: u8 = 1;

/// The file, as docs/start/cli.md describes it. The last three fields prove all the others.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    larkspur_receipt: u8,
    network: String,
    id: String,
    sender: String,
    /// Exactly one of these two is null.
    payload_text: Option<String>,
    payload_base64: Option<String>,
    position: String,
    sequenced_at: String,
    settled_by: String,
    settled_by_round: String,
    transaction: String,
    settlement_proof: String,
    /// The round that settled it, if the proof rests on a later one.
    earlier_round: Option<String>,
}

/// What a receipt rests on.
pub struct Settlement {
    pub transaction: Transaction,
    pub proof: SettlementProof,
    /// The earliest round that is known to settle it.
    pub round: FinalRound,
}

impl Receipt {
    /// Fails unless each field says what the proofs say. It does not verify those.
    pub fn decode(&self, path: &Path) -> Result<Settlement> {
        let settlement = self.decode_proofs().map_err(|error| invalid(path, &error))?;
        let (claimed, proved) = (json!(self), json!(settlement.receipt()));
        let mut fields = proved.as_object().into_iter().flatten();
        let Some((field, _)) = fields.find(|(field, value)| claimed[field] != **value) else {
            return Ok(settlement);
        };
        let name = path.display();
        let error = anyhow!("{name} does not verify: its `{field}` is not what its proof says");
        Err(Failure::new(Exit::Invalid, error).advise("do not rely on it: it has been changed"))
    }

    fn decode_proofs(&self) -> std::result::Result<Settlement, Error> {
        fn decode<T: Codec>(text: &str) -> std::result::Result<T, Error> {
            let bytes = BASE64_STANDARD.decode(text);
            T::from_bytes(bytes.map_err(|_| Error::Malformed("a field is not base64"))?)
        }
        if self.larkspur_receipt != VERSION {
            let (format, found) = ("the receipt", self.larkspur_receipt);
            return Err(Error::Version { format, found, expected: VERSION });
        }
        let proof: SettlementProof = decode(&self.settlement_proof)?;
        let round = self.earlier_round.as_deref().map_or(Ok(proof.round.clone()), decode)?;
        Ok(Settlement { transaction: decode(&self.transaction)?, proof, round })
    }

    /// The file's text. Characters that are invisible, or that reorder the text round them, are escaped,
    /// so that no payload can pass for other fields in an editor.
    pub fn to_text(&self) -> Result<String> {
        let mut text = String::new();
        for character in serde_json::to_string_pretty(self)?.chars() {
            if matches!(character, '\n' | ' '..='~') || character.escape_debug().len() == 1 {
                text.push(character);
            } else {
                let units = character.encode_utf16(&mut [0; 2]).to_vec();
                text.extend(units.iter().map(|unit| format!("\\u{unit:04x}")));
            }
        }
        Ok(text + "\n")
    }
}

impl Settlement {
    /// It rests on the ledger alone. So the committee file of any epoch verifies it, with no closing
    /// proofs, unless that file has retired the key. On Ethereum, `trusted` is the proof's round's digest.
    pub async fn verify(&self, path: &Path, client: &Client, trusted: Option<Digest>) -> Result {
        let Self { proof, round, .. } = self;
        let mismatch = |what| Err(invalid(path, &Error::Mismatch(what)));
        let committee = &client.committees().nearest(proof.header.epoch).clone();
        let is_final = match (proof.verify_round(client.committees().newest()), trusted) {
            (Err(Error::NeedsChain), Some(digest)) => {
                proof.round.verify_on_chain(committee, &digest).map_err(Into::into)
            }
            (Err(Error::NeedsChain), None) => client.verify_round(&proof.round).await,
            (verified, _) => verified.map_err(Into::into),
        };
        blame(path, is_final)?;
        self.check_entry(committee).map_err(|error| invalid(path, &error))?;
        if *round == proof.round {
            return Ok(());
        }
        // The settled log only grows, so an earlier round that reaches the height has the same batch.
        let (earlier, later) = (&round.header, &proof.round.header);
        if earlier.round >= later.round || earlier.settled_height < proof.header.height {
            return mismatch("the earlier round");
        }
        blame(path, client.verify_round(round).await)
    }

    /// Checks that the proof's round settles the transaction.
    fn check_entry(&self, committee: &Committee) -> std::result::Result<(), Error> {
        let SettlementProof { round, header, header_path, id, entry, path } = &self.proof;
        match header.check(committee) {
            Ok(()) | Err(Error::WrongEpoch { .. }) => {}
            Err(flaw) => return Err(flaw),
        }
        let (height, root) = (round.header.settled_height, &round.header.settled_root);
        if !header.is_in_history(header_path, height.0, root) {
            return Err(Error::Mismatch("the header"));
        }
        header.check_entry(id, *entry, path)?;
        if self.transaction.id() != id {
            return Err(Error::Mismatch("the transaction"));
        }
        self.transaction.verify_signed(committee)
    }

    pub fn receipt(&self) -> Receipt {
        let Self { transaction, proof, round } = self;
        let text = str::from_utf8(transaction.payload()).ok();
        Receipt {
            larkspur_receipt: VERSION,
            network: proof.header.network.to_string(),
            id: proof.id.to_string(),
            sender: transaction.sender().to_string(),
            payload_text: text.map(str::to_owned),
            payload_base64: text.is_none().then(|| BASE64_STANDARD.encode(transaction.payload())),
            position: proof.position().to_string(),
            sequenced_at: utc(proof.header.log_time_ms),
            settled_by: utc(round.header.closed_ms),
            settled_by_round: round.header.round.to_string(),
            transaction: base64(transaction),
            settlement_proof: base64(proof),
            earlier_round: (*round != proof.round).then(|| base64(round)),
        }
    }

    /// Prints it after `verdict`, as the receipt in `file`.
    pub fn print(&self, verdict: &str, file: &Path, output: Output) -> Result {
        let mut json = json!(self.receipt());
        (json["standing"], json["file"]) = ("settled".into(), file.to_string_lossy().into());
        output.print(&json, format_args!("{verdict}{self}\n  {:10}{}", "file", file.display()))
    }
}

impl fmt::Display for Settlement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Receipt { network, id, sender, position, sequenced_at, settled_by, .. } =
            self.receipt();
        write!(f, "settled at {position}: final on the ledger")?;
        let rows = [
            ("network", network),
            ("id", id),
            ("sender", sender),
            ("payload", in_full(self.transaction.payload())),
            ("position", position),
            ("sequenced", sequenced_at),
            ("settled", format!("by {settled_by}, when round {} closed", self.round.header.round)),
        ];
        rows.iter().try_for_each(|(name, value)| write!(f, "\n  {name:10}{value}"))
    }
}

fn utc(unix_ms: u64) -> String {
    match unix_ms.try_into().ok().and_then(DateTime::from_timestamp_millis) {
        Some(time) => time.to_rfc3339_opts(SecondsFormat::Millis, true),
        None => format!("{unix_ms} (Unix ms)"),
    }
}
