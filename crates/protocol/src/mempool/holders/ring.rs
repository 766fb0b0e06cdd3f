//! The cyclic order of members from which every lane takes its holders (J2).
//!
//! A lane takes a stretch of the ring that begins with its own member, so all members hold equally many
//! lanes. Each site's members are spaced evenly around the ring, so every stretch has its share of each
//! site. The loss of a site then costs all lanes about the same few holders.

use larkspur_proof::MemberId;

use crate::context::Context;

/// Members share a site if their round trip is within this, and an eighth of the round trip to a quorum.
const SAME_SITE_MS: u64 = 3;

/// This member's site, which is named after the lowest-numbered member in it.
pub fn own_site(cx: &Context) -> MemberId {
    let most_ms = SAME_SITE_MS + cx.peers.least_quorum_trip_ms() / 8;
    let is_near =
        |&peer: &MemberId| cx.peers.measured_trip_ms(peer).is_some_and(|ms| ms <= most_ms);
    cx.committee.ids().take(cx.me.index()).find(is_near).unwrap_or(cx.me)
}

/// The ring from `first` on, given each member's site.
pub fn ring_from(first: MemberId, sites: &[MemberId]) -> Vec<MemberId> {
    let place = |&member: &MemberId| {
        let site = sites[member.index()];
        let count = |members: &[MemberId]| members.iter().filter(|&&it| it == site).count() as u64;
        // The middle of its part of the ring, if its site's members divide that equally.
        (((2 * count(&sites[..member.index()]) + 1) << 32) / count(sites), site)
    };
    let mut ring = Vec::from_iter((0..sites.len() as u8).map(MemberId));
    ring.sort_by_cached_key(place);
    let at = ring.iter().position(|&it| it == first).expect("it is a member");
    ring.rotate_left(at);
    ring
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_hold_equally_many_lanes_and_every_lane_outlasts_any_site() {
        let layouts: [fn(u8) -> u8; 3] = [|id| id / 8, |id| id % 4, |id| (id * 7 % 31) / 8];
        for layout in layouts {
            let sites = Vec::from_iter((0..31).map(layout).map(MemberId));
            let lanes = (0..31).map(|lane| ring_from(MemberId(lane), &sites)[..18].to_vec());
            let lanes = Vec::from_iter(lanes);
            for member in (0..31).map(MemberId) {
                assert_eq!(lanes.iter().filter(|it| it.contains(&member)).count(), 18);
                let outlasts = |it: &&MemberId| sites[it.index()] != sites[member.index()];
                assert!(lanes.iter().all(|it| it.iter().filter(outlasts).count() >= 12));
            }
        }
    }
}
