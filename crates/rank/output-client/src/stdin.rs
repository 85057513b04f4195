//! The position of rank 0 in the job's stdin.
//!
//! Descriptor 0 is the agent's copy of stdin if that had ended when the rank started, and else a
//! pipe that the agent fills. Either starts at the first byte in every generation.

use std::io::{self, BufRead, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::{env, fs};

use rustix::fs::{FileType, SeekFrom, fstat, seek};
use serde::{Deserialize, Serialize};

/// The environment variable with the device and inode of the descriptor that the agent provides.
pub const IDENTITY_VARIABLE: &str = "RESPARE_STDIN";
/// The environment variable with the path of the socket that serves [`PipeRequest`].
pub const SOCKET_VARIABLE: &str = "RESPARE_STDIN_SOCKET";

/// One postcard message per connection, answered with a [`PipeReply`].
#[derive(Serialize, Deserialize)]
pub enum PipeRequest {
    GetPosition,
    SetPosition(u64),
}

/// The position, or a text that completes "rank N ...".
pub type PipeReply = Result<u64, String>;

/// Returns the value of [`IDENTITY_VARIABLE`] for `descriptor`.
pub fn format_identity(descriptor: impl std::os::fd::AsFd) -> io::Result<String> {
    let status = fstat(descriptor)?;
    Ok(format!("{}:{}", status.st_dev, status.st_ino))
}

/// Returns the number of bytes read, or `None` if descriptor 0 is not the job's stdin.
pub fn get_position() -> io::Result<Option<u64>> {
    match get_file_type() {
        None => Ok(None),
        Some(FileType::Fifo) => send_request(&PipeRequest::GetPosition).map(Some),
        Some(_) => Ok(Some(seek(io::stdin(), SeekFrom::Current(0))?)),
    }
}

/// Makes the next read of descriptor 0 continue at `position`, a result of [`get_position`].
pub fn set_position(position: u64) -> io::Result<()> {
    match get_file_type() {
        Some(FileType::Fifo) => send_request(&PipeRequest::SetPosition(position)).map(drop),
        Some(_) if position <= fs::metadata("/proc/self/fd/0")?.len() => {
            Ok(seek(io::stdin(), SeekFrom::Start(position)).map(drop)?)
        }
        None if position == 0 => Ok(()),
        _ => Err(io::Error::other(format!(
            "had read {position} bytes of stdin, but the stdin on its new node is shorter"
        ))),
    }
}

/// Replaces descriptor 0 with `/dev/null` if it is a file that Rust's `stdin` has read to its end.
/// It then has no position that a snapshot of regions would lose.
pub fn close_if_exhausted() -> io::Result<()> {
    if get_file_type() == Some(FileType::RegularFile)
        && get_position()? == Some(fs::metadata("/proc/self/fd/0")?.len())
        && io::stdin().lock().fill_buf()?.is_empty()
    {
        rustix::stdio::dup2_stdin(fs::File::open("/dev/null")?)?;
    }
    Ok(())
}

fn get_file_type() -> Option<FileType> {
    let is_provided = env::var(IDENTITY_VARIABLE).ok()? == format_identity(io::stdin()).ok()?;
    Some(FileType::from_raw_mode(fstat(io::stdin()).ok()?.st_mode)).filter(|_| is_provided)
}

fn send_request(request: &PipeRequest) -> io::Result<u64> {
    let mut socket = UnixStream::connect(env::var_os(SOCKET_VARIABLE).unwrap_or_default())?;
    socket.write_all(&postcard::to_stdvec(request).map_err(io::Error::other)?)?;
    socket.shutdown(Shutdown::Write)?;
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply)?;
    postcard::from_bytes::<PipeReply>(&reply).map_err(io::Error::other)?.map_err(io::Error::other)
}
