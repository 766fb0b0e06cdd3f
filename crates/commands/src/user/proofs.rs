//! Reading, writing and printing proofs.

use std::{
    fmt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, anyhow};
use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_client::{Client, Contradiction, Inclusion};
use larkspur_proof::{
    CertificateKind, Committees, ConfirmedHeader, Error, Evidence, Header, Height, Position,
    Preconfirmation, PublicKey, SettlementProof, Transaction, TxId, codec::Codec,
};
use serde::Serialize;

use super::{OutArgs, explain, kind_of, preview, read_unwrapped};
use crate::common::{Advise, Exit, Failure, Result};

/// Over a thousand changes of a committee of 100.
const MAX_CLOSING_PROOFS_MIB: u64 = 64;

/// Reads a proof of any kind, fetches any closing proofs that it needs, and verifies it.
pub async fn read_proof(path: &Path, client: &Client) -> Result<Inclusion> {
    let inclusion = decode_proof(path, read_unwrapped(path)?)?;
    learn_epoch_of(&inclusion, client).await?;
    verify_held(path, &inclusion, client).await.map(|()| inclusion)
}

/// Whether a verified proof is final. A restart may have dropped a pre-confirmation, which only the ledger can tell.
pub async fn stands(client: &Client, proof: &Inclusion) -> bool {
    let Inclusion::Certified(held) = proof else { return proof.is_final() };
    client.check(held).await.is_ok_and(|it| it.is_final() && it.header() == proof.header())
}

/// [`verify_proof`], but the ledger decides on a pre-confirmation that its epoch's closing header rules
/// out. A restart may have kept its position (Z9), and otherwise there is evidence.
pub async fn verify_held(path: &Path, inclusion: &Inclusion, client: &Client) -> Result {
    match (inclusion, verify_proof(path, inclusion, client).await) {
        (Inclusion::Certified(held), Err(_)) if is_ruled_out(held, client) => {
            blame(path, client.check(held).await)
        }
        (_, verified) => verified,
    }
}

/// Whether its epoch's committee has certified it, and the closing header alone speaks against it.
pub(super) fn is_ruled_out(held: &Preconfirmation, client: &Client) -> bool {
    let known = client.committees();
    known.closing_against(&held.clone().into()).is_some()
        && held.verify(known.nearest(held.header().epoch)).is_ok()
}

/// It fails if too few answer, as the proof could then only seem false.
pub async fn learn_epoch_of(inclusion: &Inclusion, client: &Client) -> Result {
    learn_epoch(inclusion.header(), client).await
}

async fn learn_epoch(header: Option<&Header>, client: &Client) -> Result {
    match header.filter(|it| it.network == client.committee().network()) {
        Some(header) => client.learn_epoch(header.epoch).await.map_err(explain),
        None => Ok(()),
    }
}

/// For a command that waits: outlasts an outage in which the file's epoch cannot be learnt, or the
/// ledger cannot confirm what a retired key has signed (H17).
pub async fn wait_for_epoch_of(path: &Path, client: &Client) {
    let Ok(inclusion) = read_unwrapped(path).and_then(|bytes| decode_proof(path, bytes)) else {
        return;
    };
    while learn_epoch_of(&inclusion, client).await.is_err_and(|it| it.exit() == Exit::Failed) {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let is_outage = |it: larkspur_client::Error| {
        it.is_transient() && it.code() != Some(larkspur_client::Code::NotFound)
    };
    while client.committee().file().ledger.contract().is_none()
        && client.verify_inclusion(&inclusion).await.is_err_and(is_outage)
    {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Verifies a proof that has been read from `path`, and whose epoch is known if it is genuine.
pub async fn verify_proof(path: &Path, inclusion: &Inclusion, client: &Client) -> Result {
    blame(path, client.verify_inclusion(inclusion).await)
}

/// The SDK's verdict on something from the file at `path`.
pub(super) fn blame<T>(
    path: &Path,
    verdict: std::result::Result<T, larkspur_client::Error>,
) -> Result {
    match verdict {
        Ok(_) => Ok(()),
        Err(larkspur_client::Error::FalseProof(error)) => Err(invalid(path, &error)),
        Err(error) => Err(explain(error)),
    }
}

/// Decodes a proof of any kind that has been read from `path`, and verifies nothing.
pub fn decode_proof(path: &Path, bytes: Vec<u8>) -> Result<Inclusion> {
    let decoded = match bytes.first_chunk() {
        Some(b"LKPC") => Codec::from_bytes(bytes).map(Inclusion::Certified),
        Some(b"LKFR") => Codec::from_bytes(bytes).map(Inclusion::Accepted),
        Some(b"LKFP") => Codec::from_bytes(bytes).map(Inclusion::SettledAhead),
        Some(b"LKSP") => Codec::from_bytes(bytes).map(Inclusion::Settled),
        _ => {
            let error = anyhow!("{} proves no position: it is {}", path.display(), kind_of(&bytes));
            return Err(Failure::new(Exit::Invalid, error).advise(
                "give a .lkpc, .lkfr, .lkfp or .lksp file from `submit`, `force` or `status`",
            ));
        }
    };
    decoded.map_err(|error| invalid(path, &error))
}

/// What `client` trusts, once it has fetched any closing proofs that the file at `path` needs.
pub async fn committees_for(client: &Client, path: &Path) -> Result<Committees> {
    learn_epoch(header_in(read_unwrapped(path)?).as_ref(), client).await?;
    Ok(client.committees())
}

fn header_in(bytes: Vec<u8>) -> Option<Header> {
    Some(match bytes.first_chunk()? {
        b"LKPC" => Preconfirmation::from_bytes(bytes).ok()?.header().clone(),
        b"LKSP" => SettlementProof::from_bytes(bytes).ok()?.header,
        b"LKEV" => Evidence::from_bytes(bytes).ok()?.first.certified.header().clone(),
        _ => ConfirmedHeader::from_bytes(bytes).ok()?.header().clone(),
    })
}

/// Verifies a file of closing proofs, and adds them to `known`.
pub fn learn_file(path: &Path, known: &mut Committees) -> Result {
    learn(path, read_closing_proofs(path)?, known)
}

/// Such a file may be larger than any other.
pub fn read_closing_proofs(path: &Path) -> Result<Vec<u8>> {
    larkspur_store::small_file::read_at_most(path, MAX_CLOSING_PROOFS_MIB)
        .with_context(|| format!("cannot read {}", path.display()))
        .advise("make the file with `larkspur epoch fetch --out FILE`")
}

/// The same for closing proofs that have been read from `path`.
pub fn learn(path: &Path, bytes: Vec<u8>, known: &mut Committees) -> Result {
    known.learn_file(bytes).map_err(|error| match known.rivals().cloned().map(Box::new) {
        Some(evidence) => explain(Contradiction::RivalClosings { evidence }.into()),
        None => invalid(path, &error),
    })
}

/// The failure for a file that does not verify.
pub fn invalid(path: &Path, error: &Error) -> Failure {
    let advice = match error {
        // That says nothing of the file.
        Error::NeedsChain => return explain(Error::NeedsChain.into()),
        _ if error.needs_closing_proofs() => {
            "it may be genuine: get the closing proofs with `larkspur epoch fetch --out FILE`, and \
             pass --closing-proofs FILE"
        }
        Error::RetiredKey => {
            "do not rely on it as it is: if it is genuine, `larkspur reanchor` proves it under the \
             ledger's present key"
        }
        Error::OutsideEpoch { .. } => {
            "do not rely on it: `larkspur settle` shows whether a restart has kept its position, and \
             `larkspur evidence` names the members whose keys signed it"
        }
        Error::WrongNetwork { .. } | Error::WrongEpoch { .. } => {
            "pass --committee with the file of the network that it was made for, if you trust that one"
        }
        Error::FutureTime { .. } => "do not rely on it, unless this machine's clock is wrong",
        Error::Version { .. } => "use a build of larkspur that reads this version",
        Error::Premature => "do not sign a replacement yet: ask again with `larkspur fate --wait`",
        _ => "do not rely on it, unless your committee file is the wrong one",
    };
    Failure::new(Exit::Invalid, anyhow!("{} does not verify: {error}", path.display()))
        .advise(advice)
}

/// The usual extension of a proof's file, and its bytes.
pub fn encode(inclusion: &Inclusion) -> (&'static str, Vec<u8>) {
    match inclusion {
        Inclusion::Certified(proof) | Inclusion::Posted(proof) => ("lkpc", proof.to_bytes()),
        Inclusion::Accepted(receipt) => ("lkfr", receipt.to_bytes()),
        Inclusion::SettledAhead(proof) => ("lkfp", proof.to_bytes()),
        Inclusion::Settled(proof) => ("lksp", proof.to_bytes()),
    }
}

/// What a verified proof says.
#[derive(Serialize)]
pub struct Summary {
    #[serde(rename = "standing")]
    stage: &'static str,
    id: TxId,
    position: Position,
    /// False for a forced slot: the transaction may have an earlier position.
    exact: bool,
    height: Option<Height>,
    /// That of its batch.
    log_time_ms: Option<u64>,
    /// The kind of a pre-confirmation's certificate.
    certificate: Option<CertificateKind>,
    sender: Option<PublicKey>,
    payload_base64: Option<String>,
    /// Where the proof has been written.
    pub file: Option<PathBuf>,
    #[serde(skip)]
    meaning: String,
    #[serde(skip)]
    payload_text: Option<String>,
}

impl Summary {
    pub fn of(inclusion: &Inclusion) -> Self {
        let (name, meaning, transaction) = match inclusion {
            Inclusion::Certified(proof) => {
                let signers = proof.certified.certificate().signers.len();
                ("certified", format!("signed by {signers} members"), proof.transaction.as_ref())
            }
            Inclusion::Posted(proof) => {
                ("posted", "settles when the open round closes".into(), proof.transaction.as_ref())
            }
            Inclusion::Accepted(receipt) => {
                ("accepted", format!("settles when round {} closes", receipt.position.round), None)
            }
            Inclusion::SettledAhead(_) => {
                ("settled_ahead", "final on the ledger, ahead of its settled head".into(), None)
            }
            Inclusion::Settled(proof) => (
                "settled",
                format!("final on the ledger by round {}", proof.round.header.round),
                None,
            ),
        };
        Self {
            stage: name,
            id: *inclusion.id(),
            position: inclusion.position(),
            exact: inclusion.header().is_some(),
            height: inclusion.header().map(|header| header.height),
            log_time_ms: inclusion.header().map(|header| header.log_time_ms),
            certificate: match inclusion {
                Inclusion::Certified(proof) | Inclusion::Posted(proof) => Some(proof.kind()),
                _ => None,
            },
            sender: transaction.map(|transaction| transaction.sender()),
            payload_base64: transaction.map(|it| BASE64_STANDARD.encode(it.payload())),
            file: None,
            meaning,
            payload_text: transaction.map(|transaction| in_full(transaction.payload())),
        }
    }

    /// Cuts the payload to a line, for whoever has just supplied it.
    pub fn abridged(self, transaction: &Transaction) -> Self {
        Self { payload_text: Some(preview(transaction.payload())), ..self }
    }

    /// For a ledger-only transaction, whose forced slot is its position.
    pub fn exact_if(self, ledger_only: bool) -> Self {
        Self { exact: self.exact || ledger_only, ..self }
    }

    /// Writes the proof to `--out`, or else to a file named after the transaction, and says where.
    pub fn saved(self, inclusion: &Inclusion, out: &OutArgs) -> Result<Self> {
        let (extension, bytes) = encode(inclusion);
        Ok(Self { file: Some(out.write(Some(inclusion.id()), extension, &bytes)?), ..self })
    }

    /// [`Self::saved`], but only if `--out` was given.
    pub fn saved_if_asked(self, inclusion: &Inclusion, out: &OutArgs) -> Result<Self> {
        if out.is_given() { self.saved(inclusion, out) } else { Ok(self) }
    }
}

const NO_PAYLOAD: &str = "not in this proof: it is that of the transaction with this id";

/// Quoted and escaped if it is text. Its end may be what matters, such as the number of an order.
pub(super) fn in_full(payload: &[u8]) -> String {
    match str::from_utf8(payload) {
        Ok(text) => format!("{text:?}"),
        Err(_) => format!("not text, in base64: {}", BASE64_STANDARD.encode(payload)),
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (stage, bound) =
            (self.stage.replace('_', " "), if self.exact { "" } else { " or earlier" });
        write!(f, "{stage} at {}{bound}: {}", self.position, self.meaning)?;
        let rows = [
            ("id", Some(self.id.to_string())),
            ("batch", self.height.map(|height| height.to_string())),
            ("time", self.log_time_ms.map(|time_ms| format!("{time_ms} (Unix ms)"))),
            ("kind", self.certificate.map(|kind| format!("{kind} certificate"))),
            ("sender", self.sender.map(|sender| sender.to_string())),
            ("payload", Some(self.payload_text.as_deref().unwrap_or(NO_PAYLOAD).to_owned())),
            ("file", self.file.as_ref().map(|file| file.display().to_string())),
        ];
        rows.iter().try_for_each(|(name, value)| match value {
            Some(value) => write!(f, "\n  {name:8}{value}"),
            None => Ok(()),
        })
    }
}
