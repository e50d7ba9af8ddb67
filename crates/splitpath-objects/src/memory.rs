//! An object store in memory, with injected faults.

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use splitpath_runtime::{ObjectInfo, ObjectStore};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// Each share is the probability for one request.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreFaults {
    /// The request and its response each take a random time up to this.
    pub max_delay_ms: u64,
    /// The request fails without an effect.
    pub failure_share: f64,
    /// The request takes effect, and then fails.
    pub lost_response_share: f64,
    /// One bit of the returned content is flipped.
    pub damage_share: f64,
}

pub struct StoreContent {
    /// The content and modification time by name.
    pub objects: BTreeMap<String, (Bytes, u64)>,
    pub faults: StoreFaults,
    /// The modification time of the next objects.
    pub wall_time_ms: u64,
    /// The total length of the responses of `get_object`.
    pub read_bytes: u64,
    random: fastrand::Rng,
}

/// Clones share their content.
#[derive(Clone)]
pub struct MemoryObjectStore(Arc<Mutex<StoreContent>>);

impl MemoryObjectStore {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(StoreContent {
            objects: BTreeMap::new(),
            faults: StoreFaults::default(),
            wall_time_ms: 0,
            read_bytes: 0,
            random: fastrand::Rng::with_seed(seed),
        })))
    }

    pub fn lock_content(&self) -> MutexGuard<'_, StoreContent> {
        self.0.lock()
    }

    fn run_request<'a, T: Send>(
        &'a self,
        operation: impl FnOnce(&mut StoreContent) -> io::Result<T> + Send + 'a,
    ) -> BoxFuture<'a, io::Result<T>> {
        let (delays_ms, is_failing, loses_response) = {
            let StoreContent { faults, random, .. } = &mut *self.0.lock();
            (
                [(); 2].map(|()| random.u64(..=faults.max_delay_ms)),
                random.f64() < faults.failure_share,
                random.f64() < faults.lost_response_share,
            )
        };
        let request = async move {
            tokio::time::sleep(Duration::from_millis(delays_ms[0])).await;
            if is_failing {
                return Err(io::Error::other("injected failure"));
            }
            let result = operation(&mut self.0.lock());
            tokio::time::sleep(Duration::from_millis(delays_ms[1])).await;
            match loses_response {
                true => Err(io::Error::other("injected loss of the response")),
                false => result,
            }
        };
        request.boxed()
    }
}

impl StoreContent {
    fn list_below(&self, directory: &str) -> impl Iterator<Item = ObjectInfo> {
        let prefix = format!("{directory}/").trim_start_matches('/').to_owned();
        (self.objects.range(prefix.clone()..)).map_while(move |(name, &(_, modified_ms))| {
            let name = name.strip_prefix(&prefix)?.to_owned();
            Some(ObjectInfo { name, modified_ms })
        })
    }
}

impl ObjectStore for MemoryObjectStore {
    fn put_object(&self, name: String, content: Bytes) -> BoxFuture<'_, io::Result<()>> {
        self.run_request(move |store| {
            store.objects.insert(name, (content, store.wall_time_ms));
            Ok(())
        })
    }

    fn get_object(&self, name: String, range: Option<Range<u64>>) -> BoxFuture<'_, io::Result<Bytes>> {
        self.run_request(move |store| {
            let (content, _) = store.objects.get(&name).ok_or(io::ErrorKind::NotFound)?;
            let Range { start, end } = range.unwrap_or(0..u64::MAX);
            let [start, end] = [start, end].map(|offset| offset.min(content.len() as u64) as usize);
            let mut content = content[start..end].to_vec();
            if !content.is_empty() && store.random.f64() < store.faults.damage_share {
                content[store.random.usize(..end - start)] ^= 1 << store.random.u8(..8);
            }
            store.read_bytes += content.len() as u64;
            Ok(content.into())
        })
    }

    fn list_objects(&self, directory: String, after: String) -> BoxFuture<'_, io::Result<Vec<ObjectInfo>>> {
        self.run_request(move |store| {
            let mut objects = Vec::from_iter(store.list_below(&directory).filter(|object| object.name > after));
            store.random.shuffle(&mut objects);
            Ok(objects)
        })
    }

    fn list_directories(&self, directory: String) -> BoxFuture<'_, io::Result<Vec<String>>> {
        self.run_request(move |store| {
            let find_directory = |object: ObjectInfo| Some(object.name.split_once('/')?.0.to_owned());
            let names = BTreeSet::from_iter(store.list_below(&directory).filter_map(find_directory));
            Ok(Vec::from_iter(names))
        })
    }

    fn delete_objects(&self, names: Vec<String>) -> BoxFuture<'_, io::Result<()>> {
        self.run_request(move |store| {
            names.iter().for_each(|name| drop(store.objects.remove(name)));
            Ok(())
        })
    }
}
