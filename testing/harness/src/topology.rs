//! Who is in which region, and how far apart the regions are.

use std::{fs::File, io::Read, path::Path, time::Duration};

use larkspur_proof::{MemberId, MemberSet};

use crate::{Error, error::Doing, layout::Setting, table::Table};

const CONTINENT: &str = "1,20,60,70\n20,1,45,55\n60,45,1,25\n70,55,25,1";
const WORLD: &str = "1,70,80,160\n70,1,140,110\n80,140,1,220\n160,110,220,1";

/// Round trips between regions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    round_trips: Vec<Vec<Duration>>,
}

impl Default for Topology {
    /// `loopback`: four regions with no delay between them.
    fn default() -> Self {
        Self { round_trips: vec![vec![Duration::ZERO; 4]; 4] }
    }
}

impl Topology {
    /// The region that the ledger is in.
    pub const LEDGER_REGION: usize = 0;

    /// `loopback`, `continent`, `world`, or the path of a square CSV table of round trips in
    /// milliseconds.
    pub fn named(name: &str) -> Result<Self, Error> {
        match name {
            "loopback" => Ok(Self::default()),
            "continent" => Self::parse(name, CONTINENT.as_bytes()),
            "world" => Self::parse(name, WORLD.as_bytes()),
            path => Self::parse(path, File::open(path).doing_to("open", Path::new(path))?),
        }
    }

    fn parse(name: &str, input: impl Read) -> Result<Self, Error> {
        let mut table = Table::new(name, "region", input);
        let mut round_trips = Vec::<Vec<_>>::new();
        while table.advance()? {
            let round_trip = |column| match table.number::<f64>(column, "round trip")? {
                ms @ 0.0..=60_000.0 => Ok(Duration::from_secs_f64(ms / 1e3)),
                _ => Err(table.error("a round trip is from 0 to 60000 ms")),
            };
            round_trips.push((0..table.width()).map(round_trip).collect::<Result<_, _>>()?);
        }
        if round_trips.is_empty() || round_trips.iter().any(|row| row.len() != round_trips.len()) {
            return Err(Error::Input(format!("{name}: a topology must be a square table")));
        }
        Ok(Self { round_trips })
    }

    /// How many regions there are.
    pub fn regions(&self) -> usize {
        self.round_trips.len()
    }

    /// The region that a member is in.
    pub fn region_of(&self, member: MemberId) -> usize {
        member.index() % self.regions()
    }

    /// The order in which members are taken down: region by region from `first_region`, so that
    /// every quorum needs the farthest members and some clients have none near. `spared` come last.
    pub fn by_region(&self, members: u8, first_region: usize, spared: MemberSet) -> Vec<MemberId> {
        let (mut order, regions): (Vec<_>, _) =
            ((0..members).map(MemberId).collect(), self.regions());
        let after_first = |id| (self.region_of(id) + regions - first_region % regions) % regions;
        order.sort_by_key(|&id| (spared.contains(id), after_first(id)));
        order
    }

    /// How long a message takes from one region to another: half the round trip.
    pub fn delay(&self, from: usize, to: usize) -> Duration {
        self.round_trips[from][to] / 2
    }

    /// The settings that a member needs in its region. It is remote if its mean round trip is over a
    /// third longer than that of the most central region.
    pub fn settings_of(&self, member: MemberId) -> Option<Setting> {
        let sums = Vec::from_iter(self.round_trips.iter().map(|row| row.iter().sum::<Duration>()));
        let is_remote = sums.iter().any(|&other| sums[self.region_of(member)] > other * 4 / 3);
        is_remote.then(|| Setting::new("tuning.remote", true))
    }

    /// Whether any message is delayed.
    pub fn has_delays(&self) -> bool {
        self.round_trips.iter().flatten().any(|round_trip| !round_trip.is_zero())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_takes_half_the_round_trip() {
        let continent = Topology::named("continent").unwrap();
        assert_eq!(continent.delay(1, 2), Duration::from_micros(22_500));
        assert_eq!(continent.region_of(MemberId(30)), 2);
        assert!(continent.has_delays() && !Topology::named("loopback").unwrap().has_delays());
    }

    #[test]
    fn only_the_two_far_regions_of_the_world_are_remote() {
        for (name, remote) in [("loopback", &[][..]), ("continent", &[]), ("world", &[2, 3])] {
            let topology = Topology::named(name).unwrap();
            let found = (0..4).filter(|&it| topology.settings_of(MemberId(it)).is_some());
            assert_eq!(Vec::from_iter(found), remote, "{name}");
        }
    }

    #[test]
    fn only_a_square_table_of_times_is_a_topology() {
        assert_eq!(Topology::parse("t", &b"0.5, 9\r\n9,0.5\r\n"[..]).unwrap().regions(), 2);
        for bad in ["", "1,2\n2", "1,2", "-1", "NaN", "near"] {
            assert!(Topology::parse("t", bad.as_bytes()).is_err(), "{bad:?}");
        }
    }
}
