//! Response bodies that are compressed while they are rendered, and decompressed as the client reads them.
//!
//! A slow client then holds neither a thread nor the report, and about a tenth of the body's size in memory.

use std::io::{self, Write};
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use headers::{ContentLength, HeaderMapExt};
use lz4_flex::block::{compress, decompress_into};
use splitpath_record::Digest;
use tokio::sync::Semaphore;

use super::admission::refuse_as_busy;
use crate::etag::create_etag;

const PIECE_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Download {
    /// Each has `PIECE_BYTES` when it is decompressed.
    compressed_pieces: Vec<Box<[u8]>>,
    last_piece: Vec<u8>,
    hasher: blake3::Hasher,
}

/// The memory that a response keeps until its client has read it, beyond the one piece that any connection may keep.
#[derive(Clone, Copy)]
struct RetainedBytes(usize);

impl Write for Download {
    fn write(&mut self, content: &[u8]) -> io::Result<usize> {
        if self.last_piece.len() == PIECE_BYTES {
            self.hasher.update(&self.last_piece);
            self.compressed_pieces
                .push(compress(&self.last_piece).as_slice().into());
            self.last_piece.clear();
        }
        let length = content.len().min(PIECE_BYTES - self.last_piece.len());
        self.last_piece.extend_from_slice(&content[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl IntoResponse for Download {
    fn into_response(mut self) -> Response {
        let etag = create_etag(Digest(self.hasher.update(&self.last_piece).finalize().into()));
        let length = self.compressed_pieces.len() * PIECE_BYTES + self.last_piece.len();
        let retained = RetainedBytes(self.compressed_pieces.iter().map(|piece| piece.len()).sum());
        let pieces = self.compressed_pieces.into_iter().map(|compressed| {
            let mut piece = vec![0; PIECE_BYTES];
            decompress_into(&compressed, &mut piece).map(|_| piece)
        });
        let mut response = Response::new(Body::from_stream(stream::iter(pieces.chain([Ok(self.last_piece)]))));
        response.headers_mut().typed_insert(etag);
        response.headers_mut().typed_insert(ContentLength(length as u64));
        response.extensions_mut().insert(retained);
        response
    }
}

/// The memory for the downloads of all clients.
#[derive(Clone)]
pub struct DownloadBudget {
    total_bytes: usize,
    free_bytes: Arc<Semaphore>,
}

impl DownloadBudget {
    pub fn new(total_bytes: usize) -> Self {
        Self {
            total_bytes,
            free_bytes: Arc::new(Semaphore::new(total_bytes)),
        }
    }
}

/// Charges a download to `budget` until it is sent, or refuses it. One that exceeds the whole budget is sent alone.
pub async fn charge_download(State(budget): State<DownloadBudget>, response: Response) -> Response {
    let Some(&RetainedBytes(size_bytes @ 1..)) = response.extensions().get() else {
        return response;
    };
    let Ok(permit) = budget
        .free_bytes
        .try_acquire_many_owned(size_bytes.min(budget.total_bytes) as u32)
    else {
        return refuse_as_busy("other clients have not yet read their large responses");
    };
    response.map(|body| {
        Body::from_stream(body.into_data_stream().inspect(move |_| {
            let _held = &permit;
        }))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::http::StatusCode;

    #[tokio::test]
    async fn unread_downloads_exhaust_the_budget_for_large_responses_only() {
        let budget = DownloadBudget::new(1000);
        let content: Vec<u8> = (0..100_000u32)
            .flat_map(|index| format!("row {index}\n").into_bytes())
            .collect();
        let send_prefix = async |length: usize| {
            let mut download = Download::default();
            download.write_all(&content[..length]).unwrap();
            charge_download(State(budget.clone()), download.into_response()).await
        };
        let unread = send_prefix(content.len()).await;
        let refused = send_prefix(content.len()).await;
        assert_eq!(refused.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert!(refused.headers().contains_key("retry-after"));
        assert_eq!(send_prefix(PIECE_BYTES).await.status(), StatusCode::OK);

        assert_eq!(
            unread.headers().typed_get(),
            Some(create_etag(Digest::from_content(&content)))
        );
        assert_eq!(unread.headers().typed_get(), Some(ContentLength(content.len() as u64)));
        assert!(axum::body::to_bytes(unread.into_body(), usize::MAX).await.unwrap() == content);
        assert_eq!(send_prefix(content.len()).await.status(), StatusCode::OK);
    }
}
