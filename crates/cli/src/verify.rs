use std::path::PathBuf;

use larkspur_proof::{AbsenceProof, Evidence, codec::Codec};

use crate::{
    common::{Output, Result, TrustArgs},
    epoch::Listing,
    user::{self, Accusation, Summary},
};

/// Verify a pre-confirmation, a forced receipt, a settlement proof, evidence or closing proofs, offline
///
/// It reads the file and the committee file, and connects to nobody. A proof from a later epoch
/// than that file's also needs --closing-proofs. A valid absence proof exits with 7, because it shows that its transaction is dead.
#[derive(clap::Args)]
pub struct Args {
    /// The proof. Its first four bytes say which kind it is
    file: PathBuf,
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
    let summary = Summary::of(&user::read_proof(&args.file, &known)?);
    output.print(&summary, format_args!("valid: {summary}"))
}
