//! Gives a restored rank's members their processes, their images and their descriptors.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;

use respare_image_abi::{IdChanges, ProcessIdChange, find_tree_kernel_id};
use respare_kernel_state::{MappingTarget, MemberFiles, reap_silent_child, set_inherited_children};
use respare_rank_ipc::process_tree::{CreationRequest, receive_message, send_message};

use super::{
    EXITED_ID, MemberImage, Parent, ProcessTree, RestoreRequest, ResumeRequest, SavedMember,
    SavedTree, join_group,
};

fn create_member(creator: &UnixStream, member: &SavedMember) -> io::Result<(i32, UnixStream)> {
    let (link, member_end) = UnixStream::pair()?;
    let is_sibling = member.parent == Parent::Rank;
    let request = CreationRequest::Member { launch: member.launch.clone(), is_sibling };
    send_message(creator, &request, Some(member_end.as_fd()))?;
    Ok((receive_message(creator)?.0, link))
}

impl SavedTree {
    pub(super) fn iterate_images(&self) -> impl Iterator<Item = (&SavedMember, &MemberImage)> {
        self.members.iter().filter_map(|member| Some((member, member.image.as_ref()?)))
    }

    /// Returns the process with which the tracer at `index` ends: the command that it has started, which is
    /// its last child, or else the rank.
    fn find_tracee_id(&self, index: usize) -> i32 {
        let is_ancestor = self.members[index].ancestor_index.is_some();
        let child = self.members.iter().rfind(|member| {
            member.parent == Parent::Member(index) && member.ancestor_index.is_some() == is_ancestor
        });
        let zombie = self.zombies.iter().rfind(|it| it.parent_index == index && !is_ancestor);
        (child.map(|it| it.process_id).or(zombie.map(|it| it.process_id))).unwrap_or(self.rank_id)
    }
}

impl ProcessTree {
    /// Creates the members that are no ancestors, and replaces the memory of all. It needs no restored file.
    pub fn restore_memory(&mut self, saved: &SavedTree) -> io::Result<()> {
        let Some(creator) = self.links.pop() else { return Ok(()) };
        self.has_members = true;
        self.create_processes(saved, &creator)?;
        send_message(&creator, &CreationRequest::Finish, None)?;
        for (index, link) in std::mem::take(&mut self.links).into_iter().enumerate() {
            if saved.members[index].image.is_some() {
                send_message(&link, &CreationRequest::Finish, None)?;
                self.links.push(link);
            } else {
                let tracee_id = self.get_kernel_id(saved.find_tracee_id(index));
                send_message(&link, &CreationRequest::ReplaceTracer { tracee_id }, None)?;
                self.placeholder_ids.push(self.get_kernel_id(saved.members[index].process_id));
            }
        }
        reap_silent_child()?;
        for (mut link, (_, image)) in self.links.iter().zip(saved.iterate_images()) {
            send_message(link, &image.bytes.len(), None)?;
            link.write_all(&image.bytes)?;
        }
        self.links.iter().try_for_each(|link| receive_message::<()>(link).map(drop))
    }

    fn get_kernel_id(&self, saved_id: i32) -> i32 {
        find_tree_kernel_id(&self.id_changes, saved_id).expect("every saved process is created")
    }

    /// Makes orphans of their children again. `links` are those of the ancestors.
    fn remove_exited_ancestors(&mut self, saved: &SavedTree) -> io::Result<()> {
        for index in (1..self.links.len()).rev() {
            if saved.members.iter().all(|member| member.ancestor_index != Some(index)) {
                let child_id = std::mem::replace(&mut self.ancestor_ids[index], EXITED_ID);
                let parent = &self.links[index - 1];
                send_message(parent, &CreationRequest::RemoveChild { child_id }, None)?;
                receive_message::<i32>(parent)?;
            }
        }
        Ok(())
    }

    /// Makes `links` those of `saved.members`.
    fn create_processes(&mut self, saved: &SavedTree, creator: &UnixStream) -> io::Result<()> {
        self.remove_exited_ancestors(saved)?;
        let mut ancestor_links = Vec::from_iter(self.links.drain(..).map(Some));
        let mut ids = vec![(saved.rank_id, self.rank_id), (saved.agent_id, self.settings.agent_id)];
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

    /// `index` counts the members that have an image.
    pub fn map_in_member(
        &self,
        index: usize,
        target: &MappingTarget,
        file: BorrowedFd<'_>,
    ) -> io::Result<()> {
        send_message(&self.links[index], &RestoreRequest::MapFile(target.clone()), Some(file))?;
        receive_message::<()>(&self.links[index]).map(drop)
    }

    /// Passes on the descriptors that the rank has restored for its members, and adds the tree's ids to
    /// `id_changes`. Returns once every member is ready to continue.
    pub fn restore_kernel_state(
        &self,
        saved: &SavedTree,
        id_changes: &mut IdChanges,
    ) -> io::Result<()> {
        id_changes.process_ids.splice(..0, self.id_changes.iter().copied());
        let numbers = saved.iterate_images().flat_map(|(_, image)| {
            image.rank_numbers.iter().flatten().filter(|number| !image.own_numbers.contains(number))
        });
        let files = MemberFiles::from_restored(numbers.copied());
        let find_group = |group_id| {
            let change = self.id_changes.iter().find(|change| change.old == group_id);
            change.filter(|_| group_id != saved.agent_id).map(|change| change.new)
        };
        // The group of a leader that has exited is not restored.
        let find_group =
            |id| find_group(id).filter(|_| saved.zombies.iter().all(|it| it.process_id != id));
        for (link, (member, image)) in self.links.iter().zip(saved.iterate_images()) {
            let request = ResumeRequest {
                identity: image.identity.clone(),
                id_changes: id_changes.clone(),
                launch_cpus: self.list_launch_cpus(saved),
                group_id: find_group(member.group_id),
            };
            send_message(link, &RestoreRequest::Resume(request), None)?;
            for number in &image.rank_numbers {
                send_message(link, &(), number.map(|number| files.get_descriptor(number)))?;
            }
        }
        self.links.iter().try_for_each(|mut link| link.read_exact(&mut [0]))?;
        join_group(find_group(saved.rank_group_id).filter(|_| !self.is_managed()))
            .map_err(io::Error::other)
    }

    /// Lets the members continue. All ranks must have restored their files.
    pub fn resume_members(&mut self) -> io::Result<()> {
        self.links.drain(..).try_for_each(|mut link| link.write_all(&[0]))
    }
}
