//! Hierarchical start-time fair queueing (Goyal, Vin and Cheng, 1996): among clients by weight,
//! then equally among a client's addresses, then equally among an address's connections. So more
//! addresses or connections gain a client nothing.

use std::collections::{BTreeMap, BTreeSet};

use super::credit::cost;
use crate::Load;

/// Virtual time advances by this much for one unit of cost at weight 1.
const TICKS_PER_COST: u128 = 1 << 16;
/// The most cost that an idle node saves up. Within it, a light client goes before any backlog.
const SAVED_COST: u128 = 256 << 10;

/// A client, one of its addresses, and one connection from there.
pub type Path = [u128; 3];

/// The root of the hierarchy, or anything below it. A node is *ready* if a connection at or below
/// it has something to be served.
#[derive(Default)]
pub struct Node {
    /// What is in flight at or below this node.
    pub held: Load,
    weight: u128,
    /// When its next transaction starts, in its parent's virtual time.
    start: u128,
    children: BTreeMap<u128, Node>,
    /// The children that are ready, by `start`.
    ready: BTreeSet<(u128, u128)>,
    /// The latest `start` of any child that has been served.
    virtual_time: u128,
    /// The latest time at which anything that has been served finishes.
    latest_finish: u128,
}

impl Node {
    /// Adds `load` to what is in flight along `path`, which is created if it is new. `weight` is
    /// that of its first step.
    pub fn hold(&mut self, path: &[u128], weight: u16, load: Load) {
        self.held += load;
        if let [key, rest @ ..] = path {
            // A newcomer starts after the present, or a succession of them could keep an old child
            // waiting for ever. But it pays for at most one transaction, at its own weight.
            let step = u128::from(cost(Load { transactions: 1, bytes: 0 })) * TICKS_PER_COST;
            let start = self.latest_finish.min(self.virtual_time + step / u128::from(weight));
            let child = self.children.entry(*key).or_insert(Self { start, ..Self::default() });
            child.weight = weight.into();
            child.hold(rest, 1, load);
        }
    }

    pub fn release(&mut self, path: &[u128], load: Load) {
        self.held -= load;
        if let [key, rest @ ..] = path {
            child(&mut self.children, key).release(rest, load);
        }
    }

    /// What is in flight at each step of `path`.
    pub fn held_along(&self, path: Path) -> [Load; 3] {
        let mut node = Some(self);
        path.map(|key| {
            node = node.and_then(|node| node.children.get(&key));
            node.map_or(Load::default(), |node| node.held)
        })
    }

    pub fn knows(&self, client: &u128) -> bool {
        self.children.contains_key(client)
    }

    /// Among how many this connection would share its client's service, if it were ready.
    pub fn sharers(&self, [client, address, connection]: Path) -> u64 {
        let Some(client) = self.children.get(&client) else { return 1 };
        let in_address = client.children.get(&address).map(|node| node.ready_with(connection));
        client.ready_with(address) * in_address.unwrap_or(1)
    }

    fn ready_with(&self, key: u128) -> u64 {
        let is_ready =
            self.children.get(&key).is_some_and(|it| self.ready.contains(&(it.start, key)));
        self.ready.len() as u64 + u64::from(!is_ready)
    }

    /// The connection whose turn it is.
    pub fn next(&self) -> Option<Path> {
        let (mut node, mut path) = (self, Path::default());
        for step in &mut path {
            let &(_, key) = node.ready.first()?;
            (*step, node) = (key, &node.children[&key]);
        }
        Some(path)
    }

    /// Charges the connection that [`Self::next`] named for one transaction.
    pub fn serve(&mut self, path: &[u128], cost: u64) {
        if let [key, rest @ ..] = path {
            let child = child(&mut self.children, key);
            self.ready.remove(&(child.start, *key));
            self.virtual_time = self.virtual_time.max(child.start);
            child.start += u128::from(cost) * TICKS_PER_COST / child.weight;
            self.latest_finish = self.latest_finish.max(child.start);
            self.ready.insert((child.start, *key));
            child.serve(rest, cost);
        }
    }

    /// Says whether a connection has something to be served, and charges it `surcharge`. Returns
    /// whether this node is then ready.
    pub fn set_ready(&mut self, path: &[u128], is_ready: bool, surcharge: u64) -> bool {
        let [key, rest @ ..] = path else { return is_ready };
        let child = child(&mut self.children, key);
        if !self.ready.remove(&(child.start, *key)) {
            let saved = SAVED_COST * TICKS_PER_COST / child.weight;
            child.start = child.start.max(self.virtual_time.saturating_sub(saved));
        }
        child.start += u128::from(surcharge) * TICKS_PER_COST / child.weight;
        if child.set_ready(rest, is_ready, surcharge) {
            self.ready.insert((child.start, *key));
        }
        !self.ready.is_empty()
    }

    /// Takes away what any node along `path` has saved up while it was idle.
    pub fn forfeit_savings(&mut self, path: &[u128]) {
        if let [key, rest @ ..] = path {
            let child = child(&mut self.children, key);
            if !self.ready.contains(&(child.start, *key)) {
                child.start = child.start.max(self.virtual_time);
            }
            child.forfeit_savings(rest);
        }
    }

    /// Removes a connection that has nothing in flight, and any node that it leaves childless.
    pub fn forget(&mut self, path: &[u128]) {
        if let [key, rest @ ..] = path {
            let child = child(&mut self.children, key);
            child.forget(rest);
            if child.children.is_empty() {
                self.children.remove(key);
            }
        }
    }
}

fn child<'a>(children: &'a mut BTreeMap<u128, Node>, key: &u128) -> &'a mut Node {
    children.get_mut(key).expect("a path is kept while it has anything in flight")
}
