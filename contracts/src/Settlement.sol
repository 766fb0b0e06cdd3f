// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Committee, Committees, Limits} from "./Committee.sol";
import {
    Expired,
    Fork,
    LifetimeTooLong,
    Malformed,
    Mismatch,
    NotDue,
    Stale,
    WrongEpoch,
    WrongInbox
} from "./Errors.sol";
import {Hashes} from "./Hashes.sol";
import {Header, Headers, Tip} from "./Header.sol";
import {Transaction, Transactions} from "./Transaction.sol";

/// A slot of the log. No forced slot has round 0.
struct Position {
    uint64 round;
    uint32 offset;
}

/// A header, with what shows that it is certified and extends the settled log.
struct Post {
    /// A CertifiedHeader with no voucher. For a header that has one, post the voucher's header.
    bytes certified;
    /// The y coordinate of its signature, in 48 bytes.
    bytes signatureY;
    /// The roots of the full subtrees of the header's history, smallest first.
    bytes32[] peaks;
    /// The path of the last *settled* header in that history, so that no other post in this round
    /// makes it stale. It is empty while nothing is settled.
    bytes32[] path;
}

/// The base ledger of one Larkspur network. It has no owner, cannot be changed, and takes no ether.
/// docs/spec/contract.md has its rules, which the comments cite. It has had no audit.
///
/// It sees one header in many thousands, and no batch. So it guarantees that the settled log only
/// grows, and that rounds are true, but not that anyone has the data.
contract Settlement {
    /// The most bytes of transactions that one round forces.
    uint256 private constant MAX_INBOX_BYTES = 6 << 20;

    /// The open round. All of it fits in one slot of storage.
    struct Open {
        uint64 round;
        /// When the round before closed: by the block's time, and as its header says.
        uint48 sinceSeconds;
        uint64 lastClosedMs;
        /// How many transactions the round before forced, and this one so far.
        uint16 lastForced;
        uint16 forced;
        uint32 forcedBytes;
        /// Indexes into `tips`. They differ if this round has a post.
        uint8 settledTip;
        uint8 postedTip;
    }

    bytes8 public immutable NETWORK;
    /// How old a round must be before anyone can close it.
    uint32 public immutable ROUND_SECONDS;

    /// A closed round's digest, or zero. A round is true if a finalized block has its digest here.
    mapping(uint64 round => bytes32) public roundDigest;
    /// The block in which a round closed, or for round 0 that of the deployment. A round's events are
    /// between its block and that of the round before, both included.
    mapping(uint64 round => uint256) public closedInBlock;
    /// The forced slot of the transaction whose id ends with `hash`, or round 0.
    mapping(bytes32 hash => Position) public slotOf;

    Committee private current;
    Open private open;
    /// The genesis, and two that take turns as the settled tip and the posted one. So closing a round
    /// moves an index, and copies nothing.
    Tip[3] private tips;
    /// The roots of the full subtrees of the open round's tree. Only those at the bits that are set
    /// in `open.forced` count, so closing a round clears nothing.
    bytes32[15] private forcedPeaks;
    /// The running hash of the open round's signatures, unless it has none.
    bytes32 private forcedSignatures;
    /// These two fields of the newest round's header.
    bytes32 private lastForcedRoot;
    bytes32 private lastForcedSignatures;

    event Forced(uint64 indexed round, uint32 offset, bytes transaction);
    event Posted(uint64 indexed height, bytes certified);
    event Closed(uint64 indexed round, bytes header);
    event EpochOpened(uint64 indexed epoch, bytes32 fingerprint);

    /// The arguments are from the network's first committee file. `keys` are the members' certifying
    /// keys, uncompressed. Nothing here proves that they are right: each node must compare them.
    constructor(
        bytes8 network,
        uint64 epoch,
        Limits memory limits,
        bytes memory keys,
        uint32 roundSeconds
    ) {
        require(roundSeconds > 0, Malformed());
        (NETWORK, ROUND_SECONDS) = (network, roundSeconds);
        (current,) = Committees.create(epoch, 0, limits, keys);
        (open.round, open.sinceSeconds) = (1, uint48(block.timestamp));
        closedInBlock[0] = block.number;
        // No index points at these yet. Filling them now spares the first posts the price of new storage.
        tips[1] = tips[2] = Tip(1, 1, 1, 1, 1, 1, 1, "unused", "unused");
    }

    /// Takes a header that does not close its epoch, and then closes the round if that is due.
    function post(Post calldata posting) external {
        require(accept(posting).next == 0, Malformed());
        if (isDue()) closeRound();
    }

    /// Takes an epoch's last header, settles it at once, and goes on with the committee that it names (Y5).
    function postClosing(
        Post calldata posting,
        Limits calldata limits,
        bytes32 details,
        bytes calldata keys
    ) external {
        Header memory header = accept(posting);
        (Committee memory next, bytes32 fingerprint) =
            current.successor(NETWORK, header.digest, limits, details, keys);
        require(fingerprint == header.next, Mismatch());
        closeRound();
        current = next;
        emit EpochOpened(next.epoch, fingerprint);
    }

    /// Gives a transaction the next slot of the open round, or returns the slot that it has (Y6, Y7).
    function force(bytes calldata data) external returns (Position memory slot) {
        Limits memory limits = current.limits;
        Transaction memory transaction = Transactions.decode(data, NETWORK, limits.maxPayloadBytes);
        slot = slotOf[transaction.hash];
        if (slot.round != 0) return slot;

        bool isFull = open.forced >= limits.maxForcedPerRound
            || open.forcedBytes + data.length > MAX_INBOX_BYTES;
        if (isFull || isDue()) closeRound();
        // After the close, so that whatever a round forces expires after the round before it closed (G8).
        uint64 nowMs = timeMs();
        require(transaction.expiryMs >= nowMs, Expired());
        require(transaction.expiryMs - nowMs <= limits.maxLifetimeMs, LifetimeTooLong());
        transaction.verify();

        slot = Position(open.round, open.forced);
        slotOf[transaction.hash] = slot;
        addToInbox(transaction, uint32(data.length));
        emit Forced(slot.round, slot.offset, data);
    }

    /// Closes the open round, which needs no member (Y8).
    function close() external {
        require(isDue(), NotDue());
        closeRound();
    }

    /// The round that takes forced transactions, and from when it can be closed.
    function openRound() external view returns (uint64 round, uint256 dueSeconds) {
        return (open.round, uint256(open.sinceSeconds) + ROUND_SECONDS);
    }

    /// The RoundHeader of the last closed round, or nothing before the first.
    function newestRound() public view returns (bytes memory) {
        uint64 round = open.round - 1;
        if (round == 0) return "";
        Tip memory tip = settled();
        return bytes.concat(
            abi.encodePacked(NETWORK, round, open.lastClosedMs, roundDigest[round - 1]),
            abi.encodePacked(uint32(open.lastForced), lastForcedRoot, lastForcedSignatures),
            abi.encodePacked(
                tip.height, tip.round, tip.endOffset, tip.root, tip.digest, tip.logTimeMs
            )
        );
    }

    /// The end of the settled log.
    function settled() public view returns (Tip memory) {
        return tips[open.settledTip];
    }

    /// The end of the log that settles when the open round closes.
    function posted() external view returns (Tip memory) {
        return tips[open.postedTip];
    }

    /// The committee whose certificates it takes, and that committee's uncompressed keys.
    function committee() external view returns (Committee memory, bytes memory keys) {
        return (current, current.keysOf());
    }

    function accept(Post calldata posting) private returns (Header memory header) {
        // Y1: a quorum of this epoch certified it.
        header = Headers.verify(posting.certified, posting.signatureY, NETWORK, current);
        require(header.openedBy == current.openedBy, WrongEpoch());
        // Y2
        require(header.height > tips[open.postedTip].height, Stale());
        // Y3: rounds are chained, so this digest covers all earlier rounds too.
        require(
            header.round < open.round && header.inbox == roundDigest[header.round], WrongInbox()
        );
        // Y4
        Tip memory tip = settled();
        require(
            header.mayComeAfter(tip, roundDigest[tip.round])
                && hasInHistory(header, tip, posting.path),
            Fork()
        );
        (bytes32 historyRoot, bytes32 root) =
            Hashes.append(posting.peaks, header.height - 1, Hashes.headerLeaf(header.digest));
        require(historyRoot == header.historyRoot, Mismatch());

        open.postedTip = open.settledTip == 1 ? 2 : 1;
        tips[open.postedTip] = header.toTip(root);
        emit Posted(header.height, posting.certified);
    }

    function hasInHistory(Header memory header, Tip memory tip, bytes32[] calldata path)
        private
        view
        returns (bool)
    {
        if (tip.height == 0) return path.length == 0;
        bytes32 leaf = Hashes.headerLeaf(tip.digest);
        return Hashes.provesPrefix(
            path, leaf, tip.height, tip.root, header.height - 1, header.historyRoot
        );
    }

    function addToInbox(Transaction memory transaction, uint32 size) private {
        (bytes32 peak, uint256 level) =
            (Hashes.entryLeaf(transaction.expiryMs, transaction.hash), 0);
        for (uint256 offset = open.forced; (offset >> level) & 1 == 1; level++) {
            peak = Hashes.node(forcedPeaks[level], peak);
        }
        forcedPeaks[level] = peak;
        bytes memory signatures = bytes.concat(runningSignatures(), transaction.r, transaction.s);
        forcedSignatures = Hashes.hash("larkspur/forced-signature/v1", signatures);
        (open.forced, open.forcedBytes) = (open.forced + 1, open.forcedBytes + size);
    }

    function runningSignatures() private view returns (bytes32) {
        return open.forced == 0 ? bytes32(0) : forcedSignatures;
    }

    function closeRound() private {
        Open memory closing = open;
        bytes32 root;
        for (uint256 level; closing.forced >> level != 0; level++) {
            if ((closing.forced >> level) & 1 == 0) continue;
            root = root == 0 ? forcedPeaks[level] : Hashes.node(forcedPeaks[level], root);
        }
        lastForcedRoot = root;
        lastForcedSignatures =
            Hashes.hash("larkspur/signatures/v2", bytes.concat(runningSignatures()));
        open = Open({
            round: closing.round + 1,
            sinceSeconds: uint48(block.timestamp),
            lastClosedMs: timeMs(),
            lastForced: closing.forced,
            forced: 0,
            forcedBytes: 0,
            settledTip: closing.postedTip,
            postedTip: closing.postedTip
        });
        bytes memory header = newestRound();
        roundDigest[closing.round] = Hashes.hash("larkspur/round/v2", header);
        closedInBlock[closing.round] = block.number;
        emit Closed(closing.round, header);
    }

    function isDue() private view returns (bool) {
        return block.timestamp >= uint256(open.sinceSeconds) + ROUND_SECONDS;
    }

    /// The block's time, or 1 ms after the last close if that is later: one block may close several rounds.
    function timeMs() private view returns (uint64) {
        uint64 blockMs = uint64(block.timestamp) * 1000;
        return blockMs > open.lastClosedMs ? blockMs : open.lastClosedMs + 1;
    }
}
