//! One labelled byte string of a shard, and the memory that holds it.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use memmap2::MmapMut;
use respare_coding::{
    ChecksumMismatch, SEGMENT_BYTES, SegmentTable, SnapshotView, compute_checksum,
};

use crate::holder::is_sharing_enabled;
use crate::{Buffer, LiveMemory, PartLabel, PartManifest, SlotList, SlotLoan};

#[derive(Clone, Debug)]
pub enum Storage {
    /// The storage of every saved snapshot.
    Slots(Arc<SlotList>),
    /// Bytes of a pooled buffer.
    Buffer {
        buffer: Arc<Buffer>,
        offset: usize,
    },
    /// A file on tmpfs. It is read with system calls, so truncation is an error and not a SIGBUS.
    File(Arc<File>),
    Heap(Arc<Vec<u8>>),
    /// Bytes of an anonymous mapping. Unlike the heap, it returns its pages to the kernel on drop.
    Anonymous {
        mapping: Arc<MmapMut>,
        offset: usize,
    },
    Live(Arc<LiveMemory>),
    /// Every `stride`-th segment of `part`.
    Strided {
        part: Arc<Part>,
        first_segment: usize,
        stride: usize,
    },
}

/// Bytes that cannot be read or that are corrupt. In both cases the shard is an erasure.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("cannot access {label}: {source}")]
    Io { label: PartLabel, source: io::Error },
    #[error("{label} is corrupt: {source}")]
    Corrupt { label: PartLabel, source: ChecksumMismatch },
    #[error("a manifest does not match its digest")]
    ManifestCorrupt,
}

/// An immutable byte string. Clones share its memory.
#[derive(Clone, Debug)]
pub struct Part {
    manifest: Arc<PartManifest>,
    storage: Storage,
}

impl Part {
    /// # Panics
    /// Unless `manifest` has one checksum per segment.
    pub fn new(manifest: PartManifest, storage: Storage) -> Self {
        assert!(manifest.has_checksum_per_segment(), "{} lacks checksums", manifest.label);
        Self { manifest: Arc::new(manifest), storage }
    }

    /// Returns the first `length` bytes of `buffer`, whose segment checksums the writer computed.
    pub fn from_buffer(
        label: PartLabel,
        buffer: Buffer,
        length: usize,
        checksums: Vec<u64>,
    ) -> Self {
        assert!(length <= buffer.len(), "length {length} exceeds the buffer of {label}");
        let storage = Storage::Slots(Arc::new(SlotList::from_buffer(buffer, checksums.len())));
        Self::new(PartManifest { label, length, checksums }, storage)
    }

    /// Returns the snapshot of `length` bytes that a rank has copied to the slots of `loan`.
    pub fn from_loan(label: PartLabel, loan: SlotLoan, length: usize, table: SegmentTable) -> Self {
        let SegmentTable { slots, checksums } = table;
        assert_eq!(slots.len(), checksums.len(), "{label} lacks slots");
        let storage = Storage::Slots(Arc::new(loan.finish_copy(slots)));
        Self::new(PartManifest { label, length, checksums }, storage)
    }

    /// Returns `memory`, whose segment checksums the rank computed.
    pub fn from_live_memory(label: PartLabel, memory: LiveMemory, checksums: Vec<u64>) -> Self {
        let manifest = PartManifest { label, length: memory.get_length(), checksums };
        Self::new(manifest, Storage::Live(Arc::new(memory)))
    }

    pub fn from_bytes(label: PartLabel, bytes: Vec<u8>) -> Self {
        let checksums = respare_coding::compute_segment_checksums(&bytes);
        let manifest = PartManifest { label, length: bytes.len(), checksums };
        Self::new(manifest, Storage::Heap(Arc::new(bytes)))
    }

    /// Returns the bytes in `range` of the anonymous `mapping`.
    pub fn from_mapping(label: PartLabel, mapping: Arc<MmapMut>, range: Range<usize>) -> Self {
        let checksums = respare_coding::compute_segment_checksums(&mapping[range.clone()]);
        let manifest = PartManifest { label, length: range.len(), checksums };
        Self::new(manifest, Storage::Anonymous { mapping, offset: range.start })
    }

    /// Reads `file` once to compute its checksums. The file must not change afterwards.
    pub fn from_file(label: PartLabel, file: File) -> io::Result<Self> {
        let length = file.metadata()?.len() as usize;
        let mut scratch = vec![0; length.min(SEGMENT_BYTES)];
        let checksums = (0..length).step_by(SEGMENT_BYTES).map(|offset| {
            let segment = &mut scratch[..SEGMENT_BYTES.min(length - offset)];
            file.read_exact_at(segment, offset as u64).map(|()| compute_checksum(segment))
        });
        let checksums = checksums.collect::<io::Result<_>>()?;
        Ok(Self::new(PartManifest { label, length, checksums }, Storage::File(Arc::new(file))))
    }

    /// Returns every `stride`-th of `segments`, which must not be empty, without copying them.
    pub fn select_segments(&self, segments: Range<usize>, stride: usize) -> Self {
        let PartManifest { length, checksums, .. } = &*self.manifest;
        let first_segment = segments.start;
        let indexes = segments.step_by(stride);
        let lengths =
            indexes.clone().map(|index| SEGMENT_BYTES.min(length - index * SEGMENT_BYTES));
        let checksums = indexes.map(|index| checksums[index]).collect();
        let manifest = PartManifest { label: PartLabel::Slice, length: lengths.sum(), checksums };
        Self::new(
            manifest,
            Storage::Strided { part: Arc::new(self.clone()), first_segment, stride },
        )
    }

    pub fn get_manifest(&self) -> &PartManifest {
        &self.manifest
    }

    /// Returns the length without the segments that a holder has, or will have after the commit.
    pub fn count_stored_bytes(&self) -> usize {
        self.manifest.length
            - match &self.storage {
                Storage::Slots(slots) => slots.count_shared_bytes(),
                Storage::Live(memory) => memory.get_packing().count_shared_bytes(),
                _ => 0,
            }
    }

    pub fn get_storage(&self) -> &Storage {
        &self.storage
    }

    /// Returns the buffer of a part that `from_buffer` has created.
    pub fn get_buffer(&self) -> Option<&Buffer> {
        self.get_slot_list()?.get_contiguous_buffer()
    }

    /// Returns `None` unless the storage is `Storage::Slots`.
    pub fn get_slot_list(&self) -> Option<&Arc<SlotList>> {
        if let Storage::Slots(slots) = &self.storage { Some(slots) } else { None }
    }

    /// Returns `None` unless the storage is `Storage::Slots`.
    pub fn create_view(&self) -> Option<SnapshotView<'_>> {
        let (slots, PartManifest { length, checksums, .. }) =
            (self.get_slot_list()?, &*self.manifest);
        Some(SnapshotView::from_slots(*length, checksums, |index| slots.read_slot(index)))
    }

    /// Returns the file that holds the segment at `offset` of this part, and its offset there.
    pub fn locate_in_file(&self, offset: usize) -> Option<(BorrowedFd<'_>, usize)> {
        match &self.storage {
            Storage::Buffer { buffer, offset: start } => Some((buffer.as_fd(), start + offset)),
            Storage::Slots(_) if is_sharing_enabled() => None,
            Storage::Slots(slots) => slots.locate_segment(offset / SEGMENT_BYTES),
            Storage::File(file) => Some((file.as_fd(), offset)),
            Storage::Heap(_) | Storage::Anonymous { .. } | Storage::Live(_) => None,
            Storage::Strided { part, first_segment, stride } => {
                part.locate_in_file(convert_strided_offset(offset, *first_segment, *stride))
            }
        }
    }

    /// Returns the bytes in `range` without verifying them. They are copied to `scratch` only if
    /// they are not contiguous in this process.
    pub fn read_range<'a>(
        &'a self,
        range: Range<usize>,
        scratch: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], ReadError> {
        let result = match &self.storage {
            Storage::Buffer { buffer, offset } => return Ok(&buffer[*offset..][range]),
            Storage::Slots(slots) => {
                let indexes = range.start / SEGMENT_BYTES..range.end.div_ceil(SEGMENT_BYTES);
                let bytes = match indexes.len() {
                    // A restore can free a shared segment's slot at any time.
                    1 if !is_sharing_enabled() => slots.read_slot(indexes.start),
                    _ => {
                        scratch.clear();
                        for index in indexes {
                            slots.append_slot(index, scratch).map_err(|source| ReadError::Io {
                                label: self.manifest.label.clone(),
                                source,
                            })?;
                        }
                        scratch
                    }
                };
                let start = bytes.len().min(range.start % SEGMENT_BYTES);
                return Ok(&bytes[start..][..range.len()]);
            }
            Storage::Heap(bytes) => return Ok(&bytes[range]),
            Storage::Anonymous { mapping, offset } => return Ok(&mapping[*offset..][range]),
            Storage::File(file) => {
                scratch.resize(range.len(), 0);
                file.read_exact_at(scratch, range.start as u64)
            }
            Storage::Live(memory) => {
                scratch.resize(range.len(), 0);
                memory.read_exact_at(scratch, range.start)
            }
            Storage::Strided { part, first_segment, stride } => {
                let end_in_segment = range.start % SEGMENT_BYTES + range.len();
                assert!(end_in_segment <= SEGMENT_BYTES, "{range:?} spans strided segments");
                let start = convert_strided_offset(range.start, *first_segment, *stride);
                return part.read_range(start..start + range.len(), scratch);
            }
        };
        result.map_err(|source| ReadError::Io { label: self.manifest.label.clone(), source })?;
        Ok(scratch)
    }

    /// Like `read_range` for one segment, which it also verifies.
    pub fn read_segment<'a>(
        &'a self,
        segment_index: usize,
        scratch: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], ReadError> {
        let PartManifest { label, length, checksums } = &*self.manifest;
        let start = segment_index * SEGMENT_BYTES;
        let segment = self.read_range(start..(start + SEGMENT_BYTES).min(*length), scratch)?;
        if compute_checksum(segment) != checksums[segment_index] {
            let source = ChecksumMismatch { segment_index };
            return Err(ReadError::Corrupt { label: label.clone(), source });
        }
        Ok(segment)
    }

    /// Writes all bytes to `writer`, verifying each segment first.
    pub fn write_verified(&self, mut writer: impl Write) -> Result<(), ReadError> {
        let mut scratch = Vec::new();
        (0..self.manifest.checksums.len()).try_for_each(|segment_index| {
            let result = writer.write_all(self.read_segment(segment_index, &mut scratch)?);
            result.map_err(|source| ReadError::Io { label: self.manifest.label.clone(), source })
        })
    }

    /// Returns a verified copy of all bytes.
    pub fn read_verified(&self) -> Result<Vec<u8>, ReadError> {
        let mut bytes = Vec::with_capacity(self.manifest.length);
        self.write_verified(&mut bytes).map(|()| bytes)
    }
}

/// Converts an offset in `Storage::Strided` to one in its underlying part.
fn convert_strided_offset(offset: usize, first_segment: usize, stride: usize) -> usize {
    (first_segment + offset / SEGMENT_BYTES * stride) * SEGMENT_BYTES + offset % SEGMENT_BYTES
}
