//! Random histories of commits, and a model of what a store should hold after one.

use std::fs;

use bytes::Bytes;
use larkspur_chain::{Body, Record, Source, Write};
use larkspur_proof::{Digest, Height};
use larkspur_store::{Error, Store};
use proptest::{collection::vec, prelude::*};

use crate::support::*;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// The body of a batch this far past the next.
    Body(usize),
    /// A body for the same height that no batch will use.
    RivalBody(usize),
    Batch,
    Certificate,
}

#[derive(Clone, Debug)]
pub struct Commit {
    reopen_first: bool,
    prune_first: bool,
    steps: Vec<Step>,
    state_bytes: usize,
}

pub fn history() -> impl Strategy<Value = Vec<Commit>> {
    let step = prop_oneof![
        2 => (0..3_usize).prop_map(Step::Body),
        1 => (0..3_usize).prop_map(Step::RivalBody),
        3 => Just(Step::Batch),
        3 => Just(Step::Certificate),
    ];
    let state_bytes = prop_oneof![9 => 1..3_000_usize, 1 => Just(16 << 10)];
    let commit =
        (prop::bool::weighted(0.1), prop::bool::weighted(0.1), vec(step, 0..5), state_bytes);
    let commit = commit.prop_map(|(reopen_first, prune_first, steps, state_bytes)| Commit {
        reopen_first,
        prune_first,
        steps,
        state_bytes,
    });
    vec(commit, 1..20)
}

/// What a store should hold: a prefix of [`CHAIN`], and some bodies.
#[derive(Clone, Default)]
pub struct Model {
    commits: u8,
    pub safety_state: Option<Bytes>,
    pub batches: usize,
    pub certified: usize,
    /// Batches up to here may be pruned.
    pub settled: usize,
    pub bodies: Vec<Body>,
}

impl Model {
    pub fn commit(&mut self, store: &mut Store, steps: &[Step], state_bytes: usize) {
        let records = steps.iter().filter_map(|&step| self.record(store, step)).collect();
        self.commits += 1;
        let safety_state = Bytes::from(vec![self.commits; state_bytes]);
        self.safety_state = Some(safety_state.clone());
        store.writer.commit(&Write { records, safety_state }).unwrap();
    }

    fn record(&mut self, store: &mut Store, step: Step) -> Option<Record> {
        match step {
            Step::Body(ahead) => Some(self.keep(body(CHAIN.get(self.batches + ahead)?).0)),
            Step::RivalBody(ahead) => {
                let (body, _) = body(&CHAIN[(self.batches + ahead).min(CHAIN.len() - 1)]);
                Some(self.keep(Body { key: Digest::ZERO, parts: vec!["rival".into()], ..body }))
            }
            Step::Batch => {
                let batch = CHAIN.get(self.batches)?;
                let (body, source) = body(batch);
                let source = if self.has(&body) { source } else { Source::Inline };
                self.batches += 1;
                claim(store, batch);
                Some(Record::Batch(uncertified(batch), source))
            }
            Step::Certificate => {
                let batch = CHAIN[..self.batches].get(self.certified)?;
                self.certified += 1;
                self.bodies.retain(|kept| kept.height > batch.header().height);
                Some(certificate(batch))
            }
        }
    }

    fn has(&self, body: &Body) -> bool {
        self.bodies.iter().any(|kept| (kept.height, kept.key) == (body.height, body.key))
    }

    fn keep(&mut self, body: Body) -> Record {
        if !self.has(&body) {
            self.bodies.push(body.clone());
        }
        Record::Body(body)
    }

    /// Whether the store holds exactly these records and ids. It reads them all.
    pub fn matches(&self, store: &Store) -> Result<bool, Error> {
        let flat = |bodies: &[Body]| -> Vec<_> {
            bodies.iter().map(|body| (body.height, body.key, body.parts.concat())).collect()
        };
        let expected: Vec<_> =
            CHAIN[self.certified..self.batches].iter().map(uncertified).collect();
        let mut same = store.recovered.certified.as_ref().and_then(|it| it.whole())
            == CHAIN[..self.certified].last()
            && store.recovered.uncertified == Vec::from_iter(expected.into_iter().map(Into::into))
            && flat(&store.recovered.bodies) == flat(&self.bodies);
        for (at, batch) in CHAIN.iter().enumerate() {
            same &= match store.reader.batch(batch.header().height)? {
                Some(found) => at < self.certified && found == *batch,
                None => at >= self.certified || at < self.settled,
            };
            for (id, index) in ids_of(batch) {
                same &= store.ids.get(id)? == (at < self.batches).then_some(index);
            }
        }
        Ok(same)
    }
}

/// A disk at rest, and what it should hold without and with its last commit.
pub struct Played {
    pub disk: Disk,
    pub before: Model,
    pub after: Model,
    /// A safety file as it was before the last commit. The two are the same.
    pub safety_before: Vec<u8>,
    pub end_note_before: Vec<u8>,
}

/// Plays `history`. Its last commit is sure to write a frame.
pub fn play(history: &[Commit]) -> Played {
    let disk = Disk::new();
    let (mut store, mut model) = (disk.open(), Model::default());
    let last = history.last().unwrap();
    for (number, commit) in (1..).zip(history) {
        if commit.reopen_first {
            drop(store);
            store = disk.open();
            assert_eq!(store.recovered.safety_state, model.safety_state);
            assert!(model.matches(&store).unwrap());
        }
        if commit.prune_first {
            model.settled = model.certified;
            store.reader.prune_unproved(Height(model.settled as u64), u64::MAX, u64::MAX);
        }
        if number < history.len() {
            model.commit(&mut store, &commit.steps, commit.state_bytes);
        }
    }
    // The last commit may later be torn, so no pruning may rely on it, as none could in a crash.
    store.reader.prune_unproved(Height(0), 0, 0);
    let before = model.clone();
    let [safety_before, end_note_before] =
        ["safety.0", "log.end"].map(|name| fs::read(disk.file(name)).unwrap());
    model.commit(&mut store, &[&last.steps[..], &[Step::RivalBody(0)]].concat(), last.state_bytes);
    Played { disk, before, after: model, safety_before, end_note_before }
}

/// Two commits of one certified batch each.
pub fn two_commits() -> Played {
    let steps = vec![Step::Batch, Step::Certificate];
    play(&vec![Commit { reopen_first: false, prune_first: false, steps, state_bytes: 40 }; 2])
}
