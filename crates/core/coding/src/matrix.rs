//! The systematic Cauchy Reed-Solomon code, and its application to byte strings.

use rusty_erasure::kernel::Kernels;
use rusty_erasure::{Matrix, gf};

/// The limit of k + m: the number of elements of GF(2^8).
pub const MAX_SHARD_COUNT: usize = 256;

/// Shard indexes for which no matrix exists.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MatrixError {
    #[error("a coding matrix needs at least one source and one destination")]
    Empty,
    #[error("shard index {0} is not below {MAX_SHARD_COUNT}")]
    IndexTooLarge(u32),
    #[error("shard index {0} appears twice among the sources")]
    DuplicateSource(u32),
}

/// The r x k matrix that computes r shards of a stripe from k of its shards.
///
/// Shard indexes below k are workers, and index k + i is parity row i. Parity row 0 is the XOR of
/// the workers. No row depends on m, so a stripe can gain and lose parity shards.
pub struct CodingMatrix {
    source_count: usize,
    coefficients: Vec<u8>,
    kernels: Kernels,
    /// `coefficients` in the format of `kernels`.
    tables: Vec<u8>,
}

impl CodingMatrix {
    /// Returns the matrix from the shards `sources`, whose count is k, to `destinations`.
    pub fn new(sources: &[u32], destinations: &[u32]) -> Result<Self, MatrixError> {
        if sources.is_empty() || destinations.is_empty() {
            return Err(MatrixError::Empty);
        }
        let mut indexes = sources.iter().chain(destinations);
        if let Some(&index) = indexes.find(|&&index| index as usize >= MAX_SHARD_COUNT) {
            return Err(MatrixError::IndexTooLarge(index));
        }
        if let Some(position) = (1..sources.len()).find(|&i| sources[..i].contains(&sources[i])) {
            return Err(MatrixError::DuplicateSource(sources[position]));
        }
        let source_count = sources.len();
        let select_rows = |indexes: &[u32]| {
            let rows = indexes.iter().flat_map(|&index| generate_row(source_count, index as usize));
            Matrix::from_bytes(indexes.len(), source_count, rows.collect())
        };
        let product = select_rows(sources)
            .and_then(|matrix| select_rows(destinations)?.multiply(&matrix.invert()?))
            .expect("any k distinct rows of a systematic Cauchy matrix are independent");
        let coefficients = product.as_bytes().to_vec();
        let kernels = rusty_erasure::best_kernels();
        Ok(Self { source_count, tables: (kernels.init)(&coefficients), coefficients, kernels })
    }

    /// Returns the r x k coefficients in row-major order.
    pub fn get_coefficients(&self) -> &[u8] {
        &self.coefficients
    }

    /// Overwrites `outputs` with the product of the matrix and `sources`. A source that is shorter
    /// than the outputs counts as padded with zeros.
    ///
    /// # Panics
    /// Unless there are k sources and r outputs, and all outputs have one length that no source
    /// exceeds.
    pub fn apply(&self, sources: &[&[u8]], outputs: &mut [&mut [u8]]) {
        assert_eq!(sources.len(), self.source_count, "wrong number of sources");
        assert_eq!(sources.len() * outputs.len(), self.coefficients.len(), "wrong output count");
        let length = outputs[0].len();
        if sources.iter().all(|source| source.len() == length) {
            return (self.kernels.encode)(&self.tables, sources, outputs);
        }
        outputs.iter_mut().for_each(|output| output.fill(0));
        for (column, source) in sources.iter().enumerate() {
            self.accumulate(column, source, outputs);
        }
    }

    /// Adds the product of matrix column `column` and `source` to the start of `outputs`.
    ///
    /// # Panics
    /// Unless there are r outputs, each at least as long as `source`.
    pub fn accumulate(&self, column: usize, source: &[u8], outputs: &mut [&mut [u8]]) {
        let mut prefixes: Vec<_> = outputs.iter_mut().map(|row| &mut row[..source.len()]).collect();
        (self.kernels.update)(&self.tables, self.source_count, column, source, &mut prefixes);
    }
}

/// Adds `source` to `destination`. In GF(2^8) that is XOR, and also the subtraction.
///
/// # Panics
/// If the lengths differ.
pub fn add_bytes(source: &[u8], destination: &mut [u8]) {
    assert_eq!(source.len(), destination.len(), "source and destination lengths differ");
    destination.iter_mut().zip(source).for_each(|(sum, byte)| *sum ^= byte);
}

/// Returns the coefficients of shard `shard_index` over the `worker_count` worker shards.
fn generate_row(worker_count: usize, shard_index: usize) -> impl Iterator<Item = u8> {
    (0..worker_count).map(move |column| match shard_index < worker_count {
        true => u8::from(column == shard_index),
        // The Cauchy element 1 / (x + y), with each column scaled so that row x = k is all ones.
        false => gf::mul((worker_count ^ column) as u8, gf::inv((shard_index ^ column) as u8)),
    })
}
