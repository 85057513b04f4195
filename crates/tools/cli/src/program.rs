//! The executables of a job, as they were at its start.
//!
//! An agent that joins later gets their description from the job, and runs the job's versions of the files
//! that the user has rebuilt or removed since.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, ensure};
use respare_agent::admin::AdminRequest;
use respare_process_manager::MpiSettings;
use respare_types::ranks::SnapshotKind;
use serde::{Deserialize, Serialize};

use crate::executables::HeldProgram;
use crate::monitor::{JobLocation, JobView};
use crate::options::JobOptions;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Executable {
    /// An absolute path.
    pub path: PathBuf,
    pub rank_ranges: Vec<Range<u32>>,
    pub digest: u64,
    /// False for a script.
    pub is_binary: bool,
    /// `None` unless the ranks can be images, which depend on these files.
    pub libraries: Option<Vec<PathBuf>>,
}

/// What does not depend on the agent's host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProgramDescription {
    /// The first word of the command.
    pub name: OsString,
    pub digest: u64,
    pub executables: Vec<Executable>,
    pub mpi: MpiSettings,
    /// `None` if only the running program can tell.
    pub snapshot: Option<SnapshotKind>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Program {
    pub description: ProgramDescription,
    pub held_programs: Vec<HeldProgram>,
    /// `Fingerprint::host`.
    pub host_properties: BTreeMap<String, String>,
}

pub fn compute_digest(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(
        *blake3::hash(bytes).as_bytes().first_chunk().expect("a digest has 32 bytes"),
    )
}

impl ProgramDescription {
    /// Adds another program of the colon form.
    pub fn merge(&mut self, other: Self) -> anyhow::Result<()> {
        self.digest =
            compute_digest([self.digest, other.digest].map(u64::to_le_bytes).as_flattened());
        self.executables.extend(other.executables);
        self.snapshot = self.snapshot.or(other.snapshot);
        Ok(self.mpi.merge_program(other.mpi)?)
    }

    /// Opens the files. A key of `first_versions` is read at its value.
    pub fn open_files(
        self,
        first_versions: &BTreeMap<PathBuf, PathBuf>,
    ) -> anyhow::Result<Program> {
        let get_source = |path: &PathBuf| first_versions.get(path).unwrap_or(path).clone();
        let mut held_programs = Vec::new();
        let mut host_properties =
            BTreeMap::from([("architecture".to_owned(), std::env::consts::ARCH.to_owned())]);
        for Executable { path, rank_ranges, is_binary, libraries, .. } in &self.executables {
            // A script would get another `$0`.
            if *is_binary {
                let file = File::open(get_source(path))?;
                held_programs.push(HeldProgram::new(rank_ranges.clone(), path.clone(), file)?);
            }
            let Some(libraries) = libraries else { continue };
            let sources = Vec::from_iter(libraries.iter().map(get_source));
            let properties = respare_image_launcher::describe_host(&sources);
            for (name, mut value) in properties.context("cannot describe this host")? {
                for (path, source) in first_versions {
                    let [path, source] = [path, source].map(|it| format!("{}@", it.display()));
                    value = value.replace(&source, &path);
                }
                let words = host_properties.entry(name).or_insert_with(|| value.clone());
                if *words != value {
                    *words += &format!(" {value}");
                }
            }
        }
        Ok(Program { description: self, held_programs, host_properties })
    }
}

impl JobOptions {
    /// Like `inspect_programs`, for an agent that joins the running job. `secret_file` replaces the job's own.
    pub fn inspect_running_programs(
        &self,
        secret_file: Option<PathBuf>,
    ) -> anyhow::Result<Program> {
        let location = JobLocation::new(self.output_directory.clone(), secret_file);
        // The coordinator refuses an agent whose own files differ.
        let Ok(view) = location.send_request(AdminRequest::Status) else {
            return self.inspect_programs();
        };
        match self.open_first_versions(&view) {
            Ok(Some(program)) => return Ok(program),
            Ok(None) => {}
            Err(error) => tracing::warn!("cannot get the job's version of the program: {error:#}"),
        }
        self.inspect_programs()
    }

    /// Returns `None` unless this command names the job's program, and some of its files are replaced.
    fn open_first_versions(&self, view: &JobView) -> anyhow::Result<Option<Program>> {
        // The agents hold the files once an epoch is saved.
        if view.state.saved.is_none() {
            return Ok(None);
        }
        let description: ProgramDescription =
            postcard::from_bytes(&view.fetch_program(self.get_start_timeout())?)?;
        let name = &self.command[0];
        if *name != description.name && absolute(name)? != description.executables[0].path {
            return Ok(None);
        }
        let paths = description.executables.iter().flat_map(|executable| {
            executable.libraries.iter().flatten().chain([&executable.path]).map(PathBuf::as_path)
        });
        let first_versions =
            respare_supervisor::find_first_versions(&self.output_directory, view.state.job, paths)?;
        let Some(replaced_path) = first_versions.keys().next().cloned() else { return Ok(None) };
        for Executable { path, digest, is_binary, .. } in &description.executables {
            let source: &Path = first_versions.get(path).unwrap_or(path);
            let bytes =
                std::fs::read(source).with_context(|| format!("cannot read {}", path.display()))?;
            ensure!(
                compute_digest(&bytes) == *digest,
                "{} has changed, and the job has no copy",
                path.display()
            );
            ensure!(
                *is_binary || path.exists(),
                "the script {} is removed; create it again",
                path.display()
            );
        }
        crate::console::print_diagnostic(&format!(
            "{} has changed since the job started; the ranks keep the first version",
            replaced_path.display()
        ));
        description.open_files(&first_versions).map(Some)
    }
}
