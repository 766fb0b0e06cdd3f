//! The flag that chooses how certificates are signed.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use larkspur_proof::Scheme;

pub const CERTIFYING: [&str; 2] = ["bls", "ml-dsa-65"];

#[derive(clap::Args)]
pub struct SchemeArg {
    /// How certificates are signed. ml-dsa-65 is quantum-safe, and takes 3.3 kB for each signer
    // Gains certificates that outlive BLS. Off because a proof then has 70 kB with 31 members, and the
    // Ethereum contract cannot verify it. Turn it on where curves may not be used (journal 2900).
    #[arg(long, default_value = "bls", value_parser = one_of(CERTIFYING))]
    pub scheme: Scheme,
}

pub fn one_of(names: [&'static str; 2]) -> impl TypedValueParser<Value = Scheme> {
    PossibleValuesParser::new(names).try_map(|name| name.parse())
}
