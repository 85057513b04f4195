//! Gives an agent that joins the environment and the umask of its job, and with `--join` its launch
//! directory, so that a rank finds the same inputs and settings on every node.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf, absolute};
use std::time::{Duration, Instant};

use anyhow::Context;
use respare_agent::admin::AdminRequest;
use respare_protocol::state::Phase;
use respare_publisher::directory::OutputDirectory;
use respare_publisher::has_job_ended;
use respare_publisher::launch_record::{ADOPTED_JOB, LaunchRecord, read_umask};
use respare_slurm::variables::matches_any;
use respare_types::JobId;
use respare_types::environment::Environment;
use rustix::fs::Mode;

use super::AgentArguments;
use crate::job_directory::{has_other_owner, list_unfinished_jobs};
use crate::monitor::{JobLocation, NoAnswer};
use crate::options::JobOptions;

/// The variables that describe a host, a session or a scheduler's job. A `*` ends a prefix.
const HOST_VARIABLES: &str = "RESPARE_* HOST HOSTNAME TMPDIR DISPLAY KRB5CCNAME SSH_* XDG_* DBUS_* \
    SLURM* SRUN_* SBATCH_* PBS_JOBID PBS_JOBCOOKIE PBS_JOBDIR PBS_NODEFILE PBS_GPUFILE PBS_NODENUM \
    PBS_TASKNUM PBS_VNODENUM PBS_MOMPORT LSB_JOBID LSB_BATCH_JID LSB_HOSTS LSB_MCPU_HOSTS LSB_DJOB_* \
    LSB_AFFINITY_HOSTFILE LSB_BIND_* LSB_RANK_HOSTFILE FLUX_URI FLUX_JOB_* FLUX_TASK_* FLUX_KVS_* FLUX_PMI_* \
    PALS_* SLINGSHOT_* PMI_* PMIX_* UCX_NET_DEVICES CUDA_VISIBLE_DEVICES ROCR_VISIBLE_DEVICES \
    GPU_DEVICE_ORDINAL ZE_AFFINITY_MASK";
/// They name network devices. An agent keeps its own value, and otherwise gets the job's.
const DEVICE_VARIABLES: &str = "OMPI_MCA_btl_tcp_if_* OMPI_MCA_btl_openib_if_* OMPI_MCA_oob_tcp_if_* \
    FI_TCP_IFACE FI_SOCKETS_IFACE FI_VERBS_IFACE FI_VERBS_DEVICE_NAME FI_CXI_DEVICE_NAME PSM3_NIC \
    MV2_IBA_HCA I_MPI_HYDRA_IFACE MPICH_INTERFACE_HOSTNAME MPIR_CVAR_NEMESIS_TCP_NETWORK_IFACE \
    NCCL_SOCKET_IFNAME NCCL_IB_HCA";
/// They describe the host only if they name a directory; a model's `TEMP` can be a temperature.
const PATH_VARIABLES: &str = "TMP TEMP";
const END_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Open MPI refuses `_if_include` beside `_if_exclude`, so the two are one setting.
fn has_own_device(name: &OsStr) -> bool {
    let name = name.to_string_lossy();
    let names = [name.replace("_exclude", "_include"), name.replace("_include", "_exclude")];
    names.iter().any(|name| std::env::var_os(name).is_some())
}

fn is_job_variable(name: &OsStr, value: &OsStr) -> bool {
    !(matches_any(name, HOST_VARIABLES)
        || matches_any(name, DEVICE_VARIABLES) && has_own_device(name)
        || matches_any(name, PATH_VARIABLES) && Path::new(value).is_absolute())
}

/// Returns the settings of this process that a worker passes on to its successors.
pub fn read_job_environment() -> Environment {
    let variables = std::env::vars_os().filter(|(name, value)| is_job_variable(name, value));
    let working_directory = std::env::current_dir().ok();
    Environment { variables: variables.collect(), umask: read_umask(), working_directory }
}

/// Canonicalizes the part of `path` that exists.
pub fn resolve_path(path: &Path) -> Option<PathBuf> {
    let path = absolute(path).ok()?;
    path.ancestors()
        .find_map(|parent| Some(parent.canonicalize().ok()?.join(path.strip_prefix(parent).ok()?)))
}

/// Call it before any thread uses the environment.
fn adopt_environment(directory: &OutputDirectory, record: &LaunchRecord) -> anyhow::Result<()> {
    let select_variables = |variables: Vec<(OsString, OsString)>| {
        BTreeMap::from_iter(
            variables.into_iter().filter(|(name, value)| is_job_variable(name, value)),
        )
    };
    let own_variables = select_variables(std::env::vars_os().collect());
    let job_variables = select_variables(record.variables.clone());
    let [job, own] = [&job_variables, &own_variables]
        .map(|it| Environment { variables: it.clone(), ..Environment::default() });
    crate::script_environment::ADOPTION_REVERSAL.get_or_init(|| job.list_changes(&own));
    // SAFETY: the only other thread writes diagnostics.
    unsafe {
        own_variables.keys().for_each(|name| std::env::remove_var(name));
        job_variables.iter().for_each(|(name, value)| std::env::set_var(name, value));
    }
    super::job_directories::adopt_job_directories(directory, &record.variables)?;
    let job_umask = record.umask.map(Mode::from_raw_mode);
    if job_umask.map(rustix::process::umask) != job_umask || own_variables != job_variables {
        ADOPTED_JOB.get_or_init(|| directory.job_id);
    }
    Ok(())
}

impl AgentArguments {
    /// For an agent with `--seeds`: adopts the environment and the umask of a job that has already started.
    pub(super) fn adopt_started_job(&self) -> anyhow::Result<()> {
        let path = absolute(&self.job.output_directory)?;
        let Some((_, job)) = list_unfinished_jobs(Some(&path))?.pop() else { return Ok(()) };
        let directory = OutputDirectory::new(&path, job);
        // Another user's job refuses this agent.
        if !has_other_owner(&directory.staging)
            && !self.is_job_ending(&path, job)
            && let Some(record) = LaunchRecord::read(&directory.staging)?
        {
            adopt_environment(&directory, &record)?;
        }
        Ok(())
    }

    /// Returns whether this agent is for the job after `job`, whose members leave before its end is in the
    /// directory `path`. A job that stays silent without that record counts as running.
    fn is_job_ending(&self, path: &Path, job: JobId) -> bool {
        let location = JobLocation::new(path.into(), self.secret_file.clone());
        let deadline = Instant::now() + 3 * self.job.failure_timeout;
        while !has_job_ended(path, job) {
            match location.send_request(AdminRequest::Status) {
                Ok(view) => {
                    return view.state.job != job || matches!(view.state.phase, Phase::Ended(_));
                }
                Err(error) if !error.is::<NoAnswer>() || Instant::now() >= deadline => {
                    return false;
                }
                Err(_) => std::thread::sleep(END_POLL_INTERVAL),
            }
        }
        true
    }

    /// Returns whether a job that has since ended has requested this agent, and prints that.
    pub(super) fn report_obsolete_request(&self) -> bool {
        let is_obsolete =
            self.join && crate::spares::has_requesting_job_ended(&self.job.output_directory);
        if is_obsolete {
            crate::console::print_diagnostic("the job that requested this spare has ended");
        }
        is_obsolete
    }
}

impl JobOptions {
    /// Adopts the launch of `job`. Call it before any thread uses the environment.
    pub fn adopt_launch(&mut self, job: JobId) -> anyhow::Result<Option<LaunchRecord>> {
        let directory = OutputDirectory::new(&absolute(&self.output_directory)?, job);
        // Its environment could run that user's code with this one's rights.
        anyhow::ensure!(
            !has_other_owner(&directory.staging),
            "job {job} in {} belongs to another user",
            self.output_directory.display()
        );
        let Some(record) = LaunchRecord::read(&directory.staging)? else { return Ok(None) };
        let launch_directory = Path::new(&record.launch_directory.path);
        // Where the directory is mounted elsewhere, the claim checks the current one.
        if launch_directory.exists() {
            self.adopt_unprotected_paths(launch_directory, &record.unprotected_directories);
            self.change_directory(launch_directory).with_context(|| {
                format!("cannot enter the job's launch directory {}", launch_directory.display())
            })?;
        }
        adopt_environment(&directory, &record)?;
        Ok(Some(record))
    }

    /// An `--unprotected-directory` can have the job's own spelling, or be relative to this agent's
    /// directory. The latter becomes the path among `job_paths` that names the same directory.
    fn adopt_unprotected_paths(&mut self, launch_directory: &Path, job_paths: &[PathBuf]) {
        for path in &mut self.unprotected_directory {
            if !job_paths.contains(&launch_directory.join(&path))
                && let Some(own) = resolve_path(path)
                && let Some(job_path) =
                    job_paths.iter().find(|other| resolve_path(other).as_ref() == Some(&own))
            {
                path.clone_from(job_path);
            }
        }
    }

    /// The paths that belong to this agent keep their meaning.
    fn change_directory(&mut self, launch_directory: &Path) -> std::io::Result<()> {
        let paths = [&mut self.output_directory, &mut self.ram_directory].into_iter();
        for path in paths.chain(&mut self.events) {
            *path = absolute(&path)?;
        }
        let program = Path::new(&self.command[0]);
        if program.components().count() > 1 && !launch_directory.join(program).exists() {
            self.command[0] = absolute(program)?.into();
        }
        std::env::set_current_dir(launch_directory)
    }
}
