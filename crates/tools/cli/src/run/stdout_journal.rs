//! The files from which the next launch of a job continues its merged stdout, also if this one is lost.
//!
//! The merged text is the same for any order of the updates, so one offset tells what has been printed.
//! In `.respare/stdout-JOB`, L is the index of a launch, and S counts its snapshots:
//!
//! | File | Content |
//! |---|---|
//! | `snapshot-L-S` | The state of the merger, and then its held text |
//! | `updates-L-S` | The updates that have arrived since then |
//! | `printed-L` | The offset up to which the text has been printed |
//! | `writing-L` | The [`LastWrite`], which can be ahead of `printed-L` |
//! | `end-L` | The offset up to which L prints, or `lost` if the next launch has created the file first |
//! | `undelivered-L` | Exists while text before that offset may not have reached its destination |

use std::fs::{DirBuilder, File};
use std::io::{self, BufReader, BufWriter, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use respare_publisher::attributes::open_for_reading;
use respare_publisher::directory::list_directory;
use respare_publisher::error::IoTolerance;
use respare_publisher::merger::MergerState;
use respare_publisher::{StdoutMerger, StdoutUpdate};
use respare_slurm::shared_file::{propose_value, read_value};
use respare_types::JobId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::last_write::LastWrite;
use crate::message_spool::{encode_header, read_record};

const LOST_VALUE: &str = "lost";
/// A snapshot replaces the updates once they have this size, and twice that of the held text.
const MIN_COMPACTION_BYTES: u64 = 1 << 20;

/// L and S.
type SegmentIndex = (usize, u64);

/// The files of one launch.
#[derive(Clone)]
pub struct JournalFiles {
    directory: PathBuf,
    pub launch_index: usize,
}

fn get_journal_directory(output_directory: &Path, job: JobId) -> PathBuf {
    output_directory.join(format!(".respare/stdout-{job}"))
}

fn get_file_name(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

/// Lists the files `KIND-*` in `directory`.
fn list_files(directory: &Path, kind: &str) -> anyhow::Result<Vec<PathBuf>> {
    let mut paths = list_directory(directory)?;
    paths.retain(|path| get_file_name(path).split('-').next() == Some(kind));
    Ok(paths)
}

/// Lists the files `KIND-L-S` in `directory`, the oldest first.
fn list_segments(directory: &Path, kind: &str) -> anyhow::Result<Vec<(SegmentIndex, PathBuf)>> {
    let parse_name = |path: PathBuf| {
        let mut words = get_file_name(&path).split('-').skip(1);
        Some(((words.next()?.parse().ok()?, words.next()?.parse().ok()?), path))
    };
    let mut segments =
        Vec::from_iter(list_files(directory, kind)?.into_iter().filter_map(parse_name));
    segments.sort();
    Ok(segments)
}

fn remove_segments(directory: &Path, end_index: SegmentIndex) -> anyhow::Result<()> {
    let segments = [list_segments(directory, "snapshot")?, list_segments(directory, "updates")?];
    for (_, path) in segments.concat().iter().filter(|(index, _)| *index < end_index) {
        std::fs::remove_file(path).tolerate(ErrorKind::NotFound)?;
    }
    Ok(())
}

fn has_lost_launch(directory: &Path) -> anyhow::Result<bool> {
    let values = list_files(directory, "end")?.into_iter().map(|path| read_value(&path));
    Ok(values.collect::<io::Result<Vec<_>>>()?.iter().any(|value| value == LOST_VALUE))
}

/// Removes the journal of the ended `job`. Returns whether all earlier launches have delivered their
/// stdout. If not, the small files stay, since a paused launch must still find its `end-L`.
pub fn remove_journal(output_directory: &Path, job: JobId) -> bool {
    let directory = get_journal_directory(output_directory, job);
    let is_delivered = has_lost_launch(&directory).is_ok_and(|is_lost| !is_lost)
        && list_files(&directory, "undelivered").is_ok_and(|paths| paths.is_empty());
    // What remains does no harm.
    match is_delivered {
        true => _ = std::fs::remove_dir_all(&directory),
        false => _ = remove_segments(&directory, (usize::MAX, 0)),
    }
    is_delivered
}

fn write_record(writer: &mut impl Write, value: &impl Serialize) -> anyhow::Result<()> {
    let payload = postcard::to_stdvec(value)?;
    Ok(writer.write_all(&[encode_header(&payload), payload].concat())?)
}

fn read_decoded_record<T: DeserializeOwned>(
    reader: &mut BufReader<File>,
) -> anyhow::Result<Option<T>> {
    Ok(read_record(reader)?.map(|payload| postcard::from_bytes(&payload)).transpose()?)
}

/// What the earlier launches have left.
pub struct Recovery {
    pub merger: StdoutMerger,
    pub has_lost_launch: bool,
}

impl JournalFiles {
    pub fn new(output_directory: &Path, job: JobId, launch_index: usize) -> Self {
        Self { directory: get_journal_directory(output_directory, job), launch_index }
    }

    fn get_path(&self, kind: &str) -> PathBuf {
        self.directory.join(format!("{kind}-{}", self.launch_index))
    }

    fn create_directory(&self) -> io::Result<()> {
        let result = DirBuilder::new().mode(0o700).create(&self.directory);
        result.tolerate(ErrorKind::AlreadyExists).map(drop)
    }

    /// Returns once `bytes` would survive the loss of this host.
    fn write_synced(&self, path: &Path, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.create_directory()?;
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all_at(bytes, offset).and_then(|()| file.sync_data())
    }

    pub fn record_printed_bytes(&self, printed_bytes: u64) -> io::Result<()> {
        self.write_synced(&self.get_path("printed"), format!("{printed_bytes:020}").as_bytes(), 0)
    }

    pub fn record_write(&self, write: &LastWrite) -> anyhow::Result<()> {
        let mut bytes = Vec::new();
        write_record(&mut bytes, write)?;
        Ok(self.write_synced(&self.get_path("writing"), &bytes, 0)?)
    }

    pub fn record_delivery(&self, is_delivered: bool) -> io::Result<()> {
        let path = self.get_path("undelivered");
        match is_delivered {
            true => std::fs::remove_file(path).tolerate(ErrorKind::NotFound).map(drop),
            false => self.write_synced(&path, b"", 0),
        }
    }

    /// Returns whether the next launch continues from this one's `printed-L`.
    pub fn is_taken_for_lost(&self) -> bool {
        read_value(&self.get_path("end")).is_ok_and(|value| value == LOST_VALUE)
    }

    /// Returns the content of `end-L`, which is `value` unless the file exists.
    fn propose_end(&self, value: &str) -> anyhow::Result<String> {
        self.create_directory()?;
        propose_value(&self.get_path("end"), value)
    }

    /// Leaves the text from `merged_bytes` on to the next launch.
    pub fn record_end(&self, merged_bytes: u64) -> anyhow::Result<()> {
        self.propose_end(&merged_bytes.to_string()).map(drop)
    }

    /// Returns whether this launch was taken for lost, which happens if `is_overdue`, or `None` while
    /// it has not ended.
    pub fn find_end(&self, is_overdue: bool) -> anyhow::Result<Option<bool>> {
        let value = match read_value(&self.get_path("end")) {
            Err(_) if is_overdue => Some(self.propose_end(LOST_VALUE)?),
            result => result.ok(),
        };
        Ok(value.map(|value| value == LOST_VALUE))
    }

    pub fn get_predecessor(&self) -> Option<Self> {
        Some(Self { launch_index: self.launch_index.checked_sub(1)?, ..self.clone() })
    }

    /// Returns the merger of the latest snapshot that lacks no unprinted text.
    pub fn read_snapshot(
        &self,
        worker_count: u32,
        spool_directory: &Path,
    ) -> anyhow::Result<Recovery> {
        let directory = &self.directory;
        let mut skipped_bytes = 0;
        for path in [list_files(directory, "printed")?, list_files(directory, "end")?].concat() {
            // `end-L` can have `LOST_VALUE`, and a crash can leave `printed-L` empty.
            skipped_bytes = read_value(&path)?.parse().unwrap_or(0).max(skipped_bytes);
        }
        for path in list_files(directory, "writing")? {
            let write =
                read_decoded_record::<LastWrite>(&mut BufReader::new(open_for_reading(&path)?))?;
            // The file can be on the lost host's own disk.
            if let Some(write) = write
                && write.printed_bytes + write.length > skipped_bytes
                && write.is_complete().unwrap_or(false)
            {
                skipped_bytes = write.printed_bytes + write.length;
            }
        }
        let create_merger = |mut state: MergerState| {
            state.skipped_bytes = skipped_bytes;
            StdoutMerger::resume(state, spool_directory)
        };
        let mut merger = create_merger(MergerState::new(worker_count));
        for (_, path) in list_segments(directory, "snapshot")?.iter().rev() {
            let mut reader = BufReader::new(open_for_reading(path)?);
            let state: MergerState =
                read_decoded_record(&mut reader)?.context("the snapshot is empty")?;
            if state.merged_bytes <= skipped_bytes {
                merger = create_merger(state);
                while let Some((key, text)) = read_decoded_record(&mut reader)? {
                    merger.hold_text(key, text);
                }
                break;
            }
        }
        Ok(Recovery { merger, has_lost_launch: has_lost_launch(directory)? })
    }

    /// Passes the updates of all launches to `add_update`.
    pub fn replay_updates(
        &self,
        mut add_update: impl FnMut(StdoutUpdate) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        for (_, path) in list_segments(&self.directory, "updates")? {
            let mut reader = BufReader::new(open_for_reading(&path)?);
            while let Some(update) = read_decoded_record(&mut reader)? {
                add_update(update)?;
            }
        }
        Ok(())
    }
}

/// Writes the updates and the snapshots of one launch.
pub struct JournalWriter {
    pub files: JournalFiles,
    snapshot_count: u64,
    /// Of the current `updates-L-S`.
    length: u64,
    unwritten_records: Vec<u8>,
    /// The merged length in the last snapshot, while the segments before it exist.
    removal_offset: Option<u64>,
}

impl JournalWriter {
    pub fn new(files: JournalFiles) -> Self {
        let unwritten_records = Vec::new();
        Self { files, snapshot_count: 0, length: 0, unwritten_records, removal_offset: None }
    }

    fn get_segment_path(&self, kind: &str, index: u64) -> PathBuf {
        self.files.directory.join(format!("{kind}-{}-{index}", self.files.launch_index))
    }

    pub fn queue_update(&mut self, update: &StdoutUpdate) {
        write_record(&mut self.unwritten_records, update).expect("an update is serializable");
    }

    /// Writes the queued updates. After an error they stay queued.
    pub fn write_updates(&mut self) -> io::Result<()> {
        if !self.unwritten_records.is_empty() {
            let path = self.get_segment_path("updates", self.snapshot_count);
            self.files.write_synced(&path, &self.unwritten_records, self.length)?;
            self.length += std::mem::take(&mut self.unwritten_records).len() as u64;
        }
        Ok(())
    }

    /// `merger` must have all updates of the journal.
    pub fn write_snapshot(&mut self, merger: &StdoutMerger) -> anyhow::Result<()> {
        self.files.create_directory()?;
        let mut writer = BufWriter::new(tempfile::NamedTempFile::new_in(&self.files.directory)?);
        write_record(&mut writer, merger.get_state())?;
        merger.read_held_text().try_for_each(|entry| write_record(&mut writer, &entry?))?;
        let file = writer.into_inner().map_err(io::IntoInnerError::into_error)?;
        file.as_file().sync_data()?;
        // If the rename only seems to fail, the next snapshot replaces this one.
        file.persist(self.get_segment_path("snapshot", self.snapshot_count + 1))?;
        (self.snapshot_count, self.length) = (self.snapshot_count + 1, 0);
        self.removal_offset = Some(merger.get_state().merged_bytes);
        Ok(())
    }

    /// Bounds the journal's size by that of the unprinted text. `printed-L` has `recorded_bytes`.
    pub fn compact(&mut self, merger: &StdoutMerger, recorded_bytes: u64) -> anyhow::Result<()> {
        let limit = MIN_COMPACTION_BYTES.max(2 * merger.get_state().held_bytes);
        if self.removal_offset.is_none() && self.length >= limit {
            self.write_snapshot(merger)?;
        }
        if self.removal_offset.is_some_and(|offset| offset <= recorded_bytes) {
            remove_segments(&self.files.directory, (self.files.launch_index, self.snapshot_count))?;
            self.removal_offset = None;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use respare_publisher::last_stdout::EpochStage;
    use respare_publisher::{StdoutChunk, StdoutPosition};
    use respare_types::{Epoch, Rank, Step};

    use super::*;

    const STEP_COUNT: u64 = 40;
    const TEXT_BYTES: u64 = 50_001;

    /// Each step of a rank ends within a line.
    fn create_update(worker_index: u32, step: u64) -> StdoutUpdate {
        let (offset, position) = (step * TEXT_BYTES, StdoutPosition::Step(Step(step)));
        let get_byte = |index: u64| ((index + u64::from(worker_index)) % 251) as u8;
        let chunk = StdoutChunk {
            rank: Rank(worker_index),
            offset,
            position,
            keeps_lines_whole: true,
            bytes: (offset..offset + TEXT_BYTES).map(get_byte).collect(),
        };
        StdoutUpdate {
            stage: EpochStage::Saved(Epoch(1)),
            worker_index,
            preceding_bytes: offset,
            chunks: vec![chunk],
            watermark: if step + 1 == STEP_COUNT { StdoutPosition::End } else { position },
        }
    }

    #[test]
    fn launches_that_are_lost_at_any_point_print_each_byte_once() -> anyhow::Result<()> {
        for seed in 0..4 {
            let mut random = rand::rngs::StdRng::seed_from_u64(seed);
            let directory = tempfile::tempdir()?;
            std::fs::create_dir(directory.path().join(".respare"))?;
            let (mut reference, mut expected) = (StdoutMerger::new(2, directory.path()), vec![]);
            let (mut steps, mut printed, mut snapshot_count) = ([0; 2], Vec::new(), 0);
            for launch_index in 0.. {
                let files = JournalFiles::new(directory.path(), JobId(1), launch_index);
                let mut merger = files.read_snapshot(2, directory.path())?.merger;
                let mut queued = Vec::new();
                files.replay_updates(|update| merger.add_update(update, &mut queued))?;
                if steps == [STEP_COUNT; 2] {
                    printed.extend(queued);
                    break;
                }
                let mut writer = JournalWriter::new(files.clone());
                for _ in 0..random.random_range(1..60) {
                    let index = random.random_range(0..2);
                    if steps[index] < STEP_COUNT {
                        let update = create_update(index as u32, steps[index]);
                        steps[index] += 1;
                        reference.add_update(update.clone(), &mut expected)?;
                        writer.queue_update(&update);
                        writer.write_updates()?;
                        merger.add_update(update, &mut queued)?;
                    }
                    printed.extend(queued.drain(..random.random_range(0..=queued.len())));
                    files.record_printed_bytes(printed.len() as u64)?;
                    writer.compact(&merger, printed.len() as u64)?;
                }
                snapshot_count += writer.snapshot_count;
                assert_eq!(files.find_end(true)?, Some(true));
                files.record_end(merger.get_state().merged_bytes)?;
                assert!(files.is_taken_for_lost());
            }
            assert!(printed == expected && snapshot_count > 0, "seed {seed}");
            assert!(!remove_journal(directory.path(), JobId(1)));
        }
        Ok(())
    }
}
