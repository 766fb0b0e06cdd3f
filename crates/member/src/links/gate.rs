//! Whether one peer is throttled, may be served, or is banned.

use std::time::Duration;

use larkspur_protocol::BAN_MS;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};

#[derive(Clone, Copy, Default)]
struct State {
    is_throttled: bool,
    is_servable: bool,
    banned_until: Option<Instant>,
}

/// The replica's verdict on a peer, for its link to obey.
#[derive(Default)]
pub struct Gate(watch::Sender<State>);

impl Gate {
    /// A throttled peer is not read, so TCP makes it wait. Its link lasts until heartbeats fail.
    pub fn set_throttled(&self, is_throttled: bool) {
        self.0.send_modify(|state| state.is_throttled = is_throttled);
    }

    pub fn set_servable(&self, is_servable: bool) {
        self.0.send_modify(|state| state.is_servable = is_servable);
    }

    /// Waits until the peer has the tokens to be served a batch.
    pub async fn servable(&self) {
        _ = self.0.subscribe().wait_for(|state| state.is_servable).await;
    }

    /// A banned peer loses its link, and gets no other for a while.
    pub fn ban(&self) {
        let until = Instant::now() + Duration::from_millis(BAN_MS);
        self.0.send_modify(|state| state.banned_until = Some(until));
    }

    /// Waits while the peer is throttled.
    pub async fn readable(&self) {
        if self.0.borrow().is_throttled {
            _ = self.0.subscribe().wait_for(|state| !state.is_throttled).await;
        }
    }

    /// Waits until the peer may have a new link.
    pub async fn open(&self) {
        let banned_until = self.0.borrow().banned_until;
        if let Some(until) = banned_until {
            sleep_until(until).await;
        }
        self.readable().await;
    }

    /// Waits until the peer is banned.
    pub async fn banned(&self) {
        let is_banned = |state: &State| state.banned_until > Some(Instant::now());
        _ = self.0.subscribe().wait_for(is_banned).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_peer_gets_a_link_again_once_it_is_neither_banned_nor_throttled() {
        let (gate, began) = (Gate::default(), Instant::now());
        assert!(gate.banned().now_or_never().is_none());
        gate.ban();
        gate.banned().await;
        gate.open().await;
        assert!(began.elapsed() >= Duration::from_millis(BAN_MS));
        assert!(gate.banned().now_or_never().is_none());

        gate.set_throttled(true);
        let mut opening = std::pin::pin!(gate.open());
        assert!((&mut opening).now_or_never().is_none());
        gate.set_throttled(false);
        opening.await;
    }
}
