//! Detects that the files of an output directory have lost their modification times, as in a copy by
//! `cp -r`. Each claim stores the modification time that it was given.

use crate::claim::{get_claim_path, read_stored_claim_times};
use crate::directory::{OutputDirectory, find_metadata};
use crate::error::Result;
use crate::hidden_inputs::{get_change_time, get_modification_time};
use crate::order::FileTime;
use crate::revision::is_same_time;

/// The last copy of the directory that has not preserved modification times.
pub(crate) struct TimeReset {
    /// When the next job has started, if one has. A later modification time is not from the copy.
    pub next_claim_time: Option<FileTime>,
    /// When the directory's first job has started, unless that was one of release 0.3.0.
    pub first_claim_time: Option<FileTime>,
}

impl TimeReset {
    /// Returns whether the copy may have set the modification time `time`.
    pub fn includes(&self, time: FileTime) -> bool {
        self.next_claim_time.is_none_or(|next| time < next)
    }
}

impl OutputDirectory {
    pub(crate) fn find_time_reset(&self) -> Result<Option<TimeReset>> {
        let stored_times = read_stored_claim_times(&self.state_root)?;
        let mut reset = None;
        for (index, stored_time) in stored_times.iter().enumerate() {
            let Some(stored_time) = *stored_time else { continue };
            let Some(claim) = find_metadata(&get_claim_path(&self.state_root, index))? else {
                break;
            };
            let copy_time = get_modification_time(&claim);
            // A copy includes all earlier claims, and sets no time in the future.
            if is_same_time(copy_time, stored_time) || copy_time > get_change_time(&claim) {
                break;
            }
            let next_claim_time = stored_times.get(index + 1).copied().flatten();
            reset = Some(TimeReset { next_claim_time, first_claim_time: stored_times[0] });
        }
        Ok(reset)
    }
}
