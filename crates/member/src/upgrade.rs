//! A release speaks one version of the members' protocol. An epoch of another version is taken over
//! by the binary that the operator has staged as `next_binary` (N13).

use std::{
    io,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Instant,
};

use larkspur_proof::Committee;
use larkspur_protocol::PROTOCOL_VERSION;

use crate::{Config, command};

/// The binary's one copy of its version. The test of upgrades finds it by the label, and raises it
/// in a copy of the file, to get a later release without a second build.
#[repr(C)]
struct Stamp([u8; 18], u8);

static STAMP: Stamp = Stamp(*b"larkspur/protocol=", PROTOCOL_VERSION);

/// The version of the members' protocol that this binary speaks.
pub fn protocol() -> u32 {
    std::hint::black_box(&STAMP).1.into()
}

/// Why a member cannot take part in an epoch of some protocol.
#[derive(Debug, thiserror::Error)]
pub enum UpgradeError {
    /// No other binary is named.
    #[error(
        "the committee speaks protocol {0}, and this binary protocol {own}: install a release \
         that speaks it, or stage one as `next_binary`", own = protocol()
    )]
    NotStaged(u32),
    /// A member hands over only to a later protocol, so it would wait for ever.
    #[error("protocol {0} is older than this binary's, {own}", own = protocol())]
    Older(u32),
    /// The one that is named does not start.
    #[error("cannot run `next_binary`, {0}: {1}")]
    Run(PathBuf, io::Error),
    /// It speaks yet another protocol, or refuses the member's configuration file.
    #[error("`next_binary`, {0}, is not ready for protocol {1}. It says: {2}")]
    Unfit(PathBuf, u32, String),
}

/// The protocol of a committee. A first epoch's file need not name one.
pub fn protocol_of(committee: &Committee) -> u32 {
    committee.file().protocol.unwrap_or_else(protocol)
}

/// Checks that this binary speaks the committee's protocol, or that `next_binary` says it does.
/// That one must also accept `config_file`, if it is given.
pub fn check_staged(
    config: &Config,
    config_file: Option<&Path>,
    committee: &Committee,
) -> Result<(), UpgradeError> {
    let needed = protocol_of(committee);
    if needed <= protocol() {
        return (needed == protocol()).then_some(()).ok_or(UpgradeError::Older(needed));
    }
    let binary = config.next_binary.clone().ok_or(UpgradeError::NotStaged(needed))?;
    let flags = config_file.into_iter().flat_map(|file| [Path::new("--config"), file]);
    let ask = |path| {
        let (mut program, began) = (Command::new(path), Instant::now());
        program.args(["epoch", "protocol"]).args(flags).stderr(Stdio::piped());
        command::output_unless(&mut program, &|| began.elapsed() > command::TIME_LIMIT)
    };
    // A bare name would be looked for in PATH.
    let output = std::path::absolute(&binary).and_then(ask);
    let output = output.map_err(|error| UpgradeError::Run(binary.clone(), error))?;
    let said = if output.status.success() { output.stdout } else { output.stderr };
    let said = String::from_utf8_lossy(&said).trim().to_owned();
    if said == needed.to_string() { Ok(()) } else { Err(UpgradeError::Unfit(binary, needed, said)) }
}
