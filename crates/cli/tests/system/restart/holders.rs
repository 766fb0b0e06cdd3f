//! Every call and command tells a kept pre-confirmation from a dropped one (Z9).

use larkspur_client::{Error, OldProof};
use larkspur_proof::CertificateKind;

use super::{
    drill::Drill,
    seen::{lose_every_disk, present, start_and_cut},
};
use crate::stage::within;

const VIOLATION: i32 = 6;

#[tokio::test(flavor = "multi_thread")]
async fn holders_agree_on_what_was_kept_although_the_closing_header_rules_their_files_out() {
    let mut drill = start_and_cut(Drill::options(4)).await;
    // The bridge needs fewer batches than these payments take, so the later headers are above its end.
    for _ in 0..20 {
        drill.unnoted_payment().await;
    }
    let (kept, upgraded, dropped) = (
        drill.unnoted_payment().await,
        drill.unnoted_payment().await,
        drill.unnoted_payment().await,
    );
    lose_every_disk(&mut drill).await;
    let withdrawal = drill.force_withdrawal().await;
    // Only an early one has anything to wait for, and so to present.
    let (client, waited) = (drill.stage.client.clone(), upgraded.clone());
    let upgrading = tokio::spawn(async move { client.upgrade(&waited).await });
    drill.announce().await;
    present(&drill, "kept", std::slice::from_ref(&kept)).await;
    drill.save("dropped", std::slice::from_ref(&dropped));
    drill.carry_out(&[0, 1, 2], &[]).await;
    drill.finish(std::slice::from_ref(&kept), &withdrawal).await;
    let result = within("the upgrade ends", upgrading).await.unwrap().unwrap();
    assert_eq!((result.position(), result.kind()), (upgraded.position(), CertificateKind::Final));

    // A client of a later epoch's file has always learnt the closing proofs before it verifies.
    let client = drill.stage.cluster.client().unwrap();
    client.refresh_committees().await.unwrap();
    assert!(client.verify(kept.clone()).await.is_err());
    let bridged = client.upgrade(&kept).await.unwrap();
    assert_eq!(
        client.verify(bridged).await.map(|it| (it.id, it.position())),
        Ok((kept.id, kept.position()))
    );
    assert!(matches!(client.upgrade(&dropped).await, Err(Error::Contradiction(_))));
    let proofs = client.reanchor(&[OldProof::from(&kept), OldProof::from(&dropped)]).await.unwrap();
    assert_eq!(
        Vec::from_iter(proofs.iter().map(|it| Some(it.as_ref()?.position()))),
        [Some(kept.position()), None]
    );

    drill.ok("epoch fetch --out closed.lkcp").await;
    for (command, more) in [
        ("status", ""),
        ("fate", "--wait"),
        ("receipt", "--out receipt.json"),
        ("upgrade", "--out final.lkpc"),
    ] {
        let run = async |file| {
            drill.run(&format!("{command} {file}/0.lkpc {more} --closing-proofs closed.lkcp")).await
        };
        let (of_dropped, of_kept) = (run("dropped").await, run("kept").await);
        assert_eq!(
            (of_kept.0, of_dropped.0),
            (0, VIOLATION),
            "{command}: {of_kept:?} {of_dropped:?}"
        );
    }
}
