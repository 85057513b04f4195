//! The initial fields: large-scale anomalies plus noise that depends only on the global cell index.

use crate::grid::Grid;
use crate::patch::{Patch, Span};
use crate::physics::{
    FIELD_COUNT, FIELDS_PER_LAYER, LAYER_COUNT, REST_THICKNESS, approximate_sine, get_climatology,
    {EAST_VELOCITY, NORTH_VELOCITY},
};

/// The amplitudes of the anomaly and of the noise of each field of a layer.
const ANOMALY: [f64; FIELDS_PER_LAYER] = [20.0, 0.0, 0.0, 1.0, 0.2];
const NOISE: [f64; FIELDS_PER_LAYER] = [0.5, 0.02, 0.02, 0.2, 0.05];

/// The output function of SplitMix64, a bijection.
#[inline(always)]
pub(crate) fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// Returns a pseudorandom key for each value of `field` in `span`, unique in the whole grid.
#[inline(always)]
pub(crate) fn generate_keys(grid: &Grid, span: &Span, field: usize) -> impl Iterator<Item = u64> {
    let row_start = (span.row * FIELD_COUNT as i64 + field as i64) * grid.column_count + 1;
    (span.columns.clone()).map(move |column| {
        mix_bits(((row_start + column) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    })
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub(crate) fn initialize_fields(grid: &Grid, tile: &Patch, values: &mut [f64]) {
    let columns = &tile.rectangle.columns;
    let zonal_wave: Vec<_> =
        columns.clone().map(|column| approximate_sine(3.0 * grid.get_easting(column))).collect();
    for span in &tile.spans {
        let northing = grid.get_northing(span.row);
        let zonal_wave = &zonal_wave[(span.columns.start - columns.start) as usize..];
        for (layer, rest_thickness) in REST_THICKNESS.into_iter().enumerate() {
            let [temperature, salinity] = get_climatology(layer, northing);
            let means = [rest_thickness, 0.0, 0.0, temperature, salinity];
            let meridional_wave = approximate_sine((layer + 2) as f64 * northing);
            for kind in 0..FIELDS_PER_LAYER {
                let field = layer * FIELDS_PER_LAYER + kind;
                let (mean, noise) = (means[kind], NOISE[kind] / i64::MAX as f64);
                let anomaly = ANOMALY[kind] * meridional_wave;
                let inputs = generate_keys(grid, span, field).zip(zonal_wave);
                for (value, (key, wave)) in values[span.get_indexes(field)].iter_mut().zip(inputs) {
                    *value = mean + anomaly * wave + noise * key as i64 as f64;
                }
            }
        }
        close_coastal_faces(grid, span, values);
    }
}

/// Sets the velocity to 0 on the faces between `span` and land.
fn close_coastal_faces(grid: &Grid, span: &Span, values: &mut [f64]) {
    for (kind, column_offset, row_offset) in [(EAST_VELOCITY, 1, 0), (NORTH_VELOCITY, 0, 1)] {
        let neighbors = span.columns.start + column_offset..span.columns.end + column_offset;
        for column in grid.get_land_columns(span.row + row_offset, neighbors).into_iter().flatten()
        {
            for layer in 0..LAYER_COUNT {
                let field = layer * FIELDS_PER_LAYER + kind;
                values[span.get_index(field, column - column_offset)] = 0.0;
            }
        }
    }
}
