//! Sockets that wake no thread, for a lane that is polled whenever a CPU is free.

use std::future::poll_fn;
use std::io;
use std::task::Poll;

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};

/// A runtime that nobody runs. In that of a lane's thread, each arriving packet would interrupt a rank.
pub struct UnpolledReactor(Option<Runtime>);

impl UnpolledReactor {
    pub fn new() -> io::Result<Self> {
        Builder::new_current_thread().enable_io().build().map(|runtime| Self(Some(runtime)))
    }

    /// The result never becomes ready, so use it only through `retry_when_polled`.
    pub fn adopt_socket(&self, socket: TcpStream) -> io::Result<TcpStream> {
        let _guard = self.0.as_ref().map(Runtime::enter);
        TcpStream::from_std(socket.into_std()?)
    }
}

impl Drop for UnpolledReactor {
    fn drop(&mut self) {
        // An ordinary drop panics within another runtime.
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Calls `operation` at each poll, until it does not block. It sets no waker.
pub async fn retry_when_polled<T>(mut operation: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    poll_fn(|_| match operation() {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
        result => Poll::Ready(result),
    })
    .await
}
