//! The threads that a member takes, where its configuration does not say.

use std::num::NonZero;

use crate::Config;

/// More threads than a full block has groups of signatures would only wake each other.
const MOST_CHECKS: usize = 12;

/// How many threads each kind of work may have. The first three are the settings of the same names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sizing {
    /// Threads for the links to other members.
    pub link_threads: usize,
    /// Threads that serve clients' connections.
    pub io_threads: usize,
    /// Threads that check the signatures of this member's own clients.
    pub checker_threads: usize,
    /// Threads that check the signatures in other members' bundles.
    pub checks: usize,
    /// Threads that decode urgent messages. As many decode the others.
    pub decodes: usize,
}

impl Sizing {
    /// The cores that this process may use.
    pub fn cores() -> usize {
        std::thread::available_parallelism().map_or(1, NonZero::get)
    }

    /// For a member that has so many cores. Each further thread costs wake-ups at any load, so a machine
    /// gets it only if it could carry a load that needs it.
    pub fn for_cores(cores: usize) -> Self {
        let for_clients = (cores / 4).clamp(1, 3);
        Self {
            link_threads: for_clients,
            io_threads: for_clients,
            checker_threads: for_clients,
            checks: (cores * 3 / 4).clamp(1, MOST_CHECKS),
            decodes: (cores / 4).clamp(1, 4),
        }
    }

    /// The threads that both kinds of check share. Each kind leaves the other at least one. On eight
    /// cores or more they leave the replica a core.
    pub fn check_threads(&self) -> usize {
        self.checks.max(self.checker_threads) + 1
    }

    /// For this machine, except where `config` has a setting.
    pub fn of(config: &Config) -> Self {
        Self::with_cores(config, Self::cores())
    }

    fn with_cores(config: &Config, cores: usize) -> Self {
        let (limits, sized) = (&config.limits, Self::for_cores(cores));
        Self {
            link_threads: config.link_threads.map_or(sized.link_threads, NonZero::get),
            io_threads: limits.io_threads.map_or(sized.io_threads, NonZero::get),
            checker_threads: limits.checker_threads.map_or(sized.checker_threads, NonZero::get),
            ..sized
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_follow_the_cores_unless_they_are_set() {
        let address = ([127, 0, 0, 1], 0).into();
        let mut config = Config::new(address, address, address);
        let threads = |config: &Config, cores| {
            let sizing = Sizing::with_cores(config, cores);
            [sizing.link_threads, sizing.io_threads, sizing.checker_threads]
        };
        let sized = [1, 7, 8, 64].map(|cores| threads(&config, cores));
        assert_eq!(sized, [[1, 1, 1], [1, 1, 1], [2, 2, 2], [3, 3, 3]]);
        assert_eq!([1, 4, 8, 64].map(|it| Sizing::for_cores(it).check_threads()), [2, 4, 7, 13]);
        (config.link_threads, config.limits.checker_threads) = (NonZero::new(1), NonZero::new(9));
        assert_eq!(threads(&config, 8), [1, 2, 9]);
    }
}
