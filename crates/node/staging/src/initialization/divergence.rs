//! Stops the job if a repeated initialization has not reached the result of the first one.
//!
//! The saved regions and the epoch's files belong to the first names, arguments and libraries. A name from
//! `$$`, `mktemp` or the clock, or an upgraded library, would continue them with other values.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use procfs::process::{MMPermissions, MMapPath, Process};
use respare_output_client::protocol::PathCall;
use respare_publisher::directory::read_marker;
use respare_publisher::error::{OutputError, Result};
use respare_publisher::name::OutputName;
use respare_types::Rank;
use serde::{Deserialize, Serialize};

use super::View;
use super::record::InitialRecord;
use crate::code_files::{FileVersion, open_version};
use crate::location::LocatedCall;
use crate::outside::is_installed;
use crate::workspace::{Entry, Workspace};

/// How the ranks of one worker have started.
#[derive(Default, Serialize, Deserialize)]
struct RankLaunches {
    arguments: BTreeMap<Rank, Vec<OsString>>,
    /// Their executables and libraries in the system's directories, which `code_files` does not hold.
    installed_files: BTreeMap<OsString, Option<FileVersion>>,
}

/// What the initialization of this generation has chosen.
#[derive(Default)]
pub struct InitialChoices {
    launches: RankLaunches,
    /// The names that it has created, and that the first initialization did not know.
    new_names: BTreeSet<OutputName>,
}

fn get_file_name(worker_index: u32) -> String {
    format!("launches-{worker_index}")
}

impl InitialChoices {
    pub fn save_launches(&self, record: &InitialRecord, worker_index: u32) -> Result<()> {
        record.create_directory()?;
        record.write_value(&get_file_name(worker_index), &self.launches)
    }
}

/// `difference` completes "the repeated initialization ...".
pub fn report_divergence(difference: String) -> OutputError {
    OutputError::Unprotected(format!(
        "the repeated initialization {difference}, so the saved regions could continue with other \
         values; make every run of the initialization the same, or use --snapshot image"
    ))
}

fn is_creating_call(call: &PathCall) -> bool {
    match call {
        PathCall::Open { flags, .. } => *flags as i32 & libc::O_CREAT != 0,
        PathCall::MakeDirectory { .. }
        | PathCall::MakeSymbolicLink { .. }
        | PathCall::Rename { .. }
        | PathCall::Link { .. } => true,
        _ => false,
    }
}

fn read_link_target(entry: Option<Entry>) -> Result<Option<PathBuf>> {
    entry.filter(|it| it.metadata.is_symlink()).map_or(Ok(None), |link| read_marker(&link.path))
}

impl Workspace {
    /// Records the name that `call` creates.
    pub(super) fn note_created_name(
        &mut self,
        call: &PathCall,
        LocatedCall { target, .. }: &LocatedCall,
    ) -> Result<()> {
        let Some(name) = target.location.get_name().filter(|_| is_creating_call(call)) else {
            return Ok(());
        };
        match (self.initialization.view, &self.initialization.record) {
            // The lookup gives the name a state in the record.
            (View::Recording(_), _) => drop(self.find_lower(name)?),
            (View::Repeating(_), Some(record))
                if target.entry.is_none() && record.read_state(name)?.is_none() =>
            {
                self.initialization.choices.new_names.insert(name.clone());
            }
            _ => {}
        }
        Ok(())
    }

    /// Records the arguments and the libraries of `process_id`, which becomes a rank.
    pub fn note_rank_arguments(&mut self, process_id: u32) -> Result<()> {
        let (View::Recording(rank) | View::Repeating(rank)) = self.initialization.view else {
            return Ok(());
        };
        // A process that has exited resumes nothing.
        let maps = Process::new(process_id as i32).and_then(|process| process.maps());
        let text = std::fs::read(format!("/proc/{process_id}/cmdline")).unwrap_or_default();
        let Some(text) = text.strip_suffix(&[0]) else { return Ok(()) };
        let launches = &mut self.initialization.choices.launches;
        let words = text.split(|&byte| byte == 0).skip(1);
        launches.arguments.insert(rank, words.map(|word| OsStr::from_bytes(word).into()).collect());
        for map in maps.into_iter().flatten() {
            if let MMapPath::Path(path) = map.pathname
                && map.perms.contains(MMPermissions::EXECUTE)
                && is_installed(&path)
            {
                let entry = launches.installed_files.entry(path.clone().into());
                entry.or_insert_with(|| open_version(&path).map(|(_, version)| version));
            }
        }
        Ok(())
    }

    fn is_temporary_path(&self, path: &Path) -> bool {
        let directories = self.unstaged_directories.list_saved_directories();
        directories.iter().any(|directory| path.starts_with(directory))
            && !path.starts_with(self.get_launch_directory())
            && !path.starts_with(&self.directory.root)
    }

    /// Returns whether `argument`, after a prefix such as `--input=`, is a path that lasts for one generation.
    fn is_generation_path(&self, argument: &OsStr) -> bool {
        let value = argument.as_bytes().rsplit(|&byte| byte == b'=').next().unwrap_or_default();
        let path = Path::new(OsStr::from_bytes(value));
        path.starts_with("/proc") || self.is_temporary_path(path)
    }

    fn check_launches(&self, first: &RankLaunches) -> Result<()> {
        let current = &self.initialization.choices.launches;
        for (rank, arguments) in &current.arguments {
            let Some(first_arguments) = first.arguments.get(rank) else { continue };
            let is_equivalent = |(first, new): (&OsString, &OsString)| {
                first == new || self.is_generation_path(first) && self.is_generation_path(new)
            };
            if first_arguments.len() != arguments.len()
                || !first_arguments.iter().zip(arguments).all(is_equivalent)
            {
                return Err(report_divergence(format!(
                    "has given rank {rank} the arguments {arguments:?} instead of {first_arguments:?}"
                )));
            }
        }
        for (path, version) in &current.installed_files {
            if first.installed_files.get(path).is_some_and(|expected| expected != version) {
                return Err(report_divergence(format!("has loaded another build of {path:?}")));
            }
        }
        Ok(())
    }

    /// Call it once all local ranks have repeated their initialization, before the reset's round.
    pub fn check_repetition(&self) -> Result<()> {
        let Some(record) = &self.initialization.record else { return Ok(()) };
        for name in &self.initialization.choices.new_names {
            if self.find_staged(name)?.is_some() && !self.is_mpi_scratch_file(name) {
                return Err(report_divergence(format!(
                    "has created \"{name}\", which the first one did not"
                )));
            }
        }
        // The reset gives a link its first target again, as after `ln -s "$(mktemp -d)" work`.
        for name in self.accesses.keys() {
            if let Some(target) = read_link_target(self.find_staged(name)?)?
                && let Some(first_target) = read_link_target(self.find_lower(name)?)?
                && target != first_target
                && self.is_temporary_path(&target)
            {
                return Err(report_divergence(format!(
                    "has linked \"{name}\" to {target:?} instead of {first_target:?}"
                )));
            }
        }
        let first_launches = record.read_value(&get_file_name(self.worker_index))?;
        self.check_launches(&first_launches.unwrap_or_default())
    }
}
