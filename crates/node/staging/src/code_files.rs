//! Lets a repeated initialization run the executables, libraries and scripts of the first one, even
//! if the user has since rebuilt, edited, renamed or removed them.
//!
//! The preloaded library reports these files. At its first seal a worker stores their list in
//! `code/generation-G/` of the staging directory. It holds the user's files from their report on, and once an
//! epoch is saved every agent of the job holds all of them open. A process that cannot get a held file must not resume saved regions.

mod copies;
mod held;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;
use std::time::{Duration, SystemTime};

use respare_coding::compute_checksum;
use respare_output_client::maps::iterate_entries;
use respare_output_client::open_files::GENERATION_PREFIX;
use respare_output_client::protocol::{CODE_FILE_FLAG, LIBRARY_FLAG, PathCall, ProgramPath, Reply};
use respare_publisher::directory::{
    OutputDirectory, generate_unique_name, is_present, replace_shared_path, sync_path,
};
use respare_publisher::error::{IoContext, OutputError, Result};
use respare_types::Generation;
use respare_types::ranks::{GenerationPlan, SnapshotKind};

use self::held::{CodeFile, HeldFile, LISTS_DIRECTORY, keep_reported_files, wait_for_held_files};
pub use self::held::{
    FileVersion, find_code_file_outage, find_first_versions, hold_code_files, is_version_held,
    open_version,
};
use crate::client::Client;
use crate::initialization::is_input_report;
use crate::location::{LocatedCall, Location, Policy, ResolvedPath};
use crate::path_calls::is_write_open;
use crate::workspace::Workspace;

/// Returns whether `call` reports a file that its process runs, or an input.
pub fn is_code_report(call: &PathCall) -> bool {
    matches!(call, PathCall::Inspect { flags, .. } if flags & CODE_FILE_FLAG != 0)
}

/// The state of one generation on one worker.
#[derive(Default)]
pub enum CodeFiles {
    #[default]
    Inactive,
    Recording {
        generation: Generation,
        started_at: SystemTime,
        /// By absolute path. `None` for a path that is not listed.
        files: BTreeMap<PathBuf, Option<HeldFile>>,
    },
    Resuming {
        files: Arc<[HeldFile]>,
        /// The held files whose paths lead to another version, or to none.
        replaced_indexes: Vec<usize>,
        /// An image replaces the new process, and checks its own files.
        has_regions: bool,
    },
}

impl CodeFiles {
    pub fn start_generation(directory: &OutputDirectory, plan: &GenerationPlan) -> Result<Self> {
        let Some(resume) = plan.resume else {
            let (generation, started_at) = (plan.generation, SystemTime::now());
            return Ok(Self::Recording { generation, started_at, files: BTreeMap::new() });
        };
        let files = wait_for_held_files(directory)?;
        // A path can lead to another file on each host.
        let is_unique = |own: &CodeFile| {
            let mut others = files.iter().map(|file| &file.description);
            others.all(|other| {
                other.absolute_path != own.absolute_path || other.version == own.version
            })
        };
        let is_replaced =
            |&index: &usize| files[index].is_replaced() && is_unique(&files[index].description);
        let replaced_indexes = (0..files.len()).filter(is_replaced).collect();
        let has_regions = resume.snapshot == SnapshotKind::Regions;
        Ok(Self::Resuming { files, replaced_indexes, has_regions })
    }

    fn list_replaced_files(&self) -> Vec<&HeldFile> {
        let Self::Resuming { files, replaced_indexes, .. } = self else { return Vec::new() };
        replaced_indexes.iter().map(|&index| &files[index]).collect()
    }

    /// Omits the unstaged files that `call` changes, since they are now the job's work.
    pub fn forget_changed_files(&mut self, call: &PathCall, located: &LocatedCall) {
        let Self::Recording { files, .. } = self else { return };
        let is_change = match call {
            PathCall::Open { flags, .. } => is_write_open(*flags as i32),
            _ => matches!(call, PathCall::Rename { .. } | PathCall::RemoveFile { .. }),
        };
        for resolved in located.source.iter().chain([&located.target]).filter(|_| is_change) {
            let Location::Unstaged(path, _) = &resolved.location else { continue };
            for file in files.values_mut() {
                file.take_if(|file| Path::new(&file.description.canonical_path).starts_with(path));
            }
        }
    }

    pub fn iterate_recorded(&self) -> impl Iterator<Item = (&OsStr, FileVersion)> {
        let files = if let Self::Recording { files, .. } = self { Some(files) } else { None };
        let files = files.into_iter().flat_map(BTreeMap::values).flatten();
        files.map(|HeldFile { description, .. }| (&*description.absolute_path, description.version))
    }

    /// Stores the recorded files, if this is the first seal. Workers with equal lists share one file.
    pub fn save_list(&mut self, directory: &OutputDirectory) -> Result<()> {
        let Self::Recording { generation, files, .. } = self else { return Ok(()) };
        let files = Vec::from_iter(std::mem::take(files).into_values().flatten());
        let list = Vec::from_iter(files.iter().map(|file| &file.description));
        let bytes = postcard::to_stdvec(&list).expect("paths and numbers can be encoded");
        let root = directory.staging.join(LISTS_DIRECTORY);
        let parent = root.join(format!("{GENERATION_PREFIX}{generation}"));
        let path = parent.join(format!("{:016x}", compute_checksum(&bytes)));
        *self = Self::Inactive;
        keep_reported_files(directory, files);
        if is_present(&path) {
            return Ok(());
        }
        directory.create_staging_directory(&parent)?;
        let temporary_path = root.join(generate_unique_name("list"));
        fs::write(&temporary_path, bytes).context("write", &temporary_path)?;
        sync_path(&temporary_path)?;
        replace_shared_path(&temporary_path, &path)
    }

    pub fn has_replaced_file(&self) -> bool {
        !self.list_replaced_files().is_empty()
    }

    pub fn has_replaced_library(&self) -> bool {
        self.list_replaced_files().iter().any(|file| file.description.is_library)
    }

    /// Returns whether the loader gets a held library for `name` in any working directory. That needs all
    /// listed uses of the name to lead to one replaced file.
    fn is_relative_name_replaced(&self, name: &OsStr) -> bool {
        let Self::Resuming { files, replaced_indexes, .. } = self else { return false };
        let uses = files.iter().map(|file| &file.description).enumerate();
        let uses = uses.filter(|(_, file)| file.is_library && file.name == name);
        let targets = BTreeSet::from_iter(
            uses.map(|(index, file)| (replaced_indexes.contains(&index), &file.canonical_path)),
        );
        Path::new(name).is_relative() && matches!(Vec::from_iter(targets)[..], [(true, _)])
    }

    /// Returns the value of `REPLACED_CODE_VARIABLE`.
    pub fn encode_replacements(&self) -> OsString {
        let mut list = OsString::new();
        for file in self.list_replaced_files() {
            let CodeFile { name, absolute_path, .. } = &file.description;
            let names = std::iter::once(absolute_path)
                .chain(self.is_relative_name_replaced(name).then_some(name));
            for name in names.filter(|name| !name.as_bytes().contains(&b'\n')) {
                list.push(name);
                list.push(format!("\n{}\n", file.get_descriptor_path().unwrap_or_default()));
            }
        }
        list
    }

    /// Answers a `call` for which [`is_code_report`] holds.
    pub fn serve_report(
        &mut self,
        workspace: &mut Workspace,
        call: &PathCall,
        process_id: u32,
        client: &Client,
        may_use_files: bool,
    ) -> Result<Reply> {
        if !is_input_report(call) {
            self.handle_report(workspace, call, process_id, client)?;
            return Ok(Reply::Unchanged);
        }
        // An image replaces this process, and reopens the current files.
        if client.rank_process_id == Some(process_id)
            && client.unstaged_files.temporary_paths.may_use_images
        {
            return Ok(Reply::Done);
        }
        match self.find_replacement(workspace, call, may_use_files)? {
            Some(_) => Ok(Reply::Unchanged),
            None => workspace.serve_input_report(call, process_id, may_use_files),
        }
    }

    /// Records or checks the code file of `call`.
    fn handle_report(
        &mut self,
        workspace: &Workspace,
        call: &PathCall,
        process_id: u32,
        client: &Client,
    ) -> Result<()> {
        let program_path = call.get_path().0;
        let absolute_path = get_absolute_path(workspace, program_path);
        let is_library =
            matches!(call, PathCall::Inspect { flags, .. } if flags & LIBRARY_FLAG != 0);
        // A rank that knows that it resumes sees the scripts that the job itself has changed.
        let is_checked = client.is_reinitializing()
            && (is_library || !client.page.has_queried_resume.load(Acquire));
        let name = OsStr::from_bytes(&program_path.path);
        if is_library
            && self.is_relative_name_replaced(name)
            && self
                .list_replaced_files()
                .iter()
                .all(|file| absolute_path != file.description.absolute_path)
        {
            return Err(OutputError::Unprotected(format!(
                "cannot load {} as {name:?}, because that name stands for a library that was replaced while the job ran",
                absolute_path.display()
            )));
        }
        match self {
            Self::Recording { started_at, files, .. } if !files.contains_key(&absolute_path) => {
                let target = locate_original(workspace, call)?;
                let description = target.and_then(|(path, is_writable_unstaged)| {
                    let (file, version) = open_version(&path)?;
                    let metadata = file.metadata().ok()?;
                    // A repeated initialization writes its own files again.
                    let is_own = is_writable_unstaged && is_changed_since(&metadata, *started_at);
                    (!is_own).then(|| CodeFile {
                        is_library,
                        name: OsStr::from_bytes(&program_path.path).into(),
                        absolute_path: absolute_path.clone().into(),
                        canonical_path: path.into(),
                        version,
                    })
                });
                let open_count = files.values().flatten().filter(|it| it.file.is_some()).count();
                files.insert(
                    absolute_path,
                    description.map(|it| HeldFile::hold_reported(it, open_count)),
                );
            }
            Self::Resuming { files, replaced_indexes, has_regions: true } if is_checked => {
                let has_path = |file: &&HeldFile| absolute_path == file.description.absolute_path;
                let mut candidates = files.iter().filter(has_path).peekable();
                let is_first_version = if let Some(replaced) =
                    replaced_indexes.iter().map(|&index| &files[index]).find(has_path)
                {
                    !is_library || replaced.file.iter().any(|file| is_mapped(file, process_id))
                } else if candidates.peek().is_some()
                    && let Some((path, _)) = locate_original(workspace, call)?
                {
                    let version = open_version(&path).map(|(_, version)| version);
                    candidates.any(|file| Some(file.description.version) == version)
                } else {
                    true
                };
                if !is_first_version {
                    return Err(OutputError::Unprotected(format!(
                        "{} differs from the file with which the job started, and this node cannot \
                         run that version, so other code would continue the saved regions",
                        absolute_path.display()
                    )));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the path of the held file that `call`, of a repeated initialization, must read.
    pub fn find_replacement(
        &mut self,
        workspace: &Workspace,
        call: &PathCall,
        may_use_files: bool,
    ) -> Result<Option<String>> {
        let Self::Resuming { files, replaced_indexes, .. } = self else { return Ok(None) };
        if replaced_indexes.is_empty() {
            return Ok(None);
        }
        let (program_path, follows_link) = call.get_path();
        let path = get_absolute_path(workspace, program_path);
        let Some(position) = replaced_indexes.iter().position(|&index| {
            let CodeFile { absolute_path, canonical_path, .. } = &files[index].description;
            path == *absolute_path || path == *canonical_path
        }) else {
            return Ok(None);
        };
        match call {
            PathCall::Open { flags, .. } if is_write_open(*flags as i32) => {
                replaced_indexes.remove(position);
                return Ok(None);
            }
            PathCall::Open { .. } | PathCall::Inspect { .. } if follows_link => {}
            _ => return Ok(None),
        }
        // The job's own changes, and the copies for a repeated initialization, take precedence.
        if let Some(ResolvedPath { location, entry, .. }) =
            locate_target(workspace, call, may_use_files)?
            && let Some(name) = location.get_name()
            && (entry.is_some_and(|entry| workspace.is_staging_path(&entry.path))
                || workspace.read_whiteout(name)?.is_some())
        {
            return Ok(None);
        }
        Ok(files[replaced_indexes[position]].get_descriptor_path())
    }
}

pub fn is_changed_since(metadata: &Metadata, time: SystemTime) -> bool {
    let change_time = Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
    time.duration_since(SystemTime::UNIX_EPOCH).is_ok_and(|time| change_time >= time)
}

fn is_mapped(file: &File, process_id: u32) -> bool {
    // A process that has exited resumes nothing.
    let maps = fs::read(format!("/proc/{process_id}/maps")).unwrap_or_default();
    let inode = file.metadata().ok().map(|metadata| metadata.ino());
    maps.is_empty() || iterate_entries(&maps).any(|entry| Some(entry.inode) == inode)
}

/// Returns `path` below the directory that the program knows. It follows no link.
pub fn get_absolute_path(
    workspace: &Workspace,
    ProgramPath { base, path, .. }: &ProgramPath,
) -> PathBuf {
    let [base, path] = [base, path].map(|bytes| Path::new(OsStr::from_bytes(bytes)));
    match workspace.is_staging_path(base).then(|| workspace.find_kernel_path_name(base)).flatten() {
        Some(name) => workspace.get_launch_directory().join(name.as_path()).join(path),
        None => base.join(path),
    }
}

/// Returns `None` if the program's own call would fail.
pub fn locate_target(
    workspace: &Workspace,
    call: &PathCall,
    may_use_files: bool,
) -> Result<Option<ResolvedPath>> {
    match workspace.locate_call(call, may_use_files) {
        Err(OutputError::Refused { .. } | OutputError::Io { .. }) => Ok(None),
        result => result.map(|located| Some(located.target)),
    }
}

/// Returns the canonical path of the user's file that `call` reports, and whether the job can write
/// there without staging. It waits for no round, since a rank also reports inside its cut.
fn locate_original(workspace: &Workspace, call: &PathCall) -> Result<Option<(PathBuf, bool)>> {
    Ok(match locate_target(workspace, call, true)? {
        Some(ResolvedPath { entry: Some(entry), .. })
            if !workspace.is_staging_path(&entry.path) =>
        {
            Some((entry.path, false))
        }
        Some(ResolvedPath { location: Location::Unstaged(path, policy), .. })
            if !workspace.is_staging_path(&path) =>
        {
            Some((path, policy != Policy::ReadOnly))
        }
        _ => None,
    })
}
