//! Finds the job: through seeds, through the output directory, or among the agents that start together.

use super::arguments::AgentArguments;
use super::network_choice::NetworkChooser;
use crate::job_directory::may_have_live_job;
use crate::monitor::JobLocation;
use crate::network::{find_own_address, find_slurm_ip, resolve_address};
use crate::remote::Placement;
use crate::secret::read_secret;
use crate::spares::has_requesting_job_ended;
use anyhow::{Context, ensure};
use respare_agent::addresses;
use respare_agent::admin::AdminRequest;
use respare_agent::earlier_job::is_earlier_job_running;
use respare_net::Secret;
use respare_protocol::state::Phase;
use respare_publisher::{OutputError, check_output_directory};
use respare_scheduler::host_list::expand_host_list;
use respare_slurm::failure_options::find_missing_options;
use respare_slurm::rendezvous::Rendezvous;
use respare_slurm::{SlurmStep, lifetime, read_srun_ip};
use respare_types::JobId;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::{Duration, Instant};

const JOIN_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// How this agent reaches its job, and how the job reaches it.
pub struct Endpoint {
    pub secret: Vec<u8>,
    pub seeds: Vec<SocketAddr>,
    pub listener: TcpListener,
    pub address: SocketAddr,
    /// The number of agents that start the job, if they found each other through the output directory.
    pub founder_count: Option<u32>,
    /// The address of the job's `respare run`, if it has one.
    pub launcher: Option<SocketAddr>,
}

pub fn print_warning(warning: &str) {
    crate::console::print_diagnostic(&format!("WARNING: {warning}"));
}

/// Warns of the options that `sbatch` and `srun` lack, and returns why the job must not start.
pub fn check_failure_options(step: &SlurmStep) -> Option<String> {
    let missing =
        find_missing_options(step).inspect_err(|error| tracing::warn!("{error:#}")).ok()?;
    missing.warnings.iter().for_each(|warning| print_warning(warning));
    (!missing.refusals.is_empty()).then(|| missing.refusals.join("; "))
}

impl AgentArguments {
    /// Makes `seeds` a list of single addresses.
    pub fn expand_seeds(&mut self) -> anyhow::Result<()> {
        if !self.seeds.is_empty() {
            self.seeds = expand_host_list(&self.seeds.join(",")).context("cannot use --seeds")?;
            ensure!(!self.seeds.is_empty(), "--seeds is empty; give at least one HOST:PORT");
        }
        Ok(())
    }

    /// Without `--output-directory`, chooses the job directory that all agents of the job choose.
    pub fn choose_output_directory(&mut self, step: Option<&SlurmStep>) -> anyhow::Result<()> {
        if self.join && self.job.requested_output_directory.is_none() {
            self.job.requested_output_directory = Some(self.wait_for_job_directory()?);
        }
        let job_name = match step.filter(|_| self.seeds.is_empty()) {
            Some(step) => format!("slurm-{}", step.format_id()),
            None => {
                let mut seeds = Vec::from_iter(self.seeds.iter().map(String::as_str));
                seeds.sort_unstable();
                format!("seeds-{}", &blake3::hash(seeds.join(",").as_bytes()).to_hex()[..16])
            }
        };
        self.job.choose_output_directory(&job_name)
    }

    fn wait_for_job_directory(&self) -> anyhow::Result<PathBuf> {
        let deadline = Instant::now() + self.job.get_start_timeout();
        loop {
            match JobLocation::find_running_job(self.secret_file.as_deref())
                .and_then(crate::job_directory::refuse_killed_job)
            {
                Err(_) if Instant::now() < deadline => std::thread::sleep(JOIN_POLL_INTERVAL),
                result => {
                    return result
                        .context("--join found no running job within --unrecoverable-timeout");
                }
            }
        }
    }

    pub fn discover_job(&self, step: Option<&SlurmStep>) -> anyhow::Result<Endpoint> {
        let directory = &self.job.output_directory;
        if self.join {
            let (job, seeds) = self.wait_for_running_job()?;
            let launcher = match self.get_launcher_address()? {
                Some(address) => Some(address),
                None => crate::take_over::read_launcher_address(directory, job)?,
            };
            let secret = read_secret(
                self.secret_file.as_ref().unwrap_or(&crate::secret::get_secret_path(directory)),
            )?;
            let (listener, address) =
                self.node.listen.bind_listener(0, || find_own_address(&seeds))?;
            return Ok(Endpoint {
                secret,
                seeds,
                listener,
                address,
                founder_count: None,
                launcher,
            });
        }
        let secret = self.secret_file.as_deref().map(read_secret).transpose()?;
        // An unfinished job may be the one that this agent is meant to join.
        match check_output_directory(directory, self.job.allow_continuation) {
            Ok(()) | Err(OutputError::UnfinishedJob { .. }) => {}
            Err(error) => return Err(error.into()),
        }
        let Some(secret) = secret.clone().filter(|_| !self.seeds.is_empty()) else {
            if let Some(placement) = &self.placement {
                let Placement { launch_name, agent_count, host_name, own_ip, .. } = placement;
                let rendezvous = Rendezvous::open(directory, launch_name, *agent_count)?;
                let find_ip = || Ok(*own_ip);
                return self.meet_founders(&rendezvous, *agent_count, host_name, secret, find_ip);
            }
            let step = step.context(
                "this agent cannot find its job; start it with srun, or pass --seeds and --secret-file, or --join",
            )?;
            return self.discover_step_agents(step, secret);
        };
        if !is_earlier_job_running(
            directory,
            &Secret::from_bytes(&secret),
            self.job.get_start_timeout(),
        )? {
            // An agent that joins a running job must not wait.
            self.job.release_output_directory(Duration::ZERO)?;
        }
        self.adopt_started_job()?;
        let seeds: Vec<SocketAddr> = self
            .seeds
            .iter()
            .map(|seed| resolve_address("--seeds", seed, None))
            .collect::<Result<_, _>>()?;
        let (listener, address) =
            self.node.listen.bind_listener(seeds[0].port(), || find_own_address(&seeds))?;
        Ok(Endpoint { secret, seeds, listener, address, founder_count: None, launcher: None })
    }

    /// Checks `step` and its Slurm job, and finds its other agents.
    fn discover_step_agents(
        &self,
        step: &SlurmStep,
        secret: Option<Vec<u8>>,
    ) -> anyhow::Result<Endpoint> {
        let (directory, layout) = (&self.job.output_directory, self.job.get_layout());
        let agent_count = step.count_agents()?;
        let required_count = layout.get_member_count() + layout.get_extra_voter_count();
        ensure!(
            agent_count >= required_count,
            "srun started {agent_count} agents, and this layout needs {required_count} before any spare; ask for \
             more --nodes (`respare plan` says how many), or pass --join to add spares to a running job"
        );
        // With a step per node, only the launcher's port tells the launches of one Slurm job apart.
        let launch_name = format!("{}-{}", step.format_id(), self.launcher_port.unwrap_or(0));
        let rendezvous = Rendezvous::open(directory, &launch_name, agent_count)?;
        let is_checker = match step.is_one_per_node {
            true => rendezvous.propose_value("checker", &step.node_name)? == step.node_name,
            false => step.is_first_task(),
        };
        rendezvous.share_refusal(is_checker.then_some(|| check_failure_options(step)))?;
        if self.job.allow_continuation {
            lifetime::release_abandoned_output(directory, step)?;
        }
        let find_ip =
            || find_slurm_ip().context("cannot find this node's address; pass --interface");
        self.meet_founders(&rendezvous, agent_count, &step.node_name, secret, find_ip)
    }

    /// Agrees on seeds and a secret with the other agents of `rendezvous`. `find_default_ip` gives the
    /// address on which their scheduler reaches this node.
    fn meet_founders(
        &self,
        rendezvous: &Rendezvous,
        agent_count: u32,
        node_name: &str,
        secret: Option<Vec<u8>>,
        find_default_ip: impl Fn() -> anyhow::Result<IpAddr>,
    ) -> anyhow::Result<Endpoint> {
        self.job.release_output_directory(crate::job_directory::AGENT_EXIT_TIMEOUT)?;
        let secret = secret.map_or_else(|| rendezvous.agree_on_secret(), Ok)?;
        let (listener, address) = self.node.listen.bind_listener(0, || {
            let secret = Secret::from_bytes(&secret);
            NetworkChooser { rendezvous, secret, agent_count, node_name }
                .choose_ip(find_default_ip()?)
        })?;
        let seeds = rendezvous.agree_on_seeds(address, self.job.get_start_timeout())?;
        Ok(Endpoint {
            secret,
            seeds,
            listener,
            address,
            founder_count: Some(agent_count),
            launcher: self.get_launcher_address()?,
        })
    }

    /// Returns the address of the `respare run` that has started this agent.
    fn get_launcher_address(&self) -> anyhow::Result<Option<SocketAddr>> {
        let find_ip =
            || self.placement.as_ref().map_or_else(read_srun_ip, |it| Ok(it.launcher.ip()));
        self.launcher_port.map(|port| Ok((find_ip()?, port).into())).transpose()
    }

    /// Returns the job and the addresses of its voters, once one of them answers.
    pub(super) fn wait_for_running_job(&self) -> anyhow::Result<(JobId, Vec<SocketAddr>)> {
        let directory = &self.job.output_directory;
        let location = JobLocation::new(directory.clone(), self.secret_file.clone());
        let start = Instant::now();
        let mut reported_cause = String::new();
        let check_running = || {
            let view = location.send_request(AdminRequest::Status)?;
            ensure!(!matches!(view.state.phase, Phase::Ended(_)), "the job has ended");
            Ok(view.state.job)
        };
        loop {
            let error = match check_running() {
                Ok(job) => return Ok((job, addresses::read_addresses(directory)?)),
                Err(error) => error,
            };
            ensure!(!has_requesting_job_ended(directory), "the job has ended");
            let cause = format!("{error:#}");
            if reported_cause != cause {
                let timeout = humantime::format_duration(self.job.get_start_timeout());
                crate::console::print_diagnostic(&format!(
                    "--join waits up to {timeout} for a running job: {cause}"
                ));
                reported_cause = cause;
            }
            // A job that is alive waits longer for the end of an outage.
            if start.elapsed() >= self.job.get_unrecoverable_timeout()
                || start.elapsed() >= self.job.get_start_timeout() && !may_have_live_job(directory)
            {
                return Err(
                    error.context("--join found no running job within --unrecoverable-timeout")
                );
            }
            std::thread::sleep(JOIN_POLL_INTERVAL);
        }
    }
}
