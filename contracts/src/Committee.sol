// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Bls} from "./Bls.sol";
import {BadCommittee, TooFewSigners} from "./Errors.sol";
import {Hashes, countOnes} from "./Hashes.sol";
import {KeyTable} from "./KeyTable.sol";

/// The `parameters` of a committee file.
struct Limits {
    uint32 maxPayloadBytes;
    uint32 maxLifetimeMs;
    uint32 maxSegmentLength;
    uint32 maxForcedPerRound;
}

/// What the contract knows of one epoch's committee file.
struct Committee {
    uint64 epoch;
    /// The account whose code is a zero byte and then the members' keys. Code is far cheaper to read
    /// than storage.
    address keyTable;
    Limits limits;
    /// The digest of the header that closed the epoch before, or zero.
    bytes32 openedBy;
}

using Committees for Committee global;

library Committees {
    /// Checks a committee as section 3 of docs/spec/formats.md does, as far as it is known here, and
    /// stores its keys. Also returns them compressed.
    function create(uint64 epoch, bytes32 openedBy, Limits memory limits, bytes memory keys)
        internal
        returns (Committee memory committee, bytes memory compressedKeys)
    {
        uint256 size = keys.length / Bls.KEY_BYTES;
        require(keys.length % Bls.KEY_BYTES == 0 && size >= 4 && size <= 100, BadCommittee());
        require(
            limits.maxPayloadBytes <= 2 ** 17 && limits.maxSegmentLength <= 2 ** 31, BadCommittee()
        );
        uint32 forced = limits.maxForcedPerRound;
        require(
            forced >= 1 && forced <= 2 ** 14 && forced <= limits.maxSegmentLength, BadCommittee()
        );
        compressedKeys = Bls.compress(keys);
        committee = Committee(epoch, address(new KeyTable(keys)), limits, openedBy);
    }

    /// The committee of the next epoch, and the fingerprint of its file. `details` is the digest of
    /// the fields that the contract does not act on.
    function successor(
        Committee memory old,
        bytes8 network,
        bytes32 closingDigest,
        Limits calldata limits,
        bytes32 details,
        bytes calldata keys
    ) internal returns (Committee memory next, bytes32 fingerprint) {
        require(
            limits.maxPayloadBytes >= old.limits.maxPayloadBytes
                && limits.maxLifetimeMs >= old.limits.maxLifetimeMs
                && limits.maxSegmentLength >= old.limits.maxSegmentLength
                && limits.maxForcedPerRound >= old.limits.maxForcedPerRound,
            BadCommittee()
        );
        bytes memory compressedKeys;
        (next, compressedKeys) = create(old.epoch + 1, closingDigest, limits, keys);
        bytes memory parameters = abi.encodePacked(
            limits.maxPayloadBytes,
            limits.maxLifetimeMs,
            limits.maxSegmentLength,
            limits.maxForcedPerRound
        );
        fingerprint = Hashes.hash(
            "larkspur/committee/v3",
            abi.encodePacked(network, next.epoch, parameters, details, compressedKeys)
        );
    }

    /// The members' uncompressed keys, in order.
    function keysOf(Committee memory committee) internal view returns (bytes memory keys) {
        address table = committee.keyTable;
        keys = new bytes(table.code.length - 1);
        assembly ("memory-safe") {
            extcodecopy(table, add(keys, 32), 1, mload(keys))
        }
    }

    /// Reverts unless a quorum has signed `digest`.
    function verify(
        Committee memory committee,
        bytes32 digest,
        uint128 signers,
        bytes calldata signature,
        bytes calldata y
    ) internal view {
        bytes memory keys = keysOf(committee);
        uint256 size = keys.length / Bls.KEY_BYTES;
        require(countOnes(signers) >= (size + (size - 1) / 3) / 2 + 1, TooFewSigners());
        Bls.verify(keys, signers, digest, signature, y);
    }
}
