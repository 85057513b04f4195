//! What the running children of a process, and their descendants, had used before a restore. The kernel reports only
//! the rest when the process awaits one.

use std::mem::MaybeUninit;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use libc::{pid_t, rusage};
use rustix::buffer::spare_capacity;
use rustix::fs::{Mode, OFlags, RawDir};

use super::super::identity::convert_to_application;
use super::{CHILDREN_USAGE, TICK_NANOSECONDS, UsageOffsets};

const MAX_CHILD_COUNT: usize = 256;
/// For the first values of [`UsageOffsets`]: the fields of `/proc/PID/stat` for the process and for its awaited
/// children, and their unit.
const FIELDS: [([usize; 2], i64); 4] =
    [([14, 16], TICK_NANOSECONDS), ([15, 17], TICK_NANOSECONDS), ([10, 11], 1), ([12, 13], 1)];

struct ChildUsage {
    /// The application's id, or 0 for a free entry.
    id: AtomicI32,
    usage: UsageOffsets,
}

/// It needs no lock, since a signal handler can await a child.
static CHILDREN: [ChildUsage; MAX_CHILD_COUNT] =
    [const { ChildUsage { id: AtomicI32::new(0), usage: UsageOffsets::new() } }; _];

/// Returns an empty text for a process that has been reaped.
fn read_text(path: &str) -> String {
    let mut bytes = Vec::new();
    if let Ok(file) = rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty()) {
        while {
            bytes.reserve(4096);
            rustix::io::read(&file, spare_capacity(&mut bytes)).is_ok_and(|length| length > 0)
        } {}
    }
    String::from_utf8_lossy(&bytes).into_owned()
}

/// `process` is `self` or the kernel's id.
fn list_children(process: &str) -> Vec<pid_t> {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let Ok(directory) = rustix::fs::open(format!("/proc/{process}/task"), flags, Mode::empty())
    else {
        return Vec::new();
    };
    // A forced cut can interrupt `malloc`, which a directory stream of libc would call.
    let (mut ids, mut buffer) = (Vec::new(), [MaybeUninit::uninit(); 2048]);
    let mut threads = RawDir::new(directory, &mut buffer);
    while let Some(Ok(thread)) = threads.next() {
        if let Ok(thread_id) = thread.file_name().to_string_lossy().parse::<pid_t>() {
            let text = read_text(&format!("/proc/{process}/task/{thread_id}/children"));
            ids.extend(text.split_whitespace().flat_map(str::parse::<pid_t>));
        }
    }
    ids
}

/// Returns the sums of [`FIELDS`] over the process `id` and its descendants.
fn read_tree_usage(id: pid_t) -> [i64; FIELDS.len()] {
    let (mut sums, mut pending_ids) = ([0; _], vec![id]);
    while let Some(id) = pending_ids.pop() {
        let text = read_text(&format!("/proc/{id}/stat"));
        // proc(5) counts from 1, and the third field follows the name.
        let fields = Vec::from_iter(text.rsplit(')').next().unwrap_or_default().split_whitespace());
        let get_field = |number: usize| fields.get(number - 3)?.parse::<i64>().ok();
        for (sum, (numbers, unit)) in sums.iter_mut().zip(FIELDS) {
            *sum += unit * numbers.into_iter().filter_map(get_field).sum::<i64>();
        }
        pending_ids.extend(list_children(&id.to_string()));
    }
    sums
}

impl ChildUsage {
    fn release(&self) {
        if self.id.load(Relaxed) != 0 {
            self.usage.offsets.iter().for_each(|offset| offset.current.store(0, Relaxed));
            self.id.store(0, Relaxed);
        }
    }
}

fn find_entry(id: pid_t) -> Option<&'static ChildUsage> {
    CHILDREN.iter().find(|child| child.id.load(Relaxed) == id)
}

/// The other threads must be suspended.
pub(super) fn save_usages() {
    let ids = Vec::from_iter(
        list_children("self").into_iter().map(|id| (convert_to_application(id), id)),
    );
    let has_ended = |child: &&ChildUsage| ids.iter().all(|it| it.0 != child.id.load(Relaxed));
    CHILDREN.iter().filter(has_ended).for_each(ChildUsage::release);
    for (id, kernel_id) in ids {
        if let Some(child) = find_entry(id).or_else(|| find_entry(0)) {
            child.id.store(id, Relaxed);
            let values = child.usage.offsets.iter().zip(read_tree_usage(kernel_id));
            values.for_each(|(offset, value)| offset.save(value));
        }
    }
}

pub(super) fn restore_usages() {
    let children = CHILDREN.iter().filter(|child| child.id.load(Relaxed) != 0);
    children.flat_map(|child| &child.usage.offsets).for_each(|offset| offset.restore(0));
}

/// Runs in a forked child.
pub(super) fn forget_usages() {
    CHILDREN.iter().for_each(ChildUsage::release);
}

/// Adds the earlier usage of the reaped child `kernel_id` to that of all awaited children, and to `usage`.
pub fn add_child_usage(kernel_id: pid_t, usage: Option<&mut rusage>) {
    let Some(child) = find_entry(convert_to_application(kernel_id)) else { return };
    usage.into_iter().for_each(|usage| child.usage.add_to_usage(usage));
    for (total, offset) in CHILDREN_USAGE.offsets.iter().zip(&child.usage.offsets) {
        total.current.fetch_add(offset.get(), Relaxed);
    }
    child.release();
}
