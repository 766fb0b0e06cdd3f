// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

/// Keeps a committee's keys as its code, behind a STOP, so that a call to it does nothing.
contract KeyTable {
    constructor(bytes memory keys) {
        bytes memory code = bytes.concat(bytes1(0), keys);
        assembly ("memory-safe") {
            return(add(code, 32), mload(code))
        }
    }
}
