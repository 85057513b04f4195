//! The credentials and namespaces that a wrapper such as `setpriv` or `unshare` has given to a process.
//!
//! A restore creates every process with those of the agent. Each applies its own after it has forked its children.

use std::io;

use rustix::process::Gid;
use rustix::thread::{self, CapabilitySet, CapabilitySets, UnshareFlags};
use serde::{Deserialize, Serialize};

/// A field is `None` or empty if the agent has the same value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessIdentity {
    /// The flags of `unshare`.
    pub namespace_flags: u32,
    /// Set only with a namespace of its own.
    pub host_name: Option<Vec<u8>>,
    /// The real, the effective and the saved id.
    pub group_ids: Option<[u32; 3]>,
    pub supplementary_group_ids: Option<Vec<u32>>,
    pub capabilities: Option<Capabilities>,
    pub has_no_new_privileges: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capabilities {
    pub inheritable: u64,
    pub permitted: u64,
    pub effective: u64,
    pub bounding: u64,
    pub ambient: u64,
}

impl Capabilities {
    fn apply(self) -> io::Result<()> {
        let convert = CapabilitySet::from_bits_retain;
        for capability in CapabilitySet::all().iter().filter(|it| it.bits().is_power_of_two()) {
            if !convert(self.bounding).contains(capability)
                && thread::capability_is_in_bounding_set(capability) == Ok(true)
            {
                thread::remove_capability_from_bounding_set(capability)?;
            }
        }
        let [effective, permitted, inheritable] =
            [self.effective, self.permitted, self.inheritable].map(convert);
        thread::set_capabilities(None, CapabilitySets { effective, permitted, inheritable })?;
        thread::clear_ambient_capability_set()?;
        let mut ambient = convert(self.ambient).iter();
        Ok(ambient.try_for_each(|it| thread::configure_capability_in_ambient_set(it, true))?)
    }
}

impl ProcessIdentity {
    /// Changes the calling thread, and the threads and processes that it creates afterwards.
    pub fn apply(&self) -> io::Result<()> {
        let flags = UnshareFlags::from_bits_retain(self.namespace_flags);
        if !flags.is_empty() {
            // SAFETY: the flags name only namespaces, so the descriptors stay shared.
            unsafe { thread::unshare_unsafe(flags) }?;
        }
        if flags.contains(UnshareFlags::NEWNS) {
            // The script's later mounts must not reach the host.
            let (null, mount_flags) = (std::ptr::null(), libc::MS_REC | libc::MS_SLAVE);
            // SAFETY: the call only reads the path.
            if unsafe { libc::mount(null, c"/".as_ptr(), null, mount_flags, null.cast()) } != 0 {
                return Err(io::Error::last_os_error());
            }
        }
        self.host_name.iter().try_for_each(|name| rustix::system::sethostname(name))?;
        if let Some(ids) = &self.supplementary_group_ids {
            thread::set_thread_groups(&Vec::from_iter(ids.iter().copied().map(Gid::from_raw)))?;
        }
        if let Some([real, effective, saved]) = self.group_ids.map(|ids| ids.map(Gid::from_raw)) {
            thread::set_thread_res_gid(real, effective, saved)?;
        }
        self.capabilities.map_or(Ok(()), Capabilities::apply)?;
        if self.has_no_new_privileges {
            thread::set_no_new_privs(true)?;
        }
        Ok(())
    }
}
