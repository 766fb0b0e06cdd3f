// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Sha512} from "./Sha512.sol";

/// Ed25519 verification by the rules of ZIP-215, as in section 2 of docs/spec/formats.md.
///
/// Points are in the extended coordinates of RFC 8032, section 5.1.4, whose formulas hold for every
/// pair of points. A coordinate is below P, and each unchecked sum has two terms of at most P, so none
/// overflows.
library Ed25519 {
    /// 2^255 - 19.
    uint256 private constant P = 0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed;
    /// The order of the base point.
    uint256 private constant L = 2 ** 252 + 27742317777372353535851937790883648493;
    uint256 private constant D =
        37095705934669439343138083508754565189542113879843219016388785533085940283555;
    uint256 private constant SQRT_MINUS_ONE =
        19681161376707505956807079304988542015446066515923890162744021073123829784752;
    uint256 private constant BASE_X =
        15112221349535400772501151409588531511454012693041857206046113283949847762202;
    uint256 private constant BASE_Y =
        46316835694926478169428394003475163141307993866256225615783033603165251855960;
    address private constant MODEXP = address(0x05);

    /// The point (x / z, y / z), with t = x * y / z.
    struct Point {
        uint256 x;
        uint256 y;
        uint256 z;
        uint256 t;
    }

    /// Where a Point's fields are in memory. Its x comes first.
    uint256 private constant Y = 32;
    uint256 private constant Z = 64;
    uint256 private constant T = 96;

    /// `message` has at most 47 bytes, so that the challenge takes one block of SHA-512.
    function verify(bytes32 key, bytes memory message, bytes32 r, bytes32 s)
        internal
        view
        returns (bool)
    {
        (bool isKey, Point memory minusKey) = decodeNegated(key);
        (bool isR, Point memory minusR) = decodeNegated(r);
        if (!isKey || !isR || littleEndian(s) >= L) return false;

        (bytes32 low, bytes32 high) = Sha512.hash(abi.encodePacked(r, key, message));
        uint256 k =
            addmod(littleEndian(low), mulmod(littleEndian(high), type(uint256).max % L + 1, L), L);

        // [8]([S]B - [k]A - R) must be the neutral point.
        Point memory sum = multiply(littleEndian(s), k, minusKey);
        add(sum, sum, minusR);
        add(sum, sum, sum);
        doubleTwice(sum);
        return sum.x == 0 && sum.y == sum.z;
    }

    /// [s]B + [k]point, for scalars below 2^254, by Straus's method with two bits of each at a time.
    function multiply(uint256 s, uint256 k, Point memory point)
        private
        pure
        returns (Point memory sum)
    {
        Point memory base = Point(BASE_X, BASE_Y, 1, mulmod(BASE_X, BASE_Y, P));
        // table[4 * i + j] is [i]B + [j]point.
        Point[16] memory table;
        (table[0].y, table[0].z, sum.y, sum.z) = (1, 1, 1, 1);
        unchecked {
            for (uint256 i = 1; i < 16; i++) {
                if (i < 4) add(table[i], table[i - 1], point);
                else add(table[i], table[i - 4], base);
            }
            for (uint256 shift = 254; shift > 0;) {
                shift -= 2;
                doubleTwice(sum);
                uint256 index = (((s >> shift) & 3) << 2) | ((k >> shift) & 3);
                if (index != 0) add(sum, sum, table[index]);
            }
        }
    }

    /// `out` may be one of the two. This and `doubleTwice` take most of the gas of forcing.
    function add(Point memory out, Point memory p, Point memory q) private pure {
        assembly ("memory-safe") {
            let m := P
            let a :=
                mulmod(
                    add(mload(add(p, Y)), sub(m, mload(p))),
                    add(mload(add(q, Y)), sub(m, mload(q))),
                    m
                )
            let b := mulmod(add(mload(add(p, Y)), mload(p)), add(mload(add(q, Y)), mload(q)), m)
            let c := mulmod(mulmod(mload(add(p, T)), mload(add(q, T)), m), shl(1, D), m)
            let d := mulmod(mload(add(p, Z)), shl(1, mload(add(q, Z))), m)
            let e := add(b, sub(m, a))
            let f := add(d, sub(m, c))
            let g := add(d, c)
            let h := add(b, a)
            mstore(out, mulmod(e, f, m))
            mstore(add(out, Y), mulmod(g, h, m))
            mstore(add(out, Z), mulmod(f, g, m))
            mstore(add(out, T), mulmod(e, h, m))
        }
    }

    /// In place. Doubling does not read t, so only the second one computes it.
    function doubleTwice(Point memory p) private pure {
        assembly ("memory-safe") {
            function double(x, y, z, m) -> e, f, g, h {
                e := mulmod(shl(1, x), sub(m, y), m)
                let a := mulmod(x, x, m)
                let b := mulmod(y, y, m)
                g := addmod(a, sub(m, b), m)
                h := add(a, b)
                f := add(mulmod(shl(1, z), z, m), g)
            }
            let m := P
            let e, f, g, h := double(mload(p), mload(add(p, Y)), mload(add(p, Z)), m)
            e, f, g, h := double(mulmod(e, f, m), mulmod(g, h, m), mulmod(f, g, m), m)
            mstore(p, mulmod(e, f, m))
            mstore(add(p, Y), mulmod(g, h, m))
            mstore(add(p, Z), mulmod(f, g, m))
            mstore(add(p, T), mulmod(e, h, m))
        }
    }

    /// Decodes as RFC 8032 does, but takes y modulo P, and x = 0 with either sign.
    function decodeNegated(bytes32 encoding)
        private
        view
        returns (bool isPoint, Point memory point)
    {
        uint256 number = littleEndian(encoding);
        uint256 y = (number % 2 ** 255) % P;
        uint256 u = addmod(mulmod(y, y, P), P - 1, P);
        uint256 v = addmod(mulmod(mulmod(y, y, P), D, P), 1, P);
        // As P is 5 modulo 8, this is a root of u / v or of -u / v, if u / v is a square.
        uint256 x = mulmod(u, power(mulmod(u, v, P), (P - 5) / 8), P);
        if (mulmod(mulmod(x, x, P), v, P) != u) x = mulmod(x, SQRT_MINUS_ONE, P);
        isPoint = mulmod(mulmod(x, x, P), v, P) == u;
        if (x % 2 == number >> 255) x = (P - x) % P;
        point = Point(x, y, 1, mulmod(x, y, P));
    }

    function power(uint256 base, uint256 exponent) private view returns (uint256) {
        (bool succeeded, bytes memory result) =
            MODEXP.staticcall(abi.encode(32, 32, 32, base, exponent, P));
        assert(succeeded);
        return abi.decode(result, (uint256));
    }

    /// Swaps neighbouring bytes, then pairs of bytes, and so on up to the two halves.
    function littleEndian(bytes32 encoding) private pure returns (uint256 number) {
        number = uint256(encoding);
        unchecked {
            for (uint256 bits = 8; bits < 256; bits *= 2) {
                uint256 lower = type(uint256).max / (2 ** bits + 1);
                number = ((number & lower) << bits) | ((number >> bits) & lower);
            }
        }
    }
}
