//! A file system that delays one worker's publication delays only the next epoch.

use std::fs::File;
use std::os::fd::AsRawFd;

use anyhow::Result;
use respare_driver::Event;

use crate::create_setup;

/// Linux's `fcntl` command that chooses the signal for a broken lease.
const SET_SIGNAL_COMMAND: i32 = 10;

/// Takes a lease, which blocks every `open` for writing until `file` is closed.
fn take_read_lease(file: &File) -> bool {
    // SAFETY: the calls take and return integers. The default action of SIGURG is to ignore it.
    unsafe {
        libc::fcntl(file.as_raw_fd(), SET_SIGNAL_COMMAND, libc::SIGURG) == 0
            && libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) == 0
    }
}

#[test]
fn blocked_publication_neither_stalls_nor_rolls_back_the_program() -> Result<()> {
    let (mut scenario, _) = create_setup().with_option("--step-timeout", "3s").start_and_save()?;
    let log = scenario.get_job().get_output_directory().join("stdout/rank-1.log");
    let lease = scenario
        .wait_until("the log is leased", |_| Ok(File::open(&log).ok().filter(take_read_lease)))?;
    scenario.wait_until("the job warns", |scenario| {
        Ok(scenario.get_job().read_stderr().contains("the next checkpoint waits").then_some(()))
    })?;
    drop(lease);
    scenario.wait_for_new_epoch()?;
    let result = scenario.finish()?;
    let is_disturbance = |event: &Event| match event {
        Event::EpochSaved { stall_seconds, .. } => *stall_seconds > 3.0,
        event => matches!(event, Event::RecoveryStarted { .. }),
    };
    assert_eq!(result.count_events(is_disturbance), 0, "{}", result.stderr);
    Ok(())
}
