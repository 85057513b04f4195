//! The model's fields, constants and forcing, and the choice of the time step. Units are SI.

use bytemuck::{Pod, Zeroable};

use crate::grid::Grid;

/// The moving layers, from the surface down. They lie on an abyss at rest (reduced gravity).
pub const LAYER_COUNT: usize = 3;
/// Temperature and salinity. Both are passive.
pub const TRACER_COUNT: usize = 2;

/// Indexes of the fields within a layer. Velocities lie on a cell's east and north faces (C grid).
pub const THICKNESS: usize = 0;
pub const EAST_VELOCITY: usize = 1;
pub const NORTH_VELOCITY: usize = 2;
pub const TEMPERATURE: usize = 3;
pub const SALINITY: usize = 4;
pub const FIELDS_PER_LAYER: usize = 3 + TRACER_COUNT;
pub const FIELD_COUNT: usize = LAYER_COUNT * FIELDS_PER_LAYER;
pub const BYTES_PER_CELL: u64 = (FIELD_COUNT * size_of::<f64>()) as u64;

pub const BASIN_WIDTH_METERS: f64 = 2.0e6;
pub const SECONDS_PER_DAY: f64 = 86_400.0;
pub const SECONDS_PER_YEAR: f64 = 365.0 * SECONDS_PER_DAY;
pub const REST_THICKNESS: [f64; LAYER_COUNT] = [600.0, 700.0, 1200.0];
/// The reduced gravity of the interface below each layer.
pub const REDUCED_GRAVITY: [f64; LAYER_COUNT] = [0.025, 0.010, 0.005];
/// The northward gradient of the Coriolis parameter.
pub const BETA: f64 = 2.0e-11;
const SOUTHERN_CORIOLIS_PARAMETER: f64 = 5.0e-5;
/// Below this thickness of the top layer the wind's force fades, so it cannot drain the layer.
pub(crate) const MIXED_LAYER_THICKNESS: f64 = 200.0;
/// The time step as a fraction of the stability limit.
const COURANT_NUMBER: f64 = 0.8;
/// The fastest current times the grid spacing, divided by the viscosity.
const GRID_REYNOLDS_NUMBER: f64 = 16.0;

/// Approximates sin(2 pi `turns`) within 0.0011 by a polynomial. The sine of the C library is not
/// correctly rounded, so its bits vary between systems.
pub fn approximate_sine(turns: f64) -> f64 {
    let phase = 2.0 * (turns - turns.round());
    let parabola = 4.0 * phase * (1.0 - phase.abs());
    parabola * (0.775 + 0.225 * parabola.abs())
}

/// Returns the Coriolis parameter on the north face of `row`.
pub(crate) fn get_coriolis_parameter(grid: &Grid, row: i64) -> f64 {
    SOUTHERN_CORIOLIS_PARAMETER + BETA * (row + 1) as f64 * grid.get_spacing_meters()
}

/// Returns the temperature (degrees Celsius) and salinity (g/kg) toward which `layer` is restored.
pub(crate) fn get_climatology(layer: usize, northing: f64) -> [f64; TRACER_COUNT] {
    let amplitude = 1.0 / (layer + 1) as f64;
    [
        amplitude * (26.0 - 20.0 * northing),
        35.0 + amplitude * approximate_sine(0.8 * northing + 0.05),
    ]
}

#[derive(Clone, Copy, Debug)]
pub struct Forcing {
    /// The amplitude of the annual mean wind stress divided by the density of water.
    pub kinematic_wind_stress: f64,
    /// The inverse of the time in which tracers relax to the climatology. 0 conserves them.
    pub restoring_rate: f64,
}

impl Default for Forcing {
    fn default() -> Self {
        Self { kinematic_wind_stress: 1.0e-4, restoring_rate: 1.0 / SECONDS_PER_YEAR }
    }
}

impl Forcing {
    /// Returns the eastward stress: westerlies between two belts of easterlies, with seasons.
    pub fn get_wind_stress(&self, northing: f64, time_seconds: f64) -> f64 {
        let season = 1.0 + 0.2 * approximate_sine(time_seconds / SECONDS_PER_YEAR);
        self.kinematic_wind_stress * season * approximate_sine(northing - 0.25)
    }
}

/// The largest values in a part of the ocean, as the bits of nonnegative `f64` values. Their integer
/// order equals their numeric order and puts NaN last, so a maximum never hides a NaN.
pub type Extrema = [u64; 2];

pub fn combine_extrema(first: Extrema, second: Extrema) -> Extrema {
    [first[0].max(second[0]), first[1].max(second[1])]
}

/// The state that all ranks share.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Globals {
    pub time_seconds: f64,
    /// The largest magnitude of a velocity component.
    pub max_speed: f64,
    /// An upper bound of the squared speed of gravity waves.
    pub max_squared_wave_speed: f64,
}

impl Globals {
    /// Upper bounds for the initial fields.
    pub const INITIAL: Self =
        Self { time_seconds: 0.0, max_speed: 0.05, max_squared_wave_speed: 45.0 };

    /// Returns the viscosity that damps grid-scale noise and resolves the Munk boundary layer.
    pub(crate) fn get_viscosity(&self, grid: &Grid) -> f64 {
        let spacing = grid.get_spacing_meters();
        (self.max_speed / GRID_REYNOLDS_NUMBER + 0.5 * BETA * spacing * spacing) * spacing
    }

    /// Returns a step that is stable for waves, advection, friction and rotation together. At most
    /// `COURANT_NUMBER` of a cell's water leaves it in one step, so thicknesses stay positive.
    pub fn get_time_step_seconds(&self, grid: &Grid) -> f64 {
        let spacing = grid.get_spacing_meters();
        let speed = (2.0 * self.max_squared_wave_speed).sqrt()
            + 4.0 * self.max_speed
            + 4.0 * self.get_viscosity(grid) / spacing;
        COURANT_NUMBER / (speed / spacing + get_coriolis_parameter(grid, grid.row_count))
    }

    /// Ends a step. `extrema` is the element-wise maximum over all subdomains.
    pub fn advance_step(&mut self, grid: &Grid, extrema: Extrema) -> anyhow::Result<()> {
        self.time_seconds += self.get_time_step_seconds(grid);
        [self.max_speed, self.max_squared_wave_speed] = extrema.map(f64::from_bits);
        anyhow::ensure!(
            self.max_speed.is_finite() && self.max_squared_wave_speed.is_finite(),
            "the model state is not finite: {self:?}"
        );
        Ok(())
    }
}
