// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

/// SHA-512 (FIPS 180-4) of a message that fits in one block. The EVM has no precompile for it.
library Sha512 {
    uint256 internal constant MAX_BYTES = 111;

    uint256 private constant WORD = 0xffffffffffffffff;
    /// A word times this is the word twice in a row, so shifting that rotates the word.
    uint256 private constant TWICE = 0x10000000000000001;

    /// The initial values of a to d, and of e to h.
    uint256 private constant INITIAL_A =
        0x6a09e667f3bcc908_bb67ae8584caa73b_3c6ef372fe94f82b_a54ff53a5f1d36f1;
    uint256 private constant INITIAL_E =
        0x510e527fade682d1_9b05688c2b3e6c1f_1f83d9abfb41bd6b_5be0cd19137e2179;

    bytes private constant ROUND_CONSTANTS = hex"428a2f98d728ae227137449123ef65cdb5c0fbcfec4d3b2fe9b5dba58189dbbc"
        hex"3956c25bf348b53859f111f1b605d019923f82a4af194f9bab1c5ed5da6d8118"
        hex"d807aa98a303024212835b0145706fbe243185be4ee4b28c550c7dc3d5ffb4e2"
        hex"72be5d74f27b896f80deb1fe3b1696b19bdc06a725c71235c19bf174cf692694"
        hex"e49b69c19ef14ad2efbe4786384f25e30fc19dc68b8cd5b5240ca1cc77ac9c65"
        hex"2de92c6f592b02754a7484aa6ea6e4835cb0a9dcbd41fbd476f988da831153b5"
        hex"983e5152ee66dfaba831c66d2db43210b00327c898fb213fbf597fc7beef0ee4"
        hex"c6e00bf33da88fc2d5a79147930aa72506ca6351e003826f142929670a0e6e70"
        hex"27b70a8546d22ffc2e1b21385c26c9264d2c6dfc5ac42aed53380d139d95b3df"
        hex"650a73548baf63de766a0abb3c77b2a881c2c92e47edaee692722c851482353b"
        hex"a2bfe8a14cf10364a81a664bbc423001c24b8b70d0f89791c76c51a30654be30"
        hex"d192e819d6ef5218d69906245565a910f40e35855771202a106aa07032bbd1b8"
        hex"19a4c116b8d2d0c81e376c085141ab532748774cdf8eeb9934b0bcb5e19b48a8"
        hex"391c0cb3c5c95a634ed8aa4ae3418acb5b9cca4f7763e373682e6ff3d6b2b8a3"
        hex"748f82ee5defb2fc78a5636f43172f6084c87814a1f0ab728cc702081a6439ec"
        hex"90befffa23631e28a4506cebde82bde9bef9a3f7b2c67915c67178f2e372532b"
        hex"ca273eceea26619cd186b8c721c0c207eada7dd6cde0eb1ef57d4f7fee6ed178"
        hex"06f067aa72176fba0a637dc5a2c898a6113f9804bef90dae1b710b35131c471b"
        hex"28db77f523047d8432caab7b40c724933c9ebe0a15c9bebc431d67c49c100d4c"
        hex"4cc5d4becb3e42b6597f299cfc657e2a5fcb6fab3ad6faec6c44198c4a475817";

    /// The two halves of the hash.
    function hash(bytes memory message) internal pure returns (bytes32 first, bytes32 second) {
        assert(message.length <= MAX_BYTES);
        bytes memory padding = new bytes(MAX_BYTES - message.length);
        bytes memory words = abi.encodePacked(
            message, uint8(0x80), padding, uint128(8 * message.length), new bytes(512)
        );
        extend(words);
        (uint256 abcd, uint256 efgh) = compress(words);
        return (addWords(abcd, INITIAL_A), addWords(efgh, INITIAL_E));
    }

    /// Completes a message schedule of 80 words, of which the first 16 are given. The 32 bytes that
    /// end with a word have it in their lowest 64 bits.
    function extend(bytes memory words) private pure {
        assembly ("memory-safe") {
            let end := add(words, 648)
            for { let next := add(words, 136) } lt(next, end) { next := add(next, 8) } {
                let x := and(mload(sub(next, 120)), WORD)
                let sigma0 := xor(shr(7, x), xor(shr(1, mul(x, TWICE)), shr(8, mul(x, TWICE))))
                x := and(mload(sub(next, 16)), WORD)
                let sigma1 := xor(shr(6, x), xor(shr(19, mul(x, TWICE)), shr(61, mul(x, TWICE))))
                let word :=
                    add(add(sigma0, sigma1), add(mload(sub(next, 128)), mload(sub(next, 56))))
                mstore(next, or(mload(next), and(word, WORD)))
            }
        }
    }

    /// The 80 rounds. Four working variables share a value, with the newest in its highest bits. Bits
    /// above the 64th of a sum never reach the lower ones, so they are left until it is shifted in.
    function compress(bytes memory words) private pure returns (uint256 abcd, uint256 efgh) {
        bytes memory constants = ROUND_CONSTANTS;
        (abcd, efgh) = (INITIAL_A, INITIAL_E);
        assembly ("memory-safe") {
            for { let end := 8 } lt(end, 648) { end := add(end, 8) } {
                let e := shr(192, efgh)
                let g := shr(64, efgh)
                // h + K + W + Ch(e, f, g) + Sigma1(e)
                let sum := add(efgh, add(mload(add(constants, end)), mload(add(words, end))))
                sum := add(sum, xor(g, and(e, xor(shr(128, efgh), g))))
                e := mul(e, TWICE)
                sum := add(sum, xor(shr(14, e), xor(shr(18, e), shr(41, e))))
                efgh := or(shl(192, add(abcd, sum)), shr(64, efgh))
                // + Maj(a, b, c) + Sigma0(a)
                let a := shr(192, abcd)
                let b := shr(128, abcd)
                abcd := shr(64, abcd)
                sum := add(sum, or(and(a, b), and(abcd, or(a, b))))
                a := mul(a, TWICE)
                sum := add(sum, xor(shr(28, a), xor(shr(34, a), shr(39, a))))
                abcd := or(shl(192, sum), abcd)
            }
        }
    }

    /// Adds four pairs of words, each modulo 2^64.
    function addWords(uint256 left, uint256 right) private pure returns (bytes32 sums) {
        for (uint256 shift; shift < 256; shift += 64) {
            sums |= bytes32(
                ((((left >> shift) & WORD) + ((right >> shift) & WORD)) & WORD) << shift
            );
        }
    }
}
