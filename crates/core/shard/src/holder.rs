//! The agent's side of a *holder*: an idle fork of a rank, which keeps the pages that the rank is not
//! expected to write. The kernel copies a page at its first write, so the holder's version is the saved one.

use std::io::{self, Read};
use std::net::Shutdown;
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use respare_coding::{PackingIndex, SEGMENT_BYTES, compute_checksum};

use crate::{LiveMemory, drop_in_background};

/// Bounds the waits for a holder that another process has stopped.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(30);

static IS_SHARING_ENABLED: AtomicBool = AtomicBool::new(false);

/// Lets holders replace the slots of saved snapshots. All reads of snapshots in this process then copy
/// their bytes under a lock. Call it before the first snapshot exists.
pub fn enable_page_sharing() {
    IS_SHARING_ENABLED.store(true, Ordering::Relaxed);
}

pub(crate) fn is_sharing_enabled() -> bool {
    IS_SHARING_ENABLED.load(Ordering::Relaxed)
}

/// The holder exits when this is dropped, or when this process dies.
#[derive(Debug)]
pub struct PageHolder {
    /// `None` only during `drop`.
    link: Option<HolderLink>,
    memory: LiveMemory,
}

#[derive(Debug)]
struct HolderLink(UnixStream);

impl Drop for HolderLink {
    /// The kernel closes the holder's end after it has freed its memory.
    fn drop(&mut self) {
        let _ = self.0.shutdown(Shutdown::Write);
        let _ = self.0.read_to_end(&mut Vec::new());
    }
}

impl PageHolder {
    /// Waits until the holder at the other end of `socket` has sent its process id, and verifies every
    /// shared segment of the snapshot with the address `ranges`, `packing` and `checksums`. Blocks.
    pub fn connect(
        socket: UnixStream,
        ranges: Vec<Range<usize>>,
        packing: PackingIndex,
        checksums: &[u64],
    ) -> io::Result<Self> {
        socket.set_read_timeout(Some(HOLDER_TIMEOUT))?;
        let (mut link, mut pid) = (HolderLink(socket), [0; size_of::<u64>()]);
        link.0.read_exact(&mut pid)?;
        let pid = u64::from_ne_bytes(pid) as u32;
        // The OOM killer must prefer the ranks. The kernel can refuse the lower value.
        let _ = std::fs::read("/proc/self/oom_score_adj")
            .and_then(|value| std::fs::write(format!("/proc/{pid}/oom_score_adj"), value));
        let mut memory = LiveMemory::new(pid, Vec::new(), ranges).with_packing(packing);
        memory.open_memory_file()?;
        let holder = Self { memory, link: Some(link) };
        let mut segment = vec![0; SEGMENT_BYTES];
        for index in holder.get_packing().iterate_shared_segments() {
            holder.read_segment(index, &mut segment)?;
            if compute_checksum(&segment) != checksums[index] {
                return Err(io::Error::other(format!("segment {index} differs from the snapshot")));
            }
        }
        Ok(holder)
    }

    pub(crate) fn get_packing(&self) -> &PackingIndex {
        self.memory.get_packing()
    }

    pub(crate) fn read_segment(&self, index: usize, segment: &mut [u8]) -> io::Result<()> {
        self.memory.read_exact_at(segment, index * SEGMENT_BYTES)
    }
}

impl Drop for PageHolder {
    fn drop(&mut self) {
        drop_in_background(self.link.take());
    }
}
