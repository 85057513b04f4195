//! Detects a TCP connection whose packets are lost while it has data to send.
//!
//! `TCP_USER_TIMEOUT` would also end a connection whose receiver, in a long step, has a full buffer.

use std::io;
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::time::Duration;

use rustix::net::sockopt;

/// How often a sleeping rank checks its channels. It also exceeds any round-trip time.
pub(crate) const LIVENESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Returns whether the peer's kernel owes an acknowledgement, and has sent none for as long as the
/// keepalive settings of `stream` allow an idle peer.
pub(super) fn is_peer_unresponsive(stream: &TcpStream) -> io::Result<bool> {
    let info = read_tcp_info(stream)?;
    let [silent_time, send_age] = [info.tcpi_last_ack_recv, info.tcpi_last_data_sent]
        .map(|milliseconds| Duration::from_millis(milliseconds.into()));
    let is_data_lost =
        info.tcpi_unacked > 0 && (LIVENESS_CHECK_INTERVAL..silent_time).contains(&send_age);
    let timeout = sockopt::tcp_keepidle(stream)?
        + sockopt::tcp_keepcnt(stream)? * sockopt::tcp_keepintvl(stream)?;
    Ok((is_data_lost || info.tcpi_probes > 1) && silent_time >= timeout)
}

fn read_tcp_info(stream: &TcpStream) -> io::Result<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: all zeros is a valid `tcp_info`, of which the kernel writes at most `length` bytes.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (socket, address) = (stream.as_raw_fd(), (&raw mut info).cast());
        match libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, address, &mut length) {
            0 => Ok(info),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
