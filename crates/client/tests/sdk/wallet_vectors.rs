//! Wallets' directories, and what each SDK must say of them with no network. `UPDATE_DOCS=1` writes
//! them to `docs/spec/wallet-vectors.json`, where the other SDKs' tests read them.

use std::{collections::BTreeMap, env, fs, io::ErrorKind, sync::Arc, time::Duration};

use larkspur_client::{Client, Options, Payment, Wallet, WalletError};
use larkspur_proof::{
    ClosingProof, Committee, CommitteeFile, Digest, ForcedProof, Preconfirmation, Round, SecretKey,
    Transaction, TransactionDraft, Via, codec::Codec, fixtures::Fixture,
};
use serde_json::{Value, json};

use crate::stage::Chain;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/spec/wallet-vectors.json");
const PAYLOAD: &str = "more than the first epoch allows";

fn sender() -> SecretKey {
    SecretKey::from_seed(&[7; 32])
}

fn unreachable(file: &mut CommitteeFile, max_payload_bytes: u32) {
    let urls = file.members.iter_mut().map(|it| &mut it.url).chain([&mut file.ledger.url]);
    urls.for_each(|url| *url = "http://127.0.0.1:0".into());
    file.parameters.max_payload_bytes = max_payload_bytes;
}

fn with_limit(mut fixture: Fixture, max_payload_bytes: u32) -> Fixture {
    let mut file = fixture.committee.file().clone();
    unreachable(&mut file, max_payload_bytes);
    fixture.committee = Arc::new(Committee::new(file).unwrap());
    fixture
}

fn signed(fixture: &Fixture, via: Via, salt: u64) -> Transaction {
    let (network, expiry_ms) = (fixture.committee.network(), Chain::START_MS + 60_000);
    TransactionDraft { network, via, expiry_ms, salt, payload: PAYLOAD.as_bytes() }.sign(&sender())
}

fn forced(fixture: &Fixture, transaction: &Transaction) -> ForcedProof {
    let inbox = fixture.log().round(Round(1), 9, Digest::ZERO, vec![transaction.clone()]);
    let path = inbox.entries.tree().path(0);
    ForcedProof { round: inbox.round, id: *transaction.id(), entry: 0, path }
}

fn flipped(bytes: &[u8], at: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[at] ^= 1;
    bytes
}

/// `said` is what `pay` and `cancel` say of the key "k", and then what `unfinished` does.
fn case(name: &str, files: &[(&str, &[u8])], said: [&str; 2]) -> Value {
    let files = BTreeMap::from_iter(files.iter().map(|(name, it)| (name, hex::encode(it))));
    json!({ "name": name, "files": files, "outcome": said[0], "unfinished": said[1] })
}

fn after_a_change() -> Value {
    let first = with_limit(Fixture::new(4), 16);
    let chain = Chain::new(&first);
    let closing = chain.close(&first.successor(0..4, |file| unreachable(file, 64)));
    let closing = ClosingProof::of(&closing).unwrap().to_bytes();
    let [ours, twin] = [0, 1].map(|salt| signed(&first, Via::Either, salt));
    let [confirmed, of_twin] = [ours.clone(), twin].map(|it| {
        let held = chain.certify(std::slice::from_ref(&it)).remove(0);
        Preconfirmation { transaction: Some(it), ..held }.to_bytes()
    });
    let (attempt, proof) = (("6b.0.lktx", &ours.bytes()[..]), ("6b.0.proof", &confirmed[..]));
    let (epoch, rotten) = (("epoch.1.lkcp", &closing[..]), flipped(&closing, 100));
    let (paid, cancelled) = (["paid", "unlisted"], (attempt.0, &b"cancelled\n"[..]));
    let directories = [
        case("a proof of a later epoch", &[attempt, proof, epoch], paid),
        case(
            "a damaged closing proof and its copy",
            &[attempt, proof, (epoch.0, &rotten), ("epoch.1.1.lkcp", epoch.1)],
            paid,
        ),
        case(
            "a forced proof within a raised limit",
            &[attempt, (proof.0, &forced(&first, &ours).to_bytes())],
            paid,
        ),
        case("no closing proof", &[attempt, proof], ["unknown", "unlisted"]),
        case("an attempt within a raised limit", &[attempt], ["unknown", "listed"]),
        case(
            "the proof of a like payment",
            &[attempt, (proof.0, &of_twin), epoch],
            ["unknown", "listed"],
        ),
        case(
            "a proof without its attempt",
            &[("larkspur-wallet", b""), proof, epoch],
            ["damaged", "unlisted"],
        ),
        case("a proof of a cancelled attempt", &[cancelled, proof, epoch], ["damaged", "unlisted"]),
        case(
            "a second attempt without the first",
            &[("6b.1.lktx", attempt.1)],
            ["damaged", "listed"],
        ),
        case("an empty mount point", &[], ["missing", "missing"]),
    ];
    json!({ "committee": first.committee.file(), "directories": directories })
}

fn with_a_newer_file() -> Value {
    let first = with_limit(Fixture::new(4), 64);
    let (ours, file) = (signed(&first, Via::Either, 0), first.json());
    let proof = Chain::new(&first).certify(std::slice::from_ref(&ours)).remove(0).to_bytes();
    let files = [
        ("6b.0.lktx", &ours.bytes()[..]),
        ("6b.0.proof", &proof),
        ("epoch.1.json", file.as_bytes()),
    ];
    let directories = [case("a proof from before the pinned epoch", &files, ["paid", "unlisted"])];
    let second = first.successor(4..8, |file| unreachable(file, 64));
    json!({ "committee": second.committee.file(), "directories": directories })
}

fn on_ethereum() -> Value {
    let fixture = with_limit(Fixture::new(4).on_chain(), 64);
    let ours = signed(&fixture, Via::Ledger, 0);
    let proof = forced(&fixture, &ours);
    let (name, proof) = (format!("round.{}", proof.round.header.digest()), proof.to_bytes());
    let (attempt, round) = (("6b.0.lktx", &ours.bytes()[..]), (&*name, &b"final\n"[..]));
    let directories = [
        case(
            "a round that was final",
            &[attempt, ("6b.0.proof", &proof), round],
            ["paid", "unlisted"],
        ),
        case(
            "a damaged round",
            &[attempt, ("6b.0.proof", &flipped(&proof, 19)), round],
            ["unknown", "unlisted"],
        ),
        case("a ledger-only attempt", &[attempt], ["unknown", "listed"]),
    ];
    json!({ "committee": fixture.committee.file(), "directories": directories })
}

fn word_for(error: WalletError) -> &'static str {
    match error {
        WalletError::Damaged(..) => "damaged",
        WalletError::Io(error) if error.kind() == ErrorKind::NotFound => "missing",
        other => panic!("{other}"),
    }
}

async fn check(committee: &Arc<Committee>, case: &Value) {
    let dir = tempfile::tempdir().unwrap();
    for (name, bytes) in case["files"].as_object().unwrap() {
        fs::write(dir.path().join(name), hex::decode(bytes.as_str().unwrap()).unwrap()).unwrap();
    }
    let options = Options { deadline: Duration::from_millis(200), ..Options::default() };
    let client = || Client::new(committee.clone(), options.clone()).unwrap();
    let open = || Wallet::open(client(), sender(), &dir).unwrap();
    let listing = open().unfinished().await;
    let listing =
        listing.map_or_else(word_for, |it| if it.is_empty() { "unlisted" } else { "listed" });
    assert_eq!(listing, case["unfinished"], "{}", case["name"]);
    for outcome in [open().cancel("k").await, open().pay("k", PAYLOAD.as_bytes()).await] {
        let outcome = outcome.map_or_else(word_for, |payment| match payment {
            Payment::Paid(_) => "paid",
            Payment::Cancelled => "cancelled",
            Payment::Unknown { .. } => "unknown",
        });
        assert_eq!(outcome, case["outcome"], "{}", case["name"]);
    }
}

#[tokio::test]
async fn a_wallet_with_no_network_says_what_the_published_vectors_say() {
    let networks = [after_a_change(), with_a_newer_file(), on_ethereum()];
    for network in &networks {
        let committee = Arc::new(Committee::from_json(&network["committee"].to_string()).unwrap());
        for case in network["directories"].as_array().unwrap() {
            check(&committee, case).await;
        }
    }
    let vectors = json!({ "seed": hex::encode([7; 32]), "payload": PAYLOAD, "networks": networks });
    let text = format!("{vectors:#}\n");
    if env::var_os("UPDATE_DOCS").is_some() {
        fs::write(PATH, &text).unwrap();
    }
    assert!(fs::read_to_string(PATH).unwrap() == text, "run this with UPDATE_DOCS=1");
}
