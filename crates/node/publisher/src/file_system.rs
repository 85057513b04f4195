//! Refuses an output directory on a file system on which staging would be unsafe.

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;

use crate::directory::{
    OutputDirectory, find_metadata, generate_unique_name, read_marker, remove_tree_if_present,
};
use crate::error::{IoContext, IoTolerance, OutputError, Result};
use crate::nfs;

/// The `statfs` types whose clients see each other's changes: NFS with the help of `crate::nfs`.
const SHAREABLE_TYPES: [(u32, &str); 9] = [
    (0x6969, "NFS"),
    (0x0bd0_0bd0, "Lustre"),
    (0x4750_4653, "GPFS"),
    (0x1983_0326, "BeeGFS"),
    (0x00c3_6400, "CephFS"),
    (0xaad7_aaea, "PanFS"),
    (0x1803_1977, "WekaFS"),
    (0x0116_1970, "GFS2"),
    (0x7461_636f, "OCFS2"),
];
/// A marker in the staging directory that identifies the mount of the first node.
const FIRST_MOUNT_NAME: &str = "first-mount";

/// Markers in the staging directory with the boot id of the first node's host, and of any other.
const FIRST_HOST_NAME: &str = "first-host";
const OTHER_HOST_NAME: &str = "other-host";

fn refuse_file_system(directory: &Path, reason: String) -> OutputError {
    OutputError::UnsafeFileSystem { path: directory.into(), reason }
}

/// Fails unless `staging`, which serves `directory`, supports every operation that publishing relies on.
pub fn check_operations(staging: &Path, directory: &Path) -> Result<()> {
    let probe = staging.join(generate_unique_name("probe"));
    let [first, second] = ["first", "second"].map(|name| probe.join(name));
    fs::create_dir(&probe).and_then(|()| fs::write(&first, [])).context("create", &first)?;
    let results: [(_, io::Result<()>); 3] = [
        ("hard links", fs::hard_link(&first, probe.join("link"))),
        ("symbolic links", symlink("value", &second)),
        ("renames that replace a file", fs::rename(&second, &first)),
    ];
    let ignores_case = find_metadata(&probe.join("FIRST"))?.is_some();
    remove_tree_if_present(&probe)?;
    for (feature, result) in results {
        match result.context("test", &probe) {
            // An outage or a full disk says nothing about the feature.
            Err(error) if error.may_be_transient() => return Err(error),
            Err(OutputError::Io { cause, .. }) => {
                return Err(refuse_file_system(directory, format!("lacks {feature}: {cause}")));
            }
            result => result?,
        }
    }
    if ignores_case {
        return Err(refuse_file_system(directory, "ignores the case of names".into()));
    }
    Ok(())
}

fn is_shareable_type(kind: u32) -> bool {
    SHAREABLE_TYPES.iter().any(|&(number, _)| number == kind)
}

pub(crate) fn is_on_shareable_file_system(file: &fs::File) -> io::Result<bool> {
    Ok(is_shareable_type(rustix::fs::fstatfs(file)?.f_type as u32))
}

/// Returns why the file system of `path` cannot be shared by several mounts, if it cannot.
fn find_sharing_obstacle(path: &Path) -> Result<Option<String>> {
    let kind = rustix::fs::statfs(path).map_err(io::Error::from).context("inspect", path)?.f_type;
    let names = SHAREABLE_TYPES.map(|(_, name)| name).join(", ");
    Ok((!is_shareable_type(kind as u32)).then(|| {
        format!("(type {kind:#x}) is none of those whose mounts are known to see each other's changes ({names})")
    }))
}

/// Returns whether the agents of one job may use `path` from several hosts.
pub fn is_shareable(path: &Path) -> Result<bool> {
    Ok(find_sharing_obstacle(path)?.is_none())
}

/// Stores `value` in the marker `name` unless it has a value, and returns whether they are equal.
fn match_marker(directory: &OutputDirectory, name: &str, value: &str) -> Result<bool> {
    let path = directory.staging.join(name);
    // The staging directory is absent once the job has ended.
    match nfs::use_current_entry(&path, || symlink(value, &path)).tolerate(io::ErrorKind::NotFound)
    {
        Ok(_) => Ok(true),
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            Ok(read_marker(&path)?.is_none_or(|first_value| first_value == Path::new(value)))
        }
        Err(error) => Err(error).context("create", &path),
    }
}

/// Returns a value that is equal for the processes of one running kernel.
pub fn read_boot_id() -> Result<String> {
    let path = Path::new("/proc/sys/kernel/random/boot_id");
    Ok(fs::read_to_string(path).context("read", path)?.trim().into())
}

/// Fails if another node uses another mount of a file system whose caches can hide its changes.
pub fn check_sharing(directory: &OutputDirectory) -> Result<()> {
    let root = &directory.root;
    let boot_id = &read_boot_id()?;
    let Some(obstacle) = find_sharing_obstacle(root)? else {
        if !match_marker(directory, FIRST_HOST_NAME, boot_id)? {
            match_marker(directory, OTHER_HOST_NAME, boot_id)?;
        }
        return Ok(());
    };
    let mount = format!("{boot_id}-{}", root.metadata().context("inspect", root)?.dev());
    match match_marker(directory, FIRST_MOUNT_NAME, &mount)? {
        true => Ok(()),
        false => {
            Err(refuse_file_system(root, format!("is mounted more than once, and {obstacle}")))
        }
    }
}

/// Fails if the job has several hosts, which may not all see the same files in the directory `path`.
pub fn check_shared_directory(directory: &OutputDirectory, path: &Path) -> Result<()> {
    match find_sharing_obstacle(path)? {
        Some(obstacle) if find_metadata(&directory.staging.join(OTHER_HOST_NAME))?.is_some() => {
            Err(OutputError::Unprotected(format!(
                "the program writes in {path}, whose file system {obstacle}; write on a shared file \
                 system, or pass --unprotected-directory {path} to accept that a rollback does not \
                 undo these writes",
                path = path.display()
            )))
        }
        _ => Ok(()),
    }
}
