use std::path::{Path, PathBuf};

use anyhow::anyhow;
use larkspur_client::{Client, Inclusion, Options};
use larkspur_proof::{
    AbsenceProof, ClosingProof, Committees, Digest, Error, Evidence, codec::Codec,
};
use serde_json::json;
use tokio::sync::OnceCell;

use crate::{
    common::{Advise, Exit, Failure, Output, Result, Stderr, TrustArgs},
    user::{self, Accusation, Document, Listing, Summary},
};

/// Verify pre-confirmations, settlement proofs, receipts, evidence or closing proofs, offline
///
/// It reads the files and the committee file, and connects to nobody. A proof from a later epoch
/// than that file's also needs --closing-proofs. It checks every file, and exits with 0 only if all are valid.
///
/// Each file must prove a transaction's position, whatever it is called, unless --kind says otherwise.
/// With `--kind absence`, a valid proof exits with 7, because it shows that its transaction is dead.
///
/// On Ethereum, a proof that rests on a round also needs --ethereum-url, or else --round-digest.
#[derive(clap::Args)]
pub struct Args {
    /// A proof of any kind, the HTTP API's JSON with one, or a receipt from `larkspur receipt`
    #[arg(value_name = "FILE", required_unless_present = "fingerprint")]
    files: Vec<PathBuf>,
    /// What each file must be
    #[arg(long, default_value = "payment")]
    kind: Kind,
    /// Check only the committee file, and print its fingerprint
    #[arg(long, conflicts_with = "files")]
    fingerprint: bool,
    /// On Ethereum: what the contract's `roundDigest` gives for the proof's round, in a finalized block
    #[arg(long, value_name = "HEX", value_parser = digest)]
    round_digest: Option<Digest>,
    #[command(flatten)]
    committee: TrustArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args, output: Output) -> Result {
    let known = args.committee.load()?;
    if args.fingerprint {
        let (file, fingerprint) = (known.pinned(), known.pinned().fingerprint());
        let json =
            json!({ "fingerprint": fingerprint, "network": file.network(), "epoch": file.epoch() });
        return output.print(&json, fingerprint);
    }
    let verifier = Verifier { args: &args, known, client: OnceCell::new(), output };
    if let [path] = &args.files[..] {
        return verifier.verify(path).await;
    }
    let mut exits = Vec::new();
    for path in &args.files {
        if let Err(failure) = verifier.verify(path).await {
            exits.push(failure.exit());
            failure.context(path.display().to_string()).report(output, &Stderr::Direct);
        }
    }
    let Some(&first) = exits.first() else { return Ok(()) };
    let exit = if exits.contains(&Exit::Invalid) { Exit::Invalid } else { first };
    Err(Failure::new(exit, anyhow!("{} of {} files did not verify", exits.len(), args.files.len())))
}

/// What the caller takes a file for. Neither its bytes nor its name decide, or its author would choose
/// what the exit code means.
#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    Payment,
    Absence,
    Evidence,
    ClosingProofs,
}

struct Verifier<'a> {
    args: &'a Args,
    known: Committees,
    client: OnceCell<Client>,
    output: Output,
}

impl Verifier<'_> {
    async fn verify(&self, path: &Path) -> Result {
        let (invalid, output) = (|error| user::invalid(path, &error), self.output);
        let is_alone = self.args.files.len() == 1;
        let kind = self.args.kind;
        let document = match kind {
            Kind::ClosingProofs => Document::of(path, user::read_closing_proofs(path)?)?,
            _ => Document::read(path)?,
        };
        let bytes = match document {
            Document::Bytes(bytes) => bytes,
            Document::Receipt(_) if !matches!(kind, Kind::Payment) => {
                return Err(invalid(Error::Malformed("it is a receipt")));
            }
            Document::Receipt(receipt) => {
                let settlement = receipt.decode(path)?;
                settlement.verify(path, self.client().await?, self.args.round_digest).await?;
                return settlement.print("valid: ", path, output);
            }
        };
        match kind {
            Kind::ClosingProofs => {
                let mut known = self.known.clone();
                // Those from before the pinned epoch cannot be checked, and are passed over.
                let proofs = ClosingProof::all_from_bytes(bytes.clone()).map_err(invalid)?;
                if let Some(last) =
                    proofs.iter().map(ClosingProof::header).max_by_key(|it| it.epoch)
                    && last.epoch < known.pinned().epoch()
                {
                    last.check(known.pinned()).map_err(invalid)?;
                }
                user::learn(path, bytes, &mut known)?;
                let listing = Listing::of(&known);
                output.print(&listing, format_args!("valid:\n{listing}"))
            }
            Kind::Evidence => {
                let evidence = Evidence::from_bytes(bytes).map_err(invalid)?;
                let committee = self.known.nearest(evidence.first.certified.header().epoch);
                let verdict = evidence.verify_in(&self.known).map_err(invalid)?;
                let accusation = Accusation::of(&verdict, committee, path);
                output.print(&accusation, format_args!("valid: {accusation}"))
            }
            // No exit code would be safe: 0 says that all are paid, and 7 allows paying again.
            Kind::Absence if !is_alone => Err(anyhow!("it is an absence proof"))
                .advise("verify it by itself, as its exit code is its verdict"),
            Kind::Absence => {
                let proof = AbsenceProof::from_bytes(bytes).map_err(invalid)?;
                proof.verify(self.known.newest()).map_err(invalid)?;
                Err(user::dead(&proof))
            }
            Kind::Payment => {
                let other_kind = match bytes.first_chunk() {
                    Some(b"LKAP") => Some("absence"),
                    Some(b"LKEV") => Some("evidence"),
                    Some(b"LKCP") => Some("closing-proofs"),
                    _ => None,
                };
                let inclusion = user::decode_proof(path, bytes).map_err(|it| match other_kind {
                    Some(kind) => it.advise(format!(
                        "it shows no payment. If you expected none, pass --kind {kind}"
                    )),
                    None => it,
                })?;
                self.check(path, &inclusion).await?;
                let mut summary = Summary::of(&inclusion);
                summary.file = (!is_alone).then(|| path.to_owned());
                output.print(&summary, format_args!("valid: {summary}"))
            }
        }
    }

    async fn check(&self, path: &Path, inclusion: &Inclusion) -> Result {
        let verified = match (inclusion.verify_with(&self.known), &self.args.round_digest) {
            (Err(Error::NeedsChain), Some(digest)) => {
                inclusion.verify_on_chain(&self.known, digest)
            }
            (Err(Error::NeedsChain), None) => {
                return user::verify_proof(path, inclusion, self.client().await?).await;
            }
            (verified, _) => verified,
        };
        verified.map(drop).map_err(|error| user::invalid(path, &error))
    }

    /// It is asked only what the user's Ethereum node can answer.
    async fn client(&self) -> Result<&Client> {
        let connect = async || user::connect(&self.args.committee, Options::default());
        self.client.get_or_try_init(connect).await
    }
}

/// Ethereum's tools write it with `0x`.
fn digest(text: &str) -> anyhow::Result<Digest> {
    Ok(text.strip_prefix("0x").unwrap_or(text).parse()?)
}
