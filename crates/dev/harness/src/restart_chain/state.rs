//! Checks every file once nothing publishes any more.

use anyhow::{Context, Result, bail, ensure};
use respare_driver::list_published_files;

use super::{ChainDirectory, create_content};

impl ChainDirectory {
    /// Returns the step of the pointer, if a crash of the plain program could have left the files.
    pub fn check_crash_state(&self) -> Result<u64> {
        let step = self.read_pointer()?;
        self.check_restart(step)?;
        let is_step_complete = step == 0 || self.has_entry(&format!("ready-{step}"));
        for earlier_step in 1..step + u64::from(is_step_complete) {
            let marker = format!("ready-{earlier_step}");
            ensure!(self.has_entry(&marker), "{marker} is missing at step {step}");
            self.check_ready_marker(earlier_step)?;
        }
        let last_step = step + u64::from(is_step_complete);
        for rank in 0..self.rank_count {
            let line_count = self.read_log(rank)?.len() as u64;
            ensure!(
                (step..=last_step).contains(&line_count),
                "log-{rank} has {line_count} lines at step {step}"
            );
        }
        for path in list_published_files(&self.path)? {
            let name = path.to_string_lossy();
            self.check_file(&name, step, last_step)
                .with_context(|| format!("{name} exists at step {step}"))?;
        }
        Ok(step)
    }

    /// The pointer names `step`, and the program can have begun `last_step`.
    fn check_file(&self, name: &str, step: u64, last_step: u64) -> Result<()> {
        let content = self.read_file(name)?.unwrap_or_default();
        let check_prefix = |file_step: u64, writer| {
            ensure!(file_step <= last_step, "step {file_step} cannot have begun");
            ensure!(create_content(file_step, writer).starts_with(&content), "it has wrong bytes");
            Ok(())
        };
        match name.split(['-', '/']).collect::<Vec<_>>()[..] {
            ["pointer"] | ["log", _] | ["stdout", "rank", _] => {}
            ["data", file_step] => check_prefix(file_step.parse()?, 0)?,
            ["restart", file_step, "rank", rank] => {
                check_prefix(file_step.parse()?, rank.parse()?)?;
                self.check_content(&format!("data-{file_step}"), file_step.parse()?, 0)?;
            }
            ["ready", file_step] => ensure!(file_step.parse::<u64>()? <= step, "it is too early"),
            ["pointer.new"] => {
                ensure!(format!("{}\n", step + 1).as_bytes().starts_with(&content), "it is stale");
                self.check_restart(step + 1)?;
            }
            ["diagnostics"] => ensure!(
                last_step > step && format!("{step}\n").as_bytes().starts_with(&content),
                "it belongs to another step"
            ),
            _ => bail!("the program never writes it"),
        }
        Ok(())
    }
}
