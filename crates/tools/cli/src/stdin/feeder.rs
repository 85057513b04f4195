//! Feeds stdin to rank 0 through a pipe, and gets and sets its position.

use std::fs::File;
use std::io::{self, ErrorKind, PipeReader, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use respare_output_client::stdin::{PipeReply, PipeRequest};
use rustix::io::ioctl_fionread;

use super::spool::Spool;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
const PIPE_BYTES: usize = 64 << 10;
const UNEQUAL_STDIN_CAUSE: &str = "reads a stdin that had not ended when its agent started, so the \
    other nodes may not have the same bytes; redirect stdin from a file";

/// The pipe of the latest process of rank 0 on this node.
struct Pipe {
    reader: PipeReader,
    /// `None` after the last byte. It does not block.
    writer: Option<File>,
    /// The position in stdin of the next byte to write.
    write_position: u64,
}

pub struct Feeder {
    pub socket_path: PathBuf,
    spool: Spool,
    data: File,
    pipe: Mutex<Option<Pipe>>,
}

impl Pipe {
    fn get_read_position(&self) -> io::Result<u64> {
        Ok(self.write_position - ioctl_fionread(&self.reader)?)
    }

    /// Empties the pipe, which then continues at `position`.
    fn restart_at(&mut self, position: u64) -> io::Result<()> {
        let unread_bytes = ioctl_fionread(&self.reader)?;
        io::copy(&mut (&self.reader).take(unread_bytes), &mut io::sink())?;
        // Opening the read end's link gives a write end, also after the last one was closed.
        let link = format!("/proc/self/fd/{}", self.reader.as_raw_fd());
        self.writer = Some(File::options().write(true).custom_flags(libc::O_NONBLOCK).open(link)?);
        self.write_position = position;
        Ok(())
    }
}

impl Feeder {
    pub fn spawn(spool: &Spool, ram_directory: &Path) -> io::Result<Arc<Self>> {
        let socket_path = ram_directory.join(format!("stdin-{}", std::process::id()));
        let listener = UnixListener::bind(&socket_path)?;
        let data = File::open(spool.get_data_path())?;
        let feeder =
            Arc::new(Self { socket_path, spool: spool.clone(), data, pipe: Mutex::new(None) });
        let server = feeder.clone();
        thread::Builder::new().name("stdin-position".into()).spawn(move || {
            // A rank that dies during its request needs no reply.
            listener.incoming().flatten().for_each(|socket| _ = server.serve_request(socket));
        })?;
        Ok(feeder)
    }

    /// Returns the read end of a new pipe that starts at the first byte.
    pub fn create_pipe(self: &Arc<Self>) -> io::Result<OwnedFd> {
        let (reader, _) = io::pipe()?;
        let mut pipe = Pipe { reader: reader.try_clone()?, writer: None, write_position: 0 };
        pipe.restart_at(0)?;
        if self.lock_pipe().replace(pipe).is_none() {
            let feeder = self.clone();
            let feed = move || super::failure::exit_on_error(feeder.feed_pipes());
            thread::Builder::new().name("stdin-feeder".into()).spawn(feed)?;
        }
        Ok(reader.into())
    }

    /// Returns why the job must end, once rank 0 has read from a stdin that may differ between nodes.
    pub fn find_refusal(&self) -> Option<String> {
        let position = self.lock_pipe().as_ref()?.get_read_position();
        (!matches!(position, Ok(0))).then(|| UNEQUAL_STDIN_CAUSE.into())
    }

    fn feed_pipes(&self) -> io::Result<()> {
        loop {
            if self.write_chunk()? == 0 {
                thread::sleep(POLL_INTERVAL);
            }
        }
    }

    fn lock_pipe(&self) -> MutexGuard<'_, Option<Pipe>> {
        self.pipe.lock().expect("no holder panics")
    }

    /// Returns the number of bytes written.
    fn write_chunk(&self) -> io::Result<usize> {
        let mut pipe = self.lock_pipe();
        let Some(pipe) = pipe.as_mut() else { return Ok(0) };
        let Some(writer) = &mut pipe.writer else { return Ok(0) };
        // Bytes that may differ between nodes are withheld. The first one shows whether rank 0 reads.
        let is_withheld = !self.spool.is_equal_on_all_nodes;
        if is_withheld && pipe.write_position > 0 {
            return Ok(0);
        }
        let (is_complete, mut chunk) = (self.spool.is_complete(), [0; PIPE_BYTES]);
        let chunk_bytes = if is_withheld { 1 } else { PIPE_BYTES };
        let length = match self.data.read_at(&mut chunk[..chunk_bytes], pipe.write_position)? {
            // Other nodes may have data, and a read of EOF leaves no trace, so a 0 stands in for it.
            0 if is_complete && is_withheld => 1,
            0 if is_complete => {
                pipe.writer = None;
                return Ok(0);
            }
            length => length,
        };
        let written_bytes = match writer.write(&chunk[..length]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        if written_bytes > 0 {
            pipe.write_position += written_bytes as u64;
            self.spool.request_bytes(pipe.write_position)?;
        }
        Ok(written_bytes)
    }

    fn serve_request(&self, mut socket: UnixStream) -> anyhow::Result<()> {
        let mut request = Vec::new();
        socket.read_to_end(&mut request)?;
        let reply = self.execute_request(&postcard::from_bytes(&request)?)?;
        Ok(socket.write_all(&postcard::to_stdvec(&reply)?)?)
    }

    fn execute_request(&self, request: &PipeRequest) -> io::Result<PipeReply> {
        let mut pipe = self.lock_pipe();
        let pipe = pipe.as_mut().ok_or(ErrorKind::NotConnected)?;
        let position = match *request {
            PipeRequest::GetPosition => pipe.get_read_position()?,
            PipeRequest::CountUnreadBytes if !self.spool.is_final() => return Ok(Ok(u64::MAX)),
            PipeRequest::CountUnreadBytes => {
                return Ok(Ok(self.spool.get_length()?.saturating_sub(pipe.get_read_position()?)));
            }
            PipeRequest::SetPosition(position)
                if self.spool.is_final() && position > self.spool.get_length()? =>
            {
                let length = self.spool.get_length()?;
                return Ok(Err(format!(
                    "the rank had read {position} bytes of stdin, but stdin on this node has {length}"
                )));
            }
            PipeRequest::SetPosition(position) => pipe.restart_at(position).map(|()| position)?,
        };
        if position > 0 && !self.spool.is_equal_on_all_nodes {
            return Ok(Err(UNEQUAL_STDIN_CAUSE.into()));
        }
        Ok(Ok(position))
    }
}
