//! A sender that does not wait in a collective before a restore does not wait in it afterwards.

use respare_mpi_tests::{Program, get_program_path, test_every_mpi};

test_every_mpi!(sender_before_barrier, |mpi| {
    let mut program = Program::compile(mpi, &get_program_path("eager_senders.c"), &[])?;
    // Intel MPI selects the algorithm by the processor, and in some a sender always waits. 2 is the binomial tree.
    program.shared_variables.push(("I_MPI_ADJUST_REDUCE", "2"));
    program.with_argument("sender_before_barrier").check_restores()
});
