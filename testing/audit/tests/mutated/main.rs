//! Every check fails when a real run is mutated to break it.
//!
//! AUDIT_RUN names the directory of a run whose ledger is still up: see test.sh.

mod mutations;
mod settlement;

use std::{collections::BTreeSet, env, fs, path::PathBuf, time::Duration};

use anyhow::Result;
use audit::{
    check::{Certificates, Check, Checker, Report, Survey, faults::Faults, fetch},
    format::Committee,
    record::{self, Event},
};
use bytes::Bytes;
use rayon::prelude::*;

/// The checks that `--ignore-speed` leaves out.
const TIMED: [Check; 3] = [Check::P3Fast, Check::KeepsConfirming, Check::SettlesInTime];

/// All that the checker reads.
#[derive(Clone)]
struct Run {
    events: Vec<Event>,
    inboxes: Vec<Bytes>,
    batches: Vec<Bytes>,
    schedule: String,
    /// The event logs of all hosts.
    hosts: String,
    archive: Option<PathBuf>,
    /// Changes an object of the archive, given its name.
    tamper: fn(&str, &mut Vec<u8>),
}

impl Run {
    async fn load(dir: PathBuf, committee: &Committee) -> Result<Self> {
        let record = dir.join("record");
        let read = |name| fs::read_to_string(dir.join(name));
        let schedule = read("faults.csv")?;
        let hosts = read("events")?;
        let faults = Faults::parse(&schedule, &hosts, committee)?;
        let survey = Survey::take(committee, record::read(&record)?)?.await_slots(&faults);
        let (inboxes, height) = fetch::rounds(committee, &survey, Duration::from_secs(60)).await?;
        let mut batches = Vec::new();
        fetch::batches(committee, height, |batch| batches.push(batch)).await?;
        let events = record::read(&record)?.collect::<Result<_>>()?;
        let archive = Some(dir.join("archive")).filter(|it| it.exists());
        Ok(Self { events, inboxes, batches, schedule, hosts, archive, tamper: |_, _| () })
    }

    fn check(
        self,
        committee: &Committee,
        certificates: &mut Certificates,
        judge_speed: bool,
    ) -> Result<Report> {
        let faults = Faults::parse(&self.schedule, &self.hosts, committee)?;
        let survey = Survey::take(committee, self.events.iter().cloned().map(Ok))?;
        let mut checker = Checker::new(committee, &faults, certificates, survey);
        self.inboxes.iter().for_each(|inbox| checker.round(inbox));
        self.batches.iter().for_each(|batch| checker.batch(batch));
        if let Some(directory) = &self.archive {
            checker.archive(|name| {
                let mut object = fs::read(directory.join(name))?;
                (self.tamper)(name, &mut object);
                Ok(object)
            });
        }
        self.events.into_iter().try_for_each(|event| checker.event(event))?;
        Ok(checker.finish(judge_speed))
    }
}

#[tokio::test]
async fn each_mutation_is_caught_by_the_checks_that_it_aims_at() -> Result<()> {
    let anywhere = [mutations::ALL, settlement::ANYWHERE].concat();
    let all = [&anywhere, settlement::WITH_AN_ARCHIVE, settlement::ON_ETHEREUM].concat();
    let aimed_at: BTreeSet<_> = all.iter().flat_map(|(_, checks, _)| *checks).collect();
    assert_eq!(aimed_at, Check::ALL.iter().collect());
    assert_caught(&anywhere).await
}

#[tokio::test]
async fn early_rounds_excuse_no_mutation() -> Result<()> {
    assert_caught(mutations::AMONG_EARLY_ROUNDS).await
}

#[tokio::test]
async fn changes_of_committee_excuse_no_mutation() -> Result<()> {
    assert_caught(mutations::ACROSS_EPOCHS).await
}

#[tokio::test]
async fn an_archive_excuses_no_mutation() -> Result<()> {
    assert_caught(&[settlement::ANYWHERE, settlement::WITH_AN_ARCHIVE].concat()).await
}

#[tokio::test]
async fn ethereum_excuses_no_mutation() -> Result<()> {
    assert_caught(settlement::ON_ETHEREUM).await
}

async fn assert_caught(mutations: &[mutations::Mutation]) -> Result<()> {
    let dir = PathBuf::from(env::var("AUDIT_RUN")?);
    let committee = Committee::from_json(&fs::read_to_string(dir.join("committee.json"))?)?;
    let proofs = dir.join("epochs.lkcp");
    let committee = if proofs.exists() { committee.learn(&fs::read(proofs)?)? } else { committee };
    let honest = Run::load(dir, &committee).await?;
    let mut certificates = Certificates::default();
    let violations =
        |report: &Report, check| report.checks.get(check).map_or(0, |it| it.violations);
    // Speed is judged only where it is aimed at: the machine may have been busy.
    let before = honest.clone().check(&committee, &mut certificates, false)?;

    let missed = mutations.par_iter().flat_map_iter(|&(name, checks, mutate)| {
        let mut run = honest.clone();
        mutate(&mut run);
        let judge_speed = checks.iter().any(|check| TIMED.contains(check));
        let after = run.check(&committee, &mut certificates.clone(), judge_speed).expect(name);
        let before = &before;
        let unmoved =
            checks.iter().filter(move |it| violations(&after, it) <= violations(before, it));
        unmoved.map(move |check| format!("{name}: {check:?}"))
    });
    let missed: Vec<_> = missed.collect();
    assert!(missed.is_empty(), "not caught: {missed:#?}");
    Ok(())
}
