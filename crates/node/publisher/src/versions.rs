//! Reconstructs the versions that each name has had in one epoch, from the journals. No I/O.
//!
//! A [`Lifetime`] follows one entry through its renames, until the program discards it or the epoch
//! is sealed. Its content is known at that end. An earlier version is a prefix of that content, with
//! the bytes put back that later writes have discarded.

use std::collections::{HashMap, HashSet};

use crate::attributes::Attributes;
use crate::journal::{Event, EventKind, FileStatus, Journal};
use crate::name::OutputName;
use crate::order::{FileTime, Position, find_positions};
use crate::record::{Change, ChangeKind};

/// The bytes at `offset` before the writes that have made the version with `version_index`.
pub struct Overwrite<'a> {
    pub version_index: usize,
    pub offset: u64,
    pub bytes: &'a [u8],
}

#[derive(Clone, Copy)]
pub enum End<'a> {
    /// The call that was to create the entry has failed, or the seal has found no change.
    Void,
    /// The entry has existed, but its content was not saved.
    Unsaved,
    Known(&'a ChangeKind),
}

pub struct Lifetime<'a> {
    pub end: End<'a>,
    /// In the order of the writes.
    pub overwrites: Vec<Overwrite<'a>>,
    /// Whether an earlier version lacks bytes that were not saved.
    pub has_unsaved_overwrite: bool,
    /// The index of the first version whose writes have discarded such bytes.
    pub first_unsaved_index: Option<usize>,
    /// The name and the length that the file has had at the start of the epoch, if the program then changes it.
    pub initial_file: Option<(&'a OutputName, u64)>,
    /// The name that its inode has had at the start of the epoch. A truncating open begins a lifetime, but keeps the inode.
    pub inode_origin: Option<&'a OutputName>,
    version_indexes: Vec<usize>,
    /// Set from an open until a reported write. The file can change meanwhile, by `sendfile` or a mapping.
    unreported: Option<Unreported>,
}

impl Lifetime<'_> {
    pub fn count_versions(&self) -> usize {
        self.version_indexes.len()
    }
}

#[derive(Clone, Copy)]
struct Unreported {
    length: u64,
    modified: Option<FileTime>,
    close_position: Option<Position>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// The call opens a new file.
    Creation,
    Rename,
    Other,
}

#[derive(Clone, Copy)]
pub struct Version<'a> {
    pub name: &'a OutputName,
    pub position: Position,
    /// `None` if the name is removed.
    pub lifetime_index: Option<usize>,
    /// `None` if no later call has changed the length.
    pub length: Option<u64>,
    /// `None` if no later call has set attributes.
    pub attributes: Option<Attributes>,
    pub cause: Cause,
    /// The caller that has made this version.
    pub process: (u32, u32),
    /// Whether this is the version that the seal has found.
    pub is_final: bool,
    /// Whether a process has closed the file before its next version.
    pub is_closed: bool,
}

impl Version<'_> {
    /// Returns whether writes between two tickets have made this version.
    pub fn is_write(&self) -> bool {
        self.position % 2 == 1 && self.cause == Cause::Other
    }
}

/// The indexes of `versions` follow the program's order for each name and for each lifetime.
#[derive(Default)]
pub struct Versions<'a> {
    pub versions: Vec<Version<'a>>,
    pub lifetimes: Vec<Lifetime<'a>>,
    /// The names that are known to have had no entry at the start of the epoch.
    pub absent_names: HashSet<&'a OutputName>,
    lifetime_indexes: HashMap<&'a OutputName, Option<usize>>,
    last_version_indexes: HashMap<&'a OutputName, usize>,
    /// The caller in the event that is being added.
    process: (u32, u32),
}

impl<'a> Versions<'a> {
    /// `changes` and `journal` are those of all workers in one epoch.
    pub fn reconstruct(changes: &'a [Change], journal: &'a Journal) -> Self {
        let mut events =
            Vec::from_iter(journal.events.iter().filter(|event| !event.kind.is_claim()));
        // Of the reports between two tickets, the one with the least length has come first.
        events.sort_by_key(|event| match event.kind {
            EventKind::Write { length } => (event.position, length),
            _ => (event.position, u64::MAX),
        });
        let mut this = Self::default();
        events.into_iter().for_each(|event| this.add_event(event));
        for (change, position) in changes.iter().zip(find_positions(changes)) {
            this.add_final_version(change, position);
        }
        this
    }

    fn add_event(&mut self, Event { name, position, process, kind }: &'a Event) {
        self.process = *process;
        let position = *position;
        if let EventKind::Create { is_open, is_absent } = kind {
            if *is_absent && !self.lifetime_indexes.contains_key(name) {
                self.absent_names.insert(name);
            }
            let inode_origin = self.find_inode_origin(name).filter(|_| *is_open && !*is_absent);
            let index = self.begin_lifetime(name);
            self.lifetimes[index].inode_origin = inode_origin;
            let unreported = Unreported { length: 0, modified: None, close_position: None };
            self.lifetimes[index].unreported = is_open.then_some(unreported);
            let cause = if *is_open { Cause::Creation } else { Cause::Other };
            return self.add_version(name, position, Some(index), cause);
        }
        if let EventKind::Prepare = kind {
            let index = self.begin_lifetime(name);
            // No file has this length, so even an empty one makes a version.
            let unreported = Unreported { length: u64::MAX, modified: None, close_position: None };
            self.lifetimes[index].unreported = Some(unreported);
            return;
        }
        if let EventKind::Remove = kind {
            self.lifetime_indexes.insert(name, None);
            return self.add_version(name, position, None, Cause::Other);
        }
        let index = match self.lifetime_indexes.get(name) {
            Some(Some(index)) => *index,
            // A host learns late of a rename by another host.
            Some(None) => return,
            None => {
                let index = self.begin_lifetime(name);
                self.lifetimes[index].inode_origin = Some(name);
                self.lifetimes[index].initial_file = match kind {
                    EventKind::Open(FileStatus { length, .. })
                    | EventKind::Update(FileStatus { length, .. })
                    | EventKind::Write { length } => Some((name, *length)),
                    _ => None,
                };
                index
            }
        };
        match kind {
            EventKind::Create { .. }
            | EventKind::Prepare
            | EventKind::Remove
            | EventKind::ClaimName => {}
            EventKind::Open(status) => {
                self.add_unreported_writes(name, index, status, position);
                let (length, modified) = (status.length, status.attributes.modified);
                self.lifetimes[index].unreported =
                    Some(Unreported { length, modified, close_position: None });
            }
            EventKind::Close => {
                if let Some(&version_index) = self.lifetimes[index].version_indexes.last() {
                    self.versions[version_index].is_closed = true;
                }
                if let Some(unreported) = &mut self.lifetimes[index].unreported {
                    unreported.close_position = Some(position);
                }
            }
            EventKind::Update(status) => {
                self.add_unreported_writes(name, index, status, position);
                for &version_index in self.lifetimes[index].version_indexes.iter().rev() {
                    let attributes = &mut self.versions[version_index].attributes;
                    if attributes.is_some() {
                        break;
                    }
                    *attributes = Some(status.attributes);
                }
                self.add_version(name, position, Some(index), Cause::Other);
            }
            EventKind::Supersede(kind) => {
                if let Some(status) = kind.as_ref().and_then(ChangeKind::get_file_status) {
                    self.add_unreported_writes(name, index, &status, position);
                }
                self.lifetimes[index].end = kind.as_ref().map_or(End::Unsaved, End::Known);
                self.lifetime_indexes.insert(name, None);
            }
            EventKind::Move { target, status } => {
                self.add_unreported_writes(name, index, status, position);
                self.lifetime_indexes.insert(target, Some(index));
                self.add_version(target, position, Some(index), Cause::Rename);
                self.lifetime_indexes.insert(name, None);
                self.add_version(name, position, None, Cause::Rename);
            }
            EventKind::Write { length } => {
                self.lifetimes[index].unreported = None;
                self.add_write(name, index, *length, position);
            }
            EventKind::Overwrite { offset, bytes } => {
                let lifetime = &mut self.lifetimes[index];
                if let Some(&version_index) = lifetime.version_indexes.last() {
                    lifetime.overwrites.push(Overwrite { version_index, offset: *offset, bytes });
                }
            }
            EventKind::UnsavedOverwrite => {
                let lifetime = &mut self.lifetimes[index];
                lifetime.has_unsaved_overwrite |= lifetime.version_indexes.len() > 1;
                lifetime.first_unsaved_index =
                    lifetime.first_unsaved_index.or(lifetime.version_indexes.last().copied());
            }
        }
    }

    /// Returns the [`Lifetime::inode_origin`] of the current entry of `name`.
    fn find_inode_origin(&self, name: &'a OutputName) -> Option<&'a OutputName> {
        let Some(&index) = self.last_version_indexes.get(name) else { return Some(name) };
        self.lifetimes[self.versions[index].lifetime_index?].inode_origin
    }

    fn begin_lifetime(&mut self, name: &'a OutputName) -> usize {
        self.lifetime_indexes.insert(name, Some(self.lifetimes.len()));
        self.lifetimes.push(Lifetime {
            end: End::Void,
            overwrites: Vec::new(),
            has_unsaved_overwrite: false,
            first_unsaved_index: None,
            initial_file: None,
            inode_origin: None,
            version_indexes: Vec::new(),
            unreported: None,
        });
        self.lifetimes.len() - 1
    }

    fn add_version(
        &mut self,
        name: &'a OutputName,
        position: Position,
        lifetime_index: Option<usize>,
        cause: Cause,
    ) {
        let previous_index = self.last_version_indexes.insert(name, self.versions.len());
        let position =
            previous_index.map_or(position, |index| position.max(self.versions[index].position));
        if let Some(index) = lifetime_index {
            self.lifetimes[index].version_indexes.push(self.versions.len());
        }
        self.versions.push(Version {
            name,
            position,
            lifetime_index,
            length: None,
            attributes: None,
            cause,
            process: self.process,
            is_final: false,
            is_closed: false,
        });
    }

    /// Adds the version that writes at `position` make of a file of `length` bytes.
    fn add_write(&mut self, name: &'a OutputName, index: usize, length: u64, position: Position) {
        let indexes = &self.lifetimes[index].version_indexes;
        // Several processes write the file between the same two tickets.
        if position % 2 == 1
            && indexes.last().is_some_and(|&last| self.versions[last].position == position)
        {
            return;
        }
        for &version_index in indexes.iter().rev() {
            let version_length = &mut self.versions[version_index].length;
            if version_length.is_some() {
                break;
            }
            *version_length = Some(length);
        }
        self.add_version(name, position, Some(index), Cause::Other);
    }

    /// Adds a version if the file has come to `status` without a reported write. It is at the
    /// file's close, or else at `position`.
    fn add_unreported_writes(
        &mut self,
        name: &'a OutputName,
        index: usize,
        status: &FileStatus,
        position: Position,
    ) {
        let is_changed = |old: &mut Unreported| {
            old.length != status.length
                || old.modified.is_some() && old.modified != status.attributes.modified
        };
        if let Some(old) = self.lifetimes[index].unreported.take_if(is_changed) {
            self.add_write(name, index, old.length, old.close_position.unwrap_or(position));
        }
    }

    /// Makes `change` the last version of its name, whatever the journals hold. `position` is
    /// derived from its history and its modification time.
    fn add_final_version(&mut self, Change { name, kind, .. }: &'a Change, position: Position) {
        let index = match (kind, self.lifetime_indexes.get(name).copied().flatten()) {
            (ChangeKind::Remove { .. }, _) => None,
            (_, index) => Some(index.unwrap_or_else(|| self.begin_lifetime(name))),
        };
        if let Some(index) = index {
            self.lifetimes[index].end = End::Known(kind);
            if let Some(status) = kind.get_file_status() {
                // The modification time is the better evidence: the file may be complete long before its close.
                self.lifetimes[index]
                    .unreported
                    .iter_mut()
                    .for_each(|old| old.close_position = None);
                self.add_unreported_writes(name, index, &status, position);
            }
        }
        let is_current = |version: &Version| {
            version.lifetime_index == index
                && version.length.is_none()
                && version.attributes.is_none()
        };
        if !self
            .last_version_indexes
            .get(name)
            .is_some_and(|&last| is_current(&self.versions[last]))
        {
            self.add_version(name, position, index, Cause::Other);
        }
        self.versions[self.last_version_indexes[name]].is_final = true;
    }
}
