//! Counting what members have said, in bounded space whatever they say.

use std::collections::{BTreeMap, VecDeque};

use larkspur_proof::{Height, MemberId};

/// Each member's last few messages of one kind.
pub struct Recent<T> {
    by_member: Vec<VecDeque<T>>,
    capacity: usize,
}

impl<T> Recent<T> {
    /// Keeps `capacity` items for each member.
    pub fn new(members: usize, capacity: usize) -> Self {
        Self { by_member: (0..members).map(|_| VecDeque::new()).collect(), capacity }
    }

    /// Adds a member's newest item. At the bound, a member pushes out only what it said itself.
    pub fn push(&mut self, member: MemberId, item: T) {
        let items = &mut self.by_member[member.index()];
        items.truncate(self.capacity - 1);
        items.push_front(item);
    }

    /// What `member` said, newest first.
    pub fn of(&mut self, member: MemberId) -> &mut VecDeque<T> {
        &mut self.by_member[member.index()]
    }

    /// Whether `member` has lately said this.
    pub fn has(&self, member: MemberId, item: &T) -> bool
    where
        T: PartialEq,
    {
        self.by_member[member.index()].contains(item)
    }

    /// The newest item from `member`.
    pub fn newest(&self, member: MemberId) -> Option<&T> {
        self.by_member[member.index()].front()
    }

    /// Each member's newest item that `wanted` accepts, in the order of their numbers.
    pub fn find(&self, wanted: impl Fn(&T) -> bool) -> impl Iterator<Item = (MemberId, &T)> {
        let members = (0..).map(MemberId).zip(&self.by_member);
        members.filter_map(move |(member, items)| Some((member, items.iter().find(|i| wanted(i))?)))
    }
}

/// One item from each member for each height, in a sliding window of heights.
pub(crate) struct ByHeight<T> {
    floor: Height,
    heights: BTreeMap<Height, BTreeMap<MemberId, T>>,
}

impl<T> ByHeight<T> {
    const WINDOW: u64 = 256;

    /// Takes heights above `floor`.
    pub fn new(floor: Height) -> Self {
        Self { floor, heights: BTreeMap::new() }
    }

    /// What members said of a height, or `None` if it is outside the window.
    pub fn at_mut(&mut self, height: Height) -> Option<&mut BTreeMap<MemberId, T>> {
        let inside = height > self.floor && height <= self.floor.plus(Self::WINDOW);
        inside.then(|| self.heights.entry(height).or_default())
    }

    pub fn at(&self, height: Height) -> impl Iterator<Item = (MemberId, &T)> {
        self.heights.get(&height).into_iter().flatten().map(|(&member, item)| (member, item))
    }

    pub fn count(&self, height: Height) -> usize {
        self.heights.get(&height).map_or(0, BTreeMap::len)
    }

    pub fn forget(&mut self, member: MemberId) {
        self.heights.values_mut().for_each(|said| drop(said.remove(&member)));
    }

    pub fn raise_floor(&mut self, floor: Height) {
        assert!(floor > self.floor, "the window only moves up");
        self.floor = floor;
        self.heights = self.heights.split_off(&floor.next());
    }
}

/// The `n`th highest value, counting from 1: the highest that `n` of them reach.
pub fn nth_highest<T: Ord + Copy>(values: impl Iterator<Item = T>, n: usize) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    let at = values.len().checked_sub(n)?;
    Some(*values.select_nth_unstable(at).1)
}
