//! What the kernel and the processor hold for threads: binding, registers, and pending signals.

use anyhow::{Result, bail, ensure};
use respare_driver::{Event, JobCommand, NodeId, Rank, Signal, get_binary};
use respare_mpi_tests::{Mpi, Program, TIMEOUT, get_program_path};
use rustix::thread::{CpuSet, sched_getaffinity};

fn compile_variant(variant: &str) -> Result<Program> {
    let program =
        Program::compile(Mpi::OpenMpi4, &get_program_path("scheduling.c"), &["-fopenmp"])?;
    Ok(program.with_argument(variant))
}

#[test]
fn threads_keep_the_binding_that_openmp_has_set_before_main() -> Result<()> {
    let script = "#!/bin/sh\nexport OMP_PROC_BIND=close OMP_PLACES=threads OMP_WAIT_POLICY=passive\n\
                  exec $0.wrapped \"$@\"\n";
    compile_variant("binding")?.wrap_in_script(script)?.check_restores()
}

#[test]
fn threads_keep_their_vector_and_tile_registers() -> Result<()> {
    compile_variant("registers")?.check_restores()
}

#[test]
fn periodic_timers_do_not_prevent_cuts() -> Result<()> {
    compile_variant("periodic_timers")?.check_restores()
}

#[test]
fn pending_signals_arrive_once_with_their_values() -> Result<()> {
    compile_variant("blocked_signals")?.check_restores()
}

#[test]
fn spare_with_more_cpus_than_the_workers_takes_over() -> Result<()> {
    let program = compile_variant("periodic_timers")?;
    let allowed = sched_getaffinity(None)?;
    let cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
    let [.., first_cpu, second_cpu] = cpus[..] else { bail!("the test needs two CPUs") };
    let (respare, path) = (get_binary("respare"), program.get_path("program"));
    let options = "--ranks 2 --ranks-per-node 2 --parity 1 --checkpoint-interval 200ms";
    let spare_command = format!(
        "exec taskset -c {first_cpu},{second_cpu} '{}' agent --join --interface lo {options} \
         --output-directory \"$RESPARE_OUTPUT_DIRECTORY\" -- '{}' periodic_timers",
        respare.display(),
        path.display()
    );
    let mut command = JobCommand::new(respare, path).with_arguments(["periodic_timers"]);
    command.launcher.splice(0..0, ["taskset", "-c", &first_cpu.to_string()].map(Into::into));
    command.launcher.extend(options.split(' ').map(Into::into));
    std::fs::write(program.get_path("throttled"), [])?;
    let mut job = command
        .with_option("--spares", 1)
        .with_option("--spare-command", spare_command)
        .with_variable("THROTTLE_FILE", program.get_path("throttled"))
        .start()?;
    // The first kill uses up the original spare, and the second needs the requested one.
    for kill_index in 0..2 {
        let is_saved = |event: &Event| matches!(event, Event::EpochSaved { .. });
        job.wait_for_event(TIMEOUT, is_saved)?;
        while kill_index == 1 && !job.get_cluster().nodes.contains_key(&NodeId(4)) {
            job.wait_for_event(TIMEOUT, is_saved)?;
        }
        job.wait_for_event(TIMEOUT, is_saved)?;
        job.signal_node(job.get_cluster().list_workers(0)[0], Signal::KILL)?;
        job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. }))?;
    }
    let worker = job.get_cluster().find_worker(Rank(0));
    ensure!(worker == Some(NodeId(4)), "the worker is {worker:?}:\n{}", job.read_stderr());
    Ok(())
}
