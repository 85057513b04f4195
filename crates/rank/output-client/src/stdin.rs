//! The position of rank 0 in the job's stdin.
//!
//! Descriptor 0 is a pipe that the agent fills, or with regions the agent's copy of stdin if that had
//! ended when the rank started. Either starts at the first byte in every generation.

use std::io::{self, BufRead, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::{env, fs};

use rustix::fs::{FileType, SeekFrom, fstat, seek, tell};
use rustix::io::Errno;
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
    /// The reply is `u64::MAX` until stdin has ended.
    CountUnreadBytes,
}

/// The position, or a text that completes "rank N ...".
pub type PipeReply = Result<u64, String>;

/// Returns the value of [`IDENTITY_VARIABLE`] for `descriptor`.
pub fn format_identity(descriptor: impl AsFd) -> io::Result<String> {
    let status = fstat(descriptor)?;
    Ok(format!("{}:{}", status.st_dev, status.st_ino))
}

/// Returns whether `descriptor` refers to what the agent has given this process as its stdin.
pub fn is_job_stdin(descriptor: impl AsFd) -> bool {
    env::var(IDENTITY_VARIABLE)
        .is_ok_and(|expected| format_identity(descriptor).is_ok_and(|actual| actual == expected))
}

/// Returns the number of bytes that were read from `stdin`, for which [`is_job_stdin`] holds.
pub fn get_position(stdin: impl AsFd) -> io::Result<u64> {
    match tell(stdin) {
        Err(Errno::SPIPE) => send_request(&PipeRequest::GetPosition),
        position => Ok(position?),
    }
}

/// Makes the next read of `stdin` continue at `position`, a result of [`get_position`].
pub fn set_position(stdin: impl AsFd, position: u64) -> io::Result<()> {
    let status = fstat(&stdin)?;
    if FileType::from_raw_mode(status.st_mode) == FileType::Fifo && is_job_stdin(&stdin) {
        send_request(&PipeRequest::SetPosition(position))?;
    } else if position <= status.st_size as u64 {
        seek(stdin, SeekFrom::Start(position))?;
    } else {
        return Err(io::Error::other(format!(
            "the rank had read {position} bytes of stdin, but stdin on this node has {}",
            status.st_size
        )));
    }
    Ok(())
}

fn count_unread_bytes(stdin: impl AsFd) -> io::Result<u64> {
    match tell(&stdin) {
        Err(Errno::SPIPE) => send_request(&PipeRequest::CountUnreadBytes),
        position => Ok((fstat(&stdin)?.st_size as u64).saturating_sub(position?)),
    }
}

/// Replaces descriptor 0 with `/dev/null` if Rust's `stdin` has read it to its end.
/// It then has no position that a snapshot of regions would lose.
pub fn close_if_exhausted() -> io::Result<()> {
    let stdin = io::stdin();
    if is_job_stdin(&stdin)
        && count_unread_bytes(&stdin)? == 0
        && stdin.lock().fill_buf()?.is_empty()
    {
        rustix::stdio::dup2_stdin(fs::File::open("/dev/null")?)?;
    }
    Ok(())
}

fn send_request(request: &PipeRequest) -> io::Result<u64> {
    let mut socket = UnixStream::connect(env::var_os(SOCKET_VARIABLE).unwrap_or_default())?;
    socket.write_all(&postcard::to_stdvec(request).map_err(io::Error::other)?)?;
    socket.shutdown(Shutdown::Write)?;
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply)?;
    postcard::from_bytes::<PipeReply>(&reply).map_err(io::Error::other)?.map_err(io::Error::other)
}
