//! Each part of the MPI interface gives the result of `mpiexec` after restores, with every MPI.

use anyhow::Result;
use respare_driver::Event;
use respare_mpi_tests::{Mpi, Program, TIMEOUT, get_program_path, test_every_mpi};

fn compile_variant(mpi: Mpi, source: &str, variant: &str, options: &[&str]) -> Result<Program> {
    let options = [&["-DSTEP_COUNT=40"], options].concat();
    Ok(Program::compile(mpi, &get_program_path(source), &options)?.with_argument(variant))
}

macro_rules! test_variants {
    ($source:literal: $($variant:ident),*) => {$(
        test_every_mpi!($variant, |mpi| {
            compile_variant(mpi, $source, stringify!($variant), &[])?.check_restores()
        });
    )*};
}

test_variants!("objects.c": communicators, topologies, datatypes, user_operations,
    keyvals, info, error_handlers);
test_variants!("queries.c": queries, node_windows);
test_variants!("tool_interface.c": control_variable);
test_variants!("messages.c": nonblocking_requests, persistent_requests, nonblocking_collectives,
    special_requests, preposted_receives, messages_in_flight, buffered_sends,
    io_server, threads);
test_variants!("files.c": file_views, changing_views, shared_file_pointer, nonblocking_file_access, file_series);
test_variants!("windows.c": fence_epochs, group_epochs, exclusive_locks, lock_all, dynamic_window,
    shared_windows);

/// Gives the job the layout of the reference, in which all ranks share a node.
fn use_one_worker(mut program: Program) -> Program {
    program.options.push(("--ranks-per-node", program.rank_count.to_string()));
    program
}

// The order of a floating-point sum depends on the layout.
test_every_mpi!(collectives, |mpi| {
    let program = compile_variant(mpi, "objects.c", "collectives", &[])?;
    use_one_worker(program).check_restores()
});

test_every_mpi!(disjoint_windows, |mpi| {
    use_one_worker(compile_variant(mpi, "windows.c", "disjoint_windows", &[])?).check_restores()
});

test_every_mpi!(wildcard_receives, |mpi| {
    let program = compile_variant(mpi, "messages.c", "wildcard_receives", &[])?;
    // Between nodes, MPICH 5.0.2 over UCX hangs in this program under `mpiexec` too.
    (if mpi == Mpi::Mpich5 { use_one_worker(program) } else { program }).check_restores()
});

test_every_mpi!(unsupported_call_fails_by_name, |mpi| compile_variant(
    mpi,
    "objects.c",
    "unsupported",
    &[]
)?
.check_refusal("MPI_Open_port"));

#[test]
fn session_without_mpi_init_fails_by_name() -> Result<()> {
    compile_variant(Mpi::Mpich4, "session.c", "session", &[])?.check_refusal("MPI_Session_init")
}

fn check_fortran_interface(mpi: Mpi, definition: &str) -> Result<()> {
    let options = [definition, "-fallow-argument-mismatch", "-w"];
    Program::compile(mpi, &get_program_path("interfaces.F90"), &options)?.check_restores()
}

test_every_mpi!(fortran_mpif_h, |mpi| check_fortran_interface(mpi, "-DMPIF_H"));
test_every_mpi!(fortran_use_mpi, |mpi| check_fortran_interface(mpi, "-DUSE_MPI"));

/// Intel MPI has this module only for Intel's compiler.
mod fortran_use_mpi_f08 {
    use super::*;

    fn run_test(mpi: Mpi) -> Result<()> {
        check_fortran_interface(mpi, "-DUSE_MPI_F08")
    }
    test_every_mpi!(@test mpich4 Mpich4);
    test_every_mpi!(@test mpich5 Mpich5);
    test_every_mpi!(@test open_mpi4 OpenMpi4);
    test_every_mpi!(@test open_mpi5 OpenMpi5);
}

#[test]
fn parallel_hdf5_with_mpich() -> Result<()> {
    let options = ["-I/usr/include/hdf5/mpich", "-lhdf5_mpich"];
    compile_variant(Mpi::Mpich4, "hdf5.c", "history", &options)?.check_restores()
}

#[test]
fn parallel_hdf5_with_open_mpi() -> Result<()> {
    let options = ["-I/usr/include/hdf5/openmpi", "-lhdf5_openmpi"];
    compile_variant(Mpi::OpenMpi4, "hdf5.c", "history", &options)?.check_restores()
}

#[test]
fn pnetcdf() -> Result<()> {
    compile_variant(Mpi::OpenMpi4, "pnetcdf.c", "history", &["-lpnetcdf"])?.check_restores()
}

#[test]
fn removed_file_refuses_cuts() -> Result<()> {
    const OBSTACLE: &str = r#""removed" open with MPI-IO, which has been removed or renamed"#;
    let program = compile_variant(Mpi::Mpich4, "files.c", "removed_file", &[])?;
    let result = program.start_throttled()?.wait(TIMEOUT)?;
    // The second cut can precede the removal. A job that has that epoch only warns of later refusals.
    let (mut has_refusal, mut saved_count) = (false, 0);
    for record in &result.events {
        match &record.event {
            Event::EpochAborted { reason, .. } => has_refusal |= reason.contains(OBSTACLE),
            Event::EpochSaved { epoch, .. } => {
                assert!(!has_refusal, "epoch {epoch} is saved after a refusal");
                saved_count += 1;
            }
            _ => {}
        }
    }
    assert!(result.stderr.contains(OBSTACLE), "{}", result.stderr);
    let has_continued = saved_count > 1 && result.status.success();
    assert!(result.status.code() == Some(2) || has_continued, "{}", result.stderr);
    Ok(())
}

#[test]
fn sequential_file_fails_by_name() -> Result<()> {
    compile_variant(Mpi::Mpich4, "files.c", "sequential_file", &[])?
        .check_refusal("MPI_MODE_SEQUENTIAL")
}

#[test]
fn fortran_library_is_loaded_after_initialization() -> Result<()> {
    compile_variant(Mpi::OpenMpi4, "fortran_calls.c", "late_library", &[])?.check_restores()
}

#[test]
fn first_call_that_precedes_the_redirection_fails_by_name() -> Result<()> {
    compile_variant(Mpi::OpenMpi4, "fortran_calls.c", "late_library_first_call", &[])?
        .check_refusal("which it has loaded after MPI_Init")
}

#[test]
fn intel_f08_operation_gets_pointers_by_reference() -> Result<()> {
    let options = ["-Wl,--no-as-needed"];
    compile_variant(Mpi::Intel, "fortran_calls.c", "intel_f08_operation", &options)?
        .check_restores()
}
