//! MPICH 5 sums in another order in a communicator's first calls, and a restore keeps that.

use anyhow::Result;
use respare_mpi_tests::{Mpi, Program, get_program_path};

fn check_first_calls(rank_count: u32, node_count: u32, selection: &str) -> Result<()> {
    // The variables give the reference run the job's layout.
    let script = format!(
        "#!/bin/sh\nexport MPIR_CVAR_ENABLE_HEAVY_YIELD=1 {selection}\n[ -n \"$THROTTLE_FILE\" ] ||\n\
         export MPIR_CVAR_NUM_CLIQUES={node_count} MPIR_CVAR_CLIQUES_BY_BLOCK=1\n\
         exec \"$0.wrapped\" \"$@\""
    );
    let source = get_program_path("call_history.c");
    let program = Program::compile(Mpi::Mpich5, &source, &["-DSTEP_COUNT=40"])?;
    let mut program = program.wrap_in_script(&script)?.with_argument("first_calls");
    program.rank_count = rank_count;
    program.options.push(("--ranks-per-node", (rank_count / node_count).to_string()));
    program.check_restores()
}

#[test]
fn first_reductions_on_one_node_equal_those_of_mpiexec() -> Result<()> {
    check_first_calls(5, 1, "")
}

#[test]
fn first_reductions_on_two_nodes_equal_those_of_mpiexec() -> Result<()> {
    check_first_calls(8, 2, "")
}

#[test]
fn first_reductions_follow_the_selected_algorithms() -> Result<()> {
    let selection =
        "MPIR_CVAR_BCAST_POSIX_INTRA_ALGORITHM=mpir MPIR_CVAR_BARRIER_POSIX_INTRA_ALGORITHM=mpir";
    check_first_calls(8, 2, selection)
}
