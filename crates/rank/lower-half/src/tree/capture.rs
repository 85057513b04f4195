//! Collects the images and the descriptors of a rank's members at a cut.

use std::io::{self, Read};
use std::os::fd::RawFd;

use respare_image_abi::system_call::get_process_id;
use respare_image_abi::{FileId, find_application_id};
use respare_kernel_state::{MemberFiles, Obstacle, ProcessStatus, check_launch_attributes};
use respare_rank_ipc::process_tree::{receive_message, send_message};

use super::suspension::{
    SuspendedMember, attribute_obstacle, create_obstacle, describe_member, suspend_members,
};
use super::{CaptureReply, Parent, ProcessTree, SavedMember, SavedTree, SavedZombie};

/// While it exists, no member runs, and the rank holds their descriptors.
#[derive(Default)]
pub(crate) struct SuspendedTree {
    /// It is dropped first, so that a member which closes a pipe or a lock is its last holder.
    pub files: MemberFiles,
    members: Vec<SuspendedMember>,
}

impl ProcessTree {
    /// Call it before any file is listed.
    pub fn capture(&self) -> Result<(SuspendedTree, SavedTree), Obstacle> {
        check_launch_attributes(get_process_id(), self.settings.agent_id)?;
        let mut suspended = SuspendedTree::default();
        let mut saved = SavedTree { launch_cpus: self.settings.cpus.clone(), ..Default::default() };
        if self.has_members {
            self.capture_members(&mut suspended, &mut saved)?;
        }
        Ok((suspended, saved))
    }

    fn capture_members(
        &self,
        suspended: &mut SuspendedTree,
        saved: &mut SavedTree,
    ) -> Result<(), Obstacle> {
        let zombies;
        (suspended.members, zombies) = suspend_members(self.settings.process_id)?;
        let SuspendedTree { files, members } = suspended;
        let has_first_ids = |ancestors: Vec<ProcessStatus>| {
            ancestors.iter().map(|it| &it.id).eq(&self.ancestor_ids)
        };
        if !self.list_ancestors().is_some_and(has_first_ids) {
            return Err(Obstacle::permanent(
                "has outlived a process of the wrapper script that has started it; let that wait for it",
            ));
        }
        // A member's pending signals are final only now. It reports an error with its image.
        members.iter().for_each(|member| _ = send_message(&member.link, &(), None));
        let convert_id = |id| find_application_id(&self.id_changes, id);
        let find_index = |id| members.iter().position(|member| member.status.id == id);
        for member @ SuspendedMember { status, .. } in members.iter() {
            check_launch_attributes(status.id, self.settings.agent_id)
                .map_err(|obstacle| attribute_obstacle(status, obstacle))?;
            let (image, rank_numbers) =
                receive_image(member, files, &self.settings.launcher_file_ids)?;
            saved.members.push(SavedMember {
                process_id: convert_id(status.id),
                group_id: convert_id(status.group_id),
                parent: match find_index(status.parent_id) {
                    Some(index) => Parent::Member(index),
                    None if status.parent_id == get_process_id() => Parent::Rank,
                    None => Parent::Outside,
                },
                launch: status.describe_launch(),
                ancestor_index: self.ancestor_ids.iter().position(|&id| id == status.id),
                rank_numbers,
                image,
            });
        }
        saved.zombies.extend(zombies.iter().filter_map(|status| {
            Some(SavedZombie {
                process_id: convert_id(status.id),
                parent_index: find_index(status.parent_id)?,
                wait_status: status.wait_status?,
            })
        }));
        saved.rank_id = convert_id(get_process_id());
        saved.rank_group_id =
            ProcessStatus::read(get_process_id()).map_or(0, |it| convert_id(it.group_id));
        saved.agent_id = convert_id(self.settings.agent_id);
        Ok(())
    }
}

/// Returns the image of `member`, and the numbers that its descriptors have in `files`.
fn receive_image(
    SuspendedMember { status, link }: &SuspendedMember,
    files: &mut MemberFiles,
    launcher_file_ids: &[FileId],
) -> Result<(Vec<u8>, Vec<Option<RawFd>>), Obstacle> {
    let convert_error = |error| attribute_obstacle(status, create_obstacle(error));
    let (reply, _) = receive_message::<CaptureReply>(link).map_err(convert_error)?;
    let header = reply.map_err(|obstacle| attribute_obstacle(status, obstacle))?;
    let mut image = vec![0; header.image_bytes];
    (&*link).read_exact(&mut image).map_err(convert_error)?;
    MemberFiles::check_reception(&Vec::from_iter(header.descriptors.iter().map(|&(_, id)| id)))?;
    let receive_descriptor = |(number, file_id)| {
        let descriptor = receive_message::<()>(link)?.1.ok_or(io::ErrorKind::InvalidData)?;
        let holder = describe_member(status, &format!("holds descriptor {number}"));
        Ok((!launcher_file_ids.contains(&file_id))
            .then(|| files.add_descriptor(descriptor, holder)))
    };
    let numbers: io::Result<_> = header.descriptors.into_iter().map(receive_descriptor).collect();
    Ok((image, numbers.map_err(convert_error)?))
}
