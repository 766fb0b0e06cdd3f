// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {BadCommittee, BadSignature} from "./Errors.sol";

/// BLS12-381 signatures in G1 with keys in G2, as in section 2 of docs/spec/formats.md, through the
/// precompiles of EIP-2537. Those take each coordinate in 64 bytes, and do not decompress points.
///
/// A key here is uncompressed, in the usual (Zcash) order: x.c1, x.c0, y.c1 and y.c0, of 48 bytes each.
library Bls {
    uint256 internal constant KEY_BYTES = 192;

    address private constant MODEXP = address(0x05);
    address private constant G1_ADD = address(0x0b);
    address private constant G2_ADD = address(0x0d);
    address private constant PAIRING = address(0x0f);
    address private constant MAP_TO_G1 = address(0x10);

    bytes private constant DST = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

    /// The field's modulus, in two parts.
    uint128 private constant P_HIGH = 0x1a0111ea397fe69a4b1ba7b6434bacd7;
    uint256 private constant P_LOW =
        0x64774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab;

    /// The negation of G2's generator, as the precompiles take it.
    bytes internal constant MINUS_GENERATOR = hex"00000000000000000000000000000000024aa2b2f08f0a91260805272dc51051"
        hex"c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
        hex"0000000000000000000000000000000013e02b6052719f607dacd3a088274f65"
        hex"596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
        hex"000000000000000000000000000000000d1b3cc2c7027888be51d9ef691d77bc"
        hex"b679afda66c73f17f9ee3837a55024f78c71363275a75d75d86bab79f74782aa"
        hex"0000000000000000000000000000000013fa4d4a0ad8b1ce186ed5061789213d"
        hex"993923066dddaf1040bc3ff59f825c78df74f2d75467e25e0f55f8a00fa030ed";

    /// The three flags at the front of a compressed point: it is compressed, it is not the point at
    /// infinity, and its y is the smaller or the greater of the two.
    bytes1 private constant FLAGS = 0xe0;
    bytes1 private constant SMALLER_Y = 0x80;
    bytes1 private constant GREATER_Y = 0xa0;

    /// A coordinate, or half of one in G2.
    struct Element {
        uint256 high;
        uint256 low;
    }

    /// Reverts unless `signature` is the sum of the signatures over `message` of the `keys` whose bits
    /// are set in `signers`. `signature` is compressed, and `y` is its other coordinate.
    function verify(
        bytes memory keys,
        uint256 signers,
        bytes32 message,
        bytes calldata signature,
        bytes calldata y
    ) internal view {
        require(signers >> (keys.length / KEY_BYTES) == 0, BadSignature());
        require(signature.length == 48 && y.length == 48, BadSignature());
        // To the precompiles (0, 0) is the point at infinity. No other point has y = 0.
        Element memory element = elementAt(y, 0);
        require(!isZero(element) && signature[0] & FLAGS == flagsOf(element), BadSignature());
        bytes memory point =
            bytes.concat(bytes16(0), signature[0] & ~FLAGS, signature[1:], bytes16(0), y);

        bytes memory sum = new bytes(256);
        for (uint256 member; signers >> member != 0; member++) {
            if ((signers >> member) & 1 == 1) require(addKey(sum, keys, member), BadSignature());
        }
        // The pairing fails unless each point is canonical, on its curve and in its subgroup.
        bytes memory isOne =
            call(PAIRING, bytes.concat(point, MINUS_GENERATOR, hashToG1(message), sum));
        require(abi.decode(isOne, (uint256)) == 1, BadSignature());
    }

    /// The keys as a committee file has them. It reverts unless each is a point of the curve, so no two
    /// inputs give the same result. Members check the subgroup and the proofs of possession.
    function compress(bytes memory keys) internal view returns (bytes memory compressed) {
        bytes memory sum = new bytes(256);
        compressed = new bytes(keys.length / 2);
        for (uint256 member; member < keys.length / KEY_BYTES; member++) {
            uint256 start = member * KEY_BYTES;
            Element memory y = elementAt(keys, start + 96);
            if (isZero(y)) y = elementAt(keys, start + 144);
            require(!isZero(y) && addKey(sum, keys, member), BadCommittee());
            assembly ("memory-safe") {
                mcopy(add(add(compressed, 32), div(start, 2)), add(add(keys, 32), start), 96)
            }
            compressed[start / 2] |= flagsOf(y);
        }
    }

    /// RFC 9380's hash_to_curve. The precompile clears the cofactor of each of the two points, which
    /// gives the same sum as clearing it afterwards.
    function hashToG1(bytes32 message) internal view returns (bytes memory) {
        bytes memory tag = abi.encodePacked(DST, uint8(DST.length));
        bytes32 seed = sha256(abi.encodePacked(new bytes(64), message, uint16(128), uint8(0), tag));
        bytes32[5] memory blocks;
        for (uint8 i = 1; i <= 4; i++) {
            blocks[i] = sha256(abi.encodePacked(seed ^ blocks[i - 1], i, tag));
        }
        return
            call(G1_ADD, bytes.concat(mapToG1(blocks[1], blocks[2]), mapToG1(blocks[3], blocks[4])));
    }

    function mapToG1(bytes32 high, bytes32 low) private view returns (bytes memory) {
        // To the power of 1, which reduces it modulo the field's modulus.
        return call(MAP_TO_G1, call(MODEXP, abi.encode(64, 32, 64, high, low, 1, P_HIGH, P_LOW)));
    }

    /// Adds a key to `sum`, which is in the precompiles' form. Fails if the key is not on the curve.
    function addKey(bytes memory sum, bytes memory keys, uint256 member)
        private
        view
        returns (bool succeeded)
    {
        assert((member + 1) * KEY_BYTES <= keys.length);
        address precompile = G2_ADD;
        assembly ("memory-safe") {
            let input := mload(0x40)
            let key := add(add(keys, 32), mul(member, KEY_BYTES))
            mcopy(input, add(sum, 32), 256)
            // The precompile wants c0 before c1, and 16 zero bytes before each.
            for { let part := 0 } lt(part, 4) { part := add(part, 1) } {
                let to := add(add(input, 256), mul(xor(part, 1), 64))
                mstore(to, 0)
                mcopy(add(to, 16), add(key, mul(part, 48)), 48)
            }
            succeeded := staticcall(gas(), precompile, input, 512, add(sum, 32), 256)
            succeeded := and(succeeded, eq(returndatasize(), 256))
        }
    }

    /// It passes on all the gas: a fork may change prices, and this code cannot be changed.
    function call(address precompile, bytes memory input)
        private
        view
        returns (bytes memory output)
    {
        bool succeeded;
        (succeeded, output) = precompile.staticcall(input);
        require(succeeded && output.length > 0, BadSignature());
    }

    function elementAt(bytes memory data, uint256 start)
        private
        pure
        returns (Element memory element)
    {
        assert(start + 48 <= data.length);
        assembly ("memory-safe") {
            mcopy(add(element, 16), add(add(data, 32), start), 48)
        }
    }

    function flagsOf(Element memory y) private pure returns (bytes1) {
        (uint256 halfHigh, uint256 halfLow) = (P_HIGH >> 1, (uint256(P_HIGH) << 255) | (P_LOW >> 1));
        return y.high > halfHigh || (y.high == halfHigh && y.low > halfLow) ? GREATER_Y : SMALLER_Y;
    }

    function isZero(Element memory element) private pure returns (bool) {
        return element.high == 0 && element.low == 0;
    }
}
