use std::path::PathBuf;

use larkspur_client::{Inclusion, Options};
use larkspur_proof::{AbsenceProof, Digest, Error, Evidence, codec::Codec};

use crate::{
    common::{Output, Result, TrustArgs},
    epoch::Listing,
    user::{self, Accusation, Summary},
};

/// Verify a pre-confirmation, a forced receipt, a settlement proof, evidence or closing proofs, offline
///
/// It reads the file and the committee file, and connects to nobody. A proof from a later epoch
/// than that file's also needs --closing-proofs. A valid absence proof exits with 7, because it shows that its transaction is dead.
///
/// On Ethereum, a proof that rests on a round also needs --ethereum-url, or else --round-digest.
#[derive(clap::Args)]
pub struct Args {
    /// The proof. Its first four bytes say which kind it is
    file: PathBuf,
    /// On Ethereum: what the contract's `roundDigest` gives for the proof's round, in a finalized block
    #[arg(long, value_name = "HEX", value_parser = digest)]
    round_digest: Option<Digest>,
    #[command(flatten)]
    committee: TrustArgs,
}

pub fn run(args: Args, output: Output) -> Result {
    let known = args.committee.load()?;
    let bytes = user::read(&args.file)?;
    if bytes.starts_with(b"LKCP") {
        let mut known = known;
        user::learn_file(&args.file, &mut known)?;
        let listing = Listing::of(&known);
        return output.print(&listing, format_args!("valid:\n{listing}"));
    }
    if bytes.starts_with(b"LKEV") {
        let invalid = |error| user::invalid(&args.file, &error);
        let evidence = Evidence::from_bytes(bytes).map_err(invalid)?;
        let committee = known.nearest(evidence.first.certified.header().epoch);
        let verdict = evidence.verify(committee).map_err(invalid)?;
        let accusation = Accusation::of(&verdict, committee, &args.file);
        return output.print(&accusation, format_args!("valid: {accusation}"));
    }
    if bytes.starts_with(b"LKAP") {
        let proof = AbsenceProof::from_bytes(bytes);
        let proof = proof.and_then(|proof| proof.verify(known.newest()).map(|()| proof));
        return Err(user::dead(&proof.map_err(|error| user::invalid(&args.file, &error))?));
    }
    let inclusion = user::decode_proof(&args.file)?;
    let verified = match (inclusion.verify_with(&known), &args.round_digest) {
        (Err(Error::NeedsChain), Some(digest)) => inclusion.verify_on_chain(&known, digest),
        (Err(Error::NeedsChain), None) => Ok(ask_node(&args)?.position()),
        (verified, _) => verified,
    };
    verified.map_err(|error| user::invalid(&args.file, &error))?;
    let summary = Summary::of(&inclusion);
    output.print(&summary, format_args!("valid: {summary}"))
}

#[tokio::main(flavor = "current_thread")]
async fn ask_node(args: &Args) -> Result<Inclusion> {
    user::read_proof(&args.file, &user::connect(&args.committee, Options::default())?).await
}

/// Ethereum's tools write it with `0x`.
fn digest(text: &str) -> anyhow::Result<Digest> {
    Ok(text.strip_prefix("0x").unwrap_or(text).parse()?)
}
