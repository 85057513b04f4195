//! Checks the properties that make the model a test of checkpointing.

use std::io::Write;

use respare_ocean::Subdomain;
use respare_ocean::decomposition::Decomposition;
use respare_ocean::grid::Grid;
use respare_ocean::patch::Patch;
use respare_ocean::physics::{BYTES_PER_CELL, FIELD_COUNT, Forcing};
use respare_ocean::serial::SerialModel;

const GRID: Grid = Grid { column_count: 83, row_count: 79 };

fn run_model(weights: &[u64], step_count: u64) -> SerialModel {
    let mut model = SerialModel::new(GRID, weights, Forcing::default());
    model.run_steps(step_count).unwrap();
    model
}

fn list_global_bits(model: &SerialModel) -> Vec<u64> {
    let cells = (0..GRID.row_count)
        .flat_map(|row| GRID.get_wet_columns(row).flatten().map(move |column| (column, row)));
    cells
        .flat_map(|(column, row)| {
            [0, 1, 7, FIELD_COUNT - 1]
                .map(|field| model.get_value(field, column, row).unwrap().to_bits())
        })
        .collect()
}

#[test]
fn every_decomposition_computes_the_same_fields() {
    let expected = run_model(&[1], 30);
    let expected_bits = list_global_bits(&expected);
    let even_weights = [2, 7, 16, 61, 1000, 4096].map(|rank_count| vec![1; rank_count]);
    // The second list leaves some ranks with tiles thinner than the halo, and some with no cell.
    let uneven_weights = [vec![8, 1, 1, 1, 8, 1], vec![1, 1, 1, 1, 900, 1, 9, 1, 20, 1]];
    for weights in even_weights.iter().chain(&uneven_weights) {
        let model = run_model(weights, 30);
        assert!(list_global_bits(&model) == expected_bits, "weights {weights:?}");
        assert_eq!(model.compute_digest(), expected.compute_digest(), "weights {weights:?}");
    }
}

/// The constant was recorded on x86-64. It changes only if the numerics change.
#[test]
fn every_instruction_set_computes_the_recorded_digest() {
    let mut model = SerialModel::new(GRID, &[1], Forcing::default());
    (0..200).for_each(|_| model.run_step_with(Subdomain::advance_without_dispatch).unwrap());
    assert_eq!(model.compute_digest(), run_model(&[1], 200).compute_digest());
    assert_eq!(format!("{:016x}", model.compute_digest()), "6b8544bf39dfde33");
}

#[test]
fn fields_and_globals_are_the_whole_state() {
    let saved = run_model(&[1; 4], 10);
    let expected = run_model(&[1; 4], 20).compute_digest();
    // A new process, and a survivor whose buffers hold later steps.
    for earlier_step_count in [0, 17] {
        let mut model = run_model(&[1; 4], earlier_step_count);
        (model.fields, model.globals) = (saved.fields.clone(), saved.globals);
        model.run_steps(10).unwrap();
        assert_eq!(model.compute_digest(), expected);
    }
}

#[test]
fn every_value_feeds_the_digest() {
    let mut model = SerialModel::new(Grid::new_square(9), &[1], Forcing::default());
    let digest = model.compute_digest();
    for index in 0..model.fields[0].len() {
        let value = model.fields[0][index];
        model.fields[0][index] = f64::from_bits(value.to_bits() ^ (1 << (index % 64)));
        assert_ne!(model.compute_digest(), digest, "index {index}");
        model.fields[0][index] = value;
    }
}

#[test]
fn state_changes_in_every_step_and_is_incompressible() {
    let mut model = SerialModel::new(Grid::new_square(128), &[1], Forcing::default());
    for step_count in [0, 2000] {
        model.run_steps(step_count).unwrap();
        let before = model.fields[0].clone();
        let mut encoder = flate2::write::ZlibEncoder::new(Vec::new(), flate2::Compression::best());
        encoder.write_all(bytemuck::cast_slice(&before)).unwrap();
        let ratio = encoder.finish().unwrap().len() as f64 / size_of_val(&*before) as f64;
        println!("compressed size after {step_count} steps: {ratio:.3}");
        assert!(ratio > 0.85);

        // Only the velocities on coastal faces are constant.
        model.run_steps(1).unwrap();
        let constant: Vec<_> =
            before.iter().zip(&model.fields[0]).filter(|(old, new)| old == new).collect();
        assert!(constant.iter().all(|(value, _)| **value == 0.0));
        assert!(constant.len() < before.len() / 200);
    }
}

#[test]
fn tiles_match_the_requested_state_size() {
    let cases = [
        (4_u64 << 10, 0.35),
        (64 << 10, 0.1),
        (1 << 20, 0.025),
        (16 << 20, 0.006),
        (2 << 30, 0.001),
    ];
    for (state_bytes, tolerance) in cases {
        for rank_count in [1, 2, 7, 64, 997, 4096] {
            let grid = Grid::with_wet_cell_count(state_bytes * rank_count as u64 / BYTES_PER_CELL);
            let decomposition = Decomposition::new(grid, vec![1; rank_count]);
            let mut max_error = 0.0_f64;
            for (_, tile) in decomposition.find_tiles(&grid.get_rectangle().rows) {
                let tile_bytes = Patch::new(&grid, tile).value_count * size_of::<f64>();
                max_error = max_error.max((tile_bytes as f64 / state_bytes as f64 - 1.0).abs());
            }
            println!("{rank_count} x {state_bytes} bytes: {max_error:.4}");
            assert!(max_error < tolerance, "{rank_count} x {state_bytes} bytes: {max_error}");
        }
    }
}
