//! Random changes seldom hit one count in a long input, so these tests change every byte in turn.

use std::collections::BTreeSet;

use larkspur_fuzz::{TARGETS, Target};
use larkspur_proof::{Error, codec::Codec};
use larkspur_protocol::Message;

/// The targets that only decode and verify, and so are quick.
const DECODERS: [&str; 14] = [
    "message",
    "batch",
    "partial_batch",
    "whole_part",
    "manifest",
    "long_round",
    "order",
    "restart_survivors",
    "restart_plan",
    "restart_approval",
    "restart_notice",
    "restart_seal",
    "restart_shares",
    "restart_presentation",
];
/// Beyond this, a seed has only long keys and signatures, or more of the same.
const FIRST_BYTES: usize = 1_200;

fn target(name: &str) -> &'static Target {
    TARGETS.iter().find(|it| it.name == name).expect(name)
}

#[test]
fn no_decoder_panics_if_any_one_byte_is_zero_or_off_by_one() {
    for target in DECODERS.map(target) {
        println!("{}", target.name);
        for seed in (target.seeds)() {
            for (at, &byte) in seed.iter().enumerate().take(FIRST_BYTES) {
                for other in [0, byte.wrapping_add(1), byte.wrapping_sub(1)] {
                    if other != byte {
                        (target.run)(&[&seed[..at], &[other], &seed[at + 1..]].concat());
                    }
                }
            }
        }
    }
}

#[test]
fn every_kind_of_message_has_a_sample() {
    let sampled = BTreeSet::from_iter((target("message").seeds)().iter().map(|seed| seed[0]));
    let unknown = Err(Error::Malformed("unknown kind of message"));
    let tags = (0..=u8::MAX).filter(|&tag| Message::from_bytes(vec![tag]) != unknown);
    assert_eq!(BTreeSet::from_iter(tags), sampled);
}
