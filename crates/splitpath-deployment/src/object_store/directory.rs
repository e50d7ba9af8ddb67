//! A store that is a directory. Nothing here creates that directory, because its file system may not be mounted.

use super::client::Backend;
use object_store::local::LocalFileSystem;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

pub(super) fn open_directory(directory: &Path) -> io::Result<Backend> {
    let describe_error = |cause: String| io::Error::other(format!("cannot open {}: {cause}", directory.display()));
    directory
        .read_dir()
        .map_err(|error| describe_error(error.to_string()))?;
    let backend = LocalFileSystem::new_with_prefix(directory).map_err(|error| describe_error(error.to_string()))?;
    Ok(Arc::new(backend))
}

/// Replaces the object `name` atomically and durably. The `put` of `LocalFileSystem` would create all missing parents.
pub(super) fn write_object(directory: &Path, name: &str, content: &[u8]) -> io::Result<()> {
    let path = directory.join(name);
    let write_file = || {
        let mut parent = directory.to_owned();
        for component in Path::new(name).parent().into_iter().flatten() {
            match fs::create_dir(parent.join(component)) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                result => result.and_then(|()| File::open(&parent)?.sync_all())?,
            }
            parent.push(component);
        }
        // A listing omits the names that end with `#` and digits.
        let mut builder = tempfile::Builder::new();
        let create_file = |path: &Path| File::create_new(path);
        let mut file = builder.prefix("upload").suffix("#1").make_in(&parent, create_file)?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(&parent)?.sync_all()
    };
    write_file().map_err(|error| io::Error::other(format!("cannot write {}: {error}", path.display())))
}

#[cfg(test)]
mod tests {
    use super::super::client::StoreClient;
    use super::*;
    use futures::FutureExt;
    use splitpath_runtime::ObjectStore;
    use std::sync::atomic::{AtomicUsize, Ordering};

    #[tokio::test]
    async fn hung_directory_keeps_one_abandoned_object_and_few_threads() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().to_owned();
        let (release_sender, release) = tokio::sync::watch::channel(false);
        let call_count = Arc::new(AtomicUsize::new(0));
        let counter = call_count.clone();
        let open_after_release = move || {
            counter.fetch_add(1, Ordering::Relaxed);
            futures::executor::block_on(release.clone().wait_for(|&is_released| is_released).map(drop));
            open_directory(&directory)
        };
        let client = StoreClient::start(Arc::new(open_after_release), Some(root.path().to_owned())).unwrap();
        let contents = [(); 20].map(|()| bytes::Bytes::from(vec![0; 25 << 20]));
        for content in &contents {
            assert!(client.put_object("a".into(), content.clone()).now_or_never().is_none());
            assert!(client.get_object("a".into(), None).now_or_never().is_none());
        }
        assert_eq!(contents.iter().filter(|content| !content.is_unique()).count(), 1);
        release_sender.send_replace(true);
        client.put_object("b".into(), contents[0].clone()).await.unwrap();
        assert!(call_count.load(Ordering::Relaxed) <= 9);
    }

    #[tokio::test]
    async fn upload_does_not_recreate_a_directory_that_is_unmounted_after_its_opening() {
        let root = tempfile::tempdir().unwrap();
        let [directory, unmounted] = ["store", "unmounted"].map(|name| root.path().join(name));
        fs::create_dir(&directory).unwrap();
        let opened_directory = directory.clone();
        let open_and_unmount = move || {
            let backend = open_directory(&opened_directory)?;
            fs::rename(&opened_directory, &unmounted).map(|()| backend)
        };
        let client = StoreClient::start(Arc::new(open_and_unmount), Some(directory.clone())).unwrap();
        let error = client
            .put_object("prefix/log/object".into(), "content".into())
            .await
            .unwrap_err();
        assert!(error.to_string().starts_with("cannot write"), "{error}");
        assert!(!directory.exists());
    }
}
