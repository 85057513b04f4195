//! Random endings under random faults. `respare-soak --restart-chain` runs more seeds.

use anyhow::{Context, Result};
use respare_driver::{Mpi, get_binary};
use respare_harness::Setup;
use respare_harness::restart_chain::compile_program;
use respare_harness::soak::{SoakConfig, run_schedule};

#[test]
fn random_endings_leave_a_crash_state() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let program = compile_program(Mpi::OpenMpi4, directory.path())?;
    let config = SoakConfig {
        setup: Setup::from_program(&get_binary("respare"), &program),
        job_options: vec![("--ranks".into(), "3".into())],
        has_partitions: false,
        has_drains: false,
        has_endings: true,
        has_default_output: true,
    };
    (0..5)
        .try_for_each(|seed| run_schedule(&config, seed).map(drop).context(format!("seed {seed}")))
}
