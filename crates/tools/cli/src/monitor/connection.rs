//! Finds a running job and asks one of its agents.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use futures::future::select_ok;
use futures::{FutureExt, StreamExt};
use respare_agent::addresses::read_addresses;
use respare_agent::admin::{AdminRequest, AdminResponse, Wait, send_request};
use respare_agent::inspection::{HostDetails, fetch_host_details, fetch_recent_stdout};
use respare_net::{ConnectError, Secret};
use respare_protocol::JobState;
use respare_publisher::claim::list_claiming_jobs;
use respare_publisher::directory::OutputDirectory;
use respare_publisher::has_job_ended;
use respare_publisher::liveness::has_live_agents;
use respare_publisher::recent_stdout::{StdoutCursor, StdoutExcerpt};
use respare_scheduler::host_list::expand_host_list;
use respare_slurm::orphans::list_batch_hosts;
use respare_types::{Incarnation, JobId, NodeId, Peer, Rank};

use crate::network::resolve_address;
use crate::secret::read_secret;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a command waits for a job that has answered before.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Keeps the requests to all members below the usual limit of 1,024 open files.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 128;

/// Identifies a running job.
#[derive(Clone, clap::Args)]
pub struct JobLocation {
    /// The job's output directory, which records its addresses [default: that of the job which runs
    /// in the current directory].
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
    /// Addresses of the job's agents, for a host that does not see the output directory.
    #[arg(long, value_name = "HOST:PORT,...")]
    seeds: Vec<String>,
    /// The job's secret [default: DIR/.respare/secret].
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
}

/// One agent's view of the job.
pub struct JobView {
    pub state: JobState,
    pub leader: Option<Peer>,
    pub wait: Option<Wait>,
    /// The directory of the job, unless it was found through `--seeds`.
    pub directory: Option<PathBuf>,
    secret: Secret,
}

/// The context of an error that can pass, unlike a wrong secret.
#[derive(Debug)]
pub struct NoAnswer;

impl std::fmt::Display for NoAnswer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("no agent answers (if the job has ended, use `respare report`)")
    }
}

impl JobView {
    /// Returns the batch hosts that the job needs without `leaving_nodes`: that of its owner, and that of each
    /// Slurm job which has both a leaving node and a remaining one.
    pub fn list_needed_batch_hosts(&self, leaving_nodes: &[NodeId]) -> anyhow::Result<Vec<String>> {
        let hosts = self.fetch_hosts(REQUEST_TIMEOUT)?;
        let list_slurm_jobs = |is_leaving| {
            let hosts = hosts.iter().filter(|(node, _)| leaving_nodes.contains(node) == is_leaving);
            BTreeSet::from_iter(hosts.filter_map(|(_, details)| details.slurm_job))
        };
        let slurm_jobs = &list_slurm_jobs(true) & &list_slurm_jobs(false);
        list_batch_hosts(self.directory.as_deref(), self.state.job, slurm_jobs)
    }

    /// Returns the nodes whose agents listen on `host`. If there are none, returns those that report
    /// `host` as another address of their host within `REQUEST_TIMEOUT`.
    pub fn find_host_nodes(&self, host: IpAddr) -> anyhow::Result<Vec<NodeId>> {
        let listeners =
            self.state.members.values().filter(|member| member.peer.address.ip() == host);
        let nodes = Vec::from_iter(listeners.map(|member| member.node));
        if !nodes.is_empty() {
            return Ok(nodes);
        }
        let hosts = self.fetch_hosts(REQUEST_TIMEOUT)?.into_iter();
        Ok(hosts
            .filter(|(_, details)| details.addresses.contains(&host))
            .map(|(node, _)| node)
            .collect())
    }

    /// Returns the host of each node that answers within `timeout`.
    pub fn fetch_hosts(&self, timeout: Duration) -> anyhow::Result<BTreeMap<NodeId, HostDetails>> {
        let requests = futures::stream::iter(self.state.members.values()).map(async |member| {
            let request = fetch_host_details(&self.secret, member.peer);
            Some((member.node, tokio::time::timeout(timeout, request).await.ok()?.ok()?))
        });
        let answers = requests.buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT);
        Ok(create_runtime()?.block_on(answers.filter_map(std::future::ready).collect()))
    }

    /// Returns `None` unless `member` answers within `REQUEST_TIMEOUT`.
    pub fn ask_member(
        &self,
        member: Incarnation,
        request: AdminRequest,
    ) -> anyhow::Result<Option<AdminResponse>> {
        let Some(member) = self.state.members.get(&member) else { return Ok(None) };
        Ok(create_runtime()?.block_on(async {
            let response = send_request(&self.secret, member.peer.address, request);
            tokio::time::timeout(REQUEST_TIMEOUT, response).await.ok()?.ok()
        }))
    }

    /// Returns the answer of the first voter that completes `AdminRequest::Program` within `timeout`.
    pub fn fetch_program(&self, timeout: Duration) -> anyhow::Result<Vec<u8>> {
        let runtime = create_runtime()?;
        let send = |peer: Peer, request, timeout| {
            let response = send_request(&self.secret, peer.address, request);
            runtime.block_on(async { tokio::time::timeout(timeout, response).await }).ok()?.ok()
        };
        let mut answers = self.state.get_voter_peers().filter_map(|voter| {
            // A silent voter must not use up the time that a copy can take.
            send(voter, AdminRequest::Status, REQUEST_TIMEOUT)?;
            Some(send(voter, AdminRequest::Program, timeout)?.program)
        });
        answers.find(|program| !program.is_empty()).context("no voter of the job answers")
    }

    /// Returns `None` while no worker that runs `rank` answers.
    pub fn fetch_recent_stdout(
        &self,
        rank: Rank,
        cursor: Option<StdoutCursor>,
    ) -> anyhow::Result<Option<StdoutExcerpt>> {
        let worker_index = Some(self.state.config.layout.get_worker_index(rank));
        let mut peers = self.state.members.values().map(|member| member.peer);
        let peer = peers.find(|peer| self.state.get_worker_index(peer.incarnation) == worker_index);
        Ok(create_runtime()?.block_on(async {
            let request = fetch_recent_stdout(&self.secret, peer?, rank, cursor);
            tokio::time::timeout(REQUEST_TIMEOUT, request).await.ok()?.ok()?
        }))
    }
}

fn create_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

impl JobLocation {
    pub fn new(output_directory: PathBuf, secret_file: Option<PathBuf>) -> Self {
        Self { output_directory: Some(output_directory), seeds: Vec::new(), secret_file }
    }

    /// Returns the directory of the job that runs in the current directory.
    pub fn find_running_job(secret_file: Option<&Path>) -> anyhow::Result<PathBuf> {
        crate::job_directory::find_job_directory(|path| {
            let location = Self::new(path.into(), secret_file.map(Into::into));
            location.send_request(AdminRequest::Status).is_ok()
        })
    }

    /// Sends `request` to the job of `view`, whose agents may be silent for a while. Returns `None` if
    /// that job has ended.
    pub fn follow_job(
        &self,
        view: &JobView,
        request: AdminRequest,
    ) -> anyhow::Result<Option<JobView>> {
        let (job, deadline) = (view.state.job, Instant::now() + SILENCE_TIMEOUT);
        let output_directory = view.directory.clone().or(self.output_directory.clone());
        let location = Self { output_directory, ..self.clone() };
        loop {
            let error = match location.send_job_request(Some(job), request) {
                Ok(view) => return Ok(Some(view)),
                Err(error) => error,
            };
            let has_ended = match &view.directory {
                Some(path) => {
                    has_job_ended(path, job) || !has_live_agents(path, job, Duration::ZERO)?
                }
                None => error.downcast_ref().is_some_and(ConnectError::is_peer_gone),
            };
            if has_ended {
                return Ok(None);
            }
            if Instant::now() >= deadline {
                return Err(error);
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Sends `request` to all known agents, and returns the first answer of a member of the job.
    pub fn send_request(&self, request: AdminRequest) -> anyhow::Result<JobView> {
        self.send_job_request(None, request)
    }

    /// Without `job`, the request is for the job that has claimed the directory last.
    fn send_job_request(
        &self,
        mut job: Option<JobId>,
        request: AdminRequest,
    ) -> anyhow::Result<JobView> {
        let directory = &match &self.output_directory {
            Some(path) => path.clone(),
            None if !self.seeds.is_empty() && self.secret_file.is_some() => PathBuf::new(),
            None => Self::find_running_job(self.secret_file.as_deref())?,
        };
        let addresses: Vec<SocketAddr> = match self.seeds.is_empty() {
            true => read_addresses(directory)
                .ok()
                .filter(|addresses| !addresses.is_empty())
                .with_context(|| {
                    format!(
                        "no job has started in {}; give its --output-directory, or --seeds",
                        directory.display()
                    )
                })?,
            false => expand_host_list(&self.seeds.join(","))?
                .iter()
                .map(|seed| resolve_address("--seeds", seed, None))
                .collect::<Result<_, _>>()?,
        };
        let job_directory = self.seeds.is_empty().then_some(directory);
        if job.is_none() && job_directory.is_some() {
            job = list_claiming_jobs(directory)?.pop();
            job.map_or(Ok(()), |job| OutputDirectory::new(directory, job).check_original())?;
        }
        let secret_file =
            self.secret_file.clone().unwrap_or_else(|| crate::secret::get_secret_path(directory));
        let secret =
            Secret::from_bytes(&read_secret(&secret_file).context("give the job's --secret-file")?);
        let fetch_view = async |address, request| {
            let response =
                tokio::time::timeout(REQUEST_TIMEOUT, send_request(&secret, address, request))
                    .await;
            let response = response
                .map_err(|_| anyhow!("{address} timed out"))?
                .with_context(|| format!("{address}"))?;
            let state =
                response.state.with_context(|| format!("{address} has not joined a job"))?;
            anyhow::Ok(JobView {
                state,
                leader: response.leader,
                wait: response.wait,
                directory: job_directory.cloned(),
                secret: secret.clone(),
            })
        };
        let ask_agent = async |address| {
            // A later job can have the same addresses and secret.
            let view = fetch_view(address, AdminRequest::Status).await?;
            ensure!(
                job.is_none_or(|job| job == view.state.job),
                "{address} belongs to another job"
            );
            if request == AdminRequest::Status {
                Ok(view)
            } else {
                fetch_view(address, request).await
            }
        };
        let answers =
            select_ok(addresses.into_iter().map(|address| ask_agent(address).boxed_local()));
        let (view, _) =
            create_runtime()?.block_on(answers).map_err(|error| match error.downcast_ref() {
                Some(ConnectError::WrongSecret) => {
                    anyhow!("{} is not the secret of the job on {error}", secret_file.display())
                }
                _ => error.context(NoAnswer),
            })?;
        Ok(view)
    }
}
