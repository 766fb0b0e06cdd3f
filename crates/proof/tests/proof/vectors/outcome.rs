//! What the verifier makes of a vector, in the words of `docs/spec/formats.md`.

use larkspur_proof::{codec::Codec, *};
use serde_json::{Value, json};

/// The verifier's clock. Any from the year 2024 to 2199 gives the same results.
const NOW_MS: u64 = 1_800_000_000_000;

/// What a good input says, or the name of the error.
pub type Outcome = Result<Value, &'static str>;

/// What each name that a file of vectors has under `committee` stands for.
pub fn verifiers(vectors: &Value) -> impl Iterator<Item = (String, Committees)> {
    let pin = |file: &Value| Committees::from(Committee::from_json(&file.to_string()).unwrap());
    let entries = |section| vectors[section].as_object().into_iter().flatten();
    let plain = entries("committees").map(move |(name, file)| (name.clone(), pin(file)));
    plain.chain(entries("verifiers").map(move |(name, it)| {
        let mut trusted = pin(&it["committee"]);
        let proofs = hex::decode(it["closing_proofs"].as_str().unwrap()).unwrap();
        assert_eq!(trusted.learn_file(proofs).is_err(), name == "stopped");
        (name.clone(), trusted)
    }))
}

pub fn of_committee(text: &str) -> Outcome {
    let it = Committee::from_json(text).map_err(name)?;
    let (members, max_faulty, quorum) = (it.size(), it.max_faulty(), it.quorum());
    Ok(json!({
        "members": members, "max_faulty": max_faulty, "quorum": quorum,
        "fingerprint": it.fingerprint(),
    }))
}

pub fn of_bytes(kind: &str, trusted: &Committees, bytes: Vec<u8>) -> Outcome {
    let committee = trusted.newest();
    let placed = |id: TxId, position: Position| json!({ "id": id, "position": position });
    let outcome = match kind {
        "transactions" => decode(bytes, |it: Transaction| {
            it.verify(committee)?;
            let mut says = json!({
                "id": it.id(), "sender": it.sender(), "ledger_only": it.is_ledger_only(),
                "committee_only": it.is_committee_only(),
                "expiry_ms": it.id().expiry_ms().to_string(), "payload": hex::encode(it.payload()),
            });
            if let Some(id) = it.after() {
                says["after"] = json!(id);
            }
            Ok(says)
        }),
        "certified_headers" => decode(bytes, |it| header(&it, trusted)),
        "preconfirmations" => decode(bytes, |it: Preconfirmation| {
            let mut says = placed(it.id, it.verify_at(trusted.of(it.header())?, NOW_MS)?);
            says["certificate"] = json!(it.kind());
            Ok(says)
        }),
        "batches" => decode(bytes, |it: Batch| {
            let mut says = header(&it.certified, trusted)?;
            says["entries"] = it.positions().map(|(at, tx)| placed(*tx.id(), at)).collect();
            Ok(says)
        }),
        "evidence" => decode(bytes, |it: Evidence| {
            let Verdict { conflict, culprits } = it.verify_in(trusted)?;
            Ok(json!({ "conflict": conflict.kind(), "culprits": members(culprits) }))
        }),
        "final_rounds" => decode(bytes, |it| round(&it, committee)),
        "inboxes" => decode(bytes, |it: Inbox| {
            let mut says = round(&it.round, committee)?;
            says["ids"] = it.entries.transactions().iter().map(|tx| json!(tx.id())).collect();
            Ok(says)
        }),
        "forced_receipts" => {
            decode(bytes, |it: ForcedReceipt| Ok(placed(it.id, it.verify(committee)?)))
        }
        "forced_proofs" => {
            decode(bytes, |it: ForcedProof| Ok(placed(it.id, it.verify(committee)?)))
        }
        "settlement_proofs" => {
            decode(bytes, |it: SettlementProof| Ok(placed(it.id, it.verify_with(trusted)?)))
        }
        "absence_proofs" => decode(bytes, |it: AbsenceProof| {
            it.verify(committee)?;
            Ok(json!({ "id": it.transaction.id(), "round": it.round.header.round.to_string() }))
        }),
        "closing_proofs" => {
            let mut trusted = trusted.clone();
            trusted.learn_file(bytes).map(|()| {
                let newest = trusted.newest();
                json!({ "epoch": newest.epoch().to_string(), "fingerprint": newest.fingerprint() })
            })
        }
        "header_pairs" => decode(bytes, |Pair { earlier, later }| {
            Ok(
                json!({ "follows": later.follows(&earlier), "may_lead_to": earlier.may_lead_to(&later) }),
            )
        }),
        _ => panic!("no vectors are called {kind}"),
    };
    outcome.map_err(name)
}

struct Pair {
    earlier: Header,
    later: Header,
}

codec_of_fields!(Pair { earlier, later });

fn decode<T: Codec>(
    bytes: Vec<u8>,
    verify: impl FnOnce(T) -> Result<Value, Error>,
) -> Result<Value, Error> {
    T::from_bytes(bytes).and_then(verify)
}

fn members(set: MemberSet) -> Vec<MemberId> {
    set.iter().collect()
}

fn header(it: &CertifiedHeader, trusted: &Committees) -> Result<Value, Error> {
    it.verify(trusted.of(&it.header)?)?;
    Ok(json!({
        "digest": it.header.digest(), "height": it.header.height.to_string(),
        "first": it.header.first, "count": it.header.count,
        "signers": members(it.certificate.signers),
    }))
}

fn round(it: &FinalRound, committee: &Committee) -> Result<Value, Error> {
    it.verify(committee)?;
    Ok(json!({
        "digest": it.header.digest(), "round": it.header.round.to_string(),
        "settled_height": it.header.settled_height.to_string(),
        "settled_head": it.header.settled_head, "settled_digest": it.header.settled_digest,
        "settled_log_time_ms": it.header.settled_log_time_ms.to_string(),
    }))
}

pub fn name(error: Error) -> &'static str {
    match error {
        Error::Malformed(_) => "malformed",
        Error::Version { .. } => "version",
        Error::WrongNetwork { .. } => "wrong_network",
        Error::WrongEpoch { .. } => "wrong_epoch",
        Error::OutsideEpoch { .. } => "outside_epoch",
        Error::RivalClosing { .. } => "rival_closing",
        Error::Oversized { .. } => "oversized",
        Error::TooFewSigners { .. } => "too_few_signers",
        Error::NotFinal => "not_final",
        Error::BadSignature(_) => "bad_signature",
        Error::Mismatch(_) => "mismatch",
        Error::OutsideLifetime { .. } => "outside_lifetime",
        Error::FutureTime { .. } => "future_time",
        Error::NeedsChain => "needs_chain",
        Error::NotOnChain => "not_on_chain",
        Error::RetiredKey => "retired_key",
        Error::UnknownLedgerKey => "unknown_ledger_key",
        Error::Premature => "premature",
        Error::NoConflict => "no_conflict",
        Error::Committee(_) => "bad_committee",
    }
}
