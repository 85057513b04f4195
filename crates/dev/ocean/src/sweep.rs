//! One time step of a tile, in place, in a single pass from south to north.
//!
//! The scheme is forward-backward: thickness first, then `u` from the new pressure, then `v` from
//! the new pressure and the new `u`. Only four old rows and two new rows exist outside the state.

use std::array::from_fn;
use std::ops::Range;

use crate::grid::{Grid, get_length};
use crate::kernels::{self, Coefficients, LayerRow};
use crate::patch::Patch;
use crate::physics::{
    EAST_VELOCITY, Extrema, FIELDS_PER_LAYER, Forcing, Globals, LAYER_COUNT, NORTH_VELOCITY,
    REDUCED_GRAVITY, THICKNESS, get_climatology, get_coriolis_parameter,
};

/// The number of cells beyond a tile on which one step depends.
pub(crate) const HALO_WIDTH: i64 = 2;

/// The values that kernels see on land. The thickness is a divisor, so it is not 0.
const LAND_VALUES: [f64; FIELDS_PER_LAYER] = [1.0, 0.0, 0.0, 0.0, 0.0];

/// A row before the step, halo columns and land included.
struct OldRow {
    layers: [LayerRow; LAYER_COUNT],
    /// 1 for an ocean cell and 0 for land.
    wet: Vec<f64>,
}

struct NewRow {
    layers: [LayerRow; LAYER_COUNT],
    bernoulli: [Vec<f64>; LAYER_COUNT],
    vorticity: [Vec<f64>; LAYER_COUNT],
}

pub(crate) struct Sweep {
    grid: Grid,
    forcing: Forcing,
    /// The columns of every row buffer.
    columns: Range<i64>,
    /// Rows `row - 2` to `row + 1`, where `row` is the row being computed.
    old_rows: [Box<OldRow>; 4],
    /// Rows `row - 1` and `row`.
    new_rows: [Box<NewRow>; 2],
    /// The Montgomery potential of one layer; that of the top layer after `compute_row`.
    pressure: Vec<f64>,
}

impl Sweep {
    pub fn new(grid: Grid, forcing: Forcing, tile: &Patch) -> Self {
        let columns = tile.rectangle.expand(HALO_WIDTH).columns;
        let create_row = |_| vec![0.0; get_length(&columns)];
        let create_layers = || from_fn(|_| from_fn(create_row));
        Self {
            grid,
            forcing,
            old_rows: from_fn(|_| Box::new(OldRow { layers: create_layers(), wet: create_row(0) })),
            new_rows: from_fn(|_| {
                let (bernoulli, vorticity) = (from_fn(create_row), from_fn(create_row));
                Box::new(NewRow { layers: create_layers(), bernoulli, vorticity })
            }),
            pressure: create_row(0),
            columns,
        }
    }

    /// Advances `values`, the fields of `tile`. The result does not depend on what earlier calls
    /// left in the row buffers.
    #[inline(always)]
    pub fn advance_step(
        &mut self,
        globals: &Globals,
        tile: &Patch,
        halos: &[(&Patch, &[f64])],
        values: &mut [f64],
    ) -> Extrema {
        let time_step = globals.get_time_step_seconds(&self.grid);
        let inverse_spacing = 1.0 / self.grid.get_spacing_meters();
        let viscosity = globals.get_viscosity(&self.grid);
        let coefficients = Coefficients {
            time_step,
            inverse_spacing,
            diffusion_number: viscosity * time_step * inverse_spacing * inverse_spacing,
            restoring_fraction: self.forcing.restoring_rate * time_step,
        };
        let rows = tile.rectangle.rows.clone();
        let mut extrema = Extrema::default();
        for row in rows.start - HALO_WIDTH - 1..=rows.end {
            self.old_rows.rotate_left(1);
            self.new_rows.swap(0, 1);
            self.load_land(row + 1);
            self.load_ocean(row + 1, tile, values);
            for (patch, values) in halos {
                self.load_ocean(row + 1, patch, values);
            }
            // Of the row south of the tile, only the vorticity is used.
            if row >= rows.start - 1 {
                self.compute_row(coefficients, row, globals.time_seconds);
            }
            for span in tile.get_row_spans(row) {
                let pressure = &self.pressure[self.get_indexes(&span.columns)];
                extrema[1] = extrema[1].max(kernels::find_max_magnitude(pressure));
            }
            if row > rows.start {
                self.complete_previous_row(coefficients);
                extrema[0] = extrema[0].max(self.store_previous_row(row - 1, tile, values));
            }
        }
        extrema
    }

    #[inline(always)]
    fn get_indexes(&self, columns: &Range<i64>) -> Range<usize> {
        (columns.start - self.columns.start) as usize..(columns.end - self.columns.start) as usize
    }

    #[inline(always)]
    fn load_land(&mut self, row: i64) {
        self.old_rows[3].wet.fill(1.0);
        let land = self.grid.get_land_columns(row, self.columns.clone());
        for columns in land.iter().filter(|columns| !columns.is_empty()) {
            let indexes = self.get_indexes(columns);
            self.old_rows[3].wet[indexes.clone()].fill(0.0);
            for layer in &mut self.old_rows[3].layers {
                for (buffer, value) in layer.iter_mut().zip(LAND_VALUES) {
                    buffer[indexes.clone()].fill(value);
                }
            }
        }
    }

    #[inline(always)]
    fn load_ocean(&mut self, row: i64, patch: &Patch, values: &[f64]) {
        for span in patch.get_row_spans(row) {
            let indexes = self.get_indexes(&span.columns);
            for (field, buffer) in self.old_rows[3].layers.as_flattened_mut().iter_mut().enumerate()
            {
                buffer[indexes.clone()].copy_from_slice(&values[span.get_indexes(field)]);
            }
        }
    }

    /// Computes every field of `row` except `v`.
    #[inline(always)]
    fn compute_row(&mut self, coefficients: Coefficients, row: i64, time_seconds: f64) {
        let [_, south, center, north] = &self.old_rows;
        let get_stencil =
            |layer: usize| [&south.layers[layer], &center.layers[layer], &north.layers[layer]];
        let [previous, new] = &mut self.new_rows;
        let northing = self.grid.get_northing(row);
        for (layer, [h, _, _, temperature, salinity]) in new.layers.iter_mut().enumerate() {
            let (stencil, climatology) = (get_stencil(layer), get_climatology(layer, northing));
            kernels::transport_water(coefficients, stencil, climatology, h, temperature, salinity);
        }
        self.pressure.fill(0.0);
        for layer in (0..LAYER_COUNT).rev() {
            // Each interface adds its reduced gravity times its depth to all layers above it.
            for upper_layer in &new.layers[..=layer] {
                let gravity = REDUCED_GRAVITY[layer];
                kernels::add_scaled_row(gravity, &upper_layer[THICKNESS], &mut self.pressure);
            }
            kernels::compute_bernoulli_and_vorticity(
                coefficients,
                get_stencil(layer),
                get_coriolis_parameter(&self.grid, row),
                &self.pressure,
                &mut new.bernoulli[layer],
                &mut new.vorticity[layer],
            );
            kernels::update_east_velocity(
                coefficients,
                get_stencil(layer),
                [&previous.vorticity[layer], &new.vorticity[layer]],
                &new.bernoulli[layer],
                &center.wet,
                &mut new.layers[layer][EAST_VELOCITY],
            );
        }
        let impulse = coefficients.time_step * self.forcing.get_wind_stress(northing, time_seconds);
        let [h, u, ..] = &mut new.layers[0];
        kernels::apply_wind(impulse, h, &center.wet, u);
    }

    /// Computes `v` of the previous row, which needs the new `u` and pressure to its north.
    #[inline(always)]
    fn complete_previous_row(&mut self, coefficients: Coefficients) {
        let [south, center, north, _] = &self.old_rows;
        let [new, north_new] = &mut self.new_rows;
        for layer in 0..LAYER_COUNT {
            let [_, u, v, ..] = &mut new.layers[layer];
            kernels::update_north_velocity(
                coefficients,
                [&south.layers[layer], &center.layers[layer], &north.layers[layer]],
                &new.vorticity[layer],
                [u, &north_new.layers[layer][EAST_VELOCITY]],
                [&new.bernoulli[layer], &north_new.bernoulli[layer]],
                [&center.wet, &north.wet],
                v,
            );
        }
    }

    /// Returns the bits of the largest magnitude of a stored velocity.
    #[inline(always)]
    fn store_previous_row(&self, row: i64, tile: &Patch, values: &mut [f64]) -> u64 {
        let mut max_speed = 0;
        for span in tile.get_row_spans(row) {
            for (field, buffer) in self.new_rows[0].layers.as_flattened().iter().enumerate() {
                let new_values = &buffer[self.get_indexes(&span.columns)];
                values[span.get_indexes(field)].copy_from_slice(new_values);
                if matches!(field % FIELDS_PER_LAYER, EAST_VELOCITY | NORTH_VELOCITY) {
                    max_speed = max_speed.max(kernels::find_max_magnitude(new_values));
                }
            }
        }
        max_speed
    }
}
