//! Copies the stderr of a remote agent to this command's. The end of that stream is the agent's exit.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use respare_publisher::BlockingWriter;
use rustix::net::{SendFlags, sockopt};
use tokio::sync::watch;

use crate::run::stderr_writers::StderrWriter;

/// The limits within which the rest of a line is awaited, so that the lines of several hosts do not mix.
const LINE_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_LINE_BYTES: u64 = 1 << 20;
/// The kernel's limit for `TCP_KEEPIDLE`.
const MAX_KEEPALIVE_DELAY: Duration = Duration::from_secs(32767);

pub struct StderrRelay {
    stream: Arc<TcpStream>,
    copied_bytes: Weak<AtomicU64>,
    /// Its sender ends with the stream.
    end: watch::Receiver<()>,
}

impl StderrRelay {
    /// A host that is silent for `outage_timeout` counts as dead.
    pub fn start(stream: TcpStream, outage_timeout: Duration) -> io::Result<Self> {
        stream.set_nonblocking(false)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        let keepalive_delay = outage_timeout.clamp(Duration::from_secs(1), MAX_KEEPALIVE_DELAY);
        sockopt::set_tcp_keepidle(&stream, keepalive_delay)?;
        let (stream, counter) = (Arc::new(stream), Arc::new(AtomicU64::new(0)));
        let (sender, end) = watch::channel(());
        let relay = Self { stream: stream.clone(), copied_bytes: Arc::downgrade(&counter), end };
        std::thread::Builder::new().name("stderr-relay".into()).spawn(move || {
            let _sender = sender;
            copy_lines(&stream, &counter)
        })?;
        Ok(relay)
    }

    pub async fn wait_for_end(&mut self) {
        let _ = self.end.changed().await;
    }

    pub fn get_writer(&self) -> StderrWriter {
        StderrWriter::Connection(self.copied_bytes.clone())
    }

    /// It does nothing if the agent has exited.
    pub fn kill_agent(&self) {
        let _ = rustix::net::send(&self.stream, &[0], SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
    }
}

fn copy_lines(stream: &TcpStream, copied_bytes: &AtomicU64) -> io::Result<()> {
    let mut reader = BufReader::new(stream);
    loop {
        let mut text = match reader.fill_buf() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            Ok([]) => return Ok(()),
            result => result?.to_vec(),
        };
        reader.consume(text.len());
        if !text.ends_with(b"\n") {
            stream.set_read_timeout(Some(LINE_TIMEOUT))?;
            // The text so far is printed whatever has ended the line.
            let _ = reader.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut text);
            stream.set_read_timeout(None)?;
        }
        // The text is dropped if nobody reads stderr.
        let _ = BlockingWriter(io::stderr().lock()).write_all(&text);
        copied_bytes.fetch_add(text.len() as u64, Relaxed);
    }
}
