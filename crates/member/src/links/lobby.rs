//! Callers that have not yet proved who they are. Anyone can be one.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    net::{IpAddr, SocketAddr},
};

use larkspur_api::server::origin;
use tokio::task::AbortHandle;

const MAX_HANDSHAKES: usize = 512;

#[derive(Default)]
pub struct Lobby {
    /// The handshakes under way, by origin, each after its number and oldest first.
    waiting: BTreeMap<IpAddr, VecDeque<(u64, AbortHandle)>>,
    admitted: u64,
}

impl Lobby {
    /// At the bound, ends the oldest handshake of the origin that has most. A distant peer needs
    /// several round trips, and a stranger must not be able to push it out in that time.
    pub fn admit(&mut self, address: SocketAddr, handshake: AbortHandle) {
        let Self { waiting, admitted } = self;
        waiting.retain(|_, own| {
            own.retain(|(_, handshake)| !handshake.is_finished());
            !own.is_empty()
        });
        if waiting.values().map(VecDeque::len).sum::<usize>() >= MAX_HANDSHAKES
            && let Some(most) =
                waiting.values_mut().max_by_key(|own| (own.len(), Reverse(own[0].0)))
            && let Some((_, oldest)) = most.pop_front()
        {
            oldest.abort();
        }
        *admitted += 1;
        waiting.entry(origin(address)).or_default().push_back((*admitted, handshake));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_of_callers_displaces_only_its_own() {
        let mut lobby = Lobby::default();
        let mut call = |host: u8| {
            let handshake = tokio::spawn(std::future::pending::<()>());
            lobby.admit(([10, 0, 0, host], 0).into(), handshake.abort_handle());
            handshake
        };
        let peer = call(1);
        let mut flood: Vec<_> = (0..2 * MAX_HANDSHAKES).map(|_| call(2)).collect();
        for displaced in flood.drain(..=MAX_HANDSHAKES) {
            assert!(displaced.await.unwrap_err().is_cancelled());
        }
        assert!(!peer.is_finished() && flood.iter().all(|caller| !caller.is_finished()));
    }
}
