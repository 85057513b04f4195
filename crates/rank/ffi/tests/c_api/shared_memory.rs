//! The shared memory segments that MPI ranks leave are removed.

use std::fs;
use std::os::unix::fs::MetadataExt;

use anyhow::{Result, ensure};
use respare_driver::{Signal, poll_until};

use crate::support::{Family, TIMEOUT, Workspace, test_both_families, wait_for_saved_step};

test_both_families!(
    segments_of_a_killed_rank_are_removed,
    segments_of_a_killed_node_are_removed,
    segments_of_a_killed_job_are_removed,
);

/// Returns the lines of `log` whose segments exist.
fn list_remaining_segments(log: &str) -> Result<Vec<&str>> {
    let table = fs::read_to_string("/proc/sysvipc/shm")?;
    // A mode of four digits has `SHM_DEST`: the segment is removed, and an exiting thread still maps it.
    let rows = table.lines().map(|row| row.split_whitespace().collect::<Vec<_>>());
    let identifiers: Vec<_> = rows.filter(|row| row[2].len() < 4).map(|row| row[1]).collect();
    let has_segment = |line| match str::split_once(line, ' ') {
        Some((path, inode)) => fs::metadata(path).is_ok_and(|file| file.ino().to_string() == inode),
        None => identifiers.contains(&line),
    };
    Ok(log.lines().filter(|line| has_segment(line)).collect())
}

fn check_segment_removal(family: Family, target: &str, kills_launcher: bool) -> Result<()> {
    let workspace = Workspace::create()?;
    let compiler = family.get_tool("mpicc");
    let program = workspace.compile_with(&compiler, &["-rdynamic".as_ref()], "shared_memory.c")?;
    let foreign_segment = tempfile::NamedTempFile::new_in("/dev/shm")?;
    // The program keeps a System V segment, which images refuse.
    let command = (workspace.create_regions_job(program, 4)?.with_option("--ranks-per-node", 2))
        .with_option("--unprotected-directory", workspace.get_path(".").display())
        .with_variable("SEGMENT_LOG", workspace.get_path("segments"))
        .with_variable("FOREIGN_SEGMENT", foreign_segment.path().strip_prefix("/dev/shm")?)
        .with_variable("TARGET", target);
    let mut job = workspace.start_throttled(&command)?;
    wait_for_saved_step(&mut job, 1)?;
    ensure!(job.get_cluster().generation.0 > 0, "no {target} was killed");
    if kills_launcher {
        let session = job.get_session();
        session.signal_process(session.get_pid(), Signal::KILL)?;
        poll_until(TIMEOUT, || Ok(session.list_processes().is_empty().then_some(())))?;
    } else {
        workspace.finish_throttled(job)?;
    }

    let log = fs::read_to_string(workspace.get_path("segments"))?;
    if family == Family::Mpich {
        ensure!(log.contains("/ucx_shm_posix_") && log.contains("/mpich_shar_tmp"), "{log}");
    }
    let remaining = list_remaining_segments(&log)?;
    ensure!(remaining.is_empty(), "{remaining:?} remain");
    ensure!(foreign_segment.path().exists(), "a segment that the job only opened was removed");
    Ok(())
}

fn segments_of_a_killed_rank_are_removed(family: Family) -> Result<()> {
    check_segment_removal(family, "rank", false)
}

fn segments_of_a_killed_node_are_removed(family: Family) -> Result<()> {
    check_segment_removal(family, "node", false)
}

fn segments_of_a_killed_job_are_removed(family: Family) -> Result<()> {
    check_segment_removal(family, "rank", true)
}
