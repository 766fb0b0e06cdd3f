//! Proofs of batches that are left only as remnants (X18).

use larkspur_archive::{Chunk, Object, fixtures::Behaviour};
use larkspur_client::{Code, Key};

use crate::{
    archive::{
        TWO_FILES, archive, archiving, grow_large, settle_and_absorb, until_pruned, until_whole,
    },
    settled::{assert_proves, until_shown},
};

#[tokio::test]
async fn a_position_in_a_remnant_is_found_and_proved() {
    let (mut stage, mut chain, store) = archiving().await;
    let (client, _) = stage.serve_settled().await;
    stage.start();
    settle_and_absorb(&stage, grow_large(&mut chain, TWO_FILES)).await;
    let whole = Chunk::of(chain.log.last.height).last();
    while chain.log.last.height < whole {
        chain.add(0..0);
    }
    stage.serve(0..4, &chain);
    until_shown(&client, whole).await;
    until_whole(&stage, whole.0).await;
    until_pruned(&stage).await;

    stage.stop();
    for object in [Object::Batches(Chunk(0)), Object::Headers(Chunk(0))] {
        store.poke(object, None).await;
    }
    archive(&stage).salvage(Chunk(0), chain.batches[20..32].into()).await.unwrap();
    // The ledger still has the chunk, and the scrub would write it again.
    store.behave(Behaviour::ReadOnly);
    stage.start();
    until_shown(&client, whole).await;
    assert_proves(&client, &[21, 22, 28, 32, 33].map(|height| chain.confirmed(height))).await;
    let lost = client.ledger_inclusion(Key::Position(chain.confirmed(20).position())).await;
    assert_eq!(lost.unwrap_err().code(), Some(Code::Pruned));
}
