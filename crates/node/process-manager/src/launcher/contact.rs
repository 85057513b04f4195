//! Notices when the MPI library of a rank contacts the process manager of the site's launcher.

use std::collections::HashSet;
use std::ffi::OsString;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use procfs::process::{FDTarget, Process};
use respare_types::Rank;
use tokio::io::AsyncBufReadExt;
use tokio::net::UnixStream;
use tokio::task::JoinSet;

use crate::context::GenerationContext;

/// Holds the number of the socket of PMI-1 and PMI-2.
pub(super) const DESCRIPTOR_VARIABLE: &str = "PMI_FD";
/// The values of the variables with these prefixes end with TCP ports: that of a PMIx or PMI server,
/// or those on which Cray's PMI listens.
const PORT_VARIABLE_PREFIXES: [&str; 3] = ["PMIX_SERVER_URI", "PMI_PORT", "PMI_CONTROL_PORT"];

/// Returns the rank's end of a relay to `launcher_socket`. Its first byte is the contact.
pub(super) fn relay_socket(
    context: &Arc<GenerationContext>,
    rank: Rank,
    launcher_socket: OwnedFd,
    tasks: &mut JoinSet<()>,
) -> io::Result<OwnedFd> {
    let (own_socket, rank_socket) = std::os::unix::net::UnixStream::pair()?;
    let convert_socket = |socket: std::os::unix::net::UnixStream| {
        socket.set_nonblocking(true)?;
        UnixStream::from_std(socket)
    };
    let (requests, mut rank_writer) = convert_socket(own_socket)?.into_split();
    let mut launcher_stream = convert_socket(launcher_socket.into())?;
    let context = context.clone();
    tasks.spawn(async move {
        // Borrowed halves do not shut the socket down. The launcher sees its end when the proxy exits.
        let (mut responses, mut launcher_writer) = launcher_stream.split();
        let relay_requests = async {
            let mut requests = tokio::io::BufReader::new(requests);
            if !requests.fill_buf().await?.is_empty() {
                context.connected_ranks.lock().unwrap().insert(rank.0);
            }
            tokio::io::copy_buf(&mut requests, &mut launcher_writer).await
        };
        let relay_responses =
            async move { tokio::io::copy(&mut responses, &mut rank_writer).await };
        let _ = tokio::join!(relay_requests, relay_responses);
    });
    Ok(rank_socket.into())
}

pub(super) fn list_ports(variables: &[(OsString, OsString)]) -> Vec<u16> {
    let has_ports = |name: &OsString| {
        PORT_VARIABLE_PREFIXES.iter().any(|prefix| name.to_string_lossy().starts_with(prefix))
    };
    let values = variables.iter().filter(|(name, _)| has_ports(name));
    let lists = values.filter_map(|(_, value)| value.to_str()?.rsplit(':').next());
    lists.flat_map(|list| list.split(',').flat_map(str::parse)).collect()
}

/// Looks for a rank's TCP socket on one of the launcher's ports.
pub struct ContactCheck {
    pub(crate) context: Arc<GenerationContext>,
    pub(crate) rank: Rank,
    pub(crate) ports: Vec<u16>,
}

impl ContactCheck {
    /// Marks the rank as connected if one of its processes, `pids`, has such a socket. It blocks.
    pub fn check_processes(self, pids: impl IntoIterator<Item = i32>) {
        if pids.into_iter().flat_map(Process::new).any(|process| self.has_socket(&process)) {
            self.context.connected_ranks.lock().unwrap().insert(self.rank.0);
        }
    }

    fn has_socket(&self, process: &Process) -> bool {
        let descriptors = process.fd().into_iter().flatten().flatten();
        let inodes = HashSet::<u64>::from_iter(descriptors.filter_map(|file| match file.target {
            FDTarget::Socket(inode) => Some(inode),
            _ => None,
        }));
        let mut sockets = [Process::tcp, Process::tcp6]
            .into_iter()
            .filter(|_| !inodes.is_empty())
            .flat_map(|list_sockets| list_sockets(process).unwrap_or_default());
        sockets.any(|socket| {
            // A listener has no remote port.
            let port = Some(socket.remote_address.port()).filter(|&port| port != 0);
            inodes.contains(&socket.inode)
                && self.ports.contains(&port.unwrap_or(socket.local_address.port()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_the_ports_of_each_launcher() {
        let variables = [
            ("PMIX_SERVER_URI41", "pmix-server.17;tcp4://127.0.0.1:40001"),
            ("PMI_PORT", "n7:40002"),
            ("PMI_CONTROL_PORT", "40003,40004"),
            ("PMI_RANK", "5"),
        ];
        let variables = variables.map(|(name, value)| (name.into(), value.into()));
        assert_eq!(list_ports(&variables), [40001, 40002, 40003, 40004]);
    }
}
