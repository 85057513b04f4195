//! Neither MPI nor the image runtime makes the agent distrust a rank's write log.

use std::fs;

use anyhow::{Context, Result, ensure};
use respare_driver::{Event, Job, Rank};
use respare_mpi_tests::{Mpi, Program, TIMEOUT, get_program_path, test_every_mpi};

const EPOCH_COUNT: usize = 8;
/// The thread takes at least 16 MiB of a file that it compares.
const MAX_READ_BYTES: u64 = 4 << 20;

/// Returns the bytes that the output threads of all nodes have read.
fn count_read_bytes(job: &Job) -> Result<u64> {
    let cluster = job.get_cluster();
    let workers = [0, 2].map(|rank| cluster.find_worker(Rank(rank)));
    let mut byte_count = 0;
    for worker in workers {
        let pid =
            worker.and_then(|node| cluster.nodes[&node].pid).context("a rank has no agent")?;
        for task in fs::read_dir(format!("/proc/{pid}/task"))?.flatten() {
            let read_text = |name| fs::read_to_string(task.path().join(name)).unwrap_or_default();
            if read_text("comm") == "output\n" {
                let text = read_text("io");
                byte_count += text.split_whitespace().nth(1).context("no rchar")?.parse::<u64>()?;
            }
        }
    }
    Ok(byte_count)
}

fn check_read_bytes(mpi: Mpi) -> Result<()> {
    let program = Program::compile(mpi, &get_program_path("files.c"), &[])?;
    let program = program.with_argument("large_file");
    let mut job = program.start_throttled()?;
    let mut totals = Vec::new();
    for _ in 0..EPOCH_COUNT {
        job.skip_events()?;
        // The second epoch lies wholly between two readings.
        for _ in 0..2 {
            job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. }))?;
        }
        totals.push(count_read_bytes(&job)?);
    }
    let least = totals.windows(2).map(|pair| pair[1] - pair[0]).min().unwrap_or(0);
    ensure!((1..MAX_READ_BYTES).contains(&least), "the output threads have read {totals:?} bytes");
    Ok(())
}

test_every_mpi!(epoch_reads_only_written_blocks, |mpi| check_read_bytes(mpi));
