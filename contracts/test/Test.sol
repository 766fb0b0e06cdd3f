// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

/// The cheat codes of forge that these tests use.
interface Vm {
    struct Gas {
        uint64 gasLimit;
        uint64 gasTotalUsed;
        uint64 gasMemoryUsed;
        int64 gasRefunded;
        uint64 gasRemaining;
    }

    struct Log {
        bytes32[] topics;
        bytes data;
        address emitter;
    }

    function warp(uint256 time) external;
    function roll(uint256 number) external;
    function deal(address account, uint256 balance) external;
    function recordLogs() external;
    function getRecordedLogs() external returns (Log[] memory);
    function snapshotValue(string calldata group, string calldata name, uint256 value) external;
    function lastCallGas() external view returns (Gas memory);
    function getBlockTimestamp() external view returns (uint256);
    function getBlockNumber() external view returns (uint256);
    function getCode(string calldata artifact) external view returns (bytes memory);
    function readLine(string calldata path) external view returns (string memory);
    function keyExistsJson(string calldata json, string calldata key) external view returns (bool);
    function parseJsonBool(string calldata json, string calldata key) external pure returns (bool);
    function parseJsonUint(string calldata json, string calldata key)
        external
        pure
        returns (uint256);
    function parseJsonString(string calldata json, string calldata key)
        external
        pure
        returns (string memory);
    function parseJsonBytes(string calldata json, string calldata key)
        external
        pure
        returns (bytes memory);
    function parseJsonBytes32Array(string calldata json, string calldata key)
        external
        pure
        returns (bytes32[] memory);
    function assertTrue(bool condition, string calldata what) external pure;
    function assertEq(uint256 left, uint256 right, string calldata what) external pure;
    function assertEq(bytes32 left, bytes32 right, string calldata what) external pure;
    function assertEq(bytes calldata left, bytes calldata right, string calldata what) external pure;
    function assertLe(uint256 left, uint256 right, string calldata what) external pure;
}

Vm constant VM = Vm(address(uint160(uint256(keccak256("hevm cheat code")))));

// Ethereum's cap on one transaction (EIP-7825). A precompile that fails burns all that it is given.
uint256 constant MAX_GAS = 1 << 24;

/// Creates a contract from its artifact, so that it is compiled once. Returns zero if that reverts.
function deploy(string memory name, bytes memory arguments) returns (address created) {
    bytes memory code = bytes.concat(VM.getCode(string.concat(name, ".sol:", name)), arguments);
    assembly ("memory-safe") {
        created := create(0, add(code, 32), mload(code))
    }
}

function slice(bytes memory data, uint256 start, uint256 end) pure returns (bytes memory part) {
    assert(end <= data.length);
    part = new bytes(end - start);
    assembly ("memory-safe") {
        mcopy(add(part, 32), add(add(data, 32), start), mload(part))
    }
}
