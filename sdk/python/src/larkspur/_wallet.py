"""Paying exactly once. docs/spec/wallet.md has the files and the argument."""

import asyncio
import os
import re
import time
from contextlib import suppress
from dataclasses import dataclass
from itertools import count

from ._client import PLACEHOLDER_EXPIRY_MS, Client
from ._committee import Committee
from ._directory import MARK, Directory, has_checksum, with_checksum
from ._errors import DamagedWallet, Invalid, KeyReused, Refusal, Retry
from ._identity import REMOVED, Identity
from ._ledger import Dead
from ._salts import Salts
from ._saved_proofs import UNDECIDED, SavedProofs
from ._submit import Confirmed, Refused, Unknown
from ._transaction import SenderKey, Transaction, default_lifetime_ms
from ._verifier import Paid

_MAX_KEY_BYTES = 100
# This many attempts are read to choose the start of a search, even after the deadline.
_MIN_ATTEMPTS_READ = 100
# The wallet was copied before its first attempt, so others may have begun from the same directory.
_UNUSED = "unused"
_CANCELLED = b"cancelled\n"
# Before a refused transaction is sent again, and before the ledger is first asked for its fate.
_PAUSE_S = 1.0
# The bounds on how long `pay` leaves a transaction to the members. A change of leader takes less.
_LEAST_PATIENCE_S, _MOST_PATIENCE_S = 3.0, 15.0
_BAD_LIFETIME = "lifetime_ms must be from 1 to the network's max_lifetime_ms"
_ATTEMPT = re.compile(r"((?:[0-9a-f]{2})+)\.([0-9]+)\.lktx")


@dataclass(frozen=True, slots=True)
class Cancelled:
    """The payment can never be made under this key."""


Payment = Paid | Cancelled | Unknown
"""After `Unknown`, call `pay` or `cancel` again with the same key.

While a copy of a wallet searches the log, the key has no attempt. `Unknown.transaction` is then an
empty placeholder that can be neither sequenced nor proved dead.
"""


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

    @staticmethod
    def create(directory: str | os.PathLike[str]) -> None:
        """Makes the directory of a new wallet. Raises `FileExistsError` if that has been done.

        Do not call it at each start: in the place of a wallet that is lost or not mounted, a new
        one pays every key again.
        """
        Directory.make(directory)
        # The count shows that it has had an identity, in case that file is lost.
        Identity.give(Directory(directory), None).count()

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
        if lifetime_ms <= 0:
            raise ValueError(_BAD_LIFETIME)
        self._client, self._sender, self._lifetime_ms = client, sender, lifetime_ms
        self._files = Directory(directory)
        self._proofs = SavedProofs(self._files, client.verifier)

    async def pay(self, key: str, payload: bytes) -> Payment:
        """Makes the payment that `key` names, unless it has been made.

        The key is yours, such as an order's number, and has at most 100 bytes. With another payload
        it raises `KeyReused`. If the members have not confirmed it after half of the call's time,
        it is forced too, as that is impossible once it has expired.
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
        self._require_wallet()
        names, found = set(self._files.names()), {}
        for name in sorted(names):
            if match := _ATTEMPT.fullmatch(name):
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
            number = next(attempts)
            attempt, successor = f"{stem}.{number}", f"{stem}.{number + 1}.lktx"
            transaction = await self._claim(key, attempt, successor, call, deadline)
            if not isinstance(transaction, Transaction):
                return transaction
            if self._files.read(successor) is not None:
                continue
            undecided = []
            for proof, verdict in self._proofs.verdicts(attempt, transaction):
                if isinstance(verdict, Paid):
                    return verdict
                if verdict.code in UNDECIDED:
                    undecided.append(proof)
            await asyncio.to_thread(self._prepare, attempt, call)
            found: Paid | Dead | None = None
            with suppress(TimeoutError):
                async with asyncio.timeout_at(deadline):
                    found = await self._verify_online(undecided, transaction)
                    found = found or await self._decide(transaction, call, deadline)
            if isinstance(found, Paid):
                return await asyncio.to_thread(self._proofs.save, attempt, found)
            # If our clock says that it still lives, it is behind, and a new one would die too.
            is_clock_behind = call.payload is not None and transaction.expiry_ms > _now_ms()
            if found is None or is_clock_behind:
                return Unknown(transaction, call.refusal)

    def _prepare(self, attempt: str, call: _Call) -> None:
        """Records what a later copy must know of a call that may get a proof (rules 9 and 10)."""
        if identity := Identity.read(self._files):
            if call.payload is not None:
                identity.count()
            if identity.gap_name():
                self._files.create(f"{attempt}.late", b"")

    async def _claim(
        self, key: str, attempt: str, successor: str, call: _Call, deadline: float
    ) -> Transaction | Cancelled | Unknown:
        """The attempt's transaction, or else the call's outcome. The first caller decides."""
        name = f"{attempt}.lktx"
        # Read first, so that the attempt was written before them.
        was_begun = any(self._files.read(it) is not None for it in (successor, f"{attempt}.proof"))
        proposed = self._files.read(name)
        if was_begun and proposed in (None, _CANCELLED):
            path = self._files.path / name
            raise DamagedWallet(f"{path} has lost its transaction, as later files of its key show")
        if proposed is None:
            self._require_wallet()
            try:
                salts = (await self._catch_up(deadline)).salts
            except Refusal as refusal:
                placeholder = self._sender.sign(
                    self._client.committee,
                    b"",
                    committee_only=True,
                    expiry_ms=PLACEHOLDER_EXPIRY_MS,
                )
                return Unknown(placeholder, refusal)
            proposed = self._found(salts.digest(key))
        if proposed is None:
            proposed = (
                _CANCELLED
                if call.payload is None
                else await self._sign(key, call.payload, salts, call, deadline)
            )
        saved = self._decode(name, await asyncio.to_thread(self._files.create, name, proposed))
        ours = (self._sender.public, call.payload)
        if saved and call.payload is not None and (saved.sender, saved.payload) != ours:
            raise KeyReused("this key was first used with another payload or sender")
        return saved or Cancelled()

    async def _catch_up(self, deadline: float) -> Identity:
        """The wallet's identity, once the directory is known to lack no payment (rule 10)."""
        files = self._files
        identity = Identity.read(files) or await asyncio.to_thread(
            Identity.give, files, self._client.committee.network
        )
        if not (copy := identity.gap_name()):
            return identity
        try:
            async with asyncio.timeout_at(deadline):
                from_ms, until_ms = await self._gap(copy, identity, deadline)
                sent = await self._client._sent_by(identity.salts, from_ms, until_ms)
        except (TimeoutError, Refusal, Invalid) as error:
            why = (
                "has not ended yet" if isinstance(error, TimeoutError) else f"has failed ({error})"
            )
            raise Refusal(
                "catching_up",
                f"this wallet is a copy, and its search of the log for payments that it lacks {why}"
                f". Call again. Only if it surely lacks none, create the file `{copy}.whole` in it",
            ) from None
        await asyncio.to_thread(self._save_found, identity.salts, sent)
        await asyncio.to_thread(files.create, f"{copy}.whole", b"")
        return identity

    def _save_found(self, salts: Salts, sent: list[Transaction]) -> None:
        groups: dict[str, list[str]] = {}
        for it in sent:
            digest = salts.digest_in(it)
            groups.setdefault(_found_stem(digest), []).append(f"{digest:016x} {it.encoded.hex()}\n")
        for stem, group in groups.items():
            lines, number = with_checksum("".join(group).encode()), 0
            while self._files.create(f"{stem}.{number}", lines) != lines:
                number += 1

    def _found(self, digest: int) -> bytes | None:
        """The first transaction with this key's digest that was found, and is no other wallet's."""
        number = 0
        while (saved := self._files.read(name := f"{_found_stem(digest)}.{number}")) is not None:
            if not has_checksum(saved):
                raise DamagedWallet(f"{self._files.path / name} is damaged")
            for line in re.findall(b"%016x (.*)" % digest, saved):
                found = bytes.fromhex(line.decode())
                if self._files.read(_UNUSED) is None or (
                    (it := self._decode(name, found)) and it.sender == self._sender.public
                ):
                    return found
            number += 1
        return None

    async def _gap(self, name: str, identity: Identity, deadline: float) -> tuple[int, int]:
        """The time in which the directory may lack payments. The first caller decides."""
        if (saved := self._files.read(name)) is None:
            await asyncio.to_thread(self._proofs.exchange_closings)
            # This machine's clock may be wrong, and the limit may have been raised since the copy.
            present_ms = await self._client._present_ms()
            ends = time.monotonic() + deadline - asyncio.get_running_loop().time()
            saved = await asyncio.to_thread(
                lambda: self._files.create(name, self._measure_gap(identity, present_ms, ends))
            )
        if not (has_checksum(saved) and (match := re.match(rb"(\d+) (\d+)\n", saved))):
            raise DamagedWallet(f"{self._files.path / name} is damaged")
        return int(match[1]), int(match[2])

    def _measure_gap(self, identity: Identity, present_ms: int, ends: float) -> bytes:
        limit_ms = self._client.committee.parameters.max_lifetime_ms
        now_ms = min(max(_now_ms(), present_ms), present_ms + limit_ms)
        whole_ms = self._last_whole_ms(identity, ends)
        # A time that is still far ahead is from a wrong clock, and says nothing.
        from_ms = 0 if whole_ms > now_ms + limit_ms else max(min(whole_ms, now_ms) - limit_ms, 0)
        # A lost attempt may have had any lifetime that the network allows.
        return with_checksum(b"%d %d\n" % (from_ms, now_ms + limit_ms))

    def _last_whole_ms(self, identity: Identity, ends: float) -> int:
        """The latest expiry of a payment that was proved while the directory lacked none.

        An earlier one only lengthens the search, so it stops reading when the call `ends`.
        It records if there is none because the directory was never used.
        """
        names, salts, newest_ms = set(self._files.names()), identity.salts, 0
        if not any(map(_ATTEMPT.fullmatch, names)):
            self._files.create(_UNUSED, b"")
        # Before its owner removed the tally, it may have paid as an unnoticed copy.
        origins = (it.removeprefix(REMOVED) for it in names if it.startswith(REMOVED))
        if any(f"copy.{it}.whole" not in names for it in origins):
            return identity.made_ms
        for read, match in enumerate(filter(None, map(_ATTEMPT.fullmatch, names))):
            if read >= _MIN_ATTEMPTS_READ and time.monotonic() >= ends:
                break
            # A wrong clock may have dated it, unless it was proved before the copy was made.
            attempt = f"{match[1]}.{match[2]}"
            if f"{attempt}.proof" in names and f"{attempt}.late" not in names:
                with suppress(Invalid, UnicodeError):
                    paid = Transaction.decode(self._files.read(match[0]) or b"")
                    # One with another salt is from 0.2.0, which notices no copy.
                    digest = salts.digest(bytes.fromhex(match[1]).decode())
                    if salts.digest_in(paid) == digest and paid.expiry_ms > newest_ms:
                        paid.verify_signed(self._client.committee)
                        newest_ms = paid.expiry_ms
        return newest_ms or identity.made_ms

    def _require_wallet(self) -> None:
        """Only in a wallet does a missing attempt show that none was made. 0.2.0 made no mark."""
        if self._files.read(MARK) is None:
            if not any(map(_ATTEMPT.fullmatch, self._files.names())):
                raise self._files.no_wallet()
            self._files.create(MARK, b"")

    async def _sign(
        self, key: str, payload: bytes, salts: Salts, call: _Call, deadline: float
    ) -> bytes:
        def fits(committee: Committee) -> bool:
            limits = committee.parameters
            return (
                len(payload) <= limits.max_payload_bytes
                and self._lifetime_ms <= limits.max_lifetime_ms
            )

        if not fits(self._client.committee):
            self._proofs.exchange_closings()
        if not fits(self._client.committee):
            # It may have been raised. If nobody answers, nothing is signed beyond the known limit.
            with suppress(Refusal, TimeoutError):
                async with asyncio.timeout_at(deadline):
                    await self._client.refresh_committees(until=fits)
        if self._lifetime_ms > self._client.committee.parameters.max_lifetime_ms:
            raise ValueError(_BAD_LIFETIME)
        expiry_ms = _now_ms() + self._lifetime_ms
        return self._sender.sign(
            self._client.committee,
            payload,
            ledger_only=call.is_forced,
            expiry_ms=expiry_ms,
            salt=salts.salt(key, self._sender.public, expiry_ms),
        ).encoded

    def _decode(self, name: str, saved: bytes) -> Transaction | None:
        if saved == _CANCELLED:
            return None
        try:
            transaction = Transaction.decode(saved)
            transaction.verify_signed(self._client.committee)
        except Invalid as error:
            path = self._files.path / name
            raise DamagedWallet(f"{path} is damaged, or is another network's: {error}") from None
        return transaction

    def _seems_paid(self, attempt: str, saved: bytes) -> bool:
        """Whether the attempt has a proof that is not known to be damaged."""
        with suppress(DamagedWallet):
            if transaction := self._decode(attempt, saved):
                verdicts = self._proofs.verdicts(attempt, transaction)
                return any(isinstance(it, Paid) or it.code in UNDECIDED for _, it in verdicts)
        return self._files.read(f"{attempt}.proof") is not None

    async def _verify_online(self, proofs: list[bytes], saved: Transaction) -> Paid | None:
        """For proofs that the directory lacks the means to check, as one of 0.2.0 does."""
        for proof in proofs:
            with suppress(Invalid, Refusal):
                paid = await self._client._verify_own(proof, None, saved.payload, saved.encoded)
                if paid.transaction.id == saved.id:
                    return paid
        return None

    async def _decide(
        self, transaction: Transaction, call: _Call, deadline: float
    ) -> Paid | Dead | None:
        """Sends the transaction while it asks for its fate, until either decides or both end."""
        pause_s = 0 if call.payload is None else _PAUSE_S
        tasks = [asyncio.create_task(self._fate(transaction, call, pause_s))]
        if call.payload is not None:
            is_forced = call.is_forced or transaction.ledger_only
            send = (
                self._force(transaction, call)
                if is_forced
                else self._pay(transaction, call, deadline)
            )
            tasks.append(asyncio.create_task(send))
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

    async def _pay(self, transaction: Transaction, call: _Call, deadline: float) -> Paid | None:
        fallback = asyncio.create_task(self._force_in_time(transaction, deadline))
        try:
            return await self._submit(transaction, call)
        finally:
            fallback.cancel()

    async def _force_in_time(self, transaction: Transaction, deadline: float) -> None:
        """Once expired, it can be neither forced nor proved dead while members are silent."""
        life_s = (transaction.expiry_ms - _now_ms()) / 1000
        if life_s < _PAUSE_S:
            return
        patience_s = max((deadline - asyncio.get_running_loop().time()) / 2, _LEAST_PATIENCE_S)
        await asyncio.sleep(min(patience_s, _MOST_PATIENCE_S, life_s / 2))
        # The caller is told the members' refusal, and not the ledger's.
        with suppress(Refusal):
            await self._force(transaction, _Call(None))

    async def _submit(self, transaction: Transaction, call: _Call) -> Paid:
        while not isinstance(outcome := await self._client.submit(transaction), Confirmed):
            if isinstance(outcome, Refused) and outcome.refusal.retry.is_final:
                raise outcome.refusal
            call.refusal = outcome.refusal if isinstance(outcome, Refused) else outcome.last_refusal
            if call.refusal and call.refusal.retry == Retry.NEVER:
                raise call.refusal
            await asyncio.sleep(_PAUSE_S)
        return Paid(transaction, outcome.preconfirmation)

    async def _force(self, transaction: Transaction, call: _Call) -> None:
        # On Ethereum that takes an account, so this can only wait for the fate.
        while not self._client.committee.contract:
            try:
                await self._client.force(transaction)
                return
            except Refusal as refusal:
                if refusal.retry.is_final:
                    raise
                call.refusal = refusal
            await asyncio.sleep(_PAUSE_S)

    async def _fate(
        self, transaction: Transaction, call: _Call, after_s: float
    ) -> Paid | Dead | None:
        await asyncio.sleep(after_s)
        try:
            fate = await self._client.wait_fate(transaction)
            return fate if isinstance(fate, Dead) else Paid(transaction, fate.proof)
        except Refusal as refusal:
            # It says nothing of the sending, which goes on.
            call.refusal = refusal
        except Invalid:
            # On Ethereum, a client without a node cannot ask.
            pass
        return None


def _found_stem(digest: int) -> str:
    """Finds are grouped, so that a search writes few files, and a payment reads few finds."""
    return f"found.{digest >> 60:x}"


def _now_ms() -> int:
    return time.time_ns() // 1_000_000
