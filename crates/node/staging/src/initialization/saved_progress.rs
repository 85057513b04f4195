//! What the repeated commands of one worker's ranks must reproduce. It is part of the output record, so it
//! belongs to exactly one epoch and needs no shared file system.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};

use procfs::process::{MMPermissions, MMapPath, Process};
use respare_publisher::error::Result;
use respare_publisher::record::encode;
use respare_types::Rank;

use super::command::SavedCommand;
use super::divergence::report_divergence;
use crate::client::Client;
use crate::code_files::{FileVersion, is_version_held, open_version};
use crate::outside::is_installed;
use crate::timeline::Clients;
use crate::workspace::Workspace;

type CodeVersions = BTreeMap<OsString, FileVersion>;

#[derive(Default)]
pub struct SavedProgress {
    commands: BTreeMap<Rank, SavedCommand>,
    /// The code files that a successor does not find in the lists of `code_files`: those that ranks have mapped
    /// from the system's directories, and all if there is no shared file system.
    code_versions: CodeVersions,
    /// The temporary files that steps have written; see `step_files`.
    pub step_paths: Vec<OsString>,
    /// Whether a rank has got a new process in this generation.
    has_new_process: bool,
}

impl SavedProgress {
    /// `bytes` are those of the resumed epoch.
    pub fn load(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            let code_versions: CodeVersions;
            (self.commands, code_versions, self.step_paths) =
                postcard::from_bytes(bytes).expect("a verified record is well formed");
            self.code_versions.extend(code_versions);
        }
    }

    pub fn get_command(&mut self, rank: Rank) -> &SavedCommand {
        self.commands.entry(rank).or_default()
    }

    /// Runs when `process_id` becomes a rank with regions.
    pub fn add_new_process(&mut self, process_id: u32) {
        self.has_new_process = true;
        self.add_mapped_files(process_id);
    }

    pub fn add_code_files<'a>(&mut self, files: impl Iterator<Item = (&'a OsStr, FileVersion)>) {
        self.code_versions.extend(files.map(|(path, version)| (path.into(), version)));
    }

    fn add_mapped_files(&mut self, process_id: u32) {
        // A process that has exited resumes nothing.
        let maps = Process::new(process_id as i32).and_then(|process| process.maps());
        for map in maps.into_iter().flatten() {
            if let MMapPath::Path(path) = map.pathname
                && map.perms.contains(MMPermissions::EXECUTE)
                && is_installed(&path)
                && !self.code_versions.contains_key(path.as_os_str())
                && let Some((_, version)) = open_version(&path)
            {
                self.code_versions.insert(path.into(), version);
            }
        }
    }

    /// Runs at the end of a seal's round. The result is empty for images.
    pub fn encode_update(&mut self, workspace: &Workspace, clients: &Clients) -> Result<Vec<u8>> {
        if clients.values().all(Client::uses_images) {
            return Ok(Vec::new());
        }
        for (&rank, client) in clients {
            client
                .command
                .update_saved_command(workspace, self.commands.entry(rank).or_default())?;
            client.rank_process_id.inspect(|&id| self.add_mapped_files(id));
        }
        workspace.update_outside_copies(clients)?;
        Ok(encode(&(&self.commands, &self.code_versions, &self.step_paths)))
    }

    /// Call it once all local ranks have repeated their initialization, before the reset's round.
    pub fn check_repetition(&self, workspace: &Workspace, clients: &Clients) -> Result<()> {
        workspace.check_repeated_names(|name| {
            clients.values().any(|client| client.command.has_running_writer(name))
        })?;
        // A step can load the file later. A process that has rolled back in place has it still.
        for (path, &expected) in self.code_versions.iter().filter(|_| self.has_new_process) {
            if open_version(path.as_ref()).is_some_and(|(_, actual)| actual != expected)
                && !is_version_held(&workspace.directory, path, expected)?
            {
                return Err(report_divergence(format!("would load another build of {path:?}")));
            }
        }
        for (&rank, client) in clients {
            let Some(saved) = self.commands.get(&rank) else { continue };
            client.command.check_repetition(workspace, rank, saved)?;
        }
        workspace.update_outside_copies(clients)
    }
}
