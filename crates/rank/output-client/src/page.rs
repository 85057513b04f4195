//! The memory that one rank process shares with its agent's output service.

use std::fs::File;
use std::io;
use std::ops::{Deref, Range};
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

use memmap2::MmapRaw;

/// The label of stdout bytes that precede the first checkpoint call of a fresh start.
pub const INITIALIZATION_LABEL: u64 = 0;
/// The label of stdout bytes that are never published.
pub const DISCARD_LABEL: u64 = u64::MAX;
const MARK_CAPACITY: u64 = 640;

/// Returns the label of the stdout bytes of `step`. Labels sort like steps.
pub fn get_step_label(step: u64) -> u64 {
    step.min(DISCARD_LABEL - 2) + 1
}

/// Describes the stdout bytes between the previous mark and `end_offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// Counts all bytes that the process has written to stdout.
    pub end_offset: u64,
    pub generation: u64,
    pub label: u64,
}

/// All zeros is a valid value.
#[repr(C)]
pub struct Page {
    /// The generation in which the rank runs.
    pub generation: AtomicU64,
    /// The label of the stdout bytes after the last mark.
    pub label: AtomicU64,
    /// The epoch of the last cut that the rank has reached in its generation, or 0.
    pub cut_epoch: AtomicU64,
    pub cut_offset: AtomicU64,
    pub cut_label: AtomicU64,
    /// Whether a resumed rank has yet to reach its first checkpoint call.
    pub is_reinitializing: AtomicBool,
    /// Whether the program has asked if it resumes. A repeated initialization then no longer follows
    /// the first one, and sees the files of the resumed epoch.
    pub has_queried_resume: AtomicBool,
    /// Set by the agent once it has given the rank a path to write to.
    pub uses_files: AtomicBool,
    /// Set by the agent once the rank has changed a path in a temporary directory.
    pub uses_temporary_files: AtomicBool,
    /// Whether the program marks its steps itself.
    pub has_checkpoint_calls: AtomicBool,
    /// Set by the agent if the current cut has not suspended the rank's wrapper, which may then print.
    pub has_running_wrapper: AtomicBool,
    /// Twice the bytes that the agent has read from the stdout pipe, plus 1 while it reads.
    read_state: AtomicU64,
    pushed_mark_count: AtomicU64,
    popped_mark_count: AtomicU64,
    marks: [[AtomicU64; 3]; MARK_CAPACITY as usize],
}

impl Page {
    /// Adds a mark to the ring; returns `false` if it is full. Only the rank calls this.
    pub fn push_mark(&self, mark: Mark) -> bool {
        let index = self.pushed_mark_count.load(Acquire);
        if index - self.popped_mark_count.load(Acquire) == MARK_CAPACITY {
            return false;
        }
        let slot = &self.marks[(index % MARK_CAPACITY) as usize];
        for (field, value) in slot.iter().zip([mark.end_offset, mark.generation, mark.label]) {
            field.store(value, Release);
        }
        self.pushed_mark_count.store(index + 1, Release);
        true
    }

    /// Moves all marks from the ring to `marks`. Only the agent calls this.
    pub fn pop_marks(&self, marks: &mut impl Extend<Mark>) {
        let start = self.popped_mark_count.load(Acquire);
        let end = self.pushed_mark_count.load(Acquire).min(start + MARK_CAPACITY);
        marks.extend((start..end).map(|index| {
            let slot = &self.marks[(index % MARK_CAPACITY) as usize];
            let [end_offset, generation, label] = slot.each_ref().map(|field| field.load(Acquire));
            Mark { end_offset, generation, label }
        }));
        self.popped_mark_count.store(end, Release);
    }

    /// Calls `read_pipe`, which returns the number of bytes that it took from the stdout pipe.
    pub fn account_read(&self, read_pipe: impl FnOnce() -> usize) -> usize {
        let state = self.read_state.fetch_add(1, SeqCst);
        let byte_count = read_pipe();
        self.read_state.store(state + 2 * byte_count as u64, SeqCst);
        byte_count
    }

    /// Returns the number of bytes written to the stdout pipe, or `None` if the agent is reading.
    pub fn count_written_bytes(&self, pipe: &File) -> io::Result<Option<u64>> {
        let state = self.read_state.load(SeqCst);
        let unread_bytes = rustix::io::ioctl_fionread(pipe)?;
        let is_stable = state.is_multiple_of(2) && self.read_state.load(SeqCst) == state;
        Ok(is_stable.then_some(state / 2 + unread_bytes))
    }
}

/// A mapping of a [`Page`].
pub struct SharedPage(MmapRaw);

impl SharedPage {
    /// Maps `file`, a memfd, after giving it the size of a [`Page`].
    pub fn map(file: &File) -> io::Result<Self> {
        file.set_len(size_of::<Page>() as u64)?;
        MmapRaw::map_raw(file).map(Self)
    }

    pub fn get_address_range(&self) -> Range<usize> {
        let start = self.0.as_ptr().addr();
        start..start + self.0.len().next_multiple_of(rustix::param::page_size())
    }
}

impl Deref for SharedPage {
    type Target = Page;

    fn deref(&self) -> &Page {
        // SAFETY: the mapping is page-aligned, has the size of `Page` and lives as long as `self`.
        // It starts as zeros, and both processes access it only through the atomic fields.
        unsafe { &*self.0.as_ptr().cast() }
    }
}
