//! The names of the segment rules.

/// A rule that the model can leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// Absorbing rounds (B3): the committee absorbs rounds in order.
    AbsorbInOrder,
    /// Absorbing rounds (B3): it absorbs only a round that is final.
    AbsorbOnlyFinal,
    /// Absorbing rounds (B3): it absorbs no round before log time has reached its close.
    AbsorbAfterClose,
    /// Forced transactions (S1): log time does not apply to a forced transaction.
    ForcedNeverExpires,
    /// Forced transactions (S1): the slot of a transaction with an earlier position is void.
    VoidARepeat,
    /// Exclusions (S3): the committee does not take a ledger-only transaction.
    LeaveLedgerOnly,
    /// Exclusions (S3): the committee takes no transaction that has expired.
    DropExpired,
    /// Exclusions (S3): it takes none that expires more than a lifetime ahead.
    DropLongLived,
    /// Exclusions (S3): it takes none that would run past the end of the segment.
    StopAtSegmentLength,
    /// The duplicate check (S4): a transaction keeps its first position.
    FirstPositionOnly,
    /// Signed order (S6): an ordered transaction gets a position only after its predecessor.
    FollowPredecessor,
    /// Signed order (S6): the predecessor is unexpired, and so no member has forgotten it.
    PredecessorUnexpired,
    /// Forgetting ids (S5): ids are forgotten by the close of the last absorbed round, and not by
    /// log time.
    ForgetByClose,
    /// The history bound (R18): a member with an empty disk goes back a whole lifetime before the close.
    RebuildByBound,

    /// Valid certificate and data (G1): the ledger takes no batch that runs past the end of its
    /// segment.
    CheckSegmentLength,
    /// Chain continuity (G3): a batch extends the posted log.
    CheckFollows,
    /// Inbox first (G4): a segment's first batch names a final round.
    CheckFinal,
    /// Inbox first (G4): that batch opens with exactly what that round forced.
    CheckInbox,
    /// Unique positions (G5): the committee's entries are not ledger-only.
    CheckLedgerOnly,
    /// Unique positions (G5): the committee's entries are not expired.
    CheckExpiry,
    /// Unique positions (G5): a void slot's transaction has an earlier position.
    CheckVoid,
    /// Unique positions (G5): no other entry's transaction has an earlier position.
    CheckDuplicate,

    /// Expiry (G8): the ledger forces nothing that has expired.
    RefuseExpired,
    /// Expiry (G8): it forces nothing that expires more than a lifetime ahead.
    RefuseLongLived,
    /// Expiry (G8): its clock is held after the close of the last round.
    HoldClockAfterClose,
    /// At most one slot (G9): a settled transaction takes no slot.
    NoSlotOnceSettled,
    /// At most one slot (G9): no transaction takes two.
    OneSlot,
    /// Inbox bounds (G10): a round takes no more than fits in a segment.
    RefuseWhenFull,
    /// Finality (G11): a round closes no earlier than a lifetime before any of its expiries.
    CloseCoversLifetimes,
    /// Finality (G11): a round's slots open a new segment, and do not follow the posted log.
    SegmentOfItsOwn,
}
