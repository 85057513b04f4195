//! Process images: memory, threads and signals, wrapper scripts, blocking mode and refusals.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;

use anyhow::{Result, ensure};
use respare_driver::{Event, JobResult, Rank, Signal, poll_until};
use respare_mpi_tests::{Mpi, Program, TIMEOUT, get_program_path, test_every_mpi};
use respare_types::ranks::{CheckpointMode, SnapshotKind};

fn compile_variant(mpi: Mpi, variant: &str) -> Result<Program> {
    let program = Program::compile(mpi, &get_program_path("process.c"), &["-fopenmp", "-lm"])?;
    Ok(program.with_argument(variant))
}

/// Returns the bytes of one rank in each saved epoch.
fn list_image_sizes(result: &JobResult, program: &Program) -> Vec<u64> {
    let sizes = result.events.iter().filter_map(|record| match record.event {
        Event::EpochSaved { state_bytes, snapshot: SnapshotKind::Image, .. } => Some(state_bytes),
        _ => None,
    });
    sizes.map(|bytes| bytes / u64::from(program.rank_count)).collect()
}

test_every_mpi!(signal_handlers_interrupt_mpi, |mpi| compile_variant(mpi, "signals")?
    .check_restores());

#[test]
fn every_kind_of_mapping_is_restored() -> Result<()> {
    compile_variant(Mpi::OpenMpi4, "memory")?.check_restores()
}

#[test]
fn stack_grows_beyond_128_mib_after_the_program_raises_its_limit() -> Result<()> {
    compile_variant(Mpi::OpenMpi4, "raised_stack_limit")?.check_restores()
}

#[test]
fn threads_keep_their_state_while_others_start_and_end() -> Result<()> {
    compile_variant(Mpi::Mpich5, "threads")?.check_restores()
}

#[test]
fn blocking_mode_saves_live_memory() -> Result<()> {
    let mut program = compile_variant(Mpi::OpenMpi4, "threads")?;
    program.options.push(("--checkpoint-mode", "blocking".into()));
    program.check_restores()?;
    let is_blocking =
        |event: &Event| matches!(event, Event::EpochSaved { mode: CheckpointMode::Blocking, .. });
    ensure!(program.run_under_kills()?.count_events(is_blocking) >= 6);
    Ok(())
}

#[test]
fn wrapper_script_acts_once_before_and_after_the_program() -> Result<()> {
    // The second script passes an argument that differs in every generation.
    for arguments in ["\"$@\"", "\"$@\" $$"] {
        let program = compile_variant(Mpi::OpenMpi4, "plain")?;
        let (script, binary) = (program.get_path("program"), program.get_path("binary"));
        fs::rename(&script, &binary)?;
        let log = "script-$OMPI_COMM_WORLD_RANK";
        let command = format!("{} {arguments}", binary.display());
        fs::write(
            &script,
            format!("#!/bin/sh\necho a | tee -a {log}\n{command}\necho b >> {log}\n"),
        )?;
        fs::set_permissions(&script, fs::Permissions::from_mode(0o755))?;
        program.check_restores()?;
    }
    Ok(())
}

#[test]
fn executable_that_a_script_copies_to_a_temporary_directory_is_restored() -> Result<()> {
    for name in ["model", "model-$$"] {
        // The script removes the earlier copy, which a spare node would not have either.
        let script = format!(
            "#!/bin/sh\nd=$SCRATCH_DIRECTORY/$OMPI_COMM_WORLD_RANK\nrm -rf $d && mkdir $d\n\
             cp $0.wrapped $d/{name} && exec $d/{name} \"$@\"\n"
        );
        compile_variant(Mpi::OpenMpi4, "plain")?.wrap_in_script(&script)?.check_restores()?;
    }
    Ok(())
}

#[test]
fn fifty_restores_do_not_grow_the_image() -> Result<()> {
    let mut program = compile_variant(Mpi::Mpich5, "endless")?;
    program.kill_count = 50;
    let sizes = list_image_sizes(&program.run_under_kills()?, &program);
    let (early_bytes, last_bytes) = (sizes[10], sizes[sizes.len() - 1]);
    ensure!(
        last_bytes <= early_bytes + (128 << 10),
        "grew from {early_bytes} to {last_bytes} bytes"
    );
    Ok(())
}

#[test]
fn image_holds_only_touched_memory() -> Result<()> {
    let mut program = compile_variant(Mpi::OpenMpi4, "large_state")?;
    program.rank_count = 2;
    let sizes = list_image_sizes(&program.run_under_kills()?, &program);
    let largest_bytes = sizes.into_iter().max().unwrap_or(0);
    ensure!((32 << 20..36 << 20).contains(&largest_bytes), "an image has {largest_bytes} bytes");
    Ok(())
}

#[test]
fn constant_memory_is_sent_once_although_the_image_grows() -> Result<()> {
    for mode in ["background", "blocking"] {
        let mut program = compile_variant(Mpi::OpenMpi4, "constant_state")?;
        program.rank_count = 2;
        program.options.push(("--checkpoint-mode", mode.into()));
        let result = program.run_under_kills()?;
        let collect_lines = |text: &str| BTreeSet::from_iter(text.lines().map(str::to_owned));
        ensure!(
            collect_lines(str::from_utf8(&result.stdout)?)
                == collect_lines(&program.run_reference()?.0)
        );
        let epochs = result.events.iter().filter_map(|record| match record.event {
            Event::EpochSaved { state_bytes, changed_bytes, max_node_sent_bytes, .. } => {
                (state_bytes > 64 << 20).then_some((changed_bytes, max_node_sent_bytes))
            }
            _ => None,
        });
        let later_epochs: Vec<_> = epochs.skip(1).collect();
        let is_small =
            |&(changed, sent): &(u64, u64)| (1..8 << 20).contains(&changed) && sent < 8 << 20;
        ensure!(later_epochs.len() >= 3 && later_epochs.iter().all(is_small), "{later_epochs:?}");
    }
    Ok(())
}

#[test]
fn obstacle_from_the_start_ends_the_job() -> Result<()> {
    compile_variant(Mpi::OpenMpi4, "early_socket")?.check_refusal("no image can be saved: rank 1")
}

#[test]
fn private_mappings_show_later_writes_after_a_restore() -> Result<()> {
    compile_variant(Mpi::OpenMpi4, "private_mapping")?.check_restores()
}

#[test]
fn library_copied_into_the_output_directory_is_restored() -> Result<()> {
    compile_variant(Mpi::OpenMpi4, "copied_library")?.check_restores()
}

#[test]
fn later_obstacle_ages_the_protection() -> Result<()> {
    let program = compile_variant(Mpi::OpenMpi4, "late_socket")?;
    let mut job = program.start_throttled()?;
    let has_warned = || Ok(job.read_stderr().contains("protection is aging").then_some(()));
    ensure!(poll_until(TIMEOUT, has_warned)?.is_some(), "no warning:\n{}", job.read_stderr());
    job.skip_events()?;
    job.signal_rank(Rank(0), Signal::KILL)?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. }))?;
    fs::remove_file(program.get_path("throttled"))?;
    let result = job.wait(TIMEOUT)?;
    result.check_success()?;
    let last_line = |text: &str| text.lines().max().map(str::to_owned);
    ensure!(last_line(str::from_utf8(&result.stdout)?) == last_line(&program.run_reference()?.0));
    Ok(())
}

#[test]
fn replaced_executable_is_not_restored_into() -> Result<()> {
    let program = compile_variant(Mpi::OpenMpi4, "plain")?;
    let other = Program::compile(
        Mpi::OpenMpi4,
        &get_program_path("process.c"),
        &["-O2", "-fopenmp", "-lm"],
    )?;
    let expected = program.create_job()?.run(TIMEOUT)?;
    ensure!(expected.status.success() && !expected.stdout.is_empty(), "{}", expected.stderr);
    let mut job = program.start_throttled()?;
    // The agents open the program in the background once the first epoch is saved.
    for _ in 0..2 {
        job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. }))?;
    }
    // The stopped rank keeps any later epoch from being saved.
    job.signal_rank(Rank(0), Signal::STOP)?;
    fs::rename(other.get_path("program"), program.get_path("program"))?;
    job.signal_rank(Rank(0), Signal::KILL)?;
    let JobResult { status, stdout, stderr, .. } = job.wait(TIMEOUT)?;
    ensure!(status.success() && stdout == expected.stdout, "{status}:\n{stderr}");
    Ok(())
}

/// Runs `variant` with a first hang timeout of 3 s.
fn run_with_short_timeout(variant: &str) -> Result<JobResult> {
    let mut program = compile_variant(Mpi::OpenMpi4, variant)?;
    program.options.push(("--failure-timeout", "200ms".into()));
    program.options.push(("--unrecoverable-timeout", "15s".into()));
    program.create_job()?.run(TIMEOUT)
}

fn count_hangs(result: &JobResult) -> usize {
    result.count_events(
        |event| matches!(event, Event::RankLost { reason, .. } if reason.contains("waited in MPI")),
    )
}

#[test]
fn job_that_keeps_waiting_in_mpi_rolls_back_and_then_stops() -> Result<()> {
    let result = run_with_short_timeout("deadlock")?;
    let JobResult { status, stderr, .. } = &result;
    ensure!(status.code() == Some(1) && stderr.contains("deadlock"), "{status}:\n{stderr}");
    ensure!(count_hangs(&result) == 2, "{stderr}");
    Ok(())
}

#[test]
fn transfer_that_outlasts_the_hang_timeout_causes_no_rollback() -> Result<()> {
    let mut program = compile_variant(Mpi::OpenMpi4, "slow_transfer")?;
    program.rank_count = 2;
    // The hang timeout is 3 s. A cut would complete the transfer, and pause that timeout meanwhile.
    let options = [
        ("--failure-timeout", "200ms"),
        ("--ranks-per-node", "1"),
        ("--checkpoint-interval", "never"),
    ];
    program.options.extend(options.map(|(name, value)| (name, value.into())));
    let result = program.create_job()?.run(TIMEOUT)?;
    result.check_success()?;
    ensure!(count_hangs(&result) == 0, "{}", result.stderr);
    Ok(())
}

#[test]
fn rank_that_never_reaches_a_shared_mpi_causes_a_warning() -> Result<()> {
    let mut program = Program::new(Mpi::OpenMpi4)?.wrap_in_script("#!/bin/sh\nsleep 600\n")?;
    program.options.push(("--failure-timeout", "200ms".into()));
    let job = program.create_job()?.start()?;
    let has_warned = || Ok(job.read_stderr().contains("not protected yet").then_some(()));
    ensure!(poll_until(TIMEOUT, has_warned)?.is_some(), "no warning:\n{}", job.read_stderr());
    Ok(())
}

fn compile_with_checkpoint_calls(variant: &str) -> Result<Program> {
    let library = format!("-DLIBRARY_PATH={:?}", respare_driver::get_binary("librespare.so"));
    let source = get_program_path("checkpoint_calls.c");
    Ok(Program::compile(Mpi::OpenMpi4, &source, &[&library, "-ldl"])?.with_argument(variant))
}

#[test]
fn sender_that_blocks_before_its_checkpoint_call_is_released() -> Result<()> {
    compile_with_checkpoint_calls("blocked_sender")?.check_restores()
}

#[test]
fn synchronous_send_across_a_checkpoint_call_is_refused() -> Result<()> {
    compile_with_checkpoint_calls("synchronous_sender")?.check_refusal("synchronous sends")
}

#[test]
fn mpich_finalizes_over_the_tcp_transport_of_ucx() -> Result<()> {
    for mpi in [Mpi::Mpich4, Mpi::Mpich5] {
        let program = compile_variant(mpi, "plain")?;
        for _ in 0..4 {
            let command = program.create_job()?.with_option("--ranks-per-node", 1);
            command.with_variable("UCX_TLS", "tcp,self").run(TIMEOUT)?.check_success()?;
        }
    }
    Ok(())
}
