// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

// These have the meanings of the errors in docs/spec/formats.md.
error Malformed();
error Version();
error WrongNetwork();
error WrongEpoch();
error Oversized();
error TooFewSigners();
error NotFinal();
error BadSignature();
error Mismatch();
error BadCommittee();

/// The header is no higher than the last one posted.
error Stale();
/// The header does not extend the settled log, or the path to it starts at an older settled header.
error Fork();
/// The header names a round that is not closed, or names it by another digest.
error WrongInbox();
/// The sender did not allow the transaction to be forced.
error CommitteeOnly();
error Expired();
error LifetimeTooLong();
/// The open round is not old enough to be closed.
error NotDue();
