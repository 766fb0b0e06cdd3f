//! All that a member says of bundles in one tick (L4, L5, Q1), and its encoding.

use bytes::{Buf, Bytes};
use larkspur_chain::{BundleRef, Cursor};
use larkspur_proof::{
    Error, MemberId,
    codec::{self, Codec},
};

/// In place of a name's lane and cursor: it is the next of the same lane as the name before it. No
/// committee has a member of this number.
const CONTINUES: u8 = u8::MAX;

/// What a member has to add about the bundles that it knows of.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Acknowledgements {
    /// "These came from their own members, and I will keep them until my log passes them" (L4).
    pub held: Vec<BundleRef>,
    /// "A quorum acknowledged these half a deadline ago, and they are not committed" (L5).
    pub overdue: Vec<BundleRef>,
    /// How long work waits for the sender's CPU or disk (L6).
    pub queue_ms: u64,
    /// By lane, how long the last bundle in `held` has waited for this tick, or 0 where it is left
    /// out. As with QUIC's acknowledgement delay, the lane's member does not take that for a queue.
    pub delays_ms: Vec<u8>,
}

impl Acknowledgements {
    /// The most names in either list, so that the message is small.
    pub const MAX_NAMES: usize = 1024;
}

impl Codec for Acknowledgements {
    fn write(&self, out: &mut Vec<u8>) {
        self.queue_ms.write(out);
        self.delays_ms.write(out);
        write_names(&self.held, out);
        write_names(&self.overdue, out);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let (queue_ms, delays_ms) = (Codec::read(input)?, Codec::read(input)?);
        Ok(Self { queue_ms, delays_ms, held: read_names(input)?, overdue: read_names(input)? })
    }
}

fn place_after(name: &BundleRef) -> (MemberId, Cursor) {
    (name.lane, name.cursor.next())
}

fn write_names(names: &[BundleRef], out: &mut Vec<u8>) {
    codec::length(names.len()).write(out);
    let mut next = None;
    for name in names {
        if next.replace(place_after(name)) == Some((name.lane, name.cursor)) {
            out.push(CONTINUES);
            name.digest.write(out);
            name.load.write(out);
        } else {
            name.write(out);
        }
    }
}

fn read_names(input: &mut Bytes) -> Result<Vec<BundleRef>, Error> {
    let count = u32::read(input)? as usize;
    let mut names = Vec::with_capacity(count.min(Acknowledgements::MAX_NAMES));
    for _ in 0..count {
        let next = names.last().map(place_after);
        names.push(if input.first() == Some(&CONTINUES) {
            input.advance(1);
            let (lane, cursor) = next.ok_or(Error::Malformed("a name continues no other"))?;
            BundleRef { lane, cursor, digest: Codec::read(input)?, load: Codec::read(input)? }
        } else {
            let name = BundleRef::read(input)?;
            if next == Some((name.lane, name.cursor)) {
                return Err(Error::Malformed("a name is not in its shortest form"));
            }
            name
        });
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name((lane, sequence): (u8, u64)) -> BundleRef {
        let cursor = Cursor { incarnation: 7, sequence };
        BundleRef { lane: MemberId(lane), cursor, ..BundleRef::default() }
    }

    #[test]
    fn only_the_first_name_of_a_run_has_its_cursor() {
        let held = [(0, 5), (0, 6), (0, 7), (0, 9), (1, 10)].map(name).to_vec();
        let said = Acknowledgements { overdue: held[1..3].to_vec(), held, ..Default::default() };
        assert_eq!(said.to_bytes().len(), 20 + 4 * 57 + 3 * 41);
        assert_eq!(Acknowledgements::from_bytes(said.to_bytes()), Ok(said));
    }

    #[test]
    fn a_list_has_one_encoding() {
        let in_full = [(0, 5), (0, 6)].map(name).to_vec();
        let headless = vec![name((CONTINUES, 0))];
        for names in [in_full, headless] {
            let mut bytes = Vec::new();
            names.write(&mut bytes);
            assert!(matches!(read_names(&mut bytes.into()), Err(Error::Malformed(_))));
        }
    }
}
