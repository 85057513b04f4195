//! Merges the published stdout of all ranks into one stream, ordered by step and then by rank.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};

use respare_types::{Rank, Step};
use serde::{Deserialize, Serialize};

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
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// Published stdout of one worker, serialized in at most 1 MiB. Another node can repeat it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StdoutUpdate {
    pub worker_index: u32,
    /// The number of bytes in all of the worker's chunks that precede `chunks`.
    pub preceding_bytes: u64,
    pub chunks: Vec<StdoutChunk>,
    /// The worker's stdout before this position is in this update or in earlier ones.
    pub watermark: StdoutPosition,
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
    /// Updates that overtook bytes which precede them, by worker index.
    early_updates: HashMap<u32, Vec<StdoutUpdate>>,
    next_offsets: HashMap<Rank, u64>,
    unprinted: BTreeMap<(StdoutPosition, Rank, u64), Vec<u8>>,
}

impl StdoutMerger {
    pub fn new(worker_count: u32) -> Self {
        Self {
            watermarks: vec![StdoutPosition::Initialization; worker_count as usize],
            worker_counts: [(StdoutPosition::Initialization, worker_count)].into(),
            applied_bytes: vec![0; worker_count as usize],
            early_updates: HashMap::new(),
            next_offsets: HashMap::new(),
            unprinted: BTreeMap::new(),
        }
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
        let mut updates = self.early_updates.remove(&worker_index).unwrap_or_default();
        updates.push(update);
        while let Some(index) =
            updates.iter().position(|next| next.preceding_bytes <= applied_bytes)
        {
            applied_bytes += self.apply_update(updates.swap_remove(index));
        }
        self.applied_bytes[worker_index as usize] = applied_bytes;
        if !updates.is_empty() {
            self.early_updates.insert(worker_index, updates);
        }
        let watermark = self.get_watermark();
        while let Some(entry) =
            self.unprinted.first_entry().filter(|entry| entry.key().0 < watermark)
        {
            writer.write_all(&entry.remove())?;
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

    /// Returns the number of bytes that were new.
    fn apply_update(&mut self, update: StdoutUpdate) -> u64 {
        let mut new_bytes = 0;
        for StdoutChunk { rank, offset, position, bytes } in update.chunks {
            // Every node repeats a chunk with the same bounds.
            let next_offset = self.next_offsets.entry(rank).or_default();
            if offset >= *next_offset {
                *next_offset = offset + bytes.len() as u64;
                new_bytes += bytes.len() as u64;
                self.unprinted.insert((position, rank, offset), bytes);
            }
        }
        let watermark = &mut self.watermarks[update.worker_index as usize];
        if update.watermark > *watermark {
            self.worker_counts.entry(*watermark).and_modify(|count| *count -= 1);
            self.worker_counts.retain(|_, count| *count > 0);
            *self.worker_counts.entry(update.watermark).or_default() += 1;
            *watermark = update.watermark;
        }
        new_bytes
    }
}
