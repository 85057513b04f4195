//! Gives an output directory to one job, and releases it.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use respare_output_client::open_files::{FILES_DIRECTORY, SEGMENTS_DIRECTORY};
use respare_types::event::Outcome;
use respare_types::{JobId, Rank};
use rustix::fs::futimens;

use crate::attributes::{create_timestamps, open_for_reading};
use crate::directory::{
    HIDDEN_DIRECTORY, OWNER_PERMISSIONS, OutputDirectory, STDOUT_DIRECTORY, TOMBSTONES_DIRECTORY,
    UNPUBLISHED_DIRECTORY, create_private_directory, find_metadata, generate_unique_name,
    get_log_name, is_absent, list_directory, list_generations, read_marker, remove_file_if_present,
    remove_generations, remove_tree_if_present, rename_path, report_damage,
};
use crate::directory_attributes::apply_directory_attributes;
use crate::displaced_files::has_unfinished_displacements;
use crate::error::{IoContext, IoTolerance, OutputError, Result};
use crate::file_layout::copy_default_layout;
use crate::file_system::{check_operations, check_sharing};
use crate::hidden_inputs::get_modification_time;
use crate::liveness::{AGENT_EXIT_TIMEOUT, has_live_agents, may_be_suspended};
use crate::nfs;
use crate::order::FileTime;
use crate::plans::PLANS_DIRECTORY;
use crate::plans::list_plans;
use crate::plans::unconfirmed::{commit_unconfirmed_epochs, list_unconfirmed_epochs};
use crate::plans::unpublished::keep_unpublished_epochs;
use crate::publication_marker::remove_publication_marker;
use crate::publisher::{complete_displaced_files, complete_publication, has_pending_plans};
use crate::publishing_lock::LOCK_DIRECTORY;
use crate::remote::{list_linked_stagings, remove_remote_stagings};

/// The content of the finished marker of a job that succeeded.
const SUCCEEDED_MARKER: &str = "succeeded\n";

/// How the marker starts if the program has ended the job with a failure.
const EXITED_PREFIX: &str = "exited with status ";

/// The name in the staging directory through which release 0.3.0 moves an earlier job's unpublished output.
const EARLIER_OUTPUT_NAME: &str = "earlier-job";

const MAX_FINISH_ATTEMPT_COUNT: u32 = 4;

struct Claim {
    job_id: JobId,
    token: u64,
    /// The modification time that the claim was given. Release 0.3.0 stores none.
    time: Option<FileTime>,
}

fn has_logs(path: &Path) -> Result<bool> {
    Ok(find_metadata(&path.join(STDOUT_DIRECTORY).join(get_log_name(Rank(0))))?.is_some())
}

/// Returns the path of a file that exists if the first claim has found output of jobs whose records are gone.
pub(crate) fn get_lost_records_path(directory: &OutputDirectory) -> PathBuf {
    directory.get_hidden_path("lost-records")
}

/// Fails if a new job could not claim `path`. Changes nothing.
pub fn check_output_directory(path: &Path, allow_continuation: bool) -> Result<()> {
    nfs::detect_mount(path);
    // A job claims before it publishes, so in this order its logs are never seen without its claim.
    let has_logs = has_logs(path)?;
    let claims = read_claims(path)?;
    if has_logs && claims.is_empty() && !allow_continuation {
        return Err(OutputError::UnclaimedOutput { path: path.into() });
    }
    check_last_claim(path, claims.last(), allow_continuation)
}

/// Claims `path` for `job_id`, creating it if needed. Every node of the job may call this, at the
/// same time too. Returns a random token that the first caller stored, so nodes with equal tokens
/// share the directory.
///
/// With `allow_continuation`, the job may add to the output of a job that has ended.
pub fn claim_output_directory(path: &Path, job_id: JobId, allow_continuation: bool) -> Result<u64> {
    let directory = OutputDirectory::new(path, job_id);
    // See `check_output_directory` for this order.
    let has_logs = has_logs(path)?;
    loop {
        let claims = read_claims(path)?;
        if let Some(claim) = claims.iter().find(|claim| claim.job_id == job_id) {
            return check_sharing(&directory).map(|()| claim.token);
        }
        if let Err(error) = check_last_claim(path, claims.last(), allow_continuation) {
            // Other nodes of this job may be removing it too.
            let _ = remove_tree_if_present(&directory.staging);
            return Err(error);
        }
        if has_logs && claims.is_empty() {
            let marker = get_lost_records_path(&directory);
            create_staging(&directory)?;
            File::create(&marker).context("create", &marker)?;
        }
        // The next iteration reads which job won: NFS can report a failure of a link that it made.
        let claim_path = get_claim_path(path, claims.len());
        if let Err(error) = write_claim(&directory, &claim_path)
            && find_metadata(&claim_path)?.is_none()
        {
            return Err(error);
        }
    }
}

pub(crate) fn create_staging(directory: &OutputDirectory) -> Result<()> {
    create_private_directory(&directory.staging)?;
    // `.respare` can be older than the user's layout, which new working copies inherit from here.
    copy_default_layout(&directory.root, &directory.staging).context("inspect", &directory.root)?;
    // The logs in a separate output directory are results, and get the user's usual modes.
    let logs = &directory.get_logs_path();
    match directory.root == directory.state_root {
        true => {
            directory.share_staging()?;
            fs::create_dir_all(logs).context("create", logs)?
        }
        false => create_private_directory(logs)?,
    }
    check_operations(&directory.staging, &directory.root)?;
    let flag = directory.get_outside_flag_path();
    File::options().create(true).append(true).open(&flag).context("create", &flag)?;
    Ok(())
}

fn write_claim(directory: &OutputDirectory, claim_path: &Path) -> Result<()> {
    create_staging(directory)?;
    let temporary = directory.staging.join(generate_unique_name("claim"));
    let write = || {
        let mut file = File::create(&temporary)?;
        let time @ (seconds, nanoseconds) = get_modification_time(&file.metadata()?);
        let (job_id, token) = (directory.job_id, rand::random::<u64>());
        file.write_all(format!("{job_id} {token:016x} {seconds:x} {nanoseconds:x}\n").as_bytes())?;
        nfs::flush_writes(&file)?;
        futimens(&file, &create_timestamps(time))?;
        file.sync_all()
    };
    write().context("write", &temporary)?;
    fs::hard_link(&temporary, claim_path).context("create", claim_path)?;
    remove_file_if_present(&temporary)
}

/// Completes the publication of a saved epoch, records how the job ended, fences every publisher and rank, and removes the staging directory.
/// Call it once all workers have published. Any number of nodes may call it, at the same time
/// too, and each completes what a killed caller has begun.
///
/// After a failure, the staged logs and the files of the last generation move to
/// `.respare/unpublished`. What an earlier job has left there becomes `unpublished-before-JOB`.
///
/// If an outage or a full disk stops that publication, it records the end, keeps the staging directory for
/// the next command, and fails.
pub fn mark_job_finished(path: &Path, job_id: JobId, outcome: &Outcome) -> Result<()> {
    let directory = OutputDirectory::new(path, job_id);
    retire_job(&directory, outcome, None).map(|()| remove_discarded_staging(&directory))
}

/// Does all of [`mark_job_finished`] except [`remove_discarded_staging`]. The finished marker gets the
/// modification time `end_time`, or else the current time.
pub(crate) fn retire_job(
    directory: &OutputDirectory,
    outcome: &Outcome,
    end_time: Option<SystemTime>,
) -> Result<()> {
    if let Err(error) = secure_saved_epochs(directory, outcome) {
        // Without the marker, the job counts as killed.
        write_finished_marker(directory, outcome, end_time)
            .unwrap_or_else(|error| tracing::debug!("{error}"));
        return Err(OutputError::Other(format!(
            "the files of the last saved epoch stay in {} until the next respare command in this \
             directory can publish them: {error}",
            directory.staging.display()
        )));
    }
    // No later command continues the publication. A marker that remains can only refuse another user's job.
    remove_publication_marker(directory).unwrap_or_else(|error| tracing::debug!("{error}"));
    let mut results =
        (0..MAX_FINISH_ATTEMPT_COUNT).map(|_| retire_staging(directory, outcome, end_time));
    // A concurrent caller can remove what an attempt is using.
    results
        .next()
        .unwrap_or(Ok(()))
        .or_else(|error| results.find(Result::is_ok).unwrap_or(Err(error)))
}

/// Publishes the saved epochs, or else keeps their files. Fails if an outage prevents that, so that the
/// staging directory has the only copy of them.
fn secure_saved_epochs(directory: &OutputDirectory, outcome: &Outcome) -> Result<()> {
    let tolerate_final_error = |result: Result<()>| match result {
        Err(error)
            if error.is_outage()
                && !outcome.has_complete_output()
                && has_pending_plans(directory).unwrap_or(true) =>
        {
            Err(error)
        }
        // Another caller can have retired the directory.
        Err(_) if is_absent(&directory.staging) => Ok(()),
        result => {
            result.unwrap_or_else(|error| tracing::warn!("{error}"));
            Ok(())
        }
    };
    tolerate_final_error(complete_publication(directory))?;
    if !outcome.has_complete_output() {
        tolerate_final_error(complete_displaced_files(directory))?;
    }
    tolerate_final_error(keep_unpublished_epochs(directory))
}

fn write_finished_marker(
    directory: &OutputDirectory,
    outcome: &Outcome,
    end_time: Option<SystemTime>,
) -> Result<()> {
    let content = match outcome {
        Outcome::Succeeded => SUCCEEDED_MARKER.to_owned(),
        Outcome::Exited { exit_status, reason } => {
            format!("{EXITED_PREFIX}{exit_status}: {reason}\n")
        }
        Outcome::Failed(reason) | Outcome::Misconfigured(reason) => format!("failed: {reason}\n"),
        Outcome::Unrecoverable(reason) => format!("unrecoverable: {reason}\n"),
    };
    // These steps go through the staging directory, so they fail once a caller has retired it.
    let marker = directory.staging.join(generate_unique_name("finished"));
    let finished_path = directory.get_finished_path();
    let result = nfs::use_current_entry(&directory.staging, || {
        let mut file = File::create(&marker)?;
        let result = file.write_all(content.as_bytes()).and_then(|()| file.sync_data());
        let result = result.and_then(|()| end_time.map_or(Ok(()), |time| file.set_modified(time)));
        // On a full disk, an empty marker stands for a failure too.
        if outcome.has_complete_output() { result } else { Ok(()) }
    });
    let result = result
        .and_then(|()| nfs::use_current_entry(&marker, || fs::rename(&marker, &finished_path)));
    result.tolerate(ErrorKind::NotFound).map(drop).context("write", &finished_path)
}

fn retire_staging(
    directory: &OutputDirectory,
    outcome: &Outcome,
    end_time: Option<SystemTime>,
) -> Result<()> {
    let (path, job_id) = (&directory.state_root, directory.job_id);
    write_finished_marker(directory, outcome, end_time)?;
    // Another user's directory can be renamed only within its parent.
    let kept_output = directory.get_hidden_path(format!("{UNPUBLISHED_DIRECTORY}-before-{job_id}"));
    if find_metadata(&directory.staging)?.is_some() {
        rename_if_present(&directory.staging.join("..").join(UNPUBLISHED_DIRECTORY), &kept_output)?;
    }

    // The retired directory is complete for as long as it has that name.
    let [staging, retired, discarded] = list_staging_paths(directory);
    rename_if_present(&staging, &retired)?;
    rename_if_present(&retired.join(EARLIER_OUTPUT_NAME), &kept_output)?;
    let keeps_files = read_complete_outcome(path, job_id).is_none();
    // The links in a copy lead to the remote staging directories of the original.
    if !list_linked_stagings(&retired)?.is_empty() && directory.find_original(&retired)?.is_none() {
        remove_remote_stagings(&retired, keeps_files)?;
    }
    directory.keep_input_tombstones(&retired)?;
    directory.mark_outdated_outputs(&retired)?;
    // On a full disk, the job must still end.
    directory.store_fingerprints(&retired).unwrap_or_else(|error| tracing::debug!("{error}"));
    remove_tombstoned_directories(directory, &retired)?;
    apply_directory_attributes(directory, &retired)?;
    if keeps_files {
        // This frees the blocks that a full disk needs for another directory.
        remove_tree_if_present(&retired.join(PLANS_DIRECTORY))
            .unwrap_or_else(|error| tracing::debug!("{error}"));
        keep_unpublished_output(directory, &retired)?;
    }
    rename_if_present(&retired, &discarded)
}

/// Removes what [`retire_job`] has left. A file that a paused process holds open on NFS keeps its
/// directory; that fails no job.
pub(crate) fn remove_discarded_staging(directory: &OutputDirectory) {
    let [.., discarded] = list_staging_paths(directory);
    let result = list_generations(&discarded).and_then(|generations| {
        let generations = Vec::from_iter(generations.into_iter().map(|(_, path)| path));
        remove_generations(&generations).and(remove_tree_if_present(&discarded))
    });
    result.unwrap_or_else(|error| tracing::warn!("{error}"));
}

/// Fences a publisher on an NFS client that still resolves the paths of the retired staging directory.
pub(crate) fn remove_discarded_lock(directory: &OutputDirectory) {
    let [.., discarded] = list_staging_paths(directory);
    remove_tree_if_present(&discarded.join(LOCK_DIRECTORY))
        .unwrap_or_else(|error| tracing::warn!("{error}"));
}

/// Completes the publication that the last job in `path`, an output directory or a job directory, has
/// begun, unless that job is alive: only its own publisher can end it with a conflict.
pub fn complete_last_publication(path: &Path) -> Result<()> {
    nfs::detect_mount(path);
    let Some(Claim { job_id, .. }) = read_claims(path)?.pop() else { return Ok(()) };
    let directory = OutputDirectory::new(path, job_id);
    let complete = || {
        if list_plans(&directory)?.is_empty()
            && list_unconfirmed_epochs(&directory)?.is_empty()
            && !has_unfinished_displacements(&directory)?
            || has_live_agents(path, job_id, AGENT_EXIT_TIMEOUT)?
        {
            return Ok(());
        }
        // Its hosts may only be cut off, and then roll back to the saved epoch.
        if may_be_suspended(path, job_id)? {
            return complete_publication(&directory);
        }
        commit_unconfirmed_epochs(&directory)?;
        complete_publication(&directory)?;
        complete_displaced_files(&directory)
    };
    // A job that ends meanwhile removes its directory.
    complete().or_else(|error| if is_absent(&directory.staging) { Ok(()) } else { Err(error) })
}

/// Returns whether [`mark_job_finished`] has work left to do for `job_id`, other than what it has left to the
/// next command.
pub fn has_staged_output(path: &Path, job_id: JobId) -> bool {
    let directory = OutputDirectory::new(path, job_id);
    let is_deferred =
        || has_job_ended(path, job_id) && has_pending_plans(&directory).unwrap_or(false);
    !is_retired(&directory) && !is_deferred()
}

/// Returns whether the staging directory is known to be gone, under all of its names.
pub(crate) fn is_retired(directory: &OutputDirectory) -> bool {
    list_staging_paths(directory).iter().all(|path| is_absent(path))
}

/// Returns the successive paths of the staging directory.
fn list_staging_paths(directory: &OutputDirectory) -> [PathBuf; 3] {
    let get_path = |prefix| directory.get_hidden_path(format!("{prefix}-{}", directory.job_id));
    [directory.staging.clone(), get_path("retired"), get_path("discarded")]
}

fn rename_if_present(source: &Path, target: &Path) -> Result<()> {
    match rename_path(source, target) {
        Err(OutputError::Io { cause, .. }) => {
            Err::<(), _>(cause).tolerate(ErrorKind::NotFound).map(drop).context("rename", source)
        }
        result => result,
    }
}

fn read_text(path: &Path) -> io::Result<String> {
    open_for_reading(path).and_then(io::read_to_string)
}

/// Returns whether `path` records any end of `job_id`.
pub fn has_job_ended(path: &Path, job_id: JobId) -> bool {
    read_text(&OutputDirectory::new(path, job_id).get_finished_path()).is_ok()
}

/// Returns the outcome that `path` records for `job_id`, if all of that job's output is published.
pub fn read_complete_outcome(path: &Path, job_id: JobId) -> Option<Outcome> {
    let marker = read_text(&OutputDirectory::new(path, job_id).get_finished_path()).ok()?;
    if marker == SUCCEEDED_MARKER {
        return Some(Outcome::Succeeded);
    }
    let (exit_status, reason) = marker.trim_end().strip_prefix(EXITED_PREFIX)?.split_once(": ")?;
    Some(Outcome::Exited { exit_status: exit_status.parse().ok()?, reason: reason.into() })
}

/// Returns where the workers of `job_id` that stop before its end leave their unpublished stdout.
pub fn get_staged_logs_path(path: &Path, job_id: JobId) -> PathBuf {
    OutputDirectory::new(path, job_id).get_staged_logs_path()
}

/// Creates the private directory `path`, but not its parent.
pub(crate) fn create_log_directory(path: &Path) -> io::Result<()> {
    let result = fs::DirBuilder::new().mode(OWNER_PERMISSIONS).create(path);
    result.tolerate(ErrorKind::AlreadyExists).map(drop)
}

/// Saves the unpublished stdout of a worker that stops. The job may continue without that worker,
/// so the log stays in the staging directory until the job has failed.
pub fn save_unpublished_log(directory: &OutputDirectory, name: &str, bytes: &[u8]) -> Result<()> {
    let write_log = |parent: &Path| {
        nfs::refresh_entry(&directory.staging)?;
        create_log_directory(parent)?;
        nfs::write_file(parent.join(name), bytes)
    };
    let staged = directory.get_staged_logs_path();
    let is_staged =
        write_log(&staged).tolerate(ErrorKind::NotFound).context("write in", &staged)?.is_some();
    if is_staged || read_complete_outcome(&directory.state_root, directory.job_id).is_some() {
        return Ok(());
    }
    let unpublished = directory.get_unpublished_path();
    write_log(&unpublished).context("write in", &unpublished)
}

/// Removes the published directories that the program removed, and that were not empty then.
fn remove_tombstoned_directories(directory: &OutputDirectory, retired: &Path) -> Result<()> {
    let tombstones = retired.join(TOMBSTONES_DIRECTORY);
    let markers = list_directory(&tombstones)?;
    let mut names = markers
        .iter()
        .filter_map(|marker| read_marker(marker).transpose())
        .collect::<Result<Vec<_>>>()?;
    if directory.find_previous_path(retired)?.is_some() {
        names.retain(|name| name.is_relative());
    }
    names.sort();
    for name in names.iter().rev() {
        // The name of a removed input is absent, and a directory can hold the user's own files.
        let path = directory.resolve_name(name);
        let _ = nfs::use_current_entry(&path, || fs::remove_dir(&path));
    }
    Ok(())
}

/// Moves the staged logs and the files of the last generation out of `retired`.
fn keep_unpublished_output(directory: &OutputDirectory, retired: &Path) -> Result<()> {
    let mut sources = list_directory(&retired.join(UNPUBLISHED_DIRECTORY))?;
    if let Some((_, last)) = list_generations(retired)?.into_iter().max() {
        sources.extend([FILES_DIRECTORY, SEGMENTS_DIRECTORY].map(|name| last.join(name)));
    }
    let unpublished = directory.get_unpublished_path();
    sources.iter().try_for_each(|source| {
        create_private_directory(&unpublished)?;
        rename_if_present(source, &unpublished.join(source.file_name().unwrap_or_default()))
    })
}

/// Returns the file system's time, in seconds and nanoseconds, at which the last job claimed
/// `directory`.
pub fn read_claim_time(directory: &OutputDirectory) -> Result<(i64, i64)> {
    let root = &directory.state_root;
    let path = get_claim_path(root, read_claims(root)?.len().saturating_sub(1));
    let metadata = path.metadata().context("inspect", &path)?;
    Ok((metadata.mtime(), metadata.mtime_nsec()))
}

pub(crate) fn get_claim_path(path: &Path, index: usize) -> PathBuf {
    let name = if index == 0 { "job".to_owned() } else { format!("job.{index}") };
    path.join(HIDDEN_DIRECTORY).join(name)
}

/// Returns the jobs that have claimed `path`, oldest first.
pub fn list_claiming_jobs(path: &Path) -> Result<Vec<JobId>> {
    Ok(read_claims(path)?.into_iter().map(|claim| claim.job_id).collect())
}

/// Returns the time that each claim of `path` stores, oldest first.
pub(crate) fn read_stored_claim_times(path: &Path) -> Result<Vec<Option<FileTime>>> {
    Ok(read_claims(path)?.into_iter().map(|claim| claim.time).collect())
}

fn read_claims(path: &Path) -> Result<Vec<Claim>> {
    let mut claims = Vec::new();
    loop {
        let claim_path = get_claim_path(path, claims.len());
        let content = read_text(&claim_path).tolerate(ErrorKind::NotFound);
        let Some(content) = content.context("read", &claim_path)? else { return Ok(claims) };
        let mut numbers = content.split_whitespace().map(|word| u64::from_str_radix(word, 16));
        let (Some(Ok(job_id)), Some(Ok(token))) = (numbers.next(), numbers.next()) else {
            return Err(report_damage(&claim_path, "expected a job identifier and a token"));
        };
        let mut read_number = || Some(numbers.next()?.ok()? as i64);
        claims.push(Claim { job_id: JobId(job_id), token, time: read_number().zip(read_number()) });
    }
}

fn check_last_claim(path: &Path, claim: Option<&Claim>, allow_continuation: bool) -> Result<()> {
    let Some(&Claim { job_id, .. }) = claim else { return Ok(()) };
    let directory = OutputDirectory::new(path, job_id);
    // Only the publication of the last claim is ever completed.
    let has_ended = find_metadata(&directory.get_finished_path())?.is_some()
        && !(allow_continuation && has_deferred_publication(&directory)?);
    match has_ended {
        false => Err(OutputError::UnfinishedJob { path: path.into(), job_id, allow_continuation }),
        true if allow_continuation => Ok(()),
        true => Err(OutputError::FinishedJob { path: path.into(), job_id }),
    }
}

/// Call it for a job that has ended. Its staging directory can be another user's, or be retired meanwhile.
fn has_deferred_publication(directory: &OutputDirectory) -> Result<bool> {
    match has_pending_plans(directory) {
        Err(error) if !error.is_outage() || is_absent(&directory.staging) => Ok(false),
        result => result.map(|is_pending| is_pending && !is_absent(&directory.staging)),
    }
}
