// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Bls} from "../src/Bls.sol";
import {Limits} from "../src/Committee.sol";
import {Post, Settlement} from "../src/Settlement.sol";
import {deploy, slice} from "./Test.sol";

bytes8 constant NETWORK = "solidity";
uint32 constant ROUND_SECONDS = 720;
uint32 constant LIFETIME_MS = 300_000;
uint32 constant MAX_FORCED = 5;
bytes32 constant DETAILS = "any details";

/// The header of an empty batch, to be edited before it is signed.
struct Draft {
    uint64 epoch;
    uint64 height;
    uint64 logTimeMs;
    uint64 round;
    bytes32 parent;
    bytes32 historyRoot;
    bytes32 inbox;
    bytes32 openedBy;
    bytes32 next;
}

/// A committee that certifies whatever it is asked to, with one log. Epoch e has e + 3 members.
/// Its hashes and trees follow the specification's definitions, and share no code with the contract.
contract Quorum {
    /// The order of BLS12-381's groups.
    uint256 private constant ORDER =
        0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001;

    Draft[] private drafts;
    bytes32[] private digests;

    function create() external returns (Settlement) {
        return
            Settlement(
                deploy("Settlement", abi.encode(NETWORK, 1, limits(), keys(1), ROUND_SECONDS))
            );
    }

    function height() external view returns (uint64) {
        return uint64(digests.length);
    }

    function headerAt(uint256 number) public view returns (Draft memory header, bytes32 digest) {
        if (number == 0) header.epoch = 1;
        else return (drafts[number - 1], digests[number - 1]);
    }

    /// The header that would follow the last one in the same segment.
    function draft() public view returns (Draft memory header) {
        bytes32 parent;
        (header, parent) = headerAt(digests.length);
        if (header.next != 0) {
            (header.epoch, header.openedBy, header.next) = (header.epoch + 1, parent, 0);
        }
        (header.height, header.logTimeMs) = (header.height + 1, header.logTimeMs + 10);
        (header.parent, header.historyRoot) = (parent, root(0, digests.length));
    }

    function append(Draft memory header) public {
        drafts.push(header);
        digests.push(tagged("larkspur/header/v2", encode(header)));
    }

    function grow(uint256 count) external {
        for (uint256 i; i < count; i++) {
            append(draft());
        }
    }

    /// Another quorum with the same keys, whose log has this one's first `shared` headers and then differs.
    function fork(uint256 shared) external returns (Quorum other) {
        other = newQuorum();
        for (uint256 i; i < shared; i++) {
            other.append(drafts[i]);
        }
        Draft memory header = other.draft();
        header.logTimeMs += 1;
        other.append(header);
    }

    /// The post of the header at `number`, signed by everyone.
    function post(uint256 number, uint256 settled) external view returns (Post memory) {
        return postBy(number, settled, (1 << (drafts[number - 1].epoch + 3)) - 1);
    }

    function postBy(uint256 number, uint256 settled, uint256 signers)
        public
        view
        returns (Post memory posting)
    {
        Draft memory header = drafts[number - 1];
        bytes memory signature;
        (signature, posting.signatureY) = sign(header.epoch, signers, digests[number - 1]);
        posting.certified = abi.encodePacked(encode(header), uint8(0), uint128(signers), signature);
        for (uint256 end = number - 1; end > 0; end &= end - 1) {
            posting.peaks = push(posting.peaks, root(end & (end - 1), end));
        }
        if (settled > 0 && settled < number) posting.path = path(settled - 1, 0, number - 1);
    }

    /// The root of the tree of the headers from index `start` to before `end`, as RFC 6962 defines it.
    function root(uint256 start, uint256 end) public view returns (bytes32) {
        if (start == end) return 0;
        if (start + 1 == end) return sha256(abi.encodePacked(uint8(3), digests[start]));
        uint256 middle = split(start, end);
        return sha256(abi.encodePacked(uint8(1), root(start, middle), root(middle, end)));
    }

    function limits() public pure returns (Limits memory) {
        return Limits(1000, LIFETIME_MS, 1 << 28, MAX_FORCED);
    }

    function keys(uint64 epoch) public view returns (bytes memory all) {
        for (uint256 member; member < epoch + 3; member++) {
            bytes memory key = multiply(0x0e, Bls.MINUS_GENERATOR, ORDER - secret(epoch, member));
            all = bytes.concat(
                all,
                slice(key, 80, 128),
                slice(key, 16, 64),
                slice(key, 208, 256),
                slice(key, 144, 192)
            );
        }
    }

    function fingerprint(uint64 epoch, Limits memory it) external view returns (bytes32) {
        bytes memory parameters = abi.encodePacked(
            it.maxPayloadBytes, it.maxLifetimeMs, it.maxSegmentLength, it.maxForcedPerRound
        );
        return tagged(
            "larkspur/committee/v3",
            abi.encodePacked(NETWORK, epoch, parameters, DETAILS, Bls.compress(keys(epoch)))
        );
    }

    /// Under ZIP-215, a signature of zeros by a key of zeros is valid for every message.
    function transaction(uint64 expiryMs, uint64 salt)
        external
        pure
        returns (bytes memory data, bytes32 hash)
    {
        bytes memory body = abi.encodePacked(
            uint8(1), uint8(0), NETWORK, expiryMs, bytes32(0), salt, uint32(3), "pay"
        );
        return (bytes.concat(body, new bytes(64)), tagged("larkspur/id/v1", body));
    }

    function sign(uint64 epoch, uint256 signers, bytes32 digest)
        private
        view
        returns (bytes memory x, bytes memory y)
    {
        uint256 sum;
        for (uint256 member; signers >> member != 0; member++) {
            if ((signers >> member) & 1 == 1) sum = addmod(sum, secret(epoch, member), ORDER);
        }
        bytes memory point = multiply(0x0c, Bls.hashToG1(digest), sum);
        bytes memory negated = multiply(0x0c, point, ORDER - 1);
        (x, y) = (slice(point, 16, 64), slice(point, 80, 128));
        x[0] |= bytes32(y) > bytes32(slice(negated, 80, 128)) ? bytes1(0xa0) : bytes1(0x80);
    }

    function multiply(uint160 precompile, bytes memory point, uint256 scalar)
        private
        view
        returns (bytes memory)
    {
        (bool succeeded, bytes memory product) =
            address(precompile).staticcall(abi.encodePacked(point, scalar));
        assert(succeeded);
        return product;
    }

    function secret(uint64 epoch, uint256 member) private pure returns (uint256) {
        return uint256(keccak256(abi.encode(epoch, member))) % ORDER;
    }

    function path(uint256 index, uint256 start, uint256 end)
        private
        view
        returns (bytes32[] memory)
    {
        if (start + 1 == end) return new bytes32[](0);
        uint256 middle = split(start, end);
        if (index < middle) return push(path(index, start, middle), root(middle, end));
        return push(path(index, middle, end), root(start, middle));
    }

    function split(uint256 start, uint256 end) private pure returns (uint256) {
        uint256 size = 1;
        while (start + 2 * size < end) size *= 2;
        return start + size;
    }

    function encode(Draft memory it) private pure returns (bytes memory) {
        return bytes.concat(
            abi.encodePacked(
                uint8(2),
                NETWORK,
                it.epoch,
                uint64(1),
                it.height,
                it.logTimeMs,
                it.round,
                new bytes(20)
            ),
            abi.encodePacked(
                it.parent, new bytes(64), it.historyRoot, it.inbox, bytes32(0), it.openedBy, it.next
            )
        );
    }
}

function tagged(bytes memory name, bytes memory message) pure returns (bytes32) {
    return sha256(abi.encodePacked(uint8(name.length), name, message));
}

function push(bytes32[] memory list, bytes32 last) pure returns (bytes32[] memory longer) {
    longer = new bytes32[](list.length + 1);
    for (uint256 i; i < list.length; i++) {
        longer[i] = list[i];
    }
    longer[list.length] = last;
}

function newQuorum() returns (Quorum) {
    return Quorum(deploy("Quorum", ""));
}
