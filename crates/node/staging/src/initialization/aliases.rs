//! Leads the names that a repeated initialization chooses anew to those that the first one chose.
//!
//! The epoch's files have the first names. A new name from `$$`,
//! `mktemp` or the clock therefore stands for its predecessor until the generation ends. It is a
//! marker `generation-G/aliases/KEY` with the first name. The marker `KEY.new` of the first name has the
//! new one, which listings show.

use std::collections::{BTreeMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use respare_output_client::name_template::{self, Difference};
use respare_output_client::protocol::{PathCall, ProgramPath};
use respare_publisher::directory::{list_directory, read_marker};
use respare_publisher::error::{OutputError, Result};
use respare_publisher::name::OutputName;
use respare_types::Rank;
use serde::{Deserialize, Serialize};

use super::{Initialization, View};
use crate::location::{LocatedCall, Location};
use crate::workspace::{Entry, Workspace};

const ALIASES_DIRECTORY: &str = "aliases";
const NEW_NAME_SUFFIX: &str = ".new";

/// The names that the first initialization of one rank has chosen.
#[derive(Default, Serialize, Deserialize)]
pub struct RankNames {
    /// Those that it has created, in that order. They did not exist before the job.
    created: Vec<OutputName>,
    /// The arguments of the rank's process. One can name a file that the program creates later.
    arguments: Vec<Vec<u8>>,
}

pub type ChosenNames = BTreeMap<Rank, RankNames>;

#[derive(Default)]
pub struct Aliases {
    /// What the repeated initialization has yet to choose. `None` until it is loaded.
    pending_names: Option<ChosenNames>,
    /// The first and the new value of each argument that has changed, until the reset pairs them.
    changed_arguments: Vec<[ProgramPath; 2]>,
    /// The last components of all first and new names, once the reset has found them.
    file_names: HashSet<OsString>,
}

impl Aliases {
    /// Returns whether the reset has found any alias.
    pub fn is_loaded(&self) -> bool {
        !self.file_names.is_empty()
    }
}

/// Returns the name of the file in the initial record that holds a worker's [`ChosenNames`].
pub fn get_file_name(worker_index: u32) -> String {
    format!("worker-{worker_index}")
}

pub fn get_last_component(name: &OutputName) -> &OsStr {
    name.as_path().file_name().unwrap_or_default()
}

fn read_name_marker(path: &Path) -> Result<Option<OutputName>> {
    Ok(read_marker(path)?.as_deref().and_then(OutputName::from_path))
}

pub fn find_counterpart(name: &OutputName, candidates: &[OutputName]) -> Option<usize> {
    let candidates = candidates.iter().map(OutputName::as_path);
    name_template::find_counterpart(name.as_path(), candidates, Difference::RandomText)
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

/// Returns the arguments of a process, each without a prefix such as `--output=`.
fn read_argument_values(process_id: u32) -> Vec<Vec<u8>> {
    let text = std::fs::read(format!("/proc/{process_id}/cmdline")).unwrap_or_default();
    let words = text.split(|&byte| byte == 0).skip(1).filter(|word| !word.is_empty());
    words.filter_map(|word| word.rsplit(|&byte| byte == b'=').next()).map(Vec::from).collect()
}

impl Workspace {
    /// Returns the file name for which the last component of `location` stands.
    pub fn find_alias(&self, location: &Location) -> Result<Option<PathBuf>> {
        let first_name = match location {
            Location::Staged { name, .. } => self.read_alias_marker(name, "")?,
            Location::Unstaged(path, _) => {
                self.read_alias_marker(&OutputName::from_path(path).unwrap_or_default(), "")?
            }
        };
        Ok(first_name.map(|name| get_last_component(&name).into()))
    }

    fn get_alias_path(&self, name: &OutputName, suffix: &str) -> PathBuf {
        self.root.join(ALIASES_DIRECTORY).join(name.compute_key() + suffix)
    }

    fn read_alias_marker(&self, name: &OutputName, suffix: &str) -> Result<Option<OutputName>> {
        let Initialization { is_repeating, aliases, .. } = &self.initialization;
        if !is_repeating && !aliases.file_names.contains(get_last_component(name)) {
            return Ok(None);
        }
        read_name_marker(&self.get_alias_path(name, suffix))
    }

    /// Gives the `entries` of a listing the names that the caller knows. Returns whether any has changed.
    pub fn apply_new_names(&self, entries: &mut [(OutputName, Entry)]) -> Result<bool> {
        let mut has_changed = false;
        for (name, _) in entries {
            if let Some(new_name) = self.read_alias_marker(name, NEW_NAME_SUFFIX)? {
                (*name, has_changed) = (new_name, true);
            }
        }
        Ok(has_changed)
    }

    /// Gives `target` the alias of `source`, which becomes `target` by a rename of their directory.
    pub fn move_alias(&self, source: &OutputName, target: &OutputName) -> Result<()> {
        let name = self.read_alias_marker(source, NEW_NAME_SUFFIX)?;
        let path = name.map(|name| target.as_path().with_file_name(get_last_component(&name)));
        let name = path.as_deref().and_then(OutputName::from_path);
        name.map_or(Ok(()), |name| self.create_alias(&name, target))
    }

    /// Lists the first and the new names of all aliases.
    fn list_aliased_names(&self) -> Result<Vec<OutputName>> {
        let paths = list_directory(&self.root.join(ALIASES_DIRECTORY))?;
        paths.iter().filter_map(|path| read_name_marker(path).transpose()).collect()
    }

    /// Lists each new name with its first name.
    pub(super) fn list_aliases(&self) -> Result<Vec<[OutputName; 2]>> {
        let mut aliases = Vec::new();
        for name in self.list_aliased_names()? {
            aliases.extend(self.read_alias_marker(&name, "")?.map(|first_name| [name, first_name]));
        }
        Ok(aliases)
    }

    /// Call it in the round of the reset.
    pub(super) fn load_aliases(&mut self) -> Result<()> {
        let names = self.list_aliased_names()?;
        let file_names = names.iter().map(|name| get_last_component(name).into()).collect();
        self.initialization.aliases = Aliases { file_names, ..Aliases::default() };
        Ok(())
    }

    fn get_pending_names(&mut self, rank: Rank) -> Result<&mut RankNames> {
        let names = &mut self.initialization.aliases.pending_names;
        if let (None, Some(record)) = (&names, &self.initialization.record) {
            *names = record.read_value(&get_file_name(self.worker_index))?;
        }
        Ok(names.get_or_insert_default().entry(rank).or_default())
    }

    /// Returns whether no rank of the first initialization knew `name`, and it does not exist.
    fn is_new_name(&self, name: &OutputName) -> Result<bool> {
        let Some(record) = &self.initialization.record else { return Ok(false) };
        Ok(record.read_state(name)?.is_none() && self.find_entry(name)?.is_none())
    }

    fn create_alias(&self, name: &OutputName, first_name: &OutputName) -> Result<()> {
        self.create_marker(&self.get_alias_path(first_name, NEW_NAME_SUFFIX), name.as_path())?;
        self.create_marker(&self.get_alias_path(name, ""), first_name.as_path())
    }

    /// Records or pairs the name that `call` creates. Returns whether it has become an alias.
    pub(super) fn pair_created_name(
        &mut self,
        call: &PathCall,
        LocatedCall { target, .. }: &LocatedCall,
    ) -> Result<bool> {
        let name = target.location.get_name().filter(|_| is_creating_call(call));
        if let (Some(name), PathCall::Open { flags, .. }) = (name, call)
            && self.is_mpi_scratch_open(name, *flags as i32)?
        {
            return Ok(false);
        }
        match (self.initialization.view, name) {
            (View::Recording(rank), Some(name)) if self.find_lower(name)?.is_none() => {
                let mut recording = self.initialization.lock_recording();
                let created = &mut recording.chosen_names.entry(rank).or_default().created;
                if created.last() != Some(name) {
                    created.push(name.clone());
                }
                Ok(false)
            }
            (View::Repeating(rank), Some(name)) => {
                let is_new = self.is_new_name(name)?;
                let created = &mut self.get_pending_names(rank)?.created;
                let index = is_new.then(|| find_counterpart(name, created)).flatten();
                let first_name = index.map_or(name, |index| &created[index]).clone();
                created.retain(|other| *other != first_name);
                match index {
                    Some(_) => self.create_alias(name, &first_name).map(|()| true),
                    None => Ok(false),
                }
            }
            _ => Ok(false),
        }
    }

    /// Records or compares the arguments of `process_id`, which becomes a rank.
    pub fn note_rank_arguments(&mut self, process_id: u32) -> Result<()> {
        let arguments = read_argument_values(process_id);
        match self.initialization.view {
            _ if arguments.is_empty() => {}
            View::Current | View::Resuming => {}
            View::Recording(rank) => {
                let mut recording = self.initialization.lock_recording();
                recording.chosen_names.entry(rank).or_default().arguments = arguments;
            }
            View::Repeating(rank) => {
                let base = std::fs::read_link(format!("/proc/{process_id}/cwd"));
                let base = base.unwrap_or_default().into_os_string().into_vec();
                let first_arguments = std::mem::take(&mut self.get_pending_names(rank)?.arguments);
                let pairs = first_arguments.into_iter().zip(arguments);
                self.initialization.aliases.changed_arguments.extend(
                    pairs.filter(|(first, new)| first != new).map(|(first, new)| {
                        [first, new].map(|path| ProgramPath {
                            base: base.clone(),
                            path,
                            base_descriptor: None,
                        })
                    }),
                );
            }
        }
        Ok(())
    }

    /// Pairs the new names that ranks have only received as arguments. Call it before the reset's round.
    pub fn pair_changed_arguments(&mut self) -> Result<()> {
        for paths in std::mem::take(&mut self.initialization.aliases.changed_arguments) {
            let flags = libc::AT_SYMLINK_NOFOLLOW as u32;
            let [first_name, name] = paths.map(|path| {
                match self.locate_call(&PathCall::Inspect { path, flags }, true) {
                    Ok(located) => Ok(located.target.location.get_name().cloned()),
                    // The argument is no path.
                    Err(OutputError::Refused { .. }) => Ok(None),
                    Err(error) if is_path_error(&error) => Ok(None),
                    Err(error) => Err(error),
                }
            });
            if let Some((first_name, name)) = first_name?.zip(name?)
                && first_name != name
                && find_counterpart(&name, std::slice::from_ref(&first_name)).is_some()
                && self.is_new_name(&name)?
            {
                self.create_alias(&name, &first_name)?;
            }
        }
        Ok(())
    }
}

fn is_path_error(error: &OutputError) -> bool {
    use std::io::ErrorKind::{InvalidFilename, PermissionDenied};
    matches!(error.get_io_kind(), Some(InvalidFilename | PermissionDenied))
}
