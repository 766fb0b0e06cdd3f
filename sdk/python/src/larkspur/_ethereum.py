"""The settlement contract, by plain JSON-RPC to a trusted node: docs/spec/ethereum.md."""

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import Any
from urllib.parse import urlsplit, urlunsplit

from ._committee import Contract
from ._encoding import decode
from ._errors import Refusal
from ._ledger import NO_SIGNATURE, FinalRound

# The selectors of `roundDigest(uint64)`, `newestRound()` and `slotOf(bytes32)`.
_ROUND_DIGEST, _NEWEST_ROUND, _SLOT_OF = map(bytes.fromhex, ("d123ce4a", "b17a495f", "a73dd29d"))
_WORD_BYTES = 32
_ROUND_HEADER_BYTES = 216
# An offset, a length and the padded header.
_NEWEST_ROUND_BYTES = 9 * _WORD_BYTES
_MAX_ANSWER_BYTES = 1 << 20
# Further calls wait for one of these, within their own time limit.
_MAX_CALLS_AT_ONCE = 16


class EthereumNode:
    """Every answer is as of the node's finalized block. Any failure is a `Refusal`."""

    def __init__(self, contract: Contract, url: str, timeout_s: float) -> None:
        self._contract, self._url, self._timeout_s = contract, urlsplit(url), timeout_s
        if self._url.scheme not in ("http", "https") or "@" in self._url.netloc:
            raise ValueError("ethereum_url must begin with http:// or https://, and name no user")
        # Its own, so that a node that hangs holds up nothing else in the program.
        self._threads = ThreadPoolExecutor(_MAX_CALLS_AT_ONCE, "larkspur-ethereum")

    async def digest(self, round_: int) -> bytes:
        """Raises `catching_up` if the round is not final at this node, which blames nobody."""
        call = _ROUND_DIGEST + round_.to_bytes(_WORD_BYTES)
        digest = await self._call(call, "finalized", _WORD_BYTES)
        if not any(digest):
            raise Refusal("catching_up", f"round {round_} is not final at the Ethereum node")
        return digest

    async def newest(self, block: object = "finalized") -> FinalRound | None:
        answer = await self._call(_NEWEST_ROUND, block, 2 * _WORD_BYTES, _NEWEST_ROUND_BYTES)
        header = answer[2 * _WORD_BYTES :][:_ROUND_HEADER_BYTES]
        return decode(header + NO_SIGNATURE, FinalRound.read) if header else None

    async def shows_unforced(self, id: bytes, round_: int) -> bool:
        """Whether one block has that round, and no forced slot for the transaction with this id."""
        finalized = await self._ask("eth_getBlockByNumber", "finalized", False)
        block = {"blockHash": finalized["hash"]}
        slot, newest = (
            await self._call(_SLOT_OF + id[-_WORD_BYTES:], block, 2 * _WORD_BYTES),
            await self.newest(block),
        )
        return not any(slot) and newest is not None and newest.round >= round_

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
            raise Refusal("catching_up", "the Ethereum node has no whole answer from the contract")
        return answer

    async def _ask(self, method: str, *params: object) -> Any:
        body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
        try:
            async with asyncio.timeout(self._timeout_s):
                posted = await asyncio.wrap_future(self._threads.submit(self._post, body))
            answer = json.loads(posted)
        except (OSError, HTTPException, ValueError) as error:
            raise Refusal("unreachable", f"the Ethereum node gives no answer: {error!r}") from None
        if not isinstance(answer, dict) or answer.get("result") is None:
            raise Refusal("unreachable", f"the Ethereum node says: {answer!s:.300}")
        return answer["result"]

    def _post(self, body: str) -> bytes:
        """It follows no redirect and uses no proxy, as whoever answers is trusted."""
        url = self._url
        connect = HTTPSConnection if url.scheme == "https" else HTTPConnection
        with closing(connect(url.netloc, timeout=self._timeout_s)) as connection:
            target = urlunsplit(("", "", url.path or "/", url.query, ""))
            connection.request("POST", target, body, {"content-type": "application/json"})
            return connection.getresponse().read(_MAX_ANSWER_BYTES)
