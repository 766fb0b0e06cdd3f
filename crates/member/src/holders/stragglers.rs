//! Payloads from members that were behind when their epoch closed (W31).
//!
//! Such a member has the payloads that it claimed only in its blocks. If it has left, or its new peers lack
//! the batch too, it can get that only whole. So nobody would ever have the batch, unless it is asked here.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use larkspur_api::{Code, Refusal};
use larkspur_chain::{Bundle, Checkpoint, PartialBatch};
use larkspur_proof::{Committee, codec::Codec};
use rand::seq::SliceRandom;
use tokio::{task::spawn_blocking, time::timeout};

use super::public::AtUrl;

/// It bounds the memory for answers, each of which may hold a whole block.
const ASKED_AT_ONCE: usize = 12;
const ANSWER_TIME: Duration = Duration::from_secs(4);

/// Fills in what these members have of the batch's block. It fails unless that adds a part.
pub async fn fill(
    mut batch: PartialBatch,
    committee: &Committee,
    mut members: Vec<AtUrl>,
) -> Result<PartialBatch, Refusal> {
    let checkpoint = Checkpoint::of(committee, batch.header(), batch.checkpoint());
    let block = checkpoint.ok_or(Code::BadData)?.state.ballot.block;
    let lacked = batch.bare_parts().count();
    members.shuffle(&mut rand::rng());
    // Each call's time starts when its turn comes, or silent members would use up that of the rest.
    let call = |member: AtUrl| async move { timeout(ANSWER_TIME, member.bundles(block)).await };
    let calls = Vec::from_iter(members.into_iter().map(call));
    let mut answers = stream::iter(calls).buffer_unordered(ASKED_AT_ONCE);
    while batch.bare_parts().next().is_some()
        && let Some(answer) = answers.next().await
    {
        let Ok(Ok(encoded)) = answer else { continue };
        let fill = move || {
            batch.fill_from(Vec::<Arc<Bundle>>::from_bytes(encoded).unwrap_or_default().iter());
            batch
        };
        batch = spawn_blocking(fill).await.map_err(|_| Code::ShuttingDown)?;
    }
    let has_gained = batch.bare_parts().count() < lacked;
    has_gained.then_some(batch).ok_or(Code::NotFound.into())
}

#[cfg(test)]
mod tests {
    use larkspur_api::{budget::Budget, server};
    use larkspur_chain::{Block, ChainState, Contents, Cursor, Log, Record, View, Write};
    use larkspur_proof::{CertifiedHeader, MemberId, Signature, fixtures::Fixture};
    use larkspur_store::Store;
    use tokio::net::TcpListener;

    use super::*;

    /// It wrote one bundle with its vote, and the other when it stepped in.
    #[tokio::test]
    async fn a_member_whose_log_lacks_a_batch_serves_the_payloads_of_its_block() {
        let (fixture, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
        let (committee, genesis) = (&fixture.committee, ChainState::genesis(&fixture.committee));
        let bundles = [0, 1].map(|sequence| {
            let (cursor, sent) =
                (Cursor { incarnation: 0, sequence }, fixture.transaction(sequence, 9_000));
            Arc::new(Bundle::new(MemberId(0), cursor, &[sent], |_| Signature([0; _])))
        });
        let (round, recovery_nonces, tc, plan) = Default::default();
        let block = Arc::new(Block {
            view: View(1),
            parent: genesis.ballot.block,
            views_ended: 0,
            log_time_ms: 1_000,
            bundles: bundles.iter().map(|it| *it.name()).collect(),
            round,
            recovery_nonces,
            tc,
            plan,
        });
        let mut first = Contents::new(block.clone()).unwrap();
        assert!(first.fill(0, &bundles[0]) && first.fill_manifest(1, bundles[1].manifest()));
        let mut all = first.clone();
        assert!(all.fill(1, &bundles[1]));
        let Store { mut writer, reader, ids, .. } =
            Store::open(dir.path(), committee.clone(), Default::default()).unwrap();
        let bodies = [first.body(block.id()), all.body_beyond(block.id(), &first).unwrap()];
        let records = bodies.map(Record::Body).into();
        writer.commit(&Write { records, safety_state: Default::default() }).unwrap();

        let (log, _) = Log::new(committee.clone(), Box::new(ids), None, Vec::new()).unwrap();
        let state = Arc::new(genesis.after(committee, &block).unwrap());
        let derived = log.deriver(Vec::new()).derive(&all, state, block.lanes()).unwrap();
        let header = derived.batch().header.clone();
        let certificate = fixture.certificate(&header, 0..3);
        let certified = CertifiedHeader { header, voucher: None, certificate };
        let whole =
            derived.with_payloads(&all).0.certify(certified.into()).whole().unwrap().clone();

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let member = AtUrl::new(format!("http://{}", listener.local_addr().unwrap()));
        let router = crate::holders::router(reader, Budget::default());
        tokio::spawn(server::serve(listener, router, Default::default(), std::future::pending()));
        let filled = fill(PartialBatch::bare(&whole), committee, vec![member]).await.unwrap();
        assert_eq!(filled.to_batch(), Some(whole));
    }
}
