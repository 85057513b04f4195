//! Finds the scratch files that several ranks hold, and chooses the one rank that saves each.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use respare_image_abi::FileId;
use respare_output_client::protocol::SOCKET_VARIABLE;
use rustix::fs::FsWord;
use serde::{Deserialize, Serialize};

use super::capture::ListedFile;
use super::{Content, InodeKey, Placement};
use crate::descriptors::mappings::refuse_mapping;
use crate::error::Obstacle;
use crate::ranks::{RankGroup, compute_hash, get_host_id};

const ZFS_MAGIC: FsWord = 0x2fc1_2fc1;
/// The file systems that no two hosts share.
const LOCAL_FILE_SYSTEMS: [FsWord; 7] = [
    libc::TMPFS_MAGIC,
    libc::HUGETLBFS_MAGIC,
    libc::EXT4_SUPER_MAGIC,
    libc::XFS_SUPER_MAGIC,
    libc::BTRFS_SUPER_MAGIC,
    libc::OVERLAYFS_SUPER_MAGIC,
    ZFS_MAGIC,
];

/// What a rank tells the others about a file that it holds.
#[derive(Serialize, Deserialize)]
struct Holding {
    key: InodeKey,
    /// Identifies the inode among hosts, if its file system can be a network's.
    network_key: Option<u64>,
    /// The rank with the largest value saves the file. It begins with whether it knows a name.
    preference: (bool, u64),
    is_changing: bool,
    is_locked: bool,
    is_input: bool,
    /// Whether the rank can only read the file, and has not changed any of its names.
    is_unlisted: bool,
    is_possibly_foreign: bool,
}

#[derive(Serialize, Deserialize)]
struct RankHoldings {
    host_id: u64,
    agent_id: u64,
    holdings: Vec<Holding>,
    pipe_ids: Vec<FileId>,
}

struct Holder<'a> {
    rank_index: usize,
    rank: &'a RankHoldings,
    holding: &'a Holding,
}

fn find_network_key(listed: &ListedFile) -> Option<u64> {
    let directory = listed.path.as_path().parent()?;
    let status = directory.ancestors().find_map(|path: &Path| rustix::fs::statfs(path).ok())?;
    let is_local = LOCAL_FILE_SYSTEMS.contains(&status.f_type)
        || matches!(listed.file.placement, Placement::Memory { .. });
    (!is_local).then(|| compute_hash((listed.file.key.1, directory)))
}

/// Each rank that has changed a closed file saves it, and a restore installs any of the equal
/// copies. That would separate hard links.
fn describe_holding(listed: &ListedFile) -> Option<Holding> {
    (listed.file.is_held || listed.link_count > 1).then(|| Holding {
        key: listed.file.key,
        network_key: find_network_key(listed),
        preference: (!listed.file.names.is_empty(), listed.source.get_preference()),
        is_changing: listed.is_changing(),
        is_locked: listed.is_locked,
        is_input: listed.is_input,
        is_unlisted: listed.file.is_unlisted && !listed.is_writable,
        is_possibly_foreign: listed.is_possibly_foreign(),
    })
}

fn gather_holdings(
    files: &[ListedFile],
    pipes: &[(FileId, PathBuf)],
    ranks: RankGroup<'_>,
) -> Vec<RankHoldings> {
    ranks.gather_values(RankHoldings {
        host_id: get_host_id(),
        agent_id: compute_hash(std::env::var_os(SOCKET_VARIABLE)),
        holdings: files.iter().filter_map(describe_holding).collect(),
        pipe_ids: pipes.iter().map(|&(id, _)| id).collect(),
    })
}

/// Takes the part of a rank without scratch files in [`assign_owners`].
pub fn exchange_nothing(ranks: RankGroup<'_>) {
    gather_holdings(&[], &[], ranks);
}

/// Sets the content of each of `files` that another rank saves.
pub(super) fn assign_owners(
    files: &mut [ListedFile],
    pipes: &[(FileId, PathBuf)],
    ranks: RankGroup<'_>,
) -> Result<(), Obstacle> {
    let all_ranks = gather_holdings(files, pipes, ranks);
    let (own_index, own) = (ranks.get_own_index(), &all_ranks[ranks.get_own_index()]);
    for (id, path) in pipes {
        let is_holder =
            |rank: &&RankHoldings| rank.host_id == own.host_id && rank.pipe_ids.contains(id);
        if all_ranks.iter().filter(is_holder).count() > 1 {
            let path = path.display();
            return Err(Obstacle::transient(format!(
                "holds {path}, a named pipe that ranks share"
            )));
        }
    }
    let has_other_hosts = all_ranks.iter().any(|rank| rank.host_id != own.host_id);
    let mut local_holders: HashMap<_, Vec<_>> = HashMap::new();
    // Whether a rank of another host changes the file.
    let mut remote_changes: HashMap<_, bool> = HashMap::new();
    for (rank_index, rank) in all_ranks.iter().enumerate() {
        for holding in &rank.holdings {
            if rank.host_id == own.host_id {
                local_holders.entry(holding.key).or_default().push(Holder {
                    rank_index,
                    rank,
                    holding,
                });
            } else if let Some(key) = holding.network_key {
                *remote_changes.entry(key).or_default() |= holding.is_changing;
            }
        }
    }
    for listed in files {
        let mut holders = local_holders.remove(&listed.file.key).unwrap_or_default();
        holders.sort_by_key(|holder| holder.rank_index != own_index);
        let Some(own_holder) = holders.first().filter(|holder| holder.rank_index == own_index)
        else {
            continue;
        };
        let remote_change = own_holder.holding.network_key.and_then(|key| remote_changes.get(&key));
        if remote_change.is_some_and(|&is_changing| is_changing || listed.is_changing()) {
            return Err(listed.refuse(
                "a scratch file that ranks of several hosts hold while one can write it; create \
                 it in the launch directory",
            ));
        }
        if holders.iter().all(|holder| holder.holding.is_possibly_foreign) {
            return Err(refuse_mapping(listed.path.as_path()));
        }
        listed.file.needs_new_inode = holders.iter().any(|holder| holder.holding.is_changing);
        listed.file.has_lock = holders.iter().any(|holder| holder.holding.is_locked);
        listed.file.is_unlisted = holders.iter().all(|holder| holder.holding.is_unlisted);
        let is_constant = !listed.file.needs_new_inode
            && holders.iter().all(|holder| holder.holding.is_input || !holder.holding.preference.0);
        // The ranks of two agents can continue on different hosts.
        holders.retain(|holder| !is_constant || holder.rank.agent_id == own.agent_id);
        if has_other_hosts && holders.iter().any(|holder| holder.rank.agent_id != own.agent_id) {
            return Err(listed.refuse(
                "a scratch file that it shares with a rank of another agent, which a spare on \
                 another host would separate; run one agent per host",
            ));
        } else if holders.len() > 1 && listed.link_count > 1 && !is_constant {
            return Err(listed.refuse("a scratch file with several names that ranks share"));
        }
        let owner = holders
            .iter()
            .max_by_key(|holder| (holder.holding.preference, std::cmp::Reverse(holder.rank_index)));
        match owner.filter(|owner| owner.holding.preference.1 != 0) {
            Some(owner) if owner.rank_index != own_index => {
                listed.file.content = Content::OtherRank(owner.rank_index);
            }
            owner => listed.file.has_dependents = owner.is_some() && holders.len() > 1,
        }
    }
    Ok(())
}
