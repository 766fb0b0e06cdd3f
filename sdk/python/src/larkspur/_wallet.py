"""Paying exactly once. docs/spec/wallet.md has the files and the argument."""

import asyncio
import os
import re
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import count

from ._client import Client
from ._directory import Directory
from ._errors import DamagedWallet, Invalid, KeyReused, Refusal, Retry
from ._ledger import Dead
from ._submit import Confirmed, Refused, Unknown
from ._transaction import SenderKey, Transaction, default_lifetime_ms
from ._verifier import Paid

_MAX_KEY_BYTES = 100
_CANCELLED = b"cancelled\n"
# Before a refused transaction is sent again, and before the ledger is first asked for its fate.
_PAUSE_S = 1.0


@dataclass(frozen=True, slots=True)
class Cancelled:
    """The payment can never be made under this key."""


Payment = Paid | Cancelled | Unknown
"""After `Unknown`, call `pay` or `cancel` again with the same key."""


@dataclass
class _Call:
    payload: bytes | None
    """None for `cancel`."""
    is_forced: bool = False
    refusal: Refusal | None = None


class Wallet:
    """Makes each payment at most once, through crashes and lost answers.

    Any number of calls and processes may share a directory. Each call ends within the client's
    `deadline_s`. After any error the payment may yet be made: use the same key again.
    """

    def __init__(
        self,
        client: Client,
        sender: SenderKey,
        directory: str | os.PathLike[str],
        *,
        lifetime_ms: int | None = None,
    ) -> None:
        if lifetime_ms is None:
            lifetime_ms = default_lifetime_ms(client.committee)
        if not 0 < lifetime_ms <= client.committee.parameters.max_lifetime_ms:
            raise ValueError("lifetime_ms must be from 1 to the network's max_lifetime_ms")
        self._client, self._sender, self._lifetime_ms = client, sender, lifetime_ms
        self._files = Directory(directory)

    async def pay(self, key: str, payload: bytes) -> Payment:
        """Makes the payment that `key` names, unless it has been made.

        The key is yours, such as an order's number, and has at most 100 bytes. With another payload
        it raises `KeyReused`.
        """
        return await self._run(key, _Call(bytes(memoryview(payload))))

    async def force(self, key: str, payload: bytes) -> Payment:
        """Like `pay`, but past the committee, even after `pay` with that key. It takes a round."""
        if self._client.committee.contract:
            raise TypeError("on Ethereum, force with an account there or with `larkspur force`")
        return await self._run(key, _Call(bytes(memoryview(payload)), is_forced=True))

    async def cancel(self, key: str) -> Payment:
        """Sends nothing more under `key`, and finds out whether it was paid.

        Only after `Cancelled` is it safe to pay in another way. That takes up to two rounds after
        the last transaction has expired.
        """
        return await self._run(key, _Call(None))

    def unfinished(self) -> dict[str, bytes]:
        """The payloads, by key, of payments that are not known to be paid or cancelled."""
        names, found = set(self._files.names()), {}
        for name in sorted(names):
            if match := re.fullmatch(r"((?:[0-9a-f]{2})+)\.([0-9]+)\.lktx", name):
                stem, attempt = match[1], int(match[2])
                if f"{stem}.{attempt + 1}.lktx" in names:
                    continue
                saved = self._files.read(name) or b""
                if self._seems_paid(f"{stem}.{attempt}", saved):
                    continue
                if transaction := self._decode(name, saved):
                    found[bytes.fromhex(stem).decode()] = transaction.payload
        return found

    async def _run(self, key: str, call: _Call) -> Payment:
        if not (isinstance(key, str) and 0 < len(key.encode()) <= _MAX_KEY_BYTES):
            raise ValueError(f"a payment's key must be a str of 1 to {_MAX_KEY_BYTES} bytes")
        # Hexadecimal, so that no key can name another directory, and no two differ only in case.
        stem, attempts = key.encode().hex(), count()
        deadline = asyncio.get_running_loop().time() + self._client.options.deadline_s
        while True:
            attempt = next(attempts)
            transaction = await asyncio.to_thread(self._claim, f"{stem}.{attempt}.lktx", call)
            if transaction is None:
                return Cancelled()
            if self._files.read(f"{stem}.{attempt + 1}.lktx") is not None:
                continue
            for proof in self._proofs(f"{stem}.{attempt}"):
                # One that cannot be verified offline is merely fetched again.
                if isinstance(paid := self._verify(proof, transaction), Paid):
                    return paid
            found = None
            with suppress(TimeoutError):
                async with asyncio.timeout_at(deadline):
                    found = await self._decide(transaction, call)
            if isinstance(found, Paid):
                return await asyncio.to_thread(self._save, f"{stem}.{attempt}", found)
            # If our clock says that it still lives, it is behind, and a new one would die too.
            is_clock_behind = call.payload is not None and transaction.expiry_ms > _now_ms()
            if found is None or is_clock_behind:
                return Unknown(transaction, call.refusal)

    def _claim(self, name: str, call: _Call) -> Transaction | None:
        """The transaction under `name`, or None if it is cancelled. The first caller decides."""
        if call.payload is None:
            return self._decode(name, self._files.create(name, _CANCELLED))
        committee, expiry_ms = self._client.committee, _now_ms() + self._lifetime_ms
        ours = self._sender.sign(
            committee, call.payload, ledger_only=call.is_forced, expiry_ms=expiry_ms
        )
        saved = self._decode(name, self._files.create(name, ours.encoded))
        if saved and (saved.sender, saved.payload) != (ours.sender, ours.payload):
            raise KeyReused("this key was first used with another payload or sender")
        return saved

    def _decode(self, name: str, saved: bytes) -> Transaction | None:
        try:
            return None if saved == _CANCELLED else self._client.verifier.transaction(saved)
        except Invalid as error:
            path = self._files.path / name
            raise DamagedWallet(f"{path} is damaged, or is another network's: {error}") from None

    def _proofs(self, attempt: str) -> Iterator[bytes]:
        for name in _proof_names(attempt):
            if (proof := self._files.read(name)) is None:
                return
            yield proof

    def _verify(self, proof: bytes, saved: Transaction) -> Paid | Invalid:
        try:
            return self._client.verifier.payment(
                proof, sender=saved.sender, payload=saved.payload, transaction=saved.encoded
            )
        except Invalid as flaw:
            return flaw

    def _seems_paid(self, attempt: str, saved: bytes) -> bool:
        """Whether the attempt has a proof that is not known to be damaged."""
        for proof in self._proofs(attempt):
            try:
                paid = self._verify(proof, self._client.verifier.transaction(saved))
            except Invalid:
                return True
            if isinstance(paid, Paid) or paid.code in ("needs_chain", "wrong_epoch"):
                return True
        return False

    def _save(self, attempt: str, ours: Paid) -> Paid:
        """Saves a proof after any that do not verify. Another caller's may have come first."""
        encoded = ours.proof.encoded
        for name in _proof_names(attempt):
            if (saved := self._files.create(name, encoded)) == encoded:
                break
            if isinstance(first := self._verify(saved, ours.transaction), Paid):
                return first
            # Otherwise every call would add one more that cannot be verified offline.
            if isinstance(self._verify(encoded, ours.transaction), Invalid):
                break
        return ours

    async def _decide(self, transaction: Transaction, call: _Call) -> Paid | Dead | None:
        """Sends the transaction while it asks for its fate, until either decides or both end."""
        pause_s = 0 if call.payload is None else _PAUSE_S
        tasks = [asyncio.create_task(self._fate(transaction, pause_s))]
        if call.payload is not None:
            send = self._force if call.is_forced or transaction.ledger_only else self._submit
            tasks.append(asyncio.create_task(send(transaction, call)))
        try:
            for ended in asyncio.as_completed(tasks):
                try:
                    if found := await ended:
                        return found
                except Refusal as refusal:
                    call.refusal = refusal
                    # Nothing changes until the caller has mended its token.
                    if refusal.retry == Retry.NEVER:
                        break
            return None
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _submit(self, transaction: Transaction, call: _Call) -> Paid:
        while not isinstance(outcome := await self._client.submit(transaction), Confirmed):
            if isinstance(outcome, Refused) and outcome.refusal.retry.is_final:
                raise outcome.refusal
            call.refusal = outcome.refusal if isinstance(outcome, Refused) else outcome.last_refusal
            await asyncio.sleep(_PAUSE_S)
        return Paid(transaction, outcome.preconfirmation)

    async def _force(self, transaction: Transaction, call: _Call) -> None:
        while True:
            try:
                await self._client.force(transaction)
                return
            except Refusal as refusal:
                if refusal.retry.is_final:
                    raise
                call.refusal = refusal
            await asyncio.sleep(_PAUSE_S)

    async def _fate(self, transaction: Transaction, after_s: float) -> Paid | Dead | None:
        await asyncio.sleep(after_s)
        # On Ethereum, a client without a node cannot ask.
        with suppress(Invalid):
            fate = await self._client.wait_fate(transaction)
            return fate if isinstance(fate, Dead) else Paid(transaction, fate.proof)
        return None


def _proof_names(attempt: str) -> Iterator[str]:
    return (f"{attempt}.{copy}.proof" if copy else f"{attempt}.proof" for copy in count())


def _now_ms() -> int:
    return time.time_ns() // 1_000_000
