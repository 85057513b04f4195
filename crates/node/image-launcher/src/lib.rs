//! Embeds the image runtime, and adds it to the commands of ranks.

mod host;

use std::io;
use std::process::Command;

use respare_preload::PreloadLibrary;
use respare_rank_ipc::{LaunchRecord, RUST_API_MARKER, environment};

pub use crate::host::describe_host;

const UPPER_HALF: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/librespare_image_preload.so"));
const LOWER_HALF: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/respare-lower-half"));

/// Whether this build can take images.
pub const IS_SUPPORTED: bool = cfg!(target_arch = "x86_64");

/// Returns whether the executable `program` rolls back in place, which needs regions.
pub fn uses_rust_api(program: &[u8]) -> bool {
    memchr::memmem::find(program, RUST_API_MARKER).is_some()
}

/// It must outlive the ranks that it has configured.
pub struct ImageRuntime {
    upper_half: PreloadLibrary,
    lower_half: PreloadLibrary,
    /// Whether a rank must use images even if it could use regions.
    is_required: bool,
}

impl ImageRuntime {
    /// Also turns address space randomization off for the calling thread's future children.
    pub fn create(is_required: bool) -> io::Result<Self> {
        // Without randomization, the default layout starts its mappings 128 MiB below the stack, too
        // close for a program that raises its own stack limit. This one maps upwards from 42 TiB.
        let flags = libc::ADDR_NO_RANDOMIZE | libc::ADDR_COMPAT_LAYOUT;
        // SAFETY: the first call only queries the personality, and the flags act only at `exec`.
        if unsafe { libc::personality((libc::personality(!0) | flags) as _) } < 0 {
            return Err(io::Error::other(format!(
                "images need personality(ADDR_NO_RANDOMIZE), which fails: {}; allow it, or use \
                 --snapshot regions",
                io::Error::last_os_error()
            )));
        }
        let upper_half = PreloadLibrary::create(UPPER_HALF)?;
        Ok(Self { upper_half, lower_half: PreloadLibrary::create(LOWER_HALF)?, is_required })
    }

    /// `launch` is the record of a rank that resumes from an image.
    pub fn configure_rank(&self, command: &mut Command, launch: Option<&LaunchRecord>) {
        self.upper_half.add_to_command(command);
        command.env(environment::LOWER_HALF, self.lower_half.get_path());
        command.env(environment::SNAPSHOT, if self.is_required { "image" } else { "auto" });
        match launch {
            Some(launch) => {
                command.env(environment::RESTORED_PROCESS, launch.process_digest.to_string())
            }
            None => command.env_remove(environment::RESTORED_PROCESS),
        };
    }
}
