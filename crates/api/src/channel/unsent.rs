//! Counts the requests' bytes that a connection holds. A call's end does not free them: a server can
//! answer it, and then neither read the rest nor reset its stream.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use http_body_util::BodyExt;
use tonic::body::Body;

#[derive(Clone, Debug, Default)]
pub(super) struct Unsent(Arc<AtomicUsize>);

impl Unsent {
    pub(super) fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// Each frame of `body` counts until it is dropped. The newest also counts until the body is, as
    /// the two share a buffer.
    pub(super) fn count(&self, body: Body) -> Body {
        let (total, mut newest) = (self.0.clone(), Bytes::new());
        Body::new(body.map_frame(move |frame| {
            frame.map_data(|data| {
                total.fetch_add(data.len(), Relaxed);
                newest = Bytes::from_owner(Counted { data, total: total.clone() });
                newest.clone()
            })
        }))
    }
}

struct Counted {
    data: Bytes,
    total: Arc<AtomicUsize>,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.total.fetch_sub(self.data.len(), Relaxed);
    }
}
