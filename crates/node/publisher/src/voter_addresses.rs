//! The files in the output directory with the addresses of a job's voters.

use std::io::{self, ErrorKind, Read};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::thread;
use std::time::Duration;

use respare_types::JobId;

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

#[derive(PartialEq)]
enum Answer {
    /// A member of the job greets.
    Member,
    /// The kernel accepts connections for a suspended agent, whereas one that runs also sends its greeting.
    Suspended,
    Other,
}

fn probe_agent(address: &SocketAddr, job_id: JobId) -> Answer {
    let mut greeting = [0; JobId::GREETING_BYTES];
    let result = TcpStream::connect_timeout(address, PROBE_TIMEOUT).and_then(|mut stream| {
        stream.set_read_timeout(Some(PROBE_TIMEOUT))?;
        stream.read_exact(&mut greeting)
    });
    match result {
        Ok(()) if greeting.ends_with(&job_id.get_greeting_tag()) => Answer::Member,
        // A timeout of `connect` has another kind.
        Err(error) if error.kind() == ErrorKind::WouldBlock => Answer::Suspended,
        _ => Answer::Other,
    }
}

/// Returns whether a voter of `job_id`, the last job in `output_directory`, answers, or all of them are suspended.
pub(crate) fn has_live_voters(output_directory: &Path, job_id: JobId) -> bool {
    let probe = std::fs::read_to_string(get_probe_path(output_directory));
    let mut probe_addresses = probe.and_then(|text| text.to_socket_addrs()).into_iter().flatten();
    if probe_addresses.any(|address| probe_agent(&address, job_id) == Answer::Suspended) {
        return true;
    }
    let addresses = read_addresses(output_directory).unwrap_or_default();
    let answers = thread::scope(|scope| {
        let probes = addresses.iter().map(|it| scope.spawn(move || probe_agent(it, job_id)));
        let probes = Vec::from_iter(probes);
        Vec::from_iter(probes.into_iter().map(|it| it.join().expect("a probe does not panic")))
    });
    answers.contains(&Answer::Member)
        || !answers.is_empty() && answers.iter().all(|answer| *answer == Answer::Suspended)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::{fs, thread};

    use super::*;

    const JOB_ID: JobId = JobId(7);

    #[test]
    fn probe_port_shows_a_job_whose_voters_are_unreachable() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join(HIDDEN_DIRECTORY)).unwrap();
        assert!(!has_live_voters(root.path(), JOB_ID));
        fs::write(get_probe_path(root.path()), open_probe_port().unwrap()).unwrap();
        assert!(has_live_voters(root.path(), JOB_ID));
    }

    #[test]
    fn only_a_voter_that_stays_silent_or_greets_for_the_job_is_alive() {
        let root = tempfile::tempdir().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        fs::create_dir(root.path().join(HIDDEN_DIRECTORY)).unwrap();
        fs::write(get_addresses_path(root.path()), listener.local_addr().unwrap().to_string())
            .unwrap();
        assert!(has_live_voters(root.path(), JOB_ID));
        drop(listener.accept().unwrap());
        let greeter = thread::spawn(move || {
            [JobId(8), JOB_ID].into_iter().try_for_each(|job_id| {
                let greeting = [&[0; JobId::GREETING_BYTES - 4][..], &job_id.get_greeting_tag()];
                listener.accept()?.0.write_all(&greeting.concat())
            })
        });
        assert!(!has_live_voters(root.path(), JOB_ID));
        assert!(has_live_voters(root.path(), JOB_ID));
        greeter.join().unwrap().unwrap();
        assert!(!has_live_voters(root.path(), JOB_ID));
    }
}
