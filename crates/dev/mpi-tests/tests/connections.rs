//! The connections that respare's own collectives make MPI open.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Result, ensure};
use respare_driver::{Event, Rank, Signal};
use respare_mpi_tests::{Mpi, Program, TIMEOUT, get_program_path};

const RANK_COUNT: u32 = 24;

fn count_sockets(process_id: u32) -> Result<usize> {
    let entries = fs::read_dir(format!("/proc/{process_id}/fd"))?;
    let targets = entries.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
    Ok(targets.filter(|target| target.to_string_lossy().starts_with("socket:")).count())
}

#[test]
fn restore_does_not_connect_every_pair_of_ranks() -> Result<()> {
    let mut program = Program::compile(Mpi::OpenMpi4, &get_program_path("lookup.c"), &["-ldl"])?;
    program.rank_count = RANK_COUNT;
    program.options = vec![("--ranks-per-node", "8".into())];
    program.variables =
        vec![("OMPI_MCA_btl", "self,tcp".into()), ("OMPI_MCA_btl_tcp_if_include", "lo".into())];
    let mut job = program.start_throttled()?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. }))?;
    job.signal_rank(Rank(0), Signal::KILL)?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. }))?;
    let starts = job.read_events()?.iter().filter_map(|record| match record.event {
        Event::RankStarted { rank, pid, .. } => Some((rank, pid)),
        _ => None,
    });
    let process_ids = BTreeMap::from_iter(starts).into_values();
    // A rank's last start can be logged after the recovery's end.
    let counts = Vec::from_iter(process_ids.flat_map(count_sockets));
    let peer_count = RANK_COUNT as usize - 1;
    ensure!(counts.iter().any(|&count| count < peer_count), "the ranks have {counts:?} sockets");
    Ok(())
}
