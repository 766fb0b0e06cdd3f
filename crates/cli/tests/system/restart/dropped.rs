//! What a restart drops is never passed over in silence, by operators' commands or by holders'.

use std::{collections::BTreeSet, fs, path::PathBuf};

use larkspur_chain::PartialBatch;
use larkspur_harness::{Topology, cluster::Options, faults::Action};
use larkspur_proof::{Preconfirmation, codec::Codec, restart::RestartPlan};

use super::{
    drill::{Drill, REFUSED},
    seen::{lose_every_disk, present, start_and_cut},
};
use crate::damage::{flip, harm, logs};

const VIOLATION: i32 = 6;

#[tokio::test(flavor = "multi_thread")]
async fn holders_learn_what_is_dropped_before_the_new_members_start() {
    let mut drill = start_and_cut(Drill::options(4)).await;
    let (first, kept) = (drill.unnoted_payment().await, drill.unnoted_payment().await);
    // The last is far above the closing header, so no round rules it out by its height or time.
    let mut last = drill.unnoted_payment().await;
    while last.header().height < kept.header().height.plus(5) {
        last = drill.unnoted_payment().await;
    }
    drill.save("held", &[first, kept.clone(), last]);
    lose_every_disk(&mut drill).await;
    drill.announce().await;
    present(&drill, "kept", &[kept]).await;
    drill.until_the_window_has_ended().await;
    for member in 0..3 {
        drill.ok(&drill.sign(member, "--lost --abandon")).await;
    }
    drill.ok(&drill.submit()).await;

    assert_eq!(drill.run("status held/2.lkpc").await.0, VIOLATION);
    for (command, proof) in [("settle", "held/1.lksp"), ("receipt", "held/1.receipt.json")] {
        let (code, said) = drill.run(&format!("{command} held")).await;
        assert_eq!(code, VIOLATION, "{said:?}");
        let listed = said.iter().find_map(|it| it["contradicted"].as_array()).unwrap();
        let files = Vec::from_iter(listed.iter().map(|it| it["file"].as_str().unwrap()));
        assert_eq!(files, ["held/0.lkpc", "held/2.lkpc"]);
        assert!(drill.dir.join(proof).exists(), "{proof}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn confirmations_after_a_damaged_block_are_in_the_plan_or_it_is_refused() {
    let topology = Topology::named("continent").unwrap();
    let mut drill = start_and_cut(Options { topology, ..Drill::options(4) }).await;
    // Loads that begin at different times leave few blocks empty.
    let mut loads = Vec::new();
    for _ in 0..12 {
        loads.push(drill.load());
        drill.unnoted_payment().await;
    }
    drill.hit(Action::Kill, 0..4).await;
    let mut held = Vec::new();
    for load in loads {
        held.extend(load.stop().await);
    }
    let heights = BTreeSet::from_iter(held.iter().map(|it| it.header().height));
    let hole = *heights.iter().nth_back(1).unwrap();
    let damaged = held.iter().find(|it| it.header().height == hole).unwrap();
    let bytes = damaged.transaction.as_ref().unwrap().bytes();
    let has_it = |log: &PathBuf| fs::read(log).unwrap().windows(bytes.len()).any(|it| it == bytes);
    for data in (0..4).map(|it| drill.data(it)).filter(|it| logs(it).iter().any(has_it)) {
        harm(&data, bytes, flip);
    }

    drill.cut_from_ledger(false);
    drill.make_new_members().await;
    drill.gather().await;
    drill.write_plan("--gathered 0.lkrb 1.lkrb 2.lkrb 3.lkrb").await;
    let plan = RestartPlan::from_bytes(fs::read(drill.dir.join("restart.lkrp")).unwrap()).unwrap();
    let batches = plan.survivors.into_iter().map(|it| PartialBatch::from_bytes(it).unwrap());
    let headers = Vec::from_iter(batches.map(|it| it.header().clone()));
    let is_dropped =
        |it: &Preconfirmation| it.header().height > hole && !headers.contains(it.header());
    let mut refusals = 0;
    for member in 0..4 {
        refusals += usize::from(drill.run(&drill.approve(member)).await.0 == REFUSED);
        drill.ok(&format!("{} --drop-confirmations", drill.approve(member))).await;
    }
    let dropped = held.iter().filter(|it| is_dropped(it)).count();
    eprintln!("the plan drops {dropped} later confirmations, and {refusals} members refuse it");
    assert!(refusals > 0 || dropped == 0, "all approve of dropping them");
}
