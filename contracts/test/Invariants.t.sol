// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Position, Post, Settlement} from "../src/Settlement.sol";
import {
    DETAILS,
    Draft,
    LIFETIME_MS,
    MAX_FORCED,
    Quorum,
    ROUND_SECONDS,
    newQuorum,
    tagged
} from "./Quorum.sol";
import {MAX_GAS, VM, Vm, slice} from "./Test.sol";

/// Everyone who can call the contract, in any order: honest members, a quorum that forks the settled
/// log, senders and strangers. An honest call that reverts fails the test, so nobody can block one.
contract World {
    struct Slot {
        bytes32 hash;
        uint64 expiryMs;
        Position position;
    }

    Quorum public quorum = newQuorum();
    Settlement public settlement = quorum.create();
    /// Every `Closed` event's header, and every slot that `force` has given.
    bytes[] private rounds;
    Slot[] private slots;

    modifier recorded() {
        VM.recordLogs();
        _;
        Vm.Log[] memory logs = VM.getRecordedLogs();
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] == Settlement.Closed.selector) {
                rounds.push(abi.decode(logs[i].data, (bytes)));
            }
        }
    }

    function history() external view returns (bytes[] memory, Slot[] memory) {
        return (rounds, slots);
    }

    function wait(uint16 duration) external {
        VM.warp(VM.getBlockTimestamp() + duration % ROUND_SECONDS);
    }

    function close() external recorded {
        (, uint256 dueSeconds) = settlement.openRound();
        (bool succeeded,) = address(settlement).call(abi.encodeCall(Settlement.close, ()));
        VM.assertTrue(succeeded == (VM.getBlockTimestamp() >= dueSeconds), "close");
    }

    /// The first second of a lifetime is left out, as a block's closes move its time on.
    function force(uint32 lifetimeMs, uint8 count) external recorded {
        uint64 expiryMs =
            uint64(VM.getBlockTimestamp() * 1000 + 1000 + lifetimeMs % (LIFETIME_MS - 999));
        for (uint256 i; i <= count % 4; i++) {
            (bytes memory data, bytes32 hash) = quorum.transaction(expiryMs, uint64(slots.length));
            slots.push(Slot(hash, expiryMs, settlement.force(data)));
        }
    }

    function forceAgain(uint256 index) external recorded {
        if (slots.length == 0) return;
        index %= slots.length;
        (bytes memory data,) = quorum.transaction(slots[index].expiryMs, uint64(index));
        VM.assertEq(
            abi.encode(settlement.force(data)), abi.encode(slots[index].position), "a second slot"
        );
    }

    function certify(uint8 choice) external {
        Draft memory header = quorum.draft();
        if (choice % 2 == 0 && header.round < rounds.length) {
            header.round++;
            header.inbox = tagged("larkspur/round/v2", rounds[header.round - 1]);
        }
        if (choice % 7 == 3) header.next = quorum.fingerprint(header.epoch + 1, quorum.limits());
        quorum.append(header);
        quorum.grow(choice % 3);
    }

    /// Posts some header up to the next that closes an epoch.
    function post(uint8 ahead) external recorded {
        uint256 height = settlement.posted().height;
        if (height == quorum.height()) return;
        Draft memory header;
        for (
            uint256 last = height + 1 + ahead % 8;
            height < last && height < quorum.height() && header.next == 0;

        ) {
            (header,) = quorum.headerAt(++height);
        }
        Post memory posting = quorum.post(height, settlement.settled().height);
        if (header.next == 0) {
            settlement.post(posting);
        } else {
            settlement.postClosing(posting, quorum.limits(), DETAILS, quorum.keys(header.epoch + 1));
        }
    }

    /// The present committee rewrites a settled header, and goes on beyond the posted one.
    function postFork(uint8 back) external recorded {
        uint256 settled = settlement.settled().height;
        if (settled == 0) return;
        Quorum rival = quorum.fork(settled - 1 - back % settled);
        rival.grow(settlement.posted().height - rival.height());
        Draft memory header = quorum.draft();
        Draft memory rivals = rival.draft();
        (header.height, header.parent, header.historyRoot) =
        (rivals.height, rivals.parent, rivals.historyRoot);
        rival.append(header);
        (bool succeeded,) = address(settlement).call{gas: MAX_GAS}(
            abi.encodeCall(Settlement.post, (rival.post(header.height, settled)))
        );
        VM.assertTrue(!succeeded, "a fork");
    }
}

contract InvariantsTest {
    World private world;

    function setUp() external {
        VM.warp(1_800_000_000);
        world = new World();
    }

    /// Forge calls this contract's functions at random.
    function targetContracts() external view returns (address[] memory targets) {
        targets = new address[](1);
        targets[0] = address(world);
    }

    function invariant_rounds_form_one_chain_that_settles_ever_more_of_one_log() external view {
        (bytes[] memory rounds,) = world.history();
        (bytes32 parent, uint256 closedMs, uint256 height) = (0, 0, 0);
        for (uint64 i; i < rounds.length; i++) {
            bytes memory round = rounds[i];
            VM.assertTrue(
                number(round, 8) == i + 1 && word(round, 24) == parent, "the chain of rounds"
            );
            VM.assertTrue(
                number(round, 16) > closedMs && number(round, 124) >= height, "a step back"
            );
            (parent, closedMs, height) =
            (tagged("larkspur/round/v2", round), number(round, 16), number(round, 124));
            VM.assertEq(world.settlement().roundDigest(i + 1), parent, "a round has changed");
            (, bytes32 digest) = world.quorum().headerAt(height);
            VM.assertEq(word(round, 176), digest, "the settled header");
        }
        if (rounds.length == 0) return;
        VM.assertEq(world.settlement().newestRound(), rounds[rounds.length - 1], "the newest round");
        VM.assertEq(
            word(rounds[rounds.length - 1], 144), world.quorum().root(0, height), "the settled root"
        );
        VM.assertEq(world.settlement().settled().height, height, "the settled tip");
        VM.assertLe(height, world.settlement().posted().height, "the posted tip");
    }

    function invariant_slots_are_kept_have_no_gap_and_expire_between_the_rounds_bounds()
        external
        view
    {
        (bytes[] memory rounds, World.Slot[] memory slots) = world.history();
        uint256[] memory counts = new uint256[](rounds.length + 2);
        for (uint256 i; i < slots.length; i++) {
            (uint64 round, uint32 offset) = world.settlement().slotOf(slots[i].hash);
            VM.assertEq(
                abi.encode(round, offset), abi.encode(slots[i].position), "a slot has changed"
            );
            VM.assertTrue(offset == counts[round]++ && offset < MAX_FORCED, "a gap, or too many");
            uint256 expiryMs = slots[i].expiryMs;
            if (round > 1) VM.assertTrue(number(rounds[round - 2], 16) < expiryMs, "G8");
            if (round <= rounds.length) {
                VM.assertLe(expiryMs, number(rounds[round - 1], 16) + LIFETIME_MS, "G11");
            }
        }
        for (uint256 i; i < rounds.length; i++) {
            VM.assertEq(number(rounds[i], 56) >> 32, counts[i + 1], "a round's count");
        }
    }

    function number(bytes memory round, uint256 place) private pure returns (uint256) {
        return uint64(bytes8(slice(round, place, place + 8)));
    }

    function word(bytes memory round, uint256 place) private pure returns (bytes32) {
        return bytes32(slice(round, place, place + 32));
    }
}
