//! A store that misbehaves on demand. For tests only.

use std::{fmt, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use larkspur_proof::{CertifiedHeader, Digest, Height, codec::Codec};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    memory::InMemory, path::Path,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Archive, Chunk, Fault, Object, layout::Row};

/// Fills `headers/` with `count` copies of `like`, each with its own height, and returns their digests.
/// That is much faster than certifying a log.
pub async fn write_uncertified_headers(
    archive: &Archive,
    like: &CertifiedHeader,
    count: u64,
) -> Vec<Digest> {
    let mut digests = Vec::new();
    for chunk in (0..count / Chunk::LEN).map(Chunk) {
        let row = |height| {
            let mut certified = like.clone();
            certified.header.height = Height(height);
            digests.push(certified.header.digest());
            Row { certified: certified.into(), body_bytes: 0 }
        };
        let rows = Vec::from_iter((chunk.first().0..=chunk.last().0).map(row));
        let object = Object::Headers(chunk);
        let bytes = object.frame(archive.network(), vec![rows.to_bytes().into()]).concat();
        archive.store.put(&object.path(), bytes.into()).await.expect("the store is honest");
    }
    digests
}

/// How a [`FaultyStore`] behaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Behaviour {
    /// As a store should.
    #[default]
    Honest,
    /// Every request fails.
    Down,
    /// Every write fails, so nothing is repaired.
    ReadOnly,
    /// It takes this many more writes, and is then down. To the store, that is a killed writer.
    DownAfterWrites(usize),
    /// It acknowledges each write, and stores nothing.
    Forgets,
    /// It acknowledges each write, and stores it with one bit changed.
    Garbles,
    /// It ignores the condition of a write, as some servers with S3's API do.
    Overwrites,
}

/// A store in memory.
#[derive(Debug, Default)]
pub struct FaultyStore {
    inner: InMemory,
    behaviour: Mutex<Behaviour>,
    unreadable: Mutex<Option<Path>>,
    withheld: Mutex<Option<Path>>,
    cold: Mutex<Option<Path>>,
    hanging: Mutex<Option<(Path, oneshot::Sender<()>)>>,
}

impl FaultyStore {
    /// An empty and honest one.
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    /// Changes how it treats the requests from now on.
    pub fn behave(&self, behaviour: Behaviour) {
        *self.behaviour.lock() = behaviour;
    }

    /// Gives an object a bad sector, until it is replaced.
    pub fn make_unreadable(&self, object: Object) {
        *self.unreadable.lock() = Some(object.path());
    }

    /// Refuses every read of an object.
    pub fn withhold(&self, object: Object) {
        *self.withheld.lock() = Some(object.path());
    }

    /// Puts an object in cold storage, and thaws any other.
    pub fn freeze(&self, object: Option<Object>) {
        *self.cold.lock() = object.map(Object::path);
    }

    /// Waits for the next read of an object, which never ends.
    pub async fn hang_next_read(&self, object: Object) {
        let (sender, began) = oneshot::channel();
        *self.hanging.lock() = Some((object.path(), sender));
        _ = began.await;
    }

    /// An object's bytes, whatever the behaviour.
    pub async fn peek(&self, object: Object) -> Option<Bytes> {
        self.inner.get(&object.path()).await.ok()?.bytes().await.ok()
    }

    /// Replaces or removes an object, whatever the behaviour.
    pub async fn poke(&self, object: Object, bytes: Option<Bytes>) {
        let done = match bytes {
            Some(bytes) => self.inner.put(&object.path(), bytes.into()).await.map(drop),
            None => self.inner.delete(&object.path()).await,
        };
        done.expect("memory does not fail");
    }

    fn admit(&self, is_write: bool) -> Result<Behaviour> {
        let mut behaviour = self.behaviour.lock();
        match &mut *behaviour {
            Behaviour::Down | Behaviour::DownAfterWrites(0) => {
                return Err(Error::Generic { store: "test", source: "the store is down".into() });
            }
            Behaviour::ReadOnly if is_write => {
                return Err(Error::Generic { store: "test", source: "it is read-only".into() });
            }
            Behaviour::DownAfterWrites(left) => *left -= usize::from(is_write),
            _ => {}
        }
        Ok(*behaviour)
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a faulty store")
    }
}

#[async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        at: &Path,
        data: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        match self.admit(true)? {
            Behaviour::Forgets => InMemory::new().put_opts(at, data, options).await,
            Behaviour::Overwrites => self.inner.put(at, data).await,
            Behaviour::Garbles if data.content_length() > 0 => {
                let mut bytes = Vec::from(Bytes::from(data));
                let middle = bytes.len() / 2;
                bytes[middle] ^= 1;
                self.inner.put_opts(at, bytes.into(), options).await
            }
            _ => {
                let put = self.inner.put_opts(at, data, options).await?;
                self.unreadable.lock().take_if(|it| it == at);
                Ok(put)
            }
        }
    }

    async fn get_opts(&self, at: &Path, options: GetOptions) -> Result<GetResult> {
        self.admit(false)?;
        if self.withheld.lock().as_ref() == Some(at) {
            return Err(Error::Generic { store: "test", source: "it is withheld".into() });
        }
        if !options.head && self.cold.lock().as_ref() == Some(at) {
            return Err(Error::Generic { store: "test", source: Fault::Cold.into() });
        }
        if self.hanging.lock().take_if(|it| it.0 == *at).is_some() {
            return std::future::pending().await;
        }
        let mut found = self.inner.get_opts(at, options).await?;
        if self.unreadable.lock().as_ref() == Some(at) {
            let source = std::io::Error::from_raw_os_error(5).into();
            let failed = futures::stream::iter([Err(Error::Generic { store: "test", source })]);
            found.payload = object_store::GetResultPayload::Stream(Box::pin(failed));
        }
        Ok(found)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.admit(false)?;
        self.inner.list_with_delimiter(prefix).await
    }

    // The archive makes none of these requests.

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!()
    }

    fn delete_stream(
        &self,
        _: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        unreachable!()
    }

    fn list(&self, _: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        unreachable!()
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!()
    }
}
