//! An image continues every kind of input exactly, or the job fails with a clear error.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use respare_driver::{Event, JobResult, Rank, Signal};

use crate::support::{
    Family, TIMEOUT, Workspace, get_repository_path, run_command, test_both_families,
    wait_for_saved_step,
};

/// The steps that are restored one after another.
const RESTORED_STEPS: &[u64] = &[1, 25];
/// The access patterns of `input_patterns.cpp`.
const PATTERNS: &str = "sequential header prefetch skip skip-to-end cyclic cyclic-repositioned \
    next-file seek indexed initial-seek initial-skip periodic idle reopen lazy lazy-rewind \
    lazy-periodic lazy-seek lazy-skip lazy-indexed";
const BASIC_PATTERNS: &str = "sequential header skip lazy lazy-seek";

test_both_families!(mpi_file_pointers_continue, mpi_writes_through_file_pointers_continue);

struct Fixture {
    workspace: Workspace,
    program: PathBuf,
    stall_library: PathBuf,
}

impl Fixture {
    /// `forcing` and `next` are smaller than a stream's buffer, so only the first read is a system call.
    fn create(compiler: &str, arguments: &[&str], source: &str) -> Result<Self> {
        let workspace = Workspace::create()?;
        let arguments: Vec<&OsStr> = arguments.iter().map(OsStr::new).collect();
        let program = workspace.compile_with(compiler, &arguments, source)?;
        let stall_library =
            workspace.compile_with("cc", &["-shared".as_ref(), "-fPIC".as_ref()], "stall.c")?;
        let fixture = Self { workspace, program, stall_library };
        fs::create_dir(fixture.get_input_path(""))?;
        fs::create_dir(fixture.workspace.get_path("control"))?;
        fs::write(fixture.get_input_path("forcing"), format_records(0..200))?;
        fs::write(fixture.get_input_path("next"), format_records(200..400))?;
        fs::write(fixture.get_input_path("exact"), format_records(0..60))?;
        fs::write(fixture.get_input_path("short"), "abc")?;
        run_command(Command::new("gzip").arg("--keep").arg(fixture.get_input_path("forcing")))?;
        Ok(fixture)
    }

    fn create_cpp(compiler: &str, arguments: &[&str]) -> Result<Self> {
        let arguments = [&["-Wl,--no-as-needed", "-lz"], arguments].concat();
        Self::create(compiler, &arguments, "input_patterns.cpp")
    }

    fn create_fortran(arguments: &[&str]) -> Result<Self> {
        let module = get_repository_path("include/respare.f90");
        let arguments = [&[module.to_str().context("the path is UTF-8")?], arguments].concat();
        Self::create("gfortran", &arguments, "input_patterns.f90")
    }

    fn get_input_path(&self, name: &str) -> PathBuf {
        self.workspace.get_path("launch").join(name)
    }

    /// Runs the shell command `script`, in which `$0` is the program, and restores each of `steps`.
    /// Calls `before_kill` once a step is saved.
    fn run_with_restores(
        &self,
        script: &str,
        steps: &[u64],
        before_kill: impl Fn() -> Result<()>,
    ) -> Result<JobResult> {
        let control = self.workspace.get_path("control");
        steps.iter().try_for_each(|step| fs::write(control.join(step.to_string()), []))?;
        let mut job = self
            .workspace
            .create_job("sh", 1)?
            .with_arguments(["-c".as_ref(), script.as_ref(), self.program.as_os_str()])
            .with_option("--unprotected-directory", control.display())
            .with_variable("STALL_DIRECTORY", &control)
            .with_variable("LD_PRELOAD", &self.stall_library)
            .start()?;
        for &step in steps {
            wait_for_saved_step(&mut job, step)?;
            before_kill()?;
            job.signal_rank(Rank(0), Signal::KILL)?;
            let is_restore = |event: &Event| matches!(event, Event::RecoveryStarted { step: Some(restored), .. } if restored.0 == step);
            job.wait_for_event(TIMEOUT, is_restore)?;
            fs::remove_file(control.join(step.to_string()))?;
        }
        job.wait(TIMEOUT)
    }

    /// Checks that the stdout of `script` equals that of a run outside respare.
    fn check_script(&self, script: &str, before_kill: impl Fn() -> Result<()>) -> Result<()> {
        let mut plain = Command::new("sh");
        plain.args(["-c", script]).arg(&self.program).current_dir(self.get_input_path(""));
        let expected = run_command(&mut plain)?;
        let result = self.run_with_restores(script, RESTORED_STEPS, before_kill)?;
        result.check_success()?;
        ensure!(!expected.is_empty() && result.stdout == expected.as_bytes(), "stdout differs");
        Ok(())
    }

    fn check_patterns(&self, layer: &str, patterns: &str) -> Result<()> {
        patterns.split(' ').try_for_each(|pattern| {
            let script = format!("exec \"$0\" {layer} {pattern}");
            self.check_script(&script, || Ok(())).context(script)
        })
    }
}

fn format_records(indexes: std::ops::Range<u32>) -> String {
    indexes.map(|index| format!("{index:07}\n")).collect()
}

#[test]
fn descriptors_continue() -> Result<()> {
    Fixture::create_cpp("c++", &[])?.check_patterns("descriptor", PATTERNS)
}

#[test]
fn c_streams_continue() -> Result<()> {
    let fixture = Fixture::create_cpp("c++", &[])?;
    fixture.check_patterns("stream", PATTERNS)?;
    fixture.check_patterns("temporary", "header")
}

#[test]
fn cpp_streams_continue() -> Result<()> {
    Fixture::create_cpp("c++", &[])?.check_patterns("ifstream", PATTERNS)?;
    Fixture::create_cpp("c++", &["-static-libstdc++"])?
        .check_patterns("ifstream", BASIC_PATTERNS)?;
    let libcxx = ["-nostdinc++", "-isystem", "/usr/include/c++/v1", "-lc++", "-lc++abi"];
    Fixture::create_cpp("cc", &libcxx)?.check_patterns("ifstream", BASIC_PATTERNS)
}

#[test]
fn gzip_streams_continue() -> Result<()> {
    Fixture::create_cpp("c++", &[])?.check_patterns("gzip", &format!("{BASIC_PATTERNS} prefetch"))
}

fn mpi_file_pointers_continue(family: Family) -> Result<()> {
    let fixture = Fixture::create_cpp(&family.get_tool("mpicxx"), &["-DUSE_MPI"])?;
    fixture.check_patterns("individual", "sequential lazy seek lazy-indexed skip")?;
    fixture.check_patterns("shared", "sequential lazy seek")
}

fn mpi_writes_through_file_pointers_continue(family: Family) -> Result<()> {
    let fixture = Fixture::create(&family.get_tool("mpicc"), &[], "output_file_pointers.c")?;
    for pattern in ["individual", "ordered", "lazy", "append", "seek", "view"] {
        let result =
            fixture.run_with_restores(&format!("exec \"$0\" {pattern}"), &[25], || Ok(()))?;
        result.check_success().context(pattern)?;
        let content = fs::read_to_string(result.output_directory.join("log"))?;
        assert_eq!(content, format_records(0..60), "{pattern}");
    }
    Ok(())
}

#[test]
fn fortran_units_continue() -> Result<()> {
    let fixture = Fixture::create_fortran(&[])?;
    let patterns = "lazy lazy-skip lazy-rewind header skip counted end";
    fixture.check_patterns("sequential", patterns)?;
    fixture.check_patterns("default", patterns)?;
    fixture.check_patterns("stream", "position header")?;
    fixture.check_patterns("direct", "lazy indexed")?;
    Fixture::create_fortran(&["-static-libgfortran"])?.check_patterns("sequential", "header lazy")
}

#[test]
fn end_of_file_flags_and_1500_positions_are_restored() -> Result<()> {
    Fixture::create("c++", &[], "input_states.cpp")?.check_script("exec \"$0\"", || Ok(()))
}

#[test]
fn stdin_that_a_script_redirects_continues() -> Result<()> {
    let fixture = Fixture::create_cpp("c++", &[])?;
    fixture.check_patterns("stdin", "header<forcing")?;
    fixture.check_patterns("cin", "header<forcing")
}

#[test]
fn pipe_from_an_exited_process_continues() -> Result<()> {
    Fixture::create_cpp("c++", &[])?.check_script("cat forcing | \"$0\" stdin header", || Ok(()))
}

#[test]
fn pipe_from_a_child_that_is_not_awaited_is_refused() -> Result<()> {
    let fixture = Fixture::create_cpp("c++", &[])?;
    let mut job = (fixture.workspace.create_job(&fixture.program, 1)?)
        .with_arguments(["popen", "sequential"])
        .start()?;
    let record = job.wait_for_event(TIMEOUT, |event| {
        matches!(event, Event::EpochSaved { .. } | Event::EpochAborted { .. })
    })?;
    let is_refused = matches!(&record.event, Event::EpochAborted { reason, .. } if reason.contains("child process"));
    ensure!(is_refused, "the first cut ended with {:?}", record.event);
    Ok(())
}

#[test]
fn open_input_that_has_changed_is_refused() -> Result<()> {
    let fixture = Fixture::create_cpp("c++", &[])?;
    let path = fixture.get_input_path("forcing");
    for records in [1..201, 0..201] {
        write_input(&path, 0..200)?;
        let change_input = || write_input(&path, records.clone());
        let result =
            fixture.run_with_restores("exec \"$0\" descriptor sequential", &[25], change_input)?;
        ensure!(!result.status.success() && result.stderr.contains("forcing"), "{}", result.stderr);
        ensure!(format_records(0..26).as_bytes().starts_with(&result.stdout), "stdout differs");
    }
    write_input(&path, 0..200)?;
    fixture.check_script("exec \"$0\" stream closed", || write_input(&path, 1..201))
}

#[test]
fn inputs_in_an_unprotected_directory_may_change() -> Result<()> {
    let fixture = Fixture::create_cpp("c++", &[])?;
    let path = fixture.workspace.get_path("control/forcing");
    fs::remove_file(fixture.get_input_path("forcing"))?;
    std::os::unix::fs::symlink(&path, fixture.get_input_path("forcing"))?;
    write_input(&path, 0..200)?;
    fixture.check_script("exec \"$0\" stream sequential", || write_input(&path, 0..201))
}

/// Replaces `path`, and gives it a new modification time even within one tick of the kernel's clock.
fn write_input(path: &Path, indexes: std::ops::Range<u32>) -> Result<()> {
    fs::write(path, format_records(indexes))?;
    Ok(File::open(path)?.set_modified(SystemTime::now())?)
}
