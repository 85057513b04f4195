//! Gives a host the temporary and unprotected entries that the wrappers of its ranks have made, when those do not
//! run again. Each worker stores its list as `wrapper-paths-W` in the initial record.
//!
//! The list is that of the first cut. It serves both the repeated initialization and the restored members, so
//! a cut has no images of wrappers while a temporary entry differs from it.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileTypeExt, symlink};
use std::path::{Path, PathBuf};

use respare_output_client::protocol::PathCall;
use respare_publisher::attributes::{Attributes, copy_file};
use respare_publisher::directory::generate_unique_name;
use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_publisher::revision::Revision;
use serde::{Deserialize, Serialize};

use super::outdated_copies::discards_content;
use crate::append_log::is_append_open;
use crate::client::Client;
use crate::disk_space::get_available_bytes;
use crate::path_status::is_absent;
use crate::undo_log::UndoLog;
use crate::workspace::{Entry, Layer, Workspace};

/// The limit on the total length of one worker's files.
const MAX_CONTENT_BYTES: u64 = 256 << 20;
/// They take at most this fraction of the available disk space.
const AVAILABLE_SPACE_DIVISOR: u64 = 16;

#[derive(Serialize, Deserialize)]
enum Content {
    Directory,
    Link(OsString),
    /// The name of its copy in the record.
    File(String, Revision),
}

#[derive(Serialize, Deserialize)]
struct SavedEntry {
    content: Content,
    attributes: Attributes,
    is_temporary: bool,
}

#[derive(Default)]
pub struct WrapperPaths {
    /// The paths that are not in `saved`, each with whether it is temporary.
    changed: BTreeMap<PathBuf, bool>,
    /// `None` before the first seal. A directory precedes its entries.
    saved: Option<BTreeMap<OsString, SavedEntry>>,
    /// It completes "a wrapper that ...".
    pub obstacle: Option<String>,
}

fn get_file_name(worker_index: u32) -> String {
    format!("wrapper-paths-{worker_index}")
}

impl SavedEntry {
    fn matches(&self, path: &Path) -> bool {
        path.symlink_metadata().is_ok_and(|entry| match &self.content {
            Content::Directory => entry.is_dir(),
            Content::Link(target) => path.read_link().is_ok_and(|it| it == *target),
            Content::File(_, revision) => entry.is_file() && revision.matches(&entry),
        })
    }

    fn create(&self, path: &Path, record_root: &Path) -> io::Result<()> {
        let temporary = path.with_file_name(generate_unique_name(".respare-wrapper"));
        match &self.content {
            Content::Directory => {
                return fs::create_dir(path).tolerate(ErrorKind::AlreadyExists).map(drop);
            }
            Content::Link(target) => symlink(target, &temporary)?,
            Content::File(name, _) => {
                self.attributes.apply(&copy_file(&record_root.join(name), &temporary)?)?;
            }
        }
        fs::rename(&temporary, path)
    }
}

impl WrapperPaths {
    /// Runs before a program makes `call`, which changes the temporary `path`.
    pub fn add_program_call(&mut self, call: &PathCall, path: &Path) {
        if self.saved.is_none()
            && self.changed.contains_key(path)
            && !is_absent(path)
            && !matches!(call, PathCall::MakeDirectory { .. })
        {
            self.add_obstacle(format!("shares {path:?} with the initialization"));
        }
    }

    fn contains(&self, path: &Path) -> bool {
        self.changed.contains_key(path)
            || self.saved.as_ref().is_some_and(|saved| saved.contains_key(path.as_os_str()))
    }

    fn add_obstacle(&mut self, action: String) {
        self.obstacle.get_or_insert(action);
    }
}

impl Workspace {
    /// Runs before a wrapper makes `call`, which changes the unstaged `path`.
    pub(super) fn add_wrapper_path(&mut self, call: &PathCall, path: &Path, is_temporary: bool) {
        let is_removal =
            matches!(call, PathCall::RemoveFile { .. } | PathCall::RemoveDirectory { .. });
        // `mkdir -p` tries every ancestor.
        let is_on_all_hosts = path.iter().count() <= 2
            || self.get_launch_directory().starts_with(path)
            || self.directory.root.starts_with(path);
        let paths = &mut self.initialization.wrapper_paths;
        let is_known = paths.contains(path);
        let is_needed = match path.metadata().ok().as_ref().map(Metadata::file_type) {
            Some(kind) if kind.is_char_device() || path.starts_with("/proc") => false,
            // The initialization could wait for its other end.
            Some(kind) if kind.is_fifo() => {
                return paths.add_obstacle(format!("opens the FIFO {path:?}"));
            }
            Some(kind) if kind.is_dir() && matches!(call, PathCall::Rename { .. }) => {
                return paths.add_obstacle(format!("renames the directory {path:?}"));
            }
            Some(_) if matches!(call, PathCall::MakeDirectory { .. }) => !is_on_all_hosts,
            // Another host has its own entry.
            Some(_)
                if is_temporary && !is_known && (is_removal || !discards_content(call, true)) =>
            {
                return paths.add_obstacle(format!("changes {path:?}, which has existed before"));
            }
            // A restore does not roll an unprotected log back.
            _ => !is_removal && (is_temporary || !is_append_open(call)),
        };
        if is_needed && !is_known {
            paths.changed.insert(path.into(), is_temporary);
        }
    }

    /// Returns why the present cut can have no images of wrappers. It completes "a wrapper that ...".
    pub(super) fn find_path_obstacle(&self) -> Option<String> {
        let paths = &self.initialization.wrapper_paths;
        let entries = paths.changed.iter();
        let mut entries = entries.filter_map(|(path, &is_temporary)| {
            Some((path, is_temporary, path.symlink_metadata().ok()?))
        });
        let action = match (&paths.saved, &self.initialization.record) {
            (None, Some(_)) => {
                let available_bytes = get_available_bytes(&self.directory.staging);
                let limit = MAX_CONTENT_BYTES.min(available_bytes / AVAILABLE_SPACE_DIVISOR);
                (entries.map(|(.., entry)| entry.len()).sum::<u64>() > limit).then(|| {
                    format!("creates over {limit} bytes of temporary or unprotected files")
                })
            }
            (saved, _) => {
                let new_path =
                    entries.find(|(_, is_temporary, _)| *is_temporary || saved.is_none());
                let mut saved = saved.iter().flatten();
                let changed_path =
                    saved.find(|(path, it)| it.is_temporary && !it.matches(path.as_ref()));
                (new_path.map(|(path, ..)| format!("creates {path:?} beside its program")))
                    .or(changed_path
                        .map(|(path, _)| format!("has made {path:?}, which has changed since")))
            }
        };
        paths.obstacle.clone().or(action)
    }

    /// Runs at the first cut, before the seal's round.
    pub(super) fn save_wrapper_paths(&mut self) -> Result<()> {
        let obstacle = self.find_path_obstacle();
        let paths = &mut self.initialization.wrapper_paths;
        let (Some(record), None) = (&self.initialization.record, &obstacle) else {
            paths.obstacle = obstacle;
            return Ok(());
        };
        let saved = paths.saved.insert(BTreeMap::new());
        for (path, is_temporary) in std::mem::take(&mut paths.changed) {
            let Ok(metadata) = path.symlink_metadata() else { continue };
            let attributes = Attributes::from_metadata(&metadata);
            record.create_directory()?;
            let content = if metadata.is_dir() {
                Content::Directory
            } else if metadata.is_symlink() {
                Content::Link(path.read_link().context("read", &path)?.into())
            } else if metadata.is_file() {
                let (name, revision) =
                    (generate_unique_name("wrapper-path"), Revision::from_metadata(&metadata));
                let entry = Entry { layer: Layer::Input, path: path.clone(), metadata };
                record.copy_content(&entry, &record.root.join(&name))?;
                Content::File(name, revision)
            } else {
                continue;
            };
            saved.insert(path.into(), SavedEntry { content, attributes, is_temporary });
        }
        if saved.is_empty() {
            Ok(())
        } else {
            record.write_value(&get_file_name(self.worker_index), saved)
        }
    }

    /// Runs before the process of `client` starts, once `undo_log` has removed the entries of lost steps.
    pub fn restore_wrapper_paths(&mut self, client: &mut Client, undo_log: &UndoLog) {
        if let Err(error) = self.create_wrapper_paths(client, undo_log) {
            tracing::warn!("{error}");
            client.command.files.lacks_paths = client.command.is_restored;
        }
    }

    fn create_wrapper_paths(&mut self, client: &Client, undo_log: &UndoLog) -> Result<()> {
        let paths = &mut self.initialization.wrapper_paths;
        let Some(record) = self.initialization.record.as_ref() else { return Ok(()) };
        if self.initialization.is_recording
            || !client.command.files.is_observed
            || paths.saved.is_some()
        {
            return Ok(());
        }
        let saved = paths
            .saved
            .insert(record.read_value(&get_file_name(self.worker_index))?.unwrap_or_default());
        if !client.command.is_restored {
            return Ok(());
        }
        let mut directories = Vec::new();
        for (path, entry) in saved.iter().map(|(path, entry)| (Path::new(path), entry)) {
            if is_absent(path) || entry.is_temporary && !entry.matches(path) {
                if is_absent(path) {
                    undo_log.add_entry(path)?;
                }
                entry.create(path, &record.root).context("restore the wrapper's", path)?;
                directories
                    .extend(matches!(entry.content, Content::Directory).then_some((path, entry)));
            }
        }
        directories.into_iter().rev().try_for_each(|(path, entry)| {
            File::open(path).and_then(|it| entry.attributes.apply(&it)).context("change", path)
        })
    }
}
