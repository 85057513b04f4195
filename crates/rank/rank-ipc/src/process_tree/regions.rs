//! The tree of a rank with regions. Its members are images, and its program starts again.
//!
//! Such a rank has no lower half, so a process of its own, the *tree manager*, saves and restores the members.
//! See journal/process-tree-images.md.

use std::ffi::CString;
use std::io;
use std::os::fd::RawFd;

use serde::{Deserialize, Serialize};

use super::{LaunchSettings, TreeLaunch};
use crate::HostVariable;

/// The first argument of the lower half's program if that is to be a tree manager. The others are the id of the
/// rank, its socket to the agent, the file of [`TreeLaunch::create_file`], and the links of `RestoreRole::Rank`.
pub const MANAGER_ARGUMENT: &str = "manage-tree";

/// What a program has inherited at its first `exec`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramStart {
    pub executable: CString,
    pub arguments: Vec<CString>,
    /// The tree manager replaces them by [`TreeLaunch::environment_changes`], except for `LD_PRELOAD`.
    pub variables: Vec<CString>,
    pub host_variables: Vec<HostVariable>,
    pub working_directory: CString,
    pub descriptors: Vec<(RawFd, InheritedFile)>,
    pub umask: u32,
    pub personality: u32,
    pub are_huge_pages_disabled: bool,
    /// Bit 0 stands for signal 1.
    pub ignored_signals: u64,
    pub blocked_signals: u64,
    pub cpus: Vec<usize>,
    /// Those of [`LaunchSettings`].
    pub launch_cpus: Vec<usize>,
    /// The scheduling policy, the priorities and the memory policy, in the encoding of the upper half.
    pub scheduling: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InheritedFile {
    /// What the agent has passed as the descriptor with this number.
    Stream(RawFd),
    /// A restore opens `path` with the `flags` of `open`.
    File { path: CString, flags: i32, offset: u64 },
    /// No restore can provide it, unless it is among [`LaunchSettings::launcher_file_ids`].
    Other { path: CString, file_id: [u64; 2] },
}

/// One rank's tree at a cut.
#[derive(Debug, Serialize, Deserialize)]
pub struct TreeImage {
    pub launch: TreeLaunch,
    /// Only a tree manager reads it. It is empty without members.
    #[serde(with = "serde_bytes")]
    pub members: Vec<u8>,
}

/// What the supervisor asks of a tree manager.
#[derive(Debug, Serialize, Deserialize)]
pub enum TreeRequest {
    /// The first message. `members` are those of the resumed [`TreeImage`].
    Start {
        settings: LaunchSettings,
        #[serde(with = "serde_bytes")]
        members: Vec<u8>,
    },
    /// The rank has repeated its initialization.
    RestoreFiles,
    Capture,
    /// Follows each of the two above. The members do not run until then.
    Continue,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum TreeReply {
    /// Answers `Capture`. An error completes "rank N ...".
    Captured(Result<Box<TreeImage>, String>),
    /// Answers `RestoreFiles`.
    FilesRestored,
    /// The program has ended before `RestoreFiles`, with this result of `wait`.
    ProgramEnded(i32),
}

/// `RLIMIT_LOCKS` as an argument of `prlimit64`, with the `PASS_MARK` of the seccomp filter in the half that the
/// kernel ignores. The filter discards any other change of that limit.
pub const TAG_RESOURCE: usize = 0x9e5b_a7e1 << 32 | libc::RLIMIT_LOCKS as usize;

/// Returns the tag of a launch in a soft `RLIMIT_LOCKS`. Tags are even. Without the filter the hard limit is the tag
/// plus 1, so a process that raises its soft limit keeps the tag.
pub fn extract_tag(soft_limit: u64) -> u64 {
    soft_limit & !1
}

/// Returns the soft and the hard `RLIMIT_LOCKS`.
fn read_lock_limit(process_id: i32) -> io::Result<libc::rlimit> {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the call sets no limit, and writes only `limit`.
    match unsafe { libc::prlimit(process_id, libc::RLIMIT_LOCKS, std::ptr::null(), &mut limit) } {
        0 => Ok(limit),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Marks the caller and its future descendants, by lowering the hard limit that Linux ignores to the tag.
pub fn mark_program_process() -> io::Result<()> {
    let limits = [extract_tag(read_lock_limit(0)?.rlim_cur); 2];
    // SAFETY: the kernel only reads `limits`.
    match unsafe { libc::syscall(libc::SYS_prlimit64, 0, TAG_RESOURCE, &limits, 0_usize) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Returns whether `process_id`, or the caller for 0, is or descends from a program that links the rank library.
pub fn is_program_process(process_id: i32) -> bool {
    read_lock_limit(process_id).is_ok_and(|limit| {
        extract_tag(limit.rlim_cur) == limit.rlim_max
            && limit.rlim_max != extract_tag(libc::RLIM_INFINITY)
    })
}
