//! Tells the job's appends to an unstaged file from those of other processes.
//!
//! Before a process of the job writes through a descriptor with `O_APPEND`, the preloaded library copies the
//! bytes to a log, which it finds through a link in `$TMPDIR`. A file has a directory of logs, each named
//! `EPOCH-ID` after the cut that its writes follow. A log starts with [`MAGIC`] and the file's length at that
//! cut. Each record is a [`RecordHeader`] and its bytes. A write without `O_APPEND` has a record too, if the
//! job has not created the file.
//!
//! Once a process has opened such a file, the kernel traps its inline writes, which are recorded too. The
//! loader and an early constructor still write unseen, so the logs count only with evidence that none has:
//!
//! - Each process that has opened the file has recorded a write, or has closed all its descriptors of it.
//! - An append moves the offset of its descriptor, which another process's does not. So each recorded offset
//!   follows a recorded write, or is the result of a recorded seek.
//!
//! A log that was emptied, as after a change of another kind, proves nothing either.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs::{self, File};
use std::hash::Hasher;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use bytemuck::{Pod, Zeroable};
use respare_output_client::protocol::PathCall;
use respare_publisher::error::IoTolerance;
use respare_publisher::nfs;
use respare_types::Epoch;

const MAGIC: u64 = u64::from_ne_bytes(*b"appends\n");
/// SIGKILL can end a write at a multiple of this file offset.
const PAGE_BYTES: u64 = 4096;

/// The values of `RecordKind` in `respare-staging-preload`.
const OPEN_RECORD: u32 = 0;
/// A descriptor that is open at a cut, and may have been written without a record.
const HELD_RECORD: u32 = 1;
const DUPLICATE_RECORD: u32 = 2;
const CLOSE_RECORD: u32 = 3;
const SEEK_RECORD: u32 = 4;
const APPEND_RECORD: u32 = 5;
const OVERWRITE_RECORD: u32 = 6;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct RecordHeader {
    process_id: u32,
    kind: u32,
    /// The file's length before an append, or the offset of another write.
    position: u64,
    /// That of a write-only descriptor with `O_APPEND`, or else 0.
    descriptor_offset: u64,
    byte_count: u64,
}

/// A process whose writes a log may lack.
#[derive(Clone, Copy)]
pub enum Opener {
    New(u32),
    Holder(u32),
}

pub fn is_append_open(call: &PathCall) -> bool {
    matches!(call, PathCall::Open { flags, .. }
        if *flags as i32 & (libc::O_APPEND | libc::O_TRUNC) == libc::O_APPEND)
}

/// Fortran opens even its inputs in this way.
pub fn may_open_input(call: &PathCall) -> bool {
    matches!(call, PathCall::Open { flags, .. }
        if *flags as i32 & (libc::O_ACCMODE | libc::O_APPEND | libc::O_TRUNC) == libc::O_RDWR)
}

/// Returns whether the logs at `log_paths` exist and prove that the job has written nothing.
pub fn are_logs_unused(log_paths: &[PathBuf]) -> bool {
    !log_paths.is_empty()
        && read_logs(log_paths).as_deref().and_then(parse_records).is_some_and(|it| it.is_empty())
}

struct CurrentLog {
    path: PathBuf,
    /// What the earlier logs of the file have recorded.
    earlier: LogSummary,
}

#[derive(Clone, Copy, Default)]
pub struct LogSummary {
    pub has_write: bool,
    pub last_seek_offset: u64,
}

/// Creates the logs of one launch of a rank.
#[derive(Default)]
pub struct AppendLogs {
    socket_name: String,
    client_id: u32,
    logs: HashMap<PathBuf, CurrentLog>,
    /// The logs that only a rollback needs, with their epochs.
    rollback_logs: BTreeSet<(Epoch, PathBuf)>,
}

/// Where a log is created, and what its header holds.
pub struct LogStart<'a> {
    pub directory: &'a Path,
    /// Whether `respare verify` reads the log after the run.
    pub is_read_by_verify: bool,
    /// `None` if no undo can use the log, or without a usable `$TMPDIR`. The log then stays empty.
    pub link_directory: Option<&'a Path>,
    pub epoch: Epoch,
    pub file_length: u64,
}

impl AppendLogs {
    pub fn new(socket_name: &str, client_id: u32) -> Self {
        Self { socket_name: socket_name.into(), client_id, ..Self::default() }
    }

    /// Returns what all logs of `path` have recorded.
    pub fn summarize_logs(&self, path: &Path) -> LogSummary {
        let Some(log) = self.logs.get(path) else { return LogSummary::default() };
        let mut summary = log.earlier;
        if !summary.has_write {
            let bytes = fs::read(&log.path).unwrap_or_default();
            for (header, _) in split_records(&bytes).unwrap_or_default() {
                summary.has_write |= header.byte_count > 0;
                if header.kind == SEEK_RECORD {
                    summary.last_seek_offset = header.descriptor_offset;
                }
            }
        }
        summary
    }

    pub fn forget_path(&mut self, path: &Path, link_directory: &Path) {
        if self.logs.remove(path).is_some() {
            let _ = fs::remove_file(link_directory.join(self.format_link_name(path)));
        }
    }

    /// Removes the logs of the epochs before `published_epoch`, to which no rollback goes.
    pub fn remove_expired_logs(&mut self, published_epoch: Epoch) {
        let current_logs = self.rollback_logs.split_off(&(published_epoch, PathBuf::new()));
        for (_, log) in std::mem::replace(&mut self.rollback_logs, current_logs) {
            let _ = fs::remove_file(log);
        }
    }

    fn format_link_name(&self, path: &Path) -> String {
        let mut hasher = fnv::FnvHasher::default();
        hasher.write(self.socket_name.as_bytes());
        hasher.write(path.as_os_str().as_bytes());
        format!("{}-{:016x}", self.client_id, hasher.finish())
    }

    /// Makes the log at `start` the current one of `path`, and records `opener`.
    pub fn select_log(
        &mut self,
        path: &Path,
        start: &LogStart<'_>,
        opener: Option<Opener>,
    ) -> io::Result<()> {
        let link_name = self.format_link_name(path);
        let log_path = start.directory.join(format!("{}-{link_name}", start.epoch.0));
        if !self.logs.contains_key(path) || !log_path.exists() {
            let earlier = self.summarize_logs(path);
            fs::create_dir_all(start.directory)?;
            let file = File::create(&log_path)?;
            if !start.is_read_by_verify {
                self.rollback_logs.insert((start.epoch, log_path.clone()));
            }
            let Some(link) = start.link_directory.map(|it| it.join(link_name)) else {
                return Ok(());
            };
            fs::remove_file(&link).tolerate(ErrorKind::NotFound)?;
            symlink(&log_path, link)?;
            nfs::write_and_close(
                file.try_clone()?,
                bytemuck::cast_slice(&[MAGIC, start.file_length]),
            )?;
            let log = CurrentLog { path: log_path.clone(), earlier };
            self.logs.insert(path.into(), log);
        }
        // If the log at `log_path` has stayed empty, `logs` has that of an earlier epoch, which can have expired.
        let log = self.logs.get_mut(path).filter(|log| log.path == log_path);
        if let Some((log, opener)) = log.zip(opener) {
            let (kind, process_id) = match opener {
                Opener::New(process_id) => (OPEN_RECORD, process_id),
                Opener::Holder(process_id) => (HELD_RECORD, process_id),
            };
            let header = RecordHeader { process_id, kind, ..RecordHeader::zeroed() };
            nfs::write_and_close(
                File::options().append(true).open(&log.path)?,
                bytemuck::bytes_of(&header),
            )?;
        }
        Ok(())
    }
}

/// Makes the processes that use `log` skip their writes.
pub fn fence_log(log: &Path) -> io::Result<()> {
    fs::set_permissions(log, fs::Permissions::from_mode(libc::S_ISVTX | 0o600))
}

/// Lists the unfenced logs in `directory` whose epoch `is_selected`.
pub fn list_logs(
    directory: &Path,
    is_selected: impl Fn(Epoch) -> bool,
) -> io::Result<Vec<PathBuf>> {
    let mut logs = Vec::new();
    for entry in fs::read_dir(directory).tolerate(ErrorKind::NotFound)?.into_iter().flatten() {
        let entry = entry?;
        if entry.metadata().is_ok_and(|log| log.mode() & libc::S_ISVTX != 0) {
            continue;
        }
        let epoch =
            entry.file_name().to_str().and_then(|name| name.split_once('-')?.0.parse().ok());
        logs.extend(epoch.map(Epoch).filter(|&it| is_selected(it)).map(|it| (it, entry.path())));
    }
    logs.sort_unstable();
    Ok(logs.into_iter().map(|(_, path)| path).collect())
}

pub fn remove_logs(directory: &Path, is_selected: impl Fn(Epoch) -> bool) -> io::Result<()> {
    let remove_log = |log| fs::remove_file(log).tolerate(ErrorKind::NotFound).map(drop);
    list_logs(directory, is_selected)?.into_iter().try_for_each(remove_log)
}

/// Empties the logs in `directory` whose epoch `is_selected`, which also ends their recording.
pub fn invalidate_logs(directory: &Path, is_selected: impl Fn(Epoch) -> bool) -> io::Result<()> {
    let mut options = File::options();
    options.write(true).truncate(true);
    let truncate_log = |log| options.open(log).tolerate(ErrorKind::NotFound).map(drop);
    list_logs(directory, is_selected)?.into_iter().try_for_each(truncate_log)
}

struct Record<'a> {
    file_length: u64,
    bytes: &'a [u8],
    /// Whether its process has no later record, and so may have been killed before or in the write.
    is_last: bool,
}

fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    Some(u64::from_ne_bytes(bytes.split_off(..8)?.try_into().ok()?))
}

fn take_header(bytes: &mut &[u8]) -> Option<u64> {
    take_number(bytes).filter(|&magic| magic == MAGIC).and_then(|_| take_number(bytes))
}

/// A write without `O_APPEND`.
pub struct Overwrite<'a> {
    pub offset: u64,
    pub bytes: &'a [u8],
}

/// The writes that some logs have recorded.
pub struct Writes<'a> {
    appends: Vec<Record<'a>>,
    pub overwrites: Vec<Overwrite<'a>>,
    /// The offsets at which an append of the job has ended, with or without a record.
    end_offsets: Vec<u64>,
}

impl Writes<'_> {
    pub fn is_empty(&self) -> bool {
        self.appends.is_empty() && self.overwrites.is_empty() && self.end_offsets.is_empty()
    }

    /// Returns `tail`, a file's content from the offset `start` on, without the appends. With
    /// `requires_all`, it must also contain the last append of each process.
    pub fn subtract_appends(
        mut self,
        tail: &[u8],
        start: u64,
        requires_all: bool,
    ) -> Option<Vec<u8>> {
        self.appends.iter_mut().for_each(|record| record.is_last &= !requires_all);
        subtract_records(tail, start, self.appends, &self.end_offsets)
    }
}

pub fn read_logs(log_paths: &[PathBuf]) -> Option<Vec<Vec<u8>>> {
    log_paths.iter().map(|path| fs::read(path).ok()).collect()
}

fn split_records(mut log: &[u8]) -> Option<Vec<(RecordHeader, &[u8])>> {
    take_header(&mut log)?;
    let mut records = Vec::new();
    while !log.is_empty() {
        let header: RecordHeader =
            bytemuck::pod_read_unaligned(log.split_off(..size_of::<RecordHeader>())?);
        records.push((header, log.split_off(..usize::try_from(header.byte_count).ok()?)?));
    }
    Some(records)
}

/// What the logs tell about one process.
#[derive(Default)]
struct ProcessRecords {
    is_opener: bool,
    is_holder: bool,
    descriptor_count: u64,
    has_closed_all: bool,
    has_write: bool,
    last_append_index: Option<usize>,
}

/// Returns the records of writes, or `None` if `logs` may lack some.
pub fn parse_records(logs: &[Vec<u8>]) -> Option<Writes<'_>> {
    let mut writes =
        Writes { appends: Vec::new(), overwrites: Vec::new(), end_offsets: Vec::new() };
    let mut processes = HashMap::<u32, ProcessRecords>::new();
    let mut seek_offsets = HashSet::new();
    let start = logs.iter().map(|log| take_header(&mut &log[..])).min().unwrap_or(Some(0))?;
    for log in logs {
        for (header, bytes) in split_records(log)? {
            let process = processes.entry(header.process_id).or_default();
            process.has_write |= !bytes.is_empty();
            match header.kind {
                OPEN_RECORD | DUPLICATE_RECORD => {
                    process.is_opener |= header.kind == OPEN_RECORD;
                    process.descriptor_count += 1;
                }
                HELD_RECORD => process.is_holder = true,
                CLOSE_RECORD => {
                    process.has_closed_all |= process.descriptor_count == 1;
                    process.descriptor_count = process.descriptor_count.saturating_sub(1);
                }
                SEEK_RECORD => _ = seek_offsets.insert(header.descriptor_offset),
                APPEND_RECORD | OVERWRITE_RECORD if bytes.is_empty() => {}
                APPEND_RECORD => {
                    process.last_append_index = Some(writes.appends.len());
                    writes.appends.push(Record {
                        file_length: header.position,
                        bytes,
                        is_last: false,
                    });
                }
                OVERWRITE_RECORD => {
                    writes.overwrites.push(Overwrite { offset: header.position, bytes })
                }
                _ => return None,
            }
            let offset = header.descriptor_offset;
            if offset > start && !seek_offsets.contains(&offset) {
                writes.end_offsets.push(offset);
            }
        }
    }
    for process in processes.into_values() {
        if !process.has_write && (process.is_holder || process.is_opener && !process.has_closed_all)
        {
            return None;
        }
        process.last_append_index.inspect(|&index| writes.appends[index].is_last = true);
    }
    Some(writes)
}

/// Returns `tail`, a file's content from the offset `start` on, without the bytes of `records`. These must
/// precede each of `end_offsets`.
fn subtract_records(
    tail: &[u8],
    start: u64,
    mut records: Vec<Record<'_>>,
    end_offsets: &[u64],
) -> Option<Vec<u8>> {
    // The start and the end of the bytes of each record.
    let mut ranges = BTreeMap::<usize, usize>::new();
    let is_free = |ranges: &BTreeMap<usize, usize>, index: usize, length: usize| {
        ranges.range(..index + length).next_back().is_none_or(|(_, &end)| end <= index)
    };
    // A short record could match a part of a longer one that another process has written first.
    records.sort_by_key(|record| (std::cmp::Reverse(record.bytes.len()), record.file_length));
    let mut missing_records = Vec::new();
    for record in records {
        let (first, length) = (record.file_length.checked_sub(start)? as usize, record.bytes.len());
        let mut windows = (first..).zip(tail.get(first..)?.windows(length));
        match windows.find(|&(index, it)| it == record.bytes && is_free(&ranges, index, length)) {
            Some((index, _)) => drop(ranges.insert(index, index + length)),
            None if record.is_last => missing_records.push((first, record.bytes)),
            None => return None,
        }
    }
    for (first, bytes) in missing_records {
        let is_partial_write = |index: usize| {
            let length = (PAGE_BYTES - (start + index as u64) % PAGE_BYTES) as usize;
            bytes.get(..length).is_some_and(|part| tail[index..].starts_with(part))
                && is_free(&ranges, index, length)
        };
        if (first..tail.len()).any(is_partial_write) {
            return None;
        }
    }
    let mut last_indices = end_offsets.iter().filter_map(|offset| offset.checked_sub(start + 1));
    if last_indices.any(|index| index < tail.len() as u64 && is_free(&ranges, index as usize, 1)) {
        return None;
    }
    let gap_starts = [0].into_iter().chain(ranges.values().copied());
    let gaps = gap_starts.zip(ranges.keys().copied().chain([tail.len()]));
    Some(gaps.flat_map(|(start, end)| &tail[start..end]).copied().collect())
}

/// What a file holds without the appends of some logs: its first `start` bytes, and then `bytes`.
pub struct ForeignAppends {
    pub start: u64,
    pub bytes: Vec<u8>,
}

impl ForeignAppends {
    /// Returns `None` unless the logs at `log_paths` prove that another process has appended to `file`
    /// after `start`, which defaults to the length at their first cut. It leaves `file` at its end.
    pub fn find(mut file: &File, log_paths: &[PathBuf], start: Option<u64>) -> Option<Self> {
        let start = start.or_else(|| {
            read_logs(log_paths)?.iter().map(|log| take_header(&mut &log[..])).min()?
        })?;
        // A record precedes its write, so this order also suits a process that still runs.
        let mut tail = Vec::new();
        file.seek(SeekFrom::Start(start)).and_then(|_| file.read_to_end(&mut tail)).ok()?;
        let logs = read_logs(log_paths)?;
        let writes = parse_records(&logs).filter(|writes| writes.overwrites.is_empty())?;
        let bytes = writes.subtract_appends(&tail, start, false)?;
        (!bytes.is_empty()).then_some(Self { start, bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_record(file_length: u64, bytes: &[u8], is_last: bool) -> Record<'_> {
        Record { file_length, bytes, is_last }
    }

    #[test]
    fn foreign_bytes_remain_wherever_they_precede_a_write() {
        let records = vec![create_record(9, b"own\n", false), create_record(13, b"own\n", true)];
        assert_eq!(
            subtract_records(b"own\nother\nown\nend", 9, records, &[13]).unwrap(),
            b"other\nend"
        );
    }

    #[test]
    fn only_the_last_write_of_a_process_may_be_missing() {
        let subtract =
            |is_last| subtract_records(b"other", 0, vec![create_record(0, b"a", is_last)], &[]);
        assert_eq!([subtract(true), subtract(false)], [Some(b"other".into()), None]);
    }

    #[test]
    fn partial_write_is_not_foreign() {
        let records = vec![create_record(PAGE_BYTES - 2, b"own\n", true)];
        assert_eq!(subtract_records(b"ow", PAGE_BYTES - 2, records, &[]), None);
    }

    /// Returns the foreign bytes of the file "own\nother\n", given the kinds and descriptor offsets of its records.
    fn find_foreign_bytes(records: &[(u32, u64)]) -> Option<String> {
        let mut log = bytemuck::cast_slice(&[MAGIC, 0]).to_vec();
        for &(kind, descriptor_offset) in records {
            let bytes: &[u8] = if kind == APPEND_RECORD { b"own\n" } else { b"" };
            let byte_count = bytes.len() as u64;
            let header =
                RecordHeader { kind, descriptor_offset, byte_count, ..RecordHeader::zeroed() };
            log.extend([bytemuck::bytes_of(&header), bytes].concat());
        }
        String::from_utf8(parse_records(&[log])?.subtract_appends(b"own\nother\n", 0, false)?).ok()
    }

    #[test]
    fn opener_needs_a_recorded_write_or_close() {
        let (open, close) = ((OPEN_RECORD, 0), (CLOSE_RECORD, 0));
        assert_eq!(find_foreign_bytes(&[]).unwrap(), "own\nother\n");
        assert_eq!(find_foreign_bytes(&[open, close]).unwrap(), "own\nother\n");
        assert_eq!(find_foreign_bytes(&[open, (APPEND_RECORD, 0)]).unwrap(), "other\n");
        assert_eq!(find_foreign_bytes(&[open]), None);
        assert_eq!(find_foreign_bytes(&[open, (DUPLICATE_RECORD, 0), close]), None);
        assert_eq!(find_foreign_bytes(&[open, close, (HELD_RECORD, 0)]), None);
    }

    #[test]
    fn offset_reveals_an_append_without_a_record() {
        let (append, seek, close) = ((APPEND_RECORD, 0), (SEEK_RECORD, 10), (CLOSE_RECORD, 10));
        assert_eq!(find_foreign_bytes(&[append, (CLOSE_RECORD, 4)]).unwrap(), "other\n");
        assert_eq!(find_foreign_bytes(&[append, seek, close]).unwrap(), "other\n");
        assert_eq!(find_foreign_bytes(&[append, close]), None);
        assert_eq!(find_foreign_bytes(&[append, close, seek]), None);
    }
}
