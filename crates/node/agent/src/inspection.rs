//! Requests of an operator's command that concern one node, and change nothing.

use std::io;
use std::net::{IpAddr, Ipv4Addr};

use respare_net::frame::{read_frame, write_frame};
use respare_net::{ConnectError, Dialer, Secret, Service};
use respare_publisher::recent_stdout::{StdoutCursor, StdoutExcerpt, read_recent_stdout};
use respare_types::{Peer, Rank};
use rustix::process::{Resource, getrlimit};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
enum Request {
    Host,
    Stdout(Rank, Option<StdoutCursor>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HostDetails {
    /// Without those of loopback.
    pub addresses: Vec<IpAddr>,
    pub slurm_job: Option<u32>,
    /// What the agent and its ranks can still allocate.
    pub available_memory_bytes: u64,
    /// The agent's `RLIMIT_NOFILE`.
    pub open_file_limit: u64,
}

async fn send_request<T: DeserializeOwned>(
    secret: &Secret,
    peer: Peer,
    request: Request,
) -> Result<T, ConnectError> {
    let dialer = Dialer::new(secret.clone(), (Ipv4Addr::UNSPECIFIED, 0).into());
    let mut stream = dialer.connect(peer, Service::Inspection).await?;
    write_frame(&mut stream, &request).await?;
    Ok(read_frame(&mut stream).await?)
}

pub async fn fetch_host_details(secret: &Secret, peer: Peer) -> Result<HostDetails, ConnectError> {
    send_request(secret, peer, Request::Host).await
}

/// Calls [`read_recent_stdout`] in the agent `peer`.
pub async fn fetch_recent_stdout(
    secret: &Secret,
    peer: Peer,
    rank: Rank,
    cursor: Option<StdoutCursor>,
) -> Result<Option<StdoutExcerpt>, ConnectError> {
    send_request(secret, peer, Request::Stdout(rank, cursor)).await
}

fn read_host_details() -> io::Result<HostDetails> {
    let addresses = if_addrs::get_if_addrs()?.into_iter().map(|interface| interface.ip());
    Ok(HostDetails {
        addresses: addresses.filter(|address| !address.is_loopback()).collect(),
        slurm_job: std::env::var("SLURM_JOB_ID").ok().and_then(|id| id.parse().ok()),
        available_memory_bytes: respare_shard::read_available_memory_bytes()?,
        open_file_limit: getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX),
    })
}

/// Takes a connection for `Service::Inspection`.
pub(crate) async fn serve_inspection(stream: std::net::TcpStream) -> io::Result<()> {
    let mut stream = tokio::net::TcpStream::from_std(stream)?;
    match read_frame(&mut stream).await? {
        // The kernel holds a lock for the list of interfaces, which a driver can keep for seconds.
        Request::Host => {
            write_frame(&mut stream, &tokio::task::spawn_blocking(read_host_details).await??).await
        }
        Request::Stdout(rank, cursor) => {
            write_frame(&mut stream, &read_recent_stdout(rank, cursor)).await
        }
    }
}
