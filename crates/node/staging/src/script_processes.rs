//! Watches the processes that a rank's wrapper scripts start. No image holds them.

use std::collections::{HashMap, HashSet};
use std::iter::successors;
use std::os::unix::ffi::OsStringExt;
use std::sync::atomic::Ordering::Release;
use std::time::{Duration, Instant};

use procfs::process::{Process, Stat};
use respare_coding::compute_checksum;
use respare_output_client::protocol::PathCall;

use crate::client::Client;
use crate::location::{LocatedCall, Location};
use crate::path_calls::is_write_open;
use crate::temporary::find_temporary_path;
use crate::workspace::Entry;

/// The id and the start time, which tells a process from a later one with its id.
type ProcessKey = (u32, u64);

/// Exited processes are dropped from the writers when there are this many.
const PRUNING_COUNT: usize = 1024;

/// Writers that delay cuts or a restore for this long are taken for monitors, which never end. It is
/// shorter than the time after which refused cuts end a job.
const MAX_WRITER_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct ScriptProcesses {
    /// The first process with each executable and arguments, by their checksum.
    first_process_ids: HashMap<u64, u32>,
    /// Those that have changed a path which a restore rolls back, and their ancestors.
    writers: HashSet<ProcessKey>,
    /// Since when every search has found a writer.
    delayed_since: Option<Instant>,
}

fn compute_command_checksum(process_id: u32) -> Option<u64> {
    let executable = std::fs::read_link(format!("/proc/{process_id}/exe")).ok()?;
    let arguments = std::fs::read(format!("/proc/{process_id}/cmdline")).ok()?;
    Some(compute_checksum(&[executable.into_os_string().into_vec(), arguments].concat()))
}

/// Returns `None` if the process has exited.
fn read_status(process_id: u32) -> Option<Stat> {
    Process::new(process_id as i32).ok()?.stat().ok().filter(|status| status.state != 'Z')
}

fn find_process(&(process_id, start_time): &ProcessKey) -> Option<Stat> {
    read_status(process_id).filter(|status| status.starttime == start_time)
}

/// Lists a process and its ancestors below the agent.
fn list_lineage(process_id: u32) -> Vec<ProcessKey> {
    let statuses = successors(read_status(process_id), |status| read_status(status.ppid as u32));
    let keys = statuses.map(|status| (status.pid as u32, status.starttime));
    keys.take_while(|&(id, _)| id > 1 && id != std::process::id()).collect()
}

fn is_change(call: &PathCall) -> bool {
    match call {
        PathCall::Open { flags, .. } => is_write_open(*flags as i32),
        PathCall::MakeDirectory { .. }
        | PathCall::RemoveFile { .. }
        | PathCall::RemoveDirectory { .. }
        | PathCall::MakeSymbolicLink { .. }
        | PathCall::Rename { .. }
        | PathCall::Link { .. } => true,
        _ => false,
    }
}

impl Client {
    /// Records that `process_id` has executed a program.
    pub fn note_program_start(&mut self, process_id: u32) {
        if self.rank_process_id.is_none()
            && let Some(checksum) = compute_command_checksum(process_id)
        {
            self.script_processes.first_process_ids.entry(checksum).or_insert(process_id);
        }
    }

    /// Tells the rank `process_id` whether an earlier process had its executable and arguments.
    pub fn note_rank_start(&mut self, process_id: u32) {
        let first_ids = std::mem::take(&mut self.script_processes.first_process_ids);
        let first_id = compute_command_checksum(process_id).and_then(|key| first_ids.get(&key));
        self.page
            .has_ambiguous_command
            .store(first_id.is_some_and(|&id| id != process_id), Release);
    }

    /// Records whether `process_id` changes a path. The rank and its descendants do not count.
    pub fn note_path_call(
        &mut self,
        process_id: u32,
        call: &PathCall,
        LocatedCall { target, .. }: &LocatedCall,
    ) {
        let is_result = || match &target.location {
            Location::Staged { .. } => !target.entry.as_ref().is_some_and(Entry::is_special_file),
            location => find_temporary_path(location).is_some(),
        };
        if self.rank_process_id == Some(process_id)
            || !(self.unstaged_files.temporary_paths.may_use_images
                && is_change(call)
                && is_result())
        {
            return;
        }
        let (lineage, writers) = (list_lineage(process_id), &mut self.script_processes.writers);
        if lineage.iter().all(|&(id, _)| Some(id) != self.rank_process_id) {
            for key in lineage {
                if writers.insert(key) && writers.len().is_multiple_of(PRUNING_COUNT) {
                    writers.retain(|key| find_process(key).is_some());
                }
            }
            self.page.has_script_writers.store(true, Release);
        }
    }

    pub fn is_rank_or_descendant(&self, process_id: u32) -> bool {
        self.rank_process_id == Some(process_id)
            || list_lineage(process_id).iter().any(|&(id, _)| Some(id) == self.rank_process_id)
    }

    /// Returns the name of a writer that runs beside the rank, for up to [`MAX_WRITER_DELAY`].
    pub fn find_background_writer(&mut self, rank_process_id: u32) -> Option<String> {
        // An orphan has an ancestor of the agent for its parent.
        let mut ancestors = list_lineage(std::os::unix::process::parent_id());
        ancestors.extend(list_lineage(rank_process_id));
        let writers = &mut self.script_processes.writers;
        writers.retain(|key| !ancestors.contains(key) && find_process(key).is_some());
        self.page.has_script_writers.store(!writers.is_empty(), Release);
        let name = writers.iter().find_map(find_process).map(|status| status.comm);
        let delayed_since = &mut self.script_processes.delayed_since;
        *delayed_since = name.as_ref().map(|_| delayed_since.unwrap_or_else(Instant::now));
        name.filter(|_| delayed_since.is_some_and(|start| start.elapsed() < MAX_WRITER_DELAY))
    }
}
