//! Undoes a restart writer's change of a pointer: a file or a link that holds only a path in the writer's directory in RAM.
//!
//! That path is invalid after the checkpoint. The writer's other changes stay, since they can be buffered results.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

const MAX_POINTER_BYTES: u64 = 4096;

/// The writer of another rank can remove or create the name at any time.
fn tolerate_other_writer<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => {
            Ok(T::default())
        }
        result => result,
    }
}

/// The state of a name that can be a pointer.
#[derive(Serialize, Deserialize)]
pub enum PointerState {
    Absent,
    /// serde cannot encode a time before 1970, so that is `None`.
    File {
        content: Vec<u8>,
        modified_at: Option<SystemTime>,
    },
    Link {
        target: Vec<u8>,
    },
}

impl PointerState {
    /// Returns `None` if `path` is no pointer, by its type or length.
    pub fn read(path: &Path) -> io::Result<Option<Self>> {
        tolerate_other_writer(Self::read_entry(path))
    }

    fn read_entry(path: &Path) -> io::Result<Option<Self>> {
        let metadata = match path.symlink_metadata() {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                return Ok(Some(Self::Absent));
            }
            result => result?,
        };
        if metadata.is_symlink() {
            return Ok(Some(Self::Link {
                target: fs::read_link(path)?.into_os_string().into_vec(),
            }));
        } else if !metadata.is_file() || metadata.len() > MAX_POINTER_BYTES {
            return Ok(None);
        }
        let modified_at = metadata.modified().ok().filter(|&time| time >= SystemTime::UNIX_EPOCH);
        match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(None),
            content => Ok(Some(Self::File { content: content?, modified_at })),
        }
    }

    fn get_text(&self) -> &[u8] {
        match self {
            Self::Absent => &[],
            Self::File { content: text, .. } | Self::Link { target: text } => text,
        }
    }
}

/// A staged name that a restart writer has changed.
#[derive(Serialize, Deserialize)]
pub struct WriterChange {
    pub path: OsString,
    pub previous_state: PointerState,
}

impl WriterChange {
    /// Restores the previous state if the writer has replaced it by nothing but a path in `directory`.
    pub(super) fn undo_pointer_update(self, directory: &Path) -> io::Result<()> {
        tolerate_other_writer(self.restore_pointer(directory))
    }

    fn restore_pointer(self, directory: &Path) -> io::Result<()> {
        let (path, directory) = (Path::new(&self.path), directory.as_os_str().as_bytes());
        let Some(state) = PointerState::read(path)? else { return Ok(()) };
        let is_pointer =
            state.get_text().trim_ascii().strip_prefix(directory).is_some_and(|rest| {
                matches!(rest, [] | [b'/', ..]) && !rest.iter().any(u8::is_ascii_whitespace)
            });
        if !is_pointer {
            return Ok(());
        }
        let is_file = |state: &PointerState| matches!(state, PointerState::File { .. });
        if !is_file(&state)
            || !is_file(&self.previous_state)
            || path.metadata()?.permissions().readonly()
        {
            fs::remove_file(path)?;
        }
        match self.previous_state {
            PointerState::Absent => Ok(()),
            PointerState::Link { target } => symlink(OsString::from_vec(target), path),
            PointerState::File { content, modified_at } => {
                fs::write(path, content)?;
                // Only the owner may set the time.
                modified_at
                    .inspect(|&time| _ = File::open(path).and_then(|it| it.set_modified(time)));
                Ok(())
            }
        }
    }
}
