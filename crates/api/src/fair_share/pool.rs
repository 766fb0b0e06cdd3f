//! Fair shares of a resource that can be taken back.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use parking_lot::Mutex;

use super::Party;

/// A limited resource, lent out in [`Lease`]s.
///
/// Whenever more is leased than there is, the largest lease of the party that holds the most is
/// revoked. Among equals the newest gives way. So a party that asks for more than its share is
/// refused, and does not disturb work that is under way.
///
/// The parties of one [site](Party::site) count together, so the site that holds the most is chosen first.
///
/// A lease that is [marked as idle](Marker) gives way first, the longest idle before the others: one
/// of that party's, or anyone's if no party holds more than a few units.
#[derive(Clone)]
pub struct Pool(Arc<Mutex<State>>);

/// A part of a [`Pool`], which is returned when it is dropped.
pub struct Lease {
    pool: Pool,
    rank: Rank,
}

/// Tells a [`Pool`] when a lease is not being used. It does not keep the lease alive.
pub struct Marker {
    pool: Pool,
    rank: Rank,
}

/// As many connections as one feed may use. A party that holds more cannot push out others' idle
/// leases, or it could close every connection between two of its calls.
const FEW_UNITS: usize = 16;

/// Identifies a lease. Among equals, the greatest rank gives way.
type Rank = i64;
type Revoke = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    capacity: usize,
    used: usize,
    last_rank: Rank,
    /// 1 if the newest lease gives way, and -1 if the oldest does.
    rank_step: Rank,
    leases: HashMap<Rank, Entry>,
    /// Only parties that have a lease.
    parties: HashMap<Party, Holdings>,
    /// Only sites that have a lease.
    sites: HashMap<Party, Site>,
    /// [`Site::key`] of each site. The last one gives way.
    by_size: BTreeSet<(usize, Rank)>,
    /// Counts the times that a lease has become idle.
    idlings: u64,
    /// The idle leases, by [`Entry::idle_since`].
    idle: BTreeMap<u64, Rank>,
}

struct Entry {
    party: Party,
    amount: usize,
    revoke: Revoke,
    /// [`State::idlings`] when it became idle.
    idle_since: Option<u64>,
}

#[derive(Default)]
struct Holdings {
    total: usize,
    leases: BTreeSet<(usize, Rank)>,
    idle: BTreeMap<u64, Rank>,
}

impl Holdings {
    /// The party's total, and the lease that it would lose first.
    fn key(&self) -> Option<(usize, Rank)> {
        self.leases.last().map(|&(_, rank)| (self.total, rank))
    }
}

#[derive(Default)]
struct Site {
    total: usize,
    /// [`Holdings::key`] of each of its parties.
    parties: BTreeSet<(usize, Rank)>,
}

impl Site {
    /// The site's total, and the lease that it would lose first.
    fn key(&self) -> Option<(usize, Rank)> {
        self.parties.last().map(|&(_, rank)| (self.total, rank))
    }
}

impl Pool {
    /// A pool of `capacity` units.
    pub fn new(capacity: usize) -> Self {
        Self(Arc::new(Mutex::new(State { capacity, rank_step: 1, ..State::default() })))
    }

    /// A pool for leases that honest parties need only briefly, such as handshakes. Among equals
    /// the oldest gives way, so that nobody can keep others out just by staying.
    pub fn transient(capacity: usize) -> Self {
        Self(Arc::new(Mutex::new(State { capacity, rank_step: -1, ..State::default() })))
    }

    /// Raises the capacity, unless it is that high already.
    pub fn grow_to(&self, capacity: usize) {
        let mut state = self.0.lock();
        state.capacity = state.capacity.max(capacity);
    }

    /// How much more can be leased before anyone gives way.
    pub fn room(&self) -> usize {
        let state = self.0.lock();
        state.capacity.saturating_sub(state.used)
    }

    /// How much is leased.
    pub fn used(&self) -> usize {
        self.0.lock().used
    }

    /// Leases `amount` to `party`, or returns `None` if that party is the one to give way.
    ///
    /// `revoke` is called if the lease is later taken back. It must free the resource promptly.
    pub fn lease(
        &self,
        party: Party,
        amount: usize,
        revoke: impl FnOnce() + Send + 'static,
    ) -> Option<Lease> {
        let mut state = self.0.lock();
        state.last_rank += state.rank_step;
        let rank = state.last_rank;
        state.insert(rank, Entry { party, amount, revoke: Box::new(revoke), idle_since: None });
        let evicted = state.evict();
        let is_granted = state.leases.contains_key(&rank);
        drop(state);
        evicted.into_iter().filter(|(other, _)| *other != rank).for_each(|(_, revoke)| revoke());
        is_granted.then(|| Lease { pool: self.clone(), rank })
    }
}

impl Marker {
    /// Marks the lease as idle from now on, or as in use. It does nothing once the lease has ended.
    pub fn set_idle(&self, is_idle: bool) {
        let mut state = self.pool.0.lock();
        let Some(entry) = state.remove(self.rank) else { return };
        state.idlings += 1;
        let idle_since = is_idle.then_some(state.idlings);
        state.insert(self.rank, Entry { idle_since, ..entry });
    }
}

impl Lease {
    /// A lease counts as in use until this says otherwise.
    pub fn marker(&self) -> Marker {
        Marker { pool: self.pool.clone(), rank: self.rank }
    }

    /// Changes the amount. Growing may revoke any lease, this one included. A lease that has been
    /// revoked stays revoked.
    pub fn resize(&self, amount: usize) {
        let mut state = self.pool.0.lock();
        let Some(entry) = state.remove(self.rank) else { return };
        state.insert(self.rank, Entry { amount, ..entry });
        let evicted = state.evict();
        drop(state);
        evicted.into_iter().for_each(|(_, revoke)| revoke());
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        // The callback may own other leases, so it is dropped after the lock is released.
        let _entry = self.pool.0.lock().remove(self.rank);
    }
}

impl State {
    fn insert(&mut self, rank: Rank, entry: Entry) {
        self.used += entry.amount;
        self.update(entry.party, |holdings| {
            holdings.total += entry.amount;
            holdings.leases.insert((entry.amount, rank));
            holdings.idle.extend(entry.idle_since.map(|since| (since, rank)));
        });
        self.idle.extend(entry.idle_since.map(|since| (since, rank)));
        self.leases.insert(rank, entry);
    }

    fn remove(&mut self, rank: Rank) -> Option<Entry> {
        let entry = self.leases.remove(&rank)?;
        self.used -= entry.amount;
        self.update(entry.party, |holdings| {
            holdings.total -= entry.amount;
            holdings.leases.remove(&(entry.amount, rank));
            entry.idle_since.and_then(|since| holdings.idle.remove(&since));
        });
        entry.idle_since.and_then(|since| self.idle.remove(&since));
        Some(entry)
    }

    fn update(&mut self, party: Party, change: impl FnOnce(&mut Holdings)) {
        let mut holdings = self.parties.remove(&party).unwrap_or_default();
        let mut site = self.sites.remove(&party.site()).unwrap_or_default();
        if let Some(key) = site.key() {
            self.by_size.remove(&key);
        }
        if let Some(key) = holdings.key() {
            site.parties.remove(&key);
        }
        site.total -= holdings.total;
        change(&mut holdings);
        site.total += holdings.total;
        if let Some(key) = holdings.key() {
            site.parties.insert(key);
            self.parties.insert(party, holdings);
        }
        if let Some(key) = site.key() {
            self.by_size.insert(key);
            self.sites.insert(party.site(), site);
        }
    }

    fn next_to_give_way(&self) -> Option<Rank> {
        let &(total, rank) = self.by_size.last()?;
        let party = &self.parties[&self.leases[&rank].party];
        let idle = if total <= FEW_UNITS { &self.idle } else { &party.idle };
        Some(idle.values().next().copied().unwrap_or(rank))
    }

    /// Removes leases until the rest fit. The caller runs their callbacks outside the lock.
    fn evict(&mut self) -> Vec<(Rank, Revoke)> {
        let mut evicted = Vec::new();
        while self.used > self.capacity
            && let Some(rank) = self.next_to_give_way()
            && let Some(entry) = self.remove(rank)
        {
            evicted.push((rank, entry.revoke));
        }
        evicted
    }
}

#[cfg(test)]
mod tests {
    use tokio_util::sync::CancellationToken;

    use super::{super::host, *};

    type Watched = (Lease, CancellationToken);

    fn lease(pool: &Pool, number: u32, amount: usize) -> Option<Watched> {
        let revoked = CancellationToken::new();
        let token = revoked.clone();
        Some((pool.lease(host(number), amount, move || token.cancel())?, revoked))
    }

    fn take_all(pool: &Pool, number: u32) -> Vec<Watched> {
        std::iter::from_fn(|| lease(pool, number, 1)).collect()
    }

    fn live(leases: &[Watched]) -> usize {
        leases.iter().filter(|(_, revoked)| !revoked.is_cancelled()).count()
    }

    #[test]
    fn the_addresses_of_one_ipv6_site_keep_nobody_out() {
        let address = |it: u16| Party::Address([0x2001, 0xdb8, 0, it, 0, 0, 0, 0].into());
        let pool = Pool::new(2_000);
        let _held = Vec::from_iter((0..2_000).map(|it| pool.lease(address(it), 1, || ())));
        let newcomer = lease(&pool, 1, 1).expect("it is kept out");
        assert!(pool.lease(address(2_000), 1, || ()).is_none() && !newcomer.1.is_cancelled());
    }

    #[test]
    fn one_party_may_use_everything_and_each_of_several_gets_an_equal_share() {
        let (pool, mut parties) = (Pool::new(60), Vec::new());
        for count in 1..=6 {
            parties.push(take_all(&pool, count));
            assert!(parties.iter().all(|leases| live(leases) == 60 / count as usize));
        }
        drop(parties);
        let state = pool.0.lock();
        assert_eq!((state.used, state.parties.len(), state.by_size.len()), (0, 0, 0));
    }

    #[test]
    fn a_party_that_has_its_share_is_refused_and_revokes_nothing() {
        let pool = Pool::new(5);
        let (first, second) = (take_all(&pool, 1), take_all(&pool, 2));
        assert!(lease(&pool, 1, 1).is_none() && lease(&pool, 2, 1).is_none());
        assert_eq!((live(&first), live(&second)), (3, 2));
    }

    #[test]
    fn growth_revokes_the_largest_lease_of_the_largest_party() {
        let pool = Pool::new(100);
        let [small, large, other] =
            [(1, 25), (1, 35), (2, 40)].map(|(party, amount)| lease(&pool, party, amount).unwrap());
        other.0.resize(41);
        assert_eq!([&small, &large, &other].map(|it| it.1.is_cancelled()), [false, true, false]);
        large.0.resize(1);
        assert_eq!(pool.used(), 66);
        other.0.resize(76);
        assert!(other.1.is_cancelled() && !small.1.is_cancelled());
    }

    #[test]
    fn the_longest_idle_lease_gives_way_before_a_newcomer() {
        let pool = Pool::new(3);
        let leases: Vec<_> = (0..3).map(|party| lease(&pool, party, 1).unwrap()).collect();
        for (index, is_idle) in [(0, true), (2, true), (1, true), (0, false)] {
            leases[index].0.marker().set_idle(is_idle);
        }
        let first = lease(&pool, 7, 1).unwrap();
        assert!(leases[2].1.is_cancelled() && live(&leases) == 2);
        let second = lease(&pool, 7, 1).unwrap();
        assert!(lease(&pool, 8, 1).is_some() && second.1.is_cancelled());
        assert!(!leases[0].1.is_cancelled() && !first.1.is_cancelled());
    }

    #[test]
    fn a_party_that_holds_many_pushes_out_only_its_own_idle_leases() {
        let pool = Pool::new(FEW_UNITS + 2);
        let light = lease(&pool, 1, 1).unwrap();
        light.0.marker().set_idle(true);
        let heavy = take_all(&pool, 2);
        heavy[3].0.marker().set_idle(true);
        assert_eq!(take_all(&pool, 2).len(), 1);
        assert!(heavy[3].1.is_cancelled() && !light.1.is_cancelled());
    }

    #[test]
    fn a_transient_pool_admits_a_newcomer_however_many_parties_fill_it() {
        let pool = Pool::transient(3);
        let leases: Vec<_> = (0..4).map(|party| lease(&pool, party, 1).unwrap()).collect();
        assert!(leases[0].1.is_cancelled() && live(&leases) == 3);
    }
}
