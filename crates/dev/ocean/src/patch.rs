//! The memory layout of the ocean cells of a rectangle. Land takes no memory.

use std::ops::Range;

use crate::grid::{Grid, Rectangle, get_length, intersect_ranges};
use crate::physics::FIELD_COUNT;

/// Consecutive ocean cells of one row. Their values are stored field after field.
#[derive(Clone, Debug)]
pub struct Span {
    pub row: i64,
    pub columns: Range<i64>,
    offset: usize,
}

impl Span {
    /// Returns the indexes of the values of `field` in the patch's array.
    #[inline]
    pub fn get_indexes(&self, field: usize) -> Range<usize> {
        let length = get_length(&self.columns);
        self.offset + field * length..self.offset + (field + 1) * length
    }

    pub fn get_index(&self, field: usize, column: i64) -> usize {
        self.get_indexes(field).start + (column - self.columns.start) as usize
    }
}

/// The layout of a rank's tile or of a halo message: spans from south to north and west to east.
#[derive(Clone, Debug)]
pub struct Patch {
    pub rectangle: Rectangle,
    pub spans: Vec<Span>,
    pub value_count: usize,
    /// The index in `spans` at which each row starts, and the number of spans.
    row_starts: Vec<u32>,
}

impl Patch {
    pub fn new(grid: &Grid, rectangle: Rectangle) -> Self {
        let (mut spans, mut row_starts, mut offset) = (Vec::new(), vec![0], 0);
        for row in rectangle.rows.clone() {
            for columns in grid.get_wet_columns(row) {
                let columns = intersect_ranges(&columns, &rectangle.columns);
                let length = get_length(&columns);
                if length > 0 {
                    spans.push(Span { row, columns, offset });
                    offset += length * FIELD_COUNT;
                }
            }
            row_starts.push(spans.len() as u32);
        }
        Self { rectangle, spans, value_count: offset, row_starts }
    }

    #[inline]
    pub fn get_row_spans(&self, row: i64) -> &[Span] {
        if !self.rectangle.rows.contains(&row) {
            return &[];
        }
        let index = (row - self.rectangle.rows.start) as usize;
        &self.spans[self.row_starts[index] as usize..self.row_starts[index + 1] as usize]
    }

    pub fn find_span(&self, column: i64, row: i64) -> Option<&Span> {
        self.get_row_spans(row).iter().find(|span| span.columns.contains(&column))
    }

    /// Fills `output` with the values of `part`, which must lie within this patch.
    pub fn extract_values(&self, values: &[f64], part: &Patch, output: &mut [f64]) {
        for span in &part.spans {
            let source = self
                .find_span(span.columns.start, span.row)
                .expect("the extracted patch lies within its source");
            for field in 0..FIELD_COUNT {
                let start = source.get_index(field, span.columns.start);
                let source_values = &values[start..][..get_length(&span.columns)];
                output[span.get_indexes(field)].copy_from_slice(source_values);
            }
        }
    }
}
