//! Keeps ranks of earlier generations from delivering MPI messages to this generation.
//!
//! A rank that returns from a pause or a partition still knows the TCP addresses of its old peers,
//! and a new rank can listen on the same port. MPI does not promise that a transport checks who
//! connects. Two rules leave no old rank that can connect:
//!
//! 1. No rank proceeds in `MPI_Init` before every worker has killed the old ranks on its host, including those of
//!    fenced agents.
//! 2. The listening sockets of ranks drop connection requests from the other hosts of old ranks.

mod filter;
mod preloaded_filter;
mod processes;

pub use processes::{count_tcp_bytes, list_remote_connections};

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::{self, DirEntry};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use respare_net::exchange::Exchange;
use respare_types::{Generation, Incarnation, JobId};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, geteuid};
use socket2::{SockAddr, SockFilter, Socket};
use tokio::sync::OnceCell;

use self::filter::{build_job_filter, encode_job_policy, fold_address};
pub(crate) use self::preloaded_filter::FILTER_DIRECTORY_VARIABLE;
use crate::cleanup::remove_generation_directory;

/// Bounds the wait for a killed rank that is stuck in the kernel. It cannot send any more.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the name of the directory of this worker.
pub(crate) fn format_directory_name(job: JobId, exchange: &Exchange) -> String {
    format!("mpi-{job}-{}-{}", get_local_incarnation(exchange), exchange.get_generation())
}

fn get_local_incarnation(exchange: &Exchange) -> Incarnation {
    exchange.get_workers()[exchange.get_worker_index() as usize].incarnation
}

fn parse_directory_name(name: &str, prefix: &str) -> Option<(Incarnation, Generation)> {
    let (incarnation, generation) = name.strip_prefix(prefix)?.split_once('-')?;
    let incarnation = Incarnation(u64::from_str_radix(incarnation, 16).ok()?);
    Some((incarnation, Generation(generation.parse().ok()?)))
}

/// Returns the entries of `ram_directory` and of this user's directories beside it, which belong to
/// the other agents on the host.
fn list_host_entries(ram_directory: &Path) -> impl Iterator<Item = DirEntry> {
    let list_entries = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten();
    list_entries(ram_directory.parent().unwrap_or(ram_directory))
        .filter(|entry| entry.metadata().is_ok_and(|metadata| metadata.uid() == geteuid().as_raw()))
        .flat_map(move |entry| list_entries(&entry.path()))
}

/// Kills the old ranks on this host and removes their files, and returns the ranks. Other workers
/// do that for their own ranks, which may still have to copy their state.
fn remove_old_ranks(
    job: JobId,
    ram_directory: &Path,
    exchange: &Exchange,
) -> Vec<processes::ProcessIdentity> {
    let mut killed_processes = Vec::new();
    let mut other_workers: HashSet<_> =
        exchange.get_workers().iter().map(|peer| peer.incarnation).collect();
    other_workers.remove(&get_local_incarnation(exchange));
    let prefix = format!("mpi-{job}-");
    for entry in list_host_entries(ram_directory) {
        if let Some((incarnation, generation)) =
            parse_directory_name(&entry.file_name().to_string_lossy(), &prefix)
            && generation < exchange.get_generation()
            && !other_workers.contains(&incarnation)
        {
            killed_processes.extend(processes::kill_recorded_processes(&entry.path()));
            remove_generation_directory(&entry.path());
        }
    }
    killed_processes
}

/// The folded addresses of the host of each worker that this agent has seen in a generation.
static KNOWN_WORKERS: Mutex<BTreeMap<Incarnation, Vec<u32>>> = Mutex::new(BTreeMap::new());

/// The hosts of one generation.
pub(crate) struct Hosts {
    addresses: BTreeSet<u32>,
    filter: Vec<SockFilter>,
    policy: Vec<u32>,
    /// The agent's interface, if another interface of this host has an address of another host.
    unambiguous_interface: Option<String>,
}

/// Exchanges the addresses of this host, and of the workers that have left, with all workers.
pub(crate) async fn exchange_hosts(exchange: &Exchange, is_local: bool) -> io::Result<Hosts> {
    let interfaces = if is_local { Vec::new() } else { if_addrs::get_if_addrs()? };
    let own_addresses: Vec<u32> =
        interfaces.iter().map(|interface| fold_address(&interface.ip())).collect();
    let workers = exchange.get_workers();
    let mut former_workers = KNOWN_WORKERS.lock().unwrap().clone();
    workers.iter().for_each(|worker| drop(former_workers.remove(&worker.incarnation)));
    let own_data = postcard::to_stdvec(&own_addresses).map_err(io::Error::other)?;
    let former_data = postcard::to_stdvec(&former_workers).map_err(io::Error::other)?;
    let results = tokio::try_join!(
        exchange.allgather("mpi-start", own_data),
        exchange.allgather_distinct("former-workers", former_data),
    );
    let (contributions, former_lists) = results.map_err(io::Error::other)?;
    let (mut addresses, mut known_workers) = (BTreeSet::new(), KNOWN_WORKERS.lock().unwrap());
    for data in former_lists {
        let former_workers: BTreeMap<Incarnation, Vec<u32>> =
            postcard::from_bytes(&data).map_err(io::Error::other)?;
        known_workers.extend(former_workers);
    }
    let (own_ip, mut remote_addresses) =
        (workers[exchange.get_worker_index() as usize].address.ip(), BTreeSet::<u32>::new());
    for (worker, data) in workers.iter().zip(contributions) {
        let worker_addresses: Vec<u32> = postcard::from_bytes(&data).map_err(io::Error::other)?;
        addresses.extend(&worker_addresses);
        if !worker_addresses.contains(&fold_address(&own_ip)) {
            remote_addresses.extend(&worker_addresses);
        }
        known_workers.insert(worker.incarnation, worker_addresses);
    }
    let known_addresses = known_workers.values().flatten().copied().collect();
    let policy = encode_job_policy(&addresses, &known_addresses);
    let has_ambiguous_address = interfaces.iter().any(|interface| {
        let ip = interface.ip();
        ip.is_ipv4() && !ip.is_loopback() && remote_addresses.contains(&fold_address(&ip))
    });
    let own_interface = interfaces.into_iter().find(|interface| interface.ip() == own_ip);
    let unambiguous_interface =
        own_interface.filter(|_| has_ambiguous_address).map(|interface| interface.name);
    Ok(Hosts {
        unambiguous_interface,
        policy,
        filter: build_job_filter(&addresses, &known_addresses),
        addresses,
    })
}

pub(crate) struct Fence {
    job: JobId,
    ram_directory: PathBuf,
    /// The directory of this worker in this generation.
    directory: PathBuf,
    /// Set once all workers have applied rule 1; to `None` if all use the loopback network.
    hosts: OnceCell<Option<Hosts>>,
    /// The socket cookies of the listeners that have a filter.
    filtered_listeners: Mutex<HashSet<u64>>,
    rank_pids: Mutex<Vec<Pid>>,
}

impl Fence {
    pub fn new(job: JobId, ram_directory: PathBuf, directory: PathBuf) -> Self {
        let (hosts, filtered_listeners, rank_pids) = Default::default();
        Self { job, ram_directory, directory, hosts, filtered_listeners, rank_pids }
    }

    /// Applies rule 1, once, and waits until all workers have applied it.
    pub async fn exclude_old_ranks(&self, exchange: &Exchange) -> io::Result<()> {
        self.hosts.get_or_try_init(|| self.run_start_barrier(exchange)).await.map(drop)
    }

    async fn run_start_barrier(&self, exchange: &Exchange) -> io::Result<Option<Hosts>> {
        let (job, ram_directory) = (self.job, &self.ram_directory);
        // New ranks need the memory, ports and device contexts of the old ones.
        let exits = processes::wait_for_exits(remove_old_ranks(job, ram_directory, exchange));
        let _ = tokio::time::timeout(EXIT_TIMEOUT, exits).await;
        let is_local = exchange.get_workers().iter().all(|peer| peer.address.ip().is_loopback());
        let hosts = exchange_hosts(exchange, is_local).await?;
        if !is_local {
            preloaded_filter::publish_filter(&self.directory, &hosts.filter, &hosts.policy)?;
        }
        Ok((!is_local).then_some(hosts))
    }

    /// Returns `Hosts::unambiguous_interface`, once the workers have exchanged their addresses.
    pub fn get_unambiguous_interface(&self) -> Option<&str> {
        self.hosts.get()?.as_ref()?.unambiguous_interface.as_deref()
    }

    pub fn add_rank_process(&self, pid: u32) {
        self.rank_pids.lock().unwrap().extend(Pid::from_raw(pid as i32));
    }

    /// Returns the files that the local ranks and their descendants map.
    pub fn list_mapped_files(&self) -> Vec<PathBuf> {
        self.list_rank_processes().into_iter().flat_map(processes::list_mapped_files).collect()
    }

    fn list_rank_processes(&self) -> Vec<Pid> {
        processes::add_descendants(self.rank_pids.lock().unwrap().clone())
    }

    /// Records the local ranks for rule 1 and applies rule 2 to their listeners.
    /// Returns whether another host has connected to one of them before that.
    ///
    /// `is_before_exchange` says that peers cannot know the address of a new listener yet; it is
    /// `false` once the ranks compute. Fails with `Unsupported` if a listener cannot get a filter.
    pub fn guard_ranks(&self, is_before_exchange: bool) -> io::Result<bool> {
        let pids = self.list_rank_processes();
        match processes::record_processes(&self.directory, &pids) {
            // A later generation has removed the directory, and kills these ranks.
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            result => result?,
        }
        let Some(Some(hosts)) = self.hosts.get() else { return Ok(false) };
        let result = match self.filter_listeners(hosts, &pids, is_before_exchange) {
            // The last two refuse a filter for its size.
            Err(error)
                if matches!(
                    Errno::from_io_error(&error),
                    Some(Errno::NOSYS | Errno::PERM | Errno::NOMEM | Errno::INVAL)
                ) =>
            {
                self.check_preloaded_filters(&pids, &error).map(|()| false)
            }
            result => result,
        };
        if !is_before_exchange {
            preloaded_filter::withdraw_filter(&self.directory);
        }
        result
    }

    /// Fails unless every listener of `pids` has had the filter since its start.
    fn check_preloaded_filters(&self, pids: &[Pid], filter_error: &io::Error) -> io::Result<()> {
        // The barrier of `MPI_Finalize` follows the program's own listeners.
        if !preloaded_filter::is_published(&self.directory) {
            return Ok(());
        }
        for (inode, address) in processes::list_tcp_listeners(pids)? {
            if !address.ip().is_loopback() && !preloaded_filter::has_filter(&self.directory, inode)
            {
                let message = format!(
                    "its TCP listener on {address} needs pidfd_getfd for a filter, which fails: \
                     {filter_error}; link the program dynamically, keep respare's LD_PRELOAD, and \
                     listen only after MPI_Init"
                );
                return Err(io::Error::new(io::ErrorKind::Unsupported, message));
            }
        }
        Ok(())
    }

    fn filter_listeners(
        &self,
        hosts: &Hosts,
        pids: &[Pid],
        is_before_exchange: bool,
    ) -> io::Result<bool> {
        let mut has_foreign_connection = false;
        for &pid in pids {
            let mut listener_ports = HashSet::new();
            processes::visit_tcp_sockets(pid, |socket| {
                if socket.is_listener()? {
                    listener_ports.insert(get_local_port(socket)?);
                    if self.filtered_listeners.lock().unwrap().insert(socket.cookie()?) {
                        socket.attach_filter(&hosts.filter)?;
                        has_foreign_connection |=
                            is_before_exchange && has_pending_connection(socket)?;
                    }
                }
                Ok(())
            })?;
            // A second pass, because a thread of the rank can accept during the first.
            processes::visit_tcp_sockets(pid, |socket| {
                if let Some(peer) = socket.peer_addr().ok().as_ref().and_then(SockAddr::as_socket) {
                    has_foreign_connection |= listener_ports.contains(&get_local_port(socket)?)
                        && !hosts.addresses.contains(&fold_address(&peer.ip().to_canonical()));
                }
                Ok(())
            })?;
        }
        Ok(has_foreign_connection)
    }
}

fn get_local_port(socket: &Socket) -> io::Result<Option<u16>> {
    Ok(socket.local_addr()?.as_socket().map(|address| address.port()))
}

fn has_pending_connection(listener: &Socket) -> io::Result<bool> {
    Ok(poll(&mut [PollFd::new(listener, PollFlags::IN)], Some(&Timespec::default()))? > 0)
}
