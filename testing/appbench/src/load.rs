//! Open-loop load: every transaction is sent when it is due, whatever became of those before it.

use std::{
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use larkspur_client::{
    Client, Outcome, Route, Submission,
    proof::{Height, Position, SecretKey, TxId},
};
use rayon::prelude::*;
use tokio::task::spawn_blocking;

/// Transactions are signed a second's worth at a time, this many seconds ahead.
pub const SECONDS_AHEAD: usize = 2;
const LIFETIME: Duration = Duration::from_secs(30);

/// Where a transaction was confirmed, and how long after it was due.
#[derive(Clone, Copy)]
pub struct Confirmed {
    pub position: Position,
    pub height: Height,
    pub latency: Duration,
}

pub struct Load<Make, Sent> {
    pub count: u64,
    pub rate: u64,
    /// The sender and the payload of the transaction with this number.
    pub make: Make,
    /// Told each transaction's number, id and due time as it leaves.
    pub sent: Sent,
}

impl<Make, Sent> Load<Make, Sent>
where
    Make: Fn(u64) -> (SecretKey, Vec<u8>) + Send + Sync + 'static,
    Sent: FnMut(u64, TxId, Instant) + Send + 'static,
{
    /// How each transaction ended: `None` if it was refused. It fails if any outcome is unknown.
    pub async fn play(self, client: &Client) -> Result<Vec<Option<Confirmed>>> {
        let Self { count, rate, make, mut sent } = self;
        let ((signed, to_send), signer) = (mpsc::sync_channel(SECONDS_AHEAD), client.clone());
        thread::spawn(move || {
            let sign = |token| {
                let (key, payload) = make(token);
                let transaction = signer.draft(&payload, LIFETIME).sign(&key);
                Submission { transaction, token, route: Route::Nearest }
            };
            let second = |first: u64| (first..count.min(first + rate)).into_par_iter().map(sign);
            let mut firsts = (0..count).step_by(rate as usize);
            firsts.try_for_each(|first| signed.send(second(first).collect::<Vec<_>>())).is_ok()
        });

        let start = Instant::now() + Duration::from_secs(SECONDS_AHEAD as u64);
        let due = move |number: u64| start + Duration::from_secs(number) / rate as u32;
        let (submitter, mut answers) = client.bulk();
        let pacer = spawn_blocking(move || {
            let mut waiting = to_send.into_iter().flatten().peekable();
            while waiting.peek().is_some() {
                thread::sleep(Duration::from_millis(1));
                let now = Instant::now();
                let ready = std::iter::from_fn(|| waiting.next_if(|it| due(it.token) <= now));
                let ready: Vec<_> = ready.collect();
                ready.iter().for_each(|it| sent(it.token, *it.transaction.id(), due(it.token)));
                submitter.submit_blocking(ready);
            }
        });

        let (mut outcomes, mut unknown) = (vec![None; count as usize], 0);
        while let Some(answers) = answers.next().await {
            for answer in answers {
                match answer.outcome {
                    Outcome::Confirmed(proof) => {
                        outcomes[answer.token as usize] = Some(Confirmed {
                            position: proof.position(),
                            height: proof.header().height,
                            latency: answer.at - due(answer.token),
                        });
                    }
                    Outcome::Refused(_) => {}
                    Outcome::Unknown { .. } => unknown += 1,
                }
            }
        }
        pacer.await?;
        ensure!(unknown == 0, "{unknown} transactions have an unknown outcome");
        Ok(outcomes)
    }
}

/// The key of the account with this number.
pub fn key(account: u64) -> SecretKey {
    let mut seed = [0xac; 32];
    seed[..8].copy_from_slice(&account.to_be_bytes());
    SecretKey::from_seed(&seed)
}

/// The keys of the first accounts. Deriving one costs as much as signing with it.
pub fn keys(count: u64) -> Vec<SecretKey> {
    (0..count).into_par_iter().map(key).collect()
}
