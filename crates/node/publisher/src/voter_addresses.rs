//! The files in the output directory with the addresses of a job's voters.

use std::io::{self, ErrorKind, Read};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use crate::directory::HIDDEN_DIRECTORY;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// It accepts no connection and reads no byte. The kernel completes handshakes for as long as this process exists.
static PROBE_LISTENER: LazyLock<io::Result<TcpListener>> = LazyLock::new(|| {
    let addresses: [SocketAddr; 2] =
        [(Ipv6Addr::UNSPECIFIED, 0).into(), (Ipv4Addr::UNSPECIFIED, 0).into()];
    TcpListener::bind(&addresses[..])
});

/// Returns the path of the file with [`open_probe_port`]'s result, which exists if other hosts share
/// `output_directory` but cannot reach the voters.
pub fn get_probe_path(output_directory: &Path) -> PathBuf {
    output_directory.join(HIDDEN_DIRECTORY).join("probe")
}

/// Returns `HOST:PORT`, where other hosts can tell whether this process exists.
pub fn open_probe_port() -> io::Result<String> {
    let port = PROBE_LISTENER.as_ref().map_err(|error| error.kind())?.local_addr()?.port();
    Ok(format!("{}:{port}", rustix::system::uname().nodename().to_string_lossy()))
}

pub fn get_addresses_path(output_directory: &Path) -> PathBuf {
    output_directory.join(HIDDEN_DIRECTORY).join("addresses")
}

/// Returns the addresses of the voters that a leader recorded last.
pub fn read_addresses(output_directory: &Path) -> io::Result<Vec<SocketAddr>> {
    let text = std::fs::read_to_string(get_addresses_path(output_directory))?;
    text.split_whitespace().map(|word| word.parse().map_err(io::Error::other)).collect()
}

/// The kernel accepts connections for a suspended agent, whereas one that runs also sends its greeting.
fn is_agent_suspended(address: &SocketAddr) -> bool {
    let result = TcpStream::connect_timeout(address, PROBE_TIMEOUT).and_then(|mut stream| {
        stream.set_read_timeout(Some(PROBE_TIMEOUT))?;
        stream.read(&mut [0])
    });
    // A timeout of `connect` has another kind.
    result.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

/// Returns whether all voters of the last job in `output_directory` are suspended.
pub(crate) fn are_voters_suspended(output_directory: &Path) -> bool {
    let probe = std::fs::read_to_string(get_probe_path(output_directory));
    let mut probe_addresses = probe.and_then(|text| text.to_socket_addrs()).into_iter().flatten();
    probe_addresses.any(|address| is_agent_suspended(&address))
        || read_addresses(output_directory).is_ok_and(|addresses| {
            !addresses.is_empty() && addresses.iter().all(is_agent_suspended)
        })
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::{fs, thread};

    use super::*;

    #[test]
    fn probe_port_shows_a_job_whose_voters_are_unreachable() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join(HIDDEN_DIRECTORY)).unwrap();
        assert!(!are_voters_suspended(root.path()));
        fs::write(get_probe_path(root.path()), open_probe_port().unwrap()).unwrap();
        assert!(are_voters_suspended(root.path()));
    }

    #[test]
    fn only_a_voter_that_accepts_and_stays_silent_is_suspended() {
        let root = tempfile::tempdir().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        fs::create_dir(root.path().join(HIDDEN_DIRECTORY)).unwrap();
        fs::write(get_addresses_path(root.path()), listener.local_addr().unwrap().to_string())
            .unwrap();
        assert!(are_voters_suspended(root.path()));
        drop(listener.accept().unwrap());
        let greeter = thread::spawn(move || listener.accept().unwrap().0.write_all(b"greeting"));
        assert!(!are_voters_suspended(root.path()));
        greeter.join().unwrap().unwrap();
        assert!(!are_voters_suspended(root.path()));
    }
}
