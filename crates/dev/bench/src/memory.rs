//! Samples the memory of worker nodes without walking their page tables, which would stall them.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;

use procfs::process::{FDTarget, MMapPath, Process};
use respare_driver::{Cluster, NodeId, Role};

const SAMPLE_INTERVAL_SECONDS: f64 = 0.1;
/// Only the largest workers are followed, so that sampling costs the job little.
const SAMPLED_NODE_COUNT: usize = 2;

#[derive(Clone, Copy)]
pub struct MemorySample {
    /// Unix seconds.
    pub time: f64,
    /// The memory of the largest sampled node.
    pub bytes: u64,
}

#[derive(Default)]
pub struct MemorySampler {
    nodes: Vec<NodeId>,
    pub samples: Vec<MemorySample>,
}

impl MemorySampler {
    /// Takes a sample if one is due. The first call selects the nodes.
    pub fn sample_if_due(&mut self, cluster: &Cluster, time: f64) {
        if self.samples.last().is_some_and(|last| time - last.time < SAMPLE_INTERVAL_SECONDS) {
            return;
        }
        if self.samples.is_empty() {
            self.nodes = cluster.list_nodes(|node| node.role == Some(Role::Worker));
            let sum_private_bytes = |node: &NodeId| -> u64 {
                list_processes(cluster, *node)
                    .filter_map(|process| read_private_bytes(&process))
                    .sum()
            };
            self.nodes.sort_by_cached_key(|node| std::cmp::Reverse(sum_private_bytes(node)));
            self.nodes.truncate(SAMPLED_NODE_COUNT);
        }
        let node_bytes =
            self.nodes.iter().map(|node| measure_bytes(list_processes(cluster, *node)));
        self.samples.push(MemorySample { time, bytes: node_bytes.max().unwrap_or(0) });
    }
}

/// Returns the agent of `node` and its ranks.
fn list_processes(cluster: &Cluster, node: NodeId) -> impl Iterator<Item = Process> {
    let node = &cluster.nodes[&node];
    let rank_pids = node.ranks.iter().filter_map(|rank| Some(cluster.ranks.get(rank)?.pid));
    node.pid.into_iter().chain(rank_pids).filter_map(|pid| Process::new(pid as i32).ok())
}

fn read_private_bytes(process: &Process) -> Option<u64> {
    let status = process.status().ok()?;
    Some((status.rssanon? + status.vmpte?) * 1024)
}

/// Sums anonymous memory, page tables and every shared-memory file once. An open file counts with
/// its allocated blocks, mapped or not; a file that is only mapped counts with its mapped length.
fn measure_bytes(processes: impl Iterator<Item = Process>) -> u64 {
    let mut private_bytes = 0;
    let mut file_bytes_by_inode = HashMap::new();
    for process in processes {
        private_bytes += read_private_bytes(&process).unwrap_or(0);
        for descriptor in process.fd().into_iter().flatten().flatten() {
            let is_in_memory = match &descriptor.target {
                FDTarget::MemFD(_) => true,
                FDTarget::Path(path) => path.starts_with("/dev/shm"),
                _ => false,
            };
            if is_in_memory
                && let Ok(file) =
                    std::fs::metadata(format!("/proc/{}/fd/{}", process.pid, descriptor.fd))
            {
                file_bytes_by_inode.insert((file.dev(), file.ino()), file.blocks() * 512);
            }
        }
        for map in process.maps().into_iter().flatten() {
            if matches!(&map.pathname, MMapPath::Path(path) if path.to_string_lossy().starts_with("/memfd:"))
            {
                let device = rustix::fs::makedev(map.dev.0 as u32, map.dev.1 as u32);
                file_bytes_by_inode
                    .entry((device, map.inode))
                    .or_insert(map.address.1 - map.address.0);
            }
        }
    }
    private_bytes + file_bytes_by_inode.values().sum::<u64>()
}
