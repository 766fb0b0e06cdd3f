use larkspur_proof::Parameters;

/// The limits in the committee file.
#[derive(clap::Args)]
#[command(next_help_heading = "The network's limits")]
pub struct ParameterArgs {
    /// The largest payload
    #[arg(long, value_name = "N", default_value_t = Parameters::default().max_payload_bytes)]
    max_payload_bytes: u32,
    /// How far ahead a transaction's expiry may be
    #[arg(long, value_name = "MS", default_value_t = Parameters::default().max_lifetime_ms)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    max_lifetime_ms: u32,
    /// The most positions in one segment
    #[arg(long, value_name = "N", default_value_t = Parameters::default().max_segment_length)]
    max_segment_length: u32,
    /// The most transactions that the ledger accepts in one round
    #[arg(long, value_name = "N", default_value_t = Parameters::default().max_forced_per_round)]
    max_forced_per_round: u32,
}

impl From<ParameterArgs> for Parameters {
    fn from(args: ParameterArgs) -> Self {
        Self {
            max_payload_bytes: args.max_payload_bytes,
            max_lifetime_ms: args.max_lifetime_ms,
            max_segment_length: args.max_segment_length,
            max_forced_per_round: args.max_forced_per_round,
        }
    }
}
