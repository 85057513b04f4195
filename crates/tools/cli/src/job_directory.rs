//! Chooses and finds the job directory `.respare/NAME` of a job without `--output-directory`.

use std::fs::{self, DirBuilder, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use respare_agent::signals::list_termination_signals;
use respare_publisher::claim::list_claiming_jobs;
use respare_publisher::directory::{
    HIDDEN_DIRECTORY, find_launch_directory, get_capture_path, list_job_directories,
};
use respare_publisher::error::{IoTolerance, is_disk_full, is_outage_error};
pub use respare_publisher::liveness::AGENT_EXIT_TIMEOUT;
use respare_publisher::liveness::{has_live_agents, release_killed_job};
use respare_publisher::publication_marker::check_publication_markers;
use respare_publisher::unsealed_files::describe_unsealed_files;
use respare_publisher::{OutputError, check_output_directory, complete_last_publication};
use respare_types::JobId;
use rustix::process::geteuid;

use crate::console::print_diagnostic;
use crate::options::JobOptions;

/// Set for `--spare-command`.
pub const OUTPUT_DIRECTORY_VARIABLE: &str = "RESPARE_OUTPUT_DIRECTORY";
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl JobOptions {
    /// Waits for the ending jobs of the current directory and the `--output-directory`. With
    /// `completes_publications`, then completes what killed jobs had begun to publish there.
    pub fn finish_earlier_jobs(&self, completes_publications: bool) -> anyhow::Result<()> {
        // A run of `verify` changes none of the user's files.
        if self
            .requested_output_directory
            .as_ref()
            .is_some_and(|path| get_capture_path(path).exists())
        {
            return Ok(());
        }
        let launch_directory =
            std::env::current_dir().context("cannot find the current directory")?;
        let mut paths = list_job_directories(&launch_directory)?;
        // Only its owner can publish a job's files.
        paths.retain(|path| !has_other_owner(path));
        paths.extend(self.requested_output_directory.clone());
        respare_slurm::lifetime::wait_for_ending_jobs(&paths)?;
        if !completes_publications {
            return Ok(());
        }
        paths.iter().try_for_each(|path| {
            complete_last_publication(path).with_context(|| {
                format!(
                    "cannot complete the publication that an earlier job has begun; to do without its files, remove {}",
                    path.join(HIDDEN_DIRECTORY).display()
                )
            })
        })?;
        for path in &paths {
            match describe_unsealed_files(path) {
                Ok(warning) => {
                    warning.iter().for_each(|it| print_diagnostic(&format!("WARNING: {it}")))
                }
                Err(error) => tracing::debug!("{error}"),
            }
        }
        Ok(check_publication_markers(&launch_directory, has_other_owner)?)
    }

    /// Frees `output_directory` if this job may follow another there, whose agents are dead or die
    /// within `exit_timeout`.
    pub fn release_output_directory(&self, exit_timeout: Duration) -> anyhow::Result<()> {
        if self.allow_continuation {
            // The directory can have been copied to a host without Slurm.
            if which::which("squeue").is_ok() {
                respare_slurm::lifetime::check_owner_not_suspended(&self.output_directory)?;
            }
            release_killed_job(&self.output_directory, exit_timeout)?;
        }
        Ok(())
    }

    /// Sets `output_directory`: to the option, or else to the job directory `job_name`, which this
    /// creates.
    pub fn choose_output_directory(&mut self, job_name: &str) -> anyhow::Result<()> {
        if let Some(path) = &self.requested_output_directory {
            self.output_directory = path.clone();
            return Ok(());
        }
        let parent =
            std::path::absolute(HIDDEN_DIRECTORY).context("cannot find the current directory")?;
        ensure!(
            !parent.is_symlink(),
            "{} is a symbolic link; remove it, or pass --output-directory",
            parent.display()
        );
        // Another user's agents can have had the same seeds.
        let names = [job_name.to_owned(), format!("{job_name}-user-{}", geteuid().as_raw())];
        let path = names.iter().map(|name| parent.join(name)).find(|path| !has_other_owner(path));
        self.output_directory = path.with_context(|| {
            format!(
                "{} belongs to another user; pass --output-directory",
                parent.join(&names[1]).display()
            )
        })?;
        // Agents with the same seeds use one job directory for successive jobs.
        self.allow_continuation = true;
        loop {
            match create_job_directory(&parent, &self.output_directory) {
                // A job that ends has just removed the empty parent.
                Err(error)
                    if error.kind() == ErrorKind::NotFound
                        && Path::new(".").canonicalize().is_ok() => {}
                result => {
                    return result.with_context(|| {
                        format!(
                            "cannot create {}; start the job in a writable directory, or pass --output-directory",
                            self.output_directory.display()
                        )
                    });
                }
            }
        }
    }
}

/// A file system can map this user to another id, as NFS does with root, so a new file tells the id.
pub fn has_other_owner(directory: &Path) -> bool {
    let is_own_id = |user_id| {
        user_id == geteuid().as_raw()
            || tempfile::tempfile_in(directory)
                .and_then(|file| file.metadata())
                .is_ok_and(|metadata| metadata.uid() == user_id)
    };
    directory.symlink_metadata().is_ok_and(|metadata| !is_own_id(metadata.uid()))
}

/// Creates the private directory `path`, in a `parent` that every user of the launch directory can use.
fn create_job_directory(parent: &Path, path: &Path) -> io::Result<()> {
    let launch_directory = fs::metadata(".")?;
    let is_new = fs::create_dir(parent).tolerate(ErrorKind::AlreadyExists)?.is_some();
    if is_new && launch_directory.mode() & 0o022 != 0 {
        // Without the group, only the permissions of other users carry over.
        let has_group = chown(parent, None, Some(launch_directory.gid())).is_ok();
        let mode = match launch_directory.mode() {
            mode if has_group => mode,
            mode => mode & !0o070 | (mode & 0o007) << 3,
        };
        // A file system without modes lets everyone in.
        let _ = fs::set_permissions(parent, Permissions::from_mode(mode | 0o1700));
    }
    DirBuilder::new().mode(0o700).create(path).tolerate(ErrorKind::AlreadyExists).map(drop)
}

/// Returns the directory of the job that a command without `--output-directory` refers to: the one
/// in the environment, or else the only unfinished job of the current directory for which
/// `is_running` holds.
pub fn find_job_directory(is_running: impl Fn(&Path) -> bool) -> anyhow::Result<PathBuf> {
    if let Some(path) = std::env::var_os(OUTPUT_DIRECTORY_VARIABLE) {
        return Ok(path.into());
    }
    let mut paths = Vec::from_iter(list_unfinished_jobs(None)?.into_iter().map(|(path, _)| path));
    if paths.len() > 1 {
        paths.retain(|path| is_running(path));
    }
    select_only_job(&paths)
}

/// Returns the unfinished jobs in `output_directory`, or else of the current directory, with their directories.
pub fn list_unfinished_jobs(
    output_directory: Option<&Path>,
) -> anyhow::Result<Vec<(PathBuf, JobId)>> {
    let launch_directory = std::env::current_dir().context("cannot find the current directory")?;
    let paths = match output_directory {
        Some(path) => vec![path.to_owned()],
        None => [list_job_directories(&launch_directory)?, vec![launch_directory]].concat(),
    };
    let find_job = |path: PathBuf| match check_output_directory(&path, true) {
        Err(OutputError::UnfinishedJob { job_id, .. }) => Some(Ok((path, job_id))),
        Err(error) if error.is_outage() => Some(Err(error.into())),
        _ => None,
    };
    paths.into_iter().filter_map(find_job).collect()
}

/// Returns `false` only if no agent of an unfinished job in `output_directory` is known to be alive, and no
/// outage can hide one.
pub fn may_have_live_job(output_directory: &Path) -> bool {
    let find_agents = || match list_unfinished_jobs(Some(output_directory))?.pop() {
        Some((path, job)) => Ok(has_live_agents(&path, job, Duration::ZERO)?),
        None => Ok(false),
    };
    find_agents().unwrap_or_else(|error| is_outage(&error))
}

fn is_outage(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(OutputError::is_outage)
        || error
            .downcast_ref::<io::Error>()
            .is_some_and(|it| is_outage_error(it) || is_disk_full(it.kind()))
}

/// Repeats `operation` for up to `timeout` while it fails with an error that a running job waits for.
pub fn repeat_during_outage<T>(
    timeout: Duration,
    mut operation: impl FnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let (mut failed_at, mut has_warned) = (None, false);
    loop {
        match operation() {
            Err(error)
                if is_outage(&error)
                    && failed_at.get_or_insert_with(Instant::now).elapsed() < timeout =>
            {
                if !std::mem::replace(&mut has_warned, true) {
                    print_diagnostic(&format!("waiting for the file system: {error:#}"));
                }
                std::thread::sleep(OUTAGE_POLL_INTERVAL);
            }
            result => return result,
        }
    }
}

/// Like [`repeat_during_outage`], for a process that has handled the termination signals. One of them ends the wait.
pub fn repeat_until_signal<T>(
    timeout: Duration,
    mut operation: impl FnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    static IS_INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
    if timeout.is_zero() {
        return operation();
    }
    let handlers = list_termination_signals()
        .map(|number| signal_hook::flag::register(number, IS_INTERRUPTED.clone()));
    let handlers = handlers.collect::<io::Result<Vec<_>>>()?;
    let result = repeat_during_outage(timeout, || match operation() {
        Err(error) if IS_INTERRUPTED.load(Ordering::SeqCst) => Ok(Err(error)),
        result => result.map(Ok),
    });
    handlers.into_iter().for_each(|handler| _ = signal_hook::low_level::unregister(handler));
    result?
}

fn find_foreign_job_directory() -> Option<PathBuf> {
    let mut paths = fs::read_dir(HIDDEN_DIRECTORY).ok()?.flatten().map(|entry| entry.path());
    paths.find(|path| {
        fs::read_dir(path).is_err_and(|error| error.kind() == ErrorKind::PermissionDenied)
    })
}

/// Returns the only one of the `paths` of running jobs.
pub fn select_only_job(paths: &[PathBuf]) -> anyhow::Result<PathBuf> {
    match paths {
        [] => match find_foreign_job_directory() {
            Some(path) => bail!(
                "you have no running job in the current directory; {} belongs to another user, and only \
                 that user can inspect its job",
                path.display()
            ),
            None => {
                bail!("no job is running in the current directory; give its --output-directory")
            }
        },
        [path] => Ok(path.clone()),
        paths => {
            let options =
                paths.iter().map(|path| format!("\n    --output-directory {}", path.display()));
            bail!(
                "{} jobs are running in the current directory; choose one of:{}",
                paths.len(),
                options.collect::<String>()
            )
        }
    }
}

/// Returns `path`, a result of [`find_job_directory`], unless the search has found only a killed job.
pub fn refuse_killed_job(path: PathBuf) -> anyhow::Result<PathBuf> {
    if std::env::var_os(OUTPUT_DIRECTORY_VARIABLE).is_none()
        && let Some(job) = list_claiming_jobs(&path)?.pop()
    {
        ensure!(
            has_live_agents(&path, job, Duration::ZERO)?,
            "no agent runs in {}",
            path.display()
        );
    }
    Ok(path)
}

/// Removes `path` if it is a job directory. Call it only if that holds no output of which there is no
/// other copy.
pub fn remove_job_directory(path: &Path) {
    if let Some(launch_directory) = find_launch_directory(path) {
        // `claim_finish_command` relies on this order.
        let _ = fs::remove_file(crate::secret::get_secret_path(path));
        // What remains does no harm, and other jobs may use the parent.
        let _ = fs::remove_dir_all(path)
            .and_then(|()| fs::remove_dir(launch_directory.join(HIDDEN_DIRECTORY)));
    }
}
