//! Counts the requests' bytes that a connection holds. A call's end does not free them: a server can
//! answer it, and then neither read the rest nor reset its stream.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use http_body_util::BodyExt;
use tonic::body::Body;

/// However small a request is, it keeps a stream, and the encoder's buffer of 8 KiB.
const OVERHEAD_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, Default)]
pub(super) struct Unsent(Arc<AtomicUsize>);

impl Unsent {
    pub(super) fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// Each frame of `body` counts until it is dropped. The newest also counts until the body is, as
    /// the two share a buffer.
    pub(super) fn count(&self, body: Body) -> Body {
        let (unsent, mut overhead, mut newest) = (self.clone(), None, Bytes::new());
        Body::new(body.map_frame(move |frame| {
            frame.map_data(|data| {
                let overhead =
                    overhead.get_or_insert_with(|| Arc::new(unsent.charge(OVERHEAD_BYTES)));
                let _charges = (unsent.charge(data.len()), overhead.clone());
                newest = Bytes::from_owner(Counted { data, _charges });
                newest.clone()
            })
        }))
    }

    fn charge(&self, bytes: usize) -> Charge {
        self.0.fetch_add(bytes, Relaxed);
        Charge { bytes, unsent: self.clone() }
    }
}

struct Charge {
    bytes: usize,
    unsent: Unsent,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.unsent.0.fetch_sub(self.bytes, Relaxed);
    }
}

struct Counted {
    data: Bytes,
    _charges: (Charge, Arc<Charge>),
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}
