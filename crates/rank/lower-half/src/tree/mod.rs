//! Saves and restores the members of a rank's process tree, as parts of the rank's image.
//!
//! | Module | Runs in | Job |
//! |---|---|---|
//! | `suspension` | the rank | Finds and suspends all members. |
//! | `capture`, `restore` | the rank | Collect and distribute their images and descriptors. |
//! | `member` | each member | Answers those two. |
//! | `manager` | a process of its own | Takes the part of a rank with regions. |

mod capture;
mod manager;
mod member;
mod restore;
mod suspension;

use std::ffi::CString;
use std::os::fd::RawFd;
use std::os::unix::net::UnixStream;

use respare_image_abi::system_call::{get_process_id, read_limit};
use respare_image_abi::variables::{is_source_variable, list_environment_changes};
use respare_image_abi::vdso::VdsoMappings;
use respare_image_abi::{CpuSet, FileId, IdChanges, ProcessIdChange};
use respare_kernel_state::{
    MappingTarget, Obstacle, ProcessStatus, SharedMapping, add_host_name, has_own_tag,
    has_started_processes, read_identity,
};
use respare_rank_ipc::process_identity::ProcessIdentity;
use respare_rank_ipc::process_tree::{LaunchSettings, ProcessLaunch, TreeLaunch};
use serde::{Deserialize, Serialize};

pub(crate) use self::capture::SuspendedTree;
pub use self::manager::run_tree_manager;
pub(crate) use self::member::{restore_member, save_member};

/// A wrapper script can change these limits, and `exec`, `MPI_Init` or the restore of the memory depends on them.
const LAUNCH_RESOURCES: [u32; 5] = [
    libc::RLIMIT_STACK,
    libc::RLIMIT_MEMLOCK,
    libc::RLIMIT_NOFILE,
    libc::RLIMIT_NPROC,
    libc::RLIMIT_AS,
];
/// The user's libraries in these variables are part of the image.
const LIBRARY_VARIABLES: [&[u8]; 2] = [b"LD_PRELOAD", b"LD_AUDIT"];

/// No process has this id.
const EXITED_ID: i32 = 0;

/// What a rank knows of its tree between cuts.
pub(crate) struct ProcessTree {
    settings: LaunchSettings,
    /// It differs from the caller's only in a tree manager.
    rank_id: i32,
    /// The kernel's ids of the processes in [`TreeLaunch::ancestors`], or [`EXITED_ID`].
    ancestor_ids: Vec<i32>,
    has_members: bool,
    /// The processes that have replaced tracers.
    placeholder_ids: Vec<i32>,
    /// Those of the last restore.
    id_changes: Vec<ProcessIdChange>,
    /// Those of `RestoreRole::Rank`, until the restore takes them.
    links: Vec<UnixStream>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Parent {
    /// Its index among the members.
    Member(usize),
    Rank,
    /// The agent, or the process that adopts orphans.
    Outside,
}

/// All process ids in a saved tree are the application's.
#[derive(Serialize, Deserialize)]
struct SavedMember {
    process_id: i32,
    group_id: i32,
    parent: Parent,
    launch: ProcessLaunch,
    /// Its index in [`TreeLaunch::ancestors`].
    ancestor_index: Option<usize>,
    /// `None` for a tracer, which a restore replaces by a placeholder.
    image: Option<MemberImage>,
}

#[derive(Serialize, Deserialize)]
struct MemberImage {
    identity: ProcessIdentity,
    /// For each of its descriptors, the number of the rank's duplicate.
    rank_numbers: Vec<Option<RawFd>>,
    /// Those of them that are no duplicates, but the rank's own descriptors.
    own_numbers: Vec<RawFd>,
    /// Only the member reads it.
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

/// A child that has exited, and for which its parent has yet to wait.
#[derive(Serialize, Deserialize)]
struct SavedZombie {
    process_id: i32,
    parent_index: usize,
    wait_status: i32,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SavedTree {
    /// A parent precedes its children.
    members: Vec<SavedMember>,
    zombies: Vec<SavedZombie>,
    rank_id: i32,
    rank_group_id: i32,
    agent_id: i32,
    launch_cpus: Vec<usize>,
}

/// A member's answer to the rank's first message in a cut. The image follows as plain bytes, and then one
/// message with each descriptor.
type CaptureReply = Result<ImageHeader, Obstacle>;

#[derive(Serialize, Deserialize)]
struct ImageHeader {
    image_bytes: usize,
    descriptors: Vec<(RawFd, FileId)>,
    mappings: Vec<SharedMapping>,
    host_name: Vec<u8>,
}

/// What the rank asks of a member whose memory is restored.
#[derive(Serialize, Deserialize)]
enum RestoreRequest {
    /// It comes with the file, and gets an empty answer.
    MapFile(MappingTarget),
    Resume(ResumeRequest),
}

/// The rank sends it to a member once the files are restored. One message for each descriptor follows.
#[derive(Serialize, Deserialize)]
struct ResumeRequest {
    identity: ProcessIdentity,
    id_changes: IdChanges,
    launch_cpus: [Vec<usize>; 2],
    /// The kernel's id of its process group, if that is led by a process of the tree.
    group_id: Option<i32>,
}

fn read_host_name() -> Vec<u8> {
    rustix::system::uname().nodename().to_bytes().into()
}

fn convert_cpus(cpus: [Vec<usize>; 2]) -> [CpuSet; 2] {
    cpus.map(CpuSet::from_iter)
}

/// Joins the group of [`ResumeRequest::group_id`].
fn join_group(group_id: Option<i32>) -> Result<(), String> {
    let group_id = group_id.and_then(rustix::process::Pid::from_raw);
    match group_id.filter(|&id| id != rustix::process::getpgrp()) {
        None => Ok(()),
        id => rustix::process::setpgid(None, id)
            .map_err(|error| format!("cannot join its process group: {error}")),
    }
}

/// Lists the ancestors of `rank_id` from `launched_id` on. One [`EXITED_ID`] stands for those that an orphan has lost.
fn list_ancestor_ids(rank_id: i32, launched_id: i32) -> Vec<i32> {
    let mut ids = vec![rank_id];
    while let Some(&id) = ids.last().filter(|&&id| id != launched_id) {
        let parent_id = ProcessStatus::read(id).map(|status| status.parent_id);
        match parent_id.filter(|&id| id != EXITED_ID && has_own_tag(id)) {
            Some(parent_id) => ids.push(parent_id),
            None => ids.extend([EXITED_ID, launched_id]),
        }
    }
    ids.into_iter().skip(1).rev().collect()
}

impl ProcessTree {
    pub fn new(settings: LaunchSettings, links: Vec<UnixStream>) -> Self {
        Self::for_rank(get_process_id(), settings, links)
    }

    fn is_managed(&self) -> bool {
        self.rank_id != get_process_id()
    }

    fn for_rank(rank_id: i32, settings: LaunchSettings, links: Vec<UnixStream>) -> Self {
        Self {
            ancestor_ids: list_ancestor_ids(rank_id, settings.process_id),
            settings,
            rank_id,
            has_members: false,
            placeholder_ids: Vec::new(),
            id_changes: Vec::new(),
            links,
        }
    }

    /// Describes the tree of a rank that resumes no image, and has the environment `variables`.
    pub fn describe_launch(&mut self, variables: &[CString]) -> TreeLaunch {
        let describe_process =
            |&id: &i32| ProcessStatus::read(id).map(|it| it.describe_launch()).unwrap_or_default();
        let mut environment_changes = list_environment_changes(&self.settings.variables, variables);
        environment_changes.retain(|(name, _)| !LIBRARY_VARIABLES.contains(&name.as_bytes()));
        let mut source_variables = self.settings.variables.clone();
        source_variables.retain(|variable| is_source_variable(variable, &environment_changes));
        let read_limits = |resource| Some((resource, read_limit(0, resource).ok()?));
        self.has_members = self.rank_id != self.settings.process_id
            || if self.is_managed() { manager::has_members() } else { has_started_processes() };
        // Each cut reports an obstacle.
        let mut rank_identity =
            read_identity(self.rank_id, self.settings.agent_id).unwrap_or_default();
        add_host_name(&mut rank_identity, &read_host_name(), &self.settings.host_name);
        TreeLaunch {
            rank_identity,
            vdso_checksum: VdsoMappings::read().ok().map(|vdso| vdso.compute_checksum()),
            ancestors: self.ancestor_ids.iter().map(describe_process).collect(),
            rank: describe_process(&self.rank_id),
            has_members: self.has_members,
            environment_changes,
            source_variables,
            limits: LAUNCH_RESOURCES.into_iter().filter_map(read_limits).collect(),
            program: None,
        }
    }

    pub fn get_launch_variables(&self) -> &[CString] {
        &self.settings.variables
    }

    /// Returns `Restoration::launch_cpus`.
    pub fn get_launch_cpus(&self, saved: &SavedTree) -> [CpuSet; 2] {
        convert_cpus(self.list_launch_cpus(saved))
    }

    fn list_launch_cpus(&self, saved: &SavedTree) -> [Vec<usize>; 2] {
        [saved.launch_cpus.clone(), self.settings.cpus.clone()]
    }
}
