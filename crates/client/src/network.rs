//! A client's options, and what all of its tasks share.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use larkspur_api::{Channel, v1::ledger_client::LedgerClient};
use larkspur_proof::{CertificateKind, Committee, MemberId};
use tokio::{runtime::Handle, sync::watch};

use crate::{
    Certificates, EthereumNode, Token, epochs::LedgerWatch, feed::NewestSeen, roster::Roster,
    search::Searches,
};

/// How a [`Client`](crate::Client) behaves. The defaults suit a committee on one continent.
#[derive(Clone, Debug)]
pub struct Options {
    /// Where to reach these members, instead of at their URLs in the pinned committee file. In later
    /// epochs, each applies for as long as a member has that URL.
    pub member_urls: BTreeMap<MemberId, String>,
    /// The same for members that join later, by their URLs in later committee files.
    pub later_urls: BTreeMap<String, String>,
    /// Where to reach the ledger, instead of at its URL in the committee file.
    pub ledger_url: Option<String>,
    /// On a network that settles on Ethereum, the node that says what is final. Pre-confirmations and
    /// certified feeds need none. All that rests on a round fails without it, with `NeedsChain`.
    pub ethereum: Option<Arc<dyn EthereumNode>>,
    /// On Ethereum: `ledger_url` is the caller's own follower, from which minutes of the log are read
    /// to show that a transaction is not in it. Otherwise only a ledger-only one is ever found dead.
    // Gains the answer "dead" for any transaction. Off because that reads gigabytes on a busy network.
    // Turn it on for a follower that you run (journals 880 and 1413).
    pub is_own_follower: bool,
    /// The credential to submit with. Without one, the client shares the anonymous allowance.
    pub token: Option<Token>,
    /// Followers for feeds to read from, instead of the members. The ledger still supplies what
    /// none of them has. Submissions and look-ups go to the members regardless.
    pub follower_urls: Vec<String>,
    /// The kind of certificate that submissions wait for. With `Early`, the default, they take
    /// whichever comes first.
    // `Final` gains evidence that names the culprits of any fork, even a whole quorum. Off because
    // it added 13 to 49 ms. Turn it on where blame matters more than that (journals 177 and 209).
    pub certificate: CertificateKind,
    /// Every submission ends within this time.
    pub deadline: Duration,
    /// How long a transaction that no member takes is tried again before it ends as refused.
    /// It is half of this while members are overloaded. While they are only behind, and
    /// confirmations keep coming, it is tried for longer, unless 120,000 are waiting so.
    pub refuse_after: Duration,
    /// A member that sends heartbeats is not doubted before its answer is this late. One that sends
    /// none is left after a third of this and a round trip. Keep it above the usual wait.
    pub hedge_after: Duration,
    /// The most submissions of one [`Submitter`](crate::Submitter) that may be unanswered, or
    /// answered and unread. Beyond it, submitting waits.
    pub max_in_flight: u32,
    /// Send even what is plainly invalid, such as an oversized payload, in order to test members.
    // Lets a test see members' own refusals. Off because the SDK can refuse such a transaction at
    // once. Turn it on only in tests. Not measured, and no journal entry.
    pub send_invalid: bool,
    /// Shared among clients of the same committee, it spares all but one of them each check. It
    /// also holds the closing proofs, so give one to start with those that you have.
    pub certificates: Option<Certificates>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            member_urls: BTreeMap::new(),
            later_urls: BTreeMap::new(),
            ledger_url: None,
            ethereum: None,
            is_own_follower: false,
            token: None,
            follower_urls: Vec::new(),
            certificate: CertificateKind::Early,
            deadline: Duration::from_secs(30),
            refuse_after: Duration::from_secs(1),
            hedge_after: Duration::from_millis(300),
            max_in_flight: 1 << 20,
            send_invalid: false,
            certificates: None,
        }
    }
}

/// Whom a client talks to, and what it checks their answers with.
pub(crate) struct Network {
    pub pinned: Arc<Committee>,
    pub options: Options,
    pub certificates: Certificates,
    /// Read it through [`Self::roster`], which keeps it up with `certificates`.
    pub roster: Mutex<Arc<Roster>>,
    pub ledger_watch: LedgerWatch,
    pub newest_seen: watch::Sender<NewestSeen>,
    pub searches: Searches,
    pub lookout: tokio::sync::Mutex<crate::restart::Lookout>,
    pub streamed: Mutex<crate::restart::Streamed>,
    pub runtime: Handle,
}

impl Network {
    /// The servers of the newest committee that is known.
    pub fn roster(&self) -> Arc<Roster> {
        let mut roster = self.roster.lock().expect("nothing panics under this lock");
        let newest = self.certificates.newest();
        if roster.committee.epoch() != newest.epoch() {
            let _inside = self.runtime.enter();
            *roster = Arc::new(roster.moved_to(newest, &self.options));
        }
        roster.clone()
    }

    pub fn ledger(&self) -> LedgerClient<Channel> {
        self.roster().ledger()
    }
}

/// This machine's clock, in Unix milliseconds.
pub(crate) fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().try_into().unwrap_or(u64::MAX)
}
