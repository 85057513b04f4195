//! What three kinds of erasure code do to the ocean model; see journal/choice-of-code.md.
//!
//!     cargo run --release -p respare-ocean --example choice_of_code

use std::iter::zip;

use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::StdRng};
use respare_coding::CodingMatrix;
use respare_ocean::grid::Grid;
use respare_ocean::physics::{
    EAST_VELOCITY, FIELD_COUNT, FIELDS_PER_LAYER, Forcing, SALINITY, TEMPERATURE,
};
use respare_ocean::serial::SerialModel;

const STRIPE_WIDTH: usize = 16;
const SPIN_UP_STEP_COUNT: u64 = 10_000;
const CONTINUATION_STEP_COUNT: u64 = 1000;

/// One array of equal length per rank.
type Shards = Vec<Vec<f64>>;
/// Encodes all shards and returns the decoded values of the last ones.
type Decoder<'a> = &'a dyn Fn(&Shards) -> Shards;

fn main() -> Result<()> {
    compare_decoders()?;
    measure_checksum_drift()
}

fn create_model(rank_count: usize) -> SerialModel {
    SerialModel::new(Grid::new_square(128), &vec![1; rank_count], Forcing::default())
}

fn copy_model(model: &SerialModel) -> SerialModel {
    let (fields, globals) = (model.fields.clone(), model.globals);
    SerialModel { fields, globals, ..create_model(model.fields.len()) }
}

/// Returns the indexes of the values of `field` in the array of `rank`.
fn list_indexes(model: &SerialModel, rank: usize, field: usize) -> Vec<usize> {
    model.subdomains[rank].tile.spans.iter().flat_map(|span| span.get_indexes(field)).collect()
}

/// Returns the number of values that differ, as a percentage, and the largest difference.
fn compare_values(expected: &[Vec<f64>], actual: &[Vec<f64>]) -> (f64, f64) {
    let pairs: Vec<_> = zip(expected.concat(), actual.concat()).collect();
    let count = pairs.iter().filter(|(first, second)| first.to_bits() != second.to_bits()).count();
    let max_error = pairs.iter().map(|(first, second)| (first - second).abs()).fold(0.0, f64::max);
    (100.0 * count as f64 / pairs.len() as f64, max_error)
}

/// Encodes with the rows of `matrix` in `f64`, and decodes the last `matrix.len()` shards.
fn decode_real(shards: &Shards, matrix: &[[f64; STRIPE_WIDTH]]) -> Shards {
    let first_lost = STRIPE_WIDTH - matrix.len();
    let combine = |weights: &[f64], index: usize| -> f64 {
        zip(weights, shards).map(|(weight, shard)| weight * shard[index]).sum()
    };
    // Each equation holds the weights of the lost shards, then the parity minus the survivors.
    let mut equations: Shards = (matrix.iter())
        .map(|row| {
            let remainders = (0..shards[0].len())
                .map(|index| combine(row, index) - combine(&row[..first_lost], index));
            row[first_lost..].iter().copied().chain(remainders).collect()
        })
        .collect();
    // Gauss-Jordan elimination with partial pivoting.
    for column in 0..matrix.len() {
        equations[column..]
            .sort_by(|first, second| second[column].abs().total_cmp(&first[column].abs()));
        let pivot: Vec<_> =
            equations[column].iter().map(|value| value / equations[column][column]).collect();
        for equation in &mut equations {
            let factor = equation[column];
            zip(equation, &pivot).for_each(|(value, pivot)| *value -= factor * pivot);
        }
        equations[column] = pivot;
    }
    equations.into_iter().map(|equation| equation[matrix.len()..].to_vec()).collect()
}

/// Encodes with the product's code, and decodes the last `lost_count` shards.
fn decode_finite_field(shards: &Shards, lost_count: usize) -> Shards {
    let apply_matrix = |sources: &[u32], destinations: &[u32], inputs: &[Vec<f64>]| {
        let mut outputs = vec![vec![0.0; shards[0].len()]; lost_count];
        let inputs: Vec<_> = inputs.iter().map(|shard| bytemuck::cast_slice(shard)).collect();
        let mut buffers: Vec<_> =
            outputs.iter_mut().map(|shard| bytemuck::cast_slice_mut(shard)).collect();
        CodingMatrix::new(sources, destinations)
            .expect("valid shard indexes")
            .apply(&inputs, &mut buffers);
        outputs
    };
    let indexes: Vec<_> = (0..(STRIPE_WIDTH + lost_count) as u32).collect();
    let (data, parity) = indexes.split_at(STRIPE_WIDTH);
    let (survivors, lost) = data.split_at(STRIPE_WIDTH - lost_count);
    let inputs = [&shards[..survivors.len()], &apply_matrix(data, parity, shards)].concat();
    apply_matrix(&[survivors, parity].concat(), lost, &inputs)
}

/// Replaces the fields of the last ranks with their decoded values. Each field is coded by itself,
/// which favors real-number codes: a small velocity is never added to a large thickness.
fn rebuild_ranks(model: &mut SerialModel, decode: Decoder) {
    for field in 0..FIELD_COUNT {
        let indexes: Vec<_> =
            (0..STRIPE_WIDTH).map(|rank| list_indexes(model, rank, field)).collect();
        let length = indexes.iter().map(Vec::len).max().unwrap_or(0);
        let shards = zip(&indexes, &model.fields).map(|(indexes, values)| {
            (0..length)
                .map(|position| indexes.get(position).map_or(0.0, |&index| values[index]))
                .collect()
        });
        let decoded = decode(&shards.collect());
        for (rank, shard) in zip(STRIPE_WIDTH - decoded.len().., decoded) {
            zip(&indexes[rank], shard)
                .for_each(|(&index, value)| model.fields[rank][index] = value);
        }
    }
}

fn compare_decoders() -> Result<()> {
    let mut saved = create_model(STRIPE_WIDTH);
    saved.run_steps(SPIN_UP_STEP_COUNT)?;
    let mut reference = copy_model(&saved);
    reference.run_steps(CONTINUATION_STEP_COUNT)?;
    println!(
        "| Code | Ranks lost | Rebuilt values wrong | Largest error | All values wrong after \
         {CONTINUATION_STEP_COUNT} steps | Digest |\n|---|---|---|---|---|---|"
    );
    for lost_count in [1, 2, 4, 8] {
        let mut generator = StdRng::seed_from_u64(0);
        let random: Vec<_> = (0..lost_count)
            .map(|_| std::array::from_fn(|_| generator.random_range(-1.0..1.0)))
            .collect();
        let vandermonde: Vec<_> = (0..lost_count as u32)
            .map(|power| std::array::from_fn(|column| (column + 1).pow(power) as f64))
            .collect();
        let codes: [(_, Decoder); 3] = [
            ("real, Vandermonde", &|shards| decode_real(shards, &vandermonde)),
            ("real, random weights", &|shards| decode_real(shards, &random)),
            ("GF(2^8)", &|shards| decode_finite_field(shards, lost_count)),
        ];
        for (name, decode) in codes {
            let mut model = copy_model(&saved);
            rebuild_ranks(&mut model, decode);
            let lost = STRIPE_WIDTH - lost_count..;
            let (wrong, error) = compare_values(&saved.fields[lost.clone()], &model.fields[lost]);
            model.run_steps(CONTINUATION_STEP_COUNT)?;
            let (later_wrong, _) = compare_values(&reference.fields, &model.fields);
            let is_equal = model.compute_digest() == reference.compute_digest();
            let digest = if is_equal { "equal" } else { "differs" };
            println!(
                "| {name} | {lost_count} | {wrong:.1}% | {error:.1e} | {later_wrong:.1}% | {digest} |"
            );
        }
    }
    Ok(())
}

/// A checkpoint-free scheme runs the program on the checksum too. This is its best case: two whole
/// oceans with the same coast, forcing and time step, and their mean as the checksum.
fn measure_checksum_drift() -> Result<()> {
    let mut first = create_model(1);
    first.run_steps(SPIN_UP_STEP_COUNT)?;
    let mut other_flow = copy_model(&first);
    first.run_steps(SPIN_UP_STEP_COUNT)?;
    other_flow.globals = first.globals;
    let mut same_flow = copy_model(&first);
    for field in
        (0..FIELD_COUNT).filter(|field| matches!(field % FIELDS_PER_LAYER, TEMPERATURE | SALINITY))
    {
        for index in list_indexes(&first, 0, field) {
            same_flow.fields[0][index] = other_flow.fields[0][index];
        }
    }
    println!(
        "\n| The two oceans differ in | Steps | Largest error of rebuilt velocity (m/s) | \
         Of temperature (K) |\n|---|---|---|---|"
    );
    for (name, second) in [("tracers only (linear)", same_flow), ("flow and tracers", other_flow)] {
        let mut checksum = copy_model(&first);
        zip(&mut checksum.fields[0], &second.fields[0])
            .for_each(|(sum, value)| *sum = 0.5 * (*sum + value));
        let mut models = [copy_model(&first), second, checksum];
        for step in 1..=10_000_u32 {
            let globals = models[0].globals;
            for model in &mut models {
                model.globals = globals;
                model.run_steps(1)?;
            }
            if [1, 100, 10_000].contains(&step) {
                let [lost, survivor, checksum] = models.each_ref().map(|model| &model.fields[0]);
                let [velocity, temperature] = [EAST_VELOCITY, TEMPERATURE].map(|field| {
                    (list_indexes(&first, 0, field).into_iter())
                        .map(|index| (2.0 * checksum[index] - survivor[index] - lost[index]).abs())
                        .fold(0.0, f64::max)
                });
                println!("| {name} | {step} | {velocity:.1e} | {temperature:.1e} |");
            }
        }
    }
    println!("\nThe fastest current is {:.2} m/s.", first.globals.max_speed);
    Ok(())
}
