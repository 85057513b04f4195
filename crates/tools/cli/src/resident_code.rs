//! Makes this process independent of the file system on which respare is installed.
//!
//! The kernel reads a page of an executable at its first use, and again after it has dropped it. On a network file
//! system that gives SIGBUS during an outage, or once another host has replaced the file.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::ptr::null_mut;

use procfs::process::{FDTarget, MMPermissions, MMapPath, MemoryMap, Process};
use respare_process_manager::own_executable::{EXECUTABLE_COPY, EXECUTABLE_LINK};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mm::{
    MapFlags, MprotectFlags, MremapFlags, ProtFlags, mmap, mmap_anonymous, mprotect, mremap_fixed,
};
use rustix::process::{Resource, getrlimit};

/// Replaces the mappings of the executable with equal ones in RAM, unless it is on a local file system.
///
/// # Safety
/// The process must have one thread and no signal handler that changes a static variable.
pub unsafe fn move_executable_to_ram() -> anyhow::Result<()> {
    let link = Path::new(EXECUTABLE_LINK);
    if !respare_publisher::file_system::is_shareable(link)?
        && rustix::fs::statfs(link)?.f_type != libc::FUSE_SUPER_MAGIC
    {
        return Ok(());
    }
    let path = MMapPath::Path(link.read_link()?);
    let mut mappings = Process::myself()?.smaps()?.0;
    mappings.retain(|mapping| mapping.pathname == path);
    let length = mappings.iter().map(|it| it.offset + it.address.1 - it.address.0).max();
    // A larger memfd gives SIGXFSZ, so each process then has its own pages.
    let fits =
        |&length: &u64| getrlimit(Resource::Fsize).current.is_none_or(|limit| length < limit);
    let copy = length.filter(fits).map(open_copy).transpose()?;
    // SAFETY: the caller guarantees that nothing changes the mappings meanwhile.
    mappings.iter().try_for_each(|mapping| unsafe { replace_mapping(mapping, copy.as_ref()) })?;
    // Its children find the descriptor.
    _ = copy.map(|copy| EXECUTABLE_COPY.set(copy));
    Ok(())
}

/// Returns the first `length` bytes of the executable in RAM. It takes the parent's copy, since one host can have
/// hundreds of agents.
fn open_copy(length: u64) -> anyhow::Result<File> {
    let executable = File::open(EXECUTABLE_LINK)?;
    let status = executable.metadata()?;
    let (seconds, nanoseconds) = (status.ctime(), status.ctime_nsec());
    let name = format!("respare-{}-{}-{seconds}.{nanoseconds}", status.dev(), status.ino());
    if let Some(copy) = find_copy_of_parent(&name) {
        return Ok(copy);
    }
    let mut copy = File::from(memfd_create(&name, MemfdFlags::CLOEXEC)?);
    io::copy(&mut executable.take(length), &mut copy)?;
    Ok(copy)
}

fn find_copy_of_parent(name: &str) -> Option<File> {
    let parent_id = std::os::unix::process::parent_id();
    let is_copy = |target: &FDTarget| matches!(target, FDTarget::MemFD(it) if it.trim_end_matches(" (deleted)") == name);
    let mut descriptors = Process::new(parent_id as i32).ok()?.fd().ok()?.flatten();
    let descriptor = descriptors.find(|it| is_copy(&it.target))?.fd;
    File::open(format!("/proc/{parent_id}/fd/{descriptor}")).ok()
}

/// # Safety
/// Nothing may write to `mapping` during the call, and `copy` must have the bytes of its file.
unsafe fn replace_mapping(mapping: &MemoryMap, copy: Option<&File>) -> io::Result<()> {
    let address = std::ptr::with_exposed_provenance_mut::<u8>(mapping.address.0 as usize);
    let size = (mapping.address.1 - mapping.address.0) as usize;
    let mut protection = MprotectFlags::READ;
    protection.set(MprotectFlags::WRITE, mapping.perms.contains(MMPermissions::WRITE));
    protection.set(MprotectFlags::EXEC, mapping.perms.contains(MMPermissions::EXECUTE));
    // The loader has relocated pages that are read-only now.
    let is_modified = protection.contains(MprotectFlags::WRITE)
        || mapping.extension.map.get("Anonymous") != Some(&0);
    // SAFETY: the new mapping gets the content and the protection of the old one, and replaces it atomically.
    unsafe {
        let new_address = if let Some(copy) = copy.filter(|_| !is_modified) {
            mmap(null_mut(), size, ProtFlags::READ, MapFlags::PRIVATE, copy, mapping.offset)?
        } else {
            let access = ProtFlags::READ | ProtFlags::WRITE;
            let new_address = mmap_anonymous(null_mut(), size, access, MapFlags::PRIVATE)?;
            address.copy_to_nonoverlapping(new_address.cast(), size);
            new_address
        };
        mprotect(new_address, size, protection)?;
        mremap_fixed(new_address, size, size, MremapFlags::MAYMOVE, address.cast())?;
    }
    Ok(())
}
