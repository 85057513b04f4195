//! Refuses an output directory on a file system on which staging would be unsafe.

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;

use crate::directory::{
    OutputDirectory, find_metadata, generate_unique_name, read_marker, remove_tree_if_present,
};
use crate::error::{IoContext, IoTolerance, OutputError, Result};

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

fn refuse_file_system(directory: &OutputDirectory, reason: String) -> OutputError {
    OutputError::UnsafeFileSystem { path: directory.root.clone(), reason }
}

/// Fails unless the staging directory supports every operation that publishing relies on.
pub fn check_operations(directory: &OutputDirectory) -> Result<()> {
    let probe = directory.staging.join(generate_unique_name("probe"));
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
        result
            .map_err(|error| refuse_file_system(directory, format!("lacks {feature}: {error}")))?;
    }
    if ignores_case {
        return Err(refuse_file_system(directory, "ignores the case of names".into()));
    }
    Ok(())
}

/// Fails if another node uses another mount of a file system whose caches can hide its changes.
pub fn check_sharing(directory: &OutputDirectory) -> Result<()> {
    let root = &directory.root;
    let kind = rustix::fs::statfs(root).map_err(io::Error::from).context("inspect", root)?.f_type;
    if SHAREABLE_TYPES.iter().any(|&(number, _)| number == kind as u32) {
        return Ok(());
    }
    let boot_id_path = Path::new("/proc/sys/kernel/random/boot_id");
    let boot_id = fs::read_to_string(boot_id_path).context("read", boot_id_path)?;
    let mount = format!("{}-{}", boot_id.trim(), root.metadata().context("inspect", root)?.dev());
    let path = directory.staging.join(FIRST_MOUNT_NAME);
    // The staging directory is absent once the job has ended.
    let first_mount = match symlink(&mount, &path).tolerate(io::ErrorKind::NotFound) {
        Ok(_) => return Ok(()),
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => read_marker(&path)?,
        Err(error) => return Err(error).context("create", &path),
    };
    if first_mount.is_some_and(|first_mount| first_mount == Path::new(&mount)) {
        return Ok(());
    }
    let names = SHAREABLE_TYPES.map(|(_, name)| name).join(", ");
    let reason = format!(
        "(type {kind:#x}) is mounted more than once, and is none of those whose mounts are known \
         to see each other's changes ({names})"
    );
    Err(refuse_file_system(directory, reason))
}
