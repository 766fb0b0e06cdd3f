//! A merchant's own list: files of ids, and saved transactions and proofs.

use std::{
    collections::HashMap,
    fs,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail};
use larkspur_client::{Client, Order};
use larkspur_proof::{Position, Transaction, TxId, codec::Codec};
use larkspur_store::small_file;
use rayon::prelude::*;

use crate::{
    common::{Advise, Output, Result},
    submit::lines::{MAX_SAVED_MIB, SAVED as LINES},
    user::{self, Held},
};

/// The files of a directory that are read, with that of `submit --lines`. Any other that is named is a list of ids.
const SAVED: [&str; 6] = ["lktx", "lkpc", "lksp", "lkfr", "lkfp", "lkor"];
/// About ten million ids.
const MAX_LIST_MIB: u64 = 1_024;
const ID_DIGITS: usize = 2 * size_of::<TxId>();
/// A longer run of hexadecimal digits is no key or hash, and so is meant to be an id.
const HASH_DIGITS: usize = 64;

/// One transaction of the list, however often it is named.
pub struct Listed {
    pub held: Held,
    /// Each file, or file and line, that names it.
    pub places: Vec<String>,
    /// Its saved proofs, each with the position that it claims. They are not verified.
    pub proofs: Vec<(PathBuf, Position)>,
    /// The order that it is an attempt of.
    pub order: Option<Order>,
}

/// In the order in which the transactions are first named.
#[derive(Default)]
pub struct List {
    pub items: Vec<Listed>,
    /// Each with its file. They become items once it is known which attempt to report.
    pub orders: Vec<(Order, String)>,
    /// How many lines of the files of ids have none.
    pub lines_without_id: usize,
    numbers: HashMap<TxId, usize>,
}

impl List {
    pub async fn read(paths: &[PathBuf], client: &Client, output: Output) -> Result<Self> {
        let mut list = Self::default();
        for path in paths {
            if path.is_dir() {
                for file in saved_in(path)? {
                    list.add_saved(&file, client).await?;
                }
            } else if is_saved(path) {
                list.add_saved(path, client).await?;
            } else {
                list.add_ids(path, output)?;
            }
        }
        Ok(list)
    }

    pub fn has(&self, id: &TxId) -> bool {
        self.numbers.contains_key(id)
    }

    pub fn has_proof_of(&self, id: &TxId) -> bool {
        self.numbers.get(id).is_some_and(|&it| !self.items[it].proofs.is_empty())
    }

    pub fn add(&mut self, held: Held, place: String) -> &mut Listed {
        let number = *self.numbers.entry(held.id()).or_insert(self.items.len());
        if number == self.items.len() {
            self.items.push(Listed { held, places: Vec::new(), proofs: Vec::new(), order: None });
        } else if matches!(held, Held::Transaction(_)) {
            self.items[number].held = held;
        }
        self.items[number].places.push(place);
        &mut self.items[number]
    }

    async fn add_saved(&mut self, path: &Path, client: &Client) -> Result {
        if path.ends_with(LINES) {
            return self.add_lines(path, client);
        }
        if path.extension().is_some_and(|it| it == "lkor") {
            let order =
                Order::from_bytes(user::read(path)?).map_err(|it| user::invalid(path, &it))?;
            if order.network != client.committee().network() {
                return Err(anyhow!("{} is an order for another network", path.display()))
                    .advise("pass --committee with that network's file");
            }
            self.orders.push((order, path.display().to_string()));
            return Ok(());
        }
        let bytes = user::read_unwrapped(path)?;
        let has_transaction = user::transaction_in(&bytes).is_some();
        let (held, proof) = match user::decode_proof(path, bytes) {
            proof if has_transaction => (Held::read(path, client).await?, proof.ok()),
            proof => proof.map(|proof| (Held::Id(*proof.id()), Some(proof)))?,
        };
        let listed = self.add(held, path.display().to_string());
        listed.proofs.extend(proof.map(|it| (path.to_owned(), it.position())));
        Ok(())
    }

    /// After a kill, this file is the only record of the lines that `submit --lines` has sent.
    fn add_lines(&mut self, path: &Path, client: &Client) -> Result {
        let (name, invalid) = (path.display(), |error| user::invalid(path, &error));
        let bytes = small_file::read_at_most(path, MAX_SAVED_MIB);
        let bytes = bytes.with_context(|| format!("cannot read {name}"))?;
        let mut signed = Vec::<Transaction>::from_bytes(bytes).map_err(invalid)?;
        signed.retain(|it| !self.has_proof_of(it.id()));
        // A damaged one would have another id, which could be proved dead.
        signed
            .par_iter()
            .try_for_each(|it| it.verify_signed(client.committee()))
            .map_err(invalid)?;
        signed.into_iter().for_each(|it| _ = self.add(Held::Transaction(it), name.to_string()));
        Ok(())
    }

    fn add_ids(&mut self, path: &Path, output: Output) -> Result {
        let name = path.display();
        let text = small_file::read_at_most(path, MAX_LIST_MIB).and_then(small_file::unmarked);
        let text = text.with_context(|| format!("cannot read {name}"))?;
        let Ids { found, lines_without } = ids_in(&String::from_utf8_lossy(&text))
            .with_context(|| format!("cannot use {name}"))
            .advise("give text or CSV in which each id has 80 hexadecimal digits")?;
        if let Some(first) = lines_without.first() {
            let count = lines_without.len();
            output.progress(format_args!(
                "{name} has {count} lines with no id, such as line {first}"
            ));
        }
        self.lines_without_id += lines_without.len();
        for (line, id) in found {
            self.add(Held::Id(id), format!("{name}:{line}"));
        }
        Ok(())
    }
}

fn is_saved(path: &Path) -> bool {
    // That of `submit --lines` begins with a count of under 2^24, and a list that has its name does not.
    let is_binary = || {
        fs::File::open(path).is_ok_and(|mut it| {
            let mut first = [1];
            it.read_exact(&mut first).is_ok() && first == [0]
        })
    };
    path.extension().is_some_and(|found| SAVED.iter().any(|it| found == *it))
        || (path.ends_with(LINES) && is_binary())
}

fn saved_in(directory: &Path) -> Result<Vec<PathBuf>> {
    let list = || fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect();
    let listed: std::io::Result<Vec<_>> = list();
    let mut files = listed.with_context(|| format!("cannot read {}", directory.display()))?;
    files.retain(|it| is_saved(it) || (it.ends_with(LINES) && it.is_file()));
    files.sort();
    if files.is_empty() {
        return Err(anyhow!("{} has no saved order, transaction or proof", directory.display()))
            .advise("check the directory's name, or name a list of ids itself");
    }
    Ok(files)
}

struct Ids {
    /// Each with the number of its line.
    found: Vec<(usize, TxId)>,
    /// The lines that have words or numbers, but no id. The first may be a header, and does not count.
    lines_without: Vec<usize>,
}

/// An id is told by its shape, so no separator, quote, title or other column matters.
fn ids_in(text: &str) -> anyhow::Result<Ids> {
    let (mut found, mut lines_without) = (Vec::new(), Vec::new());
    for (line, number) in text.lines().flat_map(|line| line.split('\r')).zip(1..) {
        let before = found.len();
        for digits in line.split(|it: char| !it.is_ascii_hexdigit()) {
            match digits.len() {
                ID_DIGITS => found.push((number, digits.parse()?)),
                // A signature or a payload may be beside an id.
                length
                    if length > HASH_DIGITS
                        && length.abs_diff(ID_DIGITS) < ID_DIGITS - HASH_DIGITS =>
                {
                    bail!("line {number} has {length} digits where an id has {ID_DIGITS}: {digits}")
                }
                _ => {}
            }
        }
        if found.len() == before && number > 1 && line.contains(char::is_alphanumeric) {
            lines_without.push(number);
        }
    }
    if found.is_empty() {
        bail!("it has no id");
    }
    Ok(Ids { found, lines_without })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_are_found_however_a_spreadsheet_has_saved_them() {
        let [a, b] = [TxId([0x0a; 40]), TxId([0xb1; 40])];
        let (key, upper) = ("cd".repeat(32), b.to_string().to_uppercase());
        for end in ["\n", "\r\n", "\r"] {
            let lines = [
                "Orders, 9 January",
                "order;id;payer",
                &format!("17;\"{a}\";{key}"),
                ";;",
                "18;;",
                &format!("19\t'0x{upper} "),
            ];
            let Ids { found, lines_without } = ids_in(&lines.join(end)).unwrap();
            assert_eq!((found, lines_without), (vec![(3, a), (6, b)], vec![2, 5]));
        }
    }

    #[test]
    fn an_id_that_has_lost_its_leading_zeros_is_named_and_not_passed_over() {
        let id = TxId([0x0a; 40]).to_string();
        let error = ids_in(&format!("{id}\n{}\n", &id[1..])).err().unwrap();
        assert!(error.to_string().starts_with("line 2 has 79 digits"), "{error}");
        assert!(ids_in("id\n").is_err());
    }
}
