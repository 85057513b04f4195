//! Detects that a wrapper script's open file or working directory has lost its name.
//!
//! A repeated script opens the first name again, so its later output would go to another file.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use respare_output_client::open_files::list_open_files;
use respare_publisher::error::Result;
use respare_publisher::name::OutputName;

use super::lineage::Lineage;
use crate::workspace::Workspace;

struct HeldFile {
    name: OutputName,
    /// In `/proc`.
    descriptor_path: PathBuf,
    inode: u64,
}

/// What the ancestors of a rank have held when it joined its agent.
#[derive(Default)]
pub struct WrapperHandles {
    files: Vec<HeldFile>,
    directories: BTreeSet<OutputName>,
}

impl WrapperHandles {
    pub fn read(workspace: &Workspace, rank: &Lineage) -> Self {
        let mut handles = Self::default();
        // A process that has exited writes nothing more.
        for id in rank.list_ancestors().iter().map(|process| process.id) {
            let files = list_open_files(id).into_iter().flatten().filter(|file| file.is_writable);
            handles.files.extend(files.filter_map(|file| {
                let descriptor_path = PathBuf::from(format!("/proc/{id}/fd/{}", file.descriptor?));
                let inode = descriptor_path.metadata().ok()?.ino();
                Some(HeldFile { name: OutputName::from_path(&file.name)?, descriptor_path, inode })
            }));
            let directory = std::fs::read_link(format!("/proc/{id}/cwd")).ok();
            let name = directory.and_then(|path| workspace.find_kernel_path_name(&path));
            let names = std::iter::successors(name, OutputName::get_parent);
            handles.directories.extend(names.filter(|name| !name.is_root()));
        }
        // The script itself has removed and created these.
        handles.directories.retain(|name| matches!(workspace.read_whiteout(name), Ok(None)));
        handles
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.directories.is_empty()
    }

    /// Lists the names that no longer lead to their handles. A removed file for which `is_removed_again`
    /// holds is omitted.
    pub fn list_displaced_names(
        &self,
        workspace: &Workspace,
        is_removed_again: impl Fn(&OutputName) -> bool,
    ) -> Result<BTreeSet<OutputName>> {
        let mut names = BTreeSet::new();
        for HeldFile { name, descriptor_path, inode } in &self.files {
            if let Some(file) = descriptor_path.metadata().ok().filter(|it| it.ino() == *inode)
                && !(file.nlink() == 0 && is_removed_again(name))
                && workspace.find_staged(name)?.is_none_or(|it| it.metadata.ino() != *inode)
            {
                names.insert(name.clone());
            }
        }
        for name in &self.directories {
            if workspace.read_whiteout(name)?.is_some() {
                names.insert(name.clone());
            }
        }
        Ok(names)
    }
}
