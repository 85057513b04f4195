//! The header of a snapshot, which the regions follow without padding.
//!
//! It is `HEADER_TAG`, the length of the next part as 7 bytes, the region table, and zeros up to a
//! multiple of `HEADER_ALIGNMENT`.
//!
//! A *packed* snapshot is the packed stream of each region's whole pages, the header, the rest of each
//! region, and the offset of the header as 8 bytes.

use std::collections::HashMap;

use respare_coding::{ChecksumMismatch, SnapshotView};

const LENGTH_BYTES: usize = size_of::<u64>();
/// No packed stream starts with this byte, because it is no predictor's index.
const HEADER_TAG: u8 = 0xff;
const HEADER_ALIGNMENT: usize = 64;

/// Returns the header of a snapshot of regions with these names and sizes.
pub fn encode_header(table: &[(&str, usize)]) -> Vec<u8> {
    let mut header =
        postcard::to_extend(table, vec![0; LENGTH_BYTES]).expect("a table is serializable");
    let table_bytes = (header.len() - LENGTH_BYTES) as u64;
    header[..LENGTH_BYTES].copy_from_slice(&table_bytes.to_be_bytes());
    header[0] = HEADER_TAG;
    header.resize(header.len().next_multiple_of(HEADER_ALIGNMENT), 0);
    header
}

/// The verified region table of a snapshot.
pub struct RegionTable {
    /// The length of the packed stream before the header; 0 unless the snapshot is packed.
    pub packed_bytes: usize,
    pub header_bytes: usize,
    /// The name and size of each region, in the order of their bytes.
    pub entries: Vec<(String, usize)>,
    indexes: HashMap<String, usize>,
}

impl RegionTable {
    pub fn read(snapshot: &SnapshotView) -> Result<Self, ChecksumMismatch> {
        let read_word = |offset: usize| -> Result<[u8; LENGTH_BYTES], ChecksumMismatch> {
            let bytes = snapshot.read_verified(offset..offset + LENGTH_BYTES)?;
            Ok(bytes.try_into().expect("the range has 8 bytes"))
        };
        let packed_bytes = match read_word(0)?[0] {
            HEADER_TAG => 0,
            _ => u64::from_le_bytes(read_word(snapshot.get_length() - LENGTH_BYTES)?) as usize,
        };
        let mut length = read_word(packed_bytes)?;
        length[0] = 0;
        let table_end = LENGTH_BYTES + u64::from_be_bytes(length) as usize;
        let table_range = packed_bytes + LENGTH_BYTES..packed_bytes + table_end;
        let entries: Vec<(String, usize)> =
            postcard::from_bytes(&snapshot.read_verified(table_range)?)
                .expect("a verified table is well formed");
        let indexes = entries.iter().map(|(name, _)| name.clone()).zip(0..).collect();
        let header_bytes = table_end.next_multiple_of(HEADER_ALIGNMENT);
        Ok(Self { packed_bytes, header_bytes, entries, indexes })
    }

    pub fn find_index(&self, name: &str) -> Option<usize> {
        self.indexes.get(name).copied()
    }

    pub fn get_size(&self, name: &str) -> Option<usize> {
        self.find_index(name).map(|index| self.entries[index].1)
    }
}
