//! I/O patterns and kernel state under process images: each is restored exactly, or refuses the cut.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use respare_driver::{Event, Rank, Signal, get_binary_directory};
use respare_mpi_tests::{Mpi, Program, TIMEOUT, get_program_path, test_every_mpi};

/// Each line has the length that `LINE_BYTES` in `patterns.h` states.
fn add_inputs(mut program: Program) -> Program {
    let lines: String = (0..1000).map(|index| format!("{:019}\n", index * 7)).collect();
    let names = ["stdin", "input", "parameters", "changed-input"];
    program.inputs = names.map(|name| (name, lines.clone())).into();
    program
}

fn compile_patterns(mpi: Mpi, name: &str, options: &[&str]) -> Result<Program> {
    Program::compile(mpi, &get_program_path("patterns").join(name), options).map(add_inputs)
}

#[test]
fn files_in_c() -> Result<()> {
    compile_patterns(Mpi::Mpich5, "files.c", &["-lz"])?.check_restores()
}

#[test]
fn files_in_c_with_checkpoint_calls() -> Result<()> {
    let directory = get_binary_directory().display();
    // Unlike RUNPATH, RPATH precedes the debug directory in the LD_LIBRARY_PATH of cargo.
    let link_option = format!("-Wl,-L{directory},-rpath,{directory},--disable-new-dtags");
    let include_option = concat!("-I", env!("CARGO_MANIFEST_DIR"), "/../../../include");
    let options = ["-DUSES_C_API", include_option, &link_option, "-lrespare", "-lz"];
    compile_patterns(Mpi::OpenMpi4, "files.c", &options)?.check_restores()
}

#[test]
fn streams_in_cpp() -> Result<()> {
    compile_patterns(Mpi::OpenMpi4, "streams.cpp", &["-std=gnu++17", "-lstdc++"])?.check_restores()
}

#[test]
fn units_in_fortran() -> Result<()> {
    compile_patterns(Mpi::OpenMpi4, "units.f90", &[])?.check_restores()
}

#[test]
fn netcdf_hdf5_and_sqlite() -> Result<()> {
    let packages = ["--cflags", "--libs", "hdf5-serial", "netcdf", "sqlite3"];
    let options = String::from_utf8(Command::new("pkg-config").args(packages).output()?.stdout)?;
    let options: Vec<_> = options.split_whitespace().collect();
    compile_patterns(Mpi::OpenMpi4, "libraries.c", &options)?.check_restores()
}

#[test]
fn files_in_python() -> Result<()> {
    let source = get_program_path("patterns/files.py");
    let prefix = Mpi::Mpich5.get_prefix().context("MPICH 5 has no prefix")?;
    let interpreter = prefix.with_file_name("python").join("bin/python3");
    let script = "#!/bin/sh\nunset PYTHONUNBUFFERED\nOPENBLAS_NUM_THREADS=2 exec \"$@\"";
    let program = Program::new(Mpi::OpenMpi4)?.wrap_in_script(script)?;
    add_inputs(program.with_argument(interpreter).with_argument(source)).check_restores()
}

test_every_mpi!(kernel_state, |mpi| {
    compile_patterns(mpi, "kernel_state.c", &["-fopenmp"])?.check_restores()
});

test_every_mpi!(state_that_ranks_share, |mpi| {
    compile_patterns(mpi, "shared_state.c", &[])?.check_restores()
});

#[test]
fn inode_numbers_continue_without_staging() -> Result<()> {
    let mut program = compile_patterns(Mpi::OpenMpi4, "kernel_state.c", &["-fopenmp"])?;
    let script = r#"shift; exec "$0" run --no-stage-relative-paths "$@""#;
    program.launcher = ["sh", "-c", script].map(Into::into).into();
    program.with_argument("inode_of_memory_file").check_restores()
}

/// Each generation sees the clocks of a host with another uptime.
#[test]
fn clocks_continue_on_another_host() -> Result<()> {
    let mut program = compile_patterns(Mpi::OpenMpi4, "kernel_state.c", &["-fopenmp"])?;
    let options = ["-shared", "-fPIC", "-Wl,-z,initfirst,--as-needed"];
    let library = Program::compile(Mpi::OpenMpi4, &get_program_path("time_namespace.c"), &options)?;
    program.variables.push(("LD_PRELOAD", library.get_path("program").into()));
    program.arguments = ["clocks", "waits", "timers"].map(Into::into).into();
    program.check_restores()
}

#[test]
fn descriptors_of_a_wrapper_script() -> Result<()> {
    let script = r#"#!/bin/bash
rank=$OMPI_COMM_WORLD_RANK
exec 3> "shared-$rank" 4< parameters 5>&1
mkdir "directory-$rank"
echo before >&3
case $rank in
0) { echo before; "$0.wrapped" "$@"; echo after; } < input >> log-0 ;;
1) { echo before; "$0.wrapped" "$@"; echo after; } >&3 <<< text ;;
2) cd directory-2 && "$0.wrapped" "$@" > log-2 ;;
3) "$0.wrapped" "$@" <&- ;;
esac
read -r line <&4
echo "after $line" >&3
echo "rank $rank has ended" >&5
"#;
    let mut program = compile_patterns(Mpi::OpenMpi4, "files.c", &["-lz"])?;
    program.arguments = ["stdin_lines", "stdout_lines", "stdio-held"].map(Into::into).into();
    program.wrap_in_script(script)?.check_restores()
}

/// The files exist before the job, or the job creates them, in the directory `parent`.
fn check_closed_files(parent: &str, is_cache: bool) -> Result<()> {
    let directory = tempfile::tempdir_in(parent)?;
    for index in 0..48 {
        for name in ["appended", "removed"] {
            std::fs::write(directory.path().join(format!("{name}-{index}")), "0")?;
        }
    }
    let mut program = compile_patterns(Mpi::Mpich5, "closed_files.c", &[])?;
    program.variables.push(("FILE_DIRECTORY", directory.path().into()));
    if is_cache {
        program.variables.push(("XDG_CACHE_HOME", directory.path().into()));
    }
    program.run_under_kills()?;
    let file_count = directory.path().read_dir()?.count();
    ensure!(file_count == 2 * 48 + 1, "{file_count} files remain; expected 97 and no undo log");
    let counter = std::fs::read_to_string(directory.path().join("counter"))?;
    ensure!(counter.len() == 48, "the counter has {} bytes; expected 48", counter.len());
    Ok(())
}

#[test]
fn closed_files_in_a_temporary_directory() -> Result<()> {
    check_closed_files("/tmp", false)
}

#[test]
fn closed_files_in_shared_memory() -> Result<()> {
    check_closed_files("/dev/shm", false)
}

#[test]
fn closed_files_in_a_cache() -> Result<()> {
    check_closed_files(env!("CARGO_TARGET_TMPDIR"), true)
}

#[test]
fn open_input_outside_the_launch_directory_survives_its_replacement() -> Result<()> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    for index in 0..48 {
        std::fs::write(directory.path().join(format!("replaced-{index}")), "old")?;
    }
    let mut program = compile_patterns(Mpi::Mpich5, "replaced_inputs.c", &[])?;
    program.variables.push(("FILE_DIRECTORY", directory.path().into()));
    program.run_under_kills().map(drop)
}

#[test]
fn random_directory_of_a_wrapper_script() -> Result<()> {
    let script = r#"#!/bin/sh -e
SCRATCH_DIRECTORY=$(mktemp -d -p "$SCRATCH_DIRECTORY")
other_directory=$(mktemp -d -p "$(dirname "$SCRATCH_DIRECTORY")")
"$0.wrapped" write-appended-temporary stdio-held-temporary stdio-series-temporary mmap-held-temporary
cp "$SCRATCH_DIRECTORY"/* .
rmdir "$other_directory"
"#;
    compile_patterns(Mpi::OpenMpi4, "files.c", &["-lz"])?.wrap_in_script(script)?.check_restores()
}

#[test]
fn random_names_of_a_wrapper_script() -> Result<()> {
    let script = r#"#!/bin/sh -e
rank=$OMPI_COMM_WORLD_RANK
cd "$SCRATCH_DIRECTORY"
mkdir "run.000$$"
appended=$(mktemp -p "$PWD") replaced=$(mktemp -p "$PWD/run.000$$") log=$(mktemp -p "$PWD")
export APPENDED_FILE=$appended REPLACED_FILE=$replaced OUTPUT_PREFIX=$PWD/output-$$
cd "$OLDPWD"
echo before > "$appended"
{ echo before; "$0.wrapped"; echo after; } > "$log"
for name in "appended $appended" "replaced $replaced" "log $log" "extended $OUTPUT_PREFIX.txt"; do
    mv "${name#* }" "${name%% *}-$rank"
done
rmdir "$SCRATCH_DIRECTORY/run.000$$"
echo "rank $rank has ended"
"#;
    compile_patterns(Mpi::OpenMpi4, "script_names.c", &[])?.wrap_in_script(script)?.check_restores()
}

#[test]
fn changed_input_fails_the_restore_by_name() -> Result<()> {
    ["output", "."].into_iter().try_for_each(check_changed_input)
}

fn check_changed_input(output_directory: &str) -> Result<()> {
    let mut program =
        compile_patterns(Mpi::OpenMpi4, "files.c", &["-lz"])?.with_argument("getline-input");
    program.options.push(("--output-directory", output_directory.into()));
    std::fs::write(program.get_path("throttled"), [])?;
    let command = program.create_job()?;
    let mut job = command.start()?;
    job.wait_for_event(
        TIMEOUT,
        |event| matches!(event, Event::EpochSaved { step, .. } if step.0 > 1),
    )?;
    // The stopped rank keeps any later epoch from being saved.
    job.signal_rank(Rank(0), Signal::STOP)?;
    std::fs::write(command.working_directory.unwrap_or_default().join("input"), "other")?;
    job.signal_rank(Rank(0), Signal::KILL)?;
    let result = job.wait(TIMEOUT)?;
    let is_named = result.stderr.contains("/input: this input had 20000 bytes");
    ensure!(result.status.code() == Some(2) && is_named, "{}:\n{}", result.status, result.stderr);
    Ok(())
}

#[test]
fn write_to_an_input_with_a_read_only_mapping_is_refused() -> Result<()> {
    let program = Program::compile(Mpi::OpenMpi4, &get_program_path("mapped_input.c"), &[])?;
    let result = add_inputs(program).create_job()?.start()?.wait(TIMEOUT)?;
    let is_named = result.stderr.contains("/input through a read-only descriptor");
    ensure!(result.status.code() == Some(2) && is_named, "{}:\n{}", result.status, result.stderr);
    Ok(())
}

#[test]
fn each_obstacle_refuses_every_cut_by_name() -> Result<()> {
    let obstacles = [
        ("socket", "a socket whose connection cannot be saved"),
        ("child", "running child process"),
        ("zombie", "has not waited for a child process"),
        ("orphan", "background process"),
        ("watch", "inotify"),
        ("terminal", "ptmx), a device"),
        ("reserved_number", "MPI needs numbers 896 to 1023"),
        ("reserved_path", "O_PATH"),
        ("input_lock", "/input), with an exclusive lock"),
        ("foreign_proc_file", "belongs to a thread or to another process"),
        ("partial_text", "a generated file that it has partly read"),
        ("seccomp_filter", "seccomp filter"),
        ("semaphore", "System V"),
        ("named_pipe", "a named pipe"),
        ("partial_listing", "/usr/bin), a directory that it has partly read"),
        ("stale_epoll_target", "watches a closed descriptor"),
        ("unread_datagram", "a socket with an error, packets or ancillary data"),
        ("kernel_aio", "[aio]"),
        ("foreign_mapping", "shared mapping of /memfd:mapping"),
        ("shared_hard_link", "with several names that ranks share"),
        ("timer_thread", "SIGEV_THREAD"),
        ("thread_signal", "signal 10 pending"),
        ("robust_mutex", "robust"),
        ("directory_notification", "F_NOTIFY"),
        ("peek_offset", "SO_PEEK_OFF"),
        ("protection_key", "pkey_alloc"),
        ("namespace", "unshare"),
    ];
    let mut program = compile_patterns(Mpi::Mpich5, "obstacles.c", &[])?;
    program.rank_count = 2;
    for (name, expected_text) in obstacles {
        program.arguments = vec![format!("[{name}]").into()];
        let mut job = program.start_throttled()?;
        for _ in 0..2 {
            let record = job.wait_for_event(TIMEOUT, |event| match event {
                Event::EpochSaved { step, .. } => step.0 > 0,
                Event::EpochAborted { reason, .. } => reason.contains(expected_text),
                _ => false,
            });
            let event = record.map_err(|error| error.context(name))?.event;
            ensure!(matches!(event, Event::EpochAborted { .. }), "{name} was saved: {event:?}");
        }
    }
    Ok(())
}
