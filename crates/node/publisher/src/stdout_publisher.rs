//! Publishes stdout. Every node writes the same bytes at the same offsets, so it needs no lock.
//!
//! A fenced node of an incomplete earlier job may still write other bytes, so the next job first replaces
//! each log with a copy. `logs/rank-N.log` in the staging directory is a link to that copy.

use std::fs::{self, File, OpenOptions};
use std::io::{self, BufWriter, ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use respare_types::{Epoch, Rank};

use crate::attributes::copy_file;
use crate::claim::{list_claiming_jobs, read_complete_outcome};
use crate::directory::{
    OutputDirectory, find_metadata, generate_unique_name, get_log_name, read_number_marker,
    remove_file_if_present,
};
use crate::error::{IoContext, IoTolerance, OutputError, Result};
use crate::last_stdout::EpochStage;
use crate::log_replacement::{LOGS_DIRECTORY, replace_log};
use crate::merger::{StdoutChunk, StdoutPosition, StdoutUpdate};
use crate::nfs;
use crate::parallel::{SYNCS_PER_THREAD, process_slices};
pub use crate::plans::stdout::{get_prepared_stdout_path, prepare_stdout, remove_prepared_stdout};
use crate::publisher::reach_fault_point;
use crate::record::{Batch, OutputRecord, RankState};

/// Receives published stdout on a background thread. Once it returns, the update must reach its
/// reader even if this node dies, as it does through a pipe.
pub type StdoutSink = Arc<dyn Fn(StdoutUpdate) -> io::Result<()> + Send + Sync>;

/// The `RankState::log_start` without a shared file system, where each host has logs of its own length.
pub const HOST_LOG_START: u64 = u64::MAX;
const LOG_STARTS_DIRECTORY: &str = "log-starts";

pub const MAX_CHUNK_BYTES: usize = 256 << 10;
/// An update is sent once it has this size; one more chunk keeps it below 1 MiB.
const UPDATE_BYTES: usize = 512 << 10;
/// Bounds the serialized size of a chunk without its bytes.
const CHUNK_HEADER_BYTES: usize = 32;

static QUEUED_UPDATE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Exists for each update that waits for its sink, which can be longer than its output service runs.
pub struct QueuedUpdateGuard(());

impl Default for QueuedUpdateGuard {
    fn default() -> Self {
        QUEUED_UPDATE_COUNT.fetch_add(1, Ordering::SeqCst);
        Self(())
    }
}

impl Drop for QueuedUpdateGuard {
    fn drop(&mut self) {
        QUEUED_UPDATE_COUNT.fetch_sub(1, Ordering::SeqCst);
    }
}

/// Returns whether an exit of this process would discard stdout of a saved epoch.
pub fn has_queued_stdout() -> bool {
    QUEUED_UPDATE_COUNT.load(Ordering::SeqCst) > 0
}

pub fn get_log_path(directory: &OutputDirectory, rank: Rank) -> PathBuf {
    directory.get_logs_path().join(get_log_name(rank))
}

/// Returns the offset in the rank's log at which this job's text begins.
fn find_log_start(directory: &OutputDirectory, state: &RankState) -> Result<u64> {
    if state.log_start != HOST_LOG_START {
        return Ok(state.log_start);
    }
    // Each writer on this host reads the marker before its first write, and the first marker stays.
    let marker = directory.staging.join(LOG_STARTS_DIRECTORY).join(state.rank.to_string());
    loop {
        if let Some(offset) = read_number_marker(&marker)? {
            return Ok(offset);
        }
        let length = find_metadata(&get_log_path(directory, state.rank))?.map_or(0, |it| it.len());
        directory.create_staging_parents(&marker)?;
        let result = std::os::unix::fs::symlink(length.to_string(), &marker);
        result.tolerate(ErrorKind::AlreadyExists).context("create", &marker)?;
    }
}

/// Returns the path of the link to the copy that [`detach_logs`] makes.
pub(crate) fn get_own_log_path(directory: &OutputDirectory, rank: Rank) -> PathBuf {
    directory.staging.join(LOGS_DIRECTORY).join(get_log_name(rank))
}

/// Writes the stdout in `batches` to the logs. At the job's end, a silent rank gets an empty log.
pub fn write_logs(
    directory: &OutputDirectory,
    record: &OutputRecord,
    batches: &[Arc<Batch>],
) -> Result<()> {
    let write =
        |states: &[RankState]| write_rank_logs(directory, states, record.watermark, batches);
    process_slices(&record.ranks, SYNCS_PER_THREAD, write).map(drop)
}

/// Replaces the logs of the ranks in `record` with copies, if an earlier job's node may still write to them.
pub fn detach_logs(directory: &OutputDirectory, record: &OutputRecord) -> Result<()> {
    let root = &directory.state_root;
    let earlier_job =
        list_claiming_jobs(root)?.into_iter().take_while(|&job| job != directory.job_id).last();
    if earlier_job.is_none_or(|job| read_complete_outcome(root, job).is_some()) {
        return Ok(());
    }
    let detach =
        |states: &[RankState]| states.iter().try_for_each(|state| detach_log(directory, state));
    process_slices(&record.ranks, SYNCS_PER_THREAD, detach).map(drop)
}

/// Any node of the job may call it at any time, since the first copy stays.
fn detach_log(directory: &OutputDirectory, state: &RankState) -> Result<()> {
    let path = get_log_path(directory, state.rank);
    let own_log = get_own_log_path(directory, state.rank);
    let temporary = own_log.with_file_name(generate_unique_name("log"));
    directory.create_staging_parents(&own_log)?;
    if find_metadata(&own_log)?.is_none() {
        let has_log = find_metadata(&path)?.is_some_and(|metadata| metadata.is_file());
        let log_start = find_log_start(directory, state)?;
        let create = || {
            let copy =
                if has_log { copy_file(&path, &temporary) } else { File::create(&temporary) }?;
            copy.set_len(log_start).and_then(|()| copy.sync_all())?;
            fs::hard_link(&temporary, &own_log).tolerate(ErrorKind::AlreadyExists)
        };
        create().context("copy", &path)?;
        remove_file_if_present(&temporary)?;
    }
    if nfs::is_on_nfs(&own_log) {
        return replace_log(directory, &own_log, &path);
    }
    nfs::use_current_entry(&own_log, || fs::hard_link(&own_log, &temporary))
        .context("link", &own_log)?;
    // A rename between two links to one file does nothing.
    fs::rename(&temporary, &path).context("move a file to", &path)?;
    remove_file_if_present(&temporary)
}

fn write_rank_logs(
    directory: &OutputDirectory,
    states: &[RankState],
    watermark: StdoutPosition,
    batches: &[Arc<Batch>],
) -> Result<()> {
    for state in states {
        let mut chunks = batches.iter().flat_map(|batch| get_chunks(batch, state.rank)).peekable();
        let start_offset = chunks.peek().map(|chunk| chunk.offset);
        if start_offset.is_none() && watermark != StdoutPosition::End {
            continue;
        }
        let path = get_log_path(directory, state.rank);
        reach_fault_point()?;
        let file = open_log(directory, &path).context("open", &path)?;
        let Some(start_offset) = start_offset else { continue };
        let start_offset = find_log_start(directory, state)? + start_offset;
        let mut writer = BufWriter::with_capacity(MAX_CHUNK_BYTES, file);
        writer.seek(SeekFrom::Start(start_offset)).context("write", &path)?;
        for chunk in chunks {
            reach_fault_point()?;
            writer.write_all(&chunk.bytes).context("write", &path)?;
        }
        writer.flush().and_then(|()| writer.get_ref().sync_data()).context("write", &path)?;
    }
    Ok(())
}

pub fn get_chunks(batch: &Batch, rank: Rank) -> &[StdoutChunk] {
    let start = batch.chunks.partition_point(|chunk| chunk.rank < rank);
    let end = batch.chunks.partition_point(|chunk| chunk.rank <= rank);
    &batch.chunks[start..end]
}

/// Fails after the job's end, and creates the log only by way of the staging directory.
fn open_log(directory: &OutputDirectory, path: &Path) -> io::Result<File> {
    let open = || {
        nfs::refresh_entry(path)?;
        let file = OpenOptions::new().write(true).custom_flags(libc::O_NOFOLLOW).open(path)?;
        // A client writes whole cached pages, which may lack what another node has written.
        nfs::drop_cached_data(&file).map(|()| file)
    };
    nfs::refresh_entry(&directory.staging)?;
    if let Some(file) = open().tolerate(ErrorKind::NotFound)? {
        return fs::metadata(&directory.staging).map(|_| file);
    }
    let temporary = directory.staging.join(generate_unique_name("log"));
    File::create(&temporary)?;
    fs::hard_link(&temporary, path).tolerate(ErrorKind::AlreadyExists)?;
    fs::remove_file(&temporary).tolerate(ErrorKind::NotFound)?;
    open()
}

/// Returns the update that announces the watermark of `record`, which `epoch` is about to save.
pub fn create_sealed_update(
    worker_index: u32,
    epoch: Epoch,
    record: &OutputRecord,
) -> StdoutUpdate {
    StdoutUpdate {
        stage: EpochStage::Sealed(epoch),
        worker_index,
        preceding_bytes: count_stdout_bytes(record),
        chunks: Vec::new(),
        watermark: record.watermark,
    }
}

/// Counts all bytes that the ranks of `record` have printed in this job.
pub(crate) fn count_stdout_bytes(record: &OutputRecord) -> u64 {
    record.ranks.iter().map(|state| state.stdout_length).sum()
}

pub fn send_to_sink(
    sink: &StdoutSink,
    worker_index: u32,
    epoch: Epoch,
    record: &OutputRecord,
    batches: &[Arc<Batch>],
) -> Result<()> {
    let send = |preceding_bytes, chunks, watermark| {
        reach_fault_point()?;
        let stage = EpochStage::Saved(epoch);
        sink(StdoutUpdate { stage, worker_index, preceding_bytes, chunks, watermark })
            .map_err(|error| OutputError::Other(format!("cannot forward stdout: {error}")))
    };
    let total_bytes = count_stdout_bytes(record);
    let mut preceding_bytes = batches.first().map_or(total_bytes, |batch| batch.preceding_bytes);
    let (mut chunks, mut byte_count) = (Vec::new(), 0);
    for chunk in batches.iter().flat_map(|batch| &batch.chunks) {
        if byte_count + chunks.len() * CHUNK_HEADER_BYTES >= UPDATE_BYTES {
            send(preceding_bytes, std::mem::take(&mut chunks), StdoutPosition::Initialization)?;
            preceding_bytes += std::mem::take(&mut byte_count) as u64;
        }
        byte_count += chunk.bytes.len();
        chunks.push(chunk.clone());
    }
    send(preceding_bytes, chunks, record.watermark)
}
