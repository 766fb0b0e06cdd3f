//! A store that misbehaves on demand. For tests only.

use std::{fmt, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    memory::InMemory, path::Path,
};
use parking_lot::Mutex;

use crate::Object;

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
}

/// A store in memory.
#[derive(Debug, Default)]
pub struct FaultyStore {
    inner: InMemory,
    behaviour: Mutex<Behaviour>,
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
            Behaviour::Garbles => {
                let mut bytes = Vec::from(Bytes::from(data));
                let middle = bytes.len() / 2;
                bytes[middle] ^= 1;
                self.inner.put_opts(at, bytes.into(), options).await
            }
            _ => self.inner.put_opts(at, data, options).await,
        }
    }

    async fn get_opts(&self, at: &Path, options: GetOptions) -> Result<GetResult> {
        self.admit(false)?;
        self.inner.get_opts(at, options).await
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

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!()
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!()
    }
}
