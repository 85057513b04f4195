//! Gives the names of a group one content. The member that the program changes becomes the *holder*. The other staged
//! members, its *mirrors*, get its content before each seal and before any call on another name of the group.
//!
//! No call is redirected, and no unstaged file is a mirror. A group gets no holder if a mirror would be open or has
//! another writer; the checks of the parent module then end the job at a difference.
//!
//! ```text
//! copied-links/group-G.states/STATE      each state of a mirror that is known to have no write of its own
//! generation-N/copied-links/group-G      the name of the holder's marker in the group
//! ```

use std::fs::Metadata;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use respare_output_client::open_files::list_file_mappings;
use respare_output_client::protocol::{PathCall, ProgramPath};
use respare_publisher::change_time::ChangeTime;
use respare_publisher::directory::{
    find_metadata, list_directory, read_marker, remove_file_if_present,
};
use respare_publisher::error::{IoContext, OutputError, Result};
use respare_publisher::journal::EventKind;
use respare_publisher::name::OutputName;
use respare_publisher::order::NameEvent;
use respare_publisher::other_writers::has_holder;
use respare_publisher::revision::Revision;

use super::{DIRECTORY_NAME, Member, NamedFile, WRITTEN_EXTENSION, report_missed_write};
use crate::append_log::may_open_input;
use crate::hard_links::is_file_change;
use crate::held_orphans::is_open_for_writing;
use crate::location::Location;
use crate::name_locks::{hold_lock, hold_name_lock};
use crate::read_only_directories::replace_working_copy;
use crate::readers::{compare_files, tolerate_exit};
use crate::temporary::find_temporary_path;
use crate::workspace::{Access, Entry, Layer, Workspace, flush_writes};

const STATES_EXTENSION: &str = "states";
/// How long a seal waits for another worker's lock of a group or a mirror, which lasts for a copy.
const LOCK_TIMEOUT: Duration = Duration::from_secs(600);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(2);

pub(super) fn format_state(file: &Metadata) -> String {
    format!("{}{:o}", format_content_state(file), file.mode())
}

fn format_content_state(file: &Metadata) -> String {
    format!("{}-{}.{}-", file.len(), file.mtime(), file.mtime_nsec())
}

fn get_state_path(group: &Path, file: &Metadata) -> PathBuf {
    group.with_extension(STATES_EXTENSION).join(format_state(file))
}

fn has_known_state(group: &Path, file: &NamedFile) -> Result<bool> {
    Ok(read_marker(&get_state_path(group, &file.metadata))?.is_some())
}

/// Like [`has_known_state`], with any mode.
fn has_known_content(group: &Path, file: &NamedFile) -> Result<bool> {
    let (prefix, states) =
        (format_content_state(&file.metadata), group.with_extension(STATES_EXTENSION));
    let has_prefix = |path: &PathBuf| {
        path.file_name().is_some_and(|it| it.as_bytes().starts_with(prefix.as_bytes()))
    };
    Ok(list_directory(&states)?.iter().any(has_prefix))
}

/// Returns whether `group` has had a holder in any generation.
pub(super) fn has_had_holder(group: &Path) -> Result<bool> {
    Ok(find_metadata(&group.with_extension(STATES_EXTENSION))?.is_some())
}

pub(super) fn have_equal_content(left: &NamedFile, right: &NamedFile) -> Result<bool> {
    Ok(left.metadata.len() == right.metadata.len()
        && compare_files(&left.path, &right.path).context("read", &left.path)?)
}

/// Another worker can rename a member, or evict its working copy, after its lookup.
fn repeat_after_rename(error: OutputError) -> OutputError {
    if error.get_io_kind() == Some(ErrorKind::NotFound) { OutputError::Locked } else { error }
}

pub(super) fn repeat_while_locked(mut work: impl FnMut() -> Result<()>) -> Result<()> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match work() {
            Err(OutputError::Locked) if Instant::now() < deadline => {
                std::thread::sleep(LOCK_RETRY_DELAY)
            }
            result => return result,
        }
    }
}

/// A write through a mapping need not change the file's times.
fn is_mapped(path: &Path, process_ids: &[u32]) -> Result<bool> {
    for &process_id in process_ids {
        if tolerate_exit(list_file_mappings(process_id), process_id)?
            .iter()
            .any(|it| it.path == path)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

impl NamedFile {
    pub(super) fn to_entry(&self) -> Entry {
        let (path, metadata) = (self.path.clone(), self.metadata.clone());
        Entry { layer: self.layer.unwrap_or(Layer::Input), path, metadata }
    }

    fn is_linked_input(&self) -> bool {
        self.layer == Some(Layer::Input) && self.metadata.nlink() > 1
    }

    /// The kernel joins the unstaged names of one inode.
    pub(super) fn is_same_member(&self, other: &Self) -> bool {
        match (self.layer, other.layer) {
            (None, None) => self.id == other.id,
            _ => self.get_marker_name() == other.get_marker_name(),
        }
    }
}

impl Workspace {
    fn get_holder_marker_path(&self, group: &Path) -> PathBuf {
        self.root.join(DIRECTORY_NAME).join(group.file_name().unwrap_or_default())
    }

    /// Another process can have replaced the holder, whose working copy is then that of an unknown file.
    pub(super) fn find_group_holder(&self, group: &Path) -> Result<Option<NamedFile>> {
        let Some(name) = read_marker(&self.get_holder_marker_path(group))? else { return Ok(None) };
        let Some(file) = self.find_marked_member(&group.join(name))? else { return Ok(None) };
        let is_valid = match file.layer {
            None => true,
            _ if has_known_state(group, &file)? => true,
            Some(Layer::Staged) => self.find_lower(&file.name)?.is_none_or(|lower| {
                !Revision::from_metadata(&lower.metadata).matches(&file.metadata)
                    || self.is_lower_known(group, &lower)
            }),
            Some(_) => false,
        };
        Ok(is_valid.then_some(file))
    }

    fn is_lower_known(&self, group: &Path, lower: &Entry) -> bool {
        get_state_path(group, &lower.metadata).is_symlink()
    }

    pub(super) fn is_group_holder(&self, Member { file, group, .. }: &Member) -> Result<bool> {
        Ok(self.find_group_holder(group)?.is_some_and(|holder| holder.is_same_member(file)))
    }

    /// Returns whether the other names of the file at `location` get its writes.
    pub fn has_link_mirrors(&self, location: &Location) -> Result<bool> {
        let member = self.find_member(self.find_named_file(location)?)?;
        member.map_or(Ok(false), |member| self.is_group_holder(&member))
    }

    pub(super) fn set_group_holder(&self, group: &Path, file: &NamedFile) -> Result<()> {
        self.watch_group(group);
        self.swap_marker(&self.get_holder_marker_path(group), file.get_marker_name().as_ref())
    }

    pub(super) fn remove_group_holder(&self, group: &Path) -> Result<()> {
        remove_file_if_present(&self.get_holder_marker_path(group))
    }

    /// Makes this worker's next seal update the mirrors of `group`.
    fn watch_group(&self, group: &Path) {
        self.changed_link_groups.lock().expect("no holder panics").entry(group.into()).or_default();
    }

    pub(super) fn add_known_state(&self, group: &Path, file: &Metadata) -> Result<()> {
        self.create_marker(&get_state_path(group, file), "equal")
    }

    pub(super) fn is_member_open(&self, file: &NamedFile) -> Result<bool> {
        let entry = file.to_entry();
        // The readers of the job's own output get a working copy.
        let is_input = entry.layer != Layer::Staged && !self.is_own_output(&entry)?;
        Ok(self.is_entry_open(&entry)?
            || is_input && has_holder(&entry.path) == Some(true)
            || self.has_held_flag(&file.name)? && !self.is_known_closed(&entry))
    }

    /// Only a local file system reveals all holders.
    fn is_known_closed(&self, entry: &Entry) -> bool {
        has_holder(&entry.path) == Some(false)
    }

    /// Returns whether an image of the caller would save the unstaged `file`, and a rollback undo its changes.
    fn is_saved_by_image(&self, file: &NamedFile) -> Result<bool> {
        let path = file.path.as_os_str().as_bytes().into();
        let path = ProgramPath { base: Vec::new(), base_descriptor: None, path };
        let located = self.locate_call(&PathCall::RemoveFile { path }, true)?;
        Ok(self.initialization.is_caller_imaged
            && find_temporary_path(&located.target.location) == Some(&file.path))
    }

    /// Makes `name`, an unchanged hard link of an input, a mirror of the changed link `holder`.
    pub fn add_input_mirror(&self, holder: &OutputName, name: &OutputName) -> Result<()> {
        let files = self.find_staged_file(holder)?.zip(self.find_staged_file(name)?);
        let (holder, mirror) = files.ok_or(OutputError::Locked)?;
        let group = match self.read_revision(&holder.get_revision_name())? {
            Some((group, _)) => group,
            None => self.get_copied_links_path().join(format!("group-input-{}", holder.id)),
        };
        self.add_known_state(&group, &mirror.metadata)?;
        self.add_member(&group, &holder)?;
        self.add_member(&group, &mirror)?;
        self.set_group_holder(&group, &holder)
    }

    /// Returns `member` if it can become the holder.
    fn select_holder(&self, member: &Member) -> Result<Option<NamedFile>> {
        let group = &member.group;
        self.restore_unstaged_members(group)?;
        let files = self.list_members(group)?.into_iter().map(|it| it.file);
        let (mut unstaged, mut staged): (Vec<_>, Vec<_>) = files.partition(|it| it.layer.is_none());
        // A rollback has preceded the first update of the mirrors of `add_input_mirror`.
        let mut has_only_input_mirrors = unstaged.is_empty() && staged.len() > 1;
        for file in staged.iter().filter(|it| !it.is_same_member(&member.file)) {
            has_only_input_mirrors &= file.is_linked_input() && has_known_state(group, file)?;
        }
        if has_only_input_mirrors {
            return Ok(staged.into_iter().find(|it| it.is_same_member(&member.file)));
        }
        let mut open_indices = Vec::new();
        for (index, file) in staged.iter().enumerate() {
            let entry = file.to_entry();
            // A mirror is replaced, which changes its owner and splits it from the links that the job has not made.
            if file.metadata.uid() != rustix::process::geteuid().as_raw()
                || format_state(&file.metadata) != format_state(&staged[0].metadata)
                || self.find_linked_file(&file.name, &entry)?.is_some()
                || file.is_linked_input()
                || unstaged.iter().any(|other| other.to_entry().is_same_file(&entry))
            {
                return Ok(None);
            }
            open_indices.extend(self.is_member_open(file)?.then_some(index));
        }
        let own_index = staged.iter().position(|it| it.is_same_member(&member.file));
        let holder = match (unstaged.pop(), &open_indices[..], own_index) {
            (Some(file), [], None)
                if file.is_same_member(&member.file)
                    && unstaged.iter().all(|other| other.is_same_member(&file))
                    && self.is_saved_by_image(&file)? =>
            {
                file
            }
            (None, _, Some(index)) if open_indices.iter().all(|&it| it == index) => {
                staged.swap_remove(index)
            }
            _ => return Ok(None),
        };
        let Some(mirror) = staged.first() else { return Ok(None) };
        // A rank continues after its image, so the mirror of an unstaged holder can be ahead after a restore.
        let is_holder_trusted = holder.layer.is_none() && has_known_state(group, mirror)?;
        let writers = self.list_members(&group.with_extension(WRITTEN_EXTENSION))?;
        let writers = writers.iter().map(|it| &it.file).filter(|it| !it.is_same_member(&holder));
        for file in writers.chain((!is_holder_trusted).then_some(&holder)) {
            if !file.is_same_member(mirror) && !have_equal_content(file, mirror)? {
                return Ok(None);
            }
        }
        self.add_known_state(group, &mirror.metadata).map(|()| Some(holder))
    }

    /// Makes `member`, which is about to change, the holder of its group if possible.
    pub(super) fn elect_holder(&self, member: &Member) -> Result<()> {
        let group = &member.group;
        hold_lock(self, &self.get_holder_marker_path(group).with_extension("lock"), |_| {
            let holder = match self.find_group_holder(group)? {
                None => self.select_holder(member).map_err(repeat_after_rename)?,
                Some(holder) if holder.is_same_member(&member.file) => Some(holder)
                    .filter(|it| it.layer.is_some() || self.initialization.is_caller_imaged),
                Some(_) => return Err(OutputError::Locked),
            };
            match holder {
                Some(holder) => self.set_group_holder(group, &holder),
                None => self.remove_group_holder(group),
            }
        })
    }

    /// Runs before `call` uses the file of `member`. Fails with [`OutputError::Locked`] after an update of the
    /// mirrors, so that the call is located again.
    pub(super) fn prepare_member(&mut self, call: &PathCall, member: &Member) -> Result<()> {
        let holder = self.find_group_holder(&member.group)?;
        if let Some(holder) = holder.as_ref().filter(|it| !it.is_same_member(&member.file)) {
            if matches!(call, PathCall::Inspect { .. })
                && format_state(&holder.metadata) == format_state(&member.file.metadata)
            {
                return Ok(());
            }
            // A descriptor of the mirror would miss the holder's next write.
            self.update_mirrors(&member.group)?;
            self.remove_group_holder(&member.group)?;
            return Err(OutputError::Locked);
        }
        // Fortran opens even its inputs for writing, and each election can compare all members.
        match is_file_change(call) == Some(true) && (holder.is_some() || !may_open_input(call)) {
            true => self.elect_holder(member),
            false => Ok(()),
        }
    }

    /// Gives the staged `mirror` the state of `holder`. Fails if it misses a write because it is open, or has one of its own.
    fn update_mirror(
        &mut self,
        group: &Path,
        holder: &NamedFile,
        mirror: &NamedFile,
    ) -> Result<()> {
        let name = &mirror.name;
        self.refresh_entry(name, self.find_current_entry(name)?.as_ref(), true)?;
        let mirror = self.find_marked_member(&group.join(mirror.get_marker_name()))?;
        let Some(mirror) = mirror else { return Ok(()) };
        let has_own_state = !has_known_state(group, &mirror)?;
        if has_own_state && has_known_content(group, holder)?
            || format_state(&holder.metadata) == format_state(&mirror.metadata)
                && have_equal_content(holder, &mirror)?
        {
            return Ok(());
        } else if has_own_state || self.is_member_open(&mirror)? {
            return match have_equal_content(holder, &mirror)? {
                true => Ok(()),
                false => Err(report_missed_write(&holder.name, name)),
            };
        }
        self.replace_mirror(group, holder, &mirror).map(drop)
    }

    /// Replaces the staged `mirror` with a copy of `holder`, whose metadata it returns.
    pub(super) fn replace_mirror(
        &mut self,
        group: &Path,
        holder: &NamedFile,
        mirror: &NamedFile,
    ) -> Result<Metadata> {
        let name = &mirror.name;
        let path = self.get_staged_path(name);
        self.stage_directory(&name.get_parent().unwrap_or_default())?;
        self.save_parent_times(name)?;
        let copy = self.create_temporary_copy(&path, &holder.to_entry(), true)?;
        let metadata = copy.metadata().context("inspect", &copy)?;
        self.add_known_state(group, &metadata)?;
        self.write_revision(group, &NamedFile { metadata: metadata.clone(), ..mirror.clone() })?;
        self.record_change(name, Access::Write, NameEvent::Replace)?;
        self.save_superseded_entry(name)?;
        self.add_event(name, EventKind::Create { is_open: false, is_absent: false })?;
        replace_working_copy(&copy, &path)?;
        self.record_unsealed_copy(name).map(|()| metadata)
    }

    /// Gives all mirrors of `group` the current state of its holder, if it has one.
    pub(super) fn update_mirrors(&mut self, group: &Path) -> Result<()> {
        let marker = self.get_holder_marker_path(group);
        if read_marker(&marker)?.is_none() {
            return Ok(());
        }
        let result = hold_lock(self, &marker.with_extension("lock"), |this| {
            if let Some(holder) = this.find_group_holder(group)? {
                flush_writes(&holder.path)?;
            }
            let Some(holder) = this.find_group_holder(group)? else { return Ok(()) };
            for Member { file, .. } in this.list_members(group)? {
                if file.layer.is_some() && !file.is_same_member(&holder) {
                    hold_name_lock(&mut **this, &file.name, |this| {
                        this.update_mirror(group, &holder, &file)
                    })?;
                }
            }
            this.add_known_state(group, &holder.metadata)
        });
        result.map_err(repeat_after_rename)
    }

    /// Runs before this worker lists its names for a seal. `process_ids` are those of the local ranks.
    pub fn update_changed_mirrors(&mut self, process_ids: &[u32]) -> Result<()> {
        if self.initialization.is_repeating {
            return Ok(());
        }
        self.histories.current_stamp = None;
        self.update_written_sources()?;
        let groups = self.changed_link_groups.get_mut().expect("no holder panics").clone();
        for (group, previous_time) in groups {
            let Some(holder) = self.find_group_holder(&group)? else {
                // Otherwise another worker may be renaming the holder.
                if self.list_members(&group)?.len() < 2 {
                    self.changed_link_groups.get_mut().expect("no holder panics").remove(&group);
                }
                continue;
            };
            let mut time = ChangeTime::from_metadata(&holder.metadata);
            let is_open = is_open_for_writing(&holder.path, process_ids)?;
            let is_unchanged = previous_time.is_some_and(|it| time.follow(&it));
            if !is_unchanged || !is_open || is_mapped(&holder.path, process_ids)? {
                repeat_while_locked(|| self.update_mirrors(&group))?;
            }
            let groups = self.changed_link_groups.get_mut().expect("no holder panics");
            match is_open {
                true => groups.insert(group, Some(time)),
                false => groups.remove(&group),
            };
        }
        Ok(())
    }
}
