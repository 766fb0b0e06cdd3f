//! Caps a dedicated machine's link in both directions, with the kernel's token bucket filter.

use std::{net::IpAddr, process::Command};

use serde::{Deserialize, Serialize};

use super::process::{output_of, run};
use crate::{Error, error::failed, proxy::QUEUE_TIME};

/// The kernel shapes only what a device sends, so what arrives is sent through this one first.
const INBOUND_DEVICE: &str = "larkspur-in";
/// A bucket must hold the largest packet, which with segmentation offload is 64 KiB and its headers.
const MIN_BURST_BYTES: u64 = 80 << 10;

/// The changes that have been made to one device, so that no others are ever undone.
#[derive(Serialize, Deserialize)]
pub(super) struct Shaping {
    device: String,
    /// How many of [`Self::steps`] have succeeded.
    done: usize,
}

impl Shaping {
    /// For the device through which `peer` is reached. It changes nothing yet.
    pub(super) fn towards(peer: IpAddr) -> Result<Self, Error> {
        #[derive(Deserialize)]
        struct Route {
            dev: String,
        }
        let json =
            output_of(Command::new("ip").args(["-json", "route", "get", &peer.to_string()]))?;
        let [Route { dev }] = serde_json::from_slice(&json).map_err(failed)?;
        Ok(Self { device: dev, done: 0 })
    }

    /// It fails if somebody else has given the device a queueing discipline, and leaves that alone.
    pub(super) fn apply(&mut self, mbit_per_s: u32) -> Result<(), Error> {
        for (step, _) in self.steps(mbit_per_s) {
            run_line(&step)?;
            self.done += 1;
        }
        Ok(())
    }

    pub(super) fn undo(self) -> Result<(), Error> {
        let done = self.steps(0).into_iter().take(self.done);
        // Each is tried, even if one fails.
        let undone =
            Vec::from_iter(done.rev().filter_map(|(_, undo)| undo).map(|it| run_line(&it)));
        undone.into_iter().collect()
    }

    /// Each command, with the one that undoes it, unless undoing an earlier one does.
    fn steps(&self, mbit_per_s: u32) -> [(String, Option<String>); 5] {
        let (device, inbound, queue_ms) = (&self.device, INBOUND_DEVICE, QUEUE_TIME.as_millis());
        let two_ms_bytes = u64::from(mbit_per_s) * 250;
        let burst_bytes = two_ms_bytes.max(MIN_BURST_BYTES);
        let bucket =
            format!("root tbf rate {mbit_per_s}mbit burst {burst_bytes} latency {queue_ms}ms");
        let redirect = format!("u32 match u32 0 0 action mirred egress redirect dev {inbound}");
        [
            (
                format!("tc qdisc add dev {device} {bucket}"),
                Some(format!("tc qdisc del dev {device} root")),
            ),
            (format!("ip link add {inbound} up type ifb"), Some(format!("ip link del {inbound}"))),
            (format!("tc qdisc add dev {inbound} {bucket}"), None),
            (
                format!("tc qdisc add dev {device} ingress"),
                Some(format!("tc qdisc del dev {device} ingress")),
            ),
            (format!("tc filter add dev {device} parent ffff: protocol all {redirect}"), None),
        ]
    }
}

/// A device's name has no spaces.
fn run_line(line: &str) -> Result<(), Error> {
    let mut words = line.split(' ');
    run(Command::new(words.next().unwrap_or_default()).args(words))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proxy::Packets;

    fn disciplines() -> String {
        String::from_utf8(output_of(Command::new("tc").arg("qdisc")).unwrap()).unwrap()
    }

    #[test]
    fn a_cap_is_undone_and_one_that_somebody_else_set_is_left_alone() {
        if let Err(why) = Packets::in_new_namespace(0.0) {
            return crate::skip_test(&format!("this host cannot cap a link: {why}"));
        }
        let to_a_peer = || Shaping::towards([10, 9, 0, 2].into()).unwrap();
        run_line("ip link add near up type veth peer name far").unwrap();
        run_line("ip address add 10.9.0.1/24 dev near").unwrap();
        let (before, mut shaping) = (disciplines(), to_a_peer());
        if let Err(why) = shaping.apply(30) {
            return crate::skip_test(&format!("this kernel cannot cap a link: {why}"));
        }
        let capped = disciplines();
        assert_eq!(capped.matches("rate 30Mbit").count(), 2, "{capped}");

        let mut second = to_a_peer();
        assert!(second.apply(10).is_err());
        second.undo().unwrap();
        assert_eq!(disciplines(), capped);
        shaping.undo().unwrap();
        assert_eq!(disciplines(), before);
    }
}
