//! `respare verify`: checks that restores do not change a program's results.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use clap::parser::ValueSource;
use clap::{ArgMatches, Args};
use respare_job_control::JobCommand;
use respare_supervisor::SupervisorConfig;
use respare_types::ranks::SnapshotKind;
use respare_types::{JobId, Layout, NodeId};
use respare_verify::{
    Filter, LaunchCopy, Report, RunError, Settings, kills, run_with_originals, stepping,
};

use crate::console::{print_diagnostic, print_result, report_outcome};
use crate::host::{HostLoad, divide_host};
use crate::options::JobOptions;
use crate::program::ProgramDescription;
use crate::run::Cleanup;
use crate::stdin::{Scope, Spool, create_configurator};
use crate::verify_interruption::{VERIFY_VARIABLE, handle_termination_signals};

/// The options of `respare run` that `verify` sets itself. They are accepted, ignored and hidden.
const REPLACED_OPTIONS: [&str; 13] = [
    "stripe_width",
    "parity",
    "spares",
    "spare_command",
    "spare_cancel_command",
    "spare_timeout",
    "min_extra_nodes",
    "stop_signal",
    "checkpoint_interval",
    "mean_time_between_failures",
    "output_directory",
    "allow_continuation",
    "events",
];

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Method {
    /// `kill` for images, `step` for registered regions.
    Auto,
    /// Kill worker nodes after saved epochs, and compare the output.
    Kill,
    /// Restore at chosen checkpoint calls, and compare the registered state too.
    Step,
}

#[derive(clap::Args)]
#[command(mut_arg("ranks", |option| option.required(false).default_value("1")))]
#[command(mut_args(|option| { let is_replaced = REPLACED_OPTIONS.contains(&option.get_id().as_str()); option.hide(is_replaced) }))]
pub struct VerifyArguments {
    /// The restores that are spread over the run.
    #[arg(long, value_name = "N", default_value_t = 8)]
    restores: u32,
    /// How the program is restored.
    #[arg(long, default_value = "auto", ignore_case = true)]
    method: Method,
    /// Do not compare lines of text, or NetCDF attributes, that match. Repeatable.
    #[arg(long, value_name = "REGEX", allow_hyphen_values = true)]
    ignore_lines: Vec<String>,
    /// Do not compare files or directories that match. Repeatable.
    #[arg(long, value_name = "GLOB")]
    ignore_files: Vec<String>,
    /// Do not compare the data of NetCDF or HDF5 variables that match. Repeatable.
    #[arg(long, value_name = "GLOB")]
    ignore_variables: Vec<String>,
    /// Compare timings and dates too, unless a pattern excludes them.
    #[arg(long)]
    strict: bool,
    /// Accept a number that only the restores change if it is labelled as a timing or as resource usage.
    #[arg(long, conflicts_with = "strict")]
    trust_labels: bool,
    /// Keep the output of every run in this new directory.
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    #[command(flatten)]
    job: JobOptions,
}

/// `matches` are those from which `arguments` were parsed.
pub fn verify_program(
    arguments: &VerifyArguments,
    matches: &ArgMatches,
) -> anyhow::Result<ExitCode> {
    let VerifyArguments { ignore_lines, ignore_files, ignore_variables, .. } = arguments;
    let mut filter = Filter::new(ignore_lines, ignore_files, ignore_variables, arguments.strict)?;
    filter.trusts_labels = arguments.trust_labels;
    let settings = Settings {
        restore_count: arguments.restores,
        filter,
        launch_copy: None,
        report_progress: print_diagnostic,
    };
    match create_report(arguments, matches, settings) {
        Ok(report) if report.has_passed() => print_result(&report.to_string()),
        Ok(report) => print_result(&report.to_string()).map(|_| ExitCode::FAILURE),
        Err(RunError::Ended(outcome)) => Ok(report_outcome(&outcome)),
        Err(RunError::System(error)) => Err(error),
    }
}

fn create_report(
    arguments: &VerifyArguments,
    matches: &ArgMatches,
    settings: Settings,
) -> Result<Report, RunError> {
    let program = arguments.job.validate()?.description;
    let (directory, cleanup) = create_work_directory(arguments.keep.as_deref())?;
    handle_termination_signals(&cleanup)?;
    let launch_copy = arguments.job.no_stage_relative_paths.then(|| create_launch_copy(&directory));
    let settings = &Settings { launch_copy: launch_copy.transpose()?, ..settings };
    run_with_originals(&directory, settings, || {
        run_method(arguments, matches, settings, program, &directory)
    })
}

/// Also makes it the working directory.
fn create_launch_copy(work_directory: &Path) -> anyhow::Result<LaunchCopy> {
    let launch_directory = std::env::current_dir()?;
    print_diagnostic(&format!("the runs use a copy of {}", launch_directory.display()));
    let copy = LaunchCopy::create(&launch_directory, work_directory)?;
    std::env::set_current_dir(copy.get_path())
        .context("cannot enter the copy of the launch directory")?;
    Ok(copy)
}

fn run_method(
    arguments: &VerifyArguments,
    matches: &ArgMatches,
    settings: &Settings,
    program: ProgramDescription,
    directory: &Path,
) -> Result<Report, RunError> {
    let options = &arguments.job;
    let stdin = save_stdin(directory).context("cannot save stdin")?;
    let working_directory = settings.launch_copy.as_ref().map(LaunchCopy::get_path);
    let command = JobCommand {
        environment: Vec::from_iter(working_directory.iter().map(|it| ("PWD".into(), it.into()))),
        launcher: list_run_arguments(matches)?,
        program: options.command.clone(),
        stdin: stdin.clone(),
        ..JobCommand::default()
    };
    let runner = kills::Runner::new(
        command
            .with_option("--ranks", options.layout.ranks)
            .with_variable(VERIFY_VARIABLE, directory),
        directory,
        settings,
    )?;
    let uses_kills = match (arguments.method, program.snapshot) {
        (Method::Kill, _) | (Method::Auto, Some(SnapshotKind::Image)) => true,
        (Method::Step, _) | (Method::Auto, Some(SnapshotKind::Regions)) => false,
        (Method::Auto, None) => runner.probe_snapshot_kind()? != Some(SnapshotKind::Regions),
    };
    if uses_kills {
        return runner.verify_program();
    }
    if program.snapshot == Some(SnapshotKind::Image) {
        return Err(anyhow!(
            "--method step cannot compare images; use --method kill or --snapshot regions"
        )
        .into());
    }
    let ram_directory = options.create_ram_directory()?;
    let ram_path = ram_directory.path().canonicalize()?;
    let _ram_cleanup = Cleanup::spawn(ram_directory)?;
    let mut config =
        create_supervisor_config(options, program, directory.into(), ram_path.clone())?;
    if let Some(path) = stdin {
        let spool = Spool::create(File::open(path)?, &ram_path, Scope::Job)?;
        config.configure_rank = Some(create_configurator(spool, &ram_path, true, false)?);
    }
    let (configure_rank, directory) = (config.configure_rank.take(), directory.to_owned());
    config.configure_rank = Some(Arc::new(move |rank, child| {
        configure_rank.iter().for_each(|configure| configure(rank, child));
        child.command.env(VERIFY_VARIABLE, &directory);
        if let Some(path) = &working_directory {
            child.command.env("PWD", path);
        }
    }));
    stepping::verify_program(config, settings)
}

fn create_work_directory(kept_directory: Option<&Path>) -> anyhow::Result<(PathBuf, Cleanup)> {
    if let Some(path) = kept_directory {
        fs::create_dir(path).with_context(|| format!("cannot create --keep {}", path.display()))?;
    }
    let parent = kept_directory.map_or_else(std::env::temp_dir, PathBuf::from);
    let temporary = respare_job_control::create_private_directory(&parent, "respare-verify-")?;
    let directory = kept_directory.unwrap_or(temporary.path()).canonicalize()?;
    let cleanup = Cleanup::spawn_for_runs(temporary, Some(&directory))?;
    Ok((directory, cleanup))
}

/// Copies a file or a pipe on stdin, so that every run can read it.
fn save_stdin(directory: &Path) -> std::io::Result<Option<PathBuf>> {
    let file_type = fs::metadata("/dev/stdin")?.file_type();
    if file_type.is_fifo() {
        print_diagnostic("reading stdin to its end, to give it to every run");
    } else if !file_type.is_file() {
        return Ok(None);
    }
    let path = directory.join("stdin");
    std::io::copy(&mut std::io::stdin(), &mut File::create(&path)?)?;
    Ok(Some(path))
}

/// Returns `respare run` with the job options that the user gave, except `--ranks` and `REPLACED_OPTIONS`.
fn list_run_arguments(matches: &ArgMatches) -> anyhow::Result<Vec<OsString>> {
    let mut words = vec![std::env::current_exe()?.into_os_string()];
    words.extend(["run", "--local", "--stop-margin=0s"].map(OsString::from));
    for option in JobOptions::augment_args(clap::Command::new("run")).get_arguments() {
        let id = option.get_id().as_str();
        let is_forwarded = matches.value_source(id) == Some(ValueSource::CommandLine)
            && id != "ranks"
            && !REPLACED_OPTIONS.contains(&id);
        let Some(name) = option.get_long().filter(|_| is_forwarded) else { continue };
        for value in matches.get_raw(id).into_iter().flatten() {
            let mut word = OsString::from(format!("--{name}"));
            if option.get_action().takes_values() {
                word.extend(["=".as_ref(), value]);
            }
            words.push(word);
        }
    }
    Ok(words)
}

fn create_supervisor_config(
    options: &JobOptions,
    program: ProgramDescription,
    output_directory: PathBuf,
    ram_path: PathBuf,
) -> anyhow::Result<SupervisorConfig> {
    let rank_count = options.layout.ranks;
    let resources =
        divide_host(options, &HostLoad { rank_count, member_count: 1, spare_count: 0 })?;
    Ok(SupervisorConfig {
        layout: Layout { ranks_per_node: rank_count, ..options.layout.to_layout(options.spares) },
        // The process manager kills the older MPI ranks of this job anywhere on the host.
        job: JobId(rand::random()),
        node: NodeId(0),
        program: program.executables[0].path.clone().into(),
        arguments: options.command[1..].to_vec(),
        output_directory,
        launch_directory: (!options.no_stage_relative_paths)
            .then(std::env::current_dir)
            .transpose()?,
        unprotected_directories: options.list_unprotected_directories()?,
        ram_directory: ram_path,
        mpi: program.mpi,
        failure_timeout: options.failure_timeout,
        step_timeout: options.step_timeout,
        unrecoverable_timeout: options.get_unrecoverable_timeout(),
        memory_budget_bytes: resources.memory_budget_bytes,
        shares_pages: false,
        has_memory_kill: Default::default(),
        checkpoint_mode: None,
        snapshot: Some(SnapshotKind::Regions),
        is_single_stepping: true,
        rank_niceness: 0,
        is_oversubscribed: resources.is_oversubscribed,
        copy_thread_count: resources.copy_thread_count,
        open_file_limit: resources.open_file_limit,
        configure_rank: None,
        stdout_sink: Arc::new(|_| Ok(())),
        stderr_sink: Arc::new(drop),
    })
}
