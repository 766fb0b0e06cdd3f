//! The memory that a connection holds outside its calls, which is charged at the end of each turn.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use axum::http::{HeaderMap, HeaderValue};
use bytes::Bytes;
use parking_lot::Mutex;

use super::connection::{Buffered, Connection, Held};

/// A connection that is not admitted has no share of memory, and may hold this much.
const UNADMITTED_BYTES: usize = 512 << 10;
/// The buffers with which the libraries start never grow for an item of this size.
const SMALL_ITEM_BYTES: usize = 2 << 10;

/// The charge for the libraries' buffers, which never shrink, once an item has passed through them.
/// It passes through at most two, and a buffer that grows by doubling stays under four times its need.
pub(super) fn grown_buffers(longest_item_bytes: usize) -> usize {
    if longest_item_bytes > SMALL_ITEM_BYTES { 8 * longest_item_bytes } else { 0 }
}

/// The sum of one connection's [`Tallied`] memory.
#[derive(Default)]
pub(super) struct Tally {
    bytes: AtomicUsize,
    longest_head_bytes: AtomicUsize,
    /// What TLS has read since it last gave any plaintext.
    pub(super) undecrypted_bytes: AtomicUsize,
    /// What HTTP/1 has read since it last gave a request or a part of one.
    pub(super) unparsed_bytes: AtomicUsize,
    /// `None` until the connection is admitted. Until then every request is refused and dropped.
    charge: Mutex<Option<Buffered>>,
}

impl Tally {
    pub(super) fn charge_to(&self, connection: &Connection) {
        *self.charge.lock() = Some(connection.buffer(0));
    }

    pub(super) fn is_admitted(&self) -> bool {
        self.charge.lock().is_some()
    }

    /// Counts `bytes` until the result is dropped.
    pub(super) fn add(self: &Arc<Self>, bytes: usize) -> Tallied {
        self.bytes.fetch_add(bytes, Relaxed);
        Tallied { tally: self.clone(), bytes }
    }

    /// Counts a response's headers or trailers for as long as the transport has them. Only those that
    /// quote the request are long. Short ones are part of the charge for a stream.
    pub(super) fn add_head(self: &Arc<Self>, headers: &mut HeaderMap) {
        // Huffman's code can make text longer.
        let encoded_bytes = 2 * headers.values().map(HeaderValue::len).sum::<usize>();
        if encoded_bytes <= SMALL_ITEM_BYTES {
            return;
        }
        self.longest_head_bytes.fetch_max(encoded_bytes, Relaxed);
        for value in headers.values_mut() {
            let held = Held::bytes(Bytes::copy_from_slice(value.as_bytes()), self.add(value.len()));
            *value = HeaderValue::from_maybe_shared(held).expect("these bytes were a valid value");
        }
    }

    /// Brings the charge up to date. False if there is too much, and nobody to charge it to.
    pub(super) fn settle(&self) -> bool {
        let bytes = self.bytes.load(Relaxed)
            + 2 * self.undecrypted_bytes.load(Relaxed)
            + grown_buffers(self.longest_head_bytes.load(Relaxed));
        let mut charge = self.charge.lock();
        charge.iter_mut().for_each(|it| it.resize(bytes));
        charge.is_some() || bytes <= UNADMITTED_BYTES
    }
}

/// Memory that counts in a [`Tally`].
pub(super) struct Tallied {
    tally: Arc<Tally>,
    bytes: usize,
}

impl Tallied {
    pub(super) fn resize(&mut self, bytes: usize) {
        if bytes != self.bytes {
            self.tally.bytes.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
            self.bytes = bytes;
        }
    }

    /// For memory that never shrinks.
    pub(super) fn grow_to(&mut self, bytes: usize) {
        self.resize(self.bytes.max(bytes));
    }
}

impl Drop for Tallied {
    fn drop(&mut self) {
        self.resize(0);
    }
}
