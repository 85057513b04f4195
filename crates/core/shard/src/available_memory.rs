//! The memory that this process can allocate before the kernel's OOM killer acts.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::{fs, io};

use procfs::process::{MountInfos, Process};
use procfs::{Current, Meminfo, ProcessCGroups};

use crate::AddressUsage;
use crate::mapping::get_mapped_bytes;
use crate::pool::count_buffer_bytes;

/// The files of a cgroup's limit and usage, the prefix of the statistics that include its
/// descendants, and the statistic of its page cache, in versions 2 and 1.
const FILE_NAMES: [[&str; 4]; 2] = [
    ["memory.max", "memory.current", "", "file "],
    ["memory.limit_in_bytes", "memory.usage_in_bytes", "total_", "cache "],
];

/// Of this process's memory cgroup, and then of its ancestors.
static DIRECTORIES: LazyLock<Vec<PathBuf>> = LazyLock::new(|| {
    let tables =
        Process::myself().and_then(|process| Ok((process.cgroups()?, process.mountinfo()?)));
    tables.map_or(Vec::new(), |(cgroups, mounts)| list_cgroup_directories(&cgroups, &mounts))
});

/// Returns how many processes of this process's memory cgroup the OOM killer has ended, at any limit or
/// for the host. Returns `None` in the root cgroup of version 2, and without a mounted cgroup.
pub fn read_cgroup_kill_count() -> Option<u64> {
    let paths = DIRECTORIES
        .iter()
        .flat_map(|directory| ["memory.events", "memory.oom_control"].map(|it| directory.join(it)));
    let events = paths.flat_map(fs::read_to_string).next()?;
    events.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
}

/// Returns the smallest of the host's `MemAvailable` and the headroom of every enclosing cgroup.
///
/// Anonymous pages stay on the kernel's lists of file pages after `MADV_FREE`, even once they are written
/// again. So those lists count only up to the size of the page cache.
pub fn read_available_memory_bytes() -> io::Result<u64> {
    let host = Meminfo::current().map_err(io::Error::other)?;
    let host_bytes =
        host.mem_available.ok_or_else(|| io::Error::other("/proc/meminfo lacks MemAvailable"))?;
    let list_bytes = host.active_file.unwrap_or(0) + host.inactive_file.unwrap_or(0);
    let cache_bytes = (host.cached + host.buffers).saturating_sub(host.shmem.unwrap_or(0));
    let host_bytes = host_bytes.saturating_sub(list_bytes.saturating_sub(cache_bytes));
    Ok(DIRECTORIES.iter().filter_map(|path| read_cgroup_headroom(path)).fold(host_bytes, u64::min))
}

/// Returns the memory of this process's buffers, and what the kernel could add to them within
/// the available memory and `RLIMIT_AS`.
pub fn read_max_buffer_bytes() -> io::Result<u64> {
    // Other threads can allocate or free buffers meanwhile.
    let earlier_buffer_bytes = count_buffer_bytes();
    let memory_bytes =
        read_available_memory_bytes()? + count_buffer_bytes().max(earlier_buffer_bytes);
    Ok(memory_bytes.min(read_max_mapped_bytes()))
}

/// Returns the total length of the buffers that `RLIMIT_AS` lets this process map.
pub fn read_max_mapped_bytes() -> u64 {
    let earlier_mapped_bytes = get_mapped_bytes();
    AddressUsage::read(0).map_or(u64::MAX, |usage| {
        usage.get_free_bytes() + get_mapped_bytes().max(earlier_mapped_bytes) as u64
    })
}

/// A memfd has no size limit, so the kernel would answer with the OOM killer, not an error.
pub(crate) fn check_available_memory(required_bytes: usize) -> io::Result<()> {
    if required_bytes as u64 <= read_available_memory_bytes()? {
        return Ok(());
    }
    crate::background::wait_for_background_drops();
    let available_bytes = read_available_memory_bytes()?;
    if required_bytes as u64 > available_bytes {
        let message = format!("only {available_bytes} bytes of memory are available");
        return Err(io::Error::new(io::ErrorKind::OutOfMemory, message));
    }
    Ok(())
}

/// Returns the directories of the memory cgroups in `cgroups` and of their mounted ancestors.
fn list_cgroup_directories(cgroups: &ProcessCGroups, mounts: &MountInfos) -> Vec<PathBuf> {
    let mut directories = Vec::new();
    for (cgroup, mount) in
        cgroups.0.iter().flat_map(|cgroup| mounts.iter().map(move |mount| (cgroup, mount)))
    {
        let is_memory_hierarchy = match mount.fs_type.as_str() {
            "cgroup2" => cgroup.hierarchy == 0,
            "cgroup" => {
                mount.super_options.contains_key("memory")
                    && cgroup.controllers.iter().any(|controller| controller == "memory")
            }
            _ => false,
        };
        // A container mounts only its own part of the hierarchy.
        if is_memory_hierarchy
            && let Ok(path) = Path::new(&cgroup.pathname).strip_prefix(&mount.root)
        {
            directories.extend(path.ancestors().map(|path| mount.mount_point.join(path)));
        }
    }
    directories
}

/// Returns `None` for a cgroup without a memory limit. The page cache counts as available.
fn read_cgroup_headroom(directory: &Path) -> Option<u64> {
    let read_file = |name| fs::read_to_string(directory.join(name)).ok();
    FILE_NAMES.into_iter().find_map(|[limit_name, usage_name, prefix, cache_name]| {
        let limit_bytes: u64 = read_file(limit_name)?.trim().parse().ok()?;
        let used_bytes: u64 = read_file(usage_name)?.trim().parse().ok()?;
        let statistics = read_file("memory.stat")?;
        let parse_statistic = |name: &str| -> Option<u64> {
            let mut lines = statistics.lines();
            lines.find_map(|line| line.strip_prefix(prefix)?.strip_prefix(name))?.parse().ok()
        };
        let list_bytes = parse_statistic("active_file ")? + parse_statistic("inactive_file ")?;
        let shared_bytes = parse_statistic("shmem ").unwrap_or(0);
        let cache_bytes = parse_statistic(cache_name)
            .map_or(list_bytes, |bytes| list_bytes.min(bytes.saturating_sub(shared_bytes)));
        Some((limit_bytes + cache_bytes).saturating_sub(used_bytes))
    })
}

#[cfg(test)]
mod tests {
    use procfs::FromBufRead;

    use super::*;

    /// Returns the headrooms of a process in `job/step`, where only `job` has `files`.
    fn list_headrooms(
        membership: &str,
        root: &str,
        mount: &str,
        files: [(&str, &str); 3],
    ) -> Vec<u64> {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir_all(directory.path().join("job/step")).unwrap();
        for (name, content) in files {
            fs::write(directory.path().join("job").join(name), content).unwrap();
        }
        let mount = format!("30 20 0:26 {root} {} rw - {mount}\n", directory.path().display());
        let cgroups = ProcessCGroups::from_buf_read(membership.as_bytes()).unwrap();
        let mounts = MountInfos::from_buf_read(mount.as_bytes()).unwrap();
        let directories = list_cgroup_directories(&cgroups, &mounts);
        directories.iter().filter_map(|path| read_cgroup_headroom(path)).collect()
    }

    #[test]
    fn reads_the_limit_of_an_ancestor_in_version_1() {
        let files = [
            ("memory.limit_in_bytes", "1000\n"),
            ("memory.usage_in_bytes", "400\n"),
            ("memory.stat", "active_file 0\ntotal_inactive_file 20\ntotal_active_file 3\n"),
        ];
        let membership = "5:cpu,cpuacct:/other\n4:memory:/slurm/job/step\n0::/\n";
        assert_eq!(list_headrooms(membership, "/slurm", "cgroup cgroup rw,memory", files), [623]);
    }

    #[test]
    fn reads_the_limit_of_an_ancestor_in_version_2() {
        let files = [
            ("memory.max", "1000\n"),
            ("memory.current", "400\n"),
            ("memory.stat", "inactive_file 20\nactive_file 3\n"),
        ];
        assert_eq!(list_headrooms("0::/job/step\n", "/", "cgroup2 cgroup2 rw", files), [623]);
    }

    #[test]
    fn reused_lazily_freed_pages_are_not_available() {
        let files = [
            ("memory.max", "1000\n"),
            ("memory.current", "400\n"),
            ("memory.stat", "file 57\nfile_mapped 9\nshmem 50\ninactive_file 200\nactive_file 3\n"),
        ];
        assert_eq!(list_headrooms("0::/job/step\n", "/", "cgroup2 cgroup2 rw", files), [607]);
    }
}
