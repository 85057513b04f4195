//! The last check before a worker acknowledges a blocking epoch.
//!
//! The ranks' memory is copied after the commit, which frees the saved epoch. The workers of a job are
//! alike, so a lack of memory then could cost more shards than the parity restores.

use std::sync::Arc;

use respare_shard::{Part, Shard, Storage, read_max_buffer_bytes};
use respare_types::transfer::TransferError;

use crate::stream::Result;

/// Covers the excess length of reused buffers, and page tables. It is below the supervisor's reserve.
const MARGIN_DIVISOR: u64 = 32;
const MIN_MARGIN_BYTES: u64 = 4 << 20;

fn is_live(part: &Part) -> bool {
    matches!(part.get_storage(), Storage::Live(_))
}

pub fn has_live_parts(shard: &Shard) -> bool {
    shard.get_parts().iter().any(is_live)
}

/// Fails unless the live parts of `shard` can be copied beside the new `pieces`, once all other
/// buffers are freed.
pub fn check_commit_memory(shard: &Shard, pieces: &[Arc<Shard>]) -> Result<()> {
    let live_parts = shard.get_parts().iter().filter(|part| is_live(part));
    let live_bytes: u64 = live_parts.map(|part| part.count_stored_bytes() as u64).sum();
    let piece_bytes: u64 = pieces.iter().map(|piece| piece.get_length() as u64).sum();
    let buffer_bytes = live_bytes + piece_bytes;
    let required_bytes = buffer_bytes + MIN_MARGIN_BYTES.max(live_bytes / MARGIN_DIVISOR);
    let available_bytes = read_max_buffer_bytes().map_err(|error| {
        TransferError::OutOfMemory(format!("cannot read the available memory: {error}"))
    })?;
    match required_bytes <= available_bytes {
        true => Ok(()),
        false => Err(TransferError::OutOfMemory(format!(
            "the snapshots and the parity piece need {required_bytes} bytes, but only \
             {available_bytes} are available"
        ))),
    }
}
