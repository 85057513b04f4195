//! `respare check-site`: runs a small MPI program on all hosts of a job, kills a node, and prints what works.

mod probe_job;

use std::ffi::OsString;
use std::path::Path;
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, ensure};
use clap::{Args, FromArgMatches};
use respare_types::Layout;
use respare_types::event::Event;

use super::arguments::RunArguments;
use super::scheduler::{BatchJob, Scheduler, find_scheduler};
use probe_job::ProbeJob;

const STEP_COUNT: u32 = 100;
const RANKS_PER_NODE: u32 = 2;
/// Two workers, so that MPI uses the network, a parity node and a spare.
const MIN_HOST_COUNT: u32 = 4;

#[derive(clap::Args)]
pub struct SiteArguments {
    /// The C compiler of the MPI library to check, such as `cc` on a Cray.
    #[arg(long, value_name = "PROGRAM", default_value = "mpicc")]
    compiler: OsString,
    /// Options of `respare run`, such as --hosts, --interface or --mpi-launcher.
    #[arg(value_name = "OPTION", trailing_var_arg = true, allow_hyphen_values = true)]
    run_options: Vec<OsString>,
}

/// The lines of the report.
#[derive(Default)]
struct Findings {
    lines: Vec<String>,
    has_failure: bool,
}

impl Findings {
    /// Returns `None` if the check has failed.
    fn add_result(&mut self, name: &str, result: anyhow::Result<String>) -> Option<()> {
        self.has_failure |= result.is_err();
        self.lines.push(match &result {
            Ok(details) => format!("PASS  {name}: {details}"),
            Err(error) => {
                format!("FAIL  {name}: {}", format!("{error:#}").replace('\n', "\n      "))
            }
        });
        result.ok().map(drop)
    }
}

/// Returns the arguments of `respare run` for `worker_count` workers, and the files in `directory`.
fn list_run_arguments(site: &SiteArguments, worker_count: u32, directory: &Path) -> Vec<OsString> {
    let options = format!(
        "--ranks={} --ranks-per-node={RANKS_PER_NODE} --parity=1 --spares=1 --snapshot=image \
         --checkpoint-interval=1s",
        worker_count * RANKS_PER_NODE
    );
    let mut words = Vec::from_iter(options.split(' ').map(OsString::from));
    let get_path = |name| directory.join(name).into_os_string();
    words.extend(["--events".into(), get_path("events.jsonl")]);
    words.extend(["--unprotected-directory".into(), get_path("control")]);
    words.extend(site.run_options.clone());
    words.extend(["--".into(), get_path("probe"), STEP_COUNT.to_string().into()]);
    words.extend([get_path("control/gate"), get_path("steps")]);
    words
}

fn parse_run_arguments(words: Vec<OsString>) -> anyhow::Result<RunArguments> {
    let parser = RunArguments::augment_args(clap::Command::new("run")).no_binary_name(true);
    let matches = parser.try_get_matches_from(words).map_err(|error| {
        anyhow::anyhow!(
            "check-site cannot use its options: {}",
            crate::drop_in::format_first_line(&error)
        )
    })?;
    let arguments = RunArguments::from_arg_matches(&matches)?;
    ensure!(
        arguments.job.command[0] == "probe",
        "check-site runs a program of its own, and {:?} is no option of `respare run`",
        arguments.job.command[0]
    );
    Ok(arguments)
}

/// Returns the most workers that leave a spare.
fn choose_worker_count(layout: Layout, host_count: u32) -> u32 {
    let has_spare = |&worker_count: &u32| {
        let layout = Layout { rank_count: worker_count * RANKS_PER_NODE, ..layout };
        layout.get_member_count() + layout.get_extra_voter_count() < host_count
    };
    (2..host_count).rfind(has_spare).expect("MIN_HOST_COUNT hosts suffice for 2 workers")
}

fn compile_probe(compiler: &Path, directory: &Path) -> anyhow::Result<String> {
    let path = which::which(compiler).ok().with_context(|| {
        format!("{} is not on PATH; load your MPI, or pass --compiler", compiler.display())
    })?;
    std::fs::write(directory.join("probe.c"), include_str!("probe.c"))?;
    let mut command = Command::new(std::path::absolute(&path)?);
    let output = command.args(["-O1", "probe.c", "-o", "probe"]).current_dir(directory).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(path.display().to_string())
}

fn describe_time_limit(job: &BatchJob) -> anyhow::Result<String> {
    Ok(job.query_remaining_time()?.map_or("the job has none".into(), |(remaining, _)| {
        format!("{} minutes remain", remaining.as_secs() / 60)
    }))
}

fn check_hosts(job: &mut ProbeJob, host_count: u32) -> anyhow::Result<String> {
    job.wait_for_event(|event| matches!(event, Event::RankStarted { .. }).then_some(()))?;
    // The agents have met in the current directory, after the checks of the scheduler's options.
    let start_line = job.find_message("starting ").unwrap_or_default();
    ensure!(
        start_line.contains(&format!(" on {host_count} nodes")),
        "{start_line}, of {host_count} hosts"
    );
    Ok(format!("all start an agent, and share the current directory; {start_line}"))
}

fn check_checkpoint(job: &mut ProbeJob) -> anyhow::Result<String> {
    // The first epoch precedes all messages.
    let mut epoch_count = 0;
    job.wait_for_event(|event| {
        let Event::EpochSaved { save_seconds, .. } = event else { return None };
        epoch_count += 1;
        (epoch_count == 2).then(|| format!("process images are saved in {save_seconds:.2} s"))
    })
}

fn check_recovery(job: &mut ProbeJob, scheduler: &dyn Scheduler) -> anyhow::Result<String> {
    let (host, pid) = job.find_last_worker()?;
    let mut kill = scheduler.create_host_command(&host)?;
    let output = kill.args(["kill", "-KILL", &pid.to_string()]).stdin(Stdio::null()).output()?;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "cannot kill the agent on {host}: {}", errors.trim());
    let killed_at = std::time::Instant::now();
    job.wait_for_event(|event| matches!(event, Event::RecoveryCompleted { .. }).then_some(()))?;
    Ok(format!(
        "the ranks compute again {:.1} s after a kill of the agent on {host}",
        killed_at.elapsed().as_secs_f64()
    ))
}

fn check_result(job: &mut ProbeJob, directory: &Path) -> anyhow::Result<String> {
    job.finish_program()?;
    let path = directory.join("steps");
    let text = std::fs::read_to_string(&path)
        .with_context(|| format!("cannot read {}", path.display()))?;
    let expected = String::from_iter((0..STEP_COUNT).map(|step| format!("{step}\n")));
    ensure!(text == expected, "{} should have the numbers 0 to {}", path.display(), STEP_COUNT - 1);
    Ok("all messages and the published file are right".into())
}

/// Stops at the first failure on which the later checks depend.
fn run_checks(
    job: &mut ProbeJob,
    scheduler: &dyn Scheduler,
    directory: &Path,
    findings: &mut Findings,
) -> Option<()> {
    findings.add_result("hosts", check_hosts(job, scheduler.get_node_pool().node_count))?;
    let start = job.wait_for_event(|event| matches!(event, Event::JobStarted).then_some(()));
    findings.add_result("MPI", start.map(|()| "the ranks start on all workers".into()))?;
    findings.add_result("checkpoint", check_checkpoint(job))?;
    if let Some(line) = job.find_message("checkpoints use ") {
        findings.add_result("network", Ok(line));
    }
    findings.add_result("recovery", check_recovery(job, scheduler))?;
    findings.add_result("result", check_result(job, directory))
}

pub fn check_site(site: &SiteArguments) -> anyhow::Result<ExitCode> {
    let arguments = parse_run_arguments(list_run_arguments(site, 2, Path::new("")))?;
    let scheduler =
        find_scheduler(&arguments)?.filter(|it| it.get_node_pool().node_count >= MIN_HOST_COUNT);
    let scheduler = scheduler.with_context(|| {
        format!("check-site needs {MIN_HOST_COUNT} hosts; run it in a batch job, or pass --hosts")
    })?;
    let worker_count = choose_worker_count(
        arguments.job.layout.to_layout(1),
        scheduler.get_node_pool().node_count,
    );
    let temporary =
        respare_job_control::create_private_directory(&std::env::current_dir()?, "respare-site-")
            .context("cannot create a directory in the current one")?;
    let (directory, mut findings) = (temporary.path(), Findings::default());
    if let Some(job) = BatchJob::from_environment() {
        findings.add_result("time limit", describe_time_limit(&job));
    }
    if findings.add_result("compiler", compile_probe(site.compiler.as_ref(), directory)).is_some() {
        let mut job = ProbeJob::start(
            directory,
            list_run_arguments(site, worker_count, directory),
            arguments.job.get_start_timeout(),
        )?;
        run_checks(&mut job, &*scheduler, directory, &mut findings);
        findings.lines.extend(job.list_warnings().iter().map(|text| format!("WARN  {text}")));
    }
    let Findings { mut lines, has_failure } = findings;
    lines.insert(
        0,
        format!("respare {} on {}", env!("CARGO_PKG_VERSION"), crate::host::get_host_name()),
    );
    lines.push("Not tested: how the scheduler reacts to a host that is really down.".into());
    if has_failure {
        lines
            .push(format!("The messages and the event log are in {}.", temporary.keep().display()));
    }
    let exit_code = crate::console::print_result(&lines.join("\n"))?;
    Ok(if has_failure { ExitCode::FAILURE } else { exit_code })
}
