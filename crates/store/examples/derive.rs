//! Prints what deriving a batch costs a transaction, with the real index of ids.
//!
//!     cargo run --release -p larkspur-store --example derive -- [PER_BLOCK [AHEAD]]
//!
//! Log time advances by 20 ms a block. `AHEAD` batches wait for their commit at any time.

use std::{
    env,
    error::Error,
    sync::Arc,
    time::{Duration, Instant},
};

use larkspur_chain::{Block, Bundle, ChainState, Contents, Load, Log, Payloads, View};
use larkspur_proof::{
    Certificate, CertifiedHeader, Committee, MemberId, MemberSet, MultiSignature, PublicKey,
    Signature, TransactionDraft, Via, fixtures::Fixture,
};
use larkspur_store::{Options, Store};

/// The allocator that a member runs with.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRANSACTIONS: usize = 8_000_000;
const BLOCK_MS: u64 = 20;
const LIFETIME_MS: u64 = 30_000;
const UNCHECKED: Signature = Signature([0; _]);

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |nth, default| env::args().nth(nth).map_or(Ok(default), |it| it.parse());
    let (per_block, most_ahead): (usize, usize) = (argument(1, 8_000)?, argument(2, 2)?);
    let (committee, dir) = (Fixture::new(4).committee, tempfile::tempdir()?);
    let store = Store::open(dir.path(), committee.clone(), Options::default())?;
    let (mut log, mut state) = Log::new(committee.clone(), Box::new(store.ids), None, Vec::new())?;
    let (mut ahead, mut deriving, mut appending) = (Vec::new(), Duration::ZERO, Duration::ZERO);
    let mut blocks = Vec::new();
    for _ in 0..TRANSACTIONS / per_block {
        let contents = next_block(&committee, &state, per_block);
        state = Arc::new(state.after(&committee, contents.block()).ok_or("an invalid block")?);
        let started = Instant::now();
        ahead.push(log.deriver(ahead.clone()).derive(&contents, state.clone(), MemberSet(1))?);
        deriving += started.elapsed();
        blocks.push(contents);
        if ahead.len() > most_ahead {
            let started = Instant::now();
            log.append(
                &log.indexer().index(ahead[0].clone(), &Payloads::InFirstBody(blocks.remove(0)))?,
            );
            let header = ahead.remove(0).batch().header.clone();
            appending += started.elapsed();
            let certificate =
                Certificate { signers: MemberSet(0), signature: MultiSignature::Bls([0; _]) };
            log.certify(Arc::new(CertifiedHeader { header, voucher: None, certificate }))?;
        }
    }
    let [deriving, appending] =
        [deriving, appending].map(|it| it.as_nanos() / TRANSACTIONS as u128);
    println!("a transaction: {deriving} ns to derive, {appending} ns to append");
    Ok(())
}

fn next_block(committee: &Committee, parent: &ChainState, transactions: usize) -> Contents {
    let (log_time_ms, mut cursor) = (parent.log_time_ms + BLOCK_MS, parent.cursors[0]);
    let transaction = |salt| {
        let (network, expiry_ms) = (committee.network(), log_time_ms + LIFETIME_MS);
        TransactionDraft { network, via: Via::Either, expiry_ms, salt, payload: &[0; 64] }
            .sign_with(PublicKey([0; _]), |_| UNCHECKED)
    };
    let all = Vec::from_iter((0..transactions as u64).map(transaction));
    let bundles = Vec::from_iter(all.chunks(Load::BUNDLE_LIMIT.transactions).map(|some| {
        let bundle = Arc::new(Bundle::new(MemberId(0), cursor, some, |_| UNCHECKED));
        cursor = cursor.next();
        bundle
    }));
    let block = Block {
        view: View(parent.ballot.view.0 + 1),
        parent: parent.ballot.block,
        views_ended: 1,
        log_time_ms,
        round: None,
        bundles: bundles.iter().map(|bundle| *bundle.name()).collect(),
        recovery_nonces: Vec::new(),
        tc: None,
        plan: None,
    };
    let mut contents = Contents::new(Arc::new(block)).expect("it is within the limits");
    bundles.iter().enumerate().for_each(|(place, bundle)| _ = contents.fill(place, bundle));
    contents
}
