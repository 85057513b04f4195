//! Serves the file system calls on staged names that the preloaded library forwards.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use respare_output_client::protocol::{MODE_CHANGE_FLAG, OWNER_CHANGE_FLAG, PathCall, Reply};
use respare_publisher::attributes::copy_file;
use respare_publisher::directory::{
    find_metadata, generate_unique_name, list_directory, read_marker, remove_file_if_present,
    rename_path,
};
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result, refuse};
use respare_publisher::journal::EventKind;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::order::NameEvent;
use respare_publisher::remote::find_mount;
use rustix::fs::Access as Permission;

use crate::journal::get_file_status;
use crate::location::{LocatedCall, Location};
use crate::name_locks::{hold_name_lock, hold_original};
use crate::other_jobs::is_exclusive_creation;
use crate::path_status::{self, is_writable};
use crate::readers::check_unmapped;
use crate::unstaged::refuse_static_program;
use crate::workspace::{Access, Entry, Layer, Workspace, forget_cached_content};

/// Returns whether `open` with `flags` can change an existing file.
pub fn is_write_open(flags: i32) -> bool {
    flags & libc::O_ACCMODE != libc::O_RDONLY || flags & libc::O_TRUNC != 0
}

pub fn is_change(call: &PathCall) -> bool {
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

/// Returns whether `open` with `flags` discards the content of an existing file.
fn is_truncating(flags: i32) -> bool {
    flags & (libc::O_TRUNC | libc::O_EXCL) == libc::O_TRUNC
}

pub fn reply_with_path(path: PathBuf) -> Reply {
    Reply::Path(path.into_os_string().into_vec())
}

impl Workspace {
    /// Lets `call` see the edits of other processes. Returns whether it must be located again.
    pub fn refresh_entries(&mut self, call: &PathCall, located: &LocatedCall) -> Result<bool> {
        let is_read = matches!(call, PathCall::Open { flags, .. } if !is_truncating(*flags as i32));
        let paths = located.source.iter().map(|source| (source, true));
        let mut is_refreshed = false;
        for (path, is_read) in paths.chain([(&located.target, is_read)]) {
            if let Location::Staged { name, .. } = &path.location {
                self.refresh_directories(call, name, path.entry.as_ref())?;
                is_refreshed |= self.refresh_entry(name, path.entry.as_ref(), is_read)?;
            }
        }
        Ok(self.refresh_source_links(call, located)? || is_refreshed)
    }

    /// If `is_repeatable`, exclusive creation succeeds on a name that an earlier generation
    /// published, as it did in the first initialization. `process_id` makes the call.
    pub fn serve_path_call(
        &mut self,
        call: &PathCall,
        LocatedCall { source, target }: LocatedCall,
        is_repeatable: bool,
        process_id: u32,
    ) -> Result<Reply> {
        let (location, mut entry) = (target.location, target.entry);
        if let Some(source) = source {
            let flags = if let PathCall::Rename { flags, .. } = call { Some(*flags) } else { None };
            let work = |this: &mut &mut Self| this.move_or_link(&source.location, &location, flags);
            let reply = match source.location.get_name() {
                Some(name) => hold_name_lock(&mut *self, name, work)?,
                None => work(&mut &mut *self)?,
            };
            location.get_name().map_or(Ok(()), |name| self.record_unsealed_copy(name))?;
            if let Some(name) = location.get_name().filter(|_| is_exclusive_creation(call)) {
                self.record_exclusive_creation(name)?;
            }
            if flags.is_none() {
                self.record_copied_link(&source.location, &location)?;
            }
            return self.adopt_inode(call, &source.location, &location).map(|()| reply);
        }
        let Location::Staged { ref name, is_in_output_directory } = location else {
            return Ok(Reply::Unchanged);
        };
        match call {
            PathCall::Open { flags, .. } if is_write_open(*flags as i32) => {
                self.check_name_conflict(&location)?;
            }
            PathCall::Open { flags, .. }
                if is_in_output_directory
                    && entry.as_ref().is_some_and(|entry| entry.metadata.is_dir()) =>
            {
                return self.update_view(name, true, *flags as i32).map(reply_with_path);
            }
            _ => {}
        }
        if let Some(linked) = &entry
            && self.prepare_linked_call(call, name, linked)?
        {
            entry = self.find_entry(name)?;
        }
        if entry.as_ref().is_some_and(|it| it.layer == Layer::Staged && it.metadata.is_dir()) {
            self.refresh_directory_time(name)?;
            self.refresh_directory_mode(name)?;
        }
        let is_discarded =
            matches!(call, PathCall::Open { flags, .. } if is_truncating(*flags as i32));
        // Even an inspection must show the link count that an open file then has. For a large one,
        // `identify_reply` corrects that.
        let keeps_link = |entry: &Entry| match call {
            PathCall::Inspect { .. } => self.is_large(entry.metadata.len()),
            _ => matches!(call, PathCall::RemoveFile { .. }),
        };
        if let Some(sealed) = entry.as_ref().filter(|entry| !keeps_link(entry))
            && self.detach_sealed_copy(
                name,
                sealed,
                !is_discarded || sealed.metadata.permissions().readonly(),
            )?
        {
            entry = self.find_entry(name)?;
        }
        let is_repeatable = is_repeatable
            && !name.is_root()
            && entry.as_ref().is_some_and(|entry| entry.layer == Layer::Published);
        match (call, entry) {
            (PathCall::Resolve { .. }, Some(_)) => {
                let root = self.get_root(is_in_output_directory);
                Ok(reply_with_path(root.join(name.as_path()).components().collect()))
            }
            (PathCall::RunStatic { .. }, _) => Err(refuse_static_program(name.as_path())),
            (_, Some(entry))
                if entry.is_special_file()
                    && !(matches!(call, PathCall::RemoveFile { .. })
                        && self.is_removal_staged(name, &entry)) =>
            {
                Ok(reply_with_path(entry.path))
            }
            (PathCall::Open { flags, .. }, entry) => {
                self.open_entry(name, entry, *flags as i32, is_repeatable, process_id)
            }
            (PathCall::MakeSymbolicLink { .. }, entry) => {
                if let Some(entry) = entry {
                    if !is_repeatable || !entry.metadata.is_symlink() {
                        return Err(refuse(libc::EEXIST));
                    }
                    self.remove_entry(name, false)?;
                }
                self.create_exclusive_entry(name, false).map(reply_with_path)
            }
            (PathCall::MakeDirectory { .. }, Some(entry))
                if !is_repeatable || !entry.metadata.is_dir() =>
            {
                Err(refuse(libc::EEXIST))
            }
            (PathCall::MakeDirectory { .. }, _) => {
                self.create_exclusive_entry(name, true).map(reply_with_path)
            }
            (_, None) => Err(refuse(libc::ENOENT)),
            (PathCall::ChangeExtendedAttribute { .. }, Some(_)) => Err(refuse(libc::ENOTSUP)),
            (PathCall::ChangeAttributes { flags, .. }, Some(entry)) => {
                if flags & OWNER_CHANGE_FLAG != 0 {
                    self.check_owner(name)?;
                }
                hold_original(self, name, &entry, |this| {
                    this.prepare_attribute_change(name, &entry, *flags, process_id)
                })
            }
            (PathCall::RemoveFile { .. } | PathCall::RemoveDirectory { .. }, Some(_)) => {
                let is_directory = matches!(call, PathCall::RemoveDirectory { .. });
                hold_name_lock(self, name, |this| this.remove_entry(name, is_directory))?;
                Ok(Reply::Done)
            }
            (PathCall::ChangeDirectory { .. }, Some(entry)) if entry.metadata.is_dir() => {
                let path = self.choose_current_directory(name)?;
                self.record_held_directory(&path, name).map(|()| reply_with_path(path))
            }
            (_, Some(_)) if name.is_root() && !name.is_outside() => {
                let reply = self.inspect_launch_attributes(is_in_output_directory)?;
                Ok(reply.unwrap_or_else(|| {
                    reply_with_path(self.get_root(is_in_output_directory).into())
                }))
            }
            (_, Some(entry))
                if entry.metadata.is_dir()
                    && entry.layer != Layer::Staged
                    && self.read_directory_attributes(name)?.is_some() =>
            {
                self.stage_directory(name).map(reply_with_path)
            }
            // The working copy of an outside directory may be only a step on the way to a deeper one.
            (_, Some(entry))
                if name.is_outside()
                    && entry.metadata.is_dir()
                    && !self.accesses.contains_key(name)
                    && self.read_directory_attributes(name)?.is_none() =>
            {
                let lower = self.find_lower(name)?.filter(|lower| lower.metadata.is_dir());
                Ok(reply_with_path(lower.unwrap_or(entry).path))
            }
            (_, Some(entry)) => Ok(reply_with_path(entry.path)),
        }
    }

    fn prepare_attribute_change(
        &mut self,
        name: &OutputName,
        entry: &Entry,
        flags: u32,
        process_id: u32,
    ) -> Result<Reply> {
        if !name.is_root() || self.prepare_launch_attributes(name)? {
            self.record_change(name, Access::Logged, NameEvent::Update)?;
        }
        if entry.metadata.is_file() {
            self.add_event(name, EventKind::Update(get_file_status(&entry.metadata)))?;
        }
        if !entry.metadata.is_dir() {
            return self.reply_with_copy(name, entry, true, process_id);
        }
        let path = self.stage_directory(name)?;
        let protected_mode = self.read_protected_mode(name)?;
        let is_mode_change = flags & MODE_CHANGE_FLAG != 0;
        self.mark_unsealed_mode(name, protected_mode.filter(|_| is_mode_change))?;
        self.remove_directory_times(name)?;
        if is_mode_change || protected_mode.is_none() {
            self.restore_directory_mode(name)?;
        }
        Ok(reply_with_path(path))
    }

    fn get_root(&self, is_output_directory: bool) -> &Path {
        if is_output_directory { &self.directory.root } else { self.get_launch_directory() }
    }

    /// Fails if a change through the output directory would also change an input.
    fn check_name_conflict(&self, location: &Location) -> Result<()> {
        let Location::Staged { name, is_in_output_directory: true } = location else {
            return Ok(());
        };
        match self.find_input(name)?.filter(|input| !input.metadata.is_dir()) {
            None => Ok(()),
            Some(input) => Err(OutputError::Unprotected(format!(
                "the program writes {}, which would be staged as the same file as the input {}; \
                 rename one of them",
                self.directory.get_published_path(name).display(),
                input.path.display()
            ))),
        }
    }

    fn open_entry(
        &mut self,
        name: &OutputName,
        entry: Option<Entry>,
        flags: i32,
        is_repeatable: bool,
        process_id: u32,
    ) -> Result<Reply> {
        let has_flags = |expected| flags & expected == expected;
        let is_writing = is_write_open(flags);
        if let Some(entry) = entry.as_ref().filter(|_| flags & libc::O_ACCMODE != libc::O_WRONLY) {
            self.record_read(name, entry);
        }
        let path = match self.hide_foreign_lock_probe(name, entry, flags)? {
            None if has_flags(libc::O_CREAT | libc::O_APPEND) && !has_flags(libc::O_TRUNC) => {
                self.create_file(name, NameEvent::Append, flags)?
            }
            None if has_flags(libc::O_CREAT) => {
                self.mark_mpi_scratch_file(name, flags)?;
                if is_truncating(flags) {
                    self.record_discard(name, NameEvent::Rewrite)?;
                }
                self.create_file(name, NameEvent::Rewrite, flags)?
            }
            None => return Err(refuse(libc::ENOENT)),
            Some(entry) if has_flags(libc::O_CREAT | libc::O_EXCL) => {
                if !is_repeatable || entry.metadata.is_dir() {
                    return Err(refuse(libc::EEXIST));
                }
                self.remove_entry(name, false)?;
                self.create_entry(name, false, NameEvent::Rewrite)?
            }
            // The call has `O_NOFOLLOW`, so it fails or opens the link itself.
            Some(entry) if entry.metadata.is_symlink() => entry.path,
            Some(entry) if entry.metadata.is_dir() && is_writing => self.stage_directory(name)?,
            Some(entry) if entry.metadata.is_dir() => self.update_view(name, false, flags)?,
            Some(entry) if !is_writing && entry.layer == Layer::Staged => {
                forget_cached_content(&entry.path).map(|()| entry.path)?
            }
            // A reader follows later writes to the job's own file, whenever that was published.
            Some(entry) if !(is_writing || self.needs_reader_copy(&entry)?) => entry.path,
            Some(entry) if !is_writing => {
                self.record_access(name, Access::Logged)?;
                match self.reply_with_copy(name, &entry, true, process_id) {
                    // The program has made the directory read-only.
                    Err(error) if error.get_io_kind() == Some(ErrorKind::PermissionDenied) => {
                        entry.path
                    }
                    result => return result,
                }
            }
            // Fortran opens even its inputs for writing, and tries again read-only after these errors.
            Some(_)
                if !self.is_shared_file_system
                    && flags & (libc::O_ACCMODE | libc::O_TRUNC) == libc::O_RDWR =>
            {
                return Err(refuse(libc::EROFS));
            }
            Some(entry) if !is_writable(&entry.path).context("inspect", &entry.path)? => {
                return Err(refuse(libc::EACCES));
            }
            Some(entry) => {
                return hold_original(self, name, &entry, |this| {
                    this.open_for_writing(name, &entry, flags, process_id)
                });
            }
        };
        Ok(reply_with_path(path))
    }

    fn create_file(&mut self, name: &OutputName, event: NameEvent, flags: i32) -> Result<PathBuf> {
        let path = self.create_entry(name, false, event)?;
        if flags & libc::O_EXCL != 0 {
            self.record_exclusive_creation(name)?;
        }
        Ok(path)
    }

    fn open_for_writing(
        &mut self,
        name: &OutputName,
        entry: &Entry,
        flags: i32,
        process_id: u32,
    ) -> Result<Reply> {
        check_unmapped(self, entry, process_id)?;
        let keeps_content = flags & libc::O_TRUNC == 0;
        self.check_outside_directory(&name.get_parent().unwrap_or_default())?;
        match keeps_content {
            true if flags & libc::O_APPEND != 0 => {
                self.record_change(name, Access::Logged, NameEvent::Append)?
            }
            true => self.record_change(name, Access::Logged, NameEvent::Open)?,
            false => self.record_change(name, Access::Write, NameEvent::Rewrite)?,
        }
        match keeps_content {
            true => self.add_open_event(name, Some(&entry.metadata))?,
            false => self.add_rewrite_event(name)?,
        }
        self.reply_with_copy(name, entry, keeps_content, process_id)
    }

    /// Fails, before any change, if the program may not create or remove `name`.
    pub fn prepare_entry_change(&mut self, name: &OutputName) -> Result<()> {
        self.record_access(name, Access::Read)?;
        self.stage_parent(name)
    }

    /// A call that would also discard an existing file must first use [`Self::record_discard`].
    pub fn create_entry(
        &mut self,
        name: &OutputName,
        is_directory: bool,
        event: NameEvent,
    ) -> Result<PathBuf> {
        self.record_access(name, Access::Read)?;
        let path = self.prepare_new_entry(name, is_directory)?;
        self.record_access(name, Access::Write)?;
        self.add_history_event(name, event)?;
        if event == NameEvent::Replace {
            self.save_superseded_entry(name)?;
        }
        let is_open = matches!(event, NameEvent::Append | NameEvent::Rewrite);
        self.add_event(name, EventKind::Create { is_open, is_absent: event != NameEvent::Replace })
            .map(|()| path)
    }

    pub fn check_removal(&self, name: &OutputName, is_directory: bool) -> Result<()> {
        let entry = self.find_entry(name)?.ok_or(refuse(libc::ENOENT))?;
        if entry.metadata.is_dir() != is_directory {
            return Err(refuse(if is_directory { libc::ENOTDIR } else { libc::EISDIR }));
        }
        if is_directory && (name.is_root() || !self.list_entries(name)?.is_empty()) {
            return Err(refuse(libc::ENOTEMPTY));
        }
        self.check_sticky_bit(name)
    }

    pub fn remove_entry(&mut self, name: &OutputName, is_directory: bool) -> Result<()> {
        self.check_removal(name, is_directory)?;
        self.prepare_entry_change(name)?;
        self.release_hard_link(name, None)?;
        self.record_change(name, Access::Write, NameEvent::Remove)?;
        self.save_superseded_entry(name)?;
        self.create_whiteout(name, is_directory)?;
        if is_directory {
            self.remove_staged_directory(name)?;
        } else {
            remove_file_if_present(&self.get_staged_path(name))?;
        }
        self.add_event(name, EventKind::Remove)
    }

    /// Leaves it to the kernel to tell whether another node has just created an entry in `name`.
    fn remove_staged_directory(&self, name: &OutputName) -> Result<()> {
        if let Some(entry) = self.find_staged(name)? {
            let path = self.get_staged_path(name);
            let result = fs::remove_dir(&entry.path).tolerate(ErrorKind::DirectoryNotEmpty);
            if result.context("remove", &path)?.is_some() {
                // The link to a working copy on another file system.
                if entry.path != path {
                    remove_file_if_present(&path)?;
                }
            } else if nfs::is_used() && list_directory(&entry.path)?.is_empty() {
                // A removed file that is still open stays in its directory under a hidden name.
                let removed = self.root.join(generate_unique_name("removed"));
                rename_path(&path, &removed)?;
                if !list_directory(&removed)?.is_empty() {
                    return rename_path(&removed, &path).and(Err(refuse(libc::ENOTEMPTY)));
                }
            } else {
                return Err(refuse(libc::ENOTEMPTY));
            }
            self.remove_directory_mode(name)?;
            self.remove_directory_times(name)?;
        }
        Ok(())
    }

    /// Prefers the input directory, where calls that are not forwarded, such as `exec`, also work.
    fn choose_current_directory(&self, name: &OutputName) -> Result<PathBuf> {
        let input = self.get_launch_directory().join(name.as_path());
        // A directory that the program has removed and made again is about to be removed there.
        if input.canonicalize().is_ok_and(|canonical| canonical == input)
            && input.is_dir()
            && self.directory_handles.find_new_name(&input).is_none()
            && (self.read_whiteout(name)?.is_none()
                || self.is_directory_published(name)?
                    && self.is_handle_outdated(&self.get_staged_path(name), name)?)
        {
            return Ok(input);
        }
        self.stage_directory(name)
    }

    /// Renames `source`, or without `rename_flags` links it. A link is published as a copy.
    fn move_or_link(
        &mut self,
        source: &Location,
        target: &Location,
        rename_flags: Option<u32>,
    ) -> Result<Reply> {
        self.check_name_conflict(source)?;
        self.check_name_conflict(target)?;
        self.check_parent_exists(source)?;
        self.check_parent_exists(target)?;
        let crosses_mounts = match source.get_name().zip(target.get_name()) {
            Some((source, target)) if source.is_outside() || target.is_outside() => {
                self.find_parent_mount(source)? != self.find_parent_mount(target)?
            }
            _ => false,
        };
        // Only a link looks up its last components first.
        if crosses_mounts && rename_flags.is_some() {
            return Err(refuse(libc::EXDEV));
        }
        let may_replace = match (rename_flags, source, target) {
            (_, Location::Unstaged(..), Location::Unstaged(..)) => return Ok(Reply::Unchanged),
            (Some(0), ..) => true,
            (Some(libc::RENAME_NOREPLACE) | None, ..) => false,
            (Some(_), ..) => return Err(refuse(libc::EINVAL)),
        };
        if let Some(name) = source.get_name() {
            self.find_entry(name)?.ok_or(refuse(libc::ENOENT))?;
        }
        let target_exists = match target {
            Location::Staged { name, .. } => self.find_entry(name)?.is_some(),
            Location::Unstaged(path, _) => {
                path_status::find_entry(path).context("inspect", path)?.is_some()
            }
        };
        if target_exists && !may_replace {
            if let Location::Unstaged(path, _) = source
                && !path.starts_with("/proc")
            {
                path_status::find_entry(path)
                    .context("inspect", path)?
                    .ok_or(refuse(libc::ENOENT))?;
            }
            return Err(refuse(libc::EEXIST));
        } else if crosses_mounts {
            return Err(refuse(libc::EXDEV));
        }
        match (source, target) {
            (Location::Staged { name: source, .. }, Location::Staged { name: target, .. })
                if rename_flags.is_none() =>
            {
                let entry = self.find_entry(source)?.ok_or(refuse(libc::ENOENT))?;
                if entry.metadata.is_dir() || entry.is_special_file() {
                    return Err(refuse(libc::EPERM));
                }
                let entry = self.find_linked_content(source, entry)?;
                let path = self.create_entry(target, false, NameEvent::Replace)?;
                if entry.metadata.is_symlink() {
                    self.create_marker(&path, read_marker(&entry.path)?.unwrap_or_default())?;
                } else {
                    copy_file(&entry.path, &path).context("copy", &entry.path)?;
                }
            }
            (Location::Unstaged(source, _), Location::Staged { name: target, .. })
                if rename_flags.is_none() =>
            {
                self.link_unstaged_file(source, target)?
            }
            (Location::Staged { name: source, .. }, Location::Unstaged(target, _))
                if rename_flags.is_none() =>
            {
                self.link_staged_file(source, target)?
            }
            _ => {
                self.check_move(source, target)?;
                self.move_entry(source, target, may_replace)?
            }
        }
        Ok(Reply::Done)
    }

    /// The lookup of a path outside the launch directory passes over a missing directory.
    fn check_parent_exists(&self, location: &Location) -> Result<()> {
        let exists = match location {
            Location::Staged { name, .. } => {
                !name.is_outside()
                    || self.find_entry(&name.get_parent().unwrap_or_default())?.is_some()
            }
            // The links in `/proc` depend on the process that reads them.
            Location::Unstaged(path, _) => {
                path.starts_with("/proc") || find_metadata(path.parent().unwrap_or(path))?.is_some()
            }
        };
        if exists { Ok(()) } else { Err(refuse(libc::ENOENT)) }
    }

    /// `source` can be the link in `/proc` to a file from `O_TMPFILE`.
    fn link_unstaged_file(&mut self, source: &Path, target: &OutputName) -> Result<()> {
        let process_directory = PathBuf::from(format!("/proc/{}", self.journal_writer.process_id));
        let source = &source
            .strip_prefix("/proc/self")
            .map_or(source.into(), |rest| process_directory.join(rest));
        let metadata =
            if source.starts_with("/proc") { source.metadata() } else { source.symlink_metadata() };
        if !metadata.context("inspect", source)?.is_file()
            || find_mount(source)? != self.find_parent_mount(target)?
                && !fs::read_link(source).is_ok_and(|path| self.is_staging_path(&path))
        {
            return Err(refuse(libc::EXDEV));
        }
        let path = self.create_entry(target, false, NameEvent::Replace)?;
        copy_file(source, &path).map(drop).context("copy", source)
    }

    /// Fails, before any change, if the program may not rename `source` to `target`.
    fn check_move(&mut self, source: &Location, target: &Location) -> Result<()> {
        if let Some((source, target)) = source.get_name().zip(target.get_name()) {
            if source == target {
                return Ok(());
            }
            let [source, target] =
                [source, target].map(|name| self.get_launch_directory().join(name.as_path()));
            if source.starts_with(target) {
                return Err(refuse(libc::ENOTEMPTY));
            }
        }
        let mut prepare = |location: &Location| match location {
            Location::Staged { name, .. } => {
                self.check_sticky_bit(name)?;
                self.prepare_entry_change(name)?;
                let is_directory = self.find_entry(name)?.map(|entry| entry.metadata.is_dir());
                Ok::<_, OutputError>((
                    self.get_staged_path(&name.get_parent().unwrap_or_default()),
                    is_directory,
                ))
            }
            Location::Unstaged(path, _) => {
                let parent = path.parent().unwrap_or(path);
                let result = rustix::fs::access(parent, Permission::WRITE_OK);
                result.map_err(std::io::Error::from).context("inspect", parent)?;
                Ok((parent.into(), find_metadata(path)?.map(|metadata| metadata.is_dir())))
            }
        };
        let (source_parent, is_source_directory) = prepare(source)?;
        let (target_parent, is_target_directory) = prepare(target)?;
        if source.get_name().and(target.get_name()).is_none()
            && find_mount(&source_parent)? != find_mount(&target_parent)?
        {
            return Err(refuse(libc::EXDEV));
        }
        match (is_source_directory, is_target_directory) {
            (Some(false), Some(true)) => Err(refuse(libc::EISDIR)),
            (Some(true), Some(false)) if source.get_name().and(target.get_name()).is_none() => {
                Err(refuse(libc::ENOTDIR))
            }
            _ => Ok(()),
        }
    }

    pub fn move_entry(
        &mut self,
        source: &Location,
        target: &Location,
        may_replace: bool,
    ) -> Result<()> {
        let (mut linked_source, mut shared_copy) = (None, None);
        let source_path = match source {
            Location::Unstaged(path, _) => {
                match path.symlink_metadata().context("inspect", path)? {
                    entry if entry.is_dir() => return self.transfer_directory(source, target),
                    entry if entry.is_file() || entry.is_symlink() => path.clone(),
                    _ => return Err(refuse(libc::EXDEV)),
                }
            }
            Location::Staged { name, .. } => {
                let entry = self.find_entry(name)?.ok_or(refuse(libc::ENOENT))?;
                match target {
                    Location::Staged { name: target, .. }
                        if target == name || self.are_hard_links(name, target)? =>
                    {
                        return Ok(());
                    }
                    Location::Staged { name: target, .. } if entry.metadata.is_dir() => {
                        return self.move_directory(name, target);
                    }
                    _ if entry.metadata.is_dir() => return self.transfer_directory(source, target),
                    _ => {}
                }
                // The publication of the target's earlier changes could take the link for their own.
                let may_share = match target.get_name() {
                    Some(target) if self.is_large(entry.metadata.len()) => {
                        self.is_origin_published(target)?
                    }
                    _ => false,
                };
                let path = self.copy_up_for_rename(name, &entry, may_share)?;
                if may_share && let Some(copy) = self.find_staged(name)? {
                    shared_copy = self.is_shared_copy(name, &copy)?.then_some(copy);
                }
                linked_source = self.release_hard_link(name, Some(target))?;
                self.record_change(name, Access::Write, NameEvent::Remove)?;
                self.record_move(name, &entry, target).map(|()| path)?
            }
        };
        let target_path = match target {
            Location::Unstaged(path, _) => path.clone(),
            Location::Staged { name, .. } => {
                if may_replace {
                    self.release_hard_link(name, None)?;
                    self.record_discard(name, NameEvent::Replace)?;
                }
                self.create_entry(name, false, NameEvent::Replace)?
            }
        };
        if let Some(name) = target.get_name() {
            self.replace_identity(name, source.get_name())?;
        }
        if let Location::Staged { name, .. } = source {
            self.create_whiteout(name, false)?;
            self.add_move_event(name, &source_path, target)?;
            // The version that `release_hard_link` may have saved has ended the entry of the move event.
            if linked_source.is_some() {
                self.add_event(name, EventKind::Remove)?;
            }
        }
        match (source, target) {
            (Location::Staged { name: source, .. }, Location::Staged { name, .. }) => {
                shared_copy.iter().try_for_each(|copy| self.mark_moved_link(name, copy))?;
                self.move_file(&source_path, &target_path)?;
                if shared_copy.is_some() {
                    self.remove_sharing_markers(source)?;
                }
                linked_source.map_or(Ok(()), |source| self.attach_hard_link(name, source))
            }
            (Location::Unstaged(..), _) => self.import_file(&source_path, &target_path),
            _ => rename_path(&source_path, &target_path),
        }
    }
}
