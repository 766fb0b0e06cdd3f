//! A cache that is bounded by the memory of its values.

use std::hash::Hash;

use lru::LruCache;
use parking_lot::Mutex;

/// The values that were used last. It always keeps the newest, however large.
pub struct Cache<K, V> {
    max_bytes: usize,
    held: Mutex<Held<K, V>>,
}

/// Each value with its size, and the sum of those.
type Held<K, V> = (LruCache<K, (V, usize)>, usize);

impl<K: Hash + Eq, V: Clone> Cache<K, V> {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, held: Mutex::new((LruCache::unbounded(), 0)) }
    }

    pub fn get(&self, key: K) -> Option<V> {
        self.held.lock().0.get(&key).map(|(value, _)| value.clone())
    }

    /// `owned_bytes` is about what the value points to.
    pub fn insert(&self, key: K, value: V, owned_bytes: usize) {
        let (bytes, (values, total)) = (size_of::<(K, V)>() + owned_bytes, &mut *self.held.lock());
        *total += bytes;
        *total -= values.put(key, (value, bytes)).map_or(0, |(_, replaced)| replaced);
        while *total > self.max_bytes && values.len() > 1 {
            *total -= values.pop_lru().map_or(0, |(_, (_, evicted))| evicted);
        }
    }

    pub fn remove(&self, key: K) {
        let (values, total) = &mut *self.held.lock();
        *total -= values.pop(&key).map_or(0, |(_, removed)| removed);
    }

    pub fn clear(&self) {
        *self.held.lock() = (LruCache::unbounded(), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_value_that_was_used_longest_ago_makes_room() {
        let cache = Cache::new(2_500);
        [1_u8, 2, 2].into_iter().for_each(|key| cache.insert(key, key, 1_000));
        assert_eq!(cache.get(1), Some(1));
        cache.insert(3, 3, 1_000);
        assert_eq!([1, 2, 3].map(|key| cache.get(key)), [Some(1), None, Some(3)]);
        cache.insert(4, 4, 9_000);
        assert_eq!([1, 3, 4].map(|key| cache.get(key)), [None, None, Some(4)]);
    }
}
