//! `respare run` and `respare agent` on a real Slurm, mostly through examples/job.sbatch.

mod cluster;
mod one_command;

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;

use anyhow::Result;
use cluster::SlurmCluster;
use respare_driver::Event;
use serde_json::Value;

/// Far more than a test runs, but finite, because a job outlives a test that is killed.
const ENDLESS_STEP_COUNT: u64 = 20_000_000;
const STATUS: &str = "respare status --json --output-directory ocean-output";

fn submit_example(
    cluster: &SlurmCluster,
    step_count: u64,
    sbatch_options: &str,
    options: &str,
) -> Result<String> {
    cluster.run_shell(&format!(
        "STEP_COUNT={step_count} sbatch --parsable {sbatch_options} $REPOSITORY/examples/job.sbatch \
         --checkpoint-interval 300ms --ram-directory {} {options}",
        cluster.ram_directory.path().display()
    ))
}

/// Waits for a new epoch in a state that satisfies `predicate`, and returns the status.
fn wait_for_progress(cluster: &SlurmCluster, predicate: impl Fn(&Value) -> bool) -> Result<Value> {
    let count_epochs = || cluster.count_events(|event| matches!(event, Event::EpochSaved { .. }));
    let mut status = Value::Null;
    cluster.wait_until("the job has the expected status", || {
        status = serde_json::from_str(&cluster.run_shell(STATUS).unwrap_or("null".into()))?;
        Ok(status["phase"] == "running" && predicate(&status))
    })?;
    let epoch_count = count_epochs()?;
    cluster.wait_until("the job saves", || Ok(count_epochs()? > epoch_count + 1))?;
    Ok(status)
}

fn read_restart_step(cluster: &SlurmCluster) -> Result<u64> {
    let bytes = std::fs::read(cluster.get_path("ocean-output/restart/rank-0-of-8"))?;
    Ok(u64::from_le_bytes(bytes[..8].try_into()?))
}

/// Compares `path` in the output with that of one unprotected run to the step of the restart.
fn compare_with_reference(cluster: &SlurmCluster, path: &str) -> Result<String> {
    cluster.run_shell(&format!(
        "rm -rf reference
         respare run --ranks 8 --checkpoint-interval never --output-directory reference -- \
            respare-ocean --state-size 256KiB --steps {} --output-interval 1000 --restart >/dev/null
         diff -r -x .respare -x stdout reference/{path} ocean-output/{path}
         tail -n 1 reference/stdout/rank-0.log",
        read_restart_step(cluster)?
    ))
}

fn count_fences(cluster: &SlurmCluster) -> Result<usize> {
    cluster.count_events(|event| matches!(event, Event::NodeFenced { .. }))
}

#[test]
fn job_survives_nodes_and_the_batch_host_with_spares_of_a_second_job() -> Result<()> {
    let cluster = SlurmCluster::start(11, "")?;
    let job = submit_example(&cluster, ENDLESS_STEP_COUNT, "--nodelist=n[0-7]", "")?;
    wait_for_progress(&cluster, |status| status["spare_count"] == 2)?;
    let secret = std::fs::metadata(cluster.get_path("ocean-output/.respare/secret"))?;
    assert_eq!(secret.permissions().mode() & 0o777, 0o600);
    let spare_job = submit_example(&cluster, ENDLESS_STEP_COUNT, "--nodes=3", "--join")?;
    wait_for_progress(&cluster, |status| status["spare_count"] == 5)?;

    // Five losses use up the first job's spares, whichever roles they hit.
    assert_eq!(cluster.run_shell(&format!("squeue -h -j {job} -o %B"))?, "n0");
    for (node, spare_count) in [("n3", 4), ("n0", 3), ("n5", 2), ("n6", 1), ("n1", 0)] {
        cluster.kill_nodes(&[node.into()]);
        wait_for_progress(&cluster, |status| status["spare_count"] == spare_count)?;
        // slurmctld does this itself after SlurmdTimeout.
        cluster.run_shell(&format!("scontrol update NodeName={node} State=DOWN Reason=killed"))?;
    }
    assert!(cluster.count_events(|event| matches!(event, Event::RecoveryCompleted { .. }))? > 0);

    cluster.run_shell(&format!("scancel --signal=USR1 {spare_job}"))?;
    assert_eq!(cluster.wait_for_job(&spare_job)?, "COMPLETED");
    assert_eq!(cluster.wait_for_job(&job)?, "CANCELLED", "no script is left to end it");
    assert_eq!(cluster.count_events(|event| matches!(event, Event::RankLost { .. }))?, 0);
    compare_with_reference(&cluster, ".")?;
    cluster.run_shell("! grep -e 'respare.*lacks' slurm-*.out")?;
    Ok(())
}

#[test]
fn job_requests_a_node_for_each_lost_one_and_withdraws_the_last_request() -> Result<()> {
    let cluster = SlurmCluster::start(9, "")?;
    let job = cluster.run_shell(&format!(
        "STEP_COUNT={ENDLESS_STEP_COUNT} sbatch --parsable --nodelist=n[0-6] \
         $REPOSITORY/examples/job-spares-on-demand.sbatch --checkpoint-interval 300ms --ram-directory {}",
        cluster.ram_directory.path().display()
    ))?;
    wait_for_progress(&cluster, |status| status["spare_count"] == 1)?;
    // The cluster has two idle nodes, so the third request stays in the queue.
    for (node, expected) in [("n3", "R R"), ("n5", "R R R"), ("n6", "PD R R R")] {
        cluster.kill_nodes(&[node.into()]);
        cluster.wait_until(&format!("the queue is {expected}"), || {
            Ok(cluster.run_shell("squeue -h -o %t | sort | xargs")? == expected)
        })?;
        wait_for_progress(&cluster, |status| status["spare_count"] == u32::from(node != "n6"))?;
        cluster.run_shell(&format!("scontrol update NodeName={node} State=DOWN Reason=killed"))?;
    }
    // Otherwise the request can start on a node that the ending job frees.
    cluster.run_shell("scontrol hold 4; respare stop --output-directory ocean-output")?;
    cluster.wait_for_job(&job)?;
    let states = ["2", "3", "4"].map(|job| cluster.wait_for_job(job));
    assert_eq!(
        states.into_iter().collect::<Result<Vec<_>>>()?,
        ["COMPLETED", "COMPLETED", "CANCELLED"]
    );
    assert_eq!(cluster.count_events(|event| matches!(event, Event::SpareRequested { .. }))?, 3);
    assert_eq!(
        cluster.run_shell("cat finished-jobs.txt")?,
        job,
        "the script's last line runs once"
    );
    compare_with_reference(&cluster, ".").map(drop)
}

#[test]
fn job_under_salloc_survives_its_first_node_being_set_down() -> Result<()> {
    let mut cluster = SlurmCluster::start(8, "")?;
    cluster.start_daemon(&format!(
        "env STEP_COUNT={ENDLESS_STEP_COUNT} salloc --no-kill --nodes=8 --ntasks-per-node=1 --exclusive \
         sh $REPOSITORY/examples/job.sbatch --checkpoint-interval 300ms --ram-directory {}",
        cluster.ram_directory.path().display()
    ))?;
    wait_for_progress(&cluster, |status| status["spare_count"] == 2)?;
    // Slurm kills what runs there, which would include the script of a batch job.
    cluster.run_shell("scontrol update NodeName=n0 State=DOWN Reason=service")?;
    wait_for_progress(&cluster, |status| status["spare_count"] == 1)?;
    cluster.run_shell("respare stop --output-directory ocean-output")?;
    assert_eq!(cluster.wait_for_job("1")?, "COMPLETED");
    compare_with_reference(&cluster, ".").map(drop)
}

#[test]
fn job_with_a_step_per_node_survives_a_reboot_that_slurm_has_not_noticed() -> Result<()> {
    let mut cluster = SlurmCluster::start(8, "")?;
    let job = submit_example(&cluster, ENDLESS_STEP_COUNT, "", "--step-per-node")?;
    wait_for_progress(&cluster, |status| status["spare_count"] == 2)?;
    cluster.reboot_node("n3")?;
    let log = cluster.get_path(format!("slurm-{job}.out"));
    cluster.wait_until("srun aborts", || {
        Ok(std::fs::read_to_string(&log)?.to_lowercase().contains("aborting"))
    })?;
    wait_for_progress(&cluster, |status| status["spare_count"] == 1)?;
    cluster.kill_nodes(&["n3".into()]);
    cluster.run_shell("scontrol update NodeName=n3 State=DOWN Reason=rebooted")?;
    cluster.run_shell("respare stop --output-directory ocean-output")?;
    assert_eq!(cluster.wait_for_job(&job)?, "COMPLETED");
    compare_with_reference(&cluster, ".").map(drop)
}

#[test]
fn chained_jobs_continue_after_a_time_limit_a_suspension_and_scancel() -> Result<()> {
    let cluster = SlurmCluster::start(9, "")?;
    // Its margin begins 5 seconds after its start.
    let first = submit_example(&cluster, ENDLESS_STEP_COUNT, "--time=10", "--stop-margin 595s")?;
    assert_eq!(cluster.wait_for_job(&first)?, "COMPLETED");
    let first_step = read_restart_step(&cluster)?;

    let second = submit_example(&cluster, ENDLESS_STEP_COUNT, "", "")?;
    wait_for_progress(&cluster, |_| true)?;
    // Slurm takes 2 seconds to stop the processes, and the failure timeout is 2 more.
    cluster.run_shell(&format!("scontrol suspend {second}; sleep 6; scontrol resume {second}"))?;
    wait_for_progress(&cluster, |_| true)?;
    assert_eq!(count_fences(&cluster)?, 0);

    // An idle spare leaves before its own time limit, and the job goes on.
    let spare_job = submit_example(
        &cluster,
        ENDLESS_STEP_COUNT,
        "--nodes=1 --time=10",
        "--join --stop-margin 1h",
    )?;
    assert_eq!(cluster.wait_for_job(&spare_job)?, "COMPLETED");
    wait_for_progress(&cluster, |_| true)?;
    cluster.run_shell("respare stop --output-directory ocean-output")?;
    assert_eq!(cluster.wait_for_job(&second)?, "COMPLETED");
    let second_step = read_restart_step(&cluster)?;
    assert!(second_step > first_step);
    compare_with_reference(&cluster, ".")?;

    let third = submit_example(&cluster, ENDLESS_STEP_COUNT, "--dependency=singleton", "")?;
    wait_for_progress(&cluster, |_| true)?;
    let last = submit_example(&cluster, second_step + 100, "--dependency=singleton", "")?;
    cluster.run_shell(&format!("scancel {third}"))?;
    assert_eq!(cluster.wait_for_job(&third)?, "CANCELLED");
    assert_eq!(cluster.wait_for_job(&last)?, "COMPLETED");
    assert_eq!(read_restart_step(&cluster)?, second_step + 100);
    let digest = compare_with_reference(&cluster, "restart")?;
    assert_eq!(cluster.run_shell("tail -n 1 ocean-output/stdout/rank-0.log")?, digest);
    assert_eq!(std::fs::read_dir(cluster.ram_directory.path())?.count(), 0);
    Ok(())
}

#[test]
fn wrong_submissions_are_reported() -> Result<()> {
    let cluster = SlurmCluster::start(16, "CPUs=2")?;
    let run_script = |options: &str, script: &str| {
        let job = cluster.run_shell(&format!("sbatch --parsable {options} --wrap '{script}'"))?;
        cluster.wait_for_job(&job)?;
        cluster.run_shell(&format!("cat slurm-{job}.out"))
    };
    let agent =
        "srun respare agent --ranks 2 --parity 1 -- respare-ocean --state-size 1MiB --steps 5000";
    for (options, expected) in [
        ("--nodes=2", &["started 2 agents, and this layout needs 3"][..]),
        ("--nodes=3 --ntasks=6", &["pass --ntasks-per-node=1"]),
        (
            "--nodes=3",
            &[
                "lacks `#SBATCH --no-kill`",
                "error: srun lacks --no-kill",
                "lacks --kill-on-bad-exit=0",
                "lacks --wait=0",
            ],
        ),
    ] {
        let log = run_script(options, agent)?;
        assert!(expected.iter().all(|text| log.contains(text)), "{options}: {log}");
    }

    // `--continue` takes the directory neither from a running job, nor its secret.
    let running = submit_example(&cluster, ENDLESS_STEP_COUNT, "", "")?;
    wait_for_progress(&cluster, |_| true)?;
    let duplicate = submit_example(&cluster, ENDLESS_STEP_COUNT, "", "")?;
    assert_eq!(cluster.wait_for_job(&duplicate)?, "FAILED");
    cluster.run_shell(&format!("grep -q 'is still running in' slurm-{duplicate}.out"))?;
    let first_job = wait_for_progress(&cluster, |_| true)?["job"].clone();

    // It does take it from a job that has ended, and whose epilog still runs.
    cluster.run_shell(&format!("touch hold-epilog; scancel {running}"))?;
    submit_example(&cluster, ENDLESS_STEP_COUNT, "", "")?;
    wait_for_progress(&cluster, |status| status["job"] != first_job)?;
    assert_eq!(cluster.run_shell(&format!("squeue -h -j {running} -o %T"))?, "COMPLETING");
    Ok(())
}

#[test]
fn ranks_get_cores_limits_and_mpi_and_nodes_get_their_switch() -> Result<()> {
    let cluster = SlurmCluster::start(6, "CPUs=1024")?;
    // `taskset` stands for a site whose srun binds each task to one CPU.
    std::fs::write(
        cluster.get_path("job.sbatch"),
        r#"#!/bin/sh -e
ulimit -S -n 777
first_cpu=$(taskset -cp $$ | sed 's/.*: //; s/[-,].*//')
srun --no-kill --wait=0 taskset -c "$first_cpu" respare agent --ranks 4 --ranks-per-node 2 --parity 1 \
    --failure-domain-from-slurm --mpi pmix --interface lo -- ./wrapper.sh
"#,
    )?;
    std::fs::write(
        cluster.get_path("wrapper.sh"),
        r#"#!/bin/sh -e
echo "rank $(ulimit -n) ${SLURM_PROCID-unset} ${SLURM_STEP_ID-unset} $SLURM_JOB_ID"
test "$RESPARE_RANK" != 0 || until respare status --json --output-directory \
    "$SLURM_SUBMIT_DIR"/.respare/slurm-* >"$SLURM_SUBMIT_DIR/status.json"; do sleep 0.1; done
taskset -p $$ | sed 's/.*: //' >"$SLURM_SUBMIT_DIR/mask-$RESPARE_RANK"
exec ./model --state-size 64KiB --steps 20
"#,
    )?;
    let job = cluster.run_shell(
        "chmod +x wrapper.sh
         binaries=$(dirname $(command -v respare))
         mpicc.openmpi -I $REPOSITORY/include $REPOSITORY/examples/c/lattice.c \
            $REPOSITORY/examples/c/registered_arrays.c -L $binaries -lrespare -Wl,-rpath,$binaries -lm -o model
         sbatch --parsable --nodes=6 --ntasks-per-node=1 --exclusive job.sbatch",
    )?;
    let state = cluster.wait_for_job(&job)?;
    let log = cluster.run_shell(&format!("cat slurm-{job}.out"))?;
    assert!(state == "COMPLETED" && log.contains("digest "), "{log}");
    for rank in 0..4 {
        assert_eq!(log.matches(&format!("rank 777 {rank} unset {job}\n")).count(), 1, "{log}");
    }
    let [first, second, third] = [0, 1, 2].map(|rank| -> BTreeSet<usize> {
        let mask = cluster.run_shell(&format!("cat mask-{rank}")).unwrap();
        let digits = mask.chars().rev().filter_map(|digit| digit.to_digit(16));
        let bits = digits.flat_map(|digit| (0..4).map(move |bit| digit >> bit & 1));
        bits.enumerate().filter(|&(_, bit)| bit == 1).map(|(cpu, _)| cpu).collect()
    });
    assert_eq!(first, third);
    assert!(first.union(&second).count() > 1, "the agent kept its narrow mask");
    // The two CPUs of a small host can be the threads of one core, which is not divided.
    let siblings = "cat /sys/devices/system/cpu/cpu0/topology/thread_siblings_list";
    let is_one_core = first.len() == 2 && cluster.run_shell(siblings)? != "0";
    assert!(first.is_disjoint(&second) || is_one_core, "{first:?} {second:?}");

    let status: Value = serde_json::from_str(&cluster.run_shell("cat status.json")?)?;
    let members = status["nodes"].as_array().unwrap().iter().filter(|node| node["role"] != "spare");
    let mut domains: Vec<_> =
        members.map(|node| node["failure_domain"].as_str().unwrap()).collect();
    domains.sort();
    assert_eq!(domains, ["s0", "s1", "s2"]);
    Ok(())
}

#[test]
fn srun_launches_each_generation_on_its_workers() -> Result<()> {
    let cluster = SlurmCluster::start(5, "CPUs=2")?;
    std::fs::write(
        cluster.get_path("job.sbatch"),
        r#"#!/bin/sh
#SBATCH --no-kill --nodes=5 --ntasks-per-node=1 --exclusive
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --mpi=none --output=agent-%N.log \
    respare agent --ranks 3 --ranks-per-node 2 --parity 1 --output-directory ocean-output \
    --checkpoint-interval 300ms --events logs/events.jsonl --mpi-launcher 'srun --mpi=pmi2' --snapshot regions -- \
    sh -c 'echo "rank $RESPARE_RANK $SLURMD_NODENAME $(tr "\0" "\n" </proc/$PPID/environ | grep ^SLURMD_NODENAME=)" >&2
           # With this pipe, a restore repeats the script.
           exec ./model --state-size 64KiB --steps 20000000 9<<END

END'
"#,
    )?;
    cluster.run_shell(
        "binaries=$(dirname $(command -v respare))
         mpicc.mpich -I $REPOSITORY/include $REPOSITORY/examples/c/lattice.c \
            $REPOSITORY/examples/c/registered_arrays.c -L $binaries -lrespare -Wl,-rpath,$binaries -lm -o model
         sbatch job.sbatch",
    )?;
    wait_for_progress(&cluster, |status| status["spare_count"] == 2)?;
    let node = cluster
        .run_shell("grep -ho '] rank [02] n[1-9]' agent-*.log | tail -n 1 | grep -o 'n.$'")?;
    cluster.kill_nodes(std::slice::from_ref(&node));
    wait_for_progress(&cluster, |status| status["spare_count"] == 1 && status["generation"] != 0)?;
    cluster.run_shell(&format!("scontrol update NodeName={node} State=DOWN Reason=killed"))?;

    // The first name is that of the launcher's task, and the second that of its agent.
    let placements = cluster.run_shell("sed -n 's/.*] rank . n/n/p' agent-*.log")?;
    assert!(placements.lines().count() >= 6, "{placements}");
    for line in placements.lines() {
        let (task_node, agent_node) = line.split_once(" SLURMD_NODENAME=").unwrap();
        assert_eq!(task_node, agent_node, "{placements}");
    }
    Ok(())
}
