//! Divides a copy among temporary threads.

use std::ops::Deref;
use std::sync::Mutex;
use std::thread;

/// The segments that a thread takes at once. A late or slow thread takes fewer batches.
pub(crate) const BATCH_SEGMENTS: usize = 32;

/// Calls `run` for each item, on this thread and up to `thread_count - 1` temporary ones.
pub(crate) fn run_on_threads<T>(
    items: impl Iterator<Item = T> + Send,
    thread_count: usize,
    run: impl Fn(T) + Sync,
) {
    let queue = Mutex::new(items);
    let take_item = || queue.lock().expect("no holder of the queue panics").next();
    let run_items = || std::iter::from_fn(take_item).for_each(&run);
    thread::scope(|scope| {
        for _ in 1..thread_count {
            // The other threads take the items of one that cannot start.
            let _ = thread::Builder::new().spawn_scoped(scope, run_items);
        }
        run_items();
    });
}

/// Returns the pieces of each `unit_bytes` of the concatenation of `regions`.
pub(crate) fn split_into_units<T: Deref<Target = [u8]>>(
    regions: impl IntoIterator<Item = T>,
    unit_bytes: usize,
    split_at: fn(T, usize) -> (T, T),
) -> Vec<Vec<T>> {
    let (mut units, mut length) = (Vec::<Vec<T>>::new(), 0);
    for mut region in regions {
        while !region.is_empty() {
            let head_bytes = region.len().min(unit_bytes - length % unit_bytes);
            let (head, tail) = split_at(region, head_bytes);
            units.resize_with(length / unit_bytes + 1, || Vec::with_capacity(1));
            units[length / unit_bytes].push(head);
            (region, length) = (tail, length + head_bytes);
        }
    }
    units
}
