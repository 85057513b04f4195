//! The computation. Every protected byte and every message feeds the digest, and every step changes
//! every segment of the state, so a wrong or stale byte changes the output.

use std::cell::Cell;
use std::fs::{self, File};
use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use bytesize::ByteSize;
use respare::communicator::{Rank, Tag};
use respare::{AppendFile, OutputMode, Process, ProgramResult, Regions, State};

use super::{Action, CONTROL_VARIABLE, ControlDirectory, Point, REWRITTEN_PREFIX, TraceRecord};
use crate::history::get_unix_seconds;

/// One word in this many changes in each step: one per 16 KiB.
const UPDATE_STRIDE_WORDS: usize = 2048;
const OUTPUT_INTERVAL_STEPS: u64 = 5;
const FILE_INTERVAL_STEPS: u64 = 100;
const HOLD_POLL_INTERVAL: Duration = Duration::from_millis(2);
const NEIGHBOR_TAG: Tag = 1;
const UNMATCHED_TAG: Tag = 2;

/// A deterministic test program for respare.
#[derive(Debug, clap::Parser)]
pub struct Options {
    #[arg(long, default_value_t = 1000)]
    steps: u64,
    /// The mean size of a rank's state.
    #[arg(long, default_value = "1MiB")]
    state_size: ByteSize,
    /// Gives the ranks 1, 0, 3, 1/8, 1, ... times the state size.
    #[arg(long)]
    uneven: bool,
    /// Changes the size of the state in every step.
    #[arg(long)]
    resize: bool,
    /// Lets rank 0 run up to this many steps ahead of the other, slower ranks.
    #[arg(long, default_value_t = 0)]
    skew: u64,
    /// Also appends to a file in the working directory that stays open across steps.
    #[arg(long)]
    hold_file: bool,
    /// The number of files that each rank creates after its last step.
    #[arg(long, default_value_t = 1)]
    final_files: u64,
    /// Also asks for an output file of this name.
    #[arg(long)]
    output_name: Option<String>,
}

/// Follows the test's script.
struct Controller {
    directory: Option<ControlDirectory>,
    rank: Cell<u32>,
    step: Cell<u64>,
    /// Whether the library lists the regions to save them, and not to restore them.
    is_computing: Cell<bool>,
}

impl Controller {
    /// Performs the script's action at `point`, and returns an action that is left to the caller.
    fn pass_point(&self, point: Point) -> Option<Action> {
        let directory = self.directory.as_ref()?;
        let (rank, step, pid) = (self.rank.get(), self.step.get(), std::process::id());
        let mut traced_action = (point == Point::Step).then_some(None);
        loop {
            let script = directory.read_script().expect("the script is readable");
            let mut record =
                TraceRecord { time: get_unix_seconds(), rank, pid, step, point, action: None };
            let mut directives = script.directives.iter().rev();
            let directive = directives.find(|it| it.point == point && record.is_from(it.target));
            record.action = directive.map(|directive| directive.action);
            if traced_action.replace(record.action) != Some(record.action) {
                directory.append_trace(&record).expect("the trace is writable");
            }
            match record.action {
                Some(Action::Hold) => std::thread::sleep(HOLD_POLL_INTERVAL),
                Some(Action::Crash) => std::process::abort(),
                Some(Action::Exit(status)) => std::process::exit(status),
                action => return action,
            }
        }
    }

    fn get_step_delay(&self) -> Duration {
        let script = self.directory.as_ref().and_then(|directory| directory.read_script().ok());
        script.unwrap_or_default().step_delay
    }
}

struct Model<'a> {
    words: Vec<u64>,
    value: u64,
    controller: &'a Controller,
}

impl State for Model<'_> {
    fn list_regions<'a>(&'a mut self, regions: &mut Regions<'a>) {
        let is_computing = self.controller.is_computing.get();
        self.controller.pass_point(if is_computing { Point::Copy } else { Point::Restore });
        regions.protect_vec("words", &mut self.words);
        regions.protect_value("value", &mut self.value);
    }
}

/// Returns a well-mixed function of both arguments.
fn mix_words(left: u64, right: u64) -> u64 {
    let word = (left.rotate_left(17) ^ right).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    word ^ (word >> 29)
}

impl Model<'_> {
    /// Gives the state its size for `step`.
    fn resize_words(&mut self, options: &Options, rank: u32, step: u64) {
        let mut word_count = options.state_size.as_u64() / 8;
        if options.uneven {
            word_count = word_count * [8, 0, 24, 1][rank as usize % 4] / 8;
        }
        if options.resize {
            let phase = (step + 16 * u64::from(rank)) % 128;
            word_count = word_count * (32 + phase.abs_diff(64)) / 64 + step % 7;
        }
        for word in self.words.drain(self.words.len().min(word_count as usize)..) {
            self.value = mix_words(self.value, word);
        }
        let new_indexes = self.words.len() as u64..word_count;
        self.words.extend(new_indexes.map(|index| mix_words(mix_words(self.value, index), index)));
    }

    fn update_words(&mut self, step: u64) {
        let offset = step as usize % UPDATE_STRIDE_WORDS;
        for word in self.words.iter_mut().skip(offset).step_by(UPDATE_STRIDE_WORDS) {
            self.value = mix_words(self.value, *word);
            *word = self.value;
        }
    }
}

/// Runs one rank.
pub fn run_workload(options: &Options) -> ExitCode {
    let controller = &Controller {
        directory: std::env::var_os(CONTROL_VARIABLE).map(|path| ControlDirectory(path.into())),
        rank: Cell::new(0),
        step: Cell::new(0),
        is_computing: Cell::new(false),
    };
    let exit_code = respare::run(
        |info| {
            controller.rank.set(info.rank);
            controller.pass_point(Point::Start);
            let mut model = Model { words: Vec::new(), value: info.rank.into(), controller };
            model.resize_words(options, info.rank, 0);
            Ok(model)
        },
        |process, model| {
            controller.is_computing.set(true);
            let result = compute_steps(options, process, model);
            controller.is_computing.set(false);
            result
        },
    );
    controller.pass_point(Point::Exit);
    exit_code
}

fn compute_steps(options: &Options, process: &mut Process, model: &mut Model<'_>) -> ProgramResult {
    let (controller, rank) = (model.controller, process.get_rank());
    controller.step.set(process.get_first_step());
    controller.pass_point(Point::FirstStep);
    println!("rank {rank} of {} is initialized", process.get_rank_count());
    let open_held_file = || AppendFile::open(format!("held-{rank}"));
    let mut held_file = options.hold_file.then(open_held_file).transpose()?;

    for step in process.get_first_step()..options.steps {
        controller.step.set(step);
        process.checkpoint(step, model)?;
        let is_fast_rank = options.skew > 0 && rank == 0;
        std::thread::sleep(controller.get_step_delay() / if is_fast_rank { 10 } else { 1 });
        model.resize_words(options, rank, step);
        model.update_words(step);
        if step % OUTPUT_INTERVAL_STEPS == 0 {
            write_output(options, process, model, held_file.as_mut())?;
        }
        exchange_values(options, process, model)?;
    }

    let mut digest =
        [model.words.iter().fold(model.value, |sum, word| mix_words(sum, *word)) >> 24];
    process.get_communicator().all_reduce(&mut digest, u64::wrapping_add)?;
    for index in 0..options.final_files {
        let path = process.get_output_path(&format!("final-{rank}/{index}"), OutputMode::Create)?;
        fs::write(path, format!("{:016x}\n", mix_words(digest[0], index)))?;
    }
    controller.pass_point(Point::Finish);
    if rank == 0 {
        println!("digest {:016x}", digest[0]);
    }
    Ok(())
}

fn exchange_values(
    options: &Options,
    process: &mut Process,
    model: &mut Model<'_>,
) -> ProgramResult {
    let (rank, rank_count) = (process.get_rank(), process.get_rank_count());
    let communicator = process.get_communicator();
    if rank + 1 < rank_count {
        communicator.send(Rank(rank + 1), NEIGHBOR_TAG, &[model.value])?;
    }
    let mut received = [0];
    if rank > 0 {
        communicator.receive(Rank(rank - 1), NEIGHBOR_TAG, &mut received)?;
    }
    if model.controller.step.get().is_multiple_of(options.skew + 1) {
        received[0] = mix_words(model.value, received[0]) >> 24;
        communicator.all_reduce(&mut received, u64::wrapping_add)?;
    }
    model.value = mix_words(model.value, received[0]);
    Ok(())
}

/// Writes one line through every kind of output.
fn write_output(
    options: &Options,
    process: &mut Process,
    model: &mut Model<'_>,
    held_file: Option<&mut AppendFile>,
) -> ProgramResult {
    let (rank, step) = (process.get_rank(), model.controller.step.get());
    let mut open_file = |name: String, mode| -> ProgramResult<File> {
        Ok(File::options().create(true).append(true).open(process.get_output_path(&name, mode)?)?)
    };
    let mut files = vec![open_file(format!("appended-{rank}"), OutputMode::Append)?];
    if step % FILE_INTERVAL_STEPS == 0 {
        files.push(open_file(format!("updated-{rank}"), OutputMode::Update)?);
        files.push(open_file(format!("frames/{step}-{rank}"), OutputMode::Create)?);
    }
    if let Some(name) = options.output_name.clone().filter(|_| rank == 0) {
        files.push(open_file(name, OutputMode::Append)?);
    }
    let latest_name = format!("{REWRITTEN_PREFIX}{rank}");
    let latest_path = process.get_output_path(&latest_name, OutputMode::Create)?;

    let action = model.controller.pass_point(Point::Step);
    if action == Some(Action::Corrupt) {
        model.value = !model.value;
    }
    let line = format!("step {step} rank {rank} value {:016x}\n", model.value);
    for file in &mut files {
        file.write_all(line.as_bytes())?;
    }
    held_file.map_or(Ok(()), |file| file.write_all(line.as_bytes()))?;
    std::io::stdout().write_all(line.as_bytes())?;
    fs::write(latest_path, line)?;
    if action == Some(Action::SendUnmatched) {
        let destination = Rank((rank + 1) % process.get_rank_count());
        process.get_communicator().send(destination, UNMATCHED_TAG, &[step])?;
    }
    Ok(())
}
