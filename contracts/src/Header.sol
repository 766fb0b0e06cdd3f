// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Committee} from "./Committee.sol";
import {Malformed, NotFinal, Version, WrongEpoch, WrongNetwork} from "./Errors.sol";
import {Hashes} from "./Hashes.sol";

/// The fields of a header that the contract reads, from section 6 of docs/spec/formats.md.
struct Header {
    bytes8 network;
    uint64 epoch;
    uint64 viewNumber;
    uint64 height;
    uint64 logTimeMs;
    uint64 round;
    uint32 offset;
    uint32 count;
    uint32 forced;
    uint64 firstIndex;
    bytes32 parent;
    bytes32 historyRoot;
    bytes32 inbox;
    bytes32 openedBy;
    bytes32 next;
    bytes32 digest;
}

/// The end of a log: what the contract keeps of its last header. The genesis is all zeros.
struct Tip {
    uint64 height;
    uint64 logTimeMs;
    uint64 round;
    uint32 endOffset;
    uint64 viewNumber;
    uint64 endIndex;
    /// The block whose `Posted` event has its certificate.
    uint64 postedInBlock;
    bytes32 digest;
    /// The root of the tree of all headers up to this one.
    bytes32 root;
}

using Headers for Header global;

library Headers {
    uint256 private constant HEADER_BYTES = 325;
    uint256 private constant CERTIFIED_BYTES = 390;
    uint256 private constant MAX_SLOTS = 133_152;

    /// Verifies a CertifiedHeader that has no voucher. `y` is the y coordinate of its signature.
    function verify(
        bytes calldata certified,
        bytes calldata y,
        bytes8 network,
        Committee memory committee
    ) internal view returns (Header memory header) {
        require(certified.length > HEADER_BYTES, Malformed());
        header = decode(certified[:HEADER_BYTES]);
        uint8 kind = uint8(certified[HEADER_BYTES]);
        require(kind <= 2, Version());
        require(kind != 1 && certified.length == CERTIFIED_BYTES, Malformed());
        require(kind == 0, NotFinal());
        check(header, network, committee);
        committee.verify(header.digest, uint128(bytes16(certified[326:])), certified[342:], y);
    }

    function decode(bytes calldata data) internal pure returns (Header memory header) {
        require(data.length == HEADER_BYTES, Malformed());
        require(data[0] == 0x02, Version());
        header.network = bytes8(data[1:]);
        header.epoch = uint64(bytes8(data[9:]));
        header.viewNumber = uint64(bytes8(data[17:]));
        header.height = uint64(bytes8(data[25:]));
        header.logTimeMs = uint64(bytes8(data[33:]));
        header.round = uint64(bytes8(data[41:]));
        header.offset = uint32(bytes4(data[49:]));
        header.count = uint32(bytes4(data[53:]));
        header.forced = uint32(bytes4(data[57:]));
        header.firstIndex = uint64(bytes8(data[61:]));
        header.parent = bytes32(data[69:]);
        header.historyRoot = bytes32(data[165:]);
        header.inbox = bytes32(data[197:]);
        header.openedBy = bytes32(data[261:]);
        header.next = bytes32(data[293:]);
        header.digest = Hashes.hash("larkspur/header/v2", data);
    }

    /// The specification's "check a header".
    function check(Header memory header, bytes8 network, Committee memory committee) private pure {
        require(header.network == network, WrongNetwork());
        require(header.epoch == committee.epoch, WrongEpoch());
        require(
            uint256(header.offset) + header.count <= committee.limits.maxSegmentLength, Malformed()
        );
        require(
            header.forced <= header.count && (header.forced == 0 || header.offset == 0), Malformed()
        );
        Tip memory genesis;
        require(header.count <= MAX_SLOTS && mayComeAfter(header, genesis, 0), Malformed());
    }

    /// The specification's "may lead to", apart from epochs. `tipInbox` is the `inbox` of the tip's header.
    function mayComeAfter(Header memory header, Tip memory tip, bytes32 tipInbox)
        internal
        pure
        returns (bool)
    {
        if (
            header.height <= tip.height || header.round < tip.round
                || header.firstIndex < tip.endIndex
        ) return false;
        uint256 steps = header.height - tip.height;
        uint256 rounds = header.round - tip.round;
        uint256 slots = header.firstIndex - tip.endIndex;
        if (header.viewNumber < tip.viewNumber || header.logTimeMs < tip.logTimeMs + steps) {
            return false;
        }
        if (rounds > steps || slots > (steps - 1) * MAX_SLOTS) return false;
        if (steps == 1 && header.parent != tip.digest) return false;
        if (rounds > 0) {
            return header.offset <= slots && header.offset <= (steps - rounds) * MAX_SLOTS;
        }
        return
            header.inbox == tipInbox && header.forced == 0 && header.offset == tip.endOffset + slots;
    }

    /// The end of the log that ends with `header`, and whose tree has `root`.
    function toTip(Header memory header, bytes32 root) internal view returns (Tip memory) {
        uint64 room = type(uint64).max - header.firstIndex;
        return Tip({
            height: header.height,
            logTimeMs: header.logTimeMs,
            round: header.round,
            endOffset: header.offset + header.count,
            viewNumber: header.viewNumber,
            endIndex: header.firstIndex + (header.count < room ? header.count : room),
            postedInBlock: uint64(block.number),
            digest: header.digest,
            root: root
        });
    }
}
