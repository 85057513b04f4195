//! A single-producer, single-consumer ring of records in a memfd.
//!
//! A record is a marker word, an envelope and a payload, aligned to a cache line. The reader polls
//! the marker itself, so a small message costs one cache line transfer. A record that passes the
//! end of the ring continues in an overflow area, which keeps every record contiguous.
//!
//! Ownership: the writer owns all bytes outside the published, unreleased records. It zeroes the
//! marker of the next record before it publishes one, so the reader never sees a stale marker.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU64, fence};

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};

use crate::message::Envelope;

pub const MAX_PAYLOAD_BYTES: usize = 16 << 10;
const CAPACITY_BYTES: usize = 128 << 10;
const LINE_BYTES: usize = 64;
const MARKER_BYTES: usize = size_of::<u64>();
const PAYLOAD_OFFSET: usize = MARKER_BYTES + size_of::<Envelope>();

// The control words are two cache lines apart, because processors prefetch lines in pairs.
const READ_POSITION_OFFSET: usize = 0;
const READER_ASLEEP_OFFSET: usize = 2 * LINE_BYTES;
const WRITER_ASLEEP_OFFSET: usize = 4 * LINE_BYTES;
const RECORDS_OFFSET: usize = 6 * LINE_BYTES;
const MAPPING_BYTES: usize = RECORDS_OFFSET + CAPACITY_BYTES + get_record_bytes(MAX_PAYLOAD_BYTES);

const fn get_record_bytes(payload_bytes: usize) -> usize {
    (PAYLOAD_OFFSET + payload_bytes).next_multiple_of(LINE_BYTES)
}

fn get_record_offset(position: u64) -> usize {
    RECORDS_OFFSET + position as usize % CAPACITY_BYTES
}

struct Mapping(MmapRaw);

impl Mapping {
    fn map_file(file: &OwnedFd) -> io::Result<Self> {
        let memory = MmapOptions::new().map_raw(file)?;
        if memory.len() != MAPPING_BYTES {
            let length = memory.len();
            return Err(io::Error::other(format!("ring of {length} bytes, not {MAPPING_BYTES}")));
        }
        Ok(Self(memory))
    }

    fn get_word(&self, offset: usize) -> &AtomicU64 {
        assert!(offset.is_multiple_of(LINE_BYTES) && offset < MAPPING_BYTES);
        // SAFETY: the word is aligned and lies inside the mapping, which outlives the reference.
        // While both sides can access it, they do so atomically.
        unsafe { AtomicU64::from_ptr(self.0.as_mut_ptr().add(offset).cast()) }
    }

    /// Sets the flag at `offset`. The fence pairs with that of `take_flag`: either the other side
    /// sees the flag, or this side sees what the other side stored before `take_flag`.
    fn set_flag(&self, offset: usize) {
        self.get_word(offset).store(1, Relaxed);
        fence(SeqCst);
    }

    fn take_flag(&self, offset: usize) -> bool {
        fence(SeqCst);
        let flag = self.get_word(offset);
        flag.load(Relaxed) != 0 && flag.swap(0, Relaxed) != 0
    }
}

pub struct RingWriter {
    mapping: Mapping,
    position: u64,
    /// A lower bound of the reader's position, refreshed only when the ring appears full.
    read_position: u64,
}

impl RingWriter {
    /// Returns the writer of a new ring, and the file for `RingReader::open`.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        let file = memfd_create("respare-ring", MemfdFlags::CLOEXEC)?;
        ftruncate(&file, MAPPING_BYTES as u64)?;
        Ok((Self { mapping: Mapping::map_file(&file)?, position: 0, read_position: 0 }, file))
    }

    /// Publishes a record, or returns false if the ring is full.
    pub fn try_write(&mut self, envelope: &Envelope, payload: &[u8]) -> bool {
        assert!(payload.len() <= MAX_PAYLOAD_BYTES);
        let end = self.position + get_record_bytes(payload.len()) as u64;
        if end - self.read_position >= CAPACITY_BYTES as u64 {
            self.read_position = self.mapping.get_word(READ_POSITION_OFFSET).load(Acquire);
            if end - self.read_position >= CAPACITY_BYTES as u64 {
                return false;
            }
        }
        let offset = get_record_offset(self.position);
        self.mapping.get_word(get_record_offset(end)).store(0, Relaxed);
        // SAFETY: the record starts inside the ring and ends inside the overflow area at the
        // latest. The reader has released its bytes, and reads them only after the marker.
        unsafe {
            let record = self.mapping.0.as_mut_ptr().add(offset);
            record.add(PAYLOAD_OFFSET).copy_from_nonoverlapping(payload.as_ptr(), payload.len());
            record.add(MARKER_BYTES).cast::<Envelope>().write(*envelope);
        }
        self.mapping.get_word(offset).store(payload.len() as u64 + 1, Release);
        self.position = end;
        true
    }

    pub fn request_wakeup(&self) {
        self.mapping.set_flag(WRITER_ASLEEP_OFFSET);
    }

    /// Returns whether the reader asked to be woken after the last record.
    pub fn take_wakeup_request(&self) -> bool {
        self.mapping.take_flag(READER_ASLEEP_OFFSET)
    }
}

pub struct RingReader {
    mapping: Mapping,
    position: u64,
}

impl RingReader {
    pub fn open(file: &OwnedFd) -> io::Result<Self> {
        Ok(Self { mapping: Mapping::map_file(file)?, position: 0 })
    }

    /// Passes the next record to `consume` and releases it. Returns `None` if the ring is empty.
    pub fn try_read<R>(&mut self, consume: impl FnOnce(&Envelope, &[u8]) -> R) -> Option<R> {
        let offset = get_record_offset(self.position);
        let payload_bytes = self.mapping.get_word(offset).load(Acquire).checked_sub(1)? as usize;
        assert!(payload_bytes <= MAX_PAYLOAD_BYTES, "the shared-memory ring is corrupt");
        // SAFETY: the record lies inside the mapping, as in `try_write`. The marker has published
        // it, and the writer leaves it unchanged until the read position passes it.
        let result = unsafe {
            let record = self.mapping.0.as_ptr().add(offset);
            let envelope = record.add(MARKER_BYTES).cast::<Envelope>().read();
            consume(
                &envelope,
                std::slice::from_raw_parts(record.add(PAYLOAD_OFFSET), payload_bytes),
            )
        };
        self.position += get_record_bytes(payload_bytes) as u64;
        self.mapping.get_word(READ_POSITION_OFFSET).store(self.position, Release);
        Some(result)
    }

    pub fn request_wakeup(&self) {
        self.mapping.set_flag(READER_ASLEEP_OFFSET);
    }

    /// Returns whether the writer asked to be woken after the last release.
    pub fn take_wakeup_request(&self) -> bool {
        self.mapping.take_flag(WRITER_ASLEEP_OFFSET)
    }
}
