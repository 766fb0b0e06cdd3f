//! What people write or pass around: settings, names, and the files of a benchmark.

use std::{fmt::Display, io::Write, path::Path, str::FromStr};

use larkspur_harness::{
    faults,
    history::{self, Ended, Outcome, Record, Run},
    load::{Kind, Share, Trace},
};
use larkspur_member::{Config, Keys};
use larkspur_proof::{Committee, Digest, Height, Position, TxId, codec::Codec};
use tempfile::NamedTempFile;

use crate::{
    Target,
    sample::{SAMPLE, committee},
};

fn file_of(input: &[u8]) -> NamedTempFile {
    let mut file = NamedTempFile::new().expect("there is a temporary directory");
    file.write_all(input).expect("it has room");
    file
}

/// What `write` puts in a new file.
fn written(write: impl FnOnce(&Path)) -> Vec<u8> {
    let dir = tempfile::tempdir().expect("there is a temporary directory");
    let path = dir.path().join("file");
    write(&path);
    std::fs::read(path).expect("it was just written")
}

pub const COMMITTEE_FILE: Target = Target {
    name: "committee_file",
    seeds: || vec![serde_json::to_vec(committee().file()).expect("it is valid JSON")],
    run: |input| {
        let Ok(read) = Committee::from_json(&String::from_utf8_lossy(input)) else { return false };
        assert!(2 * read.quorum() > read.size() + read.max_faulty());
        let json = serde_json::to_string(read.file()).expect("it is valid JSON");
        assert_eq!(Committee::from_json(&json).map(|it| it.fingerprint()), Ok(read.fingerprint()));
        true
    },
};

fn reads_back<T: FromStr + Display + PartialEq>(text: &str) -> bool {
    let Ok(value) = text.parse::<T>() else { return false };
    assert!(value.to_string().parse().is_ok_and(|again: T| again == value), "{value}");
    true
}

pub const NAMES: Target = Target {
    name: "names",
    seeds: || {
        let proof = SAMPLE.forced_proof();
        let names: [&dyn Display; 3] = [&proof.id, &proof.position(), &proof.path.0[0]];
        names.map(|name| name.to_string().into()).into()
    },
    run: |input| {
        let text = String::from_utf8_lossy(input);
        reads_back::<TxId>(&text) | reads_back::<Position>(&text) | reads_back::<Digest>(&text)
    },
};

/// A member's configuration, its key file, and the ledger's.
pub const SETTINGS: Target = Target {
    name: "settings",
    seeds: || {
        let address = ([127, 0, 0, 1], 7100).into();
        vec![
            Config::new(address, address, address).to_toml().expect("it is valid TOML").into(),
            written(|path| Keys::generate().save(path).expect("it is new")),
            written(|path| _ = larkspur_ledger::generate_key(path).expect("it is new")),
        ]
    },
    run: |input| {
        let file = file_of(input);
        Config::load(file.path()).is_ok()
            | Keys::load(file.path()).map(|keys| keys.member_in(committee())).is_ok()
            | larkspur_ledger::load_key(file.path()).is_ok()
    },
};

pub const TRACE: Target = Target {
    name: "trace",
    seeds: || {
        let rows = "at_us,account,payload_bytes,kind,ref\n0,7,100,submit,\n5,8,64,bad_signature\n\
                    9,,,resubmit,0\n9,,,forced_resubmit,2\n13,1,1,forced,\n14,2,9,oversized,\n";
        vec![rows.into()]
    },
    run: |input| Trace::open(file_of(input).path()).is_ok(),
};

pub const FAULTS: Target = Target {
    name: "faults",
    seeds: || {
        let rows = "at_ms,action,target,arg\n5,kill,leader,power_loss\n6,partition,0 3\n7,heal\n\
                    8,restart,all\n9,ledger_stall\n";
        vec![rows.into()]
    },
    run: |input| {
        let read = |input: &[u8]| faults::read(file_of(input).path(), committee().size()).ok();
        let Some(schedule) = read(input) else { return false };
        let text: String = schedule.iter().map(|fault| format!("{fault}\n")).collect();
        assert_eq!(read(text.as_bytes()), Some(schedule));
        true
    },
};

fn history_records() -> Vec<Record> {
    let run =
        Run { fingerprint: committee().fingerprint(), start_unix_us: 1, duration_us: 9, seed: 1 };
    let outcomes = [
        Outcome::Confirmed { height: Height(1), entry: 0 },
        Outcome::Refused("overloaded".into()),
        Outcome::Unknown(None),
        Outcome::Accepted(SAMPLE.receipt().to_bytes().into()),
    ];
    let row = |(number, outcome)| {
        let (kind, id) = (Kind::Submit, SAMPLE.transactions[0].id().into());
        Record::Row(Ended {
            number,
            kind,
            origin: kind,
            id,
            due_us: 1,
            late_us: 2,
            wait_us: 3,
            outcome,
        })
    };
    let mut records = vec![
        Record::Start { run, shares: vec![Share::all_of(0)] },
        Record::Certificate(SAMPLE.batches[0].certified.to_bytes().into()),
    ];
    records.extend((0..).zip(outcomes).map(row));
    records.push(Record::End { rows: 4, max_preconfirmation_bytes: 500 });
    records
}

pub const HISTORY: Target = Target {
    name: "history",
    seeds: || {
        vec![written(|path| {
            let mut writer = history::Writer::create(path).expect("it is new");
            history_records().iter().for_each(|record| writer.write(record).expect("it has room"));
        })]
    },
    run: |input| history::read(file_of(input).path(), |_| Ok(())).is_ok(),
};
