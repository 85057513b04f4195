//! Verification of shards in every kind of storage.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rand::RngCore;
use respare_coding::{ChecksumMismatch, SEGMENT_BYTES, compute_segment_checksums};
use respare_shard::{BufferPool, LiveMemory, Part, PartLabel, ReadError, Shard};
use respare_types::{Rank, Step};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::time::{ClockId, clock_gettime};

const LABEL: PartLabel = PartLabel::Snapshot(Rank(3));

fn create_bytes() -> Vec<u8> {
    let mut bytes = vec![0; 3 * SEGMENT_BYTES + 17];
    rand::rng().fill_bytes(&mut bytes);
    bytes
}

fn create_buffer_part(bytes: &[u8]) -> Part {
    let mut buffer = BufferPool::new().acquire(bytes.len(), None).unwrap();
    buffer[..bytes.len()].copy_from_slice(bytes);
    Part::from_buffer(LABEL, buffer, bytes.len(), compute_segment_checksums(bytes))
}

/// A segment spans more ranges than one `process_vm_readv` accepts.
fn create_live_part(pid: u32, bytes: &[u8], header_bytes: usize) -> Part {
    let addresses = bytes[header_bytes..].chunks(23).map(|piece| piece.as_ptr_range());
    let ranges = addresses.flat_map(|range| [range.start as usize..range.end as usize, 0..0]);
    let memory = LiveMemory::new(pid, bytes[..header_bytes].to_vec(), ranges);
    Part::from_live_memory(LABEL, memory, compute_segment_checksums(bytes))
}

fn create_file(bytes: &[u8]) -> File {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(bytes).unwrap();
    file
}

#[test]
fn bytes_and_digest_do_not_depend_on_the_storage() {
    let bytes = create_bytes();
    let expected = Shard::new(Step(1), vec![Part::from_bytes(LABEL, bytes.clone())]);
    let live_parts = [0, 9, SEGMENT_BYTES + 1, bytes.len()]
        .map(|header_bytes| create_live_part(std::process::id(), &bytes, header_bytes));
    let parts = [create_buffer_part(&bytes), Part::from_file(LABEL, create_file(&bytes)).unwrap()];
    for part in parts.into_iter().chain(live_parts) {
        assert!(part.read_verified().unwrap() == bytes);
        let shard = Shard::new(Step(1), vec![part]);
        shard.verify().unwrap();
        assert_eq!(shard.get_digest(), expected.get_digest());
    }
    assert_ne!(
        Shard::new(Step(2), expected.get_parts().to_vec()).get_digest(),
        expected.get_digest()
    );
}

#[test]
fn scrub_finds_a_flipped_bit() {
    let bytes = create_bytes();
    let shard = Shard::new(Step(1), vec![create_buffer_part(&bytes)]);
    let buffer = shard.find_part(&LABEL).unwrap().get_buffer().unwrap();
    let file = std::fs::File::from(rustix::io::dup(buffer).unwrap());
    file.write_all_at(&[bytes[2 * SEGMENT_BYTES] ^ 1], 2 * SEGMENT_BYTES as u64).unwrap();
    assert!(matches!(
        shard.verify(),
        Err(ReadError::Corrupt { label: LABEL, source: ChecksumMismatch { segment_index: 2 } })
    ));
}

#[test]
fn truncated_file_is_an_error() {
    let file = create_file(&create_bytes());
    let part = Part::from_file(LABEL, file.try_clone().unwrap()).unwrap();
    file.set_len(10).unwrap();
    assert!(matches!(part.read_verified(), Err(ReadError::Io { .. })));
}

#[test]
fn live_memory_of_an_exited_rank_is_an_error() {
    let mut child = std::process::Command::new("true").spawn().unwrap();
    child.wait().unwrap();
    let part = create_live_part(child.id(), &create_bytes(), 0);
    assert!(matches!(part.read_verified(), Err(ReadError::Io { .. })));
}

#[test]
fn files_are_freed_off_the_thread_that_drops_their_shard() {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let create_part = || {
        let mut file = File::from(memfd_create("restart", MemfdFlags::CLOEXEC).unwrap());
        file.write_all(&vec![1; 256 << 20]).unwrap();
        Part::from_file(LABEL, file).unwrap()
    };
    let (part, shard) = (create_part(), Shard::new(Step(0), vec![create_part()]));
    let start = read_cpu_time();
    drop(part);
    let part_time = read_cpu_time() - start;
    drop(shard);
    let shard_time = read_cpu_time() - start - part_time;
    assert!(shard_time < part_time / 4, "shard: {shard_time:?}, bare part: {part_time:?}");
}
