//! Process images for a user without privileges, and under the resource limits that sites set.

use anyhow::Result;
use respare_mpi_tests::{Mpi, Program, get_program_path, test_every_mpi};

/// Runs the command `"$@"` as `nobody`. That user gets a copy of `respare`, which may be below a
/// private directory, and the directories of the program `$0` and of the event log.
const UNPRIVILEGED_SCRIPT: &str = r#"
    cp "$1" "$0/respare"
    shift
    for word; do [ "${previous:-}" = --events ] && chown nobody "${word%/*}"; previous=$word; done
    chown -R nobody "$0"
    HOME=$0 exec setpriv --reuid nobody --regid nogroup --clear-groups --no-new-privs "$0/respare" "$@"
"#;

/// Checks the restores of `variant`, in a shell that has run `commands`.
fn check_as_nobody(mpi: Mpi, variant: &str, commands: &str) -> Result<()> {
    let program = Program::compile(mpi, &get_program_path("process.c"), &["-fopenmp", "-lm"])?;
    let mut program = program.with_argument(variant);
    let script = format!("{commands}{UNPRIVILEGED_SCRIPT}");
    program.launcher = vec!["sh".into(), "-ec".into(), script.into(), program.get_path(".").into()];
    program.check_restores()
}

// These tests need root, to become another user.
test_every_mpi!(privileged_images_work_for_nobody, |mpi| check_as_nobody(mpi, "memory", ""));

#[test]
fn privileged_images_work_with_an_unlimited_stack() -> Result<()> {
    check_as_nobody(Mpi::OpenMpi4, "threads", "ulimit -s unlimited")?;
    check_as_nobody(Mpi::Mpich5, "memory", "ulimit -s unlimited")
}

#[test]
fn privileged_images_work_with_4_gib_of_address_space() -> Result<()> {
    check_as_nobody(Mpi::OpenMpi4, "threads", "ulimit -v 4194304")?;
    check_as_nobody(Mpi::Mpich5, "plain", "ulimit -v 4194304")
}
