//! Stops a resumed rank that starts a file anew which it held open at the restored cut, or that
//! writes another file instead.
//!
//! The former opens the file on first use, after its first checkpoint call. Continuing the file
//! instead would repeat a header, and would undo a deliberate replacement.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use respare_output_client::protocol::{FilePosition, PathCall};

use crate::error::{IoContext, OutputError, Result};
use crate::location::Location;
use crate::name::OutputName;
use crate::path_calls::is_write_open;
use crate::unstaged::{FileVersion, get_version};
use crate::workspace::Workspace;

/// At most this many bytes before the saved position show whether a file was overwritten.
const MAX_TAIL_BYTES: u64 = 4096;

struct UnopenedFile {
    name: OutputName,
    position: FilePosition,
    /// The version and the tail at an open that neither truncates nor appends.
    reopened: Option<(FileVersion, Vec<u8>)>,
}

/// The files that one rank held at the restored cut, and has not continued since.
#[derive(Default)]
pub struct UnopenedFiles {
    files: Vec<UnopenedFile>,
    /// The files that the rank holds now but did not hold then, with their restored versions.
    substitutes: Vec<(OutputName, FileVersion)>,
}

impl UnopenedFile {
    /// Returns the bytes before the saved position, without the first half, where a header may
    /// change. Returns none if the file is shorter.
    fn read_tail(&self, path: &Path) -> Result<Vec<u8>> {
        let length = MAX_TAIL_BYTES.min(self.position.offset.div_ceil(2));
        let (file, mut tail) = (File::open(path).context("open", path)?, vec![0; length as usize]);
        let result = file.read_exact_at(&mut tail, self.position.offset - length);
        Ok(result.map_or(Vec::new(), |()| tail))
    }

    fn create_substitution_error(&self, substitute: &OutputName) -> OutputError {
        OutputError::Unprotected(format!(
            "\"{}\" was open at the restored checkpoint, but the resumed program writes \"{substitute}\" \
             instead; before its first checkpoint call, it must open the file that was open then",
            self.name
        ))
    }

    fn create_error(&self) -> OutputError {
        OutputError::Unprotected(format!(
            "\"{}\" was open at the restored checkpoint, and the program starts it anew after its \
             first checkpoint call, which would lose the earlier content; open it before that \
             call, open it for appending, or close it before each checkpoint call",
            self.name
        ))
    }
}

impl UnopenedFiles {
    /// Compares the saved `positions` with the `held_names` at the first checkpoint call.
    pub fn new(
        workspace: &Workspace,
        positions: Vec<FilePosition>,
        held_names: &BTreeSet<Vec<u8>>,
    ) -> Result<Self> {
        let parse_name = |name: &[u8]| OutputName::from_path(Path::new(OsStr::from_bytes(name)));
        let mut substitutes = Vec::new();
        let names =
            held_names.iter().filter(|name| positions.iter().all(|saved| saved.name != **name));
        for name in
            names.filter_map(|name| parse_name(name)).filter(|name| !name.is_mpi_scratch_file())
        {
            substitutes.extend(
                workspace.find_staged(&name)?.map(|entry| (name, get_version(&entry.metadata))),
            );
        }
        let positions = positions.into_iter().filter(|saved| !held_names.contains(&saved.name));
        let files = positions.filter_map(|position| {
            Some(UnopenedFile { name: parse_name(&position.name)?, position, reopened: None })
        });
        let files = Vec::from_iter(files);
        // A program may open the next file of a series here, if the restored step starts that file.
        // That is not the case if it has renamed the held file, or has searched for an unused name.
        let may_start_series = files.iter().all(|file| {
            !file.position.is_renamed && !workspace.inspected_names.contains(&file.name)
        });
        substitutes.retain(|(_, (length, ..))| *length > 0 || !may_start_series);
        Ok(Self { files, substitutes })
    }

    /// Returns the positions, which the next epoch must save again.
    pub fn list_positions(&self) -> impl Iterator<Item = FilePosition> {
        self.files.iter().map(|file| file.position.clone())
    }

    /// Checks `call` before it is served. Returns whether [`Self::check_writes`] must follow it.
    pub fn check_call(&mut self, workspace: &Workspace, call: &PathCall) -> Result<bool> {
        let (path, flags) = match call {
            _ if self.files.is_empty() => return Ok(false),
            PathCall::Open { path, flags } if is_write_open(*flags as i32) => {
                (path, Some(*flags as i32))
            }
            PathCall::Rename { source, .. } => (source, None),
            _ => return Ok(false),
        };
        let Location::Staged { name, .. } = workspace.locate_path(path, true)? else {
            return Ok(false);
        };
        // A `WRITE` to a Fortran unit that is not connected opens `fort.N`.
        let is_implicit_name = |number| name.as_path().ends_with(format!("fort.{number}"));
        let mut files = self.files.iter().filter(|file| file.name != name);
        if let Some(file) =
            files.find(|file| file.position.unit_number.is_some_and(is_implicit_name))
        {
            return Err(file.create_substitution_error(&name));
        }
        self.check_writes(workspace)?;
        let Some(index) = self.files.iter().position(|file| file.name == name) else {
            return Ok(false);
        };
        let file = &mut self.files[index];
        match (flags, workspace.find_entry(&name)?) {
            (Some(flags), None) if flags & libc::O_CREAT == 0 => return Ok(false),
            (Some(_), None) => return Err(file.create_error()),
            (Some(flags), Some(entry)) if entry.metadata.len() > 0 => {
                if flags & (libc::O_TRUNC | libc::O_EXCL) != 0 {
                    return Err(file.create_error());
                }
                if flags & libc::O_APPEND == 0 && file.position.is_sequential {
                    file.reopened =
                        Some((get_version(&entry.metadata), file.read_tail(&entry.path)?));
                    return Ok(true);
                }
            }
            _ => {}
        }
        self.files.retain(|file| file.name != name);
        Ok(false)
    }

    /// Fails if the rank has written to a substitute, or has reopened a sequential file and then
    /// written it from its start.
    pub fn check_writes(&mut self, workspace: &Workspace) -> Result<()> {
        if let Some(file) = self.files.iter().find(|file| file.reopened.is_none()) {
            for (name, version) in &self.substitutes {
                if workspace
                    .find_staged(name)?
                    .is_some_and(|entry| get_version(&entry.metadata) != *version)
                {
                    return Err(file.create_substitution_error(name));
                }
            }
        }
        for file in std::mem::take(&mut self.files) {
            let entry =
                if file.reopened.is_some() { workspace.find_staged(&file.name)? } else { None };
            match (&file.reopened, entry) {
                (Some((version, tail)), Some(entry))
                    if *version != get_version(&entry.metadata) =>
                {
                    if entry.metadata.len() <= file.position.offset
                        || file.read_tail(&entry.path)? != *tail
                    {
                        return Err(file.create_error());
                    }
                }
                _ => self.files.push(file),
            }
        }
        Ok(())
    }
}
