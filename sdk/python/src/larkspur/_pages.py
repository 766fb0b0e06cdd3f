"""The entries of chosen senders in a span of log time, from a follower's index."""

import asyncio
import time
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
# A follower whose clock is slower takes a span that has just ended to be still open.
_CLOCK_MARGIN_MS = 2_500


@dataclass(frozen=True, slots=True)
class Page:
    """Its entries are verified. That it lacks none is only the follower's word."""

    excerpts: tuple[Excerpt, ...] = field(repr=False)
    """One for each batch that has such entries, in order. Even an early page may have none."""
    next_height: int
    """Where the next page, or a feed, goes on."""
    searched_until_ms: int
    """The search has covered all log times before this."""
    is_last: bool
    """Whether it has reached `until_ms`, or the time of the request if that is earlier."""


async def pages(followers: Members, request: FindEntriesRequest) -> AsyncGenerator[Page, None]:
    """Turns to the next follower when one fails, and raises the last refusal if all do."""
    servers, failures, empty_pages = list(followers.servers), 0, 0
    has_ended = request.until_ms < time.time() * 1000 - _CLOCK_MARGIN_MS
    await followers.catch_up.give_the_ledger_a_head_start()
    while True:
        followers.catch_up.check_running()
        try:
            page = await _page(followers, servers[0], request)
            if page.is_last and has_ended and page.searched_until_ms < request.until_ms:
                raise Refusal("catching_up", "the follower's log ends before the span does")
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
        # A page with no entries proves nothing else about whose log was searched, or how far.
        if answer.certified_header:
            check = followers.verifier.certified_header
            newest = await followers.catch_up.verified(server, check, answer.certified_header)
            is_reached = answer.searched_until_ms <= newest.header.log_time_ms + 1
            require(is_reached, "mismatch", "the page goes beyond the follower's log")
        elif answer.is_last:
            raise Refusal("internal", "the last page has no certified header: upgrade the follower")
    return Page(tuple(excerpts), answer.next_height, answer.searched_until_ms, answer.is_last)
