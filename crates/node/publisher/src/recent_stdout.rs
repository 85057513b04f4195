//! The latest stdout of this agent's ranks, saved or not, for `respare tail`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use respare_types::{Generation, Rank};
use serde::{Deserialize, Serialize};

const UNREAD_CAPACITY_BYTES: usize = 16 << 10;
/// The capacity for a rank that a command has read.
const FOLLOWED_CAPACITY_BYTES: usize = 1 << 20;

/// The buffer of each rank's latest process.
static BUFFERS: Mutex<BTreeMap<Rank, RecentStdout>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StdoutCursor {
    /// The generation in which the rank's process has started.
    pub launch_generation: Generation,
    /// The number of bytes that this process has written before.
    pub offset: u64,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StdoutExcerpt {
    pub start: StdoutCursor,
    pub bytes: Vec<u8>,
}

struct Buffer {
    start: StdoutCursor,
    bytes: VecDeque<u8>,
    capacity_bytes: usize,
}

#[derive(Clone)]
pub struct RecentStdout(Arc<Mutex<Buffer>>);

impl RecentStdout {
    /// Replaces the buffer of `rank`.
    pub fn register(rank: Rank, launch_generation: Generation) -> Self {
        let start = StdoutCursor { launch_generation, offset: 0 };
        let buffer =
            Buffer { start, bytes: VecDeque::new(), capacity_bytes: UNREAD_CAPACITY_BYTES };
        let stdout = Self(Arc::new(Mutex::new(buffer)));
        BUFFERS.lock().unwrap().insert(rank, stdout.clone());
        stdout
    }

    pub fn append_bytes(&self, bytes: &[u8]) {
        let mut buffer = self.0.lock().unwrap();
        let excess_count = (buffer.bytes.len() + bytes.len()).saturating_sub(buffer.capacity_bytes);
        let old_count = excess_count.min(buffer.bytes.len());
        buffer.bytes.drain(..old_count);
        buffer.bytes.extend(&bytes[excess_count - old_count..]);
        buffer.start.offset += excess_count as u64;
    }
}

/// Returns what remains of the stdout of `rank` from `cursor` on, or from its start if `cursor` is
/// of another process. Returns `None` if this agent has not run `rank`.
pub fn read_recent_stdout(rank: Rank, cursor: Option<StdoutCursor>) -> Option<StdoutExcerpt> {
    let stdout = BUFFERS.lock().unwrap().get(&rank)?.clone();
    let mut buffer = stdout.0.lock().unwrap();
    buffer.capacity_bytes = FOLLOWED_CAPACITY_BYTES;
    let cursor = cursor.filter(|cursor| cursor.launch_generation == buffer.start.launch_generation);
    let read_count = cursor.map_or(0, |cursor| cursor.offset.saturating_sub(buffer.start.offset));
    Some(StdoutExcerpt {
        start: StdoutCursor { offset: buffer.start.offset + read_count, ..buffer.start },
        bytes: buffer.bytes.iter().skip(read_count as usize).copied().collect(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reader_gets_each_remaining_byte_once() {
        let read_from = |generation, offset| {
            let cursor = StdoutCursor { launch_generation: Generation(generation), offset };
            read_recent_stdout(Rank(7), Some(cursor))
                .map(|excerpt| (excerpt.start.offset, excerpt.bytes))
        };
        assert_eq!(read_from(0, 0), None);
        let stdout = RecentStdout::register(Rank(7), Generation(0));
        let bytes = Vec::from_iter((0..UNREAD_CAPACITY_BYTES + 5).map(|index| (index % 251) as u8));
        stdout.append_bytes(b"abc");
        stdout.append_bytes(&bytes);
        assert_eq!(read_from(0, 0), Some((8, bytes[5..].to_vec())));
        stdout.append_bytes(&bytes);
        let offset = 3 + bytes.len() as u64;
        assert_eq!(read_from(0, offset), Some((offset, bytes)));
        RecentStdout::register(Rank(7), Generation(1)).append_bytes(b"restored");
        assert_eq!(read_from(0, offset), Some((0, b"restored".to_vec())));
    }
}
