//! What a member tells the others about leaders. None of it binds the sender, unlike a timeout, so
//! a member that complains by mistake goes on voting.

use larkspur_chain::View;
use larkspur_proof::{MemberSet, codec_of_fields};

/// All that one member has to complain of. Each replaces the one before, so progress withdraws it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Complaint {
    /// The view whose leader has missed the deadline, if it has.
    pub failed: Option<View>,
    /// The members that cannot lead any view at present. It may include the sender.
    pub down: MemberSet,
    /// The members that are silent, or whose answers to a ping are overdue (T9).
    pub suspected: MemberSet,
    /// The last view in which the sender abstains after its start (R12), or that it has voted to skip (V1),
    /// unless that has ended.
    pub abstains_through: Option<View>,
}

codec_of_fields!(Complaint { failed, down, suspected, abstains_through });
