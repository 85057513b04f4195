//! Formats PMIx's locality string, such as `NM0:SK0:L30:L24-5:L14-5:CR4-5:HT4-5`.
//!
//! Open MPI only tests whether two ranks' lists for a level intersect, so a cache or a core has the number of its first CPU.

use std::collections::BTreeSet;

use rustix::thread::CpuSet;

use super::{CPU_DIRECTORY, iterate_cpus, read_numa_node};

/// Returns the first number in the file `name` of `cpu`.
fn read_first_number(cpu: usize, name: &str) -> Option<u32> {
    let text = std::fs::read_to_string(format!("{CPU_DIRECTORY}/cpu{cpu}/{name}")).ok()?;
    text.trim().split([',', '-']).next()?.parse().ok()
}

fn read_cache_id(cpu: usize, level: u32) -> Option<u32> {
    let read_level = |index| read_first_number(cpu, &format!("cache/index{index}/level"));
    let index = (0..).map_while(read_level).position(|cache_level| cache_level == level)?;
    read_first_number(cpu, &format!("cache/index{index}/shared_cpu_list"))
}

/// Omits a level that the kernel does not report.
pub(super) fn format_locality(cpus: &CpuSet) -> String {
    type IdReader = fn(usize) -> Option<u32>;
    let levels: [(&str, IdReader); 7] = [
        ("NM", |cpu| read_numa_node(cpu).or(Some(0))),
        ("SK", |cpu| read_first_number(cpu, "topology/core_siblings_list")),
        ("L3", |cpu| read_cache_id(cpu, 3)),
        ("L2", |cpu| read_cache_id(cpu, 2)),
        ("L1", |cpu| read_cache_id(cpu, 1)),
        ("CR", |cpu| read_first_number(cpu, "topology/thread_siblings_list")),
        ("HT", |cpu| Some(cpu as u32)),
    ];
    let fields = levels.into_iter().filter_map(|(prefix, read_id)| {
        let ids = Vec::from_iter(BTreeSet::from_iter(iterate_cpus(cpus).filter_map(read_id)));
        let ranges = ids.chunk_by(|left, right| left + 1 == *right).map(|range| match range {
            [first, .., last] => format!("{first}-{last}"),
            _ => range[0].to_string(),
        });
        (!ids.is_empty()).then(|| format!("{prefix}{}", Vec::from_iter(ranges).join(",")))
    });
    Vec::from_iter(fields).join(":")
}
