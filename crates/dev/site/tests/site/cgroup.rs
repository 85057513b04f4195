//! The memory limit of a version 1 cgroup, as Slurm sets it on older systems.

use std::time::Duration;

use anyhow::{Result, ensure};
use respare_driver::{Event, JobCommand, JobResult};
use respare_site::{VirtualMachine, get_guest_binary, run_script};
use respare_types::ranks::CheckpointMode;

const JOB_CGROUP: &str = "/mnt/memory/job";

/// Runs a job in a child of a cgroup with `limit`. It must not reach that limit.
fn run_with_limit(limit: &str) -> Result<JobResult> {
    run_script(&format!("echo {limit} > {JOB_CGROUP}/memory.limit_in_bytes"))?;
    let command = JobCommand::new(get_guest_binary("respare"), get_guest_binary("respare-ocean"));
    let mut command = JobCommand { working_directory: Some("/var/tmp".into()), ..command }
        .with_arguments(["--state-size", "64MiB", "--steps", "4"])
        .with_option("--ranks", 1)
        .with_option("--parity", 1)
        .with_option("--spares", 0)
        .with_option("--failure-timeout", "60s")
        .with_option("--checkpoint-interval", "1ms");
    let script = format!(r#"echo $$ > {JOB_CGROUP}/step/cgroup.procs && exec "$0" "$@""#);
    command.launcher.splice(0..0, ["sh".into(), "-c".into(), script.into()]);
    let result = command.run(Duration::from_secs(400))?;
    println!("{}", result.stderr);
    let statistics = run_script(&format!("cat {JOB_CGROUP}/step/memory.oom_control"))?;
    ensure!(statistics.contains("oom_kill 0\n"), "the OOM killer has acted: {statistics}");
    Ok(result)
}

fn count_epochs(result: &JobResult, expected: CheckpointMode) -> usize {
    result.count_events(|event| {
        matches!(event, Event::EpochSaved { mode, state_bytes, .. } if *mode == expected && *state_bytes > 0)
    })
}

#[test]
fn version_1_limit_selects_the_mode_or_refuses_the_job() -> Result<()> {
    VirtualMachine::default().run_test(|| {
        run_script(&format!(
            "mkdir /mnt/memory; mount -t cgroup -o memory memory /mnt/memory
             mkdir -p {JOB_CGROUP}/step"
        ))?;
        let result = run_with_limit("-1")?;
        result.check_success()?;
        ensure!(count_epochs(&result, CheckpointMode::Background) > 0);

        let result = run_with_limit("400M")?;
        result.check_success()?;
        ensure!(count_epochs(&result, CheckpointMode::Blocking) > 0);
        ensure!(count_epochs(&result, CheckpointMode::Background) == 0);

        let result = run_with_limit("200M")?;
        ensure!(result.status.code() == Some(2) && result.stderr.contains("not enough memory"));
        Ok(())
    })
}
