//! `respare demo`: the ocean model survives killed nodes with bit-identical output.

mod observer;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use respare_job_control::{Cluster, JobCommand, JobResult, NodeId, list_published_files};
use tempfile::NamedTempFile;

use self::observer::Observer;

const WORKER_COUNT: u32 = 8;
const PARITY_COUNT: u32 = 2;
const SPARE_COUNT: u32 = 4;
const STATE_SIZE: &str = "2MiB";
const PICTURE_NAME: &str = "flow.png";

/// The step count grows from `INITIAL_STEP_COUNT` until the unprotected run takes about this long.
const TARGET_RUN_TIME: Duration = Duration::from_secs(6);
const INITIAL_STEP_COUNT: u64 = 100;
const MAX_GROWTH_FACTOR: f64 = 20.0;
const EPOCHS_PER_RUN: u32 = 15;
/// The demo starts again with more steps if the model finishes before the last kill.
const MAX_ATTEMPT_COUNT: u32 = 3;

struct Scenario {
    title: &'static str,
    select_nodes: fn(&Cluster) -> Option<Vec<NodeId>>,
}

const SCENARIOS: [Scenario; 3] = [
    Scenario {
        title: "a worker",
        select_nodes: |cluster| Some(vec![find_follower(cluster, cluster.list_workers(0))?]),
    },
    Scenario {
        title: "a worker and a parity node together",
        select_nodes: |cluster| {
            let workers = cluster.list_workers(0).into_iter().rev();
            let parity_node = find_follower(cluster, cluster.list_parity_nodes(0))?;
            Some(vec![find_follower(cluster, workers)?, parity_node])
        },
    },
    Scenario {
        title: "the coordinator's node",
        select_nodes: |cluster| Some(vec![cluster.leader?]),
    },
];

fn find_follower(cluster: &Cluster, nodes: impl IntoIterator<Item = NodeId>) -> Option<NodeId> {
    nodes.into_iter().find(|node| Some(*node) != cluster.leader)
}

#[derive(clap::Args)]
pub struct DemoArguments {
    /// Save the protected run's PNG picture of the flow. Otherwise the demo leaves no file.
    #[arg(long, value_name = "FILE")]
    picture: Option<PathBuf>,
}

struct Demo {
    command: JobCommand,
    /// Set by a termination signal. Returning an error then removes the job and its files.
    is_interrupted: Arc<AtomicBool>,
}

pub fn run_demo(arguments: &DemoArguments) -> ExitCode {
    let result = run_and_compare(arguments);
    result.map_or_else(
        |error| {
            crate::console::print_diagnostic(&format!("the demo failed: {error:#}"));
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}

/// Returns a temporary file beside `path`, so that an unusable path is found before the runs.
fn create_picture_file(path: &Path) -> Result<NamedTempFile> {
    let is_directory = path.is_dir() || path.as_os_str().as_encoded_bytes().ends_with(b"/");
    ensure!(!is_directory, "--picture {} is a directory; give a file name", path.display());
    let directory = std::path::absolute(path)?.with_file_name("");
    NamedTempFile::new_in(directory)
        .with_context(|| format!("cannot write --picture {}", path.display()))
}

fn run_and_compare(arguments: &DemoArguments) -> Result<()> {
    let picture = arguments.picture.as_deref().map(create_picture_file).transpose()?;
    let demo = Demo::new()?;
    println!(
        "Ocean model on this host: {WORKER_COUNT} workers with {STATE_SIZE} of state each, \
         {PARITY_COUNT} parity nodes, {SPARE_COUNT} spares."
    );
    let mut step_count = INITIAL_STEP_COUNT;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let reference;
        (step_count, reference) = demo.run_reference(step_count)?;
        if let Some(result) = demo.run_protected(step_count, reference.measure_run_time())? {
            compare_results(&reference, &result)?;
            if let Some((file, path)) = picture.zip(arguments.picture.as_ref()) {
                std::fs::copy(result.output_directory.join(PICTURE_NAME), file.path())
                    .and_then(|_| Ok(file.persist(path)?))
                    .with_context(|| format!("cannot write the picture to {}", path.display()))?;
                println!("The picture of the flow is in {}.", path.display());
            }
            return Ok(());
        }
        println!("\nThe model finished before the last kill. Starting again with more steps.");
        step_count *= 2;
    }
    bail!("the model finished before the last kill in {MAX_ATTEMPT_COUNT} attempts")
}

impl Demo {
    fn new() -> Result<Self> {
        let respare = std::env::current_exe().context("cannot find the respare executable")?;
        let ocean = respare.with_file_name("respare-ocean");
        ensure!(
            ocean.is_file(),
            "the demo needs {}; run `cargo build --release` in the source tree, or install \
             respare-ocean in the same directory as respare",
            ocean.display()
        );
        let is_interrupted = Arc::new(AtomicBool::new(false));
        for signal in respare_agent::signals::list_termination_signals() {
            signal_hook::flag::register(signal, Arc::clone(&is_interrupted))?;
        }
        let command = JobCommand::new(respare, ocean)
            .with_flag("--local")
            .with_option("--ranks", WORKER_COUNT)
            .with_option("--parity", PARITY_COUNT)
            .with_option("--spares", SPARE_COUNT)
            .with_arguments(["--state-size", STATE_SIZE, "--picture", PICTURE_NAME]);
        Ok(Self { command, is_interrupted })
    }

    fn start_job(&self, step_count: u64, checkpoint_interval: &str) -> Result<Observer<'_>> {
        let command = (self.command.clone())
            .with_option("--checkpoint-interval", checkpoint_interval)
            .with_arguments(["--steps", &step_count.to_string()]);
        Ok(Observer::new(command.start()?, &self.is_interrupted))
    }

    /// Returns the first unprotected run that is long enough, and its step count.
    fn run_reference(&self, mut step_count: u64) -> Result<(u64, JobResult)> {
        println!("\nUnprotected run, without failures:");
        loop {
            let result = self.start_job(step_count, "never")?.wait_for_exit()?;
            result.check_success().context("the unprotected run failed")?;
            let factor =
                TARGET_RUN_TIME.div_duration_f64(result.measure_run_time()).min(MAX_GROWTH_FACTOR);
            if factor < 1.5 {
                println!("  {step_count} steps in {:.1} s", result.wall_time.as_secs_f64());
                return Ok((step_count, result));
            }
            step_count = ((step_count as f64 * factor) as u64).next_multiple_of(INITIAL_STEP_COUNT);
        }
    }

    /// Returns `None` if the job succeeded before the last scenario.
    fn run_protected(&self, step_count: u64, run_time: Duration) -> Result<Option<JobResult>> {
        let interval = format!("{}ms", (run_time / EPOCHS_PER_RUN).as_millis());
        println!("\nProtected run, with a checkpoint in memory every {interval}:");
        let mut observer = self.start_job(step_count, &interval)?;
        let mut completed_count = 0;
        while observer.wait_until_protected()?
            && let Some(Scenario { title, select_nodes }) = SCENARIOS.get(completed_count)
        {
            let nodes = select_nodes(observer.get_cluster())
                .with_context(|| format!("the event log does not identify {title}"))?;
            completed_count += 1;
            println!("\nFailure {completed_count} of {}: {title}", SCENARIOS.len());
            observer.kill_nodes(&nodes)?;
        }
        let result = observer.wait_for_exit()?;
        result.check_success().context("the protected run failed")?;
        Ok((completed_count == SCENARIOS.len()).then_some(result))
    }
}

fn compare_results(reference: &JobResult, result: &JobResult) -> Result<()> {
    println!("\nResult:");
    for (name, run) in [("unprotected", reference), ("protected", result)] {
        let (digest, seconds) =
            (run.get_digest().unwrap_or("missing"), run.wall_time.as_secs_f64());
        println!("  {name:<11}  digest {digest}  {seconds:4.1} s");
    }
    result.check_identical(reference)?;
    let file_count = list_published_files(&result.output_directory)?.len();
    println!("\nStdout and all {file_count} output files are bit-identical.");
    Ok(())
}
