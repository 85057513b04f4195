//! The header of a snapshot, which the regions follow without padding.
//!
//! It is the length of the next part as 8 bytes, the region table, and zeros up to a multiple of
//! `HEADER_ALIGNMENT`.

use std::collections::HashMap;

use respare_coding::{ChecksumMismatch, SnapshotView};

const LENGTH_BYTES: usize = size_of::<u64>();
const HEADER_ALIGNMENT: usize = 64;

/// Returns the header of a snapshot of regions with these names and sizes.
pub fn encode_header(table: &[(&str, usize)]) -> Vec<u8> {
    let mut header =
        postcard::to_extend(table, vec![0; LENGTH_BYTES]).expect("a table is serializable");
    let table_bytes = (header.len() - LENGTH_BYTES) as u64;
    header[..LENGTH_BYTES].copy_from_slice(&table_bytes.to_le_bytes());
    header.resize(header.len().next_multiple_of(HEADER_ALIGNMENT), 0);
    header
}

/// The verified region table of a snapshot.
pub struct RegionTable {
    /// The offset of the first region.
    pub header_bytes: usize,
    /// The name and size of each region, in the order of their bytes.
    pub entries: Vec<(String, usize)>,
    indexes: HashMap<String, usize>,
}

impl RegionTable {
    pub fn read(snapshot: &SnapshotView) -> Result<Self, ChecksumMismatch> {
        let length = snapshot.read_verified(0..LENGTH_BYTES)?;
        let length = length.try_into().expect("the range has 8 bytes");
        let table_end = LENGTH_BYTES + u64::from_le_bytes(length) as usize;
        let entries: Vec<(String, usize)> =
            postcard::from_bytes(&snapshot.read_verified(LENGTH_BYTES..table_end)?)
                .expect("a verified table is well formed");
        let indexes = entries.iter().map(|(name, _)| name.clone()).zip(0..).collect();
        Ok(Self { header_bytes: table_end.next_multiple_of(HEADER_ALIGNMENT), entries, indexes })
    }

    pub fn find_index(&self, name: &str) -> Option<usize> {
        self.indexes.get(name).copied()
    }

    pub fn get_size(&self, name: &str) -> Option<usize> {
        self.find_index(name).map(|index| self.entries[index].1)
    }
}
