//! Keeps an exclusive creation, and the lock of a new file, exclusive against processes outside the job.
//!
//! Such a name appears only with its epoch, so another process can create it first. The seal then fails,
//! and the job rolls back. Nothing that followed the call is published, and the repeated call meets the
//! other process's entry, as in a plain run in which that process has won.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use respare_output_client::open_files::parse_path;
use respare_output_client::protocol::PathCall;
use respare_publisher::directory::{list_directory, read_marker};
use respare_publisher::error::Result;
use respare_publisher::journal::EventKind;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::order::NameEvent;

use crate::file_locks::LockTable;
use crate::location::LocatedCall;
use crate::other_jobs::is_exclusive_creation;
use crate::workspace::Workspace;

/// The absent names that local processes have created since the last seal.
#[derive(Default)]
pub struct NewNames {
    /// With whether the program relies on being the name's only creator.
    names: BTreeMap<OutputName, bool>,
}

impl NewNames {
    pub fn record_call(&mut self, call: &PathCall, LocatedCall { target, .. }: &LocatedCall) {
        let Some(name) = target.location.get_name() else { return };
        let may_create =
            matches!(call, PathCall::Open { flags, .. } if *flags as i32 & libc::O_CREAT != 0);
        if target.entry.is_none() && (may_create || is_exclusive_creation(call)) {
            self.names.insert(name.clone(), is_exclusive_creation(call));
        }
    }

    /// Records that `process_id` has locked its `descriptor`.
    pub fn record_lock(&mut self, process_id: u32, descriptor: u32) {
        if let Ok(path) = fs::read_link(format!("/proc/{process_id}/fd/{descriptor}"))
            && let Some(file) = parse_path(path.as_os_str().as_bytes(), None, false)
            && let Some(name) = OutputName::from_path(&file.name)
        {
            self.names.entry(name).and_modify(|is_exclusive| *is_exclusive = true);
        }
    }

    /// Tells the publisher which new names are still locked, since an equal file of another process is then
    /// no substitute. Call it before [`Self::find_collision`].
    pub fn claim_locked_names(&self, workspace: &mut Workspace, locks: &LockTable) -> Result<()> {
        let mut names = locks.list_locked_names();
        names.retain(|name| self.names.contains_key(name));
        names.iter().try_for_each(|name| workspace.add_event(name, EventKind::ClaimName))
    }

    /// Returns an exclusive name that another process has created too, and forgets all names. Call it
    /// before each seal.
    pub fn find_collision(
        &mut self,
        workspace: &Workspace,
        is_final: bool,
    ) -> Result<Option<OutputName>> {
        let names = std::mem::take(&mut self.names);
        nfs::run_in_snapshot(|| {
            for (name, is_exclusive) in names {
                if is_exclusive
                    && !workspace.is_mpi_scratch_file(&name)
                    && has_collision(workspace, &name, is_final)?
                {
                    return Ok(Some(name));
                }
            }
            Ok(None)
        })
    }
}

/// Returns whether the `command` of a standard tool creates a name exclusively only to learn that it exists.
fn accepts_existing_name(command: &str) -> bool {
    let mut arguments = command.split('\0');
    let program = arguments.next().and_then(|path| path.rsplit('/').next());
    let mut has_option = |letter: char, long_name: &str| {
        arguments.any(|argument| match argument.strip_prefix("--") {
            Some(name) => name == long_name,
            None => argument.starts_with('-') && argument.contains(letter),
        })
    };
    match program {
        Some("cp" | "mv") => !has_option('n', "no-clobber"),
        Some("mkdir") => has_option('p', "parents"),
        Some("ln") => has_option('f', "force"),
        program => matches!(program, Some("install" | "tar")),
    }
}

impl Workspace {
    /// Tells the publisher that the caller has created `name` exclusively, and may rely on that.
    pub fn record_exclusive_creation(&mut self, name: &OutputName) -> Result<()> {
        let command = fs::read(format!("/proc/{}/cmdline", self.journal_writer.process_id));
        if command.is_ok_and(|command| accepts_existing_name(&String::from_utf8_lossy(&command))) {
            return Ok(());
        }
        self.add_event(name, EventKind::ClaimName)
    }

    /// Returns the staged path for the new directory or symbolic link `name`.
    pub fn create_exclusive_entry(
        &mut self,
        name: &OutputName,
        is_directory: bool,
    ) -> Result<PathBuf> {
        let path = self.create_entry(name, is_directory, NameEvent::Update)?;
        self.record_exclusive_creation(name).map(|()| path)
    }
}

fn has_collision(workspace: &Workspace, name: &OutputName, is_final: bool) -> Result<bool> {
    // Behind a whiteout or a tombstone is the entry that the program has removed.
    if workspace.find_published(name)?.is_none()
        || workspace.read_whiteout(name)?.is_some()
        || read_marker(&workspace.directory.get_tombstone_path(name))?.is_some()
    {
        return Ok(false);
    }
    let Some(entry) = workspace.find_staged(name)? else { return Ok(false) };
    // Jobs that stop at one time limit all run `mkdir -p restarts`, and have no time for a rollback.
    Ok(!(is_final && entry.metadata.is_dir() && !list_directory(&entry.path)?.is_empty()))
}
