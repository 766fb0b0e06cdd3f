//! What Ethereum's finality adds to a round. The times are the chain's, whose clock the tests hasten.

use std::{num::NonZero, time::Duration};

use larkspur_client::EthereumNode;
use larkspur_proof::RoundHeader;
use larkspur_provider::Faults;
use serde_json::json;

use super::{bare::Bare, node::quantity, providers::living};
use crate::stage::within;

const ROUND_SECONDS: NonZero<u32> = NonZero::new(720).unwrap();
/// Two epochs of 32 slots. No block is final sooner.
const FINALITY_SECONDS: u64 = 768;

/// A block's number and time.
async fn block(bare: &Bare, tag: &str) -> (u64, u64) {
    let block = bare.chain.call("eth_getBlockByNumber", json!([tag, false])).await.unwrap();
    (quantity(&block["number"]), quantity(&block["timestamp"]))
}

/// Lets the chain's time fly until `work` is done. Gives the newest round that Ethereum would have
/// finalized two rounds after this call.
async fn final_after_two_rounds(
    bare: &Bare,
    work: impl Future<Output = ()>,
) -> Option<RoundHeader> {
    let (_, began_seconds) = block(bare, "latest").await;
    let hasten = async {
        loop {
            bare.chain.call("evm_increaseTime", json!([30])).await.unwrap();
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! { () = hasten => {}, () = work => {} }
    let due_seconds = began_seconds + 2 * u64::from(ROUND_SECONDS.get());
    let (mut number, mut seconds) = block(bare, "latest").await;
    while seconds + FINALITY_SECONDS > due_seconds {
        (number, seconds) = block(bare, &format!("{:#x}", number - 1)).await;
    }
    let (_provider, node) =
        bare.through(Faults { finalized_block: Some(number), ..Faults::default() }).await;
    node.newest().await.unwrap()
}

#[tokio::test]
#[should_panic(expected = "its round is not final after two rounds")]
async fn known_issue_on_ethereum_a_forced_proof_takes_more_than_two_rounds() {
    let bare @ Bare { node, .. } = &Bare::with_rounds_of(ROUND_SECONDS).await;
    let slot = within("it has a slot", node.force(living(bare, 200_000))).await.unwrap();
    let close = async { within("its round closes", node.close(slot.round)).await.unwrap() };
    let newest = final_after_two_rounds(bare, close).await;
    assert!(
        newest.is_some_and(|it| it.round >= slot.round),
        "its round is not final after two rounds"
    );
}

#[tokio::test]
#[should_panic(expected = "it has not settled after two rounds")]
async fn known_issue_on_ethereum_settlement_takes_more_than_two_rounds() {
    let bare = &Bare::with_rounds_of(ROUND_SECONDS).await;
    let mut log = bare.first.log();
    let batch = log.append(1, Vec::new());
    let newest = final_after_two_rounds(bare, bare.post([batch], log.history.root())).await;
    assert!(
        newest.is_some_and(|it| it.settled_height.0 == 1),
        "it has not settled after two rounds"
    );
}
