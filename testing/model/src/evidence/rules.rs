//! What the honest member may do, and whom evidence names.

use super::{
    Blame, SafetyState, Step,
    header::{Header, Rank, View},
};

/// A rule that the model can leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum Rule {
    /// One chain of headers (C1): views never fall along it.
    ViewsNeverFall,
    /// Tentative headers (C7): each follows the head, and replaces none.
    TentativeFollowsHead,
    /// Tentative headers (C7): none is above the recorded QC.
    TentativeUpToQc,
    /// Tentative headers (C7): none has a TC.
    NoTentativeTc,
    /// Tentative headers (C7): they are on disk, and so outlast a crash.
    TentativeOnDisk,
    /// Early shares (C8): a commit does not stand in for the recorded QC.
    RecordBeforeEarlyShare,
    /// Early shares (C8): none in a view given up.
    NoEarlyShareAfterTimeout,
    /// Abandoning (C9): the rival has a TC.
    AbandonByTc,
    /// Abandoning (C9): the TC is for the view before the rival's.
    TcOfViewBefore,
    /// Abandoning (C9): the TC gives up the view of the first tentative header.
    TcGivesUpFirstView,
    /// Abandoning (C9): it gives up that of the last, too.
    TcGivesUpLastView,
    /// Abandoning (C9): it names no rank above the tip's.
    TcNamesLowerRank,
    /// Early certificates (C10): the two kinds of share have different tags.
    TwoTags,
    /// Early certificates (C10): they vouch for no other header.
    NoEarlyVouchers,
    /// Evidence (A1): two certificates alone name nobody if the one of the lower view is early.
    TwoCertificatesAreNotEnough,
    /// Evidence (A3): the opening is the one that leaves the early certificate's view, and not that
    /// of the rival's own view.
    OpeningOfTheNextView,
    /// Epochs: the blocks after an epoch's last header become no headers, not even tentative ones.
    NothingAfterClosing,
    /// Epochs: an epoch's last header is a rival like any other, and does not name culprits alone.
    ClosingIsNoException,
    /// Old disk (R2): early shares count.
    NoticeEarlyShares,
    /// Old disk (R2): they are compared with the head, and not with the tip.
    NoticeByHead,
    /// Freshness (R7): a member reports the height of its head, and not of its tip.
    ReportHead,
}

/// A header that the member answers for, as the signer of a certificate.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Claim {
    pub header: Header,
    pub is_early: bool,
}

impl Blame {
    pub(super) fn keeps(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }

    /// Whether `rule` is met, or is left out.
    fn obeys(&self, rule: Rule, is_met: bool) -> bool {
        is_met || !self.keeps(rule)
    }

    /// The member's safety state after a step, or `None` if it refuses or halts.
    pub(super) fn after(&self, me: &SafetyState, step: &Step) -> Option<SafetyState> {
        let mut me = me.clone();
        match step {
            Step::Record(rank) => me.high = me.high.max(*rank),
            Step::TimeOut(view) => me.timed_out = me.timed_out.max(*view),
            Step::Tentative(header) if me.head.extends(header) => {}
            Step::Tentative(header) => {
                me.head = self.may_run_ahead(&me, header).then(|| header.clone())?;
            }
            Step::Commit(header) => {
                if !self.follows(&me.tip, header) {
                    return None;
                }
                if !me.head.extends(header) {
                    let is_free = me.head == me.tip || self.may_abandon(&me, header);
                    me.head = is_free.then(|| header.clone())?;
                }
                me.tip = header.clone();
            }
            Step::Crash if self.keeps(Rule::TentativeOnDisk) => {}
            Step::Crash => me.head = me.tip.clone(),
            Step::CopyDisk => {}
        }
        Some(me)
    }

    /// One chain of headers (C1).
    fn follows(&self, parent: &Header, header: &Header) -> bool {
        header.parent() == *parent
            && self.obeys(Rule::ViewsNeverFall, header.view() >= parent.view())
    }

    /// Tentative headers (C7). A Byzantine quorum can put any block under a QC.
    fn may_run_ahead(&self, me: &SafetyState, header: &Header) -> bool {
        let replaces = !self.keeps(Rule::TentativeFollowsHead) && self.follows(&me.tip, header);
        (self.follows(&me.head, header) || replaces)
            && self.obeys(Rule::TentativeUpToQc, header.rank() <= me.high)
            && self.obeys(Rule::NoTentativeTc, header.tc().is_none())
    }

    /// Early shares (C8).
    pub(super) fn may_share_early(&self, me: &SafetyState, header: &Header) -> bool {
        me.head.extends(header)
            && header.height() >= me.tip.height()
            && self.obeys(Rule::RecordBeforeEarlyShare, header.rank() <= me.high)
            && self.obeys(Rule::NoEarlyShareAfterTimeout, header.view() > me.timed_out)
    }

    /// Abandoning (C9).
    fn may_abandon(&self, me: &SafetyState, rival: &Header) -> bool {
        let Some((view, high)) = rival.tc() else { return !self.keeps(Rule::AbandonByTc) };
        let first = me.head.up_to(rival.height());
        let gives_up = |header: &Header| rival.view() > header.view();
        self.obeys(Rule::TcOfViewBefore, view + 1 == rival.view())
            && (!self.keeps(Rule::TcGivesUpFirstView)
                || (gives_up(&first) && self.obeys(Rule::TcGivesUpLastView, gives_up(&me.head))))
            && self.obeys(Rule::TcNamesLowerRank, high <= me.tip.rank())
    }

    /// Old disk (R2): whether a member that is shown its early share at `rank` starts to recover.
    pub(super) fn has_forgotten(&self, me: &SafetyState, rank: Rank) -> bool {
        let known = if self.keeps(Rule::NoticeByHead) { &me.head } else { &me.tip };
        self.keeps(Rule::NoticeEarlyShares) && rank > known.rank() && rank.0 > me.timed_out
    }

    /// Freshness (R7): how high the member says that it has signed.
    pub(super) fn reported_height(&self, me: &SafetyState) -> u8 {
        if self.keeps(Rule::ReportHead) { me.head.height() } else { me.tip.height() }
    }

    /// Whether the two claims are, or can be made into, evidence that names all who signed both
    /// (A1, A3). `lower` is of no later view than `rival`.
    pub(super) fn names_common_signers(&self, lower: &Claim, rival: &Header) -> bool {
        let view = lower.header.view();
        let needs_opening = lower.is_early
            && view < rival.view()
            && self.keeps(Rule::TwoCertificatesAreNotEnough)
            && (self.keeps(Rule::ClosingIsNoException) || !rival.link().closes);
        let has_no_excuse = |opening: Header| {
            !opening.tc().is_some_and(|tc| Self::contradicts(tc, lower.header.rank()))
        };
        lower.header.conflicts_with(rival)
            && (!needs_opening || self.openings(rival, view).any(has_no_excuse))
    }

    /// The headers of `rival`'s chain that evidence accepts as its opening after `view` (A3).
    pub(super) fn openings(&self, rival: &Header, view: View) -> impl Iterator<Item = Header> {
        let view = if self.keeps(Rule::OpeningOfTheNextView) { view } else { rival.view() - 1 };
        rival.chain().filter(move |header| header.parent().view() <= view && view < header.view())
    }

    /// Whether no honest member signs both a timeout like this and an early share at `rank` (A2).
    pub(super) fn contradicts((view, high): (View, Rank), rank: Rank) -> bool {
        view >= rank.0 && high < rank
    }
}
