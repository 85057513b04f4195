//! The memory that this process can allocate before the kernel's OOM killer acts.

use std::path::Path;
use std::{fs, io};

/// Returns the smallest of the host's `MemAvailable` and the headroom of every enclosing cgroup.
pub fn read_available_memory_bytes() -> io::Result<u64> {
    let host_kibibytes = parse_field(&fs::read_to_string("/proc/meminfo")?, "MemAvailable:")
        .ok_or_else(|| io::Error::other("/proc/meminfo has no MemAvailable field"))?;
    let membership = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup = membership.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let headrooms = Path::new(cgroup)
        .ancestors()
        .filter_map(|path| read_cgroup_headroom(&Path::new("/sys/fs/cgroup").join(path)));
    Ok(headrooms.fold(host_kibibytes * 1024, u64::min))
}

/// Returns `None` for a cgroup without a memory limit. The page cache counts as available.
fn read_cgroup_headroom(directory: &Path) -> Option<u64> {
    let read_file = |name| fs::read_to_string(directory.join(name)).ok();
    let limit_bytes: u64 = read_file("memory.max")?.trim().parse().ok()?;
    let used_bytes: u64 = read_file("memory.current")?.trim().parse().ok()?;
    let statistics = read_file("memory.stat")?;
    let cache_bytes =
        parse_field(&statistics, "active_file ")? + parse_field(&statistics, "inactive_file ")?;
    Some((limit_bytes + cache_bytes).saturating_sub(used_bytes))
}

fn parse_field(text: &str, prefix: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(prefix)?.split_whitespace().next()?.parse().ok())
}
