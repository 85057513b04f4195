//! A batch script of an unmodified MPI program, in which `respare run` has replaced `srun`.

use anyhow::Result;
use respare_driver::Event;

use crate::cluster::SlurmCluster;

/// Submits `script`, in which `$RUN` starts 4 ranks of a program that counts signals until SIGTERM.
fn submit_script(cluster: &SlurmCluster, sbatch_options: &str, script: &str) -> Result<String> {
    let run = format!(
        "respare run --ranks 4 --checkpoint-interval 300ms --events logs/events.jsonl --ram-directory {}",
        cluster.ram_directory.path().display()
    );
    std::fs::write(
        cluster.get_path("job.sbatch"),
        format!("#!/bin/sh -e\n#SBATCH --no-kill\n{script}\n"),
    )?;
    cluster.run_shell(&format!(
        "test -e model || mpicc.openmpi $REPOSITORY/crates/dev/mpi-tests/programs/signals.c -o model
         RUN='{run}' sbatch --parsable --exclusive {sbatch_options} job.sbatch"
    ))
}

fn read_log(cluster: &SlurmCluster, job: &str) -> String {
    std::fs::read_to_string(cluster.get_path(format!("slurm-{job}.out"))).unwrap_or_default()
}

fn wait_for_text(cluster: &SlurmCluster, job: &str, text: &str, count: usize) -> Result<()> {
    let description = format!("the log has {text:?} {count} times");
    cluster.wait_until(&description, || Ok(read_log(cluster, job).matches(text).count() >= count))
}

fn wait_for_epoch(cluster: &SlurmCluster) -> Result<()> {
    let count_epochs = || cluster.count_events(|event| matches!(event, Event::EpochSaved { .. }));
    let epoch_count = count_epochs()?;
    cluster.wait_until("the job saves", || Ok(count_epochs()? > epoch_count + 1))
}

/// Kills the node of the newest process of a rank that does not run on the batch host.
fn kill_worker(cluster: &SlurmCluster) -> Result<String> {
    let node = cluster.run_shell("cat hosts-* | grep -vx n0 | tail -n 1")?;
    cluster.kill_nodes(std::slice::from_ref(&node));
    Ok(node)
}

/// Records the node of each rank, outside the job's output.
const WRAPPER: &str = r#"sh -c 'echo $SLURMD_NODENAME > "$0/hosts-$SLURM_PROCID"; echo task $SLURM_PROCID of $SLURM_NTASKS with $SLURM_CPUS_PER_TASK; exec ./model handlers' "$PWD""#;

#[test]
fn job_that_loses_a_node_completes_with_its_stdout_and_runs_a_second_segment() -> Result<()> {
    let cluster = SlurmCluster::start(7, "CPUs=4")?;
    let script = format!(
        "$RUN --no-stage-relative-paths -- {WRAPPER}\n$RUN --step-per-node -- sh -c 'xargs -r echo input; exec ./model handlers' << END\n$(seq 3)\nEND"
    );
    let job = submit_script(&cluster, "--nodes=7 --cpus-per-task=2", &script)?;
    wait_for_text(&cluster, &job, "all ranks have 0 signals", 1)?;
    wait_for_epoch(&cluster)?;
    let node = kill_worker(&cluster)?;
    wait_for_text(&cluster, &job, "recovered: all ranks are computing", 1)?;
    cluster.run_shell("respare stop --signal TERM")?;
    wait_for_text(&cluster, &job, "all ranks have 0 signals", 2)?;
    cluster.run_shell(&format!("scontrol update NodeName={node} State=DOWN Reason=killed"))?;
    cluster.run_shell("respare stop --signal TERM")?;
    let (state, log) = (cluster.wait_for_job(&job)?, read_log(&cluster, &job));
    assert_eq!(state, "COMPLETED", "{log}");
    let tasks: String = (0..4).map(|rank| format!("task {rank} of 4 with 2\n")).collect();
    for (text, count) in [
        (&*tasks, 1),
        ("4 ranks on 7 nodes: 2 workers", 1),
        ("4 ranks on 6 nodes: 2 workers", 1),
        ("checkpoints use the network", 2),
        ("input 1 2 3\n", 4),
        ("rank 3 digest", 2),
        ("job finished: succeeded", 2),
    ] {
        assert_eq!(log.matches(text).count(), count, "{text}: {log}");
    }
    assert_eq!(cluster.run_shell("cat counts-3")?, "0 0 1");
    Ok(())
}

#[test]
fn job_outlives_a_batch_host_that_falls_silent() -> Result<()> {
    let cluster = SlurmCluster::start(7, "CPUs=2")?;
    let job = submit_script(&cluster, "--nodes=7", "$RUN -- ./model handlers")?;
    wait_for_text(&cluster, &job, "all ranks have 0 signals", 1)?;
    cluster.freeze_node("n0");
    wait_for_epoch(&cluster)?;
    cluster.run_shell("respare stop --signal TERM")?;
    cluster.wait_until("the job succeeds", || {
        Ok(cluster.count_events(|event| matches!(event, Event::JobFinished { .. }))? > 0)
    })?;
    assert_eq!(cluster.run_shell("cat counts-0 counts-3")?, "0 0 10 0 1");
    assert_eq!(cluster.run_shell("cat .respare/*/stdout/rank-*.log | grep -c digest")?, "4");
    Ok(())
}

#[test]
fn stop_signal_term_lets_the_program_write_its_files() -> Result<()> {
    let cluster = SlurmCluster::start(6, "CPUs=2")?;
    // The margin has begun at the start, but the query of the limit waits for the ranks' handlers.
    cluster.run_shell(
        r#"mkdir delayed && printf '%s\n' '#!/bin/sh' \
           "case \"\$*\" in *%e*) until [ -e $PWD/ready ]; do sleep 0.1; done; esac" \
           "exec $(command -v squeue) \"\$@\"" > delayed/squeue && chmod 755 delayed/squeue"#,
    )?;
    let script =
        "PATH=$PWD/delayed:$PATH $RUN --stop-margin 1h --stop-signal TERM -- ./model handlers";
    let job = submit_script(&cluster, "--nodes=6 --time=10", script)?;
    wait_for_text(&cluster, &job, "all ranks have 0 signals", 1)?;
    cluster.run_shell("touch ready")?;
    cluster.wait_for_job(&job)?;
    assert_eq!(cluster.run_shell("cat counts-0 counts-3")?, "0 0 10 0 1");
    Ok(())
}

#[test]
fn job_has_the_status_of_its_program_and_gets_signals() -> Result<()> {
    let cluster = SlurmCluster::start(6, "CPUs=2")?;
    let run_script = |sbatch_options, script| {
        let job = submit_script(&cluster, sbatch_options, script)?;
        cluster.wait_for_job(&job)?;
        let status =
            cluster.run_shell(&format!("scontrol show job {job} | grep -o 'ExitCode=.*'"))?;
        anyhow::Ok((status, read_log(&cluster, &job)))
    };
    // The margin begins 5 seconds after the start.
    for sbatch_options in ["--nodes=6 --time=10", "--nodes=1 --time=10"] {
        let script =
            "$RUN --stop-margin 595s --stop-signal USR2 -- sh -c './model until_usr2; exit 42'";
        let (status, log) = run_script(sbatch_options, script)?;
        assert!(status == "ExitCode=42:0" && log.contains("rank 3 digest"), "{status}: {log}");
    }
    for (sbatch_options, script, expected) in [
        ("--nodes=3", "$RUN -- ./model handlers", "ask for --nodes=6"),
        ("--nodes=2", "srun $RUN -- ./model handlers", "remove srun"),
        ("--nodes=6", "$RUN --interface none0 -- ./model handlers", "has no address"),
    ] {
        let (status, log) = run_script(sbatch_options, script)?;
        assert!(status == "ExitCode=2:0" && log.contains(expected), "{status}: {log}");
    }
    Ok(())
}

/// As at the time limit, Slurm sends SIGTERM to every process.
#[test]
fn cancelled_job_publishes_what_the_program_writes_in_its_handler() -> Result<()> {
    let cluster = SlurmCluster::start(6, "CPUs=2")?;
    let job = submit_script(
        &cluster,
        "--nodes=6",
        r#"$RUN -- sh -c 'trap "" TERM; ./model handlers; sleep 3'"#,
    )?;
    wait_for_text(&cluster, &job, "all ranks have 0 signals", 1)?;
    cluster.run_shell(&format!("scancel {job}"))?;
    assert_eq!(cluster.wait_for_job(&job)?, "CANCELLED");
    let counts = cluster.run_shell("cat counts-* | wc -c");
    assert_eq!(counts.ok().as_deref(), Some("20"), "{}", read_log(&cluster, &job));
    Ok(())
}

/// With `proctrack/linuxproc`, the ranks get these signals from Slurm itself.
#[test]
fn ranks_get_each_signal_of_scancel_once() -> Result<()> {
    let cluster = SlurmCluster::start(6, "CPUs=2")?;
    let job = submit_script(&cluster, "--nodes=6", "$RUN -- ./model until_usr2")?;
    for (signal_count, signal) in ["USR1", "TERM"].into_iter().enumerate() {
        wait_for_text(&cluster, &job, &format!("all ranks have {signal_count} signals"), 1)?;
        cluster.run_shell(&format!("scancel --signal={signal} {job}"))?;
        wait_for_text(&cluster, &job, &format!("sending SIG{signal}"), 1)?;
        wait_for_epoch(&cluster)?;
    }
    cluster.run_shell("respare stop --signal USR2")?;
    let (state, log) = (cluster.wait_for_job(&job)?, read_log(&cluster, &job));
    assert_eq!(state, "COMPLETED", "{log}");
    assert_eq!(cluster.run_shell("cat counts-*")?, "1 1 1".repeat(4), "{log}");
    Ok(())
}

#[test]
fn ranks_start_with_the_signal_dispositions_of_srun() -> Result<()> {
    let cluster = SlurmCluster::start(6, "CPUs=2")?;
    // The first two real-time signals belong to glibc, and depend on how slurmd was started.
    let script = r#"print='grep -E "^Sig(Ign|Blk)" /proc/self/status | while read name mask; do
    echo "$0" $name $((0x$mask & ~0x180000000)); done >&2'
srun -N1 -n1 sh -c "$print" srun
$RUN -- sh -c "$print; exec ./model no_handlers" rank"#;
    let job = submit_script(&cluster, "--nodes=6", script)?;
    wait_for_text(&cluster, &job, "all ranks have 0 signals", 1)?;
    cluster.run_shell(&format!("scancel --signal=USR1 {job}"))?;
    cluster.wait_for_job(&job)?;
    let log = read_log(&cluster, &job);
    let expected = Vec::from_iter(log.lines().filter_map(|line| line.strip_prefix("srun Sig")));
    assert_eq!(expected.len(), 2, "{log}");
    for masks in expected {
        assert_eq!(log.matches(&format!("generation 0] rank Sig{masks}\n")).count(), 4, "{log}");
    }
    let status = cluster.run_shell(&format!("scontrol show job {job} | grep -o 'ExitCode=.*'"))?;
    // Slurm shows the status 128 + 10 of a script as a signal.
    assert!(
        ["ExitCode=138:0", "ExitCode=10:0", "ExitCode=0:10"].contains(&&*status),
        "{status}: {log}"
    );
    Ok(())
}

/// Slurm also signals the `srun` of `--mpi-launcher`, which then tries to kill its step.
fn check_termination_under_srun_launcher(
    scancel_options: &str,
    expected_state: &str,
) -> Result<()> {
    let cluster = SlurmCluster::start(6, "CPUs=2")?;
    cluster
        .run_shell("mpicc.mpich $REPOSITORY/crates/dev/mpi-tests/programs/signals.c -o model")?;
    let script = "$RUN --mpi-launcher 'srun --mpi=pmi2' -- ./model slow_restart";
    let job = submit_script(&cluster, "--nodes=6", script)?;
    wait_for_text(&cluster, &job, "all ranks have 0 signals", 1)?;
    cluster.run_shell(&format!("scancel --signal=USR1 {job}"))?;
    wait_for_text(&cluster, &job, "all ranks have 1 signals", 1)?;
    cluster.run_shell(&format!("scancel {scancel_options} {job}"))?;
    let (state, log) = (cluster.wait_for_job(&job)?, read_log(&cluster, &job));
    assert_eq!(cluster.run_shell("cat counts-* || true")?, "1 0 1".repeat(4), "{log}");
    assert!(state == expected_state && log.contains("job finished: succeeded"), "{state}: {log}");
    Ok(())
}

#[test]
fn ranks_of_an_srun_launcher_write_their_restart_in_a_cancelled_job() -> Result<()> {
    check_termination_under_srun_launcher("", "CANCELLED")
}

#[test]
fn ranks_of_an_srun_launcher_write_their_restart_after_sigterm_to_all_steps() -> Result<()> {
    check_termination_under_srun_launcher("--signal=TERM", "COMPLETED")
}
