// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Mismatch} from "./Errors.sol";

/// Tagged hashes and Merkle trees, as in sections 2 and 5 of docs/spec/formats.md.
library Hashes {
    uint256 private constant SHA256 = 0x02;

    function tagged(bytes memory name, bytes memory message) internal pure returns (bytes memory) {
        return abi.encodePacked(uint8(name.length), name, message);
    }

    function hash(bytes memory name, bytes memory message) internal pure returns (bytes32) {
        return sha256(tagged(name, message));
    }

    function entryLeaf(uint64 expiryMs, bytes32 transactionHash) internal pure returns (bytes32) {
        return sha256(abi.encodePacked(uint8(0), expiryMs, transactionHash));
    }

    /// SHA-256(0x01, left, right). A post takes over a hundred of these, so it allocates no memory.
    function node(bytes32 left, bytes32 right) internal view returns (bytes32 parent) {
        assembly ("memory-safe") {
            let input := mload(0x40)
            mstore8(input, 1)
            mstore(add(input, 1), left)
            mstore(add(input, 33), right)
            if iszero(staticcall(gas(), SHA256, input, 65, 0, 32)) { revert(0, 0) }
            parent := mload(0)
        }
    }

    function headerLeaf(bytes32 digest) internal pure returns (bytes32) {
        return sha256(abi.encodePacked(uint8(3), digest));
    }

    /// The root of a tree of `count` leaves, before and after `leaf` is appended. `peaks` are the
    /// roots of its full subtrees, smallest first: one for each bit that is set in `count`.
    function append(bytes32[] calldata peaks, uint256 count, bytes32 leaf)
        internal
        view
        returns (bytes32 rootBefore, bytes32 rootAfter)
    {
        require(peaks.length == countOnes(count), Mismatch());
        rootAfter = leaf;
        for (uint256 i; i < peaks.length; i++) {
            rootBefore = i == 0 ? peaks[0] : node(peaks[i], rootBefore);
            rootAfter = node(peaks[i], rootAfter);
        }
    }

    /// Whether the tree under `root`, of `count` leaves, begins with the one under `prefixRoot`, of
    /// `prefixCount` leaves. `path` is that of the smaller tree's last leaf in the larger tree: its
    /// left siblings alone make the smaller root.
    function provesPrefix(
        bytes32[] calldata path,
        bytes32 lastLeaf,
        uint256 prefixCount,
        bytes32 prefixRoot,
        uint256 count,
        bytes32 root
    ) internal view returns (bool) {
        if (prefixCount == 0 || prefixCount > count) return false;
        (bytes32 whole, bytes32 prefix, uint256 used) = (lastLeaf, lastLeaf, 0);
        // The indexes of the two trees' last nodes, at each level.
        for (
            (uint256 index, uint256 last) = (prefixCount - 1, count - 1);
            last > 0;
            (index, last) = (index >> 1, last >> 1)
        ) {
            if (index ^ 1 > last) continue;
            if (used == path.length) return false;
            bytes32 sibling = path[used++];
            if (index & 1 == 0) whole = node(whole, sibling);
            else (whole, prefix) = (node(sibling, whole), node(sibling, prefix));
        }
        return used == path.length && whole == root && prefix == prefixRoot;
    }
}

function countOnes(uint256 bits) pure returns (uint256 count) {
    unchecked {
        for (; bits != 0; bits &= bits - 1) {
            count++;
        }
    }
}
