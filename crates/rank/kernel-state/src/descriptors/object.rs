//! Finds the object behind each group of descriptors, and selects the code for its kind.

use std::collections::HashMap;
use std::io;

use respare_output_client::stdin::is_job_stdin;
use rustix::fs::{FileType, OFlags};
use serde::{Deserialize, Serialize};

use super::directory::Directory;
use super::events::{self, EventObject};
use super::file::{NamedFile, is_linked, is_stateless_device};
use super::huge_page_file::HugePageFile;
use super::member_device::MemberDevice;
use super::member_socket::MemberSocket;
use super::name_service::NameServiceLink;
use super::pipe::{self, NamedPipe, Pipe};
use super::scratch::{RestoredFiles, ScratchTable};
use super::socket::{self, SocketPair};
use super::stdin::Stdin;
use super::terminal::{self, Terminal};
use super::{
    CaptureContext, Description, InheritedDescriptors, LASTING_FLAGS, OpenDescriptor, locks,
};
use crate::error::{Context, Obstacle};
use crate::locations::Locations;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Object {
    /// The pipe to the agent: 0 for stdout, 1 for stderr.
    Stream(usize),
    Stdin(Stdin),
    File(NamedFile),
    /// The index among the scratch files.
    ScratchFile(usize),
    Directory(Directory),
    Pipe(Pipe),
    SocketPair(SocketPair),
    Event(EventObject),
    HugePageFile(HugePageFile),
    NameService(NameServiceLink),
    MemberSocket(MemberSocket),
    MemberDevice(MemberDevice),
    NamedPipe(NamedPipe),
    Terminal(Terminal),
}

impl Object {
    /// Returns what a restore loses, which completes "rank N ...".
    pub fn describe_loss(&self) -> Option<String> {
        match self {
            Self::MemberSocket(socket) => socket.describe_loss(),
            Self::MemberDevice(device) => Some(device.describe_loss()),
            _ => None,
        }
    }
}

/// Groups the descriptors of each inode, and those of both ends of a connection or a terminal.
pub fn group_by_object(descriptors: &[OpenDescriptor]) -> Vec<Vec<&OpenDescriptor>> {
    let mut groups: Vec<Vec<&OpenDescriptor>> = Vec::new();
    let mut group_indices = HashMap::new();
    for descriptor in descriptors {
        let [mut device, mut inode] = descriptor.get_inode();
        if descriptor.get_type() == FileType::Socket {
            inode = inode.min(socket::find_peer_inode(descriptor, descriptors).unwrap_or(inode));
        } else if let Some(master) = terminal::find_master(descriptor, descriptors) {
            // All masters share one inode. No file system has this device.
            (device, inode) = (0, master.number as u64);
        } else if events::is_event_object(descriptor) {
            // All of these share one inode.
            let is_same = |other: &&OpenDescriptor| {
                other.path == descriptor.path
                    && other.shares_description(descriptor).unwrap_or(true)
            };
            inode = descriptors.iter().find(is_same).unwrap_or(descriptor).number as u64;
        }
        let index = *group_indices.entry((device, inode)).or_insert(groups.len());
        groups.resize_with(groups.len().max(index + 1), Vec::new);
        groups[index].push(descriptor);
    }
    groups
}

pub fn capture_descriptions(group: &[&OpenDescriptor]) -> Result<Vec<Description>, Obstacle> {
    let mut descriptions: Vec<(&OpenDescriptor, Description)> = Vec::new();
    'descriptors: for &descriptor in group {
        let entry = (descriptor.number, descriptor.flags.contains(OFlags::CLOEXEC));
        for (first, description) in &mut descriptions {
            if first.shares_description(descriptor).context("compare two descriptors")? {
                description.numbers.push(entry);
                continue 'descriptors;
            }
        }
        let description = Description {
            numbers: vec![entry],
            file_id: descriptor.get_inode(),
            flags: (descriptor.flags & LASTING_FLAGS).bits(),
            offset: descriptor.offset,
            io_signal: descriptor.read_io_signal(),
            locks: locks::capture_locks(descriptor)?,
        };
        descriptions.push((descriptor, description));
    }
    Ok(descriptions.into_iter().map(|(_, description)| description).collect())
}

pub fn capture_object(
    group: &[&OpenDescriptor],
    descriptions: &[Description],
    context: &CaptureContext<'_>,
    scratch_table: &mut ScratchTable<'_>,
) -> Result<Object, Obstacle> {
    let (first, locations) = (group[0], context.locations);
    let locks: Vec<_> = descriptions.iter().flat_map(|description| &description.locks).collect();
    if events::is_event_object(first) {
        return EventObject::capture(first, context.descriptors).map(Object::Event);
    } else if let Some(link) = NameServiceLink::recognize(first) {
        return Ok(Object::NameService(link));
    } else if let Some(master) = terminal::find_master(first, context.descriptors) {
        return Terminal::capture(master, group).map(Object::Terminal);
    } else if let Some(file) = HugePageFile::capture(first, !locks.is_empty())? {
        return Ok(Object::HugePageFile(file));
    }
    match first.get_type() {
        _ if is_job_stdin(first) => Stdin::capture(first).map(Object::Stdin),
        FileType::RegularFile if context.temporary_paths.contains(&first.path) => scratch_table
            .add_descriptors(group, &locks, context.temporary_paths)
            .map(Object::ScratchFile),
        FileType::CharacterDevice if !is_stateless_device(first) => MemberDevice::capture(group)
            .map(Object::MemberDevice)
            .ok_or_else(|| first.refuse("a device whose state cannot be saved")),
        FileType::RegularFile | FileType::CharacterDevice => {
            match NamedFile::capture(group, &locks, locations)? {
                Some(file) => Ok(Object::File(file)),
                None => scratch_table
                    .add_descriptors(group, &locks, context.temporary_paths)
                    .map(Object::ScratchFile),
            }
        }
        FileType::Directory => Directory::capture(group, &locks, locations).map(Object::Directory),
        FileType::Fifo if first.path.is_absolute() && is_linked(first) => {
            let pipe = NamedPipe::capture(group, context)?;
            if pipe.has_content() {
                scratch_table.add_pipe(first);
            }
            Ok(Object::NamedPipe(pipe))
        }
        FileType::Fifo if first.path.is_absolute() => {
            scratch_table.add_pipe(first);
            Pipe::capture(group).map(Object::Pipe)
        }
        FileType::Fifo => {
            let inode = Some(first.status.st_ino);
            match locations.stream_inodes.iter().position(|&stream| stream == inode) {
                Some(index) => Ok(Object::Stream(index)),
                None => Pipe::capture(group).map(Object::Pipe),
            }
        }
        FileType::Socket => match SocketPair::capture(group)? {
            Some(pair) => Ok(Object::SocketPair(pair)),
            None => match group.iter().find(|it| !it.is_of_member()) {
                None => MemberSocket::capture(first, context).map(Object::MemberSocket),
                Some(socket) => Err(socket.refuse("a socket whose connection cannot be saved")),
            },
        },
        _ => Err(first.refuse("whose kind cannot be saved")),
    }
}

pub fn restore_object(
    object: &Object,
    descriptions: &[Description],
    inherited: &InheritedDescriptors,
    scratch_files: &RestoredFiles<'_>,
    locations: &Locations,
) -> io::Result<()> {
    match object {
        Object::Stream(index) => {
            pipe::restore_stream(locations.stream_inodes[*index], descriptions, inherited)
        }
        Object::Stdin(stdin) => stdin.restore(descriptions, inherited),
        Object::File(file) => file.restore(descriptions),
        Object::ScratchFile(index) => descriptions.iter().try_for_each(|description| {
            let file = scratch_files.open_file(*index, description.get_flags())?;
            description.install_at_offset(file.expect("an image holds each open scratch file"))
        }),
        Object::Directory(directory) => directory.restore(descriptions),
        Object::Pipe(pipe) => pipe.restore(descriptions),
        Object::SocketPair(pair) => pair.restore(descriptions),
        Object::HugePageFile(file) => file.restore(descriptions),
        Object::NameService(link) => {
            descriptions.iter().try_for_each(|description| description.install(link.create()?))
        }
        Object::MemberSocket(socket) => descriptions[0].install(socket.create()?),
        Object::MemberDevice(device) => device.restore(descriptions),
        Object::NamedPipe(pipe) => pipe.restore(descriptions),
        Object::Terminal(terminal) => terminal.restore(descriptions),
        Object::Event(event) => descriptions[0].install(event.create()?),
    }
}
