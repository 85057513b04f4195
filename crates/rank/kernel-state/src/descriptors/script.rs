//! The script that a wrapper or a background process holds open. A shell reads it command by command, so a restore
//! needs that version even if the user has since edited or removed the file.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;

use rustix::fs::{FileType, MemfdFlags, OFlags, memfd_create};
use serde::{Deserialize, Serialize};

use super::{OpenDescriptor, reopen_descriptor};
use crate::ownership::borrow_descriptor;

const MAX_SCRIPT_BYTES: i64 = 1 << 20;
const SCRIPT_EXTENSIONS: [&str; 5] = ["sh", "bash", "csh", "ksh", "zsh"];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedScript(#[serde(with = "serde_bytes")] Vec<u8>);

impl SavedScript {
    /// Returns `None` unless only members hold the file of `group`, only for reading, and it is a script.
    pub fn capture(group: &[&OpenDescriptor]) -> io::Result<Option<Self>> {
        let is_member_reader = |it: &&OpenDescriptor| {
            it.holder.is_some()
                && it.is_readable()
                && !it.is_writable()
                && !it.flags.contains(OFlags::DIRECT)
        };
        let first = group[0];
        if !group.iter().all(is_member_reader)
            || first.get_type() != FileType::RegularFile
            || first.status.st_size > MAX_SCRIPT_BYTES
        {
            return Ok(None);
        }
        let read_start = |length| {
            let mut bytes = vec![0; length];
            let count = rustix::io::pread(borrow_descriptor(first.number), &mut bytes[..], 0)?;
            io::Result::Ok((count == length).then_some(bytes))
        };
        let extension = first.path.extension().unwrap_or_default();
        if SCRIPT_EXTENSIONS.iter().all(|it| extension != *it)
            && read_start(2)?.is_none_or(|it| it != b"#!")
        {
            return Ok(None);
        }
        Ok(read_start(first.status.st_size as usize)?.map(Self))
    }

    pub fn open_copy(&self, flags: OFlags) -> io::Result<OwnedFd> {
        let mut file = File::from(memfd_create("respare-script", MemfdFlags::CLOEXEC)?);
        file.write_all(&self.0)?;
        reopen_descriptor(file, flags)
    }
}
