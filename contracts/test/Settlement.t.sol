// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Committee, Limits} from "../src/Committee.sol";
import {
    BadCommittee,
    BadSignature,
    Fork,
    Malformed,
    Mismatch,
    NotDue,
    Stale,
    TooFewSigners,
    WrongEpoch,
    WrongInbox
} from "../src/Errors.sol";
import {countOnes} from "../src/Hashes.sol";
import {Post, Settlement} from "../src/Settlement.sol";
import {DETAILS, Draft, NETWORK, Quorum, ROUND_SECONDS, newQuorum, push} from "./Quorum.sol";
import {MAX_GAS, VM, Vm, deploy, slice} from "./Test.sol";

/// What a lying quorum, a rival poster and a stranger can and cannot do. Height 5 is settled by round 1.
contract SettlementTest {
    Quorum private quorum;
    Settlement private settlement;

    function setUp() external {
        VM.warp(1_800_000_000);
        quorum = newQuorum();
        settlement = quorum.create();
        quorum.grow(5);
        settlement.post(quorum.post(5, 0));
        closeRound();
    }

    function test_a_post_settles_only_when_its_round_closes() external {
        quorum.grow(6);
        settlement.post(quorum.post(11, 5));
        VM.warp(VM.getBlockTimestamp() + ROUND_SECONDS - 1);
        expect(abi.encodeCall(Settlement.close, ()), NotDue.selector);
        VM.assertEq(settlement.settled().height, 5, "before");
        VM.warp(VM.getBlockTimestamp() + 1);
        settlement.close();
        VM.assertEq(settlement.settled().root, quorum.root(0, 11), "after");
    }

    function test_a_rivals_small_post_makes_no_other_stale() external {
        quorum.grow(10);
        Post memory ours = quorum.post(15, 5);
        settlement.post(quorum.post(6, 5));
        settlement.post(ours);
        refuse(ours, Stale.selector);
        refuse(quorum.post(14, 5), Stale.selector);
    }

    function testFuzz_a_log_settles_only_if_it_extends_the_settled_one(
        uint8 settled,
        uint8 shared,
        uint8 more
    ) external {
        (settled, more) = (6 + settled % 30, more % 40);
        shared %= settled + 2;
        quorum.grow(settled + 2 - 5);
        settlement.post(quorum.post(settled, 5));
        closeRound();
        Quorum rival = quorum.fork(shared);
        rival.grow(settled + 1 - shared + more);
        Post memory posting = rival.post(rival.height(), settled);
        if (shared >= settled) return settlement.post(posting);
        refuse(posting, Fork.selector);
        posting.path = quorum.post(settled + 2, settled).path;
        refuse(posting, Fork.selector);
    }

    function test_a_history_that_has_the_settled_header_after_another_past_is_refused() external {
        Quorum rival = quorum.fork(3);
        (Draft memory settled,) = quorum.headerAt(5);
        rival.append(settled);
        rival.grow(3);
        refuse(rival.post(8, 5), Fork.selector);
    }

    function test_log_time_cannot_go_back() external {
        quorum.grow(3);
        Draft memory header = quorum.draft();
        header.logTimeMs = 53;
        quorum.append(header);
        refuse(quorum.post(9, 5), Fork.selector);
    }

    function test_a_header_cannot_name_a_false_round_or_the_open_one() external {
        quorum.grow(3);
        Draft memory header = quorum.draft();
        (header.round, header.inbox) = (1, "false");
        quorum.append(header);
        refuse(quorum.post(9, 5), WrongInbox.selector);
        header = quorum.draft();
        (header.round, header.inbox) = (2, 0);
        quorum.append(header);
        refuse(quorum.post(10, 5), WrongInbox.selector);
        header = quorum.draft();
        (header.round, header.inbox) = (1, settlement.roundDigest(1));
        quorum.append(header);
        settlement.post(quorum.post(11, 5));
    }

    function testFuzz_just_a_quorum_of_members_certifies(uint8 signers) external {
        signers = 1 + signers % 63;
        quorum.grow(1);
        Post memory posting = quorum.postBy(6, 5, signers);
        if (countOnes(signers) < 3) refuse(posting, TooFewSigners.selector);
        else if (signers > 15) refuse(posting, BadSignature.selector);
        else settlement.post(posting);
    }

    function testFuzz_no_bit_of_a_post_can_be_changed(uint8 part, uint16 place, uint8 bit)
        external
    {
        quorum.grow(7);
        Post memory posting = quorum.post(12, 5);
        bytes32[] memory list = part % 4 == 2 ? posting.peaks : posting.path;
        bytes memory data = part % 4 == 0 ? posting.certified : posting.signatureY;
        if (part % 4 < 2) data[place % data.length] ^= bytes1(uint8(1 << (bit % 8)));
        else list[place % list.length] ^= bytes32(uint256(1) << bit);
        (bool succeeded,) =
            address(settlement).call{gas: MAX_GAS}(abi.encodeCall(Settlement.post, (posting)));
        VM.assertTrue(!succeeded, "it was accepted");
    }

    /// The first two peaks, joined, give the same history and a false root for the next.
    function test_peaks_and_paths_have_exactly_one_length() external {
        quorum.grow(7);
        Post memory posting = quorum.post(12, 5);
        posting.peaks = push(push(new bytes32[](0), quorum.root(8, 11)), quorum.root(0, 8));
        refuse(posting, Mismatch.selector);
        posting = quorum.post(12, 5);
        posting.path = push(posting.path, 0);
        refuse(posting, Fork.selector);
        posting.path = new bytes32[](0);
        refuse(posting, Fork.selector);
    }

    /// Keys that add up to infinity, with a signature at infinity, pass the pairing for any message.
    function test_keys_that_cancel_each_other_certify_nothing() external {
        bytes memory keys = slice(quorum.keys(1), 0, 384);
        keys = bytes.concat(keys, negated(slice(keys, 0, 192)), negated(slice(keys, 192, 384)));
        settlement = Settlement(
            deploy("Settlement", abi.encode(NETWORK, 1, quorum.limits(), keys, ROUND_SECONDS))
        );
        Post memory posting = quorum.post(5, 0);
        posting.certified = bytes.concat(slice(posting.certified, 0, 342), new bytes(48));
        posting.signatureY = new bytes(48);
        posting.certified[342] = 0x80;
        refuse(posting, BadSignature.selector);
    }

    function test_a_closing_header_settles_at_once_and_hands_over() external {
        Post memory closing = closeEpoch(quorum.limits());
        quorum.grow(2);
        refuse(closing, Malformed.selector);
        refuse(quorum.post(8, 5), WrongEpoch.selector);
        settlement.postClosing(closing, quorum.limits(), DETAILS, quorum.keys(2));
        (Committee memory committee, bytes memory keys) = settlement.committee();
        VM.assertEq(committee.openedBy, settlement.settled().digest, "opened by");
        VM.assertEq(keys, quorum.keys(2), "keys");

        Quorum retired = quorum.fork(6);
        Draft memory header = retired.draft();
        header.epoch = 1;
        retired.append(header);
        refuse(retired.post(8, 6), WrongEpoch.selector);
        header = retired.draft();
        (header.epoch, header.openedBy) = (2, "another");
        retired.append(header);
        refuse(retired.post(9, 6), WrongEpoch.selector);
        refuse(quorum.postBy(8, 6, 0x07), TooFewSigners.selector);
        settlement.post(quorum.post(8, 6));
    }

    /// A y that is off the curve could give the right fingerprint, and would stop settlement for good.
    function testFuzz_whoever_posts_a_closing_header_cannot_change_a_key(uint16 place, uint8 bit)
        external
    {
        (Post memory closing, bytes memory keys) = (closeEpoch(quorum.limits()), quorum.keys(2));
        keys[place % keys.length] ^= bytes1(uint8(1 << (bit % 8)));
        expect(
            abi.encodeCall(Settlement.postClosing, (closing, quorum.limits(), DETAILS, keys)),
            BadCommittee.selector
        );
    }

    function test_whoever_posts_a_closing_header_cannot_change_the_committee() external {
        (Limits memory limits, bytes memory keys) = (quorum.limits(), quorum.keys(2));
        Post memory closing = closeEpoch(limits);
        bytes memory oneNegated =
            bytes.concat(negated(slice(keys, 0, 192)), slice(keys, 192, keys.length));
        expect(
            abi.encodeCall(Settlement.postClosing, (closing, limits, DETAILS, oneNegated)),
            Mismatch.selector
        );
        expect(
            abi.encodeCall(Settlement.postClosing, (closing, limits, DETAILS, slice(keys, 0, 768))),
            Mismatch.selector
        );
        expect(
            abi.encodeCall(Settlement.postClosing, (closing, limits, "other", keys)),
            Mismatch.selector
        );
        limits.maxLifetimeMs++;
        expect(
            abi.encodeCall(Settlement.postClosing, (closing, limits, DETAILS, keys)),
            Mismatch.selector
        );
    }

    function test_an_ordinary_header_changes_no_committee() external {
        quorum.grow(1);
        expect(
            abi.encodeCall(
                Settlement.postClosing,
                (quorum.post(6, 5), quorum.limits(), DETAILS, quorum.keys(2))
            ),
            Mismatch.selector
        );
    }

    function test_raised_limits_hold_from_the_round_after_the_closing_header() external {
        Limits memory limits = quorum.limits();
        limits.maxLifetimeMs *= 2;
        settlement.postClosing(closeEpoch(limits), limits, DETAILS, quorum.keys(2));
        (bytes memory data,) =
            quorum.transaction(uint64(VM.getBlockTimestamp() * 1000 + limits.maxLifetimeMs), 0);
        VM.assertEq(settlement.force(data).round, 3, "round");
    }

    function test_a_forged_copy_takes_no_slot_from_the_true_transaction() external {
        (bytes memory data, bytes32 hash) =
            quorum.transaction(uint64(VM.getBlockTimestamp() * 1000 + 5000), 0);
        bytes memory forged = bytes.concat(data);
        forged[forged.length - 32] = 0x01;
        expect(abi.encodeCall(Settlement.force, (forged)), BadSignature.selector);
        (uint64 round,) = settlement.slotOf(hash);
        VM.assertEq(round, 0, "the forged copy");
        VM.assertEq(settlement.force(data).round, 2, "the true one");
    }

    function test_events_carry_all_that_a_reader_needs() external {
        (bytes memory data,) = quorum.transaction(uint64(VM.getBlockTimestamp() * 1000 + 5000), 0);
        quorum.grow(1);
        Post memory posting = quorum.post(6, 5);
        VM.recordLogs();
        settlement.force(data);
        VM.warp(VM.getBlockTimestamp() + ROUND_SECONDS);
        VM.roll(77);
        settlement.post(posting);
        Vm.Log[] memory logs = VM.getRecordedLogs();
        VM.assertEq(logs[0].data, abi.encode(0, data), "forced");
        VM.assertEq(logs[1].data, abi.encode(posting.certified), "posted");
        VM.assertEq(logs[2].data, abi.encode(settlement.newestRound()), "closed");
        VM.assertEq(
            bytes.concat(logs[0].topics[1], logs[1].topics[1], logs[2].topics[1]),
            abi.encode(2, 6, 2),
            "topics"
        );
        VM.assertEq(
            abi.encode(settlement.closedInBlock(2), settlement.posted().postedInBlock),
            abi.encode(77, 77),
            "blocks"
        );
    }

    function test_it_takes_no_ether() external {
        VM.deal(address(this), 1);
        VM.warp(VM.getBlockTimestamp() + ROUND_SECONDS);
        (bool isPaid,) = address(settlement).call{value: 1}("");
        (bool isPaidToClose,) =
            address(settlement).call{value: 1}(abi.encodeCall(Settlement.close, ()));
        VM.assertTrue(!isPaid && !isPaidToClose, "it took some");
    }

    function test_it_is_not_deployed_with_a_committee_that_no_file_could_have() external {
        (Limits memory limits, bytes memory keys) = (quorum.limits(), quorum.keys(1));
        VM.assertTrue(deploys(limits, keys, 1), "a good one");
        VM.assertTrue(!deploys(limits, keys, 0), "rounds of no time");
        VM.assertTrue(!deploys(limits, slice(keys, 0, 576), 1), "three members");
        VM.assertTrue(!deploys(limits, quorum.keys(98), 1), "101 members");
        VM.assertTrue(!deploys(limits, bytes.concat(keys, hex"00"), 1), "a byte left over");
        VM.assertTrue(!deploys(limits, bytes.concat(keys, new bytes(192)), 1), "a key at infinity");
        VM.assertTrue(!deploys(Limits(2 ** 17 + 1, 1, 9, 1), keys, 1), "payloads");
        VM.assertTrue(!deploys(Limits(1, 1, 2 ** 31 + 1, 1), keys, 1), "segments");
        VM.assertTrue(!deploys(Limits(1, 1, 9, 0), keys, 1), "no forcing");
        VM.assertTrue(!deploys(Limits(1, 1, 9, 10), keys, 1), "an inbox over a segment");
        VM.assertTrue(!deploys(Limits(1, 1, 2 ** 31, 2 ** 14 + 1), keys, 1), "too much forcing");
    }

    function deploys(Limits memory limits, bytes memory keys, uint32 roundSeconds)
        private
        returns (bool)
    {
        return deploy("Settlement", abi.encode(NETWORK, 1, limits, keys, roundSeconds))
            != address(0);
    }

    function closeRound() private {
        VM.warp(VM.getBlockTimestamp() + ROUND_SECONDS);
        settlement.close();
    }

    /// Height 6 closes the first epoch.
    function closeEpoch(Limits memory limits) private returns (Post memory) {
        Draft memory header = quorum.draft();
        header.next = quorum.fingerprint(2, limits);
        quorum.append(header);
        return quorum.post(6, 5);
    }

    function negated(bytes memory key) private view returns (bytes memory) {
        bytes memory x = bytes.concat(bytes16(0), slice(key, 48, 96), bytes16(0), slice(key, 0, 48));
        bytes memory y =
            bytes.concat(bytes16(0), slice(key, 144, 192), bytes16(0), slice(key, 96, 144));
        bytes32 minusOne = 0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000000;
        (bool succeeded, bytes memory point) =
            address(0x0e).staticcall(bytes.concat(x, y, minusOne));
        assert(succeeded);
        return bytes.concat(slice(key, 0, 96), slice(point, 208, 256), slice(point, 144, 192));
    }

    function refuse(Post memory posting, bytes4 refusal) private {
        expect(abi.encodeCall(Settlement.post, (posting)), refusal);
    }

    function expect(bytes memory call, bytes4 refusal) private {
        (bool succeeded, bytes memory output) = address(settlement).call{gas: MAX_GAS}(call);
        VM.assertTrue(!succeeded, "it was accepted");
        VM.assertEq(output, bytes.concat(refusal), "the error");
    }
}
