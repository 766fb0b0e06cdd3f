// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Ed25519} from "./Ed25519.sol";
import {
    BadSignature,
    CommitteeOnly,
    Malformed,
    Oversized,
    Version,
    WrongNetwork
} from "./Errors.sol";
import {Hashes} from "./Hashes.sol";

/// A sender's transaction without its payload, from section 4 of docs/spec/formats.md.
struct Transaction {
    uint64 expiryMs;
    /// The last 32 bytes of its id. It covers the expiry, and not the signature.
    bytes32 hash;
    bytes32 sender;
    bytes32 r;
    bytes32 s;
}

using Transactions for Transaction global;

library Transactions {
    uint256 private constant PAYLOAD_AT = 62;
    uint256 private constant SIGNATURE_BYTES = 64;
    /// Flags. An ordered transaction is committee-only too.
    uint8 private constant LEDGER_ONLY = 1;
    uint8 private constant COMMITTEE_ONLY = 2;
    uint8 private constant ORDERED = 6;

    /// Decodes a transaction that this network may force (G7). It does not check the signature.
    function decode(bytes calldata data, bytes8 network, uint32 maxPayloadBytes)
        internal
        pure
        returns (Transaction memory)
    {
        require(data.length >= PAYLOAD_AT, Malformed());
        require(data[0] == 0x01, Version());
        (uint8 flags, uint256 payloadBytes) = (uint8(data[1]), uint32(bytes4(data[58:])));
        uint256 bodyBytes = PAYLOAD_AT + payloadBytes;
        require(flags <= COMMITTEE_ONLY || (flags == ORDERED && payloadBytes >= 40), Malformed());
        require(data.length == bodyBytes + SIGNATURE_BYTES, Malformed());
        require(bytes8(data[2:]) == network, WrongNetwork());
        require(payloadBytes <= maxPayloadBytes, Oversized());
        require(flags <= LEDGER_ONLY, CommitteeOnly());
        return Transaction({
            expiryMs: uint64(bytes8(data[10:])),
            hash: Hashes.hash("larkspur/id/v1", data[:bodyBytes]),
            sender: bytes32(data[18:]),
            r: bytes32(data[bodyBytes:]),
            s: bytes32(data[bodyBytes + 32:])
        });
    }

    function verify(Transaction memory transaction) internal view {
        bytes memory message = Hashes.tagged("larkspur/tx/v1", bytes.concat(transaction.hash));
        require(
            Ed25519.verify(transaction.sender, message, transaction.r, transaction.s),
            BadSignature()
        );
    }
}
