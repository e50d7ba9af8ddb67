//! Local blob files.

use crate::fixture::create_environment;
use bytes::Bytes;
use splitpath_log::BlobStore;
use splitpath_record::Digest;
use splitpath_runtime::memory::{DiskFaults, MemoryDisk};

const CONTENT: &[u8] = &[7; 3000];

async fn open_store(disk: &MemoryDisk) -> BlobStore {
    BlobStore::open(create_environment(disk.clone()), "/blobs".into(), 2000)
        .await
        .unwrap()
}

#[tokio::test]
async fn power_loss_at_any_step_leaves_the_whole_blob_or_no_file() {
    let digest = Digest::from_content(CONTENT);
    for seed in 0..200 {
        let disk = MemoryDisk::new(seed);
        let store = open_store(&disk).await;
        disk.set_faults(DiskFaults {
            remaining_operation_count: Some(seed % 8),
            ..DiskFaults::default()
        });
        let is_acknowledged = store.write_blob(digest, CONTENT.into()).await.is_ok();
        assert!(is_acknowledged || seed % 8 < 7);

        let disk = disk.take_power_loss_snapshot();
        let store = open_store(&disk).await;
        let expected = (is_acknowledged || !disk.list_files().is_empty()).then_some(Bytes::from(CONTENT));
        assert_eq!(store.read_blob(digest).await.ok(), expected, "seed {seed}");
    }
}

#[tokio::test]
async fn corrupt_blob_is_unreadable_until_it_is_written_again() {
    let disk = MemoryDisk::new(0);
    let digest = Digest::from_content(CONTENT);
    let store = open_store(&disk).await;
    store.write_blob(digest, CONTENT.into()).await.unwrap();
    disk.corrupt_byte(&disk.list_files()[0].0, 2999);
    assert!(store.read_blob(digest).await.is_err());
    assert_eq!(store.list_blobs(), [(digest, false)]);
    store.write_blob(digest, CONTENT.into()).await.unwrap();
    assert_eq!(store.read_blob(digest).await.unwrap(), CONTENT);
}
