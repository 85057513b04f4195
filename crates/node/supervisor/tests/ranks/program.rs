//! The ranks' program. Its state is a function of rank and step, which every step checks, and it
//! runs until a stop is requested. The arguments are an interface and an optional fault, or `packable`.

use std::fs::{self, File};
use std::process::ExitCode;
use std::time::Duration;
use std::{env, thread};

use respare::raw::Session;
use respare::{Process, ProgramResult};

const STEP_TIME: Duration = Duration::from_millis(1);
/// The step at which rank 1 has its fault in generation 0.
const FAULT_STEP: u64 = 3;
const RAW_REGION_COUNT: usize = 1500;

/// The length changes in every step, and spans several segments.
fn create_state(rank: u32, step: u64) -> Vec<u8> {
    let length = 150_000 + (step as usize * 7919 + rank as usize * 50_001) % 100_000;
    let run_length = if env::args().nth(2).is_some_and(|it| it == "packable") { 300 } else { 3 };
    (0..length)
        .map(|index| (index as u64 / run_length + step * 31 + u64::from(rank)) as u8)
        .collect()
}

fn has_fault(name: &str) -> bool {
    env::args().nth(2).is_some_and(|fault| fault == name)
        && env::var("RESPARE_RANK").unwrap() == "1"
        && env::var("RESPARE_GENERATION").unwrap() == "0"
}

fn run_step(rank: u32, step: u64, state: &mut Vec<u8>) {
    assert!(*state == create_state(rank, step), "rank {rank} has a wrong state at step {step}");
    *state = create_state(rank, step + 1);
    if rank == 0 {
        println!("step {step}");
    }
    thread::sleep(STEP_TIME);
    if step == FAULT_STEP {
        match () {
            () if has_fault("exit-0") => std::process::exit(0),
            () if has_fault("exit-7") => std::process::exit(7),
            () if has_fault("abort") => respare::raw::abort(5, "the model diverged"),
            () if has_fault("signal") => std::process::abort(),
            () if has_fault("hang") => {
                eprintln!("hanging");
                thread::sleep(Duration::MAX);
            }
            () => {}
        }
    }
}

pub fn run_rank() -> ExitCode {
    let result = match env::args().nth(1).unwrap().as_str() {
        "safe" => return respare::run(|info| Ok(create_state(info.rank, 0)), run_safe),
        "raw" => run_raw(),
        "files" => run_with_files(),
        interface => panic!("unknown interface {interface}"),
    };
    result.map_or_else(|error| respare::raw::abort(1, &error.to_string()), |()| ExitCode::SUCCESS)
}

fn run_safe(process: &mut Process, state: &mut Vec<u8>) -> ProgramResult {
    for step in process.get_first_step().. {
        process.checkpoint(step, state)?;
        if process.is_stop_requested() {
            break;
        }
        run_step(process.get_rank(), step, state);
        let mut sum = [step];
        process.get_communicator().all_reduce(&mut sum, |left, right| left + right)?;
        assert_eq!(sum[0], step * u64::from(process.get_rank_count()));
    }
    Ok(())
}

/// Protects `state` as many unaligned regions, and an empty one.
fn protect_pieces(session: &mut Session, state: &mut [u8]) -> ProgramResult {
    let (pieces, rest) = state.split_at_mut(RAW_REGION_COUNT * 37);
    let pieces =
        pieces.chunks_mut(37).zip(0..).map(|(piece, index)| (format!("piece {index}"), piece));
    for (name, piece) in pieces.chain([("rest".into(), rest), ("empty".into(), &mut [][..])]) {
        // SAFETY: the caller protects `state` again before any call that follows a change of it.
        unsafe { session.protect(&name, piece.as_mut_ptr(), piece.len()) }?;
    }
    Ok(())
}

/// The ranks do not communicate, so they drift apart.
fn run_raw() -> ProgramResult {
    let mut session = Session::initialize()?;
    let rank = session.get_rank();
    let mut state = match session.get_saved_size("rest")? {
        Some(size) => vec![0; RAW_REGION_COUNT * 37 + size],
        None => create_state(rank, 0),
    };
    if session.get_restored_step().is_some() {
        assert!(session.restore().unwrap_err().to_string().contains("is not protected"));
        assert!(session.checkpoint(0).unwrap_err().to_string().contains("call restore first"));
    }
    protect_pieces(&mut session, &mut state)?;
    for step in session.restore()?.unwrap_or(0).. {
        protect_pieces(&mut session, &mut state)?;
        session.checkpoint(step + u64::from(has_fault("skew")))?;
        if session.is_stop_requested() || (has_fault("finalize") && step == FAULT_STEP) {
            break;
        }
        run_step(rank, step, &mut state);
        thread::sleep(STEP_TIME * rank);
    }
    Ok(session.finalize()?)
}

/// Saves its state in a file, and the number of due checkpoints in a region.
fn run_with_files() -> ProgramResult {
    let mut session = Session::initialize()?;
    let (rank, first_step) = (session.get_rank(), session.get_restored_step().unwrap_or(0));
    let mut state = match session.get_restart_read_directory()? {
        Some(directory) => fs::read(directory.join("ocean/state"))?,
        None => create_state(rank, 0),
    };
    let mut due_count = 0_u8;
    // SAFETY: `due_count` outlives the session.
    unsafe { session.protect("due count", &raw mut due_count, 1) }?;
    session.restore()?;
    for step in first_step.. {
        if session.begin_checkpoint(step)? {
            due_count += 1;
            let directory = session.get_restart_write_directory()?;
            fs::create_dir(directory.join("ocean"))?;
            fs::write(directory.join("ocean/state"), &state)?;
            let _file = has_fault("open-file").then(|| File::create(directory.join("partial")));
            session.complete_checkpoint(!(has_fault("invalid") && due_count == 1))?;
        }
        if session.is_stop_requested() {
            break;
        }
        run_step(rank, step, &mut state);
        thread::sleep(STEP_TIME * rank);
    }
    eprintln!("due count {due_count}");
    Ok(session.finalize()?)
}
