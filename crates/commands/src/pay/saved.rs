//! The proof that an earlier run has left beside an order. It spares a search of the log, once the members
//! and the ledger have forgotten the attempt's id.

use std::path::Path;

use larkspur_client::{Client, Order, Paid, Placement};
use larkspur_proof::Transaction;

use crate::user;

/// The strongest first.
const EXTENSIONS: [&str; 3] = ["lksp", "lkpc", "lkfp"];

pub fn has_proof(file: &Path) -> bool {
    EXTENSIONS.iter().any(|it| file.with_extension(it).exists())
}

/// The payment, if the files beside `file` prove it.
pub async fn paid(client: &Client, order: &Order, file: &Path, now_ms: u64) -> Option<Paid> {
    let transaction = expired_attempt(client, order, file, now_ms)?;
    for extension in EXTENSIONS {
        if let Ok(proof) = user::read_proof(&file.with_extension(extension), client).await
            && proof.id() == transaction.id()
            // Of any other, the wallet may now find the exact position.
            && (proof.header().is_some() || transaction.is_ledger_only())
            && user::stands(client, &proof).await
        {
            let position = Placement::of(&proof, &transaction);
            return Some(Paid { transaction, position, proof: user::encode(&proof).1.into() });
        }
    }
    None
}

/// The signed attempt that was saved with the proof. Until it has expired, the members know its id.
fn expired_attempt(
    client: &Client,
    order: &Order,
    file: &Path,
    now_ms: u64,
) -> Option<Transaction> {
    let read = |extension| user::transaction_in(&user::read(&file.with_extension(extension)).ok()?);
    ["lkpc", "lktx"].into_iter().filter_map(read).find(|it| {
        let late_ms = it.id().expiry_ms().saturating_sub(order.deadline_ms);
        let number = u32::try_from(late_ms / u64::from(order.step_ms));
        number.is_ok_and(|number| order.attempt_id(number) == *it.id())
            && it.id().expiry_ms() < now_ms
            && it.verify_signed(client.committee()).is_ok()
    })
}
