//! Saves and restores all descriptors, file mappings and temporary files of a rank, in the order
//! that these and the other ranks need.

use std::collections::HashMap;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use respare_image_abi::InodeChange;
use respare_image_abi::placeholders::{RESERVED_NUMBERS, open_placeholder};
use respare_rank_ipc::ReferencedFile;
use rustix::fs::OFlags;
use rustix::io::DupFlags;
use serde::{Deserialize, Serialize};

use super::devices::Devices;
use super::events::is_tested_counter;
use super::listing_order::ListingOrder;
use super::mappings::SavedMapping;
use super::nfs_paths::{correct_private_mapping, correct_shared_mapping};
use super::object::{
    Object, capture_descriptions, capture_object, group_by_object, restore_object,
};
use super::scratch::{self, RestoredFiles, ScratchFile, ScratchTable};
use super::temporary::{self, TemporaryEntry};
use super::{
    CaptureContext, Description, InheritedDescriptors, OpenDescriptor, get_file_id, locks,
};
use crate::error::{Context, Error, Obstacle};
use crate::locations::Locations;
use crate::ownership::{ExclusiveAccess, borrow_descriptor, close_descriptor, install_descriptor};
use crate::ranks::RankGroup;
use crate::{FileUses, KernelState, MapInMember, run_with_listed_memory_files};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenFiles {
    objects: Vec<(Object, Vec<Description>)>,
    mappings: Vec<SavedMapping>,
    temporary_entries: Vec<TemporaryEntry>,
    listing_orders: Vec<ListingOrder>,
    scratch_files: Vec<ScratchFile>,
    devices: Devices,
    /// Whether any rank has scratch files, so that all restore them together.
    is_collective: bool,
}

impl KernelState {
    /// Returns what a restore cannot give back to the members. Each text completes "rank N ...".
    pub fn list_losses(&self) -> impl Iterator<Item = String> {
        self.files.objects.iter().filter_map(|(object, _)| object.describe_loss())
    }

    /// Returns whether the members hold a socket, a FIFO, a device or a shared mapping. Another process can
    /// reach them through it.
    pub fn has_channels(&self) -> bool {
        use Object::{MemberDevice, MemberSocket, NamedPipe, Terminal};
        !self.files.mappings.is_empty()
            || self.files.objects.iter().any(|(object, _)| {
                matches!(object, MemberSocket(_) | MemberDevice(_) | NamedPipe(_) | Terminal(_))
            })
    }

    /// Returns the bytes of the scratch files. An image holds them apart from the rest, which saves copies.
    pub fn iterate_contents(&mut self) -> impl Iterator<Item = &mut Vec<u8>> {
        self.files.scratch_files.iter_mut().filter_map(ScratchFile::find_content)
    }

    /// Returns the open files whose version a restore checks, and the directories that it opens.
    pub fn list_inputs(&self) -> impl Iterator<Item = ReferencedFile> {
        let files = self.files.objects.iter().filter_map(|(object, _)| match object {
            Object::File(file) => file.describe_input(),
            Object::Directory(directory) => {
                ReferencedFile::from_directory(directory.find_required_path()?)
            }
            _ => None,
        });
        files.chain(ReferencedFile::from_directory(self.attributes.get_working_directory()))
    }
}

impl OpenFiles {
    /// All ranks call it or [`Self::skip_capture`] at each cut.
    pub fn capture(
        files: &FileUses<'_>,
        locations: &Locations,
        ranks: RankGroup<'_>,
    ) -> Result<Self, Obstacle> {
        let mut listing = Self::list_files(files, locations, ranks);
        let has_scratch_files = listing.as_ref().is_ok_and(|(open_files, table)| {
            !table.is_empty() || !open_files.temporary_entries.is_empty()
        });
        if !ranks.is_any_set(has_scratch_files) {
            return listing.map(|(open_files, _)| open_files);
        }
        // Until now, a thread of another rank could change these files.
        if has_scratch_files && ranks.is_connected() {
            listing = Self::list_files(files, locations, ranks);
        }
        let listing = listing.inspect_err(|_| scratch::exchange_nothing(ranks));
        let result = listing.and_then(|(open_files, table)| {
            Ok(Self {
                scratch_files: table.read_files(ranks)?,
                listing_orders: ListingOrder::capture_all(files.temporary_paths),
                is_collective: true,
                ..open_files
            })
        });
        // No rank may continue while another still reads a file.
        ranks.wait_for_ranks();
        result
    }

    /// Takes the part in [`Self::capture`] of a rank that saves no image.
    pub fn skip_capture(ranks: RankGroup<'_>) {
        if ranks.is_any_set(false) {
            scratch::exchange_nothing(ranks);
            ranks.wait_for_ranks();
        }
    }

    /// Returns all but the content of the scratch files.
    fn list_files<'a>(
        files: &FileUses<'_>,
        locations: &'a Locations,
        ranks: RankGroup<'_>,
    ) -> Result<(Self, ScratchTable<'a>), Obstacle> {
        let access = ExclusiveAccess::acquire()?;
        let mut table = ScratchTable::new(locations, ranks);
        let mut descriptors = Vec::new();
        for (number, status) in access.list_application_descriptors().context("list descriptors")? {
            let descriptor = OpenDescriptor::inspect(number, status);
            let mut descriptor = descriptor.context(format_args!("inspect descriptor {number}"))?;
            descriptor.holder = files.member_files.find_holder(number).map(Into::into);
            let unavailable_numbers = access.get_unavailable_numbers();
            if unavailable_numbers.contains(&number) {
                let (first, last) = (unavailable_numbers.start, unavailable_numbers.end - 1);
                return Err(descriptor.refuse(&format!("but MPI needs numbers {first} to {last}")));
            } else if descriptor.flags.contains(OFlags::ASYNC) {
                return Err(descriptor.refuse("which sends signals (O_ASYNC)"));
            } else if descriptor.has_signal_owner() {
                return Err(
                    descriptor.refuse("which sends signals (F_NOTIFY, F_SETOWN or a lease)")
                );
            }
            descriptors.push(descriptor);
        }
        let temporary_paths = files.temporary_paths;
        let context = CaptureContext { descriptors: &descriptors, temporary_paths, locations };
        let mut objects = Vec::new();
        let mut groups = group_by_object(&descriptors);
        groups.sort_by_key(|group| is_tested_counter(&group[0].details));
        let result = groups.iter().try_for_each(|group| {
            let descriptions = capture_descriptions(group)?;
            let object = capture_object(group, &descriptions, &context, &mut table)?;
            objects.push((object, descriptions));
            Ok::<_, Obstacle>(())
        });
        for (object, descriptions) in &objects {
            if let Object::Event(event) = object {
                event
                    .discard_repeated_events(descriptions[0].get_descriptor())
                    .context("inspect an epoll set")?;
            }
        }
        result?;
        let mut mappings = Vec::new();
        let member_mappings =
            files.member_files.mappings.iter().map(|(holder, it)| (Some(*holder), it));
        for (member, mapping) in files.mappings.iter().map(|it| (None, it)).chain(member_mappings) {
            let mapping = correct_shared_mapping(mapping).context("find a mapped file")?;
            mappings.push(SavedMapping::capture(&mapping, member, &context, &mut table)?);
        }
        for mapping in files.private_mappings {
            let mapping = correct_private_mapping(mapping).context("find a mapped file")?;
            mappings.extend(SavedMapping::capture_private(&mapping, &context, &mut table));
        }
        let temporary_entries = temporary::capture_entries(temporary_paths, &mut table)?;
        let scratch_files = Vec::new();
        let devices = Devices::read().context("list the mounts")?;
        Ok((
            Self {
                objects,
                mappings,
                temporary_entries,
                listing_orders: Vec::new(),
                scratch_files,
                devices,
                is_collective: false,
            },
            table,
        ))
    }

    pub fn keep_files(&mut self, paths: &[PathBuf]) {
        let paths = paths.iter().map(PathBuf::as_path).collect();
        self.scratch_files.iter_mut().for_each(|file| file.keep_if_listed(&paths));
    }

    pub fn redirect_edited_scripts(
        &mut self,
        find_first_version: impl Fn(&Path) -> Option<PathBuf>,
    ) {
        for (object, _) in &mut self.objects {
            if let Object::File(file) = object {
                file.redirect_edited_script(&find_first_version);
            }
        }
    }

    /// Returns the new inodes of the files.
    pub fn restore(
        &self,
        locations: &Locations,
        ranks: RankGroup<'_>,
        map_in_member: &MapInMember<'_>,
    ) -> Result<Vec<InodeChange>, Error> {
        let ranks = RankGroup(ranks.0.filter(|_| self.is_collective));
        let inherited = self.occupy_numbers().context("restore the descriptor numbers")?;
        run_with_listed_memory_files(|| {
            temporary::remove_outdated_entries(&self.temporary_entries)
        })?;
        // A link of one rank can be an ancestor of another rank's entries.
        ranks.wait_for_ranks();
        let opener = temporary::EntryOpener::new(&self.temporary_entries);
        let mut scratch_files = run_with_listed_memory_files(|| {
            temporary::restore_entries(&self.temporary_entries, &opener)?;
            RestoredFiles::create(&self.scratch_files, &opener)
        })?;
        let result = ListingOrder::restore_all(&self.listing_orders, ranks);
        result.context("restore the order of a temporary directory")?;
        ranks.wait_for_ranks();
        run_with_listed_memory_files(|| temporary::announce_files(&self.temporary_entries));
        scratch_files.open_held_files(ranks, &opener)?;
        for (object, descriptions) in &self.objects {
            let number = descriptions[0].numbers[0].0;
            restore_object(object, descriptions, &inherited, &scratch_files, locations)
                .context(format_args!("restore descriptor {number}"))?;
        }
        self.mappings
            .iter()
            .try_for_each(|mapping| mapping.restore(&scratch_files, map_in_member))?;
        ranks.wait_for_ranks();
        let mut inode_changes = scratch_files.finish()?;
        inode_changes
            .extend(self.list_inode_changes().context("inspect the restored descriptors")?);
        inode_changes
            .extend(self.devices.list_changes(&Devices::read().context("list the mounts")?));
        inode_changes.extend(temporary::finish_entries(&self.temporary_entries));
        temporary::restore_directory_modes(&self.temporary_entries, &opener)
            .context("restore the mode of a temporary directory")?;
        // Closing any descriptor of a file releases the POSIX locks on it.
        drop(inherited);
        for (object, descriptions) in &self.objects {
            let number = descriptions[0].numbers[0].0;
            if let Object::Event(event) = object {
                event
                    .restore_targets(descriptions[0].get_descriptor())
                    .context(format_args!("restore the epoll set of descriptor {number}"))?;
            }
            for description in descriptions {
                locks::restore_locks(description.get_descriptor(), &description.locks)
                    .context(format_args!("restore a lock of descriptor {number}"))?;
            }
        }
        Ok(inode_changes)
    }

    pub(super) fn iterate_descriptions(&self) -> impl Iterator<Item = &Description> {
        self.objects.iter().flat_map(|(_, descriptions)| descriptions)
    }

    fn list_inode_changes(&self) -> io::Result<Vec<InodeChange>> {
        let find_change = |description: &Description| {
            let status = rustix::fs::fstat(description.get_descriptor())?;
            Ok(InodeChange { old: description.file_id, new: get_file_id(&status) })
        };
        self.iterate_descriptions().map(find_change).collect()
    }

    /// Opens all saved numbers, so that no temporary descriptor takes one, and closes the others.
    fn occupy_numbers(&self) -> io::Result<InheritedDescriptors> {
        let access = ExclusiveAccess::acquire().map_err(io::Error::other)?;
        let numbers = self.iterate_descriptions().flat_map(|description| &description.numbers);
        let numbers: std::collections::BTreeSet<_> = numbers.map(|&(number, _)| number).collect();
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
        let limit = rustix::process::Rlimit { current: limit.maximum, ..limit };
        rustix::process::setrlimit(rustix::process::Resource::Nofile, limit)?;
        let current: HashMap<_, _> = access.list_application_descriptors()?.into_iter().collect();
        let open_numbers = crate::proc_file::list_descriptor_numbers(RESERVED_NUMBERS)?;
        let placeholder = open_placeholder()?;
        for &number in numbers.iter().filter(|number| !current.contains_key(number)) {
            if open_numbers.binary_search(&number).is_ok() {
                return Err(io::Error::other(format!("MPI has taken the number {number}")));
            } else if number != placeholder.as_raw_fd() {
                install_descriptor(&placeholder, number, DupFlags::CLOEXEC)?;
            }
        }
        if numbers.contains(&placeholder.as_raw_fd()) {
            std::mem::forget(placeholder);
        }
        let mut inherited = HashMap::new();
        for (&number, &status) in &current {
            inherited.insert(number, (borrow_descriptor(number).try_clone_to_owned()?, status));
        }
        current.into_keys().filter(|number| !numbers.contains(number)).for_each(close_descriptor);
        Ok(inherited)
    }
}
