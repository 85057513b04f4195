//! Writes to an inherited stream, which another process can make nonblocking at any time.

use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;

use rustix::event::{PollFd, PollFlags, poll};

/// Waits where its stream fails with `EAGAIN`.
pub struct BlockingWriter<W>(pub W);

impl<W: Write + AsFd> BlockingWriter<W> {
    fn run_when_writable<T>(
        &mut self,
        operation: impl Fn(&mut W) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            match operation(&mut self.0) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return result,
            }
            rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&self.0, PollFlags::OUT)], None))?;
        }
    }
}

impl<W: Write + AsFd> Write for BlockingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.run_when_writable(|stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.run_when_writable(W::flush)
    }
}
