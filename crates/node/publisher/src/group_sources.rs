//! Traces where each entry of an epoch has got its group. A rename keeps the group, so only an entry that was
//! created below a setgid directory may inherit a foreign group there; see `foreign_groups`.

use std::collections::{HashMap, HashSet};
use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;

use crate::attributes::Attributes;
use crate::directory::OutputDirectory;
use crate::error::IoTolerance;
use crate::journal::{Event, EventKind, Journal};
use crate::name::OutputName;
use crate::record::Change;
use crate::remote::find_real_directory;

#[derive(Clone)]
enum GroupSource {
    /// The published entry of this name, or without one its directory.
    Entry(OutputName),
    /// This published directory, if it has the setgid bit.
    Directory(OutputName),
    /// Only the working copy is known.
    WorkingCopy,
}

/// The source of the last entry of each name that an epoch has created.
#[derive(Default)]
pub(crate) struct GroupSources(HashMap<OutputName, GroupSource>);

impl GroupSources {
    pub fn new(changes: &[Change], journal: &Journal) -> Self {
        if journal.has_overflowed {
            let names = changes.iter().filter(|it| it.history.is_unlinked).map(|it| &it.name);
            return Self(names.map(|name| (name.clone(), GroupSource::WorkingCopy)).collect());
        }
        let (mut this, mut removed_names) = (Self::default(), HashSet::new());
        let mut events = Vec::from_iter(&journal.events);
        events.sort_by_key(|event| (event.position, event.process));
        for call in events.chunk_by(|a, b| (a.position, a.process) == (b.position, b.process)) {
            // The rename of a directory creates the target, moves the entries, and removes the source.
            let mut targets = Vec::new();
            for Event { name, kind, .. } in call {
                let target = match kind {
                    EventKind::Create { is_open, is_absent } => {
                        let is_new = removed_names.remove(name) || *is_absent;
                        // A complete file can come from an unstaged directory, without a `Move`.
                        if !is_open && !is_absent {
                            this.0.insert(name.clone(), GroupSource::WorkingCopy);
                        } else if is_new {
                            this.0.insert(name.clone(), this.get_inherited_source(name));
                        }
                        targets.extend((!is_open).then_some(name));
                        continue;
                    }
                    EventKind::Move { target, .. } => {
                        targets.pop_if(|last| *last == target);
                        Some(target)
                    }
                    EventKind::Remove => targets.pop(),
                    _ => continue,
                };
                removed_names.insert(name);
                if let Some(target) = target {
                    this.0.insert(target.clone(), this.get_source(name));
                }
            }
            // A tree from an unstaged directory has no staged source.
            if let [root, .., last] = targets[..]
                && last.as_path().starts_with(root.as_path())
            {
                this.0.extend(
                    targets.into_iter().map(|name| (name.clone(), GroupSource::WorkingCopy)),
                );
            }
        }
        this
    }

    fn get_source(&self, name: &OutputName) -> GroupSource {
        match self.0.get(name) {
            Some(source) => source.clone(),
            None if name.get_parent().is_some_and(|parent| self.0.contains_key(&parent)) => {
                self.get_inherited_source(name)
            }
            None => GroupSource::Entry(name.clone()),
        }
    }

    fn get_inherited_source(&self, name: &OutputName) -> GroupSource {
        match self.get_source(&name.get_parent().unwrap_or_default()) {
            GroupSource::Entry(parent) => GroupSource::Directory(parent),
            source => source,
        }
    }

    /// Returns the attributes for `temporary`, the new entry of `name`. It keeps the foreign group that it has
    /// inherited only if the source of `name` has that group.
    pub fn resolve_attributes(
        &self,
        directory: &OutputDirectory,
        name: &OutputName,
        attributes: Attributes,
        temporary: &Metadata,
    ) -> io::Result<Attributes> {
        let inherited = directory.keep_foreign_group(attributes, temporary)?;
        let is_inherited =
            inherited != attributes && self.find_group(directory, name)? == Some(temporary.gid());
        Ok(if is_inherited { inherited } else { attributes })
    }

    fn find_group(
        &self,
        directory: &OutputDirectory,
        name: &OutputName,
    ) -> io::Result<Option<u32>> {
        let path = match self.get_source(name) {
            GroupSource::WorkingCopy => return Ok(None),
            GroupSource::Directory(source) => directory.get_published_path(&source),
            GroupSource::Entry(source) => {
                let path = directory.get_published_path(&source);
                let result = path.symlink_metadata().tolerate(ErrorKind::NotFound);
                if let Some(entry) = result.tolerate(ErrorKind::NotADirectory)?.flatten() {
                    return Ok(Some(entry.gid()));
                }
                path
            }
        };
        let metadata = find_real_directory(&path).metadata()?;
        Ok((metadata.mode() & libc::S_ISGID != 0).then_some(metadata.gid()))
    }
}
