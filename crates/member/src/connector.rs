//! Gives each epoch its links. Those of a planned epoch are opened ahead, so that the switch waits
//! for no handshake.

use std::sync::Arc;

use larkspur_api::budget::Budget;
use larkspur_proof::{Committee, MemberSet};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{mpsc, watch},
};

use crate::{
    Config,
    input::Input,
    keys::Seat,
    links::{Context, Links, Port, WAITING_MESSAGES},
    metrics::Metrics,
    pool::Pool,
    tasks::Tasks,
};

/// One epoch's links, and the queue in which their messages wait for its replica.
pub struct Connected {
    pub links: Links,
    pub inputs: mpsc::Receiver<Input>,
    pub input_sender: mpsc::Sender<Input>,
    /// Cancelling these closes the links.
    pub tasks: Tasks,
}

pub struct Connector {
    pub port: Port,
    pub runtime: Handle,
    pub pool: Pool,
    pub budget: Budget,
    pub pinned: Arc<Committee>,
    pub settings: watch::Receiver<Config>,
    pub metrics: Arc<Metrics>,
    pub ahead: Mutex<Option<(Arc<Committee>, Connected)>>,
}

impl Connector {
    /// Opens the links of a committee that may take over, in place of any other's.
    pub fn open_ahead(&self, committee: &Arc<Committee>, seat: &Seat) {
        let mut ahead = self.ahead.lock();
        let connected = self.reuse_or_open(ahead.take(), committee, seat);
        *ahead = Some((committee.clone(), connected));
    }

    /// The members of that committee to which a link is up.
    pub fn linked_ahead(&self) -> MemberSet {
        let Some((committee, connected)) = &*self.ahead.lock() else { return MemberSet::default() };
        committee.ids().filter(|&peer| connected.links.queue(peer).is_open()).collect()
    }

    pub fn close_ahead(&self) {
        self.ahead.lock().take().into_iter().for_each(|(_, connected)| connected.tasks.cancel());
    }

    /// The links for this committee's replica.
    pub fn connect(&self, committee: &Arc<Committee>, seat: &Seat) -> Connected {
        self.reuse_or_open(self.ahead.lock().take(), committee, seat)
    }

    fn reuse_or_open(
        &self,
        ahead: Option<(Arc<Committee>, Connected)>,
        committee: &Arc<Committee>,
        Seat { me, keys }: &Seat,
    ) -> Connected {
        match ahead {
            Some((planned, connected)) if planned.file() == committee.file() => return connected,
            Some((_, other)) => other.tasks.cancel(),
            None => {}
        }
        let Self { port, pool, budget, pinned, settings, metrics, .. } = self;
        let (input_sender, inputs) = mpsc::channel(WAITING_MESSAGES * (committee.size() + 1));
        let tasks = Tasks::on(&self.runtime);
        let context = Context {
            committee,
            pinned,
            me: *me,
            keys,
            settings,
            inputs: &input_sender,
            pool,
            budget,
            metrics,
        };
        Connected { links: Links::start(port, &tasks, &context), inputs, input_sender, tasks }
    }
}
