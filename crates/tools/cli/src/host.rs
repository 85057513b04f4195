//! Divides this host's memory and CPUs among the nodes that run on it.

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use respare_agent::{HostResources, compute_rank_niceness};
use respare_types::Layout;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::options::JobOptions;

/// The memory of an agent or a rank apart from state and snapshots.
const PROCESS_OVERHEAD_BYTES: u64 = 3 << 20;
/// The share of the available memory that is left to socket buffers and the page cache.
const MEMORY_RESERVE_FRACTION: f64 = 0.05;
/// The kernel doubles a requested size, and by default drops packets once TCP holds 6% of the memory.
const SOCKET_BUFFER_FRACTION: f64 = 0.02;
/// Beyond this, memory bandwidth limits the copy.
const MAX_COPY_THREAD_COUNT: usize = 16;
/// About 10 cores fill 100 Gb/s.
const MAX_DEFAULT_TRANSFER_THREAD_COUNT: usize = 12;
/// See `choose_lane_count`.
const BUSY_HOST_LANE_COUNT: usize = 4;

/// The measured file descriptors of an agent: its own, and those for each local rank.
const AGENT_DESCRIPTOR_COUNT: u64 = 80;
const RANK_DESCRIPTOR_COUNT: u64 = 8;
/// Those of a lane's runtime. It also has a connection to and from each member of the stripe.
const LANE_DESCRIPTOR_COUNT: u64 = 4;
/// The measured ones that a take-over adds at the coordinator, for each node that joins.
const JOINING_NODE_DESCRIPTOR_COUNT: u64 = 3;

/// What runs on this host.
pub struct HostLoad {
    pub rank_count: u32,
    /// Workers and parity nodes.
    pub member_count: u32,
    pub spare_count: u32,
}

/// Raises this process's limit on open files as far as it goes, and returns the former limit.
pub fn raise_descriptor_limit() -> std::io::Result<Rlimit> {
    let limit = getrlimit(Resource::Nofile);
    crate::script_environment::DESCRIPTOR_LIMIT.get_or_init(|| limit);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    Ok(limit)
}

/// Returns one node's share, and raises this process's limit on open files as far as it goes.
pub fn divide_host(options: &JobOptions, load: &HostLoad) -> anyhow::Result<HostResources> {
    let limit = raise_descriptor_limit()?;
    let max_lane_count = DescriptorNeed::compute(&options.get_layout())
        .count_possible_lanes(limit.maximum.unwrap_or(u64::MAX))?;

    let available_bytes =
        respare_shard::read_available_memory_bytes().context("cannot read the available memory")?;
    let process_count = u64::from(load.rank_count + load.member_count + load.spare_count);
    let overhead_bytes = process_count * PROCESS_OVERHEAD_BYTES;
    ensure!(
        overhead_bytes < available_bytes,
        "too little memory: {process_count} agents and ranks need {} before any state, and {} are available",
        ByteSize(overhead_bytes),
        ByteSize(available_bytes),
    );
    // A spare holds one shard, where a member holds at least two.
    let share_count = f64::from(load.member_count) + f64::from(load.spare_count) / 2.0;
    let usable_bytes = (available_bytes - overhead_bytes) as f64 * (1.0 - MEMORY_RESERVE_FRACTION);
    let cpu_count = std::thread::available_parallelism()?.get();
    let cpu_share = cpu_count as f64 / f64::from(load.member_count);
    let lane_count = choose_lane_count(cpu_count, load).clamp(1, max_lane_count);
    let choose_thread_count = |default| options.transfer_threads.map_or(default, usize::from);
    Ok(HostResources {
        memory_budget_bytes: options.node_memory.unwrap_or((usable_bytes / share_count) as u64),
        shares_pages: options.share_unwritten_pages,
        cpu_share,
        is_oversubscribed: load.rank_count as usize > cpu_count,
        rank_niceness: compute_rank_niceness(
            f64::from(load.rank_count) / cpu_count as f64,
            options.get_layout().rank_count,
        ),
        copy_thread_count: (cpu_count / load.rank_count.max(1) as usize)
            .clamp(1, MAX_COPY_THREAD_COUNT),
        transfer_thread_count: choose_thread_count(
            lane_count.min(MAX_DEFAULT_TRANSFER_THREAD_COUNT),
        ),
        sliced_thread_count: choose_thread_count(lane_count),
        socket_buffer_bytes: (available_bytes as f64 * SOCKET_BUFFER_FRACTION / share_count)
            as usize,
        open_file_limit: limit.current,
    })
}

/// Returns a node's share of `cpu_count`, or more if the ranks leave less than a third of the CPUs
/// idle. A lane that preempts one rank then delays all of them, so it is cheaper to preempt them
/// together for a shorter time. On an oversubscribed host, the ranks have a lower priority instead.
fn choose_lane_count(cpu_count: usize, load: &HostLoad) -> usize {
    let share = cpu_count / load.member_count as usize;
    match cpu_count.checked_sub(load.rank_count as usize) {
        Some(idle_count) if 3 * idle_count < cpu_count => {
            share.max(cpu_count.min(BUSY_HOST_LANE_COUNT))
        }
        _ => share,
    }
}

/// The open files that an agent needs. One that cannot open a connection resembles a node that keeps failing.
pub struct DescriptorNeed {
    /// With one lane of the data plane.
    job_count: u64,
    take_over_count: u64,
    count_per_lane: u64,
}

impl DescriptorNeed {
    pub fn compute(layout: &Layout) -> Self {
        let stripe_size =
            layout.get_stripe_workers(0).len() as u64 + u64::from(layout.parity_count);
        let count_per_lane = 2 * stripe_size + LANE_DESCRIPTOR_COUNT;
        // The coordinator has a connection to every node.
        let node_count = u64::from(layout.get_member_count() + layout.spare_count);
        let job_count = AGENT_DESCRIPTOR_COUNT
            + RANK_DESCRIPTOR_COUNT * u64::from(layout.ranks_per_node.min(layout.rank_count))
            + node_count
            + count_per_lane;
        Self {
            job_count,
            take_over_count: job_count + JOINING_NODE_DESCRIPTOR_COUNT * node_count,
            count_per_lane,
        }
    }

    /// Returns how many lanes fit within `hard_limit` open files. They leave room for a take-over, if one fits at all.
    fn count_possible_lanes(&self, hard_limit: u64) -> anyhow::Result<usize> {
        let required_count = self.job_count;
        ensure!(
            hard_limit >= required_count,
            "Too many open files: an agent of this job needs at least {required_count}, and the hard limit is {hard_limit}; raise `ulimit -Hn`"
        );
        let free_count =
            hard_limit.checked_sub(self.take_over_count).unwrap_or(hard_limit - required_count);
        Ok(1 + (free_count / self.count_per_lane) as usize)
    }

    /// `hard_limit` is that of `owner`, the agents of one of the two launches.
    pub fn check_take_over(&self, hard_limit: u64, owner: &str) -> anyhow::Result<()> {
        let required_count = self.take_over_count;
        ensure!(
            hard_limit >= required_count,
            "Too many open files: an agent needs at least {required_count} during --take-over, and the hard limit of {owner} is {hard_limit}; \
             raise `ulimit -Hn` for both commands"
        );
        Ok(())
    }
}

/// Fails if this host's agents have too few open files to take over a job with `layout`.
pub fn check_take_over_limit(layout: &Layout) -> anyhow::Result<()> {
    let hard_limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    DescriptorNeed::compute(layout).check_take_over(hard_limit, "this command")
}

pub fn get_host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_exceed_their_cpu_share_only_on_a_busy_host() {
        let choose = |cpu_count, rank_count, member_count| {
            choose_lane_count(cpu_count, &HostLoad { rank_count, member_count, spare_count: 2 })
        };
        assert_eq!(choose(4, 4, 6), 4);
        assert_eq!(choose(2, 2, 4), 2);
        assert_eq!(choose(32, 32, 1), 32, "one agent per host");
        assert_eq!(choose(32, 16, 18), 1, "half of the CPUs are idle");
        assert_eq!(choose(32, 64, 10), 3, "oversubscribed");
    }
}
