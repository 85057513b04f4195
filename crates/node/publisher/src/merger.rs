//! Merges the published stdout of all ranks into one stream, ordered by step and then by rank.
//!
//! If the steps are collectives, a line belongs to the step in which it ends, so the text of
//! another rank never splits it.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};

use respare_types::{Rank, Step};
use serde::{Deserialize, Serialize};

use crate::last_stdout::EpochStage;
use crate::spool::{Spool, SpooledBytes};

/// A longer line, such as binary data, is divided into lines of this length.
const MAX_LINE_BYTES: usize = 64 << 10;

/// When in the program some stdout was written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StdoutPosition {
    /// Before the first checkpoint call.
    #[default]
    Initialization,
    /// After the checkpoint call of this step, and before that of a larger step.
    Step(Step),
    /// After all output; used only as a watermark.
    End,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StdoutChunk {
    pub rank: Rank,
    /// The number of bytes that `rank` wrote in this job before `bytes`.
    pub offset: u64,
    pub position: StdoutPosition,
    /// Whether a step of `rank` can begin within a line.
    pub keeps_lines_whole: bool,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// Published stdout of one worker, serialized in at most 1 MiB. Another node can repeat it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StdoutUpdate {
    pub stage: EpochStage,
    pub worker_index: u32,
    /// The number of bytes in all of the worker's chunks that precede `chunks`.
    pub preceding_bytes: u64,
    pub chunks: Vec<StdoutChunk>,
    /// The worker's stdout before this position is in this update or in earlier ones.
    pub watermark: StdoutPosition,
}

impl StdoutUpdate {
    /// Returns the `preceding_bytes` of the worker's next update.
    fn get_end_offset(&self) -> u64 {
        self.preceding_bytes + self.chunks.iter().map(|chunk| chunk.bytes.len() as u64).sum::<u64>()
    }
}

/// Prints the same bytes for any division into epochs, and a prefix of them if the job fails.
///
/// Updates may be repeated, and may arrive in any order.
pub struct StdoutMerger {
    /// The watermark of each worker's updates that were applied.
    watermarks: Vec<StdoutPosition>,
    /// The number of workers at each watermark.
    worker_counts: BTreeMap<StdoutPosition, u32>,
    /// The number of bytes of each worker's ranks that were applied.
    applied_bytes: Vec<u64>,
    /// By worker, the bytes that precede the first update to apply; `None` until there is one.
    skipped_bytes: Vec<Option<u64>>,
    /// Updates that overtook bytes which precede them, by worker index.
    early_updates: HashMap<u32, Vec<StdoutUpdate>>,
    streams: BTreeMap<Rank, RankStream>,
    unprinted: BTreeMap<(StdoutPosition, Rank, u64), SpooledBytes>,
    spool: Spool,
}

/// What another process needs to continue a [`StdoutMerger`].
#[derive(Serialize, Deserialize)]
struct MergerState {
    watermarks: Vec<StdoutPosition>,
    worker_counts: BTreeMap<StdoutPosition, u32>,
    applied_bytes: Vec<u64>,
    skipped_bytes: Vec<Option<u64>>,
    early_updates: HashMap<u32, Vec<StdoutUpdate>>,
    streams: BTreeMap<Rank, RankStream>,
    unprinted: BTreeMap<(StdoutPosition, Rank, u64), Vec<u8>>,
}

#[derive(Default, Serialize, Deserialize)]
struct RankStream {
    next_offset: u64,
    partial_line: Vec<u8>,
}

impl RankStream {
    /// Adds `bytes`, and returns the lines that they complete.
    fn complete_lines(&mut self, bytes: &[u8]) -> Vec<u8> {
        let last_newline = bytes.iter().rposition(|&byte| byte == b'\n');
        let line_start = last_newline.map_or(0, |index| self.partial_line.len() + index + 1);
        self.partial_line.extend(bytes);
        let length = self.partial_line.len();
        let partial_line =
            self.partial_line.split_off(length - (length - line_start) % MAX_LINE_BYTES);
        std::mem::replace(&mut self.partial_line, partial_line)
    }
}

impl StdoutMerger {
    pub fn new(worker_count: u32) -> Self {
        Self {
            watermarks: vec![StdoutPosition::Initialization; worker_count as usize],
            worker_counts: [(StdoutPosition::Initialization, worker_count)].into(),
            applied_bytes: vec![0; worker_count as usize],
            skipped_bytes: vec![Some(0); worker_count as usize],
            early_updates: HashMap::new(),
            streams: BTreeMap::new(),
            unprinted: BTreeMap::new(),
            spool: Spool::default(),
        }
    }

    /// Returns a merger that continues one whose state is lost. It starts after the last gap in each
    /// worker's `updates`, which the caller then adds.
    pub fn resume_after_gaps(worker_count: u32, mut updates: Vec<&StdoutUpdate>) -> Self {
        updates.sort_by_key(|update| update.preceding_bytes);
        let mut ranges = HashMap::new();
        for update in updates {
            let (start, end) = (update.preceding_bytes, update.get_end_offset());
            let range = ranges.entry(update.worker_index).or_insert(start..end);
            *range = if start > range.end { start..end } else { range.start..range.end.max(end) };
        }
        let get_start = |index| ranges.get(&index).map(|range| range.start);
        Self {
            skipped_bytes: (0..worker_count).map(get_start).collect(),
            ..Self::new(worker_count)
        }
    }

    /// Returns the input of [`Self::decode_state`]. This merger must not be used afterwards.
    pub fn take_state(&mut self) -> io::Result<Vec<u8>> {
        let Self {
            watermarks,
            worker_counts,
            applied_bytes,
            skipped_bytes,
            early_updates,
            streams,
            unprinted,
            spool,
        } = std::mem::replace(self, Self::new(0));
        let unprinted = unprinted.into_iter().map(|(key, bytes)| Ok((key, spool.take(bytes)?)));
        let unprinted = unprinted.collect::<io::Result<_>>()?;
        let state = MergerState {
            watermarks,
            worker_counts,
            applied_bytes,
            skipped_bytes,
            early_updates,
            streams,
            unprinted,
        };
        postcard::to_stdvec(&state).map_err(io::Error::other)
    }

    pub fn decode_state(bytes: &[u8]) -> io::Result<Self> {
        let MergerState {
            watermarks,
            worker_counts,
            applied_bytes,
            skipped_bytes,
            early_updates,
            streams,
            unprinted,
        } = postcard::from_bytes(bytes).map_err(io::Error::other)?;
        let spool = Spool::default();
        let unprinted = unprinted.into_iter().map(|(key, bytes)| Ok((key, spool.store(bytes)?)));
        let unprinted = unprinted.collect::<io::Result<_>>()?;
        Ok(Self {
            watermarks,
            worker_counts,
            applied_bytes,
            skipped_bytes,
            early_updates,
            streams,
            unprinted,
            spool,
        })
    }

    /// Adds `update`, then writes and flushes everything whose order is now certain.
    pub fn add_update(&mut self, update: StdoutUpdate, writer: &mut impl Write) -> io::Result<()> {
        let worker_index = update.worker_index;
        let Some(&(mut applied_bytes)) = self.applied_bytes.get(worker_index as usize) else {
            let worker_count = self.watermarks.len();
            return Err(io::Error::other(format!(
                "stdout of worker {worker_index} in a job of {worker_count} workers"
            )));
        };
        let skipped_bytes =
            *self.skipped_bytes[worker_index as usize].get_or_insert(update.preceding_bytes);
        if update.preceding_bytes < skipped_bytes && update.get_end_offset() <= skipped_bytes {
            return Ok(());
        }
        applied_bytes = applied_bytes.max(skipped_bytes);
        let mut updates = self.early_updates.remove(&worker_index).unwrap_or_default();
        updates.push(update);
        while let Some(index) =
            updates.iter().position(|next| next.preceding_bytes <= applied_bytes)
        {
            applied_bytes = applied_bytes.max(updates[index].get_end_offset());
            self.apply_update(updates.swap_remove(index))?;
        }
        self.applied_bytes[worker_index as usize] = applied_bytes;
        if !updates.is_empty() {
            self.early_updates.insert(worker_index, updates);
        }
        let watermark = self.get_watermark();
        // Nothing can precede the text of rank 0 in the current step, which may last the whole job.
        let limit = (watermark, Rank(0), u64::MAX);
        while let Some(entry) = self.unprinted.first_entry().filter(|entry| *entry.key() < limit) {
            writer.write_all(&self.spool.take(entry.remove())?)?;
        }
        if self.is_complete() {
            for stream in self.streams.values_mut() {
                writer.write_all(&std::mem::take(&mut stream.partial_line))?;
            }
        }
        writer.flush()
    }

    /// Returns whether all stdout of a finished job has been written.
    pub fn is_complete(&self) -> bool {
        self.get_watermark() == StdoutPosition::End
    }

    fn get_watermark(&self) -> StdoutPosition {
        self.worker_counts.keys().next().copied().unwrap_or(StdoutPosition::End)
    }

    fn apply_update(&mut self, update: StdoutUpdate) -> io::Result<()> {
        for StdoutChunk { rank, offset, position, keeps_lines_whole, bytes } in update.chunks {
            // Every node repeats a chunk with the same bounds.
            let stream = self.streams.entry(rank).or_default();
            if offset >= stream.next_offset {
                stream.next_offset = offset + bytes.len() as u64;
                let lines = if keeps_lines_whole {
                    stream.complete_lines(&bytes)
                } else if stream.partial_line.is_empty() {
                    bytes
                } else {
                    // The rank has made its first checkpoint call since the previous chunk.
                    [std::mem::take(&mut stream.partial_line), bytes].concat()
                };
                if !lines.is_empty() {
                    self.unprinted.insert((position, rank, offset), self.spool.store(lines)?);
                }
            }
        }
        let watermark = &mut self.watermarks[update.worker_index as usize];
        if update.watermark > *watermark {
            self.worker_counts.entry(*watermark).and_modify(|count| *count -= 1);
            self.worker_counts.retain(|_, count| *count > 0);
            *self.worker_counts.entry(update.watermark).or_default() += 1;
            *watermark = update.watermark;
        }
        Ok(())
    }
}
