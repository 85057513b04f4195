//! Checks that the files of `programs/restart-chain.c` are a state that a crash could have left.
//!
//! Step S completes these stages in order, on different ranks:
//!
//! 1. `data-S` is written, and the directory `restart-S` is created.
//! 2. Each rank R writes `restart-S/rank-R`, and appends "S SIGUSR1_COUNT" to its open `log-R`.
//! 3. `pointer.new` gets S, and is renamed to `pointer`.
//! 4. The restart of step S - 1 is removed.
//! 5. The empty file `ready-S` is created.
//! 6. "step S" is printed.
//!
//! Before the program ends by its own decision, it writes its last step to `diagnostics`.

mod observer;
mod state;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
pub use observer::{Observations, Observer};
use respare_driver::Mpi;

const CONTENT_BYTES: u64 = 70_000;

/// Compiles the program into `directory`, and returns its path.
pub fn compile_program(mpi: Mpi, directory: &Path) -> Result<PathBuf> {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("programs/restart-chain.c");
    let program = directory.join("restart-chain");
    let mut compiler = mpi.create_c_compiler();
    compiler.args(["-O2", "-o"]).args([&program, &source]);
    ensure!(compiler.status()?.success(), "{compiler:?} failed");
    Ok(program)
}

fn create_content(step: u64, writer: u32) -> Vec<u8> {
    let offset = step * 31 + u64::from(writer) * 7;
    (0..CONTENT_BYTES).map(|index| ((offset + index) % 251) as u8).collect()
}

/// The published files of one job.
#[derive(Clone, Debug)]
pub struct ChainDirectory {
    pub path: PathBuf,
    pub rank_count: u32,
}

impl ChainDirectory {
    fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>> {
        match fs::read(self.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => Ok(Some(result.with_context(|| format!("cannot read {name}"))?)),
        }
    }

    fn has_entry(&self, name: &str) -> bool {
        self.path.join(name).exists()
    }

    /// Returns the step in the file `name`, if that exists.
    pub fn read_step(&self, name: &str) -> Result<Option<u64>> {
        let parse_step = |bytes: Vec<u8>| {
            let text = String::from_utf8_lossy(&bytes);
            let step = text.strip_suffix('\n').and_then(|line| line.parse().ok());
            step.with_context(|| format!("{name} holds {text:?}; expected a step"))
        };
        self.read_file(name)?.map(parse_step).transpose()
    }

    /// Returns 0 if no pointer exists.
    pub fn read_pointer(&self) -> Result<u64> {
        Ok(self.read_step("pointer")?.unwrap_or(0))
    }

    /// Returns the SIGUSR1 count that `rank` has logged in each step.
    pub fn read_log(&self, rank: u32) -> Result<Vec<u32>> {
        let text = String::from_utf8(self.read_file(&format!("log-{rank}"))?.unwrap_or_default())?;
        let lines = text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n'));
        let parse_line = |(step, line): (u64, &str)| {
            let count = line.strip_prefix(&format!("{step} ")).and_then(|it| it.parse().ok());
            count.with_context(|| format!("line {step} of log-{rank} is {line:?}"))
        };
        (1..).zip(lines).map(parse_line).collect()
    }

    fn check_content(&self, name: &str, step: u64, writer: u32) -> Result<()> {
        let content = self.read_file(name)?.with_context(|| format!("{name} is missing"))?;
        ensure!(content == create_content(step, writer), "{name} is incomplete or wrong");
        Ok(())
    }

    fn check_restart(&self, step: u64) -> Result<()> {
        let check_rank =
            |rank| self.check_content(&format!("restart-{step}/rank-{rank}"), step, rank);
        let mut ranks = (0..self.rank_count).filter(|_| step > 0);
        ranks.try_for_each(check_rank).with_context(|| format!("the pointer names step {step}"))
    }

    /// Checks the files that precede `ready-{step}` and that the program writes only once.
    fn check_ready_marker(&self, step: u64) -> Result<()> {
        let old_restart = format!("restart-{}", step - 1);
        ensure!(!self.has_entry(&old_restart), "ready-{step} exists, and so does {old_restart}");
        self.check_content(&format!("data-{step}"), step, 0)
            .with_context(|| format!("ready-{step} exists"))
    }
}
