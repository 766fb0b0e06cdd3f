//! What a member tells the others about leaders. None of it binds the sender, unlike a timeout, so
//! a member that complains by mistake goes on voting.

use bytes::Bytes;
use larkspur_chain::View;
use larkspur_proof::{Error, MemberId, MemberSet, codec::Codec, codec_of_fields};

/// All that one member has to complain of. Each replaces the one before, so progress withdraws it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Complaint {
    /// The view whose leader has missed the deadline, if it has.
    pub failed: Option<View>,
    /// The view whose leader it asks to hand over (T10).
    pub slow: Option<View>,
    /// The members that cannot lead any view at present. It may include the sender.
    pub down: MemberSet,
    /// The members that are silent, or whose answers to a ping are overdue (T9).
    pub suspected: MemberSet,
    /// The last view in which the sender abstains after its start (R12), or that it has voted to skip (V1),
    /// unless that has ended.
    pub abstains_through: Option<View>,
    /// Whether the sender knows of a plan, and has not found its committee ready (N14).
    pub objects_to_plan: bool,
    /// How late the sender is woken on average, if it is short of CPU (E8), and otherwise 0.
    pub late_ms: u8,
    /// The sender's view, if it follows a deputy there, and that member (T12).
    pub deputy: Option<Deputy>,
}

/// A member that leads a view in place of its leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deputy {
    /// The view.
    pub view: View,
    /// The member.
    pub member: MemberId,
}

codec_of_fields!(Deputy { view, member });

impl Codec for Complaint {
    fn write(&self, out: &mut Vec<u8>) {
        self.failed.write(out);
        self.slow.write(out);
        self.down.write(out);
        self.suspected.write(out);
        self.abstains_through.write(out);
        self.objects_to_plan.write(out);
        self.late_ms.write(out);
        self.deputy.write(out);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        Ok(Self {
            failed: Codec::read(input)?,
            slow: Codec::read(input)?,
            down: Codec::read(input)?,
            suspected: Codec::read(input)?,
            abstains_through: Codec::read(input)?,
            objects_to_plan: Codec::read(input)?,
            late_ms: Codec::read(input)?,
            deputy: Codec::read(input)?,
        })
    }
}
