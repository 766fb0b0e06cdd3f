"""The entries of chosen senders in a span of log time, from a follower's index."""

import asyncio
from collections.abc import AsyncGenerator
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise

from ._errors import Refusal, require
from ._excerpt import Excerpt
from ._members import Members
from ._rpc import Server, as_refusal
from .v1.follower_pb2 import EntriesPage, FindEntriesRequest

# For one page, which may have 16 MiB.
_TIMEOUT_S = 60.0
# An empty page proves no progress, so a liar could send them for ever.
_MAX_EMPTY_PAGES = 10_000


@dataclass(frozen=True, slots=True)
class Page:
    """Its entries are verified. That it lacks none, and the rest, are only the follower's word."""

    excerpts: tuple[Excerpt, ...] = field(repr=False)
    """One for each batch that has such entries, in order. Even an early page may have none."""
    next_height: int
    """Where the next page, or a feed, goes on."""
    searched_until_ms: int
    """The search has covered all log times before this."""
    is_last: bool
    """Whether it has reached `until_ms`, or else the end of the follower's log."""


async def pages(followers: Members, request: FindEntriesRequest) -> AsyncGenerator[Page, None]:
    """Turns to the next follower when one fails, and raises the last refusal if all do."""
    servers, failures, empty_pages = list(followers.servers), 0, 0
    await followers.catch_up.give_the_ledger_a_head_start()
    while True:
        followers.catch_up.check_running()
        try:
            page = await _page(followers, servers[0], request)
            if empty_pages == _MAX_EMPTY_PAGES and not (page.excerpts or page.is_last):
                why = f"{empty_pages} pages in a row were empty: ask for a shorter span"
                raise Refusal("internal", why)
        except Refusal:
            servers, failures = [*servers[1:], servers[0]], failures + 1
            if failures == len(servers):
                raise
            continue
        yield page
        if page.is_last:
            return
        request.height, failures = page.next_height, 0
        empty_pages = 0 if page.excerpts else empty_pages + 1


async def _page(followers: Members, server: Server, request: FindEntriesRequest) -> Page:
    answer = await server.call("Follower/FindEntries", request, EntriesPage, _TIMEOUT_S)
    verify = partial(followers.verifier.excerpt, senders=frozenset(request.senders))
    excerpts = []
    with as_refusal():
        for data in answer.excerpts:
            excerpts.append(await followers.catch_up.verified(server, verify, data))
            # A page takes up to half a second, which other tasks must not wait for.
            await asyncio.sleep(0)
        heights = [request.height - 1, *(it.header.height for it in excerpts), answer.next_height]
        is_asked = (
            all(earlier < later for earlier, later in pairwise(heights))
            and (answer.is_last or answer.next_height > request.height)
            and all(request.since_ms <= it.header.log_time_ms < request.until_ms for it in excerpts)
        )
        require(is_asked, "mismatch", "the page is of other heights or times")
    return Page(tuple(excerpts), answer.next_height, answer.searched_until_ms, answer.is_last)
