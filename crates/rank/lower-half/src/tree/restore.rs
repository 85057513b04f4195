//! Gives a restored rank's members their processes, their images and their descriptors.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use respare_image_abi::system_call::get_process_id;
use respare_image_abi::{IdChanges, ProcessIdChange};
use respare_kernel_state::{MemberFiles, reap_silent_child, set_inherited_children};
use respare_rank_ipc::process_tree::{CreationRequest, receive_message, send_message};

use super::{Parent, ProcessTree, ResumeRequest, SavedMember, SavedTree, join_group};

fn create_member(creator: &UnixStream, member: &SavedMember) -> io::Result<(i32, UnixStream)> {
    let (link, member_end) = UnixStream::pair()?;
    let is_sibling = member.parent == Parent::Rank;
    let request = CreationRequest::Member { launch: member.launch.clone(), is_sibling };
    send_message(creator, &request, Some(member_end.as_fd()))?;
    Ok((receive_message(creator)?.0, link))
}

impl ProcessTree {
    /// Creates the members that are no ancestors, and replaces the memory of all. It needs no restored file.
    pub fn restore_memory(&mut self, saved: &SavedTree) -> io::Result<()> {
        let Some(creator) = self.links.pop() else { return Ok(()) };
        self.has_members = true;
        self.create_processes(saved, &creator)?;
        for link in self.links.iter().chain([&creator]) {
            send_message(link, &CreationRequest::Finish, None)?;
        }
        reap_silent_child()?;
        for (mut link, member) in self.links.iter().zip(&saved.members) {
            send_message(link, &member.image.len(), None)?;
            link.write_all(&member.image)?;
        }
        self.links.iter().try_for_each(|link| receive_message::<()>(link).map(drop))
    }

    /// Makes `links` those of `saved.members`.
    fn create_processes(&mut self, saved: &SavedTree, creator: &UnixStream) -> io::Result<()> {
        let mut ancestor_links = Vec::from_iter(self.links.drain(..).map(Some));
        let mut ids =
            vec![(saved.rank_id, get_process_id()), (saved.agent_id, self.settings.agent_id)];
        let mut child_ids = Vec::new();
        for member in &saved.members {
            let (id, link) = match (member.ancestor_index, member.parent) {
                (Some(index), _) => (self.ancestor_ids.get(index).copied())
                    .zip(ancestor_links[index].take())
                    .ok_or(io::ErrorKind::NotFound)?,
                (None, Parent::Member(index)) => create_member(&self.links[index], member)?,
                (None, Parent::Rank | Parent::Outside) => create_member(creator, member)?,
            };
            child_ids.extend((member.parent == Parent::Rank).then_some(id));
            ids.push((member.process_id, id));
            self.links.push(link);
        }
        for zombie in &saved.zombies {
            let parent = &self.links[zombie.parent_index];
            send_message(
                parent,
                &CreationRequest::Zombie { wait_status: zombie.wait_status },
                None,
            )?;
            ids.push((zombie.process_id, receive_message(parent)?.0));
        }
        set_inherited_children(&child_ids);
        let create_change = |(old, new)| ProcessIdChange { old, new, is_in_tree: true };
        self.id_changes = ids.into_iter().map(create_change).collect();
        Ok(())
    }

    /// Passes on the descriptors that the rank has restored for its members, and adds the tree's ids to
    /// `id_changes`. Returns once every member is ready to continue.
    pub fn restore_kernel_state(
        &self,
        saved: &SavedTree,
        id_changes: &mut IdChanges,
    ) -> io::Result<()> {
        id_changes.process_ids.splice(..0, self.id_changes.iter().copied());
        let numbers = saved.members.iter().flat_map(|member| &member.rank_numbers).flatten();
        let files = MemberFiles::from_restored(numbers.copied());
        let find_group = |group_id| {
            let change = self.id_changes.iter().find(|change| change.old == group_id);
            change.filter(|_| group_id != saved.agent_id).map(|change| change.new)
        };
        // The group of a leader that has exited is not restored.
        let find_group =
            |id| find_group(id).filter(|_| saved.zombies.iter().all(|it| it.process_id != id));
        for (link, member) in self.links.iter().zip(&saved.members) {
            let request = ResumeRequest {
                id_changes: id_changes.clone(),
                launch_cpus: self.list_launch_cpus(saved),
                group_id: find_group(member.group_id),
            };
            send_message(link, &request, None)?;
            for number in &member.rank_numbers {
                send_message(link, &(), number.map(|number| files.get_descriptor(number)))?;
            }
        }
        self.links.iter().try_for_each(|mut link| link.read_exact(&mut [0]))?;
        join_group(find_group(saved.rank_group_id)).map_err(io::Error::other)
    }

    /// Lets the members continue. All ranks must have restored their files.
    pub fn resume_members(&mut self) -> io::Result<()> {
        self.links.drain(..).try_for_each(|mut link| link.write_all(&[0]))
    }
}
