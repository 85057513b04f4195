//! Benchmarks whose ranks are this binary. Rank 0 prints one JSON line per measurement.

use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result};
use clap::ValueEnum;
use respare::{Process, ProgramResult};
use respare_communicator::{Communicator, Incoming, Outgoing, Rank};

use crate::options::{JobOptions, RankProgram};
use crate::report::{Report, Unit};
use crate::workload::create_command;

const CHECKPOINT_CALL_COUNT: u64 = 20_000_000;
const MESSAGE_SIZES_BYTES: [usize; 5] = [8, 1 << 10, 16 << 10, 256 << 10, 4 << 20];
/// Each operation is repeated in batches of growing size, until one batch takes this long.
const MIN_BATCH_SECONDS: f64 = 0.1;

pub fn measure_program(options: &JobOptions, program: RankProgram) -> Result<Report> {
    let name = program.to_possible_value().context("the program has no name")?;
    let words = [&std::env::current_exe()?.display().to_string(), "rank", name.get_name()];
    // Protection is on, but no epoch after the first falls into the measurement.
    let command = create_command(options, "1h", &words.map(str::to_owned))?;
    let mut report = Report::new(options.ranks);
    report.description = format!("{} ranks, {} per node", options.ranks, options.ranks_per_node);
    let mut measurements: Vec<(String, f64)> = Vec::new();
    for _ in 0..options.repeats.unwrap_or(3) {
        let result = command.run(options.timeout)?;
        result.check_success()?;
        for measurement in serde_json::Deserializer::from_slice(&result.stdout).into_iter() {
            measurements.push(measurement?);
        }
        report.verified_run_count += 1;
    }
    for (name, _) in &measurements {
        if report.find_figure(name).is_none() {
            let samples = measurements.iter().filter(|(other, _)| other == name);
            report.add_figure(name, Unit::Seconds, samples.map(|(_, seconds)| *seconds));
        }
    }
    Ok(report)
}

pub fn run_rank(program: RankProgram) -> ExitCode {
    respare::run(
        |_| Ok(()),
        |process, state| {
            process.checkpoint(0, state)?;
            match program {
                RankProgram::CheckpointCall => measure_checkpoint_call(process),
                RankProgram::Communicator => measure_communicator(process.get_communicator()),
            }
        },
    )
}

fn print_measurement(communicator: &Communicator, name: &str, seconds: f64) {
    if communicator.get_rank() == Rank(0) {
        println!("{}", serde_json::json!([name, seconds]));
    }
}

fn measure_checkpoint_call(process: &mut Process) -> ProgramResult {
    let start = Instant::now();
    for step in 1..=CHECKPOINT_CALL_COUNT {
        process.checkpoint(step, &mut ())?;
    }
    let seconds = start.elapsed().as_secs_f64() / CHECKPOINT_CALL_COUNT as f64;
    let communicator = process.get_communicator();
    let slowest_seconds = communicator.all_reduce_value(seconds, f64::max)?;
    print_measurement(communicator, "checkpoint call, none due", slowest_seconds);
    Ok(())
}

/// Returns the slowest rank's mean time of `operation`, which receives the iteration number.
fn time_operation(
    communicator: &mut Communicator,
    mut operation: impl FnMut(&mut Communicator, f64) -> ProgramResult,
) -> ProgramResult<f64> {
    // The first call opens channels and touches buffers.
    operation(communicator, 0.0)?;
    let mut iteration_count = 4_u32;
    loop {
        communicator.barrier()?;
        let start = Instant::now();
        (0..iteration_count).try_for_each(|index| operation(communicator, index.into()))?;
        let seconds = communicator.all_reduce_value(start.elapsed().as_secs_f64(), f64::max)?;
        if seconds >= MIN_BATCH_SECONDS {
            return Ok(seconds / f64::from(iteration_count));
        }
        iteration_count *= 2;
    }
}

fn measure_communicator(communicator: &mut Communicator) -> ProgramResult {
    for bytes in MESSAGE_SIZES_BYTES {
        let seconds = time_halo_exchange(communicator, bytes / size_of::<f64>())?;
        print_measurement(communicator, &format!("halo exchange, 4 x {bytes} B"), seconds);
    }
    for bytes in MESSAGE_SIZES_BYTES {
        let seconds = time_all_reduce(communicator, bytes / size_of::<f64>())?;
        print_measurement(communicator, &format!("allreduce, {bytes} B"), seconds);
    }
    Ok(())
}

/// Exchanges freshly written edges with the four neighbors on a periodic 2-D grid.
fn time_halo_exchange(communicator: &mut Communicator, length: usize) -> ProgramResult<f64> {
    let (rank, count) = (communicator.get_rank().0, communicator.get_rank_count());
    let width = (1..=count.isqrt()).rfind(|width| count.is_multiple_of(*width)).unwrap_or(1);
    let (column, row_start) = (rank % width, rank - rank % width);
    let neighbors = [
        row_start + (column + 1) % width,
        row_start + (column + width - 1) % width,
        (rank + width) % count,
        (rank + count - width) % count,
    ];
    let mut edges = [(); 4].map(|()| vec![0.0; length]);
    let mut halos = edges.clone();
    time_operation(communicator, |communicator, iteration| {
        edges.iter_mut().for_each(|edge| edge.fill(iteration + f64::from(rank)));
        let mut sends: [_; 4] = std::array::from_fn(|side| {
            Outgoing::new(Rank(neighbors[side]), side as u32, &edges[side])
        });
        let mut halo_buffers = halos.iter_mut();
        let mut receives: [_; 4] = std::array::from_fn(|side| {
            let halo = halo_buffers.next().expect("there are four halos");
            Incoming::new(Rank(neighbors[side]), side as u32 ^ 1, halo)
        });
        communicator.exchange(&mut sends, &mut receives)?;
        let mut pairs = halos.iter().zip(neighbors);
        pairs.try_for_each(|(halo, neighbor)| verify_values(halo, iteration + f64::from(neighbor)))
    })
}

fn time_all_reduce(communicator: &mut Communicator, length: usize) -> ProgramResult<f64> {
    let rank = f64::from(communicator.get_rank().0);
    let count = f64::from(communicator.get_rank_count());
    let mut values = vec![0.0; length];
    time_operation(communicator, |communicator, iteration| {
        values.fill(iteration + rank);
        communicator.all_reduce(&mut values, |left, right| left + right)?;
        verify_values(&values, count * (iteration + (count - 1.0) / 2.0))
    })
}

/// Checks one value per page and the last, which costs little against the transfer.
fn verify_values(values: &[f64], expected: f64) -> ProgramResult {
    match values.iter().step_by(512).chain(values.last()).find(|value| **value != expected) {
        Some(actual) => Err(format!("wrong result: {actual}, expected {expected}").into()),
        None => Ok(()),
    }
}
