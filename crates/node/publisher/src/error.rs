//! The errors of the output directory.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use respare_types::JobId;

pub type Result<T> = std::result::Result<T, OutputError>;

#[derive(Debug, thiserror::Error)]
pub enum OutputError {
    #[error("cannot {action} {}: {cause}{}", path.display(), get_advice(cause))]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error(
        "the output directory {} holds the output of job {job_id}, which is never overwritten; \
         choose another --output-directory, remove this one, or pass --continue to add to it",
        path.display()
    )]
    FinishedJob { path: PathBuf, job_id: JobId },
    #[error("{}", describe_unfinished_job(path, *job_id, *allow_continuation))]
    UnfinishedJob { path: PathBuf, job_id: JobId, allow_continuation: bool },
    #[error(
        "the output directory {} holds stdout/rank-0.log of an earlier job, whose output is never \
         overwritten; choose another --output-directory, or pass --continue to add to it",
        path.display()
    )]
    UnclaimedOutput { path: PathBuf },
    #[error(
        "the file system of {} {reason}; write output to another one, for example with --output-directory",
        path.display()
    )]
    UnsafeFileSystem { path: PathBuf, reason: String },
    #[error("{} was changed from outside the job: {reason}", path.display())]
    Damaged { path: PathBuf, reason: String },
    /// A request of the program that cannot be served.
    #[error("{message}")]
    Refused { errno: i32, message: String },
    #[error(
        "the program writes the file \"{name}\", but the nodes do not share the output directory; \
         choose an --output-directory on a shared file system, or write only to stdout"
    )]
    NoSharedFileSystem { name: String },
    /// The program does something after which a restore would give wrong output.
    #[error("{0}")]
    Unprotected(String),
    /// Another process has removed a file that the unsaved changes rely on, so the job rolls back.
    #[error("{0}")]
    Outdated(String),
    /// Another node holds the lock of a shared file, so the request must be tried again.
    #[error("a shared output file is locked")]
    Locked,
    /// The request needs a staged name, so it must wait until a round has ended.
    #[error("the staged files are being sealed")]
    Frozen,
    #[error("{0}")]
    Other(String),
}

impl OutputError {
    pub fn get_io_kind(&self) -> Option<ErrorKind> {
        if let Self::Io { cause, .. } = self { Some(cause.kind()) } else { None }
    }

    /// `EEXIST` is how a restarted NFS server answers a repeated creation.
    pub fn may_be_transient(&self) -> bool {
        self.is_outage()
            || matches!(self, Self::Outdated(_))
            || matches!(self, Self::Io { cause, .. } if cause.raw_os_error() == Some(libc::EEXIST))
    }

    /// Returns whether the job waits for this error to end, or replaces the only node that has it. The user
    /// can free space or descriptors meanwhile.
    pub fn is_outage(&self) -> bool {
        let Self::Io { path, cause, .. } = self else { return false };
        is_outage_error(cause)
            || cause.raw_os_error() == Some(libc::EACCES) && is_file_system_refused(path)
            || is_disk_full(cause.kind())
            || matches!(cause.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
    }
}

/// Returns whether a client gives `error` while it has lost its server: a soft NFS mount, an evicted
/// Lustre client, FUSE without its daemon, or a server that has yet to export the file system again.
pub fn is_outage_error(error: &io::Error) -> bool {
    use libc::{EHOSTDOWN, EIO, ENOTCONN, ESHUTDOWN, ESTALE, ETIMEDOUT};
    matches!(
        error.raw_os_error(),
        Some(EIO | ETIMEDOUT | ENOTCONN | ESHUTDOWN | EHOSTDOWN | ESTALE)
    )
}

/// Returns whether the file system of `path` refuses even `statfs`, which needs no permission, as an NFS 4 server
/// does while it does not export that.
pub fn is_file_system_refused(path: &Path) -> bool {
    use rustix::fs::{Access, access, statfs};
    let is_refused = |path: &&Path| statfs(*path).err() == Some(rustix::io::Errno::ACCESS);
    // Its lookup is permitted, unless its parent is unsearchable or it is a link.
    path.ancestors().take_while(is_refused).last().is_some_and(|root| {
        root.parent().is_some_and(|parent| access(parent, Access::EXEC_OK).is_ok())
            && !root.is_symlink()
    })
}

fn describe_unfinished_job(path: &Path, job_id: JobId, allow_continuation: bool) -> String {
    let path = path.display();
    if !allow_continuation {
        return format!(
            "the output directory {path} belongs to job {job_id}, which is running or was killed; \
             choose another --output-directory, or pass --continue to add to the output of a killed job"
        );
    }
    format!(
        "job {job_id} is still running in {path}; wait until all of its agents have exited, or add a \
         spare to it with --join; if none of them exists, remove {path}/.respare/lock-{job_id} and \
         create an empty file of that name"
    )
}

pub fn is_disk_full(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn get_advice(cause: &io::Error) -> &'static str {
    if is_disk_full(cause.kind()) {
        "; the output disk is full: free some space or choose another --output-directory"
    } else {
        ""
    }
}

pub trait IoContext<T> {
    /// Completes the message "cannot `action` `path`".
    fn context(self, action: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn context(self, action: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| OutputError::Io { action, path: path.into(), cause })
    }
}

pub trait IoTolerance<T> {
    /// Turns an error of `kind` into `None`.
    fn tolerate(self, kind: ErrorKind) -> io::Result<Option<T>>;
}

fn is_kind(error: &io::Error, kind: ErrorKind) -> bool {
    error.kind() == kind
        || matches!(
            (kind, error.kind()),
            // XFS, and any file system through NFS 4, reports a full directory this way.
            (ErrorKind::DirectoryNotEmpty, ErrorKind::AlreadyExists)
        )
}

impl<T> IoTolerance<T> for io::Result<T> {
    fn tolerate(self, kind: ErrorKind) -> io::Result<Option<T>> {
        match self {
            Err(error) if is_kind(&error, kind) => Ok(None),
            result => result.map(Some),
        }
    }
}

/// Returns the error that the program gets as `errno`, with no message.
pub fn refuse(errno: i32) -> OutputError {
    refuse_with_message(errno, String::new())
}

pub fn refuse_with_message(errno: i32, message: String) -> OutputError {
    OutputError::Refused { errno, message }
}
