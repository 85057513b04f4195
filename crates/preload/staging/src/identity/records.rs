//! The numbers with which each descriptor was opened.

use core::ffi::c_int;
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use core::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use respare_interpose::SavedErrno;

use super::status::find_working_copy;
use super::{FileId, InodeChange, KernelStatus, SHOWS_KERNEL_IDS};
use crate::image::IMAGE_FUNCTIONS;
use crate::kernel::has_type;

/// It holds only while the descriptor has `kernel_id`.
#[derive(Clone, Copy)]
struct Record {
    kernel_id: FileId,
    shown_id: FileId,
    is_staged: bool,
}

/// An `Option<Record>` that threads and signal handlers share.
struct RecordCell {
    numbers: [AtomicU64; 4],
    is_staged: AtomicBool,
    is_present: AtomicBool,
}

impl RecordCell {
    fn load_record(&self) -> Option<Record> {
        let load_id = |index: usize| FileId {
            device: self.numbers[index].load(Relaxed),
            inode: self.numbers[index + 1].load(Relaxed),
        };
        self.is_present.load(Acquire).then(|| Record {
            kernel_id: load_id(0),
            shown_id: load_id(2),
            is_staged: self.is_staged.load(Relaxed),
        })
    }

    fn store_record(&self, record: Option<Record>) {
        if let Some(Record { kernel_id, shown_id, is_staged }) = record {
            let numbers = [kernel_id.device, kernel_id.inode, shown_id.device, shown_id.inode];
            self.numbers
                .iter()
                .zip(numbers)
                .for_each(|(field, number)| field.store(number, Relaxed));
            self.is_staged.store(is_staged, Relaxed);
        }
        self.is_present.store(record.is_some(), Release);
    }
}

/// By descriptor number. A later descriptor is looked up by its path at each call.
static RECORDS: [RecordCell; 1 << 16] = [const {
    RecordCell {
        numbers: [const { AtomicU64::new(0) }; _],
        is_staged: AtomicBool::new(false),
        is_present: AtomicBool::new(false),
    }
}; _];
static USED_RECORD_COUNT: AtomicUsize = AtomicUsize::new(0);

fn get_used_records() -> &'static [RecordCell] {
    &RECORDS[..USED_RECORD_COUNT.load(SeqCst)]
}

fn load_record(descriptor: c_int) -> Option<Record> {
    get_used_records().get(descriptor as usize)?.load_record()
}

fn store_record(descriptor: c_int, record: Record) {
    if let Some(cell) = RECORDS.get(descriptor as usize) {
        cell.store_record(Some(record));
        USED_RECORD_COUNT.fetch_max(descriptor as usize + 1, SeqCst);
    }
}

/// Call it before `descriptor` is closed.
pub(crate) fn drop_identity(descriptor: c_int) {
    if let Some(cell) = get_used_records().get(descriptor as usize) {
        cell.store_record(None);
    }
}

/// Records the numbers of `descriptor`, which has just been opened, or is -1. For a staged name,
/// `staged_id` has those that the agent has assigned.
pub(crate) fn keep_identity(descriptor: c_int, staged_id: Option<FileId>) {
    if descriptor < 0 {
        return;
    }
    drop_identity(descriptor);
    super::last_link::forget_link();
    if let Some(convert_file) = IMAGE_FUNCTIONS.convert_process_file {
        convert_file(descriptor);
    }
    let Some(staged_id) = staged_id.filter(|_| !SHOWS_KERNEL_IDS.load(SeqCst)) else { return };
    let _errno = SavedErrno::save();
    let status = KernelStatus::inspect_descriptor(descriptor);
    // The listing of the launch directory gets its numbers with the rest of its status.
    if staged_id.inode != 0 || !has_type(status.mode, libc::S_IFDIR) {
        let shown_id = status.compute_shown_id(staged_id);
        store_record(descriptor, Record { kernel_id: status.id, shown_id, is_staged: true });
    }
}

/// `duplicate` has just been made of `descriptor`, or is -1.
pub(crate) fn copy_identity(descriptor: c_int, duplicate: c_int) {
    match load_record(descriptor) {
        Some(record) => store_record(duplicate, record),
        None => drop_identity(duplicate),
    }
}

/// Returns whether this process has opened `descriptor` by a staged name.
pub(crate) fn is_staged_descriptor(descriptor: c_int) -> bool {
    load_record(descriptor).is_some_and(|record| {
        record.is_staged && record.kernel_id == KernelStatus::inspect_descriptor(descriptor).id
    })
}

/// Returns the numbers that a descriptor of the staged file `kernel_id` shows.
pub(super) fn find_staged_id(kernel_id: FileId) -> Option<FileId> {
    (0..).zip(get_used_records()).find_map(|(descriptor, cell)| {
        let record = cell
            .load_record()
            .filter(|record| record.is_staged && record.kernel_id == kernel_id)?;
        (KernelStatus::inspect_descriptor(descriptor).id == kernel_id).then_some(record.shown_id)
    })
}

/// `status` is that of the listed directory if `descriptor` is a listing.
pub(super) fn find_descriptor_id(descriptor: c_int, status: KernelStatus) -> FileId {
    let is_directory = has_type(status.mode, libc::S_IFDIR);
    let kernel_id =
        if is_directory { KernelStatus::inspect_descriptor(descriptor).id } else { status.id };
    if let Some(record) = load_record(descriptor).filter(|record| record.kernel_id == kernel_id) {
        return if record.is_staged {
            record.shown_id
        } else {
            status.compute_shown_id(FileId::default())
        };
    }
    // The process may have inherited the descriptor.
    let record = match find_staged_id(kernel_id) {
        Some(shown_id) => Record { kernel_id, shown_id, is_staged: true },
        None => {
            let staged_id =
                if status.has_links { find_working_copy(descriptor) } else { FileId::default() };
            Record {
                kernel_id,
                shown_id: status.compute_shown_id(staged_id),
                is_staged: staged_id.inode != 0,
            }
        }
    };
    store_record(descriptor, record);
    record.shown_id
}

/// Follows the descriptors to the files that a restore has opened for them.
pub(super) fn update_records(changes: &[InodeChange]) {
    for cell in get_used_records() {
        cell.store_record(cell.load_record().filter(|record| record.is_staged).and_then(
            |record| {
                let change = changes.iter().find(|change| change.old == record.kernel_id)?;
                Some(Record { kernel_id: change.new, ..record })
            },
        ));
    }
}
