//! A machine's link to the network, whose bandwidth all its routes share.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// A capped link drops a packet that would wait for longer than this.
pub(crate) const QUEUE_TIME: Duration = Duration::from_millis(50);

/// One machine's link. By default it has no cap.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bandwidth(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    /// For each direction. 0 is no cap.
    mbit_per_s: AtomicU32,
    /// When all that has been put on it will have been sent, and received.
    free_at: [Mutex<Option<Instant>>; 2],
}

impl Bandwidth {
    /// 0 lifts the cap.
    pub(crate) fn set(&self, mbit_per_s: u32) {
        self.0.mbit_per_s.store(mbit_per_s, Relaxed);
    }

    fn cap(&self) -> Option<u32> {
        Some(self.0.mbit_per_s.load(Relaxed)).filter(|&it| it > 0)
    }
}

/// The sender's link, and then the receiver's.
#[derive(Clone, Debug)]
pub(super) struct Path(pub [Bandwidth; 2]);

impl Path {
    /// The paths from the first machine to the second, and back.
    pub(super) fn both_ways([near, far]: &[Bandwidth; 2]) -> [Self; 2] {
        [Self([near.clone(), far.clone()]), Self([far.clone(), near.clone()])]
    }

    /// How many bytes it carries in this time, if it has a cap.
    pub(super) fn bytes_in(&self, time: Duration) -> Option<usize> {
        let mbit_per_s = self.0.iter().filter_map(Bandwidth::cap).min()?;
        Some(mbit_per_s as usize * time.as_micros() as usize / 8)
    }

    /// Queues bytes on both links, and returns when the slower will have carried them. Returns
    /// `None` if they would first wait for longer than `max_wait`.
    pub(super) fn carry(&self, now: Instant, bytes: usize, max_wait: Duration) -> Option<Instant> {
        let mut carried_at = now;
        for (direction, link) in self.0.iter().enumerate() {
            let Some(mbit_per_s) = link.cap() else { continue };
            let mut free_at = link.0.free_at[direction].lock().expect("no holder panics");
            let begins = free_at.map_or(now, |at| at.max(now));
            if begins - now > max_wait {
                return None;
            }
            let takes = Duration::from_nanos(bytes as u64 * 8_000 / u64::from(mbit_per_s));
            carried_at = carried_at.max(*free_at.insert(begins + takes));
        }
        Some(carried_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_routes_of_a_machine_share_its_cap_and_each_direction_has_its_own() {
        let (capped, now) = (Bandwidth::default(), Instant::now());
        let [[out, back], [other_out, _]] =
            [(); 2].map(|()| Path::both_ways(&[capped.clone(), Bandwidth::default()]));
        let ms = |path: &Path, bytes| Some((path.carry(now, bytes, QUEUE_TIME)? - now).as_millis());
        capped.set(8);
        assert_eq!([ms(&out, 30_000), ms(&other_out, 30_000)], [Some(30), Some(60)]);
        assert_eq!([ms(&out, 1), ms(&back, 10_000)], [None, Some(10)]);
        capped.set(0);
        assert_eq!(ms(&out, 1 << 30), Some(0));
    }
}
