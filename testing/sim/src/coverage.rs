//! Counts how often each rare path is taken. A campaign that never takes one has not tested it.

use std::{fmt, ops::AddAssign};

/// Declares an enum of plain variants, and `ALL`, which lists them.
macro_rules! listed {
    ($(#[$meta:meta])* $name:ident { $($(#[$doc:meta])* $variant:ident,)* }) => {
        $(#[$meta])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum $name {
            $($(#[$doc])* $variant,)*
        }

        impl $name {
            /// Every one.
            pub const ALL: &[Self] = &[$(Self::$variant),*];
        }
    };
}

pub(crate) use listed;

listed! {
    /// Something that an honest member, or the ledger, does only now and then.
    Path {
        /// A view ended by a TC.
        Tc,
        /// A member proposed in another's view.
        Deputy,
        /// A batch was certified through a later one.
        Voucher,
        /// A member answered its clients with an early certificate.
        EarlyCertificate,
        /// A member left a view by a TC without having committed a block that had an early certificate.
        TcAfterEarlyCertificate,
        /// A member took an early share back (C9).
        AbandonedEarlyShare,
        /// A member restarted with an early share whose batch was not in its log.
        RestartAfterEarlyShare,
        /// A missing block was fetched.
        FetchedBlock,
        /// A missing bundle was fetched.
        FetchedBundle,
        /// A bulk bundle was fetched.
        FetchedBulkBundle,
        /// A member sent transactions in its bulk lane, after others in its light one.
        MovedToBulk,
        /// The other way round.
        ReturnedToLight,
        /// A bundle was reported overdue.
        OverdueBundle,
        /// A round came from a peer.
        FetchedRound,
        /// A batch was served to a peer.
        ServedBatch,
        /// A batch was read from the ledger.
        LedgerBatch,
        /// A batch was asked for that had been pruned.
        PrunedBatch,
        /// A member checked more of a block than its own share.
        FallbackCheck,
        /// A check found a forged transaction.
        ForgeryFound,
        /// A Byzantine member was blamed.
        Blame,
        /// A flooder was throttled.
        Overdraft,
        /// A member restarted with a safety state newer than its records.
        TornWrite,
        /// A member signed again after a wipe.
        RecoveredFromWipe,
        /// A member noticed a rollback, and later signed again.
        RecoveredFromRollback,
        /// A member whose old disk nobody exposed said that it was ready (R12).
        ReadyAfterRollback,
        /// An empty disk started after height 1.
        MidwayStart,
        /// A member opened a second incarnation of its lane without a restart.
        LaneReopened,
        /// A member went by the others' clocks rather than its own.
        ClockOverruled,
        /// A forced slot was void.
        Void,
        /// A transaction was forced that had already settled.
        ForcedSettled,
        /// A transaction was refused as its segment was full.
        SegmentFull,
        /// A transaction expired on the way.
        Expired,
    }
}

/// How often each path was taken.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage([u64; Path::ALL.len()]);

impl Coverage {
    pub(crate) fn note(&mut self, path: Path) {
        self.note_if(true, path);
    }

    pub(crate) fn note_if(&mut self, is_taken: bool, path: Path) {
        self.0[path as usize] += u64::from(is_taken);
    }

    /// How often `path` was taken.
    pub fn count(&self, path: Path) -> u64 {
        self.0[path as usize]
    }

    /// Forgets every path but this one.
    pub(crate) fn keep_only(&mut self, path: Path) {
        let count = self.count(path);
        *self = Self::default();
        self.0[path as usize] = count;
    }

    /// The paths that were never taken.
    pub fn missed(&self) -> Vec<Path> {
        Path::ALL.iter().copied().filter(|&path| self.count(path) == 0).collect()
    }
}

impl AddAssign<&Self> for Coverage {
    fn add_assign(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(count, more)| *count += more);
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Path::ALL.iter().try_for_each(|&path| writeln!(f, "{:>12} {path:?}", self.count(path)))
    }
}
