//! Answers the coordinator's probes: how much the next seal would copy, and how fast the file system is.
//!
//! It works only when asked, and a sample makes no request to the file server.

use std::collections::HashMap;
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Instant;

use respare_output_client::open_files::{is_working_copy, list_descriptors};
use respare_publisher::directory::{OutputDirectory, generate_unique_name};
use respare_publisher::file_layout::create_file_like;
use respare_publisher::record::BLOCK_BYTES;
use respare_types::Generation;
use respare_types::writes::{ProbeId, WriteCounts, WriteProbe, WriteSample};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::client::Client;
use crate::server::Command;
use crate::service::{CommandSender, OutputEvent};
use crate::timeline::Clients;
use crate::write_log::{ChangedBlocks, LogCursor};

/// The writes to one working copy since the last seal.
#[derive(Default)]
struct FileWrites {
    /// The length at the last sample before that seal; 0 if that has not found the file.
    sealed_length: u64,
    length: u64,
    /// Sorted and disjoint.
    blocks: Vec<Range<u64>>,
    counts: WriteCounts,
    /// Present while the file is open for writing.
    path: Option<PathBuf>,
}

impl FileWrites {
    /// `is_writing` says whether a process that holds the file has a write in progress.
    fn update_counts(&mut self, new_blocks: Vec<Range<u64>>, length: u64, is_writing: bool) {
        self.blocks.extend(new_blocks);
        self.blocks.sort_unstable_by_key(|range| range.start);
        self.blocks.dedup_by(|next, merged| {
            let is_joined = next.start <= merged.end;
            merged.end = if is_joined { merged.end.max(next.end) } else { merged.end };
            is_joined
        });
        let block_count: u64 = self.blocks.iter().map(|range| range.end - range.start).sum();
        let logged_bytes = block_count.saturating_mul(BLOCK_BYTES).min(length);
        let logged_end = self.blocks.last().map_or(0, |range| range.end * BLOCK_BYTES);
        let extension_bytes = length.saturating_sub(self.sealed_length);
        // One write can take minutes. The length shows its progress, unless others write the file too.
        let is_sole_writer = logged_bytes >= logged_end.saturating_sub(self.sealed_length) / 2;
        let pending_bytes = if is_writing && is_sole_writer { extension_bytes } else { 0 };
        self.length = length;
        self.counts = WriteCounts {
            written_bytes: self.counts.written_bytes.max(logged_bytes).max(pending_bytes),
            extension_bytes: self.counts.extension_bytes.max(extension_bytes),
        };
    }
}

#[derive(Default)]
pub struct WriteMonitor {
    generation: Generation,
    /// Whether the coordinator knows that the ranks of this generation use files.
    is_announced: bool,
    /// By process id.
    cursors: HashMap<u32, LogCursor>,
    /// By inode number.
    files: HashMap<u64, FileWrites>,
}

impl WriteMonitor {
    pub fn new(generation: Generation) -> Self {
        Self { generation, ..Self::default() }
    }

    /// Returns one event per generation, without which the coordinator sends no probe.
    pub fn announce_file_use(&mut self, clients: &Clients) -> Option<OutputEvent> {
        if self.is_announced || !clients.values().any(Client::uses_files) {
            return None;
        }
        self.is_announced = true;
        Some(OutputEvent::WritesSampled {
            generation: self.generation,
            sample: WriteSample::default(),
        })
    }

    /// Sends the answer as a [`Command::ForwardEvent`]. A test runs on a thread of its own.
    pub fn answer_probe(
        &mut self,
        probe: WriteProbe,
        clients: &Clients,
        directory: &OutputDirectory,
        sender: &CommandSender,
    ) {
        let (generation, sender) = (self.generation, sender.clone());
        let sample = self.take_sample(probe.id, clients);
        let send_answer = move |test_bytes_per_second| {
            let sample = WriteSample { test_bytes_per_second, ..sample };
            sender.send(Command::ForwardEvent(OutputEvent::WritesSampled { generation, sample }))
        };
        let test = probe.test_bytes.filter(|_| sample.is_writer()).and_then(|byte_count| {
            let model = self.find_busiest_file()?;
            let (staging, _) = directory.split_staging_path(model)?;
            Some((model.to_owned(), staging.join(generate_unique_name("rate-test")), byte_count))
        });
        let Some((model, path, byte_count)) = test else { return send_answer(None) };
        respare_shard::run_on_new_thread("rate-test", move || {
            let result = measure_write_rate(&model, &path, byte_count);
            send_answer(result.inspect_err(|error| tracing::debug!(?path, "{error}")).ok())
        });
    }

    pub fn record_seal(&mut self) {
        self.files.retain(|_, file| file.path.is_some());
        for file in self.files.values_mut() {
            *file = FileWrites {
                sealed_length: file.length,
                length: file.length,
                path: file.path.take(),
                ..FileWrites::default()
            };
        }
    }

    fn take_sample(&mut self, probe_id: ProbeId, clients: &Clients) -> WriteSample {
        let (mut new_blocks, mut cursors) = (ChangedBlocks::new(), HashMap::new());
        let mut open_files = HashMap::new();
        for client in clients.values().filter(|client| client.uses_files()) {
            for process_id in client.iterate_process_ids() {
                let mut cursor = self.cursors.remove(&process_id).unwrap_or_default();
                let is_writing =
                    cursor.read_new_blocks(client.get_write_logs(), process_id, &mut new_blocks);
                cursors.insert(process_id, cursor);
                for (path, inode, length) in list_written_copies(process_id) {
                    open_files.entry(inode).or_insert((path, length, false)).2 |= is_writing;
                }
            }
        }
        self.cursors = cursors;
        self.files.values_mut().for_each(|file| file.path = None);
        for (inode, (path, length, is_writing)) in open_files {
            let file = self.files.entry(inode).or_default();
            file.update_counts(new_blocks.remove(&inode).unwrap_or_default(), length, is_writing);
            file.path = Some(path);
        }
        WriteSample {
            probe_id,
            open: sum_counts(self.files.values().filter(|file| file.path.is_some())),
            total: sum_counts(self.files.values()),
            test_bytes_per_second: None,
        }
    }

    /// Returns the path of the open working copy that had the most unsealed bytes at the last sample.
    fn find_busiest_file(&self) -> Option<&Path> {
        let open_files = self.files.values().filter(|file| file.path.is_some());
        open_files.max_by_key(|file| file.counts.estimate_bytes())?.path.as_deref()
    }
}

fn sum_counts<'a>(files: impl Iterator<Item = &'a FileWrites>) -> WriteCounts {
    files.fold(WriteCounts::default(), |sum, file| WriteCounts {
        written_bytes: sum.written_bytes.saturating_add(file.counts.written_bytes),
        extension_bytes: sum.extension_bytes.saturating_add(file.counts.extension_bytes),
    })
}

/// Lists the path, inode number and length of each working copy that the process can write.
fn list_written_copies(process_id: u32) -> impl Iterator<Item = (PathBuf, u64, u64)> {
    let descriptors = list_descriptors(process_id).into_iter().flatten();
    descriptors.filter(|it| it.is_writable && is_working_copy(&it.path)).filter_map(move |it| {
        let link = format!("/proc/{process_id}/fd/{}", it.number);
        let fields = StatxFlags::INO | StatxFlags::SIZE;
        let status = statx(CWD, link, AtFlags::STATX_DONT_SYNC, fields).ok()?;
        Some((it.path, status.stx_ino, status.stx_size))
    })
}

/// Returns the bytes per second at which the temporary file `path`, which gets the layout of `model`, takes
/// and syncs `byte_count` bytes.
fn measure_write_rate(model: &Path, path: &Path, byte_count: u64) -> io::Result<u64> {
    // The file system may compress.
    let mut bytes = vec![0; byte_count as usize];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    let mut file = create_file_like(model, path)?;
    let start_time = Instant::now();
    let result = file.write_all(&bytes).and_then(|()| file.sync_data());
    let duration = start_time.elapsed();
    drop(file);
    std::fs::remove_file(path).and(result)?;
    Ok((byte_count as f64 / duration.as_secs_f64()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_written_blocks(file: &FileWrites) -> u64 {
        file.counts.written_bytes / BLOCK_BYTES
    }

    #[test]
    fn overwritten_blocks_count_once() {
        let mut file = FileWrites { sealed_length: 100 * BLOCK_BYTES, ..FileWrites::default() };
        file.update_counts(vec![10..20, 0..5, 15..30], 100 * BLOCK_BYTES, true);
        file.update_counts(vec![0..5, 12..14], 100 * BLOCK_BYTES, true);
        assert_eq!((count_written_blocks(&file), file.counts.extension_bytes), (25, 0));
    }

    #[test]
    fn length_shows_a_write_in_progress_only_for_a_sole_writer() {
        for (blocks, is_writing, expected_count) in [
            (vec![0..4, 4..10], true, 50),
            (vec![0..4, 4..10], false, 10),
            (vec![0..5, 40..45], true, 10),
        ] {
            let mut file = FileWrites::default();
            file.update_counts(blocks, 50 * BLOCK_BYTES, is_writing);
            assert_eq!(count_written_blocks(&file), expected_count);
        }
    }
}
