//! One short line for each thing that happens, for whoever replays a seed.

use std::fmt;

use larkspur_protocol::{BlockId, Message, Progress, Rank};

use super::World;

impl World<'_> {
    pub(super) fn trace(&self, what: fmt::Arguments) {
        if self.options.trace {
            println!("{:>6} {what}", self.now_ms);
        }
    }
}

/// A message without its signatures and transactions. `v3h7` is a rank, and `h7:ab12` a block.
pub struct Brief<'a>(pub &'a Message);

fn rank(rank: Rank) -> String {
    format!("v{}h{}", rank.view, rank.height)
}

fn block(id: BlockId) -> String {
    format!("h{}:{:.4}", id.height, id.digest.to_string())
}

fn proofs(Progress { qc, tc }: &Progress) -> String {
    let tc = tc.as_ref().map(|tc| format!(" tc v{} over {}", tc.view(), rank(tc.high())));
    format!("qc v{}{}{}", qc.ballot.view, block(qc.ballot.block), tc.unwrap_or_default())
}

impl fmt::Display for Brief<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let named = |id: &Option<_>| id.map_or("no block".to_owned(), block);
        match self.0 {
            Message::Bundle(bundle) => write!(f, "bundle {:?}", bundle.name().cursor),
            Message::Proposal(proposed, progress) => {
                let (id, parent) = (block(proposed.id()), block(proposed.parent));
                let lanes: Vec<_> = proposed.bundles.iter().map(|bundle| bundle.lane.0).collect();
                write!(f, "proposal v{}{id} on {parent}, lanes {lanes:?}", proposed.view)?;
                write!(
                    f,
                    ", {} recovery nonces, ends {} views",
                    proposed.recovery_nonces.len(),
                    proposed.views_ended
                )?;
                let plan = if proposed.plan.is_some() { ", a plan" } else { "" };
                write!(f, "{plan}, {}", proofs(progress))
            }
            Message::Vote(vote) => {
                write!(f, "vote v{}{}", vote.ballot.view, block(vote.ballot.block))
            }
            Message::OrderVote(ordered) => write!(f, "order vote {}", rank(*ordered)),
            Message::Timeout(timeout, progress) => {
                write!(f, "timeout v{}, {}", timeout.view, proofs(progress))
            }
            Message::Manifest(it) => write!(f, "manifest {:?}", it.name().cursor),
            Message::Stored(id, lanes) => write!(f, "stored {} {:b}", block(*id), lanes.0),
            Message::Claim(id, lanes) => {
                write!(f, "checked {} {:b}", block(*id), lanes.0)
            }
            Message::Share(height, header, _) => {
                write!(f, "share h{height} {:.4}", header.to_string())
            }
            Message::EarlyShare(signed, header, _) => {
                write!(f, "early share {} {:.4}", rank(*signed), header.to_string())
            }
            Message::Report(_, report) => {
                let certified = report.certified.as_ref().map(|proof| proof.header.height);
                write!(f, "report {certified:?}, {}", proofs(&report.progress))
            }
            Message::BlocksRequest(id, above) => write!(f, "wants {} above {above}", block(*id)),
            Message::Blocks(blocks, _) => write!(f, "{} fetched blocks", blocks.len()),
            Message::ContentsRequest(id, bundles, round, _) => {
                write!(f, "wants of {} {:?}, round {round}", named(id), names(bundles))
            }
            Message::Acknowledgements(it) => {
                write!(f, "holds {:?}, overdue {:?}", names(&it.held), names(&it.overdue))?;
                it.manifests
                    .first()
                    .map_or(Ok(()), |_| write!(f, ", manifests {:?}", names(&it.manifests)))
            }
            Message::Committed(committed) => write!(f, "committed {}", rank(*committed)),
            Message::FetchedBundle(id, _) => write!(f, "fetched bundle of {}", named(id)),
            Message::FetchedManifest(id, _) => write!(f, "fetched manifest of {}", named(id)),
            Message::FetchedInbox(inbox) => write!(f, "fetched round {}", inbox.round.header.round),
            Message::PartialBatch(batch) => write!(f, "bare batch {}", batch.header().height),
            Message::Batch(batch) => write!(f, "batch {}", batch.header().height),
            Message::Closed(proof) => write!(f, "closed at {}", proof.header().height),
            other => write!(f, "{other:?}"),
        }
    }
}

/// Each bundle's lane and sequence.
fn names(bundles: &[larkspur_protocol::BundleRef]) -> Vec<(u8, u64)> {
    bundles.iter().map(|name| (name.lane.0, name.cursor.sequence)).collect()
}
