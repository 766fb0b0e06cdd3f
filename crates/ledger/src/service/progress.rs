//! Watching a catch-up (G22f), so that one that stands still says why.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Ledger, writer::Command};

/// How often a catch-up sees whether it has waited long enough for a draft.
const TICK: Duration = Duration::from_millis(250);
/// A catch-up that has taken nothing for this long is logged, and again as often.
const REPORT_PERIOD: Duration = Duration::from_secs(10);

impl Ledger {
    pub(super) async fn watch_catch_up(&self) {
        let mut tip = self.tip.clone();
        let (mut reached, mut since) = (None, Instant::now());
        while let Ok(progress) =
            tip.wait_for(|tip| tip.wanted.is_some()).await.map(|it| (it.lack, it.written))
        {
            if reached.replace(progress) != Some(progress) {
                since = Instant::now();
            } else if since.elapsed() >= REPORT_PERIOD {
                since = Instant::now();
                self.catch_up_report().inspect(|report| tracing::error!("{report}"));
            }
            sleep(TICK).await;
            _ = self.commands.send(Command::Tick).await;
        }
    }

    /// What a catch-up lacks next, and whom it has asked. `None` if there is no catch-up.
    pub(super) fn catch_up_report(&self) -> Option<String> {
        let lack = self.tip.borrow().lack?;
        let (committee, called) = (self.committee(), self.witnesses.called());
        let (asked, silent): (Vec<_>, Vec<_>) =
            committee.ids().partition(|&member| called.contains(member));
        let [asked, silent] = [asked, silent].map(|all| Vec::from_iter(all.iter().map(|it| it.0)));
        let archives = match self.archives.is_empty() {
            true => "it was started with no --archive",
            false => "it has asked each --archive",
        };
        Some(format!(
            "the ledger is catching up, and lacks {lack}: {archives}; it has asked members {asked:?} \
             of epoch {}; members {silent:?} have not called",
            committee.epoch()
        ))
    }
}
