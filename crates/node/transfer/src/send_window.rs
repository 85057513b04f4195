//! Limits how far the senders of a full-speed lane run ahead of its reducer.
//!
//! TCP limits each connection alone. In a wide stripe, the connections together would put a large
//! part of the shard into the network at once, and then wait for retransmissions.
//!
//! A *turn* is one block on one stream, in the order of `send_inputs_in_turn`. A lane may send turn
//! t once its reducer has read turn t - `turn_count`. So the least turn that is unfinished anywhere
//! is always permitted, and the window cannot deadlock.

use std::sync::atomic::{AtomicUsize, Ordering};

use respare_coding::SEGMENT_BYTES;
use tokio::sync::Semaphore;

use crate::plan::BLOCK_SEGMENTS;

/// Up to 4 MiB of inputs in flight per lane.
const TURN_COUNT: usize = 16;

pub struct SendWindow {
    /// For each stream to a reducer, in the order of positions, the blocks that it may send.
    permits: Vec<Semaphore>,
    /// Modulo the stream count, the index of the stream that gets the next permit.
    next_index: AtomicUsize,
}

impl SendWindow {
    /// `first_index` is that of the stream with the first turn, modulo `stream_count`. `max_bytes` is the
    /// lane's share of the host's socket memory.
    pub fn new(stream_count: usize, first_index: usize, max_bytes: usize) -> Self {
        let turn_count = (max_bytes / (BLOCK_SEGMENTS * SEGMENT_BYTES)).clamp(1, TURN_COUNT);
        let permits = (0..stream_count).map(|_| Semaphore::new(0)).collect();
        let window = Self { permits, next_index: first_index.into() };
        (0..turn_count).for_each(|_| window.permit_next_turn());
        window
    }

    /// Called after the reducer has read one block of one input.
    pub fn permit_next_turn(&self) {
        let index = self.next_index.fetch_add(1, Ordering::Relaxed);
        if let Some(index) = index.checked_rem(self.permits.len()) {
            self.permits[index].add_permits(1);
        }
    }

    /// Called after the reducer's last block. Other reducers can have more blocks.
    pub fn permit_all_turns(&self) {
        self.permits.iter().for_each(Semaphore::close);
    }

    /// Waits until the stream at `stream_index` may send its next block.
    pub async fn wait_for_turn(&self, stream_index: usize) {
        if let Ok(permit) = self.permits[stream_index].acquire().await {
            permit.forget();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn take_permits(window: &SendWindow) -> Vec<usize> {
        let count_permits = |index| {
            (0..100).take_while(|_| window.wait_for_turn(index).now_or_never().is_some()).count()
        };
        (0..window.permits.len()).map(count_permits).collect()
    }

    #[test]
    fn permits_start_at_the_next_position_and_follow_the_reducer() {
        let window = SendWindow::new(TURN_COUNT + 2, 3, usize::MAX);
        let mut expected = vec![1; TURN_COUNT + 2];
        expected[1..3].fill(0);
        assert_eq!(take_permits(&window), expected);
        window.permit_next_turn();
        assert_eq!(take_permits(&window)[..3], [0, 1, 0]);
        window.permit_all_turns();
        assert_eq!(take_permits(&window), [100; TURN_COUNT + 2]);
    }
}
