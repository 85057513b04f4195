//! However a job ends, its files are where the program wrote them, in a state that a plain run has had.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use respare_driver::{Event, Job, Rank, Signal, compare_directories, get_binary, poll_until};
use respare_mpi_tests::rotation::{check_all_states, watch_restart_directory};
use respare_mpi_tests::{Mpi, Program, TIMEOUT, get_program_path};
use tempfile::TempDir;

const RANK_COUNT: u32 = 4;
const FILE_BYTES: usize = 256 << 10;

/// A launch directory for `restart_rotation.c`.
struct Model {
    program: Program,
    directory: TempDir,
}

impl Model {
    fn create(mpi: Mpi) -> Result<Self> {
        let program = Program::compile(mpi, &get_program_path("restart_rotation.c"), &[])?;
        let model = Self { program, directory: tempfile::tempdir()? };
        fs::create_dir(model.get_path("RESTART"))?;
        Ok(model)
    }

    /// Makes `RESTART` a link to a new directory in `parent`.
    fn link_restart_directory(&self, parent: &Path) -> Result<TempDir> {
        let target = tempfile::tempdir_in(parent)?;
        fs::remove_dir(self.get_path("RESTART"))?;
        symlink(target.path(), self.get_path("RESTART"))?;
        Ok(target)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns a `respare run` command that has no option about output.
    fn create_command(&self, options: &[&str], cycle_count: u32, ending: &str) -> Command {
        let mut command = Command::new(get_binary("respare"));
        command.args(["run", "--ranks", &RANK_COUNT.to_string(), "--ranks-per-node", "2"]);
        command.args(["--checkpoint-interval", "100ms"]).args(options).arg("--");
        command.arg(self.program.get_path("program")).args([&cycle_count.to_string(), ending]);
        command.current_dir(&self.directory).stdin(Stdio::null());
        command
    }

    fn check_segment(
        &self,
        options: &[&str],
        ending: &str,
        expected_status: i32,
        first_cycle: u32,
    ) -> Result<()> {
        let output = self.create_command(options, 2, ending).output()?;
        let stdout = String::from_utf8_lossy(&output.stdout);
        ensure!(
            output.status.code() == Some(expected_status)
                && stdout.starts_with(&format!("started at cycle {first_cycle}\n")),
            "ending {ending}: expected status {expected_status} and cycle {first_cycle}; got {output:?}"
        );
        Ok(())
    }

    /// Starts a job whose events the test can follow, with the job directory `.respare/test`.
    fn start_job(&self, cycle_count: u32, interval: &str) -> Result<Job> {
        let mut command =
            self.program.create_job()?.with_arguments([&cycle_count.to_string(), "success"]);
        command.working_directory = Some(self.directory.path().into());
        command
            .with_option("--output-directory", ".respare/test")
            .with_option("--checkpoint-interval", interval)
            .start()
    }

    fn read_pointer(&self) -> Option<u32> {
        fs::read_to_string(self.get_path("RESTART/pointer")).ok()?.trim().parse().ok()
    }

    fn check_restart(&self, cycle: u32) -> Result<()> {
        ensure!(
            self.read_pointer() == Some(cycle),
            "the pointer is {:?}; expected {cycle}",
            self.read_pointer()
        );
        for rank in 0..RANK_COUNT {
            let bytes = fs::read(self.get_path(&format!("RESTART/restart.{cycle}.{rank}")))?;
            ensure!(
                bytes == vec![cycle as u8; FILE_BYTES],
                "restart {cycle} of rank {rank} differs"
            );
        }
        Ok(())
    }

    /// Fails unless the job has left exactly the files of `cycle`.
    fn check_final_files(&self, cycle: u32) -> Result<()> {
        let names = list_names(&self.get_path("RESTART"))?;
        ensure!(names.len() == RANK_COUNT as usize + 2, "RESTART holds {names:?}");
        self.check_restart(cycle)
    }
}

fn list_names(directory: &Path) -> Result<BTreeSet<String>> {
    fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
}

fn check_endings(mpi: Mpi) -> Result<()> {
    let model = Model::create(mpi)?;
    let endings = [("success", 0), ("exit", 42), ("abort", 7), ("crash", 139), ("success", 0)];
    let mut has_crashed = false;
    for (first_cycle, (ending, status)) in (1..).step_by(2).zip(endings) {
        model.check_segment(&[], ending, status, first_cycle)?;
        model.check_final_files(first_cycle + 1)?;
        let names = list_names(model.directory.path())?;
        has_crashed |= ending == "crash";
        ensure!(has_crashed || names.iter().eq(["RESTART"]), "ending {ending} has left {names:?}");
    }
    let names = list_names(model.directory.path())?;
    ensure!(names.iter().eq([".respare", "RESTART"]), "the jobs have left {names:?}");
    // The crash is a failure, so that job keeps its event log.
    let names = list_names(&model.get_path(".respare"))?;
    let is_event_log = |name: &String| name.starts_with("events-") && name.ends_with(".jsonl");
    ensure!(names.len() == 1 && names.iter().all(is_event_log), ".respare holds {names:?}");
    Ok(())
}

#[test]
fn segments_follow_each_other_after_every_ending_with_open_mpi() -> Result<()> {
    check_endings(Mpi::OpenMpi4)
}

#[test]
fn segments_follow_each_other_after_every_ending_with_mpich() -> Result<()> {
    check_endings(Mpi::Mpich5)
}

#[test]
fn job_runs_beside_another_in_one_directory() -> Result<()> {
    let model = Model::create(Mpi::OpenMpi4)?;
    let mut job = model.start_job(100_000, "100ms")?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. }))?;
    let mut command = Command::new(get_binary("respare"));
    command.args(["run", "--ranks", "1", "--", "sh", "-c", "echo beside > stdout; exit 5"]);
    let output = command.current_dir(&model.directory).stdin(Stdio::null()).output()?;
    ensure!(output.status.code() == Some(5), "{output:?}");
    ensure!(fs::read_to_string(model.get_path("stdout"))? == "beside\n");
    let output =
        Command::new(get_binary("respare")).arg("status").current_dir(&model.directory).output()?;
    ensure!(output.status.success(), "{output:?}");
    Ok(())
}

#[test]
fn newer_input_is_not_hidden_by_the_output_directory() -> Result<()> {
    let model = Model::create(Mpi::OpenMpi4)?;
    let options = ["--output-directory", "output", "--continue"];
    model.check_segment(&options, "success", 0, 1)?;
    model.check_segment(&options, "success", 0, 3)?;
    fs::write(model.get_path("RESTART/pointer"), "7\n")?;
    fs::write(model.get_path("RESTART/ready.7"), "")?;
    for rank in 0..RANK_COUNT {
        fs::write(model.get_path(&format!("RESTART/restart.7.{rank}")), vec![7; FILE_BYTES])?;
    }
    model.check_segment(&options, "success", 0, 8)?;
    model.check_segment(&options, "success", 0, 10)?;
    model.check_final_files(7)
}

/// The target of `RESTART` is no temporary directory, and `/dev/shm` is another file system.
#[test]
fn paths_outside_the_launch_directory_are_published_where_they_lead() -> Result<()> {
    let mut model = Model::create(Mpi::OpenMpi4)?;
    model.directory = tempfile::tempdir_in("/dev/shm")?;
    fs::create_dir(model.get_path("RESTART"))?;
    let scratch = model.link_restart_directory(env!("CARGO_TARGET_TMPDIR").as_ref())?;
    let logs = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    model.check_segment(&[], &logs.path().join("profile").to_string_lossy(), 0, 1)?;
    ensure!(fs::read_to_string(logs.path().join("profile"))? == "profile\n");
    ensure!(list_names(logs.path())?.len() == 1);
    check_publication_under_kills(&model, 2)?;
    ensure!(scratch.path().join("pointer").exists());
    Ok(())
}

/// Kills each worker in turn as soon as a new pointer appears, which is in the middle of a publication.
fn check_publication_under_kills(model: &Model, last_cycle: u32) -> Result<()> {
    const CYCLE_COUNT: u32 = 60;
    let watch = watch_restart_directory(&model.get_path("RESTART"), false)?;
    let mut job = model.start_job(CYCLE_COUNT, "100ms")?;
    for rank in [0, 2, 0] {
        let pointer = model.read_pointer();
        poll_until(TIMEOUT, || Ok(model.read_pointer().filter(|&cycle| Some(cycle) != pointer)))?
            .context("no new pointer")?;
        job.skip_events()?;
        job.signal_node(
            job.get_cluster().find_worker(Rank(rank)).context("no worker")?,
            Signal::KILL,
        )?;
        // A job that has just saved its final epoch ends instead.
        if job
            .wait_for_event(TIMEOUT, |event| matches!(event, Event::RedundancyRestored { .. }))
            .is_err()
        {
            break;
        }
    }
    job.wait(TIMEOUT)?.check_success()?;
    model.check_final_files(last_cycle + CYCLE_COUNT)?;
    check_all_states(&watch, RANK_COUNT)
}

#[test]
fn files_appear_in_the_programs_order_while_workers_die() -> Result<()> {
    check_publication_under_kills(&Model::create(Mpi::OpenMpi4)?, 0)
}

#[test]
fn interrupted_job_leaves_a_complete_restart() -> Result<()> {
    let model = Model::create(Mpi::OpenMpi4)?;
    for signal in [Signal::TERM, Signal::INT, Signal::KILL] {
        let pointer = model.read_pointer();
        let mut child =
            model.create_command(&[], 100_000, "success").stderr(Stdio::null()).spawn()?;
        let result = poll_until(TIMEOUT, || {
            Ok(model.read_pointer().filter(|&cycle| Some(cycle) != pointer))
        });
        rustix::process::kill_process(rustix::process::Pid::from_child(&child), signal)?;
        child.wait()?;
        result?.context("no new pointer")?;
        // The next command completes a publication that was killed.
        model.create_command(&[], 0, "success").output()?;
        let cycle = model.read_pointer().context("no pointer")?;
        model.check_restart(cycle)?;
        // The signal may have come before the program wrote the marker, which it later removes.
        fs::write(model.get_path(&format!("RESTART/ready.{cycle}")), "")?;
    }
    Ok(())
}

fn count_entries(directory: &Path) -> usize {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries
        .map(|entry| {
            if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                1 + count_entries(&entry.path())
            } else {
                1
            }
        })
        .sum()
}

#[test]
fn staging_directory_does_not_grow_with_the_epochs() -> Result<()> {
    let model = Model::create(Mpi::OpenMpi4)?;
    let _job = model.start_job(100_000, "20ms")?;
    let mut least_count = usize::MAX;
    // By then the program has removed 200 files.
    for cycle in 40..60 {
        poll_until(TIMEOUT, || Ok(model.read_pointer().filter(|&last| last >= cycle)))?
            .context("the job is stuck")?;
        least_count = least_count.min(count_entries(&model.get_path(".respare")));
    }
    ensure!(least_count < 150, ".respare has at least {least_count} entries");
    Ok(())
}

#[test]
fn closed_file_is_published_without_a_copy() -> Result<()> {
    let directory = tempfile::tempdir()?;
    // `stat` would show the number that respare has assigned, not the kernel's.
    let script = "dd if=/dev/zero of=data bs=1M count=4 status=none
                  sed -n 's/^ino:[[:space:]]*//p' /proc/self/fdinfo/0 < data; exit 3";
    let mut command = Command::new(get_binary("respare"));
    command.args(["run", "--ranks", "1", "--", "sh", "-c", script]);
    let output = command.current_dir(&directory).stdin(Stdio::null()).output()?;
    let metadata = directory.path().join("data").metadata()?;
    ensure!(
        output.stdout == format!("{}\n", metadata.ino()).as_bytes(),
        "{output:?}, {metadata:?}"
    );
    ensure!((metadata.len(), metadata.nlink()) == (4 << 20, 1), "{metadata:?}");
    Ok(())
}

#[test]
fn output_path_leads_through_a_link_in_the_launch_directory() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let target = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    symlink(target.path(), directory.path().join("final-0"))?;
    let mut command = Command::new(get_binary("respare"));
    command.args(["run", "--ranks", "1", "--"]).arg(get_binary("respare-workload"));
    command.args(["--steps", "3", "--final-files", "2"]);
    let output = command.current_dir(&directory).stdin(Stdio::null()).output()?;
    ensure!(output.status.success() && list_names(target.path())?.len() == 2, "{output:?}");
    Ok(())
}

/// The ranks work in a directory on another file system than the job's staging directory.
#[test]
fn outside_file_that_all_ranks_hold_open_survives_kills() -> Result<()> {
    let program = Program::compile(Mpi::OpenMpi4, &get_program_path("files.c"), &[])?;
    let mut program =
        program.wrap_in_script("#!/bin/sh\ncd \"$1\" && exec \"$0.wrapped\" file_views\n")?;
    let [expected, actual] = [(); 2].map(|()| tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")));
    let (expected, actual, output) = (expected?, actual?, tempfile::tempdir_in("/dev/shm")?);
    program.arguments = vec![expected.path().into()];
    program.run_reference()?;
    program.arguments = vec![actual.path().into()];
    program.options.push(("--output-directory", output.path().display().to_string()));
    program.run_under_kills()?;
    let differences = compare_directories(expected.path(), actual.path())?;
    ensure!(differences.is_empty() && !list_names(actual.path())?.is_empty(), "{differences:?}");
    Ok(())
}

#[test]
fn open_input_that_the_user_replaces_is_not_restored() -> Result<()> {
    let mut model = Model::create(Mpi::OpenMpi4)?;
    fs::write(model.get_path("input"), "old")?;
    model.program =
        model.program.wrap_in_script("#!/bin/sh\nexec \"$0.wrapped\" \"$@\" 7< input\n")?;
    // The file must be older than the job by a tick of the file system's clock.
    std::thread::sleep(std::time::Duration::from_millis(20));
    let mut job = model.start_job(100_000, "1h")?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. }))?;
    fs::write(model.get_path("input"), "longer")?;
    job.signal_rank(Rank(0), Signal::KILL)?;
    let result = job.wait(TIMEOUT)?;
    ensure!(
        !result.status.success() && result.stderr.contains("this input had"),
        "{}",
        result.stderr
    );
    Ok(())
}
