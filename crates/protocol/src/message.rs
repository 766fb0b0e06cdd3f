//! What members say to each other. Links prove the sender, so only what must be passed on to a
//! third member is signed.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_chain::{
    Block, BlockId, Bundle, BundleRef, Cursor, Manifest, PartialBatch, Rank, View, WholePart,
};
use larkspur_proof::{
    Batch, CertifiedHeader, ClosingProof, Digest, Error, Height, Inbox, MemberId, MemberSet, Round,
    Share, codec::Codec, codec_of_fields,
};
use larkspur_safety::{EarlyShare, Progress, Standing, Timeout, Vote, VotingMessage};

use crate::Complaint;

/// The longest that a message may be, unless its kind says otherwise. A full proposal in the largest
/// committee takes about half. Decoding multiplies a message's memory, so this is checked first.
const SMALL_BYTES: usize = 128 << 10;
/// The same for a message that can hold a committee file or a certificate, which ML-DSA makes long.
const CLOSING_BYTES: usize = 512 << 10;
/// The same for a bundle, and for an answer of many blocks.
const LARGE_BYTES: usize = 2 << 20;

/// Declares [`Message`], and [`NonVoting`] with the same variants but for the voting ones.
macro_rules! messages {
    (voting { $($voting:tt)* }
     $($(#[$doc:meta])* $tag:literal $([$most:expr])? => $name:ident $(($($field:ident: $type:ty),*))?,)*) => {
        wire_format! {
            $($voting)*
            $($(#[$doc])* $tag $([$most])? => $name $(($($field: $type),*))?,)*
        }

        /// The messages that a replica's components may send without the safety rules.
        #[allow(dead_code, reason = "the member's process sends batches itself")]
        pub enum NonVoting {
            $($name $(($($type),*))?,)*
        }

        impl From<NonVoting> for Message {
            fn from(message: NonVoting) -> Self {
                match message {
                    $(NonVoting::$name $(($($field),*))? => Self::$name $(($($field),*))?,)*
                }
            }
        }
    };
}

/// Declares the messages, each encoded as its tag and then its fields.
macro_rules! wire_format {
    ($($(#[$doc:meta])* $tag:literal $([$most:expr])? => $name:ident $(($($field:ident: $type:ty),*))?,)*) => {
        /// One message between members.
        #[derive(Clone, Debug, PartialEq, Eq)]
        pub enum Message {
            $($(#[$doc])* $name $(($($type),*))?,)*
        }

        impl Codec for Message {
            fn write(&self, out: &mut Vec<u8>) {
                match self {
                    $(Self::$name $(($($field),*))? => {
                        out.push($tag);
                        $($($field.write(out);)*)?
                    })*
                }
            }

            fn read(input: &mut Bytes) -> Result<Self, Error> {
                let tag = u8::read(input)?;
                let most_bytes = match tag {
                    $($($tag => $most,)?)*
                    _ => SMALL_BYTES,
                };
                if input.len() > most_bytes {
                    return Err(Error::Malformed("too long for its kind of message"));
                }
                match tag {
                    $($tag => Ok(Self::$name $(($(<$type>::read(input)?),*))?),)*
                    _ => Err(Error::Malformed("unknown kind of message")),
                }
            }
        }
    };
}

messages! {
    voting {
        /// See [`Vote`].
        3 => Vote(vote: Vote),
        /// "I have recorded a QC of this rank, and had not given up its view."
        4 => OrderVote(rank: Rank),
        /// See [`Timeout`]. The proofs include the QC that it names.
        5 => Timeout(timeout: Timeout, progress: Progress),
        /// The sender's final share over the header of this height and digest.
        7 => Share(height: Height, header: Digest, share: Share),
        /// The sender's early share over the header of this rank and digest (C8).
        24 => EarlyShare(rank: Rank, header: Digest, share: Share),
        /// "I have synced this block, with these of its lanes whole" (V10). Only with fewer copies.
        39 => Stored(block: BlockId, lanes: MemberSet),
    }
    /// The next bundle of the sender's lane.
    1 [LARGE_BYTES] => Bundle(bundle: Arc<Bundle>),
    /// The leader's next block, and its proofs.
    2 [CLOSING_BYTES] => Proposal(block: Arc<Block>, progress: Progress),
    /// "I have checked every client's signature of these lanes in this block, and all are good" (K2).
    6 => Claim(block: BlockId, lanes: MemberSet),
    /// "Please commit this recovery nonce of mine."
    8 => RecoveryNonce(nonce: u128),
    /// "Are you there?"
    9 => Ping,
    /// "I am."
    10 => Pong,
    /// See [`Complaint`].
    11 => Complaint(complaint: Complaint),
    /// "How far is the committee?" The answer repeats the number, which is odd only if it is the
    /// nonce of the sender's start (R12).
    12 => ReportRequest(nonce: u128),
    /// The answer.
    13 [CLOSING_BYTES] => Report(nonce: u128, report: Arc<Report>),
    /// Asks for a block, and its ancestors above a height.
    14 => BlocksRequest(block: BlockId, above: Height),
    /// A block and some of its ancestors, newest first, and the proofs that may justify a vote.
    15 [LARGE_BYTES] => Blocks(blocks: Vec<Arc<Block>>, progress: Progress),
    /// Asks for some bundles, which a block may name, and perhaps for that block's round. The last flag
    /// says that manifests will do, though the answer may always be whole.
    16 => ContentsRequest(block: Option<BlockId>, bundles: Vec<BundleRef>, inbox: bool, manifests: bool),
    /// One of those bundles, and the block of the request.
    17 [LARGE_BYTES] => FetchedBundle(block: Option<BlockId>, bundle: Arc<Bundle>),
    /// The round of that block.
    18 [Message::MAX_BYTES] => FetchedInbox(inbox: Arc<Inbox>),
    /// Asks for certified batches. The flag says that bare parts will do, though the answer may always be whole.
    19 => BatchesRequest(from: Height, count: u8, bare_parts: bool),
    /// A certified batch.
    20 [Message::MAX_BYTES] => Batch(batch: Batch),
    /// "I have no certified batch of this height."
    21 => Lacking(height: Height),
    /// See [`Acknowledgements`].
    22 [CLOSING_BYTES] => Acknowledgements(acknowledgements: Acknowledgements),
    /// "I have committed the block of this rank."
    23 => Committed(rank: Rank),
    /// "I am fetching batches, and have no use for new bundles", or "I have again" (R11).
    25 => Behind(is_behind: bool),
    /// "I have absorbed, or hold, every round of the ledger up to this one" (L9).
    26 => RoundsHeld(through: Round),
    /// "Before my start with this nonce, no block above this rank had a QC" (R13).
    27 => Started(nonce: u128, highest_voted: Rank),
    /// "I have sent you the bundles at these cursors of my lane, and you have not acknowledged them" (L4).
    /// It travels behind them. The answer repeats the number.
    28 => Unacknowledged(attempt: u64, cursors: Vec<Cursor>),
    /// "These of them have not come."
    29 => Lost(attempt: u64, cursors: Vec<Cursor>),
    /// "What time is it?" The number is the sender's steady clock.
    30 => TimeRequest(asked_ms: u64),
    /// That number, the sender's own wall clock (with the top bit set if it is unconfirmed, T5), and
    /// the highest header that it may have signed.
    31 => Time(asked_ms: u64, unix_ms: u64, signed: Height),
    /// "Are you recovering too?" (R15). The answer repeats the number.
    32 => RollCall(number: u128),
    /// The answer.
    33 => Standing(number: u128, standing: Standing),
    /// "A client of mine waits for a final certificate" (Q5).
    38 => FinalWanted,
    /// "This epoch has closed, and I have left it" (N5).
    40 [CLOSING_BYTES] => Closed(proof: ClosingProof),
    /// The manifest of the next bundle of the sender's lane, with the sender's signature (J2).
    41 => Manifest(manifest: Arc<Manifest>),
    /// The manifest of a bundle that was asked for, and the block of the request.
    42 => FetchedManifest(block: Option<BlockId>, manifest: Arc<Manifest>),
    /// A certified batch whose parts may be bare (S8).
    43 [Message::MAX_BYTES] => PartialBatch(batch: PartialBatch),
    /// "Which parts of the batch of this height do you have whole?"
    44 => PartsQuery(height: Height),
    /// Their numbers.
    45 => PartsHeld(height: Height, numbers: Vec<u32>),
    /// Asks for these parts of that batch.
    46 => PartsRequest(height: Height, numbers: Vec<u32>),
    /// One of them.
    47 [LARGE_BYTES] => Part(height: Height, part: WholePart),
    /// See [`Appointment`].
    50 => Holders(appointment: Appointment),
}

impl From<VotingMessage> for Message {
    fn from(message: VotingMessage) -> Self {
        const SIGNED: &str = "a share is signed before it is sent";
        match message {
            VotingMessage::Vote(vote) => Self::Vote(vote),
            VotingMessage::OrderVote(rank) => Self::OrderVote(rank),
            VotingMessage::Timeout(timeout, progress) => Self::Timeout(timeout, progress),
            VotingMessage::Share(height, header, share) => {
                Self::Share(height, header, share.expect(SIGNED))
            }
            VotingMessage::EarlyShare(at, header, share) => {
                Self::EarlyShare(at, header, share.expect(SIGNED))
            }
            VotingMessage::Stored(block, lanes) => Self::Stored(block, lanes),
        }
    }
}

impl Message {
    /// No message's encoding is longer.
    pub const MAX_BYTES: usize = Batch::MAX_BYTES + 1;

    /// No encoding is longer, unless the message [is bulk](Self::is_bulk).
    pub const MAX_CONTROL_BYTES: usize = LARGE_BYTES + 1;

    /// Whether it carries transactions, or must not overtake them. Such messages travel on a connection
    /// of their own, so they keep their order among themselves, but not with the other messages.
    pub fn is_bulk(&self) -> bool {
        // Bare parts must pass the bundles that a member has fallen behind with (R21).
        if let Self::PartialBatch(_) = self {
            return self.to_bytes().len() > Self::MAX_CONTROL_BYTES;
        }
        matches!(
            self,
            Self::Bundle(_)
                | Self::FetchedBundle(..)
                | Self::FetchedInbox(_)
                | Self::Batch(_)
                | Self::Manifest(_)
                | Self::FetchedManifest(..)
                | Self::Part(..)
                | Self::Unacknowledged(..)
        )
    }

    /// Writes a [`Message::PartialBatch`] from that batch's encoding.
    pub fn write_partial_batch(batch: &[u8], out: &mut Vec<u8>) {
        out.push(43);
        out.extend_from_slice(batch);
    }

    /// Writes a [`Message::Batch`] from the batch's own encoding, which saves hashing it.
    pub fn write_batch(batch: &[u8], out: &mut Vec<u8>) {
        out.push(20);
        out.extend_from_slice(batch);
    }
}

/// What a member has to add about the bundles that it knows of.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Acknowledgements {
    /// "These came from their own members, and I will keep them until my log passes them" (L4).
    pub held: Vec<BundleRef>,
    /// The same of bundles of which the sender has only the manifest, or of which it lacks an earlier
    /// one whole (J4).
    pub manifests: Vec<BundleRef>,
    /// "A quorum acknowledged these half a deadline ago, and they are not committed" (L5).
    pub overdue: Vec<BundleRef>,
    /// How long work waits for the sender's CPU or disk (L6).
    pub queue_ms: u64,
}

codec_of_fields!(Acknowledgements { held, manifests, overdue, queue_ms });

impl Acknowledgements {
    /// The most names in one list, so that the message is small.
    pub const MAX_NAMES: usize = 1024;

    /// Whether it names no bundle.
    pub fn is_empty(&self) -> bool {
        self.held.is_empty() && self.manifests.is_empty() && self.overdue.is_empty()
    }
}

/// Where a member sends its lane's payloads, in a network with fewer copies (J2).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Appointment {
    /// Its lane's holders: itself, and then the others in the order in which they check (K1). With none
    /// named, everyone holds the lane.
    pub holders: Vec<MemberId>,
    /// The lowest-numbered member that is very near it.
    pub site: MemberId,
    /// Whether it takes manifests in place of other lanes' bundles (J1).
    pub takes_manifests: bool,
    /// Whether a quorum of lanes like its own would make a high load (J1).
    pub is_lane_busy: bool,
    /// The lanes that it wants whole although it takes manifests (K6).
    pub volunteers_for: MemberSet,
}

codec_of_fields!(Appointment { holders, site, takes_manifests, is_lane_busy, volunteers_for });

/// How far the committee is, as far as one member can prove it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// Its newest QC and TC.
    pub progress: Progress,
    /// The highest certificate that it knows of, whether or not it has the batch.
    pub certified: Option<Arc<CertifiedHeader>>,
    /// The newest vote that it has from the member that asked.
    pub your_vote: Option<Vote>,
    /// The newest timeout that it has from the member that asked.
    pub your_timeout: Option<Timeout>,
    /// The newest early share that it has from the member that asked.
    pub your_early_share: Option<EarlyShare>,
    /// The rank of its own last vote, unless it may have forgotten a later one (R13).
    pub voted: Option<Rank>,
    /// The last view that it has entered, or may have helped to begin (R12).
    pub reach: View,
}

codec_of_fields!(Report {
    progress,
    certified,
    your_vote,
    your_timeout,
    your_early_share,
    voted,
    reach
});

impl From<Progress> for Report {
    /// A report of these proofs, and of nothing else.
    fn from(progress: Progress) -> Self {
        let (certified, your_vote, your_timeout, your_early_share, voted) = Default::default();
        let reach = progress.view();
        Self { progress, certified, your_vote, your_timeout, your_early_share, voted, reach }
    }
}
