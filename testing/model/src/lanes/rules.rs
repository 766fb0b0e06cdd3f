//! The names of the rules for lanes. Journal 700 numbers them M1 to M9.

/// A rule that the model can leave out. Each says what members then do instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// M1: a manifest has the id that an ordered transaction follows. Instead, it has only its own.
    ManifestNamesPredecessor,
    /// M1: a member stores a bundle only if the payload gives its manifest. Instead, it stores any.
    MatchManifest,

    /// M2: a bundle is synced before it is acknowledged. Instead, memory is enough.
    SyncFirst,
    /// M2: it is synced to the mirror too. Instead, the data directory is enough.
    MirrorFirst,
    /// M2: an acknowledgement counts only for the digest that it names. Instead, for its cursor.
    AcknowledgeByName,
    /// M2: acknowledging a tip takes all its uncommitted ancestors. Instead, only the tip.
    HoldAncestors,
    /// M2: it takes none that is committed. Instead, a hole in the log stops the lane.
    SkipCommittedAncestors,

    /// M3: a report takes a quorum's acknowledgements. Instead, f+1.
    QuorumAcknowledges,
    /// M3: f+1 reports make a member report too. Instead, only acknowledgements do.
    RelayReports,
    /// M3: a report is as old as the messages that it rests on. Instead, it is new.
    ReportKeepsStamp,
    /// M4: acknowledgements and reports expire as the log grows. Instead, they outlive lost disks.
    Lease,
    /// M4: a voter judges their age at the block's parent. Instead, at its own last commit.
    LeaseAtParent,

    /// M5: a voter that lacks a bundle needs f+1 reports. Instead, f.
    HonestReport,
    /// M5: a voter checks that a tip descends from the lane's last. Instead, only that it is higher.
    CheckDescent,
    /// M6: a leader relies on reports once it has a quorum's. Instead, f+1.
    QuorumReports,

    /// M7: a verdict takes f+1 claims. Instead, f.
    HonestClaim,
    /// M7: claims also decide that a bundle is bad. Instead, only the member's own check does.
    ClaimBadBundles,

    /// M8: a member keeps a bundle that is not ordered yet. Instead, it may drop it for room or age.
    KeepUnordered,
    /// M8: it keeps a bundle until a rival commits. Instead, until a rival has a QC.
    KeepUntilRivalCommits,
    /// M8: it keeps a committed bundle until that is settled. Instead, until it is committed.
    KeepUntilSettled,

    /// M9: a member is whole only once it has the payloads. Instead, manifests are enough.
    RefillPayloads,
    /// M9: it refills its earlier log after every start. Instead, only if its disk is empty.
    RefillAtEveryStart,
    /// M9: it refills until its forgotten acknowledgements have expired. Instead, up to its fresh block.
    OutlastLease,
    /// M9: it waits only for committed bundles. Instead, also for all that peers acknowledge.
    RefillOnlyCommitted,
}
