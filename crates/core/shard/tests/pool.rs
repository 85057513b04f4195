//! Reuse, resizing and limits of the buffer pool.

use std::collections::HashSet;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use respare_shard::{BufferPool, Mapping, Part, PartLabel, Shard, borrow_shard};
use respare_types::{Rank, Step};

const MIB: usize = 1 << 20;

#[test]
fn rank_gets_its_previous_buffer_and_shares_its_bytes() {
    let pool = BufferPool::new();
    let buffers = [0, 1, 2].map(|rank| pool.acquire(5 * MIB, Some(Rank(rank))).unwrap());
    let id = buffers[1].get_id();
    // SAFETY: the test accesses one mapping at a time, and the buffer is never resized.
    let mut mapping = unsafe { Mapping::new(&buffers[1], buffers[1].len()) }.unwrap();
    drop(buffers);
    let buffer = pool.acquire(5 * MIB, Some(Rank(1))).unwrap();
    assert_eq!(buffer.get_id(), id);
    mapping[5 * MIB - 1] = 42;
    assert_eq!(buffer[5 * MIB - 1], 42);
}

#[test]
fn changing_sizes_keep_two_buffers_of_about_that_size() {
    let pool = BufferPool::new();
    let (mut saved, mut ids) = (pool.acquire(0, None).unwrap(), HashSet::new());
    for length in (1..60).chain((0..60).rev()).chain([80, 1, 80]).map(|count| count * 100_003) {
        let mut next = pool.acquire(length, None).unwrap();
        assert!((length..=length + length / 32 + (64 << 10)).contains(&next.len()));
        next.fill(1);
        ids.insert(next.get_id());
        drop(std::mem::replace(&mut saved, next));
    }
    assert_eq!(ids.len(), 2);
}

#[test]
fn reserved_buffers_are_acquired_without_further_allocation() {
    let pool = BufferPool::new();
    pool.reserve(3, MIB);
    pool.reserve(3, 4 * MIB);
    let buffers = [(); 3].map(|()| pool.acquire(4 * MIB, None).unwrap());
    let ids: HashSet<_> = buffers.iter().map(|buffer| buffer.get_id()).collect();
    drop(buffers);
    let spread = pool.acquire_spread(12 * MIB).unwrap();
    assert_eq!(spread.iter().map(|buffer| buffer.get_id()).collect::<HashSet<_>>(), ids);
    assert_eq!(pool.get_idle_bytes(), 0);
}

#[test]
fn spread_reservation_frees_buffers_beyond_its_total() {
    let pool = BufferPool::new();
    drop([MIB, 4 * MIB, 2 * MIB].map(|length| pool.acquire(length, None).unwrap()));
    pool.reserve_spread(6 * MIB);
    assert_eq!(pool.get_idle_bytes(), 6 * MIB);
    let buffers = pool.acquire_spread(6 * MIB).unwrap();
    assert_eq!((buffers.len(), pool.get_idle_bytes()), (2, 0));
}

#[test]
fn trim_frees_pages_that_are_still_open_elsewhere() {
    let pool = BufferPool::new();
    let buffers = [MIB, 2 * MIB].map(|length| pool.acquire(length, None).unwrap());
    let duplicate = rustix::io::dup(&buffers[0]).unwrap();
    drop(buffers);
    pool.trim(1);
    assert_eq!(pool.get_idle_bytes(), 2 * MIB);
    assert_eq!(rustix::fs::fstat(duplicate).unwrap().st_blocks, 0);
}

#[test]
fn reclaiming_shrinks_and_frees_but_grows_nothing() {
    let pool = BufferPool::new();
    let lengths = [(MIB, Some(Rank(0))), (8 * MIB, Some(Rank(1))), (2 * MIB, None)];
    drop(lengths.map(|(length, rank)| pool.acquire(length, rank).unwrap()));
    drop(pool.get_piece_pool().acquire(MIB, None).unwrap());
    let buffers = pool.reclaim_idle(&[(8 * MIB, Rank(0)), (MIB, Rank(1))]);
    assert!(buffers.iter().all(|buffer| buffer.as_ref().unwrap().is_fitting(MIB)));
    assert_eq!([pool.get_idle_bytes(), pool.get_piece_pool().get_idle_bytes()], [0, 0]);
}

#[test]
fn too_little_memory_is_an_error() {
    let error = BufferPool::new().acquire(1 << 46, None).unwrap_err();
    assert_eq!(error.source.kind(), std::io::ErrorKind::OutOfMemory);
    assert!(error.to_string().contains("70368744177664 bytes"), "{error}");
}

#[test]
fn acquire_reuses_the_buffer_of_a_shard_that_only_a_scrub_holds() {
    let pool = BufferPool::new();
    let buffer = pool.acquire(1, None).unwrap();
    let id = buffer.get_id();
    let part = Part::from_buffer(PartLabel::Parity, buffer, 1, vec![0]);
    let shard = Arc::new(Shard::new(Step(0), vec![part]));
    let acquisition = borrow_shard(&Arc::downgrade(&shard), |_| {
        drop(shard);
        let acquisition = thread::spawn(move || pool.acquire(1, None).unwrap().get_id());
        // An `acquire` that does not wait allocates another buffer in this time.
        thread::sleep(Duration::from_millis(100));
        acquisition
    });
    assert_eq!(acquisition.unwrap().join().unwrap(), id);
}
