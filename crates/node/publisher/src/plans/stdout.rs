//! Stores the stdout of an epoch before it is saved, so that any process that ends the job can complete the
//! logs, and the launcher its stdout.
//!
//! `plans/stdout-EPOCH-WORKER` has the stdout that the worker had not forwarded at a seal. EPOCH is the last
//! one with plans in that record, whose publication proves that the stdout is saved. Without plans it is the
//! sealed epoch, and the proof is the marker `plans/saved-EPOCH`. Such a file ends with its generation, so that
//! `unconfirmed` can create that marker.

use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use respare_types::{Epoch, Generation};

use super::{FORMAT_PREFIX, PLANS_DIRECTORY, parse_plan_name, write_synced_file};
use crate::attributes::open_for_reading;
use crate::directory::{
    OWNER_PERMISSIONS, OutputDirectory, find_metadata, is_absent, is_present, list_directory,
    remove_file_if_present, remove_tree_if_present, report_damage,
};
use crate::error::{IoContext, IoTolerance, Result};
use crate::last_stdout::EpochStage;
use crate::log_replacement::complete_log_replacements;
use crate::merger::{StdoutChunk, StdoutPosition, StdoutUpdate};
use crate::nfs;
use crate::publisher::{has_pending_plans, retry_transient};
use crate::publishing_lock::PublishingLock;
use crate::record::{Batch, OutputRecord, RankState, encode};
use crate::stdout_publisher::{
    count_stdout_bytes, detach_logs, get_chunks, get_log_path, get_own_log_path, write_logs,
};

const NAME_PREFIX: &str = "stdout-";

/// Returns the path for the stdout in `record`, the worker's record of `epoch`, if it has any.
pub fn get_prepared_stdout_path(
    directory: &OutputDirectory,
    worker_index: u32,
    epoch: Epoch,
    record: &OutputRecord,
) -> Option<PathBuf> {
    record.batches.iter().find(|batch| !batch.chunks.is_empty())?;
    let last_change = record.batches.iter().rfind(|batch| batch.plan_count > 0);
    let epoch = last_change.map_or(epoch, |batch| batch.epoch);
    let name = format!("{NAME_PREFIX}{epoch}-{worker_index}");
    Some(directory.staging.join(PLANS_DIRECTORY).join(name))
}

fn get_saved_marker_path(directory: &OutputDirectory, epoch: Epoch) -> PathBuf {
    directory.staging.join(PLANS_DIRECTORY).join(format!("saved-{epoch}"))
}

/// Returns the directory of the files whose text is in the logs, and may not have reached the launcher.
fn get_unprinted_path(directory: &OutputDirectory) -> PathBuf {
    directory.get_hidden_path(format!("unprinted-{}", directory.job_id))
}

/// Writes the stdout of `batches`, which an epoch is about to save, so that it outlives this worker.
pub fn prepare_stdout(
    directory: &OutputDirectory,
    path: &Path,
    generation: Generation,
    ranks: &[RankState],
    batches: &[Arc<Batch>],
) -> Result<()> {
    let generation = batches.iter().all(|batch| batch.plan_count == 0).then_some(generation);
    let chunk_lists = Vec::from_iter(batches.iter().map(|batch| &batch.chunks));
    let bytes = encode(&(ranks, chunk_lists, generation));
    retry_transient(|| write_synced_file(directory, path, &bytes))
}

/// Whatever remains goes at the job's end.
pub fn remove_prepared_stdout(directory: &OutputDirectory, path: PathBuf) {
    nfs::run_removal(&directory.staging, move || remove_file_if_present(&path))
        .unwrap_or_else(|error| tracing::debug!("{error}"));
}

/// Records that `epoch` is saved, if one of `paths` has its stdout. Call it once its plans are committed.
pub fn commit_stdout(directory: &OutputDirectory, epoch: Epoch, paths: &[PathBuf]) -> Result<()> {
    if paths.iter().any(|path| parse_name(path).is_some_and(|(other, _)| other == epoch)) {
        let marker = get_saved_marker_path(directory, epoch);
        File::create(&marker).tolerate(ErrorKind::NotFound).context("create", &marker)?;
    }
    Ok(())
}

/// Returns the epoch and the generation of `path` if it has stdout that needs no plan, and that a log lacks.
pub(super) fn find_unlogged_stdout(
    directory: &OutputDirectory,
    path: &Path,
) -> Result<Option<(Epoch, Generation)>> {
    let Some((epoch, _)) = parse_name(path) else { return Ok(None) };
    let Some((record, Some(generation))) = read_record(path)? else { return Ok(None) };
    for state in record.ranks.iter().filter(|state| state.stdout_length > 0) {
        let log = find_metadata(&get_log_path(directory, state.rank))?;
        if log.map_or(0, |log| log.len()) < state.log_start + state.stdout_length {
            return Ok(Some((epoch, generation)));
        }
    }
    Ok(None)
}

/// Returns whether the files with `epoch` in their names have saved stdout, whose files are published.
fn is_stdout_due(directory: &OutputDirectory, epoch: Epoch) -> Result<bool> {
    // The file of an earlier epoch is outdated, or that of a generation that was rolled back.
    Ok(PublishingLock::peek_progress(directory)? == epoch
        || is_present(&get_saved_marker_path(directory, epoch)) && !has_pending_plans(directory)?)
}

/// Writes the stdout of the last saved epoch to the logs, unless its workers have. It only warns about a
/// log that it cannot write, which must not block later jobs.
pub fn complete_logs(directory: &OutputDirectory) -> Result<()> {
    retry_transient(|| complete_log_replacements(directory))?;
    for path in list_directory(&directory.staging.join(PLANS_DIRECTORY))? {
        if let Some((epoch, _)) = parse_name(&path)
            && is_stdout_due(directory, epoch)?
            && let Err(error) = retry_transient(|| publish_prepared_stdout(directory, &path))
            && !is_absent(&directory.staging)
        {
            tracing::warn!("cannot complete the stdout logs of epoch {epoch}: {error}");
        }
    }
    Ok(())
}

/// Passes what [`complete_logs`] has published to `print_update`, and removes it.
pub fn take_unprinted_stdout(
    directory: &OutputDirectory,
    mut print_update: impl FnMut(StdoutUpdate),
) -> Result<()> {
    let parent = get_unprinted_path(directory);
    for path in list_directory(&parent)? {
        let Some(((epoch, worker_index), (record, _))) = parse_name(&path).zip(read_record(&path)?)
        else {
            continue;
        };
        let chunks = Vec::from_iter(record.batches.iter().flat_map(|batch| batch.chunks.clone()));
        let chunk_bytes: u64 = chunks.iter().map(|chunk| chunk.bytes.len() as u64).sum();
        print_update(StdoutUpdate {
            stage: EpochStage::Saved(epoch),
            worker_index,
            preceding_bytes: count_stdout_bytes(&record) - chunk_bytes,
            chunks,
            watermark: StdoutPosition::Initialization,
        });
    }
    remove_tree_if_present(&parent)
}

/// Writes the stdout in `path` to the logs that the user has not changed, and leaves it to the launcher.
fn publish_prepared_stdout(directory: &OutputDirectory, path: &Path) -> Result<()> {
    let Some((mut record, _)) = read_record(path)? else { return Ok(()) };
    let mut shared_logs = OutputRecord::default();
    for state in std::mem::take(&mut record.ranks) {
        let log_path = get_log_path(directory, state.rank);
        if is_log_unchanged(&log_path, &state, &record.batches).context("read", &log_path)? {
            if may_detach_log(directory, &state).context("read", &log_path)? {
                shared_logs.ranks.push(state.clone());
            }
            record.ranks.push(state);
        }
    }
    detach_logs(directory, &shared_logs)?;
    write_logs(directory, &record, &record.batches)?;
    let parent = get_unprinted_path(directory);
    // The launcher may have removed the job directory.
    let result = fs::DirBuilder::new().mode(OWNER_PERMISSIONS).create(&parent);
    let result = result
        .tolerate(ErrorKind::AlreadyExists)
        .and_then(|_| fs::rename(path, parent.join(path.file_name().unwrap_or_default())));
    result.tolerate(ErrorKind::NotFound).map(drop).context("move", path)
}

/// Returns false if the job has a copy of the rank's log, and has written to it or the log differs from it.
/// The log is then either that copy, or a file of the user, which the copy must not replace.
fn may_detach_log(directory: &OutputDirectory, state: &RankState) -> io::Result<bool> {
    let open_file = |path: PathBuf| open_for_reading(&path).tolerate(ErrorKind::NotFound);
    let Some(copy) = open_file(get_own_log_path(directory, state.rank))? else { return Ok(true) };
    let Some(log) = open_file(get_log_path(directory, state.rank))? else { return Ok(true) };
    if copy.metadata()?.len() != state.log_start {
        return Ok(false);
    }
    for (expected, actual) in BufReader::new(copy).bytes().zip(BufReader::new(log).bytes()) {
        if expected? != actual? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns whether a write of the rank's chunks in `batches` to `log_path` would neither leave a hole
/// nor overwrite other text. Returns false if the rank has no chunks.
fn is_log_unchanged(
    log_path: &Path,
    state: &RankState,
    batches: &[Arc<Batch>],
) -> io::Result<bool> {
    let mut chunks = batches.iter().flat_map(|batch| get_chunks(batch, state.rank)).peekable();
    let Some(first_chunk) = chunks.peek() else { return Ok(false) };
    let start_offset = state.log_start + first_chunk.offset;
    let Some(mut file) = open_for_reading(log_path).tolerate(ErrorKind::NotFound)? else {
        return Ok(start_offset == 0 && log_path.parent().is_some_and(Path::is_dir));
    };
    if file.metadata()?.len() < start_offset {
        return Ok(false);
    }
    file.seek(SeekFrom::Start(start_offset))?;
    let expected_bytes = chunks.flat_map(|chunk| &chunk.bytes);
    for (expected, actual) in expected_bytes.zip(BufReader::new(file).bytes()) {
        // A host that crashes before its sync can leave NUL bytes.
        if ![*expected, 0].contains(&actual?) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn parse_name(path: &Path) -> Option<(Epoch, u32)> {
    parse_plan_name(path.file_name()?.to_str()?.strip_prefix(NAME_PREFIX)?)
}

/// Returns `None` if the worker has removed `path`. Earlier releases omit the generation.
fn read_record(path: &Path) -> Result<Option<(OutputRecord, Option<Generation>)>> {
    let mut bytes = Vec::new();
    let result = open_for_reading(path).and_then(|mut file| file.read_to_end(&mut bytes));
    if result.tolerate(ErrorKind::NotFound).context("read", path)?.is_none() {
        return Ok(None);
    }
    let report = |error| report_damage(path, format!("expected stdout: {error}"));
    let ((ranks, chunk_lists), rest): ((_, Vec<Vec<StdoutChunk>>), _) =
        postcard::take_from_bytes(bytes.strip_prefix(FORMAT_PREFIX).unwrap_or_default())
            .map_err(report)?;
    let generation =
        if rest.is_empty() { None } else { postcard::from_bytes(rest).map_err(report)? };
    let batches =
        chunk_lists.into_iter().map(|chunks| Arc::new(Batch { chunks, ..Batch::default() }));
    let record = OutputRecord { ranks, batches: batches.collect(), ..OutputRecord::default() };
    Ok(Some((record, generation)))
}
