//! Embeds the image runtime, and adds it to the commands of ranks.

mod host;

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::process::Command;

use respare_preload::PreloadLibrary;
use respare_rank_ipc::process_tree::{RestoreRole, TreeLaunch};
use respare_rank_ipc::{RUST_API_MARKER, environment};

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
}

impl ImageRuntime {
    /// Also turns address space randomization off for the calling thread's future children.
    pub fn create() -> io::Result<Self> {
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
        Ok(Self { upper_half, lower_half: PreloadLibrary::create(LOWER_HALF)? })
    }

    /// `snapshot` is the value of [`environment::SNAPSHOT`]; without one, only wrappers become images. `launch` is
    /// that of a tree that resumes from images. Its process must inherit the result.
    pub fn configure_rank(
        &self,
        command: &mut Command,
        snapshot: Option<&str>,
        launch: Option<&TreeLaunch>,
    ) -> io::Result<Option<OwnedFd>> {
        self.upper_half.add_to_command(command);
        command.env(environment::LOWER_HALF, self.lower_half.get_path());
        command.envs(snapshot.map(|value| (environment::SNAPSHOT, value)));
        command.env_remove(environment::PROCESS_IDS);
        let file = launch.map(TreeLaunch::create_file).transpose()?;
        match file.as_ref().map(|file| RestoreRole::Outermost(file.as_raw_fd())) {
            Some(role) => command.env(environment::RESTORE_ROLE, role.encode()),
            None => command.env_remove(environment::RESTORE_ROLE),
        };
        Ok(file)
    }
}
