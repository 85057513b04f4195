//! Lets the launcher start the job's own build of respare, even after an installation has replaced it.
//!
//! A worker whose executable has been replaced links to it in the directory of its generation. A shell on each
//! host then finds that link.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use crate::context::GenerationContext;
use crate::own_executable::{EXECUTABLE_LINK, find_own_executable};

const LINK_NAME: &str = "executable";
/// Its `$0` is the installed path, and its arguments are the directories of the links, `end`, and those of respare. On
/// the other hosts, another user can create such a directory.
const SELECTION_SCRIPT: &str = concat!(
    r#"respare_path=$0; while [ "$1" != end ]; do "#,
    r#"[ -O "$1" ] && [ ! -L "$1" ] && [ -x "$1/executable" ] && respare_path=$1/executable; "#,
    r#"shift; done; shift; exec "$respare_path" "$@""#,
);

/// Returns the path of this executable, at which an installation may since have put another file.
fn find_installed_executable() -> io::Result<PathBuf> {
    let path = std::env::current_exe()?;
    Ok(match path.as_os_str().as_bytes().strip_suffix(b" (deleted)") {
        Some(original) if !path.exists() => OsStr::from_bytes(original).into(),
        _ => path,
    })
}

pub(super) struct Executables {
    /// The path for worker 0's own host.
    pub local_path: PathBuf,
    /// The command that the launcher starts on all hosts, without the arguments of respare.
    pub proxy_command: Vec<OsString>,
}

impl Executables {
    /// All workers must call it.
    pub async fn gather(context: &GenerationContext) -> io::Result<Self> {
        let installed_path = find_installed_executable()?;
        let read_id = |path: &Path| path.metadata().ok().map(|file| (file.dev(), file.ino()));
        let own_id = read_id(EXECUTABLE_LINK.as_ref());
        let (mut local_path, mut directory) = (installed_path.clone(), Vec::new());
        if own_id.is_none() || own_id != read_id(&installed_path) {
            let mut target = find_own_executable();
            if target == Path::new(EXECUTABLE_LINK) {
                target = format!("/proc/{}/exe", std::process::id()).into();
            }
            local_path = context.directory.join(LINK_NAME);
            symlink(target, &local_path)?;
            directory = context.directory.as_os_str().as_bytes().into();
        }
        let directories =
            context.exchange.allgather_distinct("launcher-executables", directory).await;
        let directories =
            directories.map_err(|error| io::Error::new(io::ErrorKind::BrokenPipe, error))?;
        let directories = directories.iter().filter(|it| !it.is_empty());
        let directories = Vec::from_iter(directories.map(|it| OsStr::from_bytes(it).to_owned()));
        let mut proxy_command = vec![installed_path.into()];
        if !directories.is_empty() {
            proxy_command.splice(..0, ["/bin/sh", "-c", SELECTION_SCRIPT].map(Into::into));
            proxy_command.extend(directories.into_iter().chain(["end".into()]));
        }
        Ok(Self { local_path, proxy_command })
    }
}
