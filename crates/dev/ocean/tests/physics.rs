//! Checks the model against conservation laws and the theory of wind-driven gyres.

use respare_ocean::grid::Grid;
use respare_ocean::physics::{
    BETA, EAST_VELOCITY, FIELDS_PER_LAYER, Forcing, LAYER_COUNT, NORTH_VELOCITY, REST_THICKNESS,
    SALINITY, SECONDS_PER_YEAR, TEMPERATURE, THICKNESS,
};
use respare_ocean::serial::SerialModel;

fn list_values(model: &SerialModel, field: usize) -> Vec<f64> {
    model
        .iterate_subdomains()
        .flat_map(|(subdomain, fields)| {
            subdomain.tile.spans.iter().flat_map(move |span| &fields[span.get_indexes(field)])
        })
        .copied()
        .collect()
}

fn find_range(model: &SerialModel, field: usize) -> (f64, f64) {
    let values = list_values(model, field).into_iter();
    values.fold((f64::MAX, f64::MIN), |(min, max), value| (min.min(value), max.max(value)))
}

#[test]
fn conserves_volume_heat_and_salt_without_restoring() {
    let forcing = Forcing { restoring_rate: 0.0, ..Forcing::default() };
    let mut model = SerialModel::new(Grid::new_square(64), &[1; 5], forcing);
    let list_invariants = |model: &SerialModel| {
        let [_, _, heat, salt] = model.integrate_fields();
        let volumes = (0..LAYER_COUNT)
            .map(|layer| list_values(model, layer * FIELDS_PER_LAYER + THICKNESS).iter().sum());
        volumes.chain([heat, salt]).collect::<Vec<f64>>()
    };
    let initial_invariants = list_invariants(&model);
    let initial_ranges = [TEMPERATURE, SALINITY].map(|field| (field, find_range(&model, field)));
    model.run_steps(5000).unwrap();
    for (initial, last) in initial_invariants.into_iter().zip(list_invariants(&model)) {
        assert!((last / initial - 1.0).abs() < 1e-12, "{initial} became {last}");
    }
    for (field, (initial_min, initial_max)) in initial_ranges {
        let (min, max) = find_range(&model, field);
        assert!(initial_min < min && max < initial_max, "field {field} has new extrema");
    }
}

#[test]
fn wind_drives_sverdrup_gyres_with_western_boundary_currents() {
    let (grid, forcing) = (Grid::new_square(48), Forcing::default());
    let mut model = SerialModel::new(grid, &[1], forcing);
    let spacing = grid.get_spacing_meters();
    // One row in each gyre, away from the islands. The mean is over the fourth and fifth years.
    let rows = [13, 39];
    let mut transports = rows.map(|_| vec![0.0; grid.column_count as usize]);
    let mut sample_count = 0.0;
    while model.globals.time_seconds < 5.0 * SECONDS_PER_YEAR {
        model.run_steps(20).unwrap();
        if model.globals.time_seconds < 3.0 * SECONDS_PER_YEAR {
            continue;
        }
        sample_count += 1.0;
        for (row, transport) in rows.into_iter().zip(&mut transports) {
            for column in grid.get_wet_columns(row).flatten() {
                for first_field in (0..LAYER_COUNT).map(|layer| layer * FIELDS_PER_LAYER) {
                    let [h, v] = [THICKNESS, NORTH_VELOCITY]
                        .map(|kind| model.get_value(first_field + kind, column, row).unwrap());
                    transport[column as usize] += h * v;
                }
            }
        }
    }
    for (row, sums) in rows.into_iter().zip(transports) {
        let transport: Vec<_> = (grid.get_wet_columns(row).flatten())
            .map(|column| sums[column as usize] / sample_count)
            .collect();
        let get_stress = |row| forcing.get_wind_stress(grid.get_northing(row), 0.0);
        let sverdrup_transport = (get_stress(row) - get_stress(row + 1)) / spacing / BETA;
        let interior = &transport[transport.len() / 3..transport.len() * 2 / 3];
        let ratio = interior.iter().sum::<f64>() / interior.len() as f64 / sverdrup_transport;
        println!("row {row}: interior transport / Sverdrup transport = {ratio:.2}");
        assert!((0.75..1.25).contains(&ratio), "row {row}: {transport:.1?}");

        let (peak_index, peak) = (transport.iter().enumerate())
            .max_by(|first, second| first.1.abs().total_cmp(&second.1.abs()))
            .unwrap();
        println!("row {row}: peak / Sverdrup transport = {:.1}", peak / sverdrup_transport);
        assert!(peak_index < 4, "row {row}: the peak is not at the west coast: {transport:.1?}");
        assert!(peak / sverdrup_transport < -5.0, "row {row}: {transport:.1?}");
    }
}

#[test]
fn no_water_crosses_the_coast() {
    let grid = Grid::new_square(50);
    let mut model = SerialModel::new(grid, &[1; 3], Forcing::default());
    model.run_steps(100).unwrap();
    let mut coastal_face_count = 0;
    for row in 0..grid.row_count {
        for column in grid.get_wet_columns(row).flatten() {
            for (field, east, north) in [(EAST_VELOCITY, 1, 0), (NORTH_VELOCITY, 0, 1)] {
                let is_coast = model.get_value(field, column + east, row + north).is_none();
                assert_eq!(model.get_value(field, column, row) == Some(0.0), is_coast);
                coastal_face_count += usize::from(is_coast);
            }
        }
    }
    assert!(coastal_face_count > 100);
}

#[test]
fn stays_bounded_for_decades_on_coarse_grids() {
    for side_cell_count in [3, 6, 11, 16] {
        let mut model =
            SerialModel::new(Grid::new_square(side_cell_count), &[1], Forcing::default());
        while model.globals.time_seconds < 20.0 * SECONDS_PER_YEAR {
            model.run_steps(1000).unwrap();
        }
        assert!(model.globals.max_speed < 1.0, "{:?}", model.globals);
        for (layer, rest_thickness) in REST_THICKNESS.into_iter().enumerate() {
            let (min, _) = find_range(&model, layer * FIELDS_PER_LAYER + THICKNESS);
            assert!(min > 0.5 * rest_thickness, "layer {layer} is {min} m thick");
        }
    }
}
