//! A restore under another kernel moves the vDSO, and gives the saved one's addresses to a stub.

use anyhow::{Result, ensure};
use respare_mpi_tests::{Mpi, Program, get_program_path};

/// The variable has the effect of another kernel. The script's clock shows that its stub is no frozen copy.
#[test]
fn rank_and_script_read_the_time_through_their_stubs() -> Result<()> {
    let script = r#"#!/bin/bash
start=$EPOCHSECONDS
"$0.wrapped" reading_thread || exit
before=$(date +%s) now=$EPOCHSECONDS
(( start <= before && before <= now + 1 )) && grep -q respare-vdso /proc/$$/maps && echo "has a stub"
"#;
    let mut program = Program::compile(Mpi::Mpich4, &get_program_path("clocks.c"), &[])?;
    program.rank_count = 2;
    program.variables.push(("RESPARE_MOVES_VDSO", "1".into()));
    let stdout = String::from_utf8(program.wrap_in_script(script)?.run_under_kills()?.stdout)?;
    ensure!(stdout.matches("has a stub").count() == 2, "got {stdout:?}");
    Ok(())
}
