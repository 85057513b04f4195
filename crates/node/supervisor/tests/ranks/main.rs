//! Drives supervisors with scripted commands. This executable is also the program of their ranks.

mod checkpoints;
mod cluster;
mod failures;
mod program;
mod restart_files;

use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};

/// Returns one trial per function of a module.
macro_rules! list_trials {
    ($($function:ident),* $(,)?) => {
        vec![$(libtest_mimic::Trial::test(stringify!($function), || {
            $function();
            Ok(())
        })),*]
    };
}
pub(crate) use list_trials;

fn main() -> ExitCode {
    if std::env::var_os("RESPARE_RANK").is_some() {
        return program::run_rank();
    }
    let trials: Vec<Trial> =
        [checkpoints::list_trials, failures::list_trials, restart_files::list_trials]
            .into_iter()
            .flat_map(|list_trials| list_trials())
            .collect();
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
