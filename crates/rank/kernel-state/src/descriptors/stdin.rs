//! The job's stdin in rank 0. A new process inherits it at its first byte.

use std::io;

use respare_output_client::stdin::{get_position, is_job_stdin, set_position};
use serde::{Deserialize, Serialize};

use super::{Description, InheritedDescriptors};
use crate::error::Obstacle;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stdin {
    position: u64,
}

impl Stdin {
    pub fn capture() -> Result<Self, Obstacle> {
        Ok(Self {
            position: get_position().map_err(|error| Obstacle::permanent(error.to_string()))?,
        })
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
        set_position(stdin, self.position)?;
        descriptions.iter().try_for_each(|description| description.install(stdin))
    }
}
