//! The inline system calls of a loaded library and of generated code stay trapped after a restore.

#![cfg(target_arch = "x86_64")]

use std::fs;

use anyhow::{Result, ensure};
use respare_mpi_tests::{Mpi, Program, TIMEOUT, get_program_path};

fn compile_program(mpi: Mpi, variant: &str) -> Result<Program> {
    let source = get_program_path("inline_reads.c");
    let library = Program::compile(mpi, &source, &["-DLIBRARY", "-shared", "-fPIC"])?;
    let program = Program::compile(mpi, &source, &["-no-pie", "-ldl"])?;
    fs::copy(library.get_path("program"), program.get_path("program.so"))?;
    Ok(program.with_argument(variant))
}

#[test]
fn loaded_library_reads_staged_files_after_restores() -> Result<()> {
    compile_program(Mpi::Mpich4, "loaded_library")?.check_restores()
}

#[test]
fn generated_code_reads_staged_files_after_restores() -> Result<()> {
    compile_program(Mpi::Mpich4, "generated_code")?.check_restores()
}

#[test]
fn rank_works_with_the_filters_of_its_wrapper() -> Result<()> {
    let script = "#!/usr/bin/python3
import ctypes, mmap, os, sys
ctypes.CDLL('libc.so.6')
mappings = [mmap.mmap(-1, 4096 << index // 100, prot=7) for index in range(1000)]
os.execv(sys.argv[0] + '.wrapped', sys.argv)";
    compile_program(Mpi::Mpich4, "generated_code")?.wrap_in_script(script)?.check_restores()
}

#[test]
fn rank_that_the_filter_kills_gets_an_explanation() -> Result<()> {
    let result =
        compile_program(Mpi::Mpich4, "blocked_signal")?.start_throttled()?.wait(TIMEOUT)?;
    let is_explained = result.stderr.contains("while it blocks SIGSYS");
    ensure!(!result.status.success() && is_explained, "{}:\n{}", result.status, result.stderr);
    Ok(())
}
