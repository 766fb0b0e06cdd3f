"""An asynchronous generator that outlives a timeout round `anext`."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Coroutine
from typing import Any, TypeVar

Item = TypeVar("Item")


class Resumable(AsyncGenerator[Item, None]):
    """A plain generator ends when a wait for it is cancelled, and then looks as if it were empty.

    Here each step is a task of its own, and the next wait takes up a step that was left.
    """

    def __init__(
        self,
        items: AsyncGenerator[Item, None],
        spawn: Callable[[Coroutine[None, None, Item]], asyncio.Task[Item]],
    ) -> None:
        self._items, self._spawn = items, spawn
        self._step: asyncio.Task[Item] | None = None
        self._is_awaited = False

    async def asend(self, _: None, /) -> Item:
        if self._is_awaited:
            raise RuntimeError("another task is already waiting for this feed")
        step = self._step = self._step or self._begin_step()
        self._is_awaited = True
        try:
            await asyncio.wait([step])
        finally:
            self._is_awaited = False
        self._step = None
        return step.result()

    async def athrow(self, *error: Any) -> Item:
        await self._cancel_step()
        return await self._items.athrow(*error)

    async def aclose(self) -> None:
        await self._cancel_step()
        await self._items.aclose()

    def _begin_step(self) -> asyncio.Task[Item]:
        async def next_item() -> Item:
            return await anext(self._items)

        step = self._spawn(next_item())
        # Otherwise asyncio logs the error of a step that nobody comes back for.
        step.add_done_callback(lambda _: step.cancelled() or step.exception())
        return step

    async def _cancel_step(self) -> None:
        step, self._step = self._step, None
        if step:
            step.cancel()
            await asyncio.wait([step])
