//! Sums over a tile. Adding the results of all tiles gives those of the ocean.

use crate::Subdomain;
use crate::initialization::{generate_keys, mix_bits};
use crate::physics::{FIELD_COUNT, FIELDS_PER_LAYER, Globals, LAYER_COUNT};

/// The sums over all cells and layers of thickness, and of thickness times kinetic energy,
/// temperature and salinity.
pub fn integrate_fields(subdomain: &Subdomain, fields: &[f64]) -> [f64; 4] {
    let mut totals = [0.0; 4];
    for span in &subdomain.tile.spans {
        // Partial sums per span keep the rounding error small on large tiles.
        let mut sums = [0.0; 4];
        for layer in 0..LAYER_COUNT {
            let [h, u, v, temperature, salinity] = std::array::from_fn(|kind| {
                &fields[span.get_indexes(layer * FIELDS_PER_LAYER + kind)]
            });
            for i in 0..h.len() {
                let densities =
                    [1.0, 0.5 * (u[i] * u[i] + v[i] * v[i]), temperature[i], salinity[i]];
                sums = std::array::from_fn(|index| sums[index] + h[i] * densities[index]);
            }
        }
        totals = add_totals(totals, sums);
    }
    totals
}

pub fn add_totals(first: [f64; 4], second: [f64; 4]) -> [f64; 4] {
    std::array::from_fn(|index| first[index] + second[index])
}

/// Returns the wrapping sum of a hash of every value and its global position. The sum over all
/// tiles is independent of the decomposition, and any change of a single value changes it.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn hash_fields(subdomain: &Subdomain, fields: &[f64]) -> u64 {
    let mut sum = 0_u64;
    for span in &subdomain.tile.spans {
        for field in 0..FIELD_COUNT {
            let keys = generate_keys(&subdomain.grid, span, field);
            for (value, key) in fields[span.get_indexes(field)].iter().zip(keys) {
                sum = sum.wrapping_add(mix_bits(value.to_bits() ^ key));
            }
        }
    }
    sum
}

pub fn hash_globals(globals: &Globals) -> u64 {
    let words: [u64; 3] = bytemuck::cast(*globals);
    words.into_iter().fold(0, |hash, word| mix_bits(hash ^ word))
}
