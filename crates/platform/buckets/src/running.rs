//! A request that is under way on the buckets' threads.

use tokio::task::JoinHandle;
use weir_host::bucket::BucketError;

/// A request that nobody waits for is not repeated.
pub struct Running<T>(pub JoinHandle<T>);

impl<T> Running<T> {
    pub async fn end(mut self) -> Result<T, BucketError> {
        (&mut self.0).await.map_err(|why| BucketError::Unavailable(why.to_string()))
    }
}

impl<T> Drop for Running<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}
