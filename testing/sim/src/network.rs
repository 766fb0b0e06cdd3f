//! Decides whether and when each message arrives.

use larkspur_proof::{MemberId, MemberSet};
use larkspur_protocol::{Message, View};

use crate::{
    Fault, Scenario,
    coverage::listed,
    rng::{Rng, mix},
};

listed! {
    /// The kinds of message that a fault can single out.
    #[derive(clap::ValueEnum)]
    Kind {
        /// A lane's bundles.
        Bundle,
        /// A leader's blocks.
        Proposal,
        /// Votes.
        Vote,
        /// Order votes, and word of commits.
        OrderVote,
        /// Timeouts.
        Timeout,
        /// Complaints.
        Complaint,
        /// Claims to have checked signatures.
        Checked,
        /// Shares of both kinds. So an early certificate can form while order votes are lost.
        Share,
        /// Reports.
        Report,
        /// Fetched blocks, bundles, rounds and batches.
        Fetched,
        /// Requests, pings and recovery nonces.
        Other,
        /// Acknowledgements, and reports of overdue bundles.
        Acknowledgement,
    }
}

impl Kind {
    pub(crate) fn of(message: &Message) -> Self {
        match message {
            Message::Bundle(_) | Message::Manifest(_) => Self::Bundle,
            Message::Acknowledgements(_) => Self::Acknowledgement,
            Message::Proposal(..) => Self::Proposal,
            Message::Vote(_) => Self::Vote,
            Message::OrderVote(_) | Message::Committed(_) => Self::OrderVote,
            Message::Timeout(..) => Self::Timeout,
            Message::Complaint(_) => Self::Complaint,
            Message::Claim(..) | Message::Stored(..) => Self::Checked,
            Message::Share(..) | Message::EarlyShare(..) => Self::Share,
            Message::Report(..) => Self::Report,
            Message::Blocks(..)
            | Message::FetchedBundle(..)
            | Message::FetchedManifest(..)
            | Message::FetchedInbox(_)
            | Message::Batch(_)
            | Message::PartialBatch(_) => Self::Fetched,
            _ => Self::Other,
        }
    }
}

/// One end of a link.
#[derive(Clone, Copy, Debug)]
pub struct Address {
    /// The member's number, unless this is the second of two twins.
    pub host: usize,
    pub member: MemberId,
}

impl Address {
    fn is_second_twin(self) -> bool {
        self.host != self.member.index()
    }
}

/// A fault that has begun, and not ended.
#[derive(Clone, Copy, Debug)]
pub struct Condition {
    /// Its place in the scenario's list.
    pub number: usize,
    pub fault: Fault,
    pub targets: MemberSet,
}

impl Condition {
    /// Whether it would put the two on different sides of a partition.
    pub fn parts(&self, a: Address, b: Address) -> bool {
        let side = |end: Address| self.targets.contains(end.member) != end.is_second_twin();
        side(a) != side(b)
    }
}

/// One direction of a link.
#[derive(Clone, Copy, Default)]
pub struct Link {
    pub is_up: bool,
    /// Rises when all that is under way is lost.
    pub generation: u32,
    /// When the last small and the last bulky message arrive. Each sort keeps its order.
    last_ms: [u64; 2],
}

pub struct Network {
    rng: Rng,
    seed: u64,
    timeout_ms: u64,
    jitter_ms: u64,
    delays_ms: Vec<Vec<u64>>,
    links: Vec<Vec<Link>>,
}

impl Network {
    pub fn new(scenario: &Scenario, hosts: usize, rng: Rng) -> Self {
        Self {
            rng,
            seed: scenario.seed,
            timeout_ms: scenario.tuning.timeout_ms,
            jitter_ms: scenario.machines.jitter_ms,
            delays_ms: scenario.delays_ms.clone(),
            links: vec![vec![Link::default(); hosts]; hosts],
        }
    }

    pub fn link(&mut self, from: usize, to: usize) -> &mut Link {
        &mut self.links[from][to]
    }

    /// When something sent now arrives, behind all of its sort that was sent before.
    fn in_order(&mut self, from: Address, to: Address, is_bulk: bool, now_ms: u64) -> u64 {
        let region = |end: Address| end.member.index() % self.delays_ms.len();
        let at_ms = now_ms + self.delays_ms[region(from)][region(to)];
        // Bulk data has its own connection, so either sort may overtake the other.
        let last_ms = &mut self.links[from.host][to.host].last_ms[usize::from(is_bulk)];
        *last_ms = at_ms.max(*last_ms);
        *last_ms
    }

    /// When `to` learns that the link has come up or gone down. No later message arrives before.
    pub fn link_change(&mut self, from: Address, to: Address, now_ms: u64) -> u64 {
        let at_ms = self.in_order(from, to, false, now_ms);
        let [_, bulky_ms] = &mut self.links[from.host][to.host].last_ms;
        *bulky_ms = at_ms.max(*bulky_ms);
        at_ms
    }

    /// When the message arrives: never, once or twice. `view` is the one that the sender is in.
    pub fn arrivals(
        &mut self,
        (from, to): (Address, Address),
        (message, view): (&Message, View),
        conditions: &[Condition],
        now_ms: u64,
    ) -> [Option<u64>; 2] {
        let (kind, mut is_lost) = (Kind::of(message), !self.links[from.host][to.host].is_up);
        let (mut leaves_ms, mut detour_ms, mut again_ms) = (now_ms, 0, None);
        for condition in conditions {
            let sends = condition.targets.contains(from.member);
            let receives = condition.targets.contains(to.member);
            match condition.fault {
                Fault::Partition => is_lost |= condition.parts(from, to),
                Fault::SilentLink(peer) => {
                    is_lost |= (sends && to.member == peer) || (receives && from.member == peer);
                }
                Fault::Deaf(only) if receives => is_lost |= only.is_none_or(|only| only == kind),
                Fault::Mute(only) if sends => is_lost |= only.is_none_or(|only| only == kind),
                Fault::Loss(percent) if sends => is_lost |= self.rng.percent(percent),
                Fault::Duplication(percent) if sends && self.rng.percent(percent) => {
                    again_ms = Some(self.rng.within(0..=1_000));
                }
                Fault::Reordering(most_ms) if sends => detour_ms += self.rng.within(0..=most_ms),
                Fault::Delay(by_ms) if sends => leaves_ms = leaves_ms.max(now_ms + by_ms),
                Fault::LateHearing(by_ms) if receives => leaves_ms = leaves_ms.max(now_ms + by_ms),
                Fault::SelectiveDelivery => {
                    match self.deliver_selectively(from, to, kind, view_of(message).unwrap_or(view))
                    {
                        Some(held_ms) => detour_ms += held_ms,
                        None => is_lost = true,
                    }
                }
                _ => {}
            }
        }
        if is_lost {
            return [None, None];
        }
        if self.jitter_ms > 0 {
            leaves_ms += self.rng.within(0..=self.jitter_ms);
        }
        let at_ms = self.in_order(from, to, message.is_bulk(), leaves_ms) + detour_ms;
        [Some(at_ms), again_ms.map(|later_ms| at_ms + later_ms)]
    }

    /// How long selective delivery holds a message, or `None` if it is lost. The choice is the same for all
    /// of a kind in a view, so that some members see a quorum and others do not. Chance that fell
    /// on each message alone would almost never do that twice in a row.
    fn deliver_selectively(
        &self,
        from: Address,
        to: Address,
        kind: Kind,
        view: View,
    ) -> Option<u64> {
        let choice = mix(&[self.seed, view.0, kind as u64]);
        let chosen = |end: Address| mix(&[choice, end.host as u64]).is_multiple_of(3);
        let held_ms = self.timeout_ms * (1 + (choice >> 32) % 16) / 4;
        let selected_in_16 = if matches!(kind, Kind::Vote | Kind::OrderVote) { 8 } else { 2 };
        match (choice % 16 < selected_in_16, (choice >> 8) % 5) {
            (false, _) => Some(0),
            (_, 0 | 1) => chosen(to).then_some(0),
            (_, 2) => Some(if chosen(to) { 0 } else { held_ms }),
            (_, 3) => (!chosen(from)).then_some(0),
            _ => Some(held_ms),
        }
    }
}

fn view_of(message: &Message) -> Option<View> {
    match message {
        Message::Proposal(block, _) => Some(block.view),
        Message::Vote(vote) => Some(vote.ballot.view),
        Message::OrderVote(rank) => Some(rank.view),
        Message::Timeout(timeout, _) => Some(timeout.view),
        _ => None,
    }
}
