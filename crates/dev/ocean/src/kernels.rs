//! The finite differences for one row of one layer, written so that the compiler vectorizes them.
//!
//! All rows have the same length. A kernel writes every element except the first and the last.
//! `u` is the eastward velocity on a cell's east face, `v` the northward velocity on its north
//! face, `h` the thickness, and `q` the absolute vorticity at its northeast corner.

use crate::physics::{
    EAST_VELOCITY, FIELDS_PER_LAYER, MIXED_LAYER_THICKNESS, NORTH_VELOCITY, SALINITY, TEMPERATURE,
    THICKNESS, TRACER_COUNT,
};

pub(crate) type LayerRow = [Vec<f64>; FIELDS_PER_LAYER];

/// The rows to the south of, at and to the north of the row being updated, before the step.
pub(crate) type Stencil<'a> = [&'a LayerRow; 3];

/// The factors that are constant within a step.
#[derive(Clone, Copy)]
pub(crate) struct Coefficients {
    pub time_step: f64,
    pub inverse_spacing: f64,
    /// Viscosity times time step, divided by the squared grid spacing.
    pub diffusion_number: f64,
    /// The fraction of a tracer's deviation from the climatology that one step removes.
    pub restoring_fraction: f64,
}

/// Returns the western neighbors, the interior elements and the eastern neighbors of `row`.
#[inline(always)]
fn shift_row(row: &[f64], count: usize) -> [&[f64]; 3] {
    [&row[..count], &row[1..][..count], &row[2..][..count]]
}

/// The five-point neighborhood of every interior element of one field.
struct Neighborhood<'a> {
    center: &'a [f64],
    west: &'a [f64],
    east: &'a [f64],
    south: &'a [f64],
    north: &'a [f64],
}

impl<'a> Neighborhood<'a> {
    #[inline(always)]
    fn new([south, center, north]: Stencil<'a>, kind: usize, count: usize) -> Self {
        let [west, center, east] = shift_row(&center[kind], count);
        let (south, north) = (&south[kind][1..][..count], &north[kind][1..][..count]);
        Self { center, west, east, south, north }
    }

    #[inline(always)]
    fn get_values(&self, i: usize) -> [f64; 5] {
        [self.center[i], self.west[i], self.east[i], self.south[i], self.north[i]]
    }

    /// Returns the center value after one step of diffusion.
    #[inline(always)]
    fn apply_diffusion(&self, i: usize, diffusion_number: f64) -> f64 {
        let [center, west, east, south, north] = self.get_values(i);
        center + diffusion_number * ((west + east) + (south + north) - 4.0 * center)
    }
}

/// Compiles to one instruction, unlike `f64::max`, whose sign of zero is also unspecified.
#[inline(always)]
fn select_larger(first: f64, second: f64) -> f64 {
    if first > second { first } else { second }
}

/// Moves water and tracers with upwind fluxes. Each new tracer value is a weighted mean of old ones.
#[inline(always)]
pub(crate) fn transport_water(
    coefficients: Coefficients,
    stencil: Stencil,
    climatology: [f64; TRACER_COUNT],
    new_h: &mut [f64],
    new_temperature: &mut [f64],
    new_salinity: &mut [f64],
) {
    let count = new_h.len() - 2;
    let h = Neighborhood::new(stencil, THICKNESS, count);
    let u = Neighborhood::new(stencil, EAST_VELOCITY, count);
    let v = Neighborhood::new(stencil, NORTH_VELOCITY, count);
    let temperature = Neighborhood::new(stencil, TEMPERATURE, count);
    let salinity = Neighborhood::new(stencil, SALINITY, count);
    let new_h = &mut new_h[1..][..count];
    let new_temperature = &mut new_temperature[1..][..count];
    let new_salinity = &mut new_salinity[1..][..count];
    let ratio = coefficients.time_step * coefficients.inverse_spacing;
    for i in 0..count {
        let split_flow = |velocity: f64| {
            let inflow = select_larger(ratio * velocity, 0.0);
            (inflow, inflow - ratio * velocity)
        };
        let (west, east) = (split_flow(u.west[i]), split_flow(-u.center[i]));
        let (south, north) = (split_flow(v.south[i]), split_flow(-v.center[i]));
        let volumes = [
            h.center[i] * (1.0 - ((west.1 + east.1) + (south.1 + north.1))),
            h.west[i] * west.0,
            h.east[i] * east.0,
            h.south[i] * south.0,
            h.north[i] * north.0,
        ];
        let thickness = volumes[0] + ((volumes[1] + volumes[2]) + (volumes[3] + volumes[4]));
        let inverse_thickness = 1.0 / thickness;
        let mix_tracer = |values: [f64; 5], target: f64| {
            let content = volumes[0] * values[0]
                + ((volumes[1] * values[1] + volumes[2] * values[2])
                    + (volumes[3] * values[3] + volumes[4] * values[4]));
            let mean = content * inverse_thickness;
            mean + coefficients.restoring_fraction * (target - mean)
        };
        new_h[i] = thickness;
        new_temperature[i] = mix_tracer(temperature.get_values(i), climatology[0]);
        new_salinity[i] = mix_tracer(salinity.get_values(i), climatology[1]);
    }
}

/// Writes the sum of `pressure` and the kinetic energy, and the absolute vorticity.
#[inline(always)]
pub(crate) fn compute_bernoulli_and_vorticity(
    coefficients: Coefficients,
    stencil: Stencil,
    coriolis_parameter: f64,
    pressure: &[f64],
    bernoulli: &mut [f64],
    q: &mut [f64],
) {
    let count = q.len() - 2;
    let u = Neighborhood::new(stencil, EAST_VELOCITY, count);
    let v = Neighborhood::new(stencil, NORTH_VELOCITY, count);
    let pressure = &pressure[1..][..count];
    let (bernoulli, q) = (&mut bernoulli[1..][..count], &mut q[1..][..count]);
    for i in 0..count {
        let squares = (u.west[i] * u.west[i] + u.center[i] * u.center[i])
            + (v.south[i] * v.south[i] + v.center[i] * v.center[i]);
        bernoulli[i] = pressure[i] + 0.25 * squares;
        let circulation = (v.east[i] - v.center[i]) - (u.north[i] - u.center[i]);
        q[i] = coriolis_parameter + coefficients.inverse_spacing * circulation;
    }
}

/// Applies the vorticity flux, the Bernoulli gradient and friction to `u`.
#[inline(always)]
pub(crate) fn update_east_velocity(
    coefficients: Coefficients,
    stencil: Stencil,
    [south_q, q]: [&[f64]; 2],
    bernoulli: &[f64],
    wet: &[f64],
    new_u: &mut [f64],
) {
    let count = new_u.len() - 2;
    let u = Neighborhood::new(stencil, EAST_VELOCITY, count);
    let [_, south_v, southeast_v] = shift_row(&stencil[0][NORTH_VELOCITY], count);
    let [_, v, east_v] = shift_row(&stencil[1][NORTH_VELOCITY], count);
    let [_, bernoulli, east_bernoulli] = shift_row(bernoulli, count);
    let [_, wet, east_wet] = shift_row(wet, count);
    let (south_q, q) = (&south_q[1..][..count], &q[1..][..count]);
    let new_u = &mut new_u[1..][..count];
    for i in 0..count {
        let flux = q[i] * (v[i] + east_v[i]) + south_q[i] * (south_v[i] + southeast_v[i]);
        let gradient = coefficients.inverse_spacing * (east_bernoulli[i] - bernoulli[i]);
        let change = coefficients.time_step * (0.25 * flux - gradient);
        new_u[i] =
            wet[i] * east_wet[i] * (u.apply_diffusion(i, coefficients.diffusion_number) + change);
    }
}

/// Adds `impulse` (kinematic wind stress times time step), spread over the top layer, to `new_u`.
#[inline(always)]
pub(crate) fn apply_wind(impulse: f64, h: &[f64], wet: &[f64], new_u: &mut [f64]) {
    let count = new_u.len() - 2;
    let [_, h, east_h] = shift_row(h, count);
    let [_, wet, east_wet] = shift_row(wet, count);
    let new_u = &mut new_u[1..][..count];
    for i in 0..count {
        let thickness = 0.5 * (h[i] + east_h[i]);
        let depth = select_larger(thickness, MIXED_LAYER_THICKNESS);
        new_u[i] += wet[i] * east_wet[i] * impulse * thickness / (depth * depth);
    }
}

/// The counterpart of `update_east_velocity`. It uses the new `u`, which keeps rotation stable.
/// Each pair holds this row and the one to its north.
#[inline(always)]
pub(crate) fn update_north_velocity(
    coefficients: Coefficients,
    stencil: Stencil,
    q: &[f64],
    [new_u, north_new_u]: [&[f64]; 2],
    [bernoulli, north_bernoulli]: [&[f64]; 2],
    [wet, north_wet]: [&[f64]; 2],
    new_v: &mut [f64],
) {
    let count = new_v.len() - 2;
    let v = Neighborhood::new(stencil, NORTH_VELOCITY, count);
    let [west_q, q, _] = shift_row(q, count);
    let [west_u, u, _] = shift_row(new_u, count);
    let [northwest_u, north_u, _] = shift_row(north_new_u, count);
    let (bernoulli, north_bernoulli) = (&bernoulli[1..][..count], &north_bernoulli[1..][..count]);
    let (wet, north_wet) = (&wet[1..][..count], &north_wet[1..][..count]);
    let new_v = &mut new_v[1..][..count];
    for i in 0..count {
        let flux = q[i] * (u[i] + north_u[i]) + west_q[i] * (west_u[i] + northwest_u[i]);
        let gradient = coefficients.inverse_spacing * (north_bernoulli[i] - bernoulli[i]);
        let change = coefficients.time_step * (0.25 * flux + gradient);
        new_v[i] =
            wet[i] * north_wet[i] * (v.apply_diffusion(i, coefficients.diffusion_number) - change);
    }
}

/// Adds `factor` times `row` to `sum`.
#[inline(always)]
pub(crate) fn add_scaled_row(factor: f64, row: &[f64], sum: &mut [f64]) {
    for (sum, value) in sum.iter_mut().zip(row) {
        *sum += factor * value;
    }
}

/// Returns the bits of the largest magnitude in `row`.
#[inline(always)]
pub(crate) fn find_max_magnitude(row: &[f64]) -> u64 {
    row.iter().fold(0, |max, value| max.max(value.abs().to_bits() as i64)) as u64
}
