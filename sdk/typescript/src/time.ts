/** A longer timer fires at once. */
export const MAX_TIMER_MS = 2 ** 31 - 1;

/** Waits for `ms`, or until `signal` aborts. It never throws. */
export function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, ms);
    signal?.addEventListener("abort", wake);
    if (signal?.aborted) wake();
  });
}

/** What `promise` gives, or `undefined` if that takes longer than `ms`. */
export async function within<T>(ms: number, promise: Promise<T>): Promise<T | undefined> {
  let timer;
  const late = new Promise<undefined>((resolve) => (timer = setTimeout(resolve, ms)));
  try {
    return await Promise.race([promise, late]);
  } finally {
    clearTimeout(timer);
  }
}

/** Aborts the calls of one piece of work: when the caller's signal does, or when it is closed. */
export class Scope {
  readonly #controller = new AbortController();
  readonly #outer: AbortSignal | undefined;
  readonly signal = this.#controller.signal;

  constructor(outer?: AbortSignal) {
    this.#outer = outer;
    outer?.addEventListener("abort", this.close);
    if (outer?.aborted) this.close();
  }

  readonly close = (): void => {
    this.#outer?.removeEventListener("abort", this.close);
    this.#controller.abort();
  };
}

const abortCallbacks = new WeakMap<AbortSignal, Set<() => void>>();

/**
 * Calls `callback` when `signal` aborts, and returns a function that undoes this. A signal keeps its
 * listeners in a list, which is too slow for thousands of submissions, so they share one listener.
 */
export function onAbort(signal: AbortSignal, callback: () => void): () => void {
  const callbacks = abortCallbacks.get(signal) ?? new Set();
  if (!abortCallbacks.has(signal)) {
    abortCallbacks.set(signal, callbacks);
    signal.addEventListener("abort", () => callbacks.forEach((each) => each()), { once: true });
  }
  callbacks.add(callback);
  return () => callbacks.delete(callback);
}

/** Lets the event loop handle timers and I/O. Only Node can do that without a timer's delay. */
export function nextTurn(): Promise<void> {
  return typeof setImmediate === "function" ? new Promise(setImmediate) : sleep(0);
}
