//! Collects the images and the descriptors of a rank's members at a cut.

use std::io::{self, Read};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use respare_image_abi::find_application_id;
use respare_kernel_state::{MemberFiles, Obstacle, ProcessStatus, add_host_name, read_identity};
use respare_rank_ipc::process_tree::{
    LaunchSettings, discard_descriptor, receive_message, send_message,
};

use super::suspension::{
    SUSPENSION_TIMEOUT, SuspendedMember, attribute_obstacle, create_obstacle, describe_member,
    suspend_members,
};
use super::{
    CaptureReply, EXITED_ID, MemberImage, Parent, ProcessTree, SavedMember, SavedTree, SavedZombie,
};

/// The members run for at least this long before a full pseudoterminal is examined again.
const MIN_TERMINAL_DELAY: Duration = Duration::from_millis(5);

/// While it exists, no member runs, and the rank holds their descriptors.
#[derive(Default)]
pub(crate) struct SuspendedTree {
    /// It is dropped first, so that a member which closes a pipe or a lock is its last holder.
    pub files: MemberFiles,
    members: Vec<SuspendedMember>,
}

impl ProcessTree {
    /// Call it before any file is listed.
    pub fn capture(&mut self) -> Result<(SuspendedTree, SavedTree), Obstacle> {
        read_identity(self.rank_id, self.settings.agent_id)?;
        let started_at = Instant::now();
        loop {
            let mut suspended = SuspendedTree::default();
            let launch_cpus = self.settings.cpus.clone();
            let mut saved = SavedTree { launch_cpus, ..Default::default() };
            if self.has_members {
                self.capture_members(&mut suspended, &mut saved)?;
            }
            if !suspended.files.has_full_terminal() || started_at.elapsed() > SUSPENSION_TIMEOUT {
                return Ok((suspended, saved));
            }
            // The rank prints nothing more, so the terminal's reader catches up.
            drop(suspended);
            std::thread::sleep(MIN_TERMINAL_DELAY.max(started_at.elapsed() / 2));
        }
    }

    fn capture_members(
        &mut self,
        suspended: &mut SuspendedTree,
        saved: &mut SavedTree,
    ) -> Result<(), Obstacle> {
        let zombies;
        (suspended.members, zombies) =
            suspend_members(self.settings.process_id, &self.placeholder_ids, self.is_managed())?;
        let SuspendedTree { files, members } = suspended;
        for id in &mut self.ancestor_ids {
            if members.iter().all(|member| member.status.id != *id) {
                *id = EXITED_ID;
            }
        }
        if self.ancestor_ids.first() == Some(&EXITED_ID) {
            return Err(Obstacle::permanent(
                "has outlived its command; let the script wait for it",
            ));
        }
        // A member's pending signals are final only now. It reports an error with its image.
        members.iter().flat_map(|it| &it.link).for_each(|link| _ = send_message(link, &(), None));
        let convert_id = |id| find_application_id(&self.id_changes, id);
        let find_index = |id| members.iter().position(|member| member.status.id == id);
        for SuspendedMember { status, link } in members.iter() {
            let index = saved.iterate_images().count();
            let image =
                link.as_ref().map(|link| receive_image(status, index, link, files, &self.settings));
            saved.members.push(SavedMember {
                process_id: convert_id(status.id),
                group_id: convert_id(status.group_id),
                parent: match find_index(status.parent_id) {
                    Some(index) => Parent::Member(index),
                    None if status.parent_id == self.rank_id => Parent::Rank,
                    None => Parent::Outside,
                },
                launch: status.describe_launch(),
                ancestor_index: self.ancestor_ids.iter().position(|&id| id == status.id),
                image: image.transpose()?,
            });
        }
        saved.zombies.extend(zombies.iter().filter_map(|status| {
            Some(SavedZombie {
                process_id: convert_id(status.id),
                parent_index: find_index(status.parent_id)?,
                wait_status: status.wait_status?,
            })
        }));
        saved.rank_id = convert_id(self.rank_id);
        saved.rank_group_id =
            ProcessStatus::read(self.rank_id).map_or(0, |it| convert_id(it.group_id));
        saved.agent_id = convert_id(self.settings.agent_id);
        Ok(())
    }
}

/// `index` counts the members that have an image.
fn receive_image(
    status: &ProcessStatus,
    index: usize,
    mut link: &UnixStream,
    files: &mut MemberFiles,
    settings: &LaunchSettings,
) -> Result<MemberImage, Obstacle> {
    let convert_error = |error| attribute_obstacle(status, create_obstacle(error));
    let (reply, _) = receive_message::<CaptureReply>(link).map_err(convert_error)?;
    let header = reply.map_err(|obstacle| attribute_obstacle(status, obstacle))?;
    let identity = read_identity(status.id, settings.agent_id);
    let mut identity = identity.map_err(|obstacle| attribute_obstacle(status, obstacle))?;
    add_host_name(&mut identity, &header.host_name, &settings.host_name);
    let mut bytes = vec![0; header.image_bytes];
    link.read_exact(&mut bytes).map_err(convert_error)?;
    let own_numbers = MemberFiles::find_own_numbers(status.id, &header.descriptors)?;
    files.add_mappings(index, link, header.mappings);
    let receive_descriptor = |((number, file_id), &own_number): (_, &Option<_>)| {
        if own_number.is_some() {
            return discard_descriptor(link).map(|()| own_number);
        }
        let descriptor = receive_message::<()>(link)?.1.ok_or(io::ErrorKind::InvalidData)?;
        let holder = describe_member(status, &format!("holds descriptor {number}"));
        Ok((!settings.launcher_file_ids.contains(&file_id))
            .then(|| files.add_descriptor(descriptor, holder)))
    };
    let numbers: io::Result<_> =
        header.descriptors.into_iter().zip(&own_numbers).map(receive_descriptor).collect();
    let own_numbers = own_numbers.iter().flatten().copied().collect();
    Ok(MemberImage { identity, bytes, rank_numbers: numbers.map_err(convert_error)?, own_numbers })
}
