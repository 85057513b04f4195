//! Spreads long runs of independent file operations over short-lived threads.

use std::thread;

use crate::error::Result;

/// Enough to overlap syncs, and to read at several times the speed of one core.
pub const MAX_THREAD_COUNT: usize = 8;
/// The number of syncs that is worth a thread.
pub const SYNCS_PER_THREAD: usize = 16;

/// Calls `process` on consecutive slices of `items`, each with at least `min_slice_length` items
/// except the last, and returns the results in order.
pub fn process_slices<'a, T: Sync, R: Send>(
    items: &'a [T],
    min_slice_length: usize,
    process: impl Fn(&'a [T]) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let mut slices = items.chunks(items.len().div_ceil(MAX_THREAD_COUNT).max(min_slice_length));
    thread::scope(|scope| {
        let first = slices.next();
        let spawn = |slice| {
            let process = &process;
            (slice, thread::Builder::new().spawn_scoped(scope, move || process(slice)))
        };
        let threads: Vec<_> = slices.map(spawn).collect();
        let others = threads.into_iter().map(|(slice, thread)| match thread {
            Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            // A host with 1,000 agents can be at its limit of threads.
            Err(_) => process(slice),
        });
        first.map(&process).into_iter().chain(others).collect()
    })
}
