//! Cuts are found, and are correct, in states that need the negotiation or the drain.

use anyhow::Result;
use respare_mpi_tests::{Mpi, Program, get_program_path};

/// The logic under test is the same for all libraries, so each binary interface runs once.
macro_rules! test_variants {
    ($($variant:ident: $($name:ident $mpi:ident),*;)*) => {$(
        mod $variant {
            use super::*;
            $(
                #[test]
                fn $name() -> Result<()> {
                    let program = Program::compile(Mpi::$mpi, &get_program_path("cuts.c"), &[])?;
                    program.with_argument(stringify!($variant)).check_restores()
                }
            )*
        }
    )*};
}

test_variants! {
    sparse_exchange: mpich4 Mpich4, open_mpi4 OpenMpi4;
    finalizing_rank: mpich5 Mpich5, open_mpi5 OpenMpi5;
    rank_in_barrier: intel Intel, open_mpi4 OpenMpi4;
    leading_root: mpich4 Mpich4, open_mpi5 OpenMpi5;
    short_lived_datatypes: mpich5 Mpich5, open_mpi4 OpenMpi4;
    early_info: mpich5 Mpich5, open_mpi5 OpenMpi5;
}

#[test]
fn initialization_through_a_library_handle_is_protected() -> Result<()> {
    Program::compile(Mpi::OpenMpi4, &get_program_path("lookup.c"), &["-ldl"])?.check_restores()
}
