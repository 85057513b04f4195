//! Follows the write logs of a running process. The result is an estimate, which no seal may rely on.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;

use super::{
    ChangedBlocks, ENTRY_CAPACITY, Entry, OPEN_ENTRY_COUNT, WriteLogs, read_entries, read_header,
};

/// The last block of an entry that extends to the end of its file, as that of a truncation does.
const UNBOUNDED_BLOCK: u64 = (i64::MAX as u64 - 1) >> 16;

#[derive(Default)]
pub struct LogCursor {
    /// By the address of each log, those of its entries that could still grow at the last reading.
    open_entries: HashMap<u64, BTreeMap<u64, Entry>>,
}

impl LogCursor {
    /// Adds the blocks that the process has written since the last call to `blocks`. Returns whether a write
    /// is in progress, which is logged only at its end.
    pub fn read_new_blocks(
        &mut self,
        logs: &WriteLogs,
        process_id: u32,
        blocks: &mut ChangedBlocks,
    ) -> bool {
        let Ok(memory) = File::open(format!("/proc/{process_id}/mem")) else { return false };
        let mut is_writing = false;
        for &(_, address) in logs.locations.iter().filter(|(id, _)| *id == process_id) {
            let Some(header) = read_header(&memory, address) else { continue };
            is_writing |= header.active_count > 0;
            let (previous, end) =
                (self.open_entries.entry(address).or_default(), header.entry_count);
            let start = previous.keys().next().copied().unwrap_or(0);
            let indexes = start.clamp(end.saturating_sub(ENTRY_CAPACITY), end)..end;
            let Some(entries) = read_entries(&memory, address, indexes.clone()) else { continue };
            let mut entries = BTreeMap::from_iter(indexes.zip(entries));
            for (index, entry) in entries.iter().filter(|(_, it)| it.last_block < UNBOUNDED_BLOCK) {
                let first_block = match previous.get(index) {
                    Some(old) if old == entry => continue,
                    Some(old) => old.last_block,
                    None => entry.first_block,
                };
                blocks.entry(entry.inode).or_default().push(first_block..entry.last_block + 1);
            }
            *previous = entries.split_off(&end.saturating_sub(OPEN_ENTRY_COUNT));
        }
        is_writing
    }
}
