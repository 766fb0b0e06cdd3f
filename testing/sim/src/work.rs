//! Counts the work that costs a real member CPU, which takes no time in a simulation.

use larkspur_proof::MemberSet;
use larkspur_protocol::{Action, Message, Recipient};

/// What the members did in a run, all together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// Steps of their replicas.
    pub steps: u64,
    /// Messages, counted once for each linked peer that they went to.
    pub messages: u64,
    /// Writes to connections. All that one step sends on a connection takes one.
    pub writes: u64,
    /// Syncs of either kind.
    pub syncs: u64,
    /// Batches that were given their final certificates.
    pub batches: u64,
    /// Groups of clients' signatures that were checked.
    pub checks: u64,
    /// The signatures in them.
    pub signatures: u64,
    /// The transactions in bundles that were served on request.
    pub served: u64,
    /// The transactions that blocks named in light lanes, and in bulk ones.
    pub proposed: [u64; 2],
}

impl Work {
    pub(crate) fn note_step(&mut self, linked: MemberSet, actions: &[Action]) {
        let mut written = [MemberSet::default(); 2];
        for action in actions {
            match action {
                Action::Send(to, message) => {
                    let peers = among(linked, *to);
                    written[usize::from(message.is_bulk())].0 |= peers.0;
                    self.messages += peers.len() as u64;
                    if let Message::Proposal(block, _) = message {
                        for name in &block.bundles {
                            self.proposed[name.lane.kind() as usize] +=
                                name.load.transactions as u64;
                        }
                    }
                    if let Message::FetchedBundle(_, bundle) = message {
                        self.served += bundle.load().transactions as u64;
                    }
                }
                Action::Check(check) => {
                    self.checks += 1;
                    self.signatures += check.transactions() as u64;
                }
                Action::Sync(_) => self.syncs += 1,
                Action::Publish(_) => self.batches += 1,
                _ => {}
            }
        }
        self.steps += 1;
        self.writes += written.iter().map(|peers| peers.len() as u64).sum::<u64>();
    }
}

fn among(linked: MemberSet, to: Recipient) -> MemberSet {
    linked.iter().filter(|&peer| to.includes(peer)).collect()
}
