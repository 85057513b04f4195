//! The file in the output directory through which operators and late spares find a running job.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use respare_publisher::directory::remove_file_if_present;
use respare_publisher::file_system::is_shareable;
pub use respare_publisher::voter_addresses::read_addresses;
use respare_publisher::voter_addresses::{get_addresses_path, get_probe_path, open_probe_port};
use respare_shard::run_in_background;

use crate::config::AgentConfig;
use crate::incarnation::History;

/// Returns whether the running job has recorded voters that this agent has not tried, and adopts them.
/// After a take-over or a drain, all voters that it knows can have exited.
pub(crate) fn follow_moved_voters(config: &AgentConfig, history: &mut History) -> bool {
    let directory = &config.output_directory;
    let has_ended = history.final_publication.is_some()
        || history.job.is_some_and(|job| respare_publisher::has_job_ended(directory, job));
    // An agent of a new Slurm step has no addresses, and must not join an earlier job.
    if has_ended || history.known_addresses.is_empty() {
        return false;
    }
    let Ok(addresses) = read_addresses(directory) else { return false };
    // The file can also be older than the addresses that this agent has got as a member.
    let has_moved = addresses.iter().all(|address| !history.known_addresses.contains(address))
        && !addresses.is_empty();
    if has_moved {
        history.known_addresses = addresses;
    }
    has_moved
}

/// Writes the voters' addresses, and repeats that after an error until it is dropped.
pub(crate) struct AddressRecorder {
    pub addresses: Arc<Vec<SocketAddr>>,
}

impl AddressRecorder {
    pub fn spawn(config: &AgentConfig, addresses: &[SocketAddr]) -> Self {
        let addresses = Arc::new(addresses.to_vec());
        let (directory, delay) = (config.output_directory.clone(), config.job.failure_timeout / 2);
        let handle = Arc::downgrade(&addresses);
        run_in_background(move || {
            let mut has_warned = false;
            while let Some(Err(error)) = handle.upgrade().map(|it| write_addresses(&directory, &it))
            {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("cannot record the job's addresses: {error}");
                }
                std::thread::sleep(delay);
            }
        });
        Self { addresses }
    }
}

fn write_addresses(output_directory: &Path, addresses: &[SocketAddr]) -> io::Result<()> {
    let text = String::from_iter(addresses.iter().map(|address| format!("{address}\n")));
    replace_file(&get_addresses_path(output_directory), text.as_bytes())?;
    let probe_path = get_probe_path(output_directory);
    if addresses.iter().all(|address| address.ip().is_loopback())
        && is_shareable(output_directory).map_err(io::Error::other)?
    {
        return replace_file(&probe_path, open_probe_port()?.as_bytes());
    }
    remove_file_if_present(&probe_path).map_err(io::Error::other)
}

pub(crate) fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().expect("the path has a parent"))?;
    file.write_all(content)?;
    file.as_file().sync_data()?;
    file.persist(path)?;
    Ok(())
}
