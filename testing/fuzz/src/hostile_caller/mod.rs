//! Fuzzes `Safety` with a hostile caller, in a committee whose other members are all Byzantine.
//!
//! The caller uses the methods in any order, ignores errors, finishes syncs in any order, and
//! crashes. It keeps only to the documented preconditions, and to what `docs/architecture.md` says
//! is trusted of the disk. The oracle judges every message that is released.

mod caller;
mod disk;
mod early;
mod oracle;
mod peers;

use std::sync::{Arc, LazyLock};

use larkspur_proof::{Committee, MemberId, fixtures::Fixture};
use rand_chacha::{
    ChaCha8Rng,
    rand_core::{Rng, SeedableRng},
};

use self::{caller::Caller, peers::Peers};
use crate::{Target, sample::committee};

/// The member under test.
const ME: MemberId = MemberId(0);
const MOST_INPUT_BYTES: usize = 2_048;

/// It has no look-back (R18), so that a log of a few batches can start midway.
static BRIEF: LazyLock<Arc<Committee>> =
    LazyLock::new(|| Fixture::with_lifetime(4, 250_000).committee);

/// With the default lifetime, a log can start midway only a few batches after these empty ones.
static LONG_LOG: LazyLock<Peers> = LazyLock::new(|| {
    let mut peers = Peers::new(committee());
    peers.extend_log(250, &mut Choices(&[]));
    peers
});

/// Reads an input as a series of choices. Zero is always the ordinary choice.
struct Choices<'a>(&'a [u8]);

impl Choices<'_> {
    fn below(&mut self, bound: u8) -> u8 {
        self.0.split_off_first().map_or(0, |byte| byte % bound)
    }

    fn one_in(&mut self, odds: u8) -> bool {
        self.below(odds) == odds - 1
    }

    /// Usually the ordinary number, sometimes one near it, and rarely an extreme one.
    fn near(&mut self, ordinary: u64) -> u64 {
        match self.below(255) {
            0..200 => ordinary,
            200..225 => ordinary.saturating_add(1),
            225..245 => ordinary.saturating_sub(1),
            245..254 => self.below(16).into(),
            _ => u64::MAX - u64::from(self.below(2)),
        }
    }

    /// One of `items`, usually one of the last.
    fn recent<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        let reach = [1, 2, 4, 255][usize::from(self.below(4))];
        let back = usize::from(self.below(reach)).checked_rem(items.len())?;
        items.iter().nth_back(back).cloned()
    }

    /// Takes any one out of `items`.
    fn take<T>(&mut self, items: &mut Vec<T>) -> Option<T> {
        let at = usize::from(self.below(255)).checked_rem(items.len())?;
        Some(items.remove(at))
    }

    fn member(&mut self) -> MemberId {
        MemberId(self.below(4))
    }
}

/// Says whether the member released a share, which takes a commit, a batch and a sync.
fn run(input: &[u8]) -> bool {
    let mut choices = Choices(&input[..input.len().min(MOST_INPUT_BYTES)]);
    // The last byte decides, so that the other runs have all of the input for their calls.
    let kind = choices.0.last().map_or(0, |byte| byte % 64);
    let (derives_early, is_brief) = (matches!(kind, 13 | 14), kind == 13 || kind % 16 == 15);
    let mut caller = Caller::new(match kind {
        14 => LONG_LOG.clone(),
        _ => Peers::new(if is_brief { &BRIEF } else { committee() }),
    });
    if derives_early || is_brief {
        caller.start_midway(&mut choices);
    }
    if derives_early {
        caller.derive_early(&mut choices);
    }
    while !choices.0.is_empty() {
        caller.step(&mut choices);
    }
    caller.has_released_a_share()
}

pub const HOSTILE_CALLER: Target = Target {
    name: "hostile_caller",
    seeds: || {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let random = |_| {
            let mut input = vec![0; MOST_INPUT_BYTES];
            rng.fill_bytes(&mut input);
            input
        };
        // Zeros are rounds of ordinary consensus, so each seed goes astray from a working member.
        let after_zeros = |input: Vec<u8>| [&[0; 128], &input[128..]].concat();
        (0..8).map(random).map(after_zeros).collect()
    },
    run,
};
