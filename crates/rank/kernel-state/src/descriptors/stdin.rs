//! The job's stdin in rank 0. A new process inherits it at its first byte, as a file or a pipe.

use std::io;

use respare_output_client::stdin::{get_position, is_job_stdin, set_position};
use rustix::fs::{FileType, OFlags};
use serde::{Deserialize, Serialize};

use super::{Description, InheritedDescriptors, OpenDescriptor, reopen_descriptor};
use crate::error::Obstacle;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stdin {
    /// The position of a pipe, which its descriptions share. Those of a file have offsets.
    pipe_position: Option<u64>,
}

impl Stdin {
    pub fn capture(descriptor: &OpenDescriptor) -> Result<Self, Obstacle> {
        let position = (descriptor.get_type() == FileType::Fifo).then(|| get_position(descriptor));
        let pipe_position =
            position.transpose().map_err(|error| Obstacle::permanent(error.to_string()))?;
        Ok(Self { pipe_position })
    }

    pub fn restore(
        &self,
        descriptions: &[Description],
        inherited: &InheritedDescriptors,
    ) -> io::Result<()> {
        // A stdin that has ended without a byte is `/dev/null`.
        let stdin = inherited.values().find(|(descriptor, _)| is_job_stdin(descriptor));
        let (stdin, _) = (stdin.or(inherited.get(&libc::STDIN_FILENO)))
            .ok_or_else(|| io::Error::other("the process has not inherited stdin"))?;
        // The first description stays shared with a wrapper script.
        set_position(stdin, self.pipe_position.unwrap_or(descriptions[0].offset))?;
        descriptions[0].install(stdin)?;
        descriptions[1..].iter().try_for_each(|description| match self.pipe_position {
            Some(_) => description.install(stdin),
            None => description.install_at_offset(reopen_descriptor(stdin, OFlags::RDONLY)?),
        })
    }
}
