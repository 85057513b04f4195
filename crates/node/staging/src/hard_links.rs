//! Gives the names of a published file with several hard links one working copy.
//!
//! | Marker in the generation's directory | Value |
//! |---|---|
//! | `linked/INODE` | The name through which the program has first written the file. |
//! | `markers/KEY.linked` | Another name through which it has written that working copy since the last seal. |

use std::os::unix::fs::MetadataExt;

use respare_output_client::protocol::PathCall;
use respare_publisher::directory::{find_metadata, read_marker, remove_file_if_present};
use respare_publisher::error::{OutputError, Result};
use respare_publisher::name::OutputName;

use crate::location::{Location, ResolvedPath};
use crate::path_calls::is_write_open;
use crate::rounds::Usages;
use crate::workspace::{Entry, Layer, Workspace};

const LINKED_NAME: &str = "linked";

impl Workspace {
    /// Redirects `target`, that of `call`, to the name that has the working copy of its file.
    pub fn follow_hard_link(&self, call: &PathCall, target: &mut ResolvedPath) -> Result<()> {
        let is_write = match *call {
            PathCall::Open { flags, .. } if flags as i32 & libc::O_EXCL == 0 => {
                is_write_open(flags as i32)
            }
            PathCall::Inspect { .. } => false,
            _ => return Ok(()),
        };
        let (Location::Staged { name, .. }, Some(entry)) =
            (&mut target.location, &mut target.entry)
        else {
            return Ok(());
        };
        if entry.layer != Layer::Published
            || !entry.metadata.is_file()
            || entry.metadata.nlink() <= 1
        {
            return Ok(());
        }
        let marker = self.root.join(LINKED_NAME).join(entry.metadata.ino().to_string());
        if let Some(first_name) = read_marker(&marker)?.as_deref().and_then(OutputName::from_path)
            && first_name != *name
            && let Some(copy) = self.find_linked_copy(&first_name, entry)?
        {
            if is_write {
                self.create_marker(
                    &self.get_marker_path(&first_name, LINKED_NAME),
                    name.as_path(),
                )?;
            }
            (*name, *entry) = (first_name, copy);
        } else if is_write {
            self.replace_marker(&marker, name.as_path())?;
        }
        Ok(())
    }

    /// Returns the working copy of `name`, if it stands for the published `file`.
    fn find_linked_copy(&self, name: &OutputName, file: &Entry) -> Result<Option<Entry>> {
        let get_id = |entry: &Entry| (entry.metadata.dev(), entry.metadata.ino());
        if self.find_published(name)?.is_none_or(|other| get_id(&other) != get_id(file))
            || self.has_new_identity(name)?
        {
            return Ok(None);
        }
        self.find_staged(name)
    }

    /// Fails if the seal would lose what the program has written through another name. Call it at each seal.
    pub fn check_linked_copies(&self, usages: &Usages) -> Result<()> {
        if find_metadata(&self.root.join(LINKED_NAME))?.is_none() {
            return Ok(());
        }
        for (name, usage) in usages {
            let marker = self.get_marker_path(name, LINKED_NAME);
            let Some(other_name) = read_marker(&marker)? else { continue };
            if usage.history.is_unlinked && usage.has_unsealed_copy {
                return Err(OutputError::Unprotected(format!(
                    "the program writes both \"{name}\" and its hard link {other_name:?}, and then removes or \
                     renames \"{name}\"; replace one of them with a copy or a symbolic link"
                )));
            } else if !usage.is_open {
                remove_file_if_present(&marker)?;
            }
        }
        Ok(())
    }
}
