"""The settlement contract, by plain JSON-RPC to a trusted node: docs/spec/ethereum.md."""

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import Any, NamedTuple
from urllib.parse import urlsplit, urlunsplit

from ._committee import Contract
from ._encoding import Position, decode
from ._errors import Invalid, Refusal
from ._ledger import NO_SIGNATURE, FinalRound, ForcedProof, Inbox

# The selectors of `roundDigest(uint64)`, `newestRound()` and `slotOf(bytes32)`.
_ROUND_DIGEST, _NEWEST_ROUND, _SLOT_OF = map(bytes.fromhex, ("d123ce4a", "b17a495f", "a73dd29d"))
# That of `closedInBlock(uint64)`, and the topic of `Closed(uint64,bytes)`.
_CLOSED_IN_BLOCK = bytes.fromhex("590d34b7")
_CLOSED = "0x973518273bd54055e8cb28911d6081895c6662436e5d1b7672f85d700f26ed3b"
# The topic of `Forced(uint64,uint32,bytes)`.
_FORCED = "0x1317fe0dd8adc5ea463b279088e28c9bfb3d0a2f21d93afdd363d2dbf5e227e5"
_WORD_BYTES = 32
_ROUND_HEADER_BYTES = 216
# An offset, a length and the padded header.
_NEWEST_ROUND_BYTES = 9 * _WORD_BYTES
# Room for the events of a full round.
_MAX_ANSWER_BYTES = 32 << 20
# Further calls wait for one of these, within their own time limit.
_MAX_CALLS_AT_ONCE = 16
# The errors with which providers limit the rate. The last two may also mean too wide a search.
_RATE_LIMITS = (429, 503, -32005)
# The pauses before a call is repeated.
_RETRY_PAUSES_S = (0.25, 0.5, 0.75, 1.0, 1.25, 1.5, 1.75)
# Unfinished searches are kept for this many rounds.
_MAX_SEARCHES = 4

_Block = dict[str, Any]
# The events that a search has found in each range of blocks, or None if it had no answer for one.
_Pages = dict[tuple[int, int], list[bytes] | None]


class _Later(NamedTuple):
    """A block after the finalized one. It has all of that one's rounds and slots, unchanged."""

    block: object
    final_number: int


class Forced(NamedTuple):
    """A forced slot in a finalized block."""

    proof: ForcedProof | None
    """None until its round is final too."""
    is_superseded: bool
    """The settled head has passed it and it may be void, so only the log has the position."""


class _NoResult(Refusal):
    """The node has answered, but not with what was asked for."""


def _word(number: int) -> bytes:
    return number.to_bytes(_WORD_BYTES)


def _number(block: _Block) -> int:
    try:
        return int(block["number"], 16)
    except (KeyError, TypeError, ValueError):
        return 0


def _round_in(answer: bytes) -> FinalRound | None:
    header = answer[2 * _WORD_BYTES :][:_ROUND_HEADER_BYTES]
    is_whole = len(header) == _ROUND_HEADER_BYTES
    return decode(header + NO_SIGNATURE, FinalRound.read) if is_whole else None


def _transaction_in(event: bytes) -> bytes:
    """It follows its slot's offset, an offset in the event, and its length."""
    return event[3 * _WORD_BYTES :][: int.from_bytes(event[2 * _WORD_BYTES : 3 * _WORD_BYTES])]


class EthereumNode:
    """Every answer is as of the node's finalized block. Any failure is a `Refusal`."""

    def __init__(self, contract: Contract, url: str, timeout_s: float) -> None:
        self._contract, self._url, self._timeout_s = contract, urlsplit(url), timeout_s
        if self._url.scheme not in ("http", "https") or "@" in self._url.netloc:
            raise ValueError("ethereum_url must begin with http:// or https://, and name no user")
        # Its own, so that a node that hangs holds up nothing else in the program.
        self._threads = ThreadPoolExecutor(_MAX_CALLS_AT_ONCE, "larkspur-ethereum")
        self._last_inbox: Inbox | None = None
        self._searches: dict[int, _Pages] = {}

    async def digest(self, round_: int) -> bytes:
        """Raises `catching_up` if the round is not final at this node, which blames nobody."""
        digest, later = await self._call_from(None, _ROUND_DIGEST + _word(round_), _WORD_BYTES)
        if not any(digest) or (later and not await self._final_close(later, round_)):
            raise Refusal("catching_up", f"round {round_} is not final at the Ethereum node")
        return digest

    async def newest(self, finalized: _Block | None = None) -> FinalRound | None:
        lengths = 2 * _WORD_BYTES, _NEWEST_ROUND_BYTES
        answer, later = await self._call_from(finalized, _NEWEST_ROUND, *lengths)
        newest = _round_in(answer)
        return await self._search_newest(later, newest) if later and newest else newest

    async def shows_unforced(self, id: bytes, round_: int) -> bool:
        """Whether one block has that round, and no forced slot for the transaction with this id."""
        finalized = await self._block("finalized")
        slot, _ = await self._call_from(finalized, _SLOT_OF + id[-_WORD_BYTES:], 2 * _WORD_BYTES)
        newest = await self.newest(finalized)
        return not any(slot) and newest is not None and newest.round >= round_

    async def forced(self, id: bytes) -> Forced | None:
        """What the contract alone proves of a transaction, if that has a forced slot."""
        # Behind one URL there may be several nodes, so the slot and the head are of one block.
        finalized = await self._block("finalized")
        words, _ = await self._call_from(finalized, _SLOT_OF + id[-_WORD_BYTES:], 2 * _WORD_BYTES)
        slot = Position(int.from_bytes(words[:_WORD_BYTES]), int.from_bytes(words[_WORD_BYTES:]))
        if not slot.round:
            return None
        newest = await self.newest(finalized)
        if newest is None or newest.round < slot.round:
            return Forced(None, is_superseded=False)
        inbox = self._last_inbox
        if inbox is None or inbox.round.round != slot.round:
            inbox = self._last_inbox = await self._inbox(finalized, slot.round)
        found = inbox.transactions[slot.offset : slot.offset + 1]
        if not found or found[0].id != id:
            return None
        is_superseded = newest.settled_head > slot and not found[0].ledger_only
        return Forced(inbox.proof(slot.offset), is_superseded)

    async def _inbox(self, finalized: _Block, round_: int) -> Inbox:
        """A final round and what it forced, from the contract's events."""

        async def ask(function: bytes, round_: int) -> bytes:
            return (await self._call_from(finalized, function + _word(round_), _WORD_BYTES))[0]

        first = int.from_bytes(await ask(_CLOSED_IN_BLOCK, round_ - 1))
        last = int.from_bytes(await ask(_CLOSED_IN_BLOCK, round_))
        closed = await self._closed(round_, last, await ask(_ROUND_DIGEST, round_))
        pages = self._searches.setdefault(round_, {})
        if len(self._searches) > _MAX_SEARCHES:
            del self._searches[next(iter(self._searches))]
        events = sorted(await self._forced_events(closed, pages, first, last, closed.forced))
        # If they turn out incomplete, the next attempt must ask again.
        self._searches.pop(round_, None)
        try:
            return decode(closed.encoded + b"".join(map(_transaction_in, events)), Inbox.read)
        except Invalid:
            raise Refusal(
                "unreachable", f"the Ethereum node lacks events of round {round_}"
            ) from None

    async def _call_from(
        self, finalized: _Block | None, data: bytes, *lengths: int
    ) -> tuple[bytes, _Later | None]:
        """The answer at the finalized block, or else at a later one, which is then given too.

        A node keeps the state of only its newest blocks, which late finality can outlast.
        """
        try:
            at = {"blockHash": finalized["hash"]} if finalized else "finalized"
            return await self._call(data, at, *lengths), None
        except _NoResult:
            final_number = _number(finalized or await self._block("finalized"))
            if _number(latest := await self._block("latest")) <= final_number:
                raise
        later = _Later({"blockHash": latest["hash"]}, final_number)
        return await self._call(data, later.block, *lengths), later

    async def _final_close(self, later: _Later, round_: int) -> int:
        """The block that closed a round, or 0 unless that is final."""
        answer = await self._call(_CLOSED_IN_BLOCK + _word(round_), later.block, _WORD_BYTES)
        return number if (number := int.from_bytes(answer)) <= later.final_number else 0

    async def _search_newest(self, later: _Later, last: FinalRound) -> FinalRound | None:
        """The newest final round, by bisection among those up to `last`."""
        round_, closed_in, highest = 0, 0, last.round
        while round_ < highest:
            middle = (round_ + highest) // 2 + 1
            if block := await self._final_close(later, middle):
                round_, closed_in = middle, block
            else:
                highest = middle - 1
        if round_ in (0, last.round):
            return last if round_ else None
        digest = await self._call(_ROUND_DIGEST + _word(round_), later.block, _WORD_BYTES)
        return await self._closed(round_, closed_in, digest)

    async def _closed(self, round_: int, block: int, digest: bytes) -> FinalRound:
        for event in await self._events(_CLOSED, round_, block, block):
            if (found := _round_in(event)) and found.digest == digest:
                return found
        raise Refusal("unreachable", f"the Ethereum node lacks the event of round {round_}")

    async def _forced_events(
        self, closed: FinalRound, pages: _Pages, first: int, last: int, missing: int
    ) -> list[bytes]:
        """The data of a round's events in these blocks, until the `missing` ones are found.

        Providers limit the range of a search, so one that had no answer is halved. Each outcome is
        noted in `pages`, by which a later attempt goes on where this one failed or was cancelled.
        """
        if (first, last) not in pages:
            # No pause helped the whole range, so that limit is not on the rate.
            waited_out = (HTTPStatus.TOO_MANY_REQUESTS,) if pages and first < last else _RATE_LIMITS
            try:
                events = await self._events(_FORCED, closed.round, first, last, waited_out)
                pages[first, last] = events
            except _NoResult:
                if first >= last:
                    raise
            finally:
                if first < last:
                    pages.setdefault((first, last), None)
        if (page := pages[first, last]) is not None:
            return page
        middle = (first + last) // 2
        earlier = await self._forced_events(closed, pages, first, middle, missing)
        if (missing := missing - len(earlier)) <= 0:
            return earlier
        return earlier + await self._forced_events(closed, pages, middle + 1, last, missing)

    async def _events(
        self,
        topic: str,
        round_: int,
        first: int,
        last: int,
        waited_out: tuple[int, ...] = _RATE_LIMITS,
    ) -> list[bytes]:
        """The data of a round's events in these blocks, by one search."""
        wanted = {"address": self._contract.address, "topics": [topic, f"0x{round_:064x}"]}
        blocks = {"fromBlock": hex(first), "toBlock": hex(last)}
        try:
            events = await self._ask("eth_getLogs", wanted | blocks, waited_out=waited_out)
            return [bytes.fromhex(event["data"][2:]) for event in events]
        except (LookupError, TypeError, ValueError):
            raise Refusal("unreachable", "the Ethereum node's events are malformed") from None

    async def _block(self, tag: str) -> _Block:
        block = await self._ask("eth_getBlockByNumber", tag, False)
        if not isinstance(block, dict) or "hash" not in block:
            raise Refusal("unreachable", f"the Ethereum node has no {tag} block")
        return block

    async def _call(self, data: bytes, block: object, *lengths: int) -> bytes:
        """The contract's answer, which has one of these lengths.

        Any other is the node's own, and shows nothing: it may lack the block, or the contract.
        """
        expected = self._contract.chain_id
        if (found := await self._ask("eth_chainId")) != hex(expected):
            raise Refusal(
                "wrong_network", f"the Ethereum node is on chain {found}, not {expected:#x}"
            )
        call = {"to": self._contract.address, "data": f"0x{data.hex()}"}
        try:
            answer = bytes.fromhex(str(await self._ask("eth_call", call, block))[2:])
        except ValueError:
            raise Refusal("unreachable", "the Ethereum node's answer is not hex") from None
        if len(answer) not in lengths:
            raise _NoResult(
                "catching_up", "the Ethereum node has no whole answer from the contract"
            )
        return answer

    async def _ask(
        self, method: str, *params: object, waited_out: tuple[int, ...] = _RATE_LIMITS
    ) -> Any:
        body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
        pauses_s = iter(_RETRY_PAUSES_S)
        while True:
            match await self._exchange(body):
                case {"result": result} if result is not None:
                    return result
                case {"error": {"code": code}} if code in waited_out and (
                    pause_s := next(pauses_s, 0)
                ):
                    await asyncio.sleep(pause_s)
                case answer:
                    raise _NoResult("unreachable", f"the Ethereum node says: {answer!s:.300}")

    async def _exchange(self, body: str) -> Any:
        try:
            async with asyncio.timeout(self._timeout_s):
                answer = await asyncio.wrap_future(self._threads.submit(self._post, body))
        except (OSError, HTTPException, ValueError) as error:
            raise Refusal("unreachable", f"the Ethereum node gives no answer: {error!r}") from None
        try:
            return json.loads(answer)
        except ValueError:
            # A gateway refuses in its own words.
            raise _NoResult("unreachable", f"the Ethereum node says: {answer[:300]!r}") from None

    def _post(self, body: str) -> bytes:
        """It follows no redirect and uses no proxy, as whoever answers is trusted."""
        url = self._url
        connect = HTTPSConnection if url.scheme == "https" else HTTPConnection
        with closing(connect(url.netloc, timeout=self._timeout_s)) as connection:
            target = urlunsplit(("", "", url.path or "/", url.query, ""))
            connection.request("POST", target, body, {"content-type": "application/json"})
            response = connection.getresponse()
            if response.status in _RATE_LIMITS:
                error = {"code": response.status, "message": HTTPStatus(response.status).phrase}
                return json.dumps({"error": error}).encode()
            return response.read(_MAX_ANSWER_BYTES)
