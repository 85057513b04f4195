//! The process that the site's launcher starts in place of a rank.

use std::env;
use std::ffi::{OsStr, OsString};
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use respare_net::frame::write_frame;
use respare_types::Rank;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;

use super::{CONTROL_BYTES, Handover, create_address, is_same_user};

/// The variables in which launchers give the rank. Those of Slurm can describe the agent instead.
const RANK_VARIABLES: [&str; 5] =
    ["PALS_RANKID", "PMIX_RANK", "PMI_RANK", "OMPI_COMM_WORLD_RANK", "SLURM_PROCID"];

/// Hands this process's connection to the launcher to its agent, and waits for the generation to end.
/// Call it before opening any file. The arguments are those that follow the subcommand.
pub fn run_launcher_proxy(
    namespace: &str,
    launcher_directory: &Path,
    worker_rank_counts: &[u32],
) -> io::Result<()> {
    let rank = RANK_VARIABLES.iter().find_map(|name| env::var(name).ok()?.parse().ok());
    let rank = Rank(rank.ok_or_else(|| {
        io::Error::other(format!("--mpi-launcher set none of {}", RANK_VARIABLES.join(", ")))
    })?);
    let mut handover = Handover {
        rank,
        variables: Vec::new(),
        descriptor_variables: Vec::new(),
        working_directory: find_requested_directory(launcher_directory)?,
    };
    let mut descriptors = Vec::new();
    for (name, value) in env::vars_os() {
        if let Some(descriptor) = duplicate_descriptor(&name, &value)? {
            descriptors.push(descriptor);
            handover.descriptor_variables.push(name);
        } else {
            handover.variables.push((name, value));
        }
    }
    let rank_ends = worker_rank_counts.iter().scan(0, |end, count| {
        *end += count;
        Some(*end)
    });
    let worker_index = rank_ends.take_while(|&end| end <= rank.0).count() as u32;
    let stream = std::os::unix::net::UnixStream::connect_addr(&create_address(
        namespace,
        worker_index,
    )?)
    .map_err(|error| {
        io::Error::other(format!(
            "rank {rank} finds no agent on this host ({error}); --mpi-launcher must start each \
                 rank on the host that RESPARE_HOST_FILE lists for it"
        ))
    })?;
    stream.set_nonblocking(true)?;
    tokio::runtime::Builder::new_current_thread().enable_io().build()?.block_on(async {
        let mut stream = UnixStream::from_std(stream)?;
        if !is_same_user(&stream)? {
            return Err(io::Error::other("the agent's socket belongs to another user"));
        }
        send_descriptors(&stream, descriptors)?;
        write_frame(&mut stream, &handover).await?;
        let _ = stream.read_u8().await;
        Ok(())
    })
}

/// Returns the current directory, unless it is the default of a launcher that runs in `launcher_directory`.
fn find_requested_directory(launcher_directory: &Path) -> io::Result<Option<OsString>> {
    let current_directory = env::current_dir()?;
    let is_current = |path: &Path| path.canonicalize().is_ok_and(|path| path == current_directory);
    let is_default = match launcher_directory.is_dir() {
        true => is_current(launcher_directory),
        // On a host that lacks it, `mpiexec` falls back to the home directory, and `srun` to /tmp.
        false => env::home_dir().into_iter().chain(["/tmp".into()]).any(|path| is_current(&path)),
    };
    Ok((!is_default).then(|| current_directory.into()))
}

/// Duplicates the inherited descriptor that a variable such as `PMI_FD` names.
fn duplicate_descriptor(name: &OsStr, value: &OsStr) -> io::Result<Option<OwnedFd>> {
    let number: Option<i32> = value.to_str().and_then(|value| value.parse().ok());
    let is_open = |number: &i32| Path::new(&format!("/proc/self/fd/{number}")).is_symlink();
    let Some(number) = number.filter(|_| name.as_bytes().ends_with(b"_FD")).filter(is_open) else {
        return Ok(None);
    };
    // SAFETY: the descriptor is open, and it is never closed here.
    unsafe { BorrowedFd::borrow_raw(number) }.try_clone_to_owned().map(Some)
}

fn send_descriptors(stream: &UnixStream, descriptors: Vec<OwnedFd>) -> io::Result<()> {
    let descriptors: Vec<_> = descriptors.iter().map(AsFd::as_fd).collect();
    let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut control = SendAncillaryBuffer::new(&mut space);
    if !control.push(SendAncillaryMessage::ScmRights(&descriptors)) {
        let message = format!("--mpi-launcher passed too many descriptors: {}", descriptors.len());
        return Err(io::Error::other(message));
    }
    sendmsg(stream, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}
