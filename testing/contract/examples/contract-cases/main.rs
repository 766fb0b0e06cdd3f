//! `contract-cases DIR [SEED]` writes the cases that `contracts/test` replays: files with one
//! JSON object a line. Every expectation comes from the vectors or from the Rust code.

mod arguments;
mod gas;
mod random;
mod rounds;
mod vectors;

use std::{env, fs, path::PathBuf};

use anyhow::Context;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

fn main() -> anyhow::Result<()> {
    let mut arguments = env::args().skip(1);
    let dir = PathBuf::from(arguments.next().context("usage: contract-cases DIR [SEED]")?);
    let seed = arguments.next().map_or(Ok(0), |seed| seed.parse()).context("the seed")?;
    let (rng, vectors) = (&mut ChaCha8Rng::seed_from_u64(seed), vectors::Vectors::load());
    fs::create_dir_all(&dir)?;
    for (name, cases) in [
        ("transactions", vectors.transactions()),
        ("certificates", vectors.certificates()),
        ("closings", vectors.closings()),
        ("inboxes", vectors.inboxes()),
        ("pairs", [vectors.pairs(), random::pairs(rng)].concat()),
        ("signatures", random::signatures(rng, &vectors.small_order_points())),
        ("hashes", random::hashes(rng)),
        ("rounds", rounds::cases(rng)),
        ("gas", gas::cases()),
    ] {
        let lines = String::from_iter(cases.iter().map(|case| format!("{case}\n")));
        fs::write(dir.join(format!("{name}.jsonl")), lines)?;
    }
    Ok(())
}
