//! Binds the ranks of a node to its CPUs. Memory follows, because Linux allocates a page on the NUMA
//! node of the CPU that touches it first.

mod locality;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, ensure};
use respare_types::locality::RankLocalities;
use respare_types::{Layout, Rank};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const CPU_DIRECTORY: &str = "/sys/devices/system/cpu";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Binding {
    /// `cores` if the agent has its CPUs to itself and at least a core per rank, else `none`.
    Auto,
    /// Each rank gets an equal share of the cores, within one NUMA node where possible.
    Cores,
    /// Each rank gets all CPUs of the NUMA nodes of that share.
    Numa,
    /// Ranks inherit the agent's CPUs.
    None,
}

struct Core {
    numa_node: u32,
    cpus: Vec<usize>,
}

/// Lets this thread, and those that it starts, run on every CPU if `allocated_cpu_count` is the
/// whole host. Returns whether all CPUs that it can use are allocated to it.
///
/// `srun` binds a task to one core under some configurations, and an agent is one task.
pub fn adopt_allocated_cpus(allocated_cpu_count: usize) -> anyhow::Result<bool> {
    // SAFETY: `sysconf` has no preconditions.
    let online_count = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) };
    if allocated_cpu_count as libc::c_long >= online_count {
        // The kernel intersects the mask with the cpuset of the job.
        sched_setaffinity(None, &create_cpu_set(0..CpuSet::MAX_CPU))?;
    }
    Ok(sched_getaffinity(None)?.count() as usize <= allocated_cpu_count)
}

/// The CPUs that each rank gets if this node runs it.
pub struct RankBindings {
    /// For each rank group, its first rank and the CPUs of each local rank.
    groups: Vec<(u32, Vec<CpuSet>)>,
}

impl RankBindings {
    pub fn new(binding: Binding, layout: &Layout, owns_cpus: bool) -> anyhow::Result<Self> {
        let (mut groups, mut first_rank) = (Vec::new(), 0);
        for group in layout.list_rank_groups() {
            let rank_count = group.ranks_per_node.min(group.rank_count) as usize;
            groups.push((first_rank, plan_binding(binding, rank_count, owns_cpus)?));
            first_rank += group.rank_count;
        }
        Ok(Self { groups })
    }

    /// Returns `None` if `rank` is not bound.
    pub fn get_cpus(&self, Rank(rank): Rank) -> Option<CpuSet> {
        let (first_rank, cpu_sets) =
            self.groups.iter().rfind(|(first_rank, _)| *first_rank <= rank)?;
        ((rank - first_rank) as usize).checked_rem(cpu_sets.len()).map(|index| cpu_sets[index])
    }

    pub fn describe_localities(&self) -> RankLocalities {
        let groups = self.groups.iter().map(|(first_rank, cpu_sets)| {
            (*first_rank, cpu_sets.iter().map(locality::format_locality).collect())
        });
        RankLocalities { groups: groups.collect() }
    }

    /// Returns the NUMA node of each local rank of the group with the most ranks on a node.
    pub fn list_numa_nodes(&self) -> Vec<Option<u32>> {
        let cpu_sets =
            self.groups.iter().map(|(_, cpu_sets)| cpu_sets).max_by_key(|cpu_sets| cpu_sets.len());
        cpu_sets.into_iter().flatten().map(find_numa_node).collect()
    }
}

/// Returns the CPUs of each local rank; none if ranks are not bound.
fn plan_binding(
    binding: Binding,
    rank_count: usize,
    owns_cpus: bool,
) -> anyhow::Result<Vec<CpuSet>> {
    if binding == Binding::None || binding == Binding::Auto && (!owns_cpus || rank_count == 1) {
        return Ok(Vec::new());
    }
    let cores = read_cores().context("cannot read the CPU topology; pass --bind none")?;
    if binding == Binding::Auto && cores.len() < rank_count {
        return Ok(Vec::new());
    }
    ensure!(
        binding == Binding::Numa || cores.len() >= rank_count,
        "--bind cores needs a core for each of {rank_count} ranks, and this agent may use {}; lower \
         --ranks-per-node or pass --bind none",
        cores.len()
    );
    let shares = (0..rank_count).map(|index| select_cpus(binding, &cores, index, rank_count));
    Ok(shares.map(create_cpu_set).collect())
}

/// Returns the NUMA node that has all of `cpus`.
fn find_numa_node(cpus: &CpuSet) -> Option<u32> {
    let mut nodes = iterate_cpus(cpus).map(read_numa_node);
    let first_node = nodes.next()?;
    first_node.filter(|_| nodes.all(|node| node == first_node))
}

fn iterate_cpus(cpus: &CpuSet) -> impl Iterator<Item = usize> {
    (0..CpuSet::MAX_CPU).filter(|&cpu| cpus.is_set(cpu))
}

/// Returns `None` on a kernel without NUMA support.
fn read_numa_node(cpu: usize) -> Option<u32> {
    let mut entries = std::fs::read_dir(format!("{CPU_DIRECTORY}/cpu{cpu}")).ok()?.flatten();
    entries.find_map(|entry| entry.file_name().to_str()?.strip_prefix("node")?.parse().ok())
}

fn create_cpu_set(cpus: impl IntoIterator<Item = usize>) -> CpuSet {
    let mut set = CpuSet::new();
    cpus.into_iter().for_each(|cpu| set.set(cpu));
    set
}

fn select_cpus(binding: Binding, cores: &[Core], index: usize, rank_count: usize) -> Vec<usize> {
    let start = index * cores.len() / rank_count;
    let share = &cores[start..((index + 1) * cores.len() / rank_count).max(start + 1)];
    let mut groups: Vec<_> =
        share.chunk_by(|left, right| left.numa_node == right.numa_node).collect();
    if rank_count >= cores.chunk_by(|left, right| left.numa_node == right.numa_node).count() {
        groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
        groups.truncate(1);
    }
    let has_numa_node =
        |core: &&Core| groups.iter().any(|group| group[0].numa_node == core.numa_node);
    let candidates = if binding == Binding::Numa { cores } else { share };
    candidates.iter().filter(has_numa_node).flat_map(|core| core.cpus.clone()).collect()
}

/// Returns the cores that this thread may use, ordered by NUMA node and first CPU.
fn read_cores() -> anyhow::Result<Vec<Core>> {
    let allowed = sched_getaffinity(None)?;
    let mut cores = BTreeMap::<(u32, usize), Vec<usize>>::new();
    for cpu in iterate_cpus(&allowed) {
        let directory = Path::new(CPU_DIRECTORY).join(format!("cpu{cpu}"));
        let siblings = std::fs::read_to_string(directory.join("topology/thread_siblings_list"))?;
        let first_sibling = siblings.trim().split([',', '-']).next().unwrap_or_default().parse()?;
        cores.entry((read_numa_node(cpu).unwrap_or(0), first_sibling)).or_default().push(cpu);
    }
    Ok(cores.into_iter().map(|((numa_node, _), cpus)| Core { numa_node, cpus }).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the CPUs of each rank on 2 NUMA nodes of 3 cores; core N has the CPUs N and N + 10.
    fn list_shares(binding: Binding, rank_count: usize) -> Vec<Vec<usize>> {
        let cores: Vec<_> = (0..6)
            .map(|core| Core { numa_node: core as u32 / 3, cpus: vec![core, core + 10] })
            .collect();
        (0..rank_count).map(|index| select_cpus(binding, &cores, index, rank_count)).collect()
    }

    #[test]
    fn shares_keep_cores_whole_and_stay_within_a_numa_node() {
        assert_eq!(list_shares(Binding::Cores, 1)[0].len(), 12);
        assert_eq!(list_shares(Binding::Cores, 2), [[0, 10, 1, 11, 2, 12], [3, 13, 4, 14, 5, 15]]);
        assert_eq!(
            list_shares(Binding::Cores, 3),
            [&[0, 10, 1, 11][..], &[2, 12], &[4, 14, 5, 15]]
        );
        assert_eq!(list_shares(Binding::Cores, 6)[4], [4, 14]);
        assert_eq!(list_shares(Binding::Numa, 12)[5..7], list_shares(Binding::Cores, 2));
    }
}
