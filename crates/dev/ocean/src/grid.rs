//! The global grid and its coastline. Row 0 is the southernmost row, column 0 the westernmost.

use std::ops::Range;

use crate::physics::{BASIN_WIDTH_METERS, approximate_sine};

/// An elliptical island, in fractions of the basin's width and height.
struct Island {
    center: (f64, f64),
    radii: (f64, f64),
}

/// Ordered from west to east; their column ranges are disjoint.
const ISLANDS: [Island; 2] = [
    Island { center: (0.36, 0.17), radii: (0.07, 0.03) },
    Island { center: (0.66, 0.72), radii: (0.035, 0.06) },
];

/// A range of cells. It may extend beyond the grid, where every cell is land.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rectangle {
    pub columns: Range<i64>,
    pub rows: Range<i64>,
}

impl Rectangle {
    pub fn is_empty(&self) -> bool {
        self.columns.is_empty() || self.rows.is_empty()
    }

    pub fn expand(&self, cell_count: i64) -> Self {
        let expand = |range: &Range<i64>| range.start - cell_count..range.end + cell_count;
        Self { columns: expand(&self.columns), rows: expand(&self.rows) }
    }

    pub fn intersect(&self, other: &Self) -> Self {
        Self {
            columns: intersect_ranges(&self.columns, &other.columns),
            rows: intersect_ranges(&self.rows, &other.rows),
        }
    }
}

pub(crate) fn intersect_ranges(first: &Range<i64>, second: &Range<i64>) -> Range<i64> {
    let start = first.start.max(second.start);
    start..first.end.min(second.end).max(start)
}

pub(crate) fn get_length(range: &Range<i64>) -> usize {
    (range.end - range.start) as usize
}

/// Square cells that cover a basin of fixed width, so more cells give a finer resolution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grid {
    pub column_count: i64,
    pub row_count: i64,
}

impl Grid {
    pub fn new_square(side_cell_count: i64) -> Self {
        Self { column_count: side_cell_count, row_count: side_cell_count }
    }

    /// Returns a nearly square grid that has about `wet_cell_count` ocean cells.
    pub fn with_wet_cell_count(wet_cell_count: u64) -> Self {
        let reference = Self::new_square(1024);
        let wet_fraction = reference.count_wet_cells() as f64 / (1024.0 * 1024.0);
        let cell_count = wet_cell_count as f64 / wet_fraction;
        let column_count = cell_count.sqrt().round().max(1.0);
        let row_count = (cell_count / column_count).round().max(1.0);
        Self { column_count: column_count as i64, row_count: row_count as i64 }
    }

    pub fn get_rectangle(&self) -> Rectangle {
        Rectangle { columns: 0..self.column_count, rows: 0..self.row_count }
    }

    pub fn get_spacing_meters(&self) -> f64 {
        BASIN_WIDTH_METERS / self.column_count as f64
    }

    /// Returns the position of the center of `row`, from 0 (south) to 1 (north).
    pub fn get_northing(&self, row: i64) -> f64 {
        (row as f64 + 0.5) / self.row_count as f64
    }

    /// Returns the position of the center of `column`, from 0 (west) to 1 (east).
    pub fn get_easting(&self, column: i64) -> f64 {
        (column as f64 + 0.5) / self.column_count as f64
    }

    /// Returns the nonempty column ranges of the ocean cells of `row`, from west to east.
    pub fn get_wet_columns(&self, row: i64) -> impl Iterator<Item = Range<i64>> + use<> {
        let mut ranges = [const { 0..0 }; ISLANDS.len() + 1];
        if (0..self.row_count).contains(&row) {
            let northing = self.get_northing(row);
            let to_column = |easting: f64| (easting * self.column_count as f64).round() as i64;
            let west_coast =
                0.02 + 0.10 * northing * northing + 0.012 * approximate_sine(2.5 * northing + 0.1);
            let east_coast = 0.95
                + 0.03 * approximate_sine(1.3 * northing + 0.6)
                + 0.008 * approximate_sine(5.0 * northing);
            let mut start = to_column(west_coast);
            for (island, range) in ISLANDS.iter().zip(&mut ranges) {
                let offset = (northing - island.center.1) / island.radii.1;
                if offset.abs() < 1.0 {
                    let half_width = island.radii.0 * (1.0 - offset * offset).sqrt();
                    *range = start..to_column(island.center.0 - half_width);
                    start = to_column(island.center.0 + half_width);
                }
            }
            ranges[ISLANDS.len()] = start..to_column(east_coast);
        }
        ranges.into_iter().filter(|range| !range.is_empty())
    }

    /// Returns the ranges of the land cells of `row` within `columns`. Some may be empty.
    pub fn get_land_columns(
        &self,
        row: i64,
        columns: Range<i64>,
    ) -> [Range<i64>; ISLANDS.len() + 2] {
        let mut ranges = [const { 0..0 }; ISLANDS.len() + 2];
        let mut start = columns.start;
        for (wet_columns, range) in self.get_wet_columns(row).zip(&mut ranges) {
            *range = intersect_ranges(&(start..wet_columns.start), &columns);
            start = wet_columns.end;
        }
        ranges[ISLANDS.len() + 1] = intersect_ranges(&(start..columns.end), &columns);
        ranges
    }

    pub fn count_wet_cells_in_row(&self, row: i64) -> u64 {
        self.get_wet_columns(row).map(|columns| get_length(&columns) as u64).sum()
    }

    pub fn count_wet_cells(&self) -> u64 {
        (0..self.row_count).map(|row| self.count_wet_cells_in_row(row)).sum()
    }
}
