//! TCP keepalive for connections that are idle between two epochs.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::net::sockopt;

/// The kernel's resolution.
const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_secs(30);
/// The kernel's maximum. `TCP_USER_TIMEOUT` overrides it.
const PROBE_COUNT: u32 = 127;

/// Probes an idle `socket` once per `failure_timeout`, so that a stateful firewall keeps its entry.
pub fn enable_keepalive(socket: impl AsFd, failure_timeout: Duration) -> io::Result<()> {
    let interval = failure_timeout.clamp(MIN_INTERVAL, MAX_INTERVAL);
    sockopt::set_tcp_keepidle(&socket, interval)?;
    sockopt::set_tcp_keepintvl(&socket, interval)?;
    sockopt::set_tcp_keepcnt(&socket, PROBE_COUNT)?;
    Ok(sockopt::set_socket_keepalive(&socket, true)?)
}
