//! Finds the segments of a source's shard that are zeros, or equal to those of the saved epoch.
//!
//! A checksum only selects the candidates. The bytes decide, so a collision cannot hide a change.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use respare_coding::{ZERO_SEGMENT, compute_checksum};
use respare_shard::ReadError;
use serde::{Deserialize, Serialize};

use crate::layout::{IndexedShard, Segment};

static ZERO_CHECKSUM: LazyLock<u64> = LazyLock::new(|| compute_checksum(&ZERO_SEGMENT));

/// How a segment differs from the one with the same index in the base shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    None,
    Content,
    /// Also if one of the two does not exist.
    Length,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentState {
    pub change: Change,
    /// A full segment of zeros, or one that does not exist. It adds nothing to any result.
    pub is_zero: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    /// The manifest digest of the base shard.
    pub base_digest: Option<u64>,
    /// The state of each segment index of the shard or its base, with run lengths.
    pub runs: Vec<(SegmentState, usize)>,
}

impl Survey {
    pub fn append_states(&mut self, states: &[SegmentState]) {
        self.runs.extend(states.chunk_by(PartialEq::eq).map(|run| (run[0], run.len())));
    }

    /// Returns each run with its indexes below `segment_count`.
    pub fn iterate_runs(
        &self,
        segment_count: usize,
    ) -> impl Iterator<Item = (SegmentState, Range<usize>)> {
        self.runs.iter().scan(0, move |start: &mut usize, &(state, count)| {
            let end = start.saturating_add(count).min(segment_count);
            Some((state, std::mem::replace(start, end)..end))
        })
    }

    pub fn count_changed_bytes(&self, shard: &IndexedShard) -> u64 {
        let runs = self.iterate_runs(shard.layout.get_segment_count());
        let changed = runs.filter(|(state, _)| state.change != Change::None);
        let indexes = changed.flat_map(|(_, indexes)| indexes);
        indexes.map(|index| shard.layout.get_segment_length(index) as u64).sum()
    }
}

/// Returns the states of `indexes`. An error is one of `shard`.
pub async fn survey_segments(
    shard: Arc<IndexedShard>,
    base: Option<Arc<IndexedShard>>,
    indexes: Range<usize>,
) -> Result<Vec<SegmentState>, ReadError> {
    let (mut states, mut scratch) = (Vec::new(), Default::default());
    for index in indexes {
        let old = base.as_ref().and_then(|base| base.find_segment(index));
        states.push(match shard.find_segment(index) {
            Some(new) => compare_segments(new, old, &mut scratch)?,
            None => SegmentState { change: Change::Length, is_zero: true },
        });
        tokio::task::coop::consume_budget().await;
    }
    Ok(states)
}

fn compare_segments(
    new: Segment,
    old: Option<Segment>,
    (new_scratch, old_scratch): &mut (Vec<u8>, Vec<u8>),
) -> Result<SegmentState, ReadError> {
    let is_zero = new.get_checksum() == *ZERO_CHECKSUM
        && is_equal(new.read_unverified(new_scratch)?, &ZERO_SEGMENT);
    let change = match old.filter(|old| old.get_length() == new.get_length()) {
        None => Change::Length,
        Some(old) if old.get_checksum() != new.get_checksum() => Change::Content,
        Some(old) => {
            let bytes = new.read_unverified(new_scratch)?;
            match old.read_unverified(old_scratch) {
                Ok(old_bytes) if is_equal(bytes, old_bytes) => Change::None,
                _ => Change::Content,
            }
        }
    };
    Ok(SegmentState { change, is_zero })
}

/// Segments that share a slot were compared by the rank.
fn is_equal(left: &[u8], right: &[u8]) -> bool {
    std::ptr::eq(left, right) || left == right
}
