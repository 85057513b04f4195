//! Merges the published stdout of all ranks into one stream, ordered by step and then by rank.
//!
//! If the steps are collectives, a line belongs to the step in which it ends, so the text of
//! another rank never splits it.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};
use std::path::Path;

use respare_types::{Rank, Step};
use serde::{Deserialize, Serialize};

use crate::last_stdout::EpochStage;
use crate::rank_label::RankLabel;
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
    /// It must be equal for all processes that continue one merged text.
    pub label: Option<RankLabel>,
    state: MergerState,
    unprinted: BTreeMap<TextKey, SpooledBytes>,
    spool: Spool,
}

/// Orders the merged text. The number is an offset in the rank's stdout.
pub type TextKey = (StdoutPosition, Rank, u64);

/// What another process needs to continue a [`StdoutMerger`], besides its held text.
#[derive(Clone, Serialize, Deserialize)]
pub struct MergerState {
    /// The watermark of each worker's updates that were applied.
    watermarks: Vec<StdoutPosition>,
    /// The number of workers at each watermark.
    worker_counts: BTreeMap<StdoutPosition, u32>,
    /// The number of bytes of each worker's ranks that were applied.
    applied_bytes: Vec<u64>,
    /// Updates that overtook bytes which precede them, by worker index.
    early_updates: HashMap<u32, Vec<StdoutUpdate>>,
    streams: BTreeMap<Rank, RankStream>,
    has_closed_gap: bool,
    /// With a label, the rank whose line the merged text has not ended.
    open_line_rank: Option<Rank>,
    /// The length of the merged text so far.
    pub merged_bytes: u64,
    /// The merged text before this offset is not written, since another process has printed it.
    pub skipped_bytes: u64,
    /// The length of the held text.
    pub held_bytes: u64,
}

impl MergerState {
    pub fn new(worker_count: u32) -> Self {
        Self {
            watermarks: vec![StdoutPosition::Initialization; worker_count as usize],
            worker_counts: [(StdoutPosition::Initialization, worker_count)].into(),
            applied_bytes: vec![0; worker_count as usize],
            early_updates: HashMap::new(),
            streams: BTreeMap::new(),
            has_closed_gap: false,
            open_line_rank: None,
            merged_bytes: 0,
            skipped_bytes: 0,
            held_bytes: 0,
        }
    }

    fn write_text(
        &mut self,
        (rank, text): (Rank, Vec<u8>),
        label: Option<&RankLabel>,
        writer: &mut impl Write,
    ) -> io::Result<()> {
        let text = match label {
            Some(label) => label.label_lines(rank, &text, &mut self.open_line_rank),
            None => text,
        };
        let start = self.skipped_bytes.saturating_sub(self.merged_bytes).min(text.len() as u64);
        self.merged_bytes += text.len() as u64;
        writer.write_all(&text[start as usize..])
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct RankStream {
    next_offset: u64,
    partial_line: Vec<u8>,
    /// Whether updates have been lost since the last chunk, which may have continued `partial_line`.
    may_lack_text: bool,
    /// Whether the start of the current line is lost.
    is_line_damaged: bool,
}

impl RankStream {
    /// Returns `bytes`, which start at `offset`, without the lines of which a part is lost.
    fn remove_damaged_line(&mut self, offset: u64, mut bytes: Vec<u8>) -> Vec<u8> {
        if std::mem::take(&mut self.may_lack_text) && offset > self.next_offset {
            (self.partial_line, self.is_line_damaged) = (Vec::new(), true);
        }
        if self.is_line_damaged {
            let newline = bytes.iter().take(MAX_LINE_BYTES).position(|&byte| byte == b'\n');
            self.is_line_damaged = newline.is_none() && bytes.len() < MAX_LINE_BYTES;
            bytes.drain(..newline.map_or(bytes.len().min(MAX_LINE_BYTES), |index| index + 1));
        }
        bytes
    }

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
    /// `spool_directory` gets the held text that exceeds the memory limit.
    pub fn new(worker_count: u32, spool_directory: &Path) -> Self {
        Self::resume(MergerState::new(worker_count), spool_directory)
    }

    /// Continues from `state`. The caller adds that merger's held text with [`Self::hold_text`].
    pub fn resume(state: MergerState, spool_directory: &Path) -> Self {
        Self {
            label: None,
            state: MergerState { held_bytes: 0, ..state },
            unprinted: BTreeMap::new(),
            spool: Spool::new(spool_directory),
        }
    }

    pub fn get_state(&self) -> &MergerState {
        &self.state
    }

    pub fn hold_text(&mut self, key: TextKey, text: Vec<u8>) {
        self.state.held_bytes += text.len() as u64;
        self.unprinted.insert(key, self.spool.store(text));
    }

    pub fn read_held_text(&self) -> impl Iterator<Item = io::Result<(TextKey, Vec<u8>)>> {
        self.unprinted.iter().map(|(&key, spooled)| Ok((key, self.spool.read(spooled)?)))
    }

    /// Adds `update`, then calls [`Self::write_ordered_text`].
    pub fn add_update(&mut self, update: StdoutUpdate, writer: &mut impl Write) -> io::Result<()> {
        let (worker_index, worker_count) = (update.worker_index, self.state.watermarks.len());
        if worker_index as usize >= worker_count {
            return Err(io::Error::other(format!(
                "stdout of worker {worker_index} in a job of {worker_count} workers"
            )));
        }
        self.state.early_updates.entry(worker_index).or_default().push(update);
        self.apply_due_updates(worker_index);
        self.write_ordered_text(writer)
    }

    /// Writes and flushes everything whose order is certain. It can be repeated if the spool has failed.
    pub fn write_ordered_text(&mut self, writer: &mut impl Write) -> io::Result<()> {
        // Nothing can precede the text of rank 0 in the current step, which may last the whole job.
        let limit = (self.get_watermark(), Rank(0), u64::MAX);
        while let Some(entry) = self.unprinted.first_entry().filter(|entry| *entry.key() < limit) {
            let (rank, text) = (entry.key().1, self.spool.read(entry.get())?);
            self.spool.release(entry.remove());
            self.state.held_bytes -= text.len() as u64;
            self.state.write_text((rank, text), self.label.as_ref(), writer)?;
        }
        if self.is_complete() {
            let streams = self.state.streams.iter_mut().filter(|(_, stream)| !stream.may_lack_text);
            for line in Vec::from_iter(
                streams.map(|(&rank, it)| (rank, std::mem::take(&mut it.partial_line))),
            ) {
                self.state.write_text(line, self.label.as_ref(), writer)?;
            }
        }
        writer.flush()
    }

    /// Returns whether an update waits for earlier ones of its worker.
    pub fn has_gaps(&self) -> bool {
        !self.state.early_updates.is_empty()
    }

    /// Continues without the updates that are missing, and the lines of which they have a part.
    /// No text is skipped from then on, since the
    /// offsets are no longer those of the process that has printed it.
    pub fn close_gaps(&mut self) {
        while let Some((&worker_index, updates)) = self.state.early_updates.iter().next() {
            let next_offset = updates.iter().map(|update| update.preceding_bytes).min();
            self.state.applied_bytes[worker_index as usize] = next_offset.unwrap_or_default();
            self.state.merged_bytes = self.state.merged_bytes.max(self.state.skipped_bytes);
            self.state.has_closed_gap = true;
            self.state.streams.values_mut().for_each(|stream| stream.may_lack_text = true);
            self.apply_due_updates(worker_index);
        }
    }

    /// Returns whether all stdout of a finished job has been written.
    pub fn is_complete(&self) -> bool {
        self.get_watermark() == StdoutPosition::End && self.unprinted.is_empty()
    }

    fn get_watermark(&self) -> StdoutPosition {
        self.state.worker_counts.keys().next().copied().unwrap_or(StdoutPosition::End)
    }

    fn apply_due_updates(&mut self, worker_index: u32) {
        let mut applied_bytes = self.state.applied_bytes[worker_index as usize];
        let mut updates = self.state.early_updates.remove(&worker_index).unwrap_or_default();
        while let Some(index) =
            updates.iter().position(|next| next.preceding_bytes <= applied_bytes)
        {
            applied_bytes = applied_bytes.max(updates[index].get_end_offset());
            self.apply_update(updates.swap_remove(index));
        }
        self.state.applied_bytes[worker_index as usize] = applied_bytes;
        if !updates.is_empty() {
            self.state.early_updates.insert(worker_index, updates);
        }
    }

    fn apply_update(&mut self, update: StdoutUpdate) {
        for StdoutChunk { rank, offset, position, keeps_lines_whole, bytes } in update.chunks {
            // Every node repeats a chunk with the same bounds.
            let may_lack_text = self.state.has_closed_gap;
            let new_stream = RankStream { may_lack_text, ..RankStream::default() };
            let stream = self.state.streams.entry(rank).or_insert(new_stream);
            if offset >= stream.next_offset {
                let end_offset = offset + bytes.len() as u64;
                let bytes = stream.remove_damaged_line(offset, bytes);
                stream.next_offset = end_offset;
                let lines = if keeps_lines_whole {
                    stream.complete_lines(&bytes)
                } else if stream.partial_line.is_empty() {
                    bytes
                } else {
                    // The rank has made its first checkpoint call since the previous chunk.
                    [std::mem::take(&mut stream.partial_line), bytes].concat()
                };
                if !lines.is_empty() {
                    self.hold_text((position, rank, offset), lines);
                }
            }
        }
        let MergerState { watermarks, worker_counts, .. } = &mut self.state;
        let watermark = &mut watermarks[update.worker_index as usize];
        if update.watermark > *watermark {
            worker_counts.entry(*watermark).and_modify(|count| *count -= 1);
            worker_counts.retain(|_, count| *count > 0);
            *worker_counts.entry(update.watermark).or_default() += 1;
            *watermark = update.watermark;
        }
    }
}
