//! What a member tells the others about leaders. None of it binds the sender, unlike a timeout, so
//! a member that complains by mistake goes on voting.

use bytes::Bytes;
use larkspur_chain::View;
use larkspur_proof::{Committee, Error, MemberSet, codec::Codec};

/// `objects_to_plan` is sent as this bit of `suspected`. It is no member's, so 0.2.0 ignores it.
const OBJECTION_BIT: u128 = 1 << 127;
const _: () = assert!(Committee::MAX_SIZE <= 127);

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
    /// Whether the sender knows of a plan, and has not found its committee ready (N14).
    pub objects_to_plan: bool,
}

impl Codec for Complaint {
    fn write(&self, out: &mut Vec<u8>) {
        self.failed.write(out);
        self.down.write(out);
        (self.suspected.0 | if self.objects_to_plan { OBJECTION_BIT } else { 0 }).write(out);
        self.abstains_through.write(out);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let (failed, down, bits) = (Codec::read(input)?, Codec::read(input)?, u128::read(input)?);
        Ok(Self {
            failed,
            down,
            suspected: MemberSet(bits & !OBJECTION_BIT),
            abstains_through: Codec::read(input)?,
            objects_to_plan: bits & OBJECTION_BIT != 0,
        })
    }
}
