//! Requests from a rank's processes to its agent: one postcard message each way per connection.
//!
//! `respare-staging-preload` encodes some of the operations and decodes [`Reply`] by hand, so
//! the order of those variants and fields is fixed.

use serde::{Deserialize, Serialize};

use crate::file_lock::Lock;

/// The environment variable with the abstract address of the agent's `SOCK_SEQPACKET` socket.
pub const SOCKET_VARIABLE: &str = "RESPARE_OUTPUT_SOCKET";
/// The environment variable that identifies one launch of one rank to the agent.
pub const CLIENT_VARIABLE: &str = "RESPARE_OUTPUT_CLIENT";
/// The environment variable with the canonical launch directory. It is set only if that is staged.
pub const LAUNCH_DIRECTORY_VARIABLE: &str = "RESPARE_STAGED_LAUNCH_DIRECTORY";
/// The same for the output directory.
pub const OUTPUT_DIRECTORY_VARIABLE: &str = "RESPARE_STAGED_OUTPUT_DIRECTORY";
/// The environment variable with the path of a file that is empty until the job has staged a name
/// outside those two directories.
pub const OUTSIDE_FLAG_VARIABLE: &str = "RESPARE_STAGED_OUTSIDE_FLAG";
/// The environment variable with the directories, separated by `:`, whose files the program may
/// change without asking the agent.
pub const UNPROTECTED_DIRECTORIES_VARIABLE: &str = "RESPARE_UNPROTECTED_DIRECTORIES";
/// In the flags of [`PathCall::ChangeAttributes`]: the path is that of a descriptor of a staged name.
pub const STAGED_DESCRIPTOR_FLAG: u32 = 1 << 30;
/// In the same flags: only the file's owner may make this change.
pub const OWNER_CHANGE_FLAG: u32 = 1 << 25;
/// In the same flags: the call sets the mode.
pub const MODE_CHANGE_FLAG: u32 = 1 << 24;
/// In the flags of [`PathCall::Inspect`]: the call only reports that its process runs this file.
pub const CODE_FILE_FLAG: u32 = 1 << 29;
/// With [`CODE_FILE_FLAG`]: the dynamic loader has mapped the file.
pub const LIBRARY_FLAG: u32 = 1 << 28;
/// With [`CODE_FILE_FLAG`]: the process does not run the file, but is about to open it for reading. The reply
/// is the path to use instead, [`Reply::Unchanged`], or [`Reply::Done`] to stop its reports with this flag.
pub const INPUT_READ_FLAG: u32 = 1 << 27;
/// Like [`INPUT_READ_FLAG`], for a call such as `stat`.
pub const INPUT_STATUS_FLAG: u32 = 1 << 26;
/// The environment variable with two lines per executable, library or script that the user has replaced:
/// its path, and that of its first version.
pub const REPLACED_CODE_VARIABLE: &str = "RESPARE_REPLACED_CODE";
pub const MAX_MESSAGE_BYTES: usize = 192 << 10;
/// How the name of a temporary file starts while a restore writes it. The agent does not list it.
pub const RESTORED_FILE_PREFIX: &str = ".respare-restored-";
/// How the name starts to which a restore renames an entry, and from which it renames it back at once.
pub const REORDERED_ENTRY_PREFIX: &str = ".respare-restored-order-";
/// A shorter answer to [`Operation::ListTemporaryPaths`] is the last one.
pub const TEMPORARY_LIST_BYTES: usize = MAX_MESSAGE_BYTES / 2;

/// How a staged file changes the published file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputMode {
    /// The staged file replaces it.
    Create,
    /// The bytes of the staged file are added to it.
    Append,
    /// The staged file starts with its latest content, and replaces it.
    Update,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    pub client_id: u32,
    pub operation: Operation,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Operation {
    /// A file system call with a path that may be staged or refused.
    Path(PathCall),
    /// The preloaded library logs writes at `address`. With `is_restored`, an image has replaced it.
    AnnounceWriteLog { address: u64, is_restored: bool },
    /// Answered with the descriptors of the shared page and of the stdout pipe's read end.
    Attach,
    /// `call` counts the checkpoint calls of this generation.
    GetOutputPath { name: String, mode: OutputMode, is_shared: bool, call: u64 },
    /// Answered once the agent has emptied the ring of stdout marks.
    DrainMarks,
    /// A resumed rank has reached its first checkpoint call. Not answered.
    FinishInitialization,
    /// Answered once the rank may change files again.
    WaitForFiles,
    /// Answered with the first of these absolute paths that is not in an unprotected directory, or
    /// else with [`Reply::Done`].
    FindProtectedPath { paths: Vec<Vec<u8>> },
    /// Ends the job, whose output a restore would falsify. `cause` completes "rank N ...".
    ReportUnprotected { cause: String },
    /// Answered with the paths after `previous_path` that the rank has changed in temporary
    /// directories, each followed by a zero byte. The rank's images then save these files.
    ListTemporaryPaths { previous_path: Vec<u8> },
    /// Ends the job if a mapping of the calling process has missed a write to a working copy.
    CheckMappings,
    /// A process is about to write to a working copy, or to truncate it.
    ReportWrite(WriteReport),
    /// A call of `flock`, `fcntl` or `lockf`.
    Lock { descriptor: u32, call: LockCall },
    /// [`Self::Path`], from the MPI library of a rank with images.
    MpiPath(PathCall),
    /// The caller is a member of the rank's process tree, whose writes to its open files have no log.
    AnnounceMember,
    /// The rank saves regions, so no restore brings back its temporary files.
    AnnounceRegions { can_roll_back_in_place: bool },
    /// Answered with `path` if a rank of this generation has changed that temporary file, or else with
    /// [`Reply::Done`].
    FindScratchFile { path: Vec<u8> },
    /// Like [`Self::ListTemporaryPaths`], for the files in caches that a restore must leave as they are.
    ListKeptPaths { start_index: usize },
    /// `path` is what `/proc` shows for an open working copy with `inode` on NFS. Answered with what it
    /// would show if this host had made the renames and removals of all hosts.
    FindHeldPath { path: Vec<u8>, inode: u64 },
    /// The rank has learned that it resumes, so its open files must show the resumed epoch.
    UpdateOpenFiles,
    /// A rank with temporary files is about to continue after a cut of its image.
    FinishCut,
    /// Answered with a temporary path that the rank has created after the cut which the job resumes, or else
    /// with [`Reply::Done`].
    FindLostCreation,
    /// The tree manager of a rank with regions has answered a cut. Answered with a text that completes
    /// "rank N ..." if its files forbid the image, or else with [`Reply::Done`].
    ReportTreeCut { has_image: bool },
    /// Answered with an encoded `WriterChange` of the rank's restart writer, or else with [`Reply::Done`].
    TakeWriterChange,
    /// A process has held the directory `path` at the resumed cut. Answered with its new path if another process
    /// has renamed it since, or else with [`Reply::Done`].
    FindRenamedDirectory { path: Vec<u8> },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum LockCall {
    /// The process has changed its locks on a working copy or a listing. After `EAGAIN` it undoes that.
    Extend {
        /// Whether the call waits for its lock.
        is_blocking: bool,
    },
    /// `F_GETLK` has found no conflict on a working copy. Answered with the type, start, length and
    /// process id of one on the published file, each a native `i64`, or else with [`Reply::Done`].
    Test(Lock),
    /// A lock on a file outside the staging directories has a conflict. After [`Reply::Done`] it counts as
    /// acquired, since a fenced agent holds it. Otherwise the process repeats its call.
    ResolveConflict(Lock),
    /// [`Self::Extend`] for a private view, which is about to replace the locked listing with this descriptor.
    Transfer(u32),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct WriteReport {
    pub path: Vec<u8>,
    /// The last ticket that any call of the job has taken.
    pub ticket: u64,
    /// Whether the process has not written to the file since that ticket.
    pub is_first: bool,
    /// The length before the first such write.
    pub file_length: u64,
    /// The bytes that the write discards, among those that the file had at the ticket.
    pub offset: u64,
    pub overwritten_length: u64,
    /// It identifies the file if `path` is outdated.
    pub inode: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PathCall {
    /// Also stands for other calls that change an existing file, such as `truncate`.
    Open {
        path: ProgramPath,
        flags: u32,
    },
    /// `stat`, `access` and other calls that only read metadata.
    Inspect {
        path: ProgramPath,
        flags: u32,
    },
    ChangeDirectory {
        path: ProgramPath,
    },
    MakeDirectory {
        path: ProgramPath,
    },
    RemoveFile {
        path: ProgramPath,
    },
    RemoveDirectory {
        path: ProgramPath,
    },
    MakeSymbolicLink {
        path: ProgramPath,
    },
    Rename {
        source: ProgramPath,
        target: ProgramPath,
        flags: u32,
        /// The number that the program sees for a source that is not staged, or 0.
        source_inode: u64,
    },
    Link {
        source: ProgramPath,
        target: ProgramPath,
        follows_source_link: bool,
    },
    /// `realpath` and `getcwd`. Answered with the canonical path that the program knows.
    Resolve {
        path: ProgramPath,
    },
    /// `chmod`, `chown` and the calls that set times. `flags` are those of `fchmodat`.
    ChangeAttributes {
        path: ProgramPath,
        flags: u32,
    },
    /// `setxattr` and `removexattr`.
    ChangeExtendedAttribute {
        path: ProgramPath,
    },
    /// A read-only descriptor of the input or published file `path` is about to be closed.
    CloseReader {
        path: ProgramPath,
    },
    /// Ends the job, because a child process would run the static executable `path`.
    RunStatic {
        path: ProgramPath,
    },
    /// Ends the job, because the program has tried to change a [`Reply::ReadOnlyPath`].
    ChangeInput {
        path: ProgramPath,
    },
    /// Ends the job, because the dynamic loader has missed what the job did to the library `path`.
    MissLibrary {
        path: ProgramPath,
    },
    /// A writable descriptor of the working copy `path` is about to be closed.
    CloseWriter {
        path: ProgramPath,
    },
    /// Ends the generation, because a write to the working copy `path` has met a full disk or an outage.
    ReportFailedWrite {
        path: ProgramPath,
        errno: u32,
    },
    /// A process is about to read the working copy `path`, which it has opened earlier.
    RefreshCopy {
        path: ProgramPath,
    },
}

impl PathCall {
    /// Yields the path of [`Self::get_path`], and then the source of a rename or link.
    pub fn iterate_paths_mut(&mut self) -> impl Iterator<Item = &mut ProgramPath> {
        let (path, source) = match self {
            Self::Rename { source, target, .. } | Self::Link { source, target, .. } => {
                (target, Some(source))
            }
            Self::Open { path, .. }
            | Self::Inspect { path, .. }
            | Self::ChangeAttributes { path, .. }
            | Self::ReportFailedWrite { path, .. }
            | Self::ChangeDirectory { path }
            | Self::Resolve { path }
            | Self::ChangeExtendedAttribute { path }
            | Self::CloseReader { path }
            | Self::CloseWriter { path }
            | Self::RefreshCopy { path }
            | Self::ChangeInput { path }
            | Self::MissLibrary { path }
            | Self::RunStatic { path }
            | Self::MakeDirectory { path }
            | Self::RemoveFile { path }
            | Self::RemoveDirectory { path }
            | Self::MakeSymbolicLink { path } => (path, None),
        };
        std::iter::once(path).chain(source)
    }

    /// Returns the path that the call changes or reads, and whether a link at its end is followed.
    pub fn get_path(&self) -> (&ProgramPath, bool) {
        match self {
            Self::Open { path, flags } => {
                let has_flags = |expected| *flags as i32 & expected == expected;
                (path, !has_flags(libc::O_NOFOLLOW) && !has_flags(libc::O_CREAT | libc::O_EXCL))
            }
            Self::Inspect { path, flags } | Self::ChangeAttributes { path, flags } => {
                (path, *flags as i32 & libc::AT_SYMLINK_NOFOLLOW == 0)
            }
            Self::ChangeDirectory { path }
            | Self::Resolve { path }
            | Self::ChangeExtendedAttribute { path }
            | Self::CloseReader { path }
            | Self::CloseWriter { path }
            | Self::RefreshCopy { path }
            | Self::ReportFailedWrite { path, .. }
            | Self::ChangeInput { path }
            | Self::MissLibrary { path }
            | Self::RunStatic { path } => (path, true),
            Self::MakeDirectory { path }
            | Self::RemoveFile { path }
            | Self::RemoveDirectory { path }
            | Self::MakeSymbolicLink { path }
            | Self::Rename { target: path, .. }
            | Self::Link { target: path, .. } => (path, false),
        }
    }
}

/// A path as the program gave it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProgramPath {
    /// The absolute path of the directory in which a relative `path` starts.
    pub base: Vec<u8>,
    pub path: Vec<u8>,
    /// The descriptor of `base`, or `None` if that is the working directory.
    pub base_descriptor: Option<u32>,
}

/// The seconds and nanoseconds of the modification time, those of the change time, and the directory's
/// size in bytes at that time.
pub type DirectoryTimes = [u64; 5];

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The call does not concern staged files: make it with its original arguments.
    Unchanged,
    /// Make the call with this absolute path.
    Path(Vec<u8>),
    /// The agent has performed the operation.
    Done,
    /// `message` is empty if `errno` says it all.
    Error { errno: u32, message: String },
    /// Like `Path`, for a file that has just been copied there. First move these read-only
    /// descriptors of the original to the copy.
    CopiedPath { descriptors: Vec<u32>, path: Vec<u8> },
    /// Like `Path`, for an unstaged file that is opened for reading and writing. Make the new
    /// descriptor read-only.
    ReadOnlyPath(Vec<u8>),
    /// `reply` has a path whose file must show these numbers. A `device` or a `link_count` of 0 means
    /// the kernel's.
    Identified {
        device: u64,
        inode: u64,
        link_count: u64,
        times: Option<DirectoryTimes>,
        reply: Box<Reply>,
    },
}
