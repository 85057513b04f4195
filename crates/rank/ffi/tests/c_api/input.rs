//! After a restore, a program reads the same input as without one, or fails with a clear error.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use respare_driver::{Event, JobResult, Rank, Signal};

use crate::support::{
    Family, TIMEOUT, Workspace, check_failure, get_repository_path, run_command,
    test_both_families, wait_for_saved_step,
};

/// The outcome of a job whose stdout equals that of a run outside respare.
const EXACT: &str = "";
const LATE_OPEN: &str = "opened it only after its first checkpoint call";
const WRONG_POSITION: &str = "is read sequentially from a wrong position";
const SECOND_SKIP: &str = "skipped to its record a second time";
const PIPE: &str = "cannot reposition a pipe";
const CHANGED: &str = "is not the file that the job read before the checkpoint";

/// A pattern, the steps that are restored one after another, and `EXACT` or the error.
type Case = (&'static str, &'static [u64], &'static str);

/// Restoring step 1 leaves the least evidence, and step 59 is the last.
const LAZY_CASES: &[Case] = &[
    ("lazy", &[1], LATE_OPEN),
    ("lazy", &[25], LATE_OPEN),
    ("lazy", &[59], LATE_OPEN),
    ("lazy-unchecked", &[25], LATE_OPEN),
    ("lazy-rewind", &[25], LATE_OPEN),
    ("lazy-periodic", &[23, 27], LATE_OPEN),
    ("lazy-seek", &[1, 25], EXACT),
    ("lazy-skip", &[1, 25], EXACT),
    ("lazy-indexed", &[5, 25], EXACT),
    ("reopen", &[1, 25], EXACT),
];
const SELF_POSITIONED_CASES: &[Case] = &[
    ("seek", &[1, 25], EXACT),
    ("indexed", &[5, 25], EXACT),
    ("initial-seek", &[1, 25], EXACT),
    ("initial-skip", &[1, 25], EXACT),
    ("periodic", &[25], EXACT),
    ("idle", &[1, 25], EXACT),
];
const MOVABLE_CASES: &[Case] = &[
    ("sequential", &[0, 1, 25], EXACT),
    ("header", &[1, 25], EXACT),
    ("prefetch", &[25], EXACT),
    ("skip", &[25], SECOND_SKIP),
    ("skip-to-end", &[45], SECOND_SKIP),
    ("cyclic", &[20, 21, 22, 41], EXACT),
    ("cyclic-repositioned", &[25], SECOND_SKIP),
    ("next-file", &[25], "was read and closed before the checkpoint"),
];
const UNMOVABLE_CASES: &[Case] = &[
    ("sequential", &[1], WRONG_POSITION),
    ("sequential", &[25], WRONG_POSITION),
    ("sequential", &[59], WRONG_POSITION),
    ("header", &[25], WRONG_POSITION),
    ("skip", &[1, 25], EXACT),
];

test_both_families!(
    #[ignore = "needs images"]
    mpi_file_pointers_are_guarded,
    #[ignore = "needs images"]
    mpi_writes_through_file_pointers_are_guarded
);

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

    /// Runs the shell command `script`, in which `$0` is the program. Restores each of `steps`, and
    /// calls `before_restore` in between.
    fn run_with_restores(
        &self,
        script: &str,
        steps: &[u64],
        before_restore: impl Fn() -> Result<()>,
    ) -> Result<JobResult> {
        let stall_file = self.workspace.get_path("stalled");
        let mut command = self
            .workspace
            .create_job("sh", 1)?
            .with_arguments(["-c".as_ref(), script.as_ref(), self.program.as_os_str()])
            .with_option("--unprotected-directory", self.workspace.get_path("control").display())
            .with_variable("STALL_FILE", &stall_file)
            .with_variable("LD_PRELOAD", &self.stall_library);
        for (generation, step) in steps.iter().enumerate() {
            command = command.with_variable(format!("STALL_STEP_{generation}"), step.to_string());
        }
        let mut job = command.start()?;
        for &step in steps {
            wait_for_saved_step(&mut job, step)?;
            fs::write(&stall_file, [])?;
            job.signal_rank(Rank(0), Signal::KILL)?;
            job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryStarted { .. }))?;
            before_restore()?;
            fs::remove_file(&stall_file)?;
        }
        job.wait(TIMEOUT)
    }

    /// Checks that `script` ends with `outcome`, and publishes no line that differs from a plain run.
    fn check_script(
        &self,
        script: &str,
        steps: &[u64],
        outcome: &str,
        before_restore: impl Fn() -> Result<()>,
    ) -> Result<JobResult> {
        let mut plain = Command::new("sh");
        plain.args(["-c", script]).arg(&self.program).current_dir(self.get_input_path(""));
        let expected = plain.output()?;
        ensure!(expected.status.success() && !expected.stdout.is_empty(), "{expected:?}");
        let result = self.run_with_restores(script, steps, before_restore)?;
        if outcome == EXACT {
            result.check_success()?;
            assert_eq!(
                str::from_utf8(&result.stdout)?,
                str::from_utf8(&expected.stdout)?,
                "{script}"
            );
        } else {
            check_failure(&result, 1, outcome)?;
            // After a restore of step 1, only the next step's read shows that the first was wrong.
            ensure!(steps == [1] || expected.stdout.starts_with(&result.stdout), "stdout differs");
        }
        Ok(result)
    }

    fn check_cases(&self, layer: &str, groups: &[&[Case]]) -> Result<()> {
        let failures = groups.concat().into_iter().filter_map(|(pattern, steps, outcome)| {
            let script = format!("exec \"$0\" {layer} {pattern}");
            let error = self.check_script(&script, steps, outcome, || Ok(())).err()?;
            Some(format!("{layer} {pattern} {steps:?}: {error:#}"))
        });
        let failures: Vec<_> = failures.collect();
        ensure!(failures.is_empty(), "{}", failures.join("\n"));
        Ok(())
    }
}

fn format_records(indexes: std::ops::Range<u32>) -> String {
    indexes.map(|index| format!("{index:07}\n")).collect()
}

fn check_movable_layer(layer: &str) -> Result<()> {
    let groups = [LAZY_CASES, SELF_POSITIONED_CASES, MOVABLE_CASES];
    Fixture::create_cpp("c++", &[])?.check_cases(layer, &groups)
}

#[test]
#[ignore = "needs images"]
fn descriptors_are_moved_or_guarded() -> Result<()> {
    check_movable_layer("descriptor")
}

#[test]
#[ignore = "needs images"]
fn c_streams_are_moved_or_guarded() -> Result<()> {
    check_movable_layer("stream")
}

#[test]
#[ignore = "needs images"]
fn cpp_streams_are_moved_or_guarded() -> Result<()> {
    check_movable_layer("ifstream")
}

#[test]
#[ignore = "needs images"]
fn temporary_files_are_moved() -> Result<()> {
    Fixture::create_cpp("c++", &[])?.check_cases("temporary", &[&[("header", &[1, 25], EXACT)]])
}

#[test]
#[ignore = "needs images"]
fn gzip_streams_are_guarded() -> Result<()> {
    let prefetch: &[Case] = &[("prefetch", &[25], WRONG_POSITION)];
    let groups = [LAZY_CASES, SELF_POSITIONED_CASES, UNMOVABLE_CASES, prefetch];
    Fixture::create_cpp("c++", &[])?.check_cases("gzip", &groups)
}

#[test]
#[ignore = "needs images"]
fn libcxx_streams_are_guarded() -> Result<()> {
    let arguments = ["-nostdinc++", "-isystem", "/usr/include/c++/v1", "-lc++", "-lc++abi"];
    let groups = [LAZY_CASES, SELF_POSITIONED_CASES, UNMOVABLE_CASES];
    Fixture::create_cpp("cc", &arguments)?.check_cases("ifstream", &groups)
}

#[test]
#[ignore = "needs images"]
fn static_libstdcxx_streams_are_guarded() -> Result<()> {
    let groups = [LAZY_CASES, SELF_POSITIONED_CASES, UNMOVABLE_CASES];
    Fixture::create_cpp("c++", &["-static-libstdc++"])?.check_cases("ifstream", &groups)
}

fn mpi_file_pointers_are_guarded(family: Family) -> Result<()> {
    let fixture = Fixture::create_cpp(&family.get_tool("mpicxx"), &["-DUSE_MPI"])?;
    let cases: &[Case] = &[
        ("sequential", &[25], WRONG_POSITION),
        ("lazy", &[25], LATE_OPEN),
        ("seek", &[25], EXACT),
        ("initial-seek", &[25], EXACT),
        ("lazy-indexed", &[25], EXACT),
    ];
    fixture
        .check_cases("individual", &[cases, &[("idle", &[25], EXACT), ("skip", &[25], EXACT)]])?;
    fixture.check_cases("shared", &[&cases[..3]])
}

fn mpi_writes_through_file_pointers_are_guarded(family: Family) -> Result<()> {
    let fixture = Fixture::create(&family.get_tool("mpicc"), &[], "output_file_pointers.c")?;
    for (pattern, is_exact) in [
        ("individual", false),
        ("ordered", false),
        ("lazy", false),
        ("append", true),
        ("seek", true),
        ("view", true),
    ] {
        let result =
            fixture.run_with_restores(&format!("exec \"$0\" {pattern}"), &[25], || Ok(()))?;
        let content = fs::read_to_string(result.output_directory.join("log"))?;
        if is_exact {
            result.check_success().context(pattern)?;
        } else {
            check_failure(&result, 1, "continues at a wrong offset").context(pattern)?;
        }
        assert_eq!(content, format_records(0..if is_exact { 60 } else { 25 }), "{pattern}");
    }
    Ok(())
}

#[test]
#[ignore = "needs images"]
fn fortran_units_are_moved_or_guarded() -> Result<()> {
    let fixture = Fixture::create_fortran(&[])?;
    let cases: &[Case] = &[
        ("lazy", &[1], LATE_OPEN),
        ("lazy", &[25], LATE_OPEN),
        ("lazy-skip", &[25], EXACT),
        ("lazy-rewind", &[25], EXACT),
        ("header", &[25], EXACT),
        ("skip", &[25], SECOND_SKIP),
        ("counted", &[25], EXACT),
        ("end", &[25], EXACT),
    ];
    fixture.check_cases("sequential", &[cases])?;
    fixture.check_cases("default", &[cases])?;
    fixture.check_cases("stream", &[&[("position", &[25], EXACT), ("header", &[25], EXACT)]])?;
    fixture.check_cases("direct", &[&[("lazy", &[5, 25], EXACT), ("indexed", &[25], EXACT)]])
}

#[test]
#[ignore = "needs images"]
fn units_of_static_libgfortran_are_guarded() -> Result<()> {
    let cases: &[Case] = &[
        ("sequential", &[25], WRONG_POSITION),
        ("header", &[25], WRONG_POSITION),
        ("lazy", &[25], LATE_OPEN),
        ("skip", &[25], EXACT),
        ("idle", &[25], EXACT),
    ];
    Fixture::create_fortran(&["-static-libgfortran"])?.check_cases("sequential", &[cases])
}

#[test]
#[ignore = "needs images"]
fn end_of_file_flags_and_1500_positions_are_restored() -> Result<()> {
    let fixture = Fixture::create("c++", &[], "input_states.cpp")?;
    fixture.check_script("exec \"$0\"", &[20], EXACT, || Ok(())).map(drop)
}

#[test]
#[ignore = "needs images"]
fn stdin_and_pipes_are_moved_or_guarded() -> Result<()> {
    let fixture = Fixture::create_cpp("c++", &[])?;
    let check_script = |script: &str, outcome| {
        fixture.check_script(script, &[25], outcome, || Ok(())).with_context(|| script.to_owned())
    };
    check_script("exec \"$0\" stdin header < forcing", EXACT)?;
    check_script("exec \"$0\" cin header < forcing", WRONG_POSITION)?;
    check_script("exec \"$0\" popen sequential", PIPE)?;
    check_script("exec \"$0\" popen lazy", PIPE)?;
    check_script("exec \"$0\" popen idle", EXACT)?;
    let with_pipe =
        |pattern| format!("exec bash -c 'exec \"$0\" stdin {pattern} < <(cat forcing)' \"$0\"");
    check_script(&with_pipe("header"), PIPE)?;
    check_script(&with_pipe("idle"), EXACT).map(drop)
}

#[test]
#[ignore = "needs images"]
fn only_readers_at_risk_get_a_warning_without_a_restore() -> Result<()> {
    let fixture = Fixture::create_cpp("c++", &[])?;
    for (arguments, expects_warning) in [
        ("stream lazy", true),
        ("gzip sequential", true),
        ("popen sequential", true),
        ("stream sequential", false),
        ("stream reopen", false),
        ("stream lazy-indexed", false),
        ("gzip initial-seek", false),
        ("gzip idle", false),
    ] {
        let script = format!("exec \"$0\" {arguments}");
        let result = fixture.check_script(&script, &[], EXACT, || Ok(()))?;
        assert_eq!(result.stderr.contains("cannot reposition it"), expects_warning, "{arguments}");
    }
    Ok(())
}

#[test]
#[ignore = "needs images"]
fn changed_inputs_are_refused() -> Result<()> {
    let check_changes = |fixture: Fixture, arguments: &[&str]| -> Result<()> {
        let path = fixture.get_input_path("forcing");
        for arguments in arguments {
            let script = format!("exec \"$0\" {arguments}");
            for (records, outcome) in [(0..200, EXACT), (1..201, CHANGED), (0..201, CHANGED)] {
                write_input(&path, 0..200)?;
                fixture
                    .check_script(&script, &[25], outcome, || write_input(&path, records.clone()))
                    .with_context(|| format!("{arguments} with records {records:?}"))?;
            }
        }
        Ok(())
    };
    let arguments = ["stream sequential", "stream closed", "descriptor lazy-seek"];
    check_changes(Fixture::create_cpp("c++", &[])?, &arguments)?;
    check_changes(Fixture::create_fortran(&[])?, &["default header"])
}

#[test]
#[ignore = "needs images"]
fn inputs_in_an_unprotected_directory_may_change() -> Result<()> {
    let fixture = Fixture::create_cpp("c++", &[])?;
    let path = fixture.workspace.get_path("control/forcing");
    fs::remove_file(fixture.get_input_path("forcing"))?;
    std::os::unix::fs::symlink(&path, fixture.get_input_path("forcing"))?;
    for script in ["exec \"$0\" stream closed", "exec \"$0\" stream sequential"] {
        write_input(&path, 0..200)?;
        fixture.check_script(script, &[25], EXACT, || write_input(&path, 0..201))?;
    }
    Ok(())
}

/// Replaces `path`, and gives it a new modification time even within one tick of the kernel's clock.
fn write_input(path: &Path, indexes: std::ops::Range<u32>) -> Result<()> {
    fs::write(path, format_records(indexes))?;
    Ok(File::open(path)?.set_modified(SystemTime::now())?)
}
