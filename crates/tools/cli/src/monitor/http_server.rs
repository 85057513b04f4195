//! Answers every HTTP request with one text. Any user can connect, so no client can delay another.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::task::JoinHandle;

/// A further connection closes the oldest one.
const MAX_CONNECTION_COUNT: usize = 128;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_HEADER_BYTES: u64 = 64 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// `create_text` may block, and runs for one request at a time.
async fn serve_connection<F: Fn() -> String + Send + 'static>(
    stream: TcpStream,
    content_type: &str,
    create_text: Arc<Mutex<F>>,
) -> io::Result<()> {
    let mut reader = BufReader::new(stream.take(MAX_HEADER_BYTES));
    let (mut request_line, mut line) = (Vec::new(), Vec::new());
    reader.read_until(b'\n', &mut request_line).await?;
    while !matches!(&line[..], b"\r\n" | b"\n") {
        line.clear();
        if reader.read_until(b'\n', &mut line).await? == 0 {
            return Ok(());
        }
    }
    let guard = create_text.lock_owned().await;
    let text = tokio::task::spawn_blocking(move || (*guard)()).await?;
    let response = format!(
        "HTTP/1.1 200 OK\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}",
        text.len(),
        if request_line.starts_with(b"HEAD ") { "" } else { &text }
    );
    reader.get_mut().get_mut().write_all(response.as_bytes()).await
}

/// Returns only if it cannot start.
pub fn serve_text(
    listener: std::net::TcpListener,
    content_type: &'static str,
    create_text: impl Fn() -> String + Send + 'static,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let create_text = Arc::new(Mutex::new(create_text));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = TcpListener::from_std(listener)?;
        let mut tasks = VecDeque::<JoinHandle<_>>::new();
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            tasks.retain(|task| !task.is_finished());
            if tasks.len() == MAX_CONNECTION_COUNT {
                tasks.pop_front().inspect(JoinHandle::abort);
            }
            let service = serve_connection(stream, content_type, create_text.clone());
            tasks.push_back(tokio::spawn(tokio::time::timeout(CONNECTION_TIMEOUT, service)));
            // The aborted task closes its socket when it runs.
            tokio::task::yield_now().await;
        }
    })
}
