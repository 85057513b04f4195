//! The memory of a snapshot is allocated before the cut that needs it.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, Result, ensure};
use respare_driver::{Event, Job, Rank, Signal, poll_until};
use respare_mpi_tests::{Mpi, Program, TIMEOUT, get_program_path};

const GROWTH_BYTES: u64 = 48 << 20;

/// Returns the allocated bytes of each buffer of the agent of rank 0, by inode.
fn list_buffers(job: &Job) -> Result<HashMap<u64, u64>> {
    let cluster = job.get_cluster();
    let node = cluster.find_worker(Rank(0)).context("rank 0 has no worker")?;
    let pid = cluster.nodes[&node].pid.context("the worker has no process")?;
    let paths = fs::read_dir(format!("/proc/{pid}/fd"))?.flatten().map(|entry| entry.path());
    let paths = paths.filter(|path| {
        fs::read_link(path).is_ok_and(|target| target.to_string_lossy().contains("respare-buffer"))
    });
    Ok(paths.flat_map(fs::metadata).map(|file| (file.ino(), file.blocks() * 512)).collect())
}

fn wait_for_grown_epoch(job: &mut Job) -> Result<()> {
    let is_grown = |event: &Event| matches!(event, Event::EpochSaved { state_bytes, .. } if *state_bytes > GROWTH_BYTES);
    job.wait_for_event(TIMEOUT, is_grown).map(drop)
}

#[test]
fn store_of_a_grown_rank_precedes_its_cut_and_survives_a_rollback() -> Result<()> {
    let control_directory = tempfile::tempdir()?;
    let create_file = |name| fs::write(control_directory.path().join(name), []);
    let option = format!("-DGROWTH_BYTES={GROWTH_BYTES}");
    let mut program = Program::compile(Mpi::OpenMpi4, &get_program_path("growth.c"), &[&option])?;
    program.rank_count = 1;
    let command = program.with_argument(control_directory.path());
    let mut job = command.create_job()?.with_option("--ranks-per-node", 1).start()?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. }))?;

    // The rank makes no MPI call now, so it cannot take a cut.
    create_file("grow")?;
    let find_store =
        || Ok(list_buffers(&job)?.into_iter().find(|&(_, bytes)| bytes >= GROWTH_BYTES));
    let (inode, _) = poll_until(TIMEOUT, find_store)?.context("no buffer has the grown size")?;
    create_file("resume")?;
    for _ in 0..2 {
        wait_for_grown_epoch(&mut job)?;
    }
    ensure!(list_buffers(&job)?.contains_key(&inode), "the cut has replaced the buffer");

    job.signal_rank(Rank(0), Signal::KILL)?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. }))?;
    for _ in 0..3 {
        wait_for_grown_epoch(&mut job)?;
    }
    ensure!(list_buffers(&job)?.contains_key(&inode), "the rollback has replaced the store");
    create_file("finish")?;
    job.wait(TIMEOUT)?.check_success()
}
