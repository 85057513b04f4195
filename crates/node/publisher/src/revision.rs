//! Tells the versions of a file that the job has seen or written from those of other writers.

use std::collections::HashMap;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::directory::{OutputDirectory, read_marker};
use crate::error::Result;
use crate::name::OutputName;
use crate::order::FileTime;
use crate::record::{Change, ChangeKind};

/// Identifies the content of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    pub length: u64,
    pub modified: FileTime,
    /// Whether a change of the job creates it.
    pub is_own: bool,
}

/// The revisions that a change may overwrite: the one that the program has changed, and the one that
/// was published when it last truncated, replaced or removed the file.
pub type Predecessors = [Option<Revision>; 2];

/// Returns whether `stored` is `time`, as far as its file system can represent that.
pub fn is_same_time(stored: FileTime, time: FileTime) -> bool {
    stored.0 == time.0 && (stored.1 == 0 || stored.1 / 1000 == time.1 / 1000)
}

/// Returns whether the job cannot set the time of the file, which only its owner can.
fn is_foreign(metadata: &Metadata) -> bool {
    let user_id = rustix::process::geteuid();
    !user_id.is_root() && metadata.uid() != user_id.as_raw()
}

impl OutputDirectory {
    /// Returns the path of the marker with the revision in which the job has left another user's file `name`.
    pub(crate) fn get_revision_path(&self, name: &OutputName) -> PathBuf {
        self.staging.join("revisions").join(name.compute_key())
    }

    /// Returns the path of the marker with the last revision that the job has given `file`, which has
    /// several hard links.
    pub(crate) fn get_linked_revision_path(&self, file: &Metadata) -> PathBuf {
        self.staging.join("revisions").join(format!("inode-{}", file.ino()))
    }

    /// Returns whether the job has created the revision of `file`, through any of its hard links.
    pub(crate) fn has_linked_revision(&self, file: &Metadata) -> Result<bool> {
        let value = read_marker(&self.get_linked_revision_path(file))?;
        let revision = value.and_then(|value| Revision::parse(value.to_str()?));
        Ok(revision.is_some_and(|revision| revision.matches(file)))
    }

    /// If the job has changed another user's file `name`, returns whether `metadata` shows a later change.
    pub fn has_foreign_edit(&self, name: &OutputName, metadata: &Metadata) -> Result<Option<bool>> {
        if !is_foreign(metadata) {
            return Ok(None);
        }
        let value = read_marker(&self.get_revision_path(name))?;
        let revision = value.and_then(|value| Revision::parse(value.to_str()?));
        Ok(revision.map(|revision| !revision.matches_exactly(metadata)))
    }
}

impl Revision {
    pub fn from_metadata(metadata: &Metadata) -> Self {
        let modified = (metadata.mtime(), metadata.mtime_nsec());
        Self { length: metadata.len(), modified, is_own: false }
    }

    /// Returns the revision that `kind` creates, if that is a regular file.
    pub fn from_change(kind: &ChangeKind) -> Option<Self> {
        let (length, attributes) = match kind {
            ChangeKind::Replace { content, attributes } => (content.get_length(), attributes),
            ChangeKind::Patch { length, attributes, .. } => (*length, attributes),
            _ => return None,
        };
        Some(Self { length, modified: attributes.modified.unwrap_or_default(), is_own: true })
    }

    /// For another user's file that the job has changed, it compares only the length; see
    /// [`OutputDirectory::has_foreign_edit`].
    pub fn matches(&self, metadata: &Metadata) -> bool {
        self.matches_exactly(metadata)
            || self.is_own && is_foreign(metadata) && metadata.len() == self.length
    }

    pub(crate) fn matches_exactly(&self, metadata: &Metadata) -> bool {
        let actual = Self::from_metadata(metadata);
        actual.length == self.length && is_same_time(actual.modified, self.modified)
    }

    /// Encodes the revision for a marker.
    pub fn format(&self) -> String {
        format!("{} {} {} {}", self.length, self.modified.0, self.modified.1, self.is_own)
    }

    pub fn parse(text: &str) -> Option<Self> {
        let mut words = text.split(' ');
        let length = words.next()?.parse().ok()?;
        let modified = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        Some(Self { length, modified, is_own: words.next()?.parse().ok()? })
    }
}

/// What the changes of one epoch say about one name.
#[derive(Default)]
pub(crate) struct NameRevisions {
    /// Those that the changes overwrite or create.
    revisions: Vec<Revision>,
    /// Whether the program has removed the name, or renamed another file to it.
    pub is_unlinked: bool,
    /// Whether, after that, the name is a file or a link.
    pub is_replaced_by_file: bool,
    pub last_change_time: Option<FileTime>,
}

impl NameRevisions {
    /// Adds that of an intermediate version. Those of the sealed change and the latest others stay.
    pub fn add(&mut self, revision: Revision) {
        const MAX_REVISION_COUNT: usize = 8;
        if self.revisions.len() == MAX_REVISION_COUNT {
            self.revisions.remove(MAX_REVISION_COUNT / 2);
        }
        self.revisions.push(revision);
    }

    pub fn contains(&self, metadata: &Metadata) -> bool {
        self.revisions.iter().any(|revision| revision.matches(metadata))
    }

    /// With `has_foreign_edit`, the file has the time of one of the job's revisions only by coincidence.
    pub fn contains_exactly(&self, metadata: &Metadata, has_foreign_edit: bool) -> bool {
        let mut candidates = self.revisions.iter().filter(|it| !(it.is_own && has_foreign_edit));
        candidates.any(|revision| revision.matches_exactly(metadata))
    }
}

pub(crate) fn index_revisions<'a>(
    changes: impl IntoIterator<Item = &'a Change>,
) -> HashMap<&'a OutputName, NameRevisions> {
    let mut index = HashMap::<_, NameRevisions>::new();
    for Change { name, kind, history, .. } in changes {
        let entry = index.entry(name).or_default();
        entry.revisions.extend(history.predecessors.into_iter().flatten());
        entry.revisions.extend(Revision::from_change(kind));
        entry.is_unlinked |= history.is_unlinked;
        entry.last_change_time = entry.last_change_time.max(history.get_last_change_time());
        entry.is_replaced_by_file = entry.is_unlinked
            && matches!(kind, ChangeKind::Replace { .. } | ChangeKind::MakeSymbolicLink { .. });
    }
    index
}
