//! Divides the grid into one rectangle per rank, with ocean cells in proportion to rank weights.
//!
//! The grid is cut into about sqrt(rank count) bands of rows, and each band into tiles. Bands may
//! differ in their number of tiles, so tiles are nearly square for a prime rank count too.

use std::ops::Range;

use crate::grid::{Grid, Rectangle, intersect_ranges};

struct Band {
    rows: Range<i64>,
    ranks: Range<usize>,
}

pub struct Decomposition {
    pub grid: Grid,
    weights: Vec<u64>,
    bands: Vec<Band>,
}

impl Decomposition {
    /// `weights` has one positive entry per rank.
    pub fn new(grid: Grid, weights: Vec<u64>) -> Self {
        let rank_count = weights.len();
        let band_count = rank_count.isqrt();
        let band_ranks: Vec<_> = (0..band_count)
            .map(|band| band * rank_count / band_count..(band + 1) * rank_count / band_count)
            .collect();
        let band_weights: Vec<u64> =
            band_ranks.iter().map(|ranks| weights[ranks.clone()].iter().sum()).collect();
        let row_sizes: Vec<_> =
            (0..grid.row_count).map(|row| grid.count_wet_cells_in_row(row)).collect();
        let bands = std::iter::zip(partition_by_weight(&row_sizes, &band_weights), band_ranks)
            .map(|(rows, ranks)| Band { rows, ranks })
            .collect();
        Self { grid, weights, bands }
    }

    pub fn get_tile(&self, rank: usize) -> Rectangle {
        let band = &self.bands[self.bands.partition_point(|band| band.ranks.end <= rank)];
        self.cut_band(band).swap_remove(rank - band.ranks.start).1
    }

    /// Returns the rank and tile of at least every tile that overlaps `rows`, in rank order.
    pub fn find_tiles(&self, rows: &Range<i64>) -> Vec<(usize, Rectangle)> {
        self.bands
            .iter()
            .filter(|band| !intersect_ranges(&band.rows, rows).is_empty())
            .flat_map(|band| self.cut_band(band))
            .collect()
    }

    fn cut_band(&self, band: &Band) -> Vec<(usize, Rectangle)> {
        let column_count = self.grid.column_count as usize;
        let mut differences = vec![0_i64; column_count + 1];
        for columns in band.rows.clone().flat_map(|row| self.grid.get_wet_columns(row)) {
            differences[columns.start as usize] += 1;
            differences[columns.end as usize] -= 1;
        }
        let column_sizes: Vec<_> = differences[..column_count]
            .iter()
            .scan(0, |size, difference| {
                *size += difference;
                Some(*size as u64)
            })
            .collect();
        let tiles = partition_by_weight(&column_sizes, &self.weights[band.ranks.clone()])
            .into_iter()
            .map(|columns| Rectangle { columns, rows: band.rows.clone() });
        band.ranks.clone().zip(tiles).collect()
    }
}

/// Splits the indexes of `sizes` into consecutive ranges whose sums are proportional to `weights`.
fn partition_by_weight(sizes: &[u64], weights: &[u64]) -> Vec<Range<i64>> {
    let total_size = u128::from(sizes.iter().sum::<u64>());
    let total_weight = u128::from(weights.iter().sum::<u64>());
    let (mut end, mut cumulative_size, mut cumulative_weight) = (0, 0, 0);
    let mut ranges = Vec::with_capacity(weights.len());
    for &weight in weights {
        let start = end;
        cumulative_weight += u128::from(weight);
        let target_size = (total_size * cumulative_weight / total_weight) as u64;
        while end < sizes.len() && cumulative_size + sizes[end] / 2 <= target_size {
            cumulative_size += sizes[end];
            end += 1;
        }
        ranges.push(start as i64..end as i64);
    }
    ranges
}
