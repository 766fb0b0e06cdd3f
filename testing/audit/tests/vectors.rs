//! The audit's own reading of the formats agrees with the published vectors.

use anyhow::Result;
use audit::format::*;
use serde_json::{Value, json};

type Verify = fn(&[u8], &Committee) -> Result<()>;

const SECTIONS: [(&str, Verify); 10] = [
    ("transactions", |bytes, c| decode(bytes, Transaction::read)?.verify(c)),
    ("certified_headers", |bytes, c| decode(bytes, Certified::read)?.verify(c)),
    ("preconfirmations", |bytes, c| Preconfirmation::open(bytes, c)?.certified.verify(c)),
    ("batches", |bytes, c| {
        let batch = decode(bytes, Batch::read)?;
        batch.check_data().and_then(|()| batch.certified.verify(c))
    }),
    ("final_rounds", |bytes, c| decode(bytes, FinalRound::read)?.verify(c)),
    ("inboxes", |bytes, c| decode(bytes, Inbox::read)?.verify(c)),
    ("forced_receipts", |bytes, c| Receipt::open(bytes, c).map(drop)),
    ("forced_proofs", |bytes, c| ForcedProof::open(bytes, c).map(drop)),
    ("settlement_proofs", |bytes, c| SettlementProof::open(bytes, c).map(drop)),
    ("absence_proofs", |bytes, c| dead_id(bytes, c).map(drop)),
];

fn text<'a>(item: &'a Value, key: &str) -> &'a str {
    item[key].as_str().expect("text")
}

#[test]
fn accepts_and_rejects_as_the_vectors_say() -> Result<()> {
    let vectors: Value = serde_json::from_str(include_str!("../../../docs/spec/vectors.json"))?;
    for (section, verify) in SECTIONS {
        for item in vectors[section].as_array().expect("a section") {
            let committee = &vectors["committees"][text(item, "committee")];
            let committee = Committee::from_json(&committee.to_string())?;
            let verdict = verify(&hex::decode(text(item, "hex"))?, &committee);
            let name = text(item, "name");
            assert_eq!(verdict.is_ok(), item["error"].is_null(), "{section}, {name}: {verdict:?}");
        }
    }
    Ok(())
}

#[test]
fn follows_epochs_as_their_vectors_say() -> Result<()> {
    follow(
        include_str!("../../../docs/spec/epoch-vectors.json"),
        &["closing_proofs", "header_pairs", "preconfirmations", "batches", "settlement_proofs"],
    )
}

#[test]
fn follows_keys_and_schemes_as_their_vectors_say() -> Result<()> {
    follow(
        include_str!("../../../docs/spec/key-vectors.json"),
        &[
            "closing_proofs",
            "preconfirmations",
            "batches",
            "final_rounds",
            "inboxes",
            "forced_receipts",
            "forced_proofs",
            "settlement_proofs",
            "absence_proofs",
        ],
    )
}

#[test]
fn gives_files_of_version_3_their_fingerprints() -> Result<()> {
    let vectors: Value = serde_json::from_str(include_str!("../../../docs/spec/key-vectors.json"))?;
    let files = vectors["committee_files"].as_array().expect("a section");
    for item in files.iter().filter(|item| item["error"].is_null()) {
        let fingerprint = Committee::from_json(text(item, "text"))?.fingerprint().map(hex::encode);
        assert_eq!(fingerprint.as_deref(), Some(text(&item["expect"], "fingerprint")));
    }
    Ok(())
}

/// Each item of these sections names a verifier: a pinned file, and the closing proofs that it knows.
fn follow(vectors: &str, sections: &[&str]) -> Result<()> {
    let vectors: Value = serde_json::from_str(vectors)?;
    for &section in sections {
        for item in vectors[section].as_array().expect("a section") {
            let (verifier, name) =
                (&vectors["verifiers"][text(item, "committee")], text(item, "name"));
            let pinned = Committee::from_json(&verifier["committee"].to_string())?;
            let known = pinned.learn(&hex::decode(text(verifier, "closing_proofs"))?);
            // The audit does not start with rival closing proofs.
            assert_eq!(known.is_err(), item["committee"] == "stopped");
            let (Ok(known), bytes) = (known, hex::decode(text(item, "hex"))?) else { continue };
            let verdict = match SECTIONS.iter().find(|(known, _)| *known == section) {
                Some((_, verify)) => verify(&bytes, &known),
                None if section == "closing_proofs" => known.learn(&bytes).map(|newest| {
                    assert_eq!(item["expect"]["epoch"], newest.epoch.to_string(), "{name}");
                }),
                None => {
                    decode(&bytes, |it| Ok((Header::read(it)?, Header::read(it)?))).map(|(a, b)| {
                        let found =
                            json!({ "follows": b.follows(&a), "may_lead_to": a.may_lead_to(&b) });
                        assert_eq!(found, item["expect"], "{name}");
                    })
                }
            };
            assert_eq!(verdict.is_ok(), item["error"].is_null(), "{section}, {name}: {verdict:?}");
        }
    }
    Ok(())
}
