//! Replicated blobs.

use crate::cluster::*;
use bytes::Bytes;
use splitpath_control::state::processing::BlobPurpose;
use splitpath_runtime::memory::DiskFaults;
use splitpath_storage::StorageConfig;

const PURPOSE: BlobPurpose = BlobPurpose {
    revision: 0,
    time_ms: 1,
};
const CONTENT: Bytes = Bytes::from_static(b"live flows");

#[tokio::test]
async fn blob_needs_two_working_disks_and_one_intact_copy() {
    let [failing, first, second] = start_cluster(StorageConfig::default()).await;
    let faults = DiskFaults {
        sync_error_probability: 1.0,
        ..DiskFaults::default()
    };
    failing.disk.set_faults(faults);
    let blob = failing.storage.put_blob(CONTENT, PURPOSE).await.unwrap();
    assert!(blob.holders.contains(&first.id) && blob.holders.contains(&second.id));

    first.disk.corrupt_byte(&first.disk.list_files()[0].0, 0);
    assert_eq!(first.storage.get_blob(&blob).await.unwrap(), CONTENT);
    second.disk.corrupt_byte(&second.disk.list_files()[0].0, 0);
    assert!(failing.storage.get_blob(&blob).await.is_err());

    first.disk.set_faults(faults);
    assert!(second.storage.put_blob(CONTENT, PURPOSE).await.is_err());
}
