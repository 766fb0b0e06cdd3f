//! Holding an answer against the proof that the user asked with.

use std::path::Path;

use anyhow::anyhow;
use larkspur_client::{Client, Inclusion};
use larkspur_proof::{AbsenceProof, codec::Codec};

use super::{
    AFTER_A_FORK, keep_files,
    proofs::{decode_proof, encode, is_ruled_out},
    read_proof, read_unwrapped,
};
use crate::common::{Exit, Failure, Result};

/// The verified proof in a file that the user named, if it holds one.
#[derive(Default)]
pub struct Promise(pub Option<Inclusion>);

impl Promise {
    pub async fn in_file(path: &Path, client: &Client) -> Self {
        // One that a restart has dropped was promised all the same.
        let dropped = || match decode_proof(path, read_unwrapped(path).ok()?).ok()? {
            Inclusion::Certified(held) if is_ruled_out(&held, client) => {
                Some(Inclusion::Certified(held))
            }
            _ => None,
        };
        Self(read_proof(path, client).await.ok().or_else(dropped))
    }

    /// Fails if `answer`, which is about the same transaction, contradicts it.
    pub fn check(&self, answer: &Inclusion) -> Result {
        let Some(promise) = &self.0 else { return Ok(()) };
        let (was, is) = (promise.position(), answer.position());
        // A forced slot has no header, and is only a bound on the position.
        let agrees = match (promise.header(), answer.header()) {
            (Some(_), None) => was <= is,
            (None, Some(_)) => is <= was,
            _ => is == was,
        };
        if agrees { Ok(()) } else { Err(broken(promise, &format!("at {is}"), encode(answer))) }
    }

    /// Fails if there is a promise, as the transaction is dead.
    pub fn check_absence(&self, proof: &AbsenceProof) -> Result {
        self.0.as_ref().map_or(Ok(()), |it| Err(broken(it, "dead", ("lkap", proof.to_bytes()))))
    }
}

fn broken(promise: &Inclusion, now: &str, proof: (&str, Vec<u8>)) -> Failure {
    let kept = match keep_files(vec![encode(promise), proof]) {
        Ok(names) => format!("the proof is in {}", names.join(" and ")),
        Err(error) => format!("{error:#}"),
    };
    let next = match promise {
        Inclusion::Certified(_) => ". `larkspur evidence` on the first looks for evidence",
        _ => "",
    };
    let error = anyhow!("{} was promised {}, and is now {now}", promise.id(), promise.position());
    Failure::new(Exit::Violation, error).advise(format!("{AFTER_A_FORK}; {kept}{next}"))
}
