//! The Rust side of `sdk/differential`: prints a verdict for each line of standard input.

use std::{collections::BTreeMap, error::Error, io};

use serde_json::{Value, json};

#[path = "../tests/proof/vectors/outcome.rs"]
mod outcome;

fn main() -> Result<(), Box<dyn Error>> {
    let mut committees = BTreeMap::new();
    for text in [
        include_str!("../../../docs/spec/vectors.json"),
        include_str!("../../../docs/spec/epoch-vectors.json"),
        include_str!("../../../docs/spec/key-vectors.json"),
    ] {
        committees.extend(outcome::verifiers(&serde_json::from_str::<Value>(text)?));
    }
    for line in io::stdin().lines() {
        let line = line?;
        let [section, committee, input] = line.split(' ').collect::<Vec<_>>()[..] else {
            return Err("a line is SECTION COMMITTEE HEX".into());
        };
        let bytes = hex::decode(input)?;
        let outcome = match committees.get(committee) {
            Some(committee) => outcome::of_bytes(section, committee, bytes),
            // As `fs::read_to_string` does, wherever a committee file is loaded.
            None => str::from_utf8(&bytes).map_or(Err("bad_committee"), outcome::of_committee),
        };
        match outcome {
            Ok(expect) => println!("{}", json!({ "expect": expect })),
            Err(error) => println!("{}", json!({ "error": error })),
        }
    }
    Ok(())
}
