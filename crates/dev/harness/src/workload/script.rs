//! The files through which a test directs the workload's ranks and learns where they are.
//!
//! They are outside the output directory and never change the workload's correct output.

use std::fs::{self, OpenOptions};
use std::io::IoSlice;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::io::{ReadWriteFlags, pwritev2};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::ProgressRecord;

/// A position in the workload's code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Point {
    /// In the initialization, before the first checkpoint call.
    Start,
    /// Inside the library's restore, which a fresh start also calls.
    Restore,
    /// Before the first step of a generation.
    FirstStep,
    /// Inside a checkpoint call at which the rank waits for an epoch, just before its copy.
    /// In the MPI workload: after `MPI_Init` and before each step, where it keeps the rank from a cut.
    Copy,
    /// In a step, while an output file is open.
    Step,
    /// After the last step, before `finalize`.
    Finish,
    /// After `finalize`, before the process exits.
    Exit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Waits until the directive is removed or replaced.
    Hold,
    /// Ends the process with SIGABRT.
    Crash,
    Exit(i32),
    /// At `Point::Step`: writes and sends wrong data, as a rank of a dead generation may.
    Corrupt,
    /// At `Point::Step`: sends a message that nobody receives.
    SendUnmatched,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    AllRanks,
    Rank(u32),
    /// One process, and not its replacement.
    Process(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directive {
    pub target: Target,
    pub point: Point,
    pub action: Action,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Script {
    /// Added to every step, so that the job outlasts the faults on a machine of any speed.
    pub step_delay: Duration,
    pub directives: Vec<Directive>,
}

/// A rank has reached a point. Written for every action, and for every point but `Point::Step`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TraceRecord {
    pub time: f64,
    pub rank: u32,
    pub pid: u32,
    pub step: u64,
    pub point: Point,
    pub action: Option<Action>,
}

impl TraceRecord {
    pub fn is_from(&self, target: Target) -> bool {
        [Target::AllRanks, Target::Rank(self.rank), Target::Process(self.pid)].contains(&target)
    }
}

#[derive(Clone, Debug)]
pub struct ControlDirectory(pub PathBuf);

impl ControlDirectory {
    pub fn write_script(&self, script: &Script) -> Result<()> {
        // The MPI workload reads only the holds of single ranks, and tests whether this file exists.
        let throttle_path = self.0.join("throttled");
        if !script.step_delay.is_zero() {
            fs::write(throttle_path, [])?;
        } else if throttle_path.exists() {
            fs::remove_file(throttle_path)?;
        }
        let temporary_path = self.0.join("script.new");
        let holds = script.directives.iter().filter_map(|directive| match *directive {
            Directive { target: Target::Rank(rank), point, action: Action::Hold } => {
                Some(format!("{point:?} {rank}\n"))
            }
            _ => None,
        });
        fs::write(&temporary_path, String::from_iter(holds))?;
        fs::rename(&temporary_path, self.0.join("holds"))?;
        fs::write(&temporary_path, serde_json::to_vec(script)?)?;
        Ok(fs::rename(temporary_path, self.0.join("script.json"))?)
    }

    pub fn read_script(&self) -> Result<Script> {
        Ok(serde_json::from_slice(&fs::read(self.0.join("script.json"))?)?)
    }

    pub fn append_trace(&self, record: &TraceRecord) -> Result<()> {
        let file = OpenOptions::new().create(true).append(true).open(self.get_trace_path())?;
        let line = serde_json::to_string(record)? + "\n";
        // Unlike `write`, this does not wait for the lease, so a fenced rank goes on to its staged files.
        let parts = [IoSlice::new(line.as_bytes())];
        ensure!(pwritev2(file, &parts, u64::MAX, ReadWriteFlags::empty())? == line.len());
        Ok(())
    }

    /// Returns the complete records of all ranks.
    pub fn read_trace(&self) -> Vec<TraceRecord> {
        read_records(&self.get_trace_path())
    }

    pub fn read_progress(&self) -> Vec<ProgressRecord> {
        read_records(&self.0.join("progress"))
    }

    pub fn get_trace_path(&self) -> PathBuf {
        self.0.join("trace.jsonl")
    }
}

fn read_records<T: DeserializeOwned>(path: &Path) -> Vec<T> {
    let text = fs::read_to_string(path).unwrap_or_default();
    text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
}
