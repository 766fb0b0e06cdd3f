//! Keeps a store that hangs, or is slow, from holding up the node that uses it.

use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{StreamExt, stream, stream::BoxStream};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    path::Path,
};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, oneshot},
    time::timeout,
};

/// For a request with no data.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// A transfer gets a second more for each this many bytes. Four at once then need 8 Mbit/s.
const BYTES_PER_SECOND: u64 = 256 << 10;
/// After a timeout, that object gets four times as long, up to this. So a slower link only costs time.
const MAX_FACTOR: u32 = 16;
/// Beyond this many, the objects that have timed out are forgotten.
const MAX_SLOW_OBJECTS: usize = 1_024;
/// The most threads that one directory blocks. Further requests wait for one.
const THREADS: usize = 16;

/// A store whose requests time out, and block none of the runtime's threads.
#[derive(Clone, Debug)]
pub struct Guarded {
    inner: Arc<dyn ObjectStore>,
    /// Present if the requests of `inner` block.
    threads: Option<Arc<Semaphore>>,
    /// The objects whose last transfer timed out, each with how many times as long the next may take.
    slow: Arc<Mutex<BTreeMap<Path, u32>>>,
}

impl Guarded {
    /// `inner` must have no timeout of its own for a whole request.
    pub fn remote(inner: impl ObjectStore) -> Arc<dyn ObjectStore> {
        Arc::new(Self { inner: Arc::new(inner), threads: None, slow: Arc::default() })
    }

    /// A call to a network file system may block for as long as its server is down.
    pub fn directory(inner: impl ObjectStore) -> Arc<dyn ObjectStore> {
        let threads = Some(Semaphore::new(THREADS).into());
        Arc::new(Self { inner: Arc::new(inner), threads, slow: Arc::default() })
    }

    /// Fails a request that moves `bytes` of the object `at`, if that takes too long.
    async fn transfer<T>(
        &self,
        at: &Path,
        bytes: u64,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let factor = self.slow.lock().get(at).copied().unwrap_or(1);
        let allowed = (REQUEST_TIMEOUT + Duration::from_secs(bytes / BYTES_PER_SECOND)) * factor;
        let outcome = timeout(allowed, request).await;
        let mut slow = self.slow.lock();
        match outcome {
            Ok(Ok(_)) => _ = slow.remove(at),
            Ok(Err(_)) => {}
            Err(_) => {
                if slow.len() >= MAX_SLOW_OBJECTS {
                    slow.clear();
                }
                slow.insert(at.clone(), MAX_FACTOR.min(factor * 4));
            }
        }
        outcome.map_err(|_| timed_out(allowed))?
    }

    /// Outside a runtime, the library's file system blocks the thread that polls it.
    async fn run<T: Send + 'static>(
        &self,
        request: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let Some(threads) = &self.threads else { return request.await };
        let permit = threads.clone().acquire_owned().await.map_err(failure)?;
        let (sender, answer) = oneshot::channel();
        let work = move || {
            _ = sender.send(futures::executor::block_on(request));
            drop(permit);
        };
        std::thread::Builder::new().name("archive".into()).spawn(work).map_err(failure)?;
        answer.await.map_err(failure)?
    }
}

fn timed_out(allowed: Duration) -> Error {
    failure(format!("timed out after {} s", allowed.as_secs()))
}

fn failure(source: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Generic { store: "archive", source: source.into() }
}

impl fmt::Display for Guarded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}

#[async_trait]
impl ObjectStore for Guarded {
    async fn put_opts(
        &self,
        at: &Path,
        data: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let (inner, path, bytes) = (self.inner.clone(), at.clone(), data.content_length() as u64);
        let put = self.run(async move { inner.put_opts(&path, data, options).await });
        // A write to a file cannot be cancelled, so to repeat it would only hold more memory.
        if self.threads.is_some() { put.await } else { self.transfer(at, bytes, put).await }
    }

    async fn get_opts(&self, at: &Path, options: GetOptions) -> Result<GetResult> {
        let (inner, path) = (self.inner.clone(), at.clone());
        let is_remote_head = options.head && self.threads.is_none();
        let get = self.run(async move {
            match inner.get_opts(&path, options).await {
                // An answer to HEAD has no body, and only that says what was not found.
                Err(Error::NotFound { .. }) if is_remote_head => {
                    inner.get_opts(&path, GetOptions::default()).await
                }
                found => found,
            }
        });
        let found =
            timeout(REQUEST_TIMEOUT, get).await.map_err(|_| timed_out(REQUEST_TIMEOUT))??;
        let (meta, range) = (found.meta.clone(), found.range.clone());
        let (attributes, extensions) = (found.attributes.clone(), found.extensions.clone());
        let (this, at, bytes) = (self.clone(), at.clone(), range.end - range.start);
        let body =
            stream::once(async move { this.transfer(&at, bytes, this.run(found.bytes())).await });
        let payload = GetResultPayload::Stream(body.boxed());
        Ok(GetResult { payload, meta, range, attributes, extensions })
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let (inner, prefix) = (self.inner.clone(), prefix.cloned());
        let list = self.run(async move { inner.list_with_delimiter(prefix.as_ref()).await });
        timeout(REQUEST_TIMEOUT, list).await.map_err(|_| timed_out(REQUEST_TIMEOUT))?
    }

    // A shared archive gets none of the other requests.

    async fn put_multipart_opts(
        &self,
        at: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.inner.put_multipart_opts(at, options).await
    }

    fn delete_stream(
        &self,
        names: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.inner.delete_stream(names)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.inner.list(prefix)
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.inner.copy_opts(from, to, options).await
    }
}

#[cfg(test)]
mod tests {
    use object_store::{
        ObjectStoreExt,
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };
    use tokio::time::Instant;

    use super::*;

    /// In simulated time. Four chunks of 32 MiB take 215 s at 5 Mbit/s.
    #[tokio::test(start_paused = true)]
    async fn a_slow_upload_gets_through_and_a_small_request_that_hangs_does_not_wait_longer() {
        for (seconds, timeouts) in [(215, 0), (1_075, 2)] {
            let (wait_put_per_call, wait_get_per_call) =
                (Duration::from_secs(seconds), Duration::from_hours(1));
            let config =
                ThrottleConfig { wait_put_per_call, wait_get_per_call, ..Default::default() };
            let (store, name) =
                (Guarded::remote(ThrottledStore::new(InMemory::new(), config)), &"chunk".into());
            for attempt in 0..=timeouts {
                let put = store.put(name, vec![0; 32 << 20].into()).await;
                assert_eq!(put.is_ok(), attempt == timeouts);
            }
            let began = Instant::now();
            store.get(name).await.unwrap_err();
            assert_eq!(began.elapsed(), REQUEST_TIMEOUT);
        }
    }
}
