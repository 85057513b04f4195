//! The addresses that the kernel keeps for a process, and the mappings that it provides.

use std::io;

use respare_image_abi::layout_addresses::{LayoutAddresses, read_layout_addresses};
use respare_image_abi::vdso::VdsoMappings;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct ProcessLayout {
    pub addresses: LayoutAddresses,
    pub vdso: VdsoMappings,
}

impl ProcessLayout {
    pub fn capture(maps: &[u8]) -> io::Result<Self> {
        let addresses = read_layout_addresses()?;
        // SAFETY: this value only queries the personality.
        if unsafe { libc::personality(u32::MAX.into()) } & libc::ADDR_NO_RANDOMIZE == 0 {
            return Err(io::Error::other("address space randomization is on"));
        }
        Ok(Self { addresses, vdso: VdsoMappings::find(maps) })
    }
}
