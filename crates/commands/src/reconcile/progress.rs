//! The file from which an interrupted run resumes. It has only what can no longer change.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow};
use larkspur_proof::Height;
use serde::{Deserialize, Serialize};

use super::report::Finding;
use crate::common::{Advise, Result};

/// One line of the file, after the first, which says what was asked.
#[derive(Serialize, Deserialize)]
pub struct Step {
    pub findings: Vec<Finding>,
    /// If they are a page of the senders' entries, where the next one begins.
    pub next_height: Option<Height>,
}

pub struct Progress {
    path: PathBuf,
    file: File,
}

impl Progress {
    /// Opens the file beside the report, and returns the steps of earlier runs that asked the same `question`.
    pub fn open(report: &Path, question: &str) -> Result<(Self, Vec<Step>)> {
        let path = report.with_added_extension("progress");
        let failed = || format!("cannot use {}", path.display());
        let file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(&path)
            .with_context(failed)?;
        file.try_lock()
            .with_context(failed)
            .advise("wait for the other run, or give --out another file")?;
        let (mut reader, mut line, mut steps) = (BufReader::new(&file), Vec::new(), Vec::new());
        let first = format!("{question}\n");
        reader.read_until(b'\n', &mut line).with_context(failed)?;
        if !first.as_bytes().starts_with(&line) {
            return Err(anyhow!("{} is of a run with other senders or times", path.display()))
                .advise("delete it to begin again, or give --out another file");
        }
        let mut whole_bytes = if line == first.as_bytes() { line.len() } else { 0 };
        // An interruption may have cut the last line short.
        loop {
            line.clear();
            reader.read_until(b'\n', &mut line).with_context(failed)?;
            let step = line.strip_suffix(b"\n").and_then(|it| serde_json::from_slice(it).ok());
            let Some(step) = step else { break };
            steps.push(step);
            whole_bytes += line.len();
        }
        file.set_len(whole_bytes as u64).with_context(failed)?;
        if whole_bytes == 0 {
            (&file).write_all(first.as_bytes()).with_context(failed)?;
        }
        Ok((Self { path, file }, steps))
    }

    /// It does not sync, as a lost step is only taken again.
    pub fn add(&mut self, step: &Step) -> Result {
        let mut line = serde_json::to_vec(step)?;
        line.push(b'\n');
        Ok(self
            .file
            .write_all(&line)
            .with_context(|| format!("cannot write {}", self.path.display()))?)
    }

    pub fn remove(self) -> Result {
        Ok(fs::remove_file(&self.path)
            .with_context(|| format!("cannot delete {}", self.path.display()))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_cut_anywhere_gives_its_whole_steps_and_takes_more() {
        let dir = tempfile::tempdir().unwrap();
        let (report, path) = (dir.path().join("day.csv"), dir.path().join("day.csv.progress"));
        let step = |height| Step { findings: Vec::new(), next_height: Some(Height(height)) };
        let (mut progress, _) = Progress::open(&report, "a day").unwrap();
        [1, 2].iter().for_each(|&height| progress.add(&step(height)).unwrap());
        drop(progress);
        let whole = fs::read(&path).unwrap();
        for length in 0..=whole.len() {
            fs::write(&path, &whole[..length]).unwrap();
            Progress::open(&report, "a day").unwrap().0.add(&step(9)).unwrap();
            let (_, steps) = Progress::open(&report, "a day").unwrap();
            let lines = whole[..length].iter().filter(|&&it| it == b'\n').count() as u64;
            let expected = (1..lines).chain([9]).map(|it| Some(Height(it)));
            assert!(steps.iter().map(|it| it.next_height).eq(expected));
        }
        assert!(Progress::open(&report, "another day").is_err());
    }
}
