// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Committee, Committees, Limits} from "../src/Committee.sol";
import {Ed25519} from "../src/Ed25519.sol";
import {
    BadSignature,
    CommitteeOnly,
    Expired,
    LifetimeTooLong,
    Malformed,
    Mismatch,
    NotDue,
    NotFinal,
    Oversized,
    Stale,
    TooFewSigners,
    Version,
    WrongEpoch,
    WrongNetwork
} from "../src/Errors.sol";
import {Header, Headers} from "../src/Header.sol";
import {Position, Post, Settlement} from "../src/Settlement.sol";
import {Sha512} from "../src/Sha512.sol";
import {Transaction, Transactions} from "../src/Transaction.sol";
import {MAX_GAS, VM, deploy, slice} from "./Test.sol";

/// A committee file, as testing/contract writes it.
struct File {
    bytes8 network;
    uint64 epoch;
    Limits limits;
    bytes32 details;
    bytes keys;
}

/// The contract's checks without its state, as a vector belongs to no log that could be settled.
contract Checks {
    function signature(bytes32 key, bytes calldata message, bytes32 r, bytes32 s)
        external
        view
        returns (bool)
    {
        return Ed25519.verify(key, message, r, s);
    }

    function transaction(File calldata file, bytes calldata data)
        external
        view
        returns (bytes memory id)
    {
        Transaction memory decoded =
            Transactions.decode(data, file.network, file.limits.maxPayloadBytes);
        decoded.verify();
        return abi.encodePacked(decoded.expiryMs, decoded.hash);
    }

    function certificate(File calldata file, bytes calldata certified, bytes calldata y)
        public
        returns (Committee memory committee, Header memory header)
    {
        (committee,) = Committees.create(file.epoch, 0, file.limits, file.keys);
        header = Headers.verify(certified, y, file.network, committee);
    }

    function closing(
        File calldata file,
        bytes calldata certified,
        bytes calldata y,
        File calldata next
    ) external {
        (Committee memory committee, Header memory header) = certificate(file, certified, y);
        (, bytes32 fingerprint) =
            committee.successor(file.network, header.digest, next.limits, next.details, next.keys);
        require(fingerprint == header.next, Mismatch());
    }

    function mayLeadTo(bytes calldata low, bytes calldata high) external view returns (bool) {
        Header memory header = Headers.decode(low);
        return Headers.decode(high).mayComeAfter(header.toTip(0), header.inbox);
    }
}

/// Replays the cases that testing/contract writes, from the vectors and from the Rust code.
contract CasesTest {
    Checks private checks = new Checks();
    Settlement private settlement;
    mapping(string name => bytes4) private errors;

    constructor() {
        errors["malformed"] = Malformed.selector;
        errors["version"] = Version.selector;
        errors["wrong_network"] = WrongNetwork.selector;
        errors["wrong_epoch"] = WrongEpoch.selector;
        errors["oversized"] = Oversized.selector;
        errors["too_few_signers"] = TooFewSigners.selector;
        errors["not_final"] = NotFinal.selector;
        errors["bad_signature"] = BadSignature.selector;
        errors["committee_only"] = CommitteeOnly.selector;
        errors["expired"] = Expired.selector;
        errors["lifetime_too_long"] = LifetimeTooLong.selector;
        errors["stale"] = Stale.selector;
        errors["not_due"] = NotDue.selector;
    }

    function test_vectors_of_transactions() external {
        replay("transactions", 37, this.checkTransaction);
    }

    function test_vectors_of_certified_headers() external {
        replay("certificates", 43, this.checkCertificate);
    }

    function test_vectors_of_closing_proofs() external {
        replay("closings", 17, this.checkClosing);
    }

    function test_vectors_of_inboxes() external {
        replay("inboxes", 3, this.checkInbox);
    }

    function test_the_order_of_headers_is_that_of_the_verifiers() external {
        replay("pairs", 3000, this.checkPair);
    }

    function test_signatures_are_judged_as_ed25519_zebra_judges_them() external {
        replay("signatures", 1396, this.checkSignature);
    }

    function test_sha512_at_every_length() external {
        replay("hashes", 112, this.checkHash);
    }

    function test_random_calls_make_the_rounds_of_the_stand_in() external {
        replay("rounds", 1500, this.checkCall);
    }

    /// Each call is then a transaction of its own, which pays for its data and finds storage cold.
    /// forge-config: default.isolate = true
    function test_gas() external {
        for (string memory line = next("gas"); bytes(line).length > 0; line = next("gas")) {
            uint256 gasUsed = makeCall(line);
            string memory name = VM.parseJsonString(line, ".name");
            VM.assertLe(gasUsed, VM.parseJsonUint(line, ".maxGas"), name);
            if (bytes(name).length > 0) VM.snapshotValue("gas", name, gasUsed);
        }
    }

    function checkTransaction(string memory line) external {
        bytes memory call =
            abi.encodeCall(Checks.transaction, (file(line, ".committee"), field(line, ".data")));
        (bool succeeded, bytes memory output,) = expect(line, address(checks), call);
        if (succeeded) VM.assertEq(abi.decode(output, (bytes)), field(line, ".id"), line);
    }

    function checkCertificate(string memory line) external {
        File memory committee = file(line, ".committee");
        expect(
            line,
            address(checks),
            abi.encodeCall(
                Checks.certificate, (committee, field(line, ".certified"), field(line, ".y"))
            )
        );
    }

    function checkClosing(string memory line) external {
        bytes memory call = abi.encodeCall(
            Checks.closing,
            (
                file(line, ".committee"),
                field(line, ".certified"),
                field(line, ".y"),
                file(line, ".next")
            )
        );
        (bool succeeded,) = address(checks).call{gas: MAX_GAS}(call);
        VM.assertTrue(
            succeeded == VM.parseJsonBool(line, ".isValid"), VM.parseJsonString(line, ".name")
        );
    }

    function checkInbox(string memory line) external {
        VM.warp(VM.parseJsonUint(line, ".time"));
        create(line, 1);
        for (bytes1 digit = "0";; digit = bytes1(uint8(digit) + 1)) {
            string memory key = string(bytes.concat(".transactions[", digit, "]"));
            if (!VM.keyExistsJson(line, key)) break;
            settlement.force(field(line, key));
        }
        VM.warp(VM.getBlockTimestamp() + 1);
        settlement.close();
        VM.assertEq(slice(settlement.newestRound(), 56, 124), field(line, ".fields"), line);
    }

    function checkPair(string memory line) external view {
        bool verdict = checks.mayLeadTo(field(line, ".low"), field(line, ".high"));
        VM.assertTrue(verdict == VM.parseJsonBool(line, ".isValid"), line);
    }

    function checkSignature(string memory line) external view {
        bool verdict = checks.signature(
            bytes32(field(line, ".key")),
            field(line, ".message"),
            bytes32(field(line, ".r")),
            bytes32(field(line, ".s"))
        );
        VM.assertTrue(verdict == VM.parseJsonBool(line, ".isValid"), line);
    }

    function checkHash(string memory line) external pure {
        (bytes32 first, bytes32 second) = Sha512.hash(field(line, ".message"));
        VM.assertEq(bytes.concat(first, second), field(line, ".hash"), line);
    }

    function checkCall(string memory line) external {
        makeCall(line);
    }

    /// Makes one call, compares its outcome and the newest round with the line's, and returns its gas.
    function makeCall(string memory line) private returns (uint256 gasUsed) {
        VM.warp(VM.parseJsonUint(line, ".time"));
        VM.roll(VM.getBlockNumber() + 1);
        if (isCall(line, "deploy")) {
            create(line, VM.parseJsonUint(line, ".roundSeconds"));
            return 0;
        }
        (bool succeeded, bytes memory output, uint256 used) =
            expect(line, address(settlement), callData(line));
        if (succeeded && VM.keyExistsJson(line, ".slot")) {
            Position memory slot = abi.decode(output, (Position));
            VM.assertEq(abi.encodePacked(slot.round, slot.offset), field(line, ".slot"), line);
        }
        VM.assertEq(settlement.newestRound(), field(line, ".round"), line);
        return used;
    }

    function callData(string memory line) private pure returns (bytes memory) {
        if (isCall(line, "close")) return abi.encodeCall(Settlement.close, ());
        if (isCall(line, "force")) return abi.encodeCall(Settlement.force, (field(line, ".data")));
        Post memory posting = Post({
            certified: field(line, ".certified"),
            signatureY: field(line, ".y"),
            peaks: VM.parseJsonBytes32Array(line, ".peaks"),
            path: VM.parseJsonBytes32Array(line, ".path")
        });
        if (isCall(line, "post")) return abi.encodeCall(Settlement.post, (posting));
        File memory successor = file(line, ".next");
        return abi.encodeCall(
            Settlement.postClosing, (posting, successor.limits, successor.details, successor.keys)
        );
    }

    function create(string memory line, uint256 roundSeconds) private {
        File memory first = file(line, ".committee");
        settlement = Settlement(
            deploy(
                "Settlement",
                abi.encode(first.network, first.epoch, first.limits, first.keys, roundSeconds)
            )
        );
    }

    /// Makes a call, which must fail just if the line names an error, and with that error.
    function expect(string memory line, address target, bytes memory call)
        private
        returns (bool succeeded, bytes memory output, uint256 gasUsed)
    {
        (succeeded, output) = target.call{gas: MAX_GAS}(call);
        gasUsed = VM.lastCallGas().gasTotalUsed;
        string memory refusal = VM.parseJsonString(line, ".error");
        VM.assertTrue(succeeded == (bytes(refusal).length == 0), line);
        if (!succeeded) VM.assertEq(output, bytes.concat(errors[refusal]), line);
    }

    /// `check` is external, so that each case starts with empty memory.
    function replay(string memory name, uint256 least, function(string memory) external check)
        private
    {
        uint256 count;
        while (this.checkNext(name, check)) count++;
        VM.assertLe(least, count, "too few cases");
    }

    function checkNext(string memory name, function(string memory) external check)
        external
        returns (bool exists)
    {
        string memory line = next(name);
        exists = bytes(line).length > 0;
        if (exists) check(line);
    }

    function next(string memory name) private view returns (string memory) {
        return VM.readLine(string.concat("../target/contracts/cases/", name, ".jsonl"));
    }

    function isCall(string memory line, bytes memory name) private pure returns (bool) {
        return keccak256(bytes(VM.parseJsonString(line, ".call"))) == keccak256(name);
    }

    function field(string memory line, string memory key) private pure returns (bytes memory) {
        return VM.parseJsonBytes(line, key);
    }

    function file(string memory line, string memory key) private pure returns (File memory) {
        uint128 limits = uint128(bytes16(field(line, string.concat(key, ".limits"))));
        return File({
            network: bytes8(field(line, string.concat(key, ".network"))),
            epoch: uint64(VM.parseJsonUint(line, string.concat(key, ".epoch"))),
            limits: Limits(
                uint32(limits >> 96), uint32(limits >> 64), uint32(limits >> 32), uint32(limits)
            ),
            details: bytes32(field(line, string.concat(key, ".details"))),
            keys: field(line, string.concat(key, ".keys"))
        });
    }
}
