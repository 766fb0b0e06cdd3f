//! A release speaks one version of the members' protocol. An epoch of another version is taken over
//! by the binary that the operator has staged as `next_binary` (N13). Until then, a new binary that is
//! already installed hands a member back to the one that it has replaced.

use std::{
    io,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Instant,
};

use larkspur_proof::Committee;
use larkspur_protocol::PROTOCOL_VERSION;
use larkspur_store::OpenError;

use crate::{Config, RunError, command};

/// The binary's one copy of its version. The test of upgrades finds it by the label, and raises it
/// in a copy of the file, to get a later release without a second build.
#[repr(C)]
struct Stamp([u8; 18], u8);

static STAMP: Stamp = Stamp(*b"larkspur/protocol=", PROTOCOL_VERSION);

/// Every release that speaks this protocol, or a later one, opens the store that this one writes.
const FIRST_PROTOCOL_OF_STORE: u32 = 11;
const _: () = assert!(larkspur_store::VERSION == 8, "raise FIRST_PROTOCOL_OF_STORE with it");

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
    let said = ask_protocol(&binary, config_file);
    let said = said.map_err(|error| UpgradeError::Run(binary.clone(), error))?;
    if said == needed.to_string() { Ok(()) } else { Err(UpgradeError::Unfit(binary, needed, said)) }
}

/// Data of a later version shows that `next_binary` has taken over before, so it must do so again.
pub fn unless_handed_over(error: OpenError, config: &Config) -> RunError {
    let is_later = matches!(error, OpenError::Version { found, expected } if found > expected);
    let next = config.next_binary.clone().filter(|_| is_later);
    // One that speaks this protocol may be this very binary, which would start itself for ever.
    next.filter(|it| protocol_of_binary(it).is_some_and(|spoken| spoken > protocol()))
        .map_or(error.into(), RunError::Superseded)
}

/// The binary beside this one with `.previous` added to its name, and the earlier protocol that it speaks.
/// `None` also if it could not open the store.
pub fn previous_binary(is_store_open_to_any: bool) -> Option<(PathBuf, u32)> {
    let previous = std::env::current_exe().ok()?.with_added_extension("previous");
    let spoken = protocol_of_binary(&previous).filter(|&spoken| spoken < protocol())?;
    (is_store_open_to_any || spoken >= FIRST_PROTOCOL_OF_STORE).then_some((previous, spoken))
}

fn protocol_of_binary(binary: &Path) -> Option<u32> {
    ask_protocol(binary, None).ok()?.parse().ok()
}

/// What `binary` prints for `epoch protocol`, or else its complaint.
fn ask_protocol(binary: &Path, config_file: Option<&Path>) -> io::Result<String> {
    let flags = config_file.into_iter().flat_map(|file| [Path::new("--config"), file]);
    // A bare name would be looked for in PATH.
    let (mut program, began) = (Command::new(std::path::absolute(binary)?), Instant::now());
    program.args(["epoch", "protocol"]).args(flags).stderr(Stdio::piped());
    let output = command::output_unless(&mut program, &|| began.elapsed() > command::TIME_LIMIT)?;
    let said = if output.status.success() { output.stdout } else { output.stderr };
    Ok(String::from_utf8_lossy(&said).trim().to_owned())
}
