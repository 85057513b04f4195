//! The lower half of a member. It exists only during one cut or one restore, and starts no thread.

use std::io::{self, Read, Write};
use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, IntoRawFd, RawFd};
use std::os::unix::net::UnixStream;

use respare_image_abi::system_call::wait_for_kill;
use respare_image_abi::{Restoration, ResumeFunction, WatchedPath};
use respare_kernel_state::{MemberState, Obstacle, serve_mapping_reads};
use respare_output_client::Agent;
use respare_output_client::protocol::Operation;
use respare_rank_ipc::process_tree::{receive_message, send_message};
use serde::{Deserialize, Serialize};

use super::suspension::create_obstacle;
use super::{CaptureReply, ImageHeader, RestoreRequest, convert_cpus, join_group, read_host_name};
use crate::memory::{AddressSpace, FileCatalog, MemoryRestorer, PageReserve, capture_memory};

/// The start of a member's image. Its pages follow.
#[derive(Serialize, Deserialize)]
struct MemberDescription<Space> {
    space: Space,
    state: MemberState,
    resume_address: usize,
}

/// Sends the image to the rank when it asks for it. Returns once the rank has closed `link`.
pub(crate) fn save_member(
    link: RawFd,
    mut catalog: FileCatalog,
    resume: ResumeFunction,
    watched_paths: &[WatchedPath],
    blocked_signals: u64,
) {
    // SAFETY: the upper half owns the descriptor, and does not run.
    let link = ManuallyDrop::new(unsafe { UnixStream::from_raw_fd(link) });
    if receive_message::<()>(&*link).is_err() {
        return;
    }
    let result = send_image(&link, &mut catalog, resume, watched_paths, blocked_signals);
    if let Err(obstacle) = &result {
        let _ = send_message(&*link, &CaptureReply::Err(obstacle.clone()), None);
        let _ = link.shutdown(std::net::Shutdown::Write);
    }
    let _ = serve_mapping_reads(&link);
    result.iter().for_each(MemberState::finish_capture);
}

fn send_image(
    mut link: &UnixStream,
    catalog: &mut FileCatalog,
    resume: ResumeFunction,
    watched_paths: &[WatchedPath],
    blocked_signals: u64,
) -> Result<MemberState, Obstacle> {
    announce_member().map_err(create_obstacle)?;
    let state = MemberState::capture(link.as_raw_fd(), watched_paths, blocked_signals)?;
    let memory = capture_memory(catalog, &[], std::iter::empty(), |_| true, 0);
    let mut memory = memory.map_err(Obstacle::permanent)?;
    if memory.has_shared_huge_pages() {
        return Err(Obstacle::transient("has a shared mapping of huge pages"));
    }
    let mappings = std::mem::take(&mut memory.shared_mappings);
    let description =
        MemberDescription { space: &memory.space, state, resume_address: resume as usize };
    let mut image = postcard::to_stdvec(&description).expect("a description is serializable");
    memory.iterate_pieces().for_each(|piece| image.extend_from_slice(piece));
    let descriptors = Vec::from_iter(description.state.iterate_descriptors());
    let header = ImageHeader {
        image_bytes: image.len(),
        descriptors: descriptors.iter().map(|(it, file_id)| (it.as_raw_fd(), *file_id)).collect(),
        mappings,
        host_name: read_host_name(),
    };
    let send_parts = || {
        send_message(link, &CaptureReply::Ok(header), None)?;
        link.write_all(&image)?;
        descriptors
            .iter()
            .try_for_each(|&(descriptor, _)| send_message(link, &(), Some(descriptor)))
    };
    send_parts().map_err(create_obstacle)?;
    Ok(description.state)
}

fn announce_member() -> io::Result<()> {
    Agent::from_environment()?.call(Operation::AnnounceMember).map(drop)
}

fn fail_restore(cause: &str) -> ! {
    crate::agent_link::fail_restore(&format!("a wrapper or background process: {cause}"))
}

/// An error means that the rank has ended, which the supervisor knows.
fn require_rank<T>(result: io::Result<T>) -> T {
    result.unwrap_or_else(|_| wait_for_kill())
}

/// Replaces the upper half by the image that the rank sends on `link`.
///
/// # Safety
/// No thread uses the upper half any more, and the caller gives up `link`.
pub(crate) unsafe fn restore_member(
    link: RawFd,
    catalog: &FileCatalog,
    generation_variables: Vec<std::ffi::CString>,
) -> ! {
    // SAFETY: the caller's obligations are the same.
    let (mut link, restorer) =
        unsafe { (UnixStream::from_raw_fd(link), MemoryRestorer::new(std::iter::empty())) };
    let restorer =
        restorer.unwrap_or_else(|error| fail_restore(&format!("cannot clear its memory: {error}")));
    let mut image = vec![0; require_rank(receive_message(&link)).0];
    require_rank(link.read_exact(&mut image));
    let (MemberDescription::<AddressSpace> { space, state, resume_address }, pages) =
        postcard::take_from_bytes(&image).expect("a verified image is well formed");
    let result = restorer.create_mappings(&space, catalog, PageReserve::allocate(0, || false));
    let result = result.and_then(|()| {
        restorer.copy_pages(&space, pages);
        restorer.finish(&space)
    });
    let moved_code = result.unwrap_or_else(|cause| fail_restore(&cause));
    require_rank(send_message(&link, &(), None));

    let request = loop {
        match require_rank(receive_message(&link)) {
            (RestoreRequest::Resume(request), _) => break request,
            (RestoreRequest::MapFile(target), file) => {
                let file = file.unwrap_or_else(|| fail_restore("cannot receive a mapped file"));
                target.map_shared(file.as_fd()).unwrap_or_else(|error| {
                    fail_restore(&format!("cannot map a shared file: {error}"))
                });
                require_rank(send_message(&link, &(), None));
            }
        }
    };
    request.identity.apply().unwrap_or_else(|error| {
        fail_restore(&format!("cannot restore its credentials and namespaces: {error}"))
    });
    let link = state.restore(link, |link| require_rank(receive_message::<()>(link)).1);
    let link = link.unwrap_or_else(|error| fail_restore(&error.to_string()));
    join_group(request.group_id).unwrap_or_else(|cause| fail_restore(&cause));
    require_rank(announce_member());
    let restoration = Restoration {
        lower_half: None,
        link: Some(link.into_raw_fd()),
        generation_variables,
        launch_cpus: convert_cpus(request.launch_cpus),
        id_changes: request.id_changes,
        moved_code,
        fail: fail_restore,
    };
    // SAFETY: the address is that of `Task::SaveMember`, and its memory is restored.
    unsafe {
        std::mem::transmute::<usize, ResumeFunction>(resume_address)(Box::leak(restoration.into()))
    }
}
