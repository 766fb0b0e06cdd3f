//! What makes real machines slower than ideal ones: stalls, jitter, and the CPU time that messages take.

use larkspur_proof::TxId;
use larkspur_protocol::{Action, Event, Message, Recipient};

use crate::rng::mix;

/// How every member's machine falls short of an ideal one. The default is ideal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Machines {
    /// Each message takes up to this much longer. Connections still keep their order.
    pub jitter_ms: u64,
    /// The chance that a replica stands still in each 100 ms, for 1 to 96 ms and mostly briefly.
    pub stall_percent: u64,
    /// The time that a replica's thread spends on each message that it receives or sends.
    pub message_us: u64,
    /// The time that it spends on each KiB of transactions that it receives.
    pub kib_us: u64,
    /// With limited bandwidth, a connection for payloads starts slowly, and its rate grows e-fold in this
    /// time while it has a queue. With 0, it starts at full speed.
    pub slow_start_ms: u64,
    /// How many transactions each simulated one stands for beside itself. A bare part or a manifest has an id for each.
    pub further_ids: u64,
    /// Whether links and CPUs differ as much as those of 31 measured machines did.
    pub are_uneven: bool,
    /// Whether clients choose members in proportion to their links, as the SDK does in the long run.
    pub clients_follow_links: bool,
}

/// 31 virtual machines of eight cores: what each took in, as a percentage of the median of 2.6 Gbit/s,
/// and how many tenths of a core its host took from it.
#[rustfmt::skip]
const MEASURED: [(u64, u64); 31] = [
    (115, 5), (65, 19), (153, 1), (129, 6), (125, 3), (82, 22), (80, 22), (100, 13),
    (102, 7), (52, 33), (52, 33), (139, 0), (66, 26), (104, 15), (131, 5), (81, 22),
    (99, 11), (85, 22), (118, 5), (112, 5), (61, 32), (106, 9), (123, 1), (42, 25),
    (103, 15), (152, 0), (64, 26), (68, 24), (120, 4), (55, 33), (80, 21),
];
/// What a manifest has for each transaction: its id and its size.
const MANIFEST_ITEM_BYTES: u64 = size_of::<TxId>() as u64 + 4;

impl Machines {
    /// Virtual machines on shared hosts. With these, 31 members on one continent have about the
    /// latency that was measured on such machines (journal 2420).
    pub const SHARED: Self = Self {
        jitter_ms: 6,
        stall_percent: 80,
        message_us: 5,
        kib_us: 2,
        slow_start_ms: 0,
        further_ids: 0,
        are_uneven: false,
        clients_follow_links: false,
    };

    /// A host's link, as a percentage of the median one.
    pub(crate) fn link_percent(self, host: usize) -> u64 {
        if self.are_uneven { MEASURED[host % MEASURED.len()].0 } else { 100 }
    }

    /// How long a host takes over signatures, as a percentage of what one with all its cores takes.
    pub(crate) fn check_percent(self, host: usize) -> u64 {
        if self.are_uneven { 100 * 80 / (80 - MEASURED[host % MEASURED.len()].1) } else { 100 }
    }

    /// For how much longer a host stands still. It draws from no generator, so that it can be asked at any time.
    pub(crate) fn stall_ms(self, seed: u64, host: usize, now_ms: u64) -> u64 {
        const PERIOD_MS: u64 = 100;
        if self.stall_percent == 0 {
            return 0;
        }
        // Hosts do not stall at the same moment.
        let own_ms = now_ms + 37 * host as u64;
        let draw = mix(&[seed, host as u64, own_ms / PERIOD_MS]);
        if draw % 100 >= self.stall_percent {
            return 0;
        }
        let doublings = ((draw >> 20).trailing_zeros() * 2 / 3).min(5);
        let for_ms = (3u64 << doublings) * (64 + (draw >> 8) % 64) / 128;
        for_ms.saturating_sub(own_ms % PERIOD_MS)
    }

    pub(crate) fn further_id_bytes(self, message: &Message) -> u64 {
        let id_bytes = match message {
            Message::PartialBatch(batch) => size_of_val(batch.entries().ids()) as u64,
            Message::Manifest(manifest) | Message::FetchedManifest(_, manifest) => {
                manifest.ids().len() as u64 * MANIFEST_ITEM_BYTES
            }
            _ => 0,
        };
        id_bytes * self.further_ids
    }

    pub(crate) fn receiving_us(self, event: &Event) -> u64 {
        let Event::Message(_, message) = event else { return 0 };
        let bytes = match message {
            Message::Bundle(bundle) | Message::FetchedBundle(_, bundle) => bundle.load().bytes,
            Message::Batch(batch) => batch.entries.bytes(),
            Message::PartialBatch(batch) => {
                batch.data_bytes() + self.further_id_bytes(message) as usize
            }
            Message::Manifest(manifest) | Message::FetchedManifest(_, manifest) => {
                manifest.ids().len() * (MANIFEST_ITEM_BYTES * (1 + self.further_ids)) as usize
            }
            _ => 0,
        };
        self.message_us + bytes as u64 * self.kib_us / 1_024
    }

    pub(crate) fn sending_us(self, action: &Action, peers: usize) -> u64 {
        match action {
            Action::Send(Recipient::One(_), _) => self.message_us,
            Action::Send(..) => self.message_us * peers as u64,
            _ => 0,
        }
    }
}

/// For how much longer a host under [`crate::Fault::HalfCpu`] stands still: 20 to 60 ms of each 80.
pub fn starved_ms(seed: u64, host: usize, now_ms: u64) -> u64 {
    const PERIOD_MS: u64 = 80;
    let for_ms = 20 + mix(&[seed, host as u64, now_ms / PERIOD_MS]) % 41;
    for_ms.saturating_sub(now_ms % PERIOD_MS)
}
