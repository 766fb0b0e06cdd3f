//! The files that users name: reading them, and writing without destroying anything.

use std::{
    cell::Cell,
    fs, io, iter,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow};
use larkspur_proof::{Preconfirmation, Transaction, TxId, codec::Codec};
use larkspur_store::small_file::{self, Writing};

use crate::common::{Advise, Result};

const MAX_TEXT_MIB: u64 = 64;

/// Where a command writes its result.
#[derive(clap::Args)]
pub struct OutArgs {
    /// Write the proof to this file, which must not exist
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Replace the file if it exists
    // Lets a command reuse a name; there is no gain to measure. Off because the old file may be the
    // only proof of a payment. Use it for files that you no longer need (journal 147).
    #[arg(long)]
    overwrite: bool,
    /// A command that waits replaces its own first proof with a stronger one.
    #[arg(skip)]
    has_written: Cell<bool>,
}

impl OutArgs {
    /// Whether `--out` was given.
    pub fn is_given(&self) -> bool {
        self.out.is_some()
    }

    /// Uses `path` if `--out` was not given.
    pub fn or(self, path: &str) -> Self {
        Self { out: self.out.or(Some(path.into())), ..self }
    }

    /// Replaces `path` if `--out` was not given.
    pub fn or_replacing(self, path: PathBuf) -> Self {
        if self.is_given() { self } else { Self { out: Some(path), overwrite: true, ..self } }
    }

    /// Fails if the file could not be written. Call it before anything is sent.
    pub fn check(&self) -> Result {
        let Some(path) = &self.out else { return Ok(()) };
        let (name, folder) = (path.display(), path.parent().filter(|it| *it != Path::new("")));
        if path.is_dir() {
            Err(anyhow!("{name} is a directory")).advise("give --out the name of a file")
        } else if folder.is_some_and(|folder| !folder.is_dir()) {
            Err(anyhow!("the directory of {name} does not exist"))
                .advise("create it, or give --out another file")
        } else if !self.overwrite && path.symlink_metadata().is_ok() {
            Err(anyhow!("{name} already exists"))
                .advise("give --out another file, or pass --overwrite to replace this one")
        } else {
            Ok(())
        }
    }

    /// Writes to `--out`, or else to a file named after the transaction, and says where.
    pub fn write(&self, id: Option<&TxId>, extension: &str, bytes: &[u8]) -> Result<PathBuf> {
        let Some(path) = &self.out else {
            return Ok(write_named(
                Path::new(""),
                id.context("no file was named")?,
                extension,
                bytes,
            )?);
        };
        let may_replace = self.has_written.replace(true) || self.overwrite;
        small_file::write(path, bytes, Writing { may_replace, ..Writing::NEW })
            .with_context(|| format!("cannot write {}", path.display()))
            .advise("give --out a new file in a directory that you can write to")?;
        Ok(path.clone())
    }

    /// Writes to `--out`, or else to `default`, unless an earlier run has left these very bytes there,
    /// or others that are as good.
    pub fn write_once(
        self,
        default: &str,
        bytes: &[u8],
        is_as_good: impl Fn(&[u8]) -> bool,
    ) -> Result<PathBuf> {
        let (args, mib) = (self.or(default), (bytes.len() >> 20) as u64);
        let is_there = |path: &PathBuf| {
            small_file::read_at_most(path, mib + 1).is_ok_and(|it| it == bytes || is_as_good(&it))
        };
        match args.out.clone().filter(|path| path.is_file() && is_there(path)) {
            Some(path) => Ok(path),
            None => args.check().and_then(|()| args.write(None, "", bytes)),
        }
    }

    /// Saves a transaction under its own name, beside `--out` or else in the current directory.
    pub fn save_transaction(&self, transaction: &Transaction) -> Result<PathBuf> {
        // Not beside a device, such as /dev/stdout.
        let out =
            self.out.as_ref().filter(|it| it.symlink_metadata().ok().is_none_or(|it| it.is_file()));
        let folder = out.and_then(|out| out.parent()).unwrap_or(Path::new(""));
        write_named(folder, transaction.id(), "lktx", transaction.bytes())
            .advise("nothing was sent: give --out a file in a directory that you can write to")
    }
}

/// It takes the next free number rather than replace other bytes, which may be a stronger proof, or
/// the only evidence of a fork.
fn write_named(folder: &Path, id: &TxId, extension: &str, bytes: &[u8]) -> anyhow::Result<PathBuf> {
    let stem = format!("{:.12}", id.hash().to_string());
    let stems = iter::once(stem.clone()).chain((2..).map(|number| format!("{stem}-{number}")));
    let path = (stems.map(|stem| folder.join(format!("{stem}.{extension}"))))
        .find(|path| !path.is_file() || read(path).is_ok_and(|old| old == bytes))
        .expect("the numbers never end");
    small_file::write(&path, bytes, Writing::REPLACING)
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}

/// Reads a file that the user has named.
pub fn read(path: &Path) -> Result<Vec<u8>> {
    small_file::read(path)
        .with_context(|| format!("cannot read {}", path.display()))
        .advise("check that the path names a file that you can read")
}

/// Call it before sending anything that only this file could send again, or ask about.
pub fn sync(path: &Path) -> Result {
    (small_file::sync(path).with_context(|| format!("cannot sync {}", path.display())))
        .advise("nothing was sent. Copy the file to a working disk, and use that copy")
}

/// The files that are named, and those with one of these extensions in the directories that are.
pub fn list(paths: Vec<PathBuf>, extensions: &[&str]) -> Result<Vec<PathBuf>> {
    let (directories, mut files): (Vec<_>, Vec<_>) = paths.into_iter().partition(|it| it.is_dir());
    for directory in directories {
        let unreadable = || format!("cannot read {}", directory.display());
        for entry in fs::read_dir(&directory).with_context(unreadable)? {
            let path = entry.with_context(unreadable)?.path();
            if path.extension().is_some_and(|it| extensions.iter().any(|wanted| it == *wanted)) {
                files.push(path);
            }
        }
    }
    if files.is_empty() {
        return Err(anyhow!("there is no .{} file there", extensions[0]))
            .advise("check the directory's name");
    }
    files.sort();
    files.dedup();
    Ok(files)
}

/// The lines of a text file that are not empty, each with its number, counted from 1.
pub fn read_lines(path: &Path) -> Result<Vec<(usize, String)>> {
    let text = (small_file::read_at_most(path, MAX_TEXT_MIB).and_then(small_file::unmarked))
        .and_then(|bytes| io::read_to_string(bytes.as_slice()))
        .with_context(|| format!("cannot read {}", path.display()))
        .advise("give a text file in UTF-8")?;
    let lines = (1..).zip(text.lines()).filter(|(_, line)| !line.is_empty());
    if let Some((number, _)) = lines.clone().find(|(_, line)| line.contains(['\r', '\0'])) {
        return Err(anyhow!("line {number} of {} has a carriage return or a NUL", path.display()))
            .advise("save it as UTF-8, with LF or CRLF at the end of each line");
    }
    Ok(lines.map(|(number, line)| (number, line.into())).collect())
}

/// The signed transaction in its own file, or in a pre-confirmation that is of that transaction.
pub fn transaction_in(bytes: &[u8]) -> Option<Transaction> {
    let held = Preconfirmation::from_bytes(bytes.to_vec()).ok();
    let inside = held.and_then(|held| held.transaction.filter(|it| *it.id() == held.id));
    inside.or_else(|| Transaction::from_bytes(bytes.to_vec()).ok())
}

/// The kind of proof that `bytes` begin as.
pub(super) fn proof_kind(bytes: &[u8]) -> Option<&'static str> {
    Some(match bytes.first_chunk()? {
        b"LKPC" => "a pre-confirmation",
        b"LKFR" => "a forced receipt",
        b"LKFP" => "a forced proof",
        b"LKSP" => "a settlement proof",
        b"LKAP" => "an absence proof",
        b"LKEV" => "evidence",
        b"LKCP" => "a file of closing proofs",
        _ => return None,
    })
}

/// What a file appears to be, for telling a user that it is the wrong one.
pub fn kind_of(bytes: &[u8]) -> &'static str {
    match proof_kind(bytes) {
        Some(kind) => kind,
        _ if transaction_in(bytes).is_some() => "a signed transaction",
        // The base64 of "LK" and the top bits of a capital letter.
        _ if bytes.starts_with(b"TEt") => "a proof in base64, which must be decoded first",
        _ if is_empty(bytes) => "empty",
        _ if str::from_utf8(bytes).is_ok() => "text",
        _ => "in no format of Larkspur's",
    }
}

/// Whether this is nothing, or what `echo` makes of nothing.
pub fn is_empty(bytes: &[u8]) -> bool {
    matches!(bytes, b"" | b"\n" | b"\r\n")
}
