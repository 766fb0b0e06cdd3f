// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Limits} from "../src/Committee.sol";
import {BadSignature, Fork, TooFewSigners} from "../src/Errors.sol";
import {Post, Settlement} from "../src/Settlement.sol";
import {DETAILS, Draft, MAX_FORCED, NETWORK, Quorum, ROUND_SECONDS, newQuorum} from "./Quorum.sol";
import {MAX_GAS, VM, deploy} from "./Test.sol";

/// The largest committee, and a stranger who races a closing header. Each call has Ethereum's cap.
contract ExtremesTest {
    /// Its 99 members hand over to 100.
    uint64 private constant EPOCH = 96;

    Quorum private quorum;
    Settlement private settlement;
    Limits private widest = Limits(1 << 17, type(uint32).max, 1 << 31, 1 << 14);

    /// Height 4 closes the epoch, and height 5 is the next one's.
    function setUp() external {
        VM.warp(1_800_000_000);
        quorum = newQuorum();
        bytes memory arguments =
            abi.encode(NETWORK, EPOCH, quorum.limits(), quorum.keys(EPOCH), ROUND_SECONDS);
        settlement = Settlement(deploy("Settlement", arguments));
        Draft memory header = quorum.draft();
        header.epoch = EPOCH;
        quorum.append(header);
        quorum.grow(2);
        header = quorum.draft();
        header.next = quorum.fingerprint(EPOCH + 1, widest);
        quorum.append(header);
        quorum.grow(1);
    }

    function test_the_largest_successor_takes_over_and_needs_67_of_its_100() external {
        expect(closing(0), 0);
        uint256 last67 = ((1 << 67) - 1) << 33;
        expect(post(last67 ^ (1 << 33)), TooFewSigners.selector);
        expect(post(last67 ^ (1 << 33) ^ (1 << 100)), BadSignature.selector);
        expect(post(last67 ^ (1 << 33) ^ (1 << 127)), BadSignature.selector);
        expect(post(last67), 0);
        VM.assertEq(settlement.posted().root, quorum.root(0, 5), "posted");
    }

    function test_a_stranger_who_fills_a_round_costs_a_closing_header_only_a_new_path() external {
        bytes memory sent = closing(0);
        settlement.post(quorum.post(1, 0));
        for (uint64 salt; salt <= MAX_FORCED; salt++) {
            (bytes memory data,) = quorum.transaction(1_800_000_100_000, salt);
            settlement.force(data);
        }
        expect(sent, Fork.selector);
        expect(closing(1), 0);
        VM.assertEq(settlement.settled().root, quorum.root(0, 4), "settled");
    }

    function closing(uint256 settled) private view returns (bytes memory) {
        Post memory posting = quorum.post(4, settled);
        return
            abi.encodeCall(
                Settlement.postClosing, (posting, widest, DETAILS, quorum.keys(EPOCH + 1))
            );
    }

    function post(uint256 signers) private view returns (bytes memory) {
        return abi.encodeCall(Settlement.post, (quorum.postBy(5, 4, signers)));
    }

    /// A `reason` of zero means that the call succeeds.
    function expect(bytes memory data, bytes4 reason) private {
        (bool succeeded, bytes memory output) = address(settlement).call{gas: MAX_GAS}(data);
        VM.assertTrue(succeeded == (reason == 0), "the verdict");
        VM.assertEq(bytes32(bytes4(output)), bytes32(reason), "the error");
    }
}
