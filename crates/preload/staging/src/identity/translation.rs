//! Keeps the numbers of files and devices across restores.

use core::cell::Cell;
use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicPtr, AtomicUsize};
use core::{ptr, slice};

use super::status::has_reserved_inode;
use super::{FileId, InodeChange};

/// It is added to an inode or device number that the program knows for another file or device.
const COLLISION_STEP: u64 = 1 << 56;

#[derive(Clone, Copy, Default)]
struct Slot {
    key: FileId,
    shown_id: FileId,
    /// Whether `key` is the kernel's id for `shown_id`.
    is_restored: bool,
    /// Whether the program has `key` for a file.
    is_taken: bool,
}

/// A mapping that starts with its number of slots.
#[repr(C)]
struct TableHeader {
    capacity: usize,
    slots: [Cell<Slot>; 0],
}

/// Restores use the two tables in turn. A suspended thread can still read any earlier one, so none is
/// unmapped.
static TABLES: [AtomicPtr<TableHeader>; 2] = [const { AtomicPtr::new(ptr::null_mut()) }; _];
static RESTORE_COUNT: AtomicUsize = AtomicUsize::new(0);

pub(super) fn get_restore_count() -> usize {
    RESTORE_COUNT.load(SeqCst)
}

/// A hash table of the numbers that the kernel or the program has for a restored file. It changes only
/// while all other threads are suspended.
#[derive(Clone, Copy)]
struct Table(&'static [Cell<Slot>]);

impl Table {
    fn find_table(restore_count: usize) -> Option<Self> {
        let header = TABLES[restore_count % 2].load(SeqCst);
        (!header.is_null()).then(|| {
            // SAFETY: `create_table` has mapped that many slots, for which zeros are valid.
            Self(unsafe {
                slice::from_raw_parts((&raw const (*header).slots).cast(), (*header).capacity)
            })
        })
    }

    fn create_table(restore_count: usize, capacity: usize) -> Option<Self> {
        let size = size_of::<TableHeader>() + capacity * size_of::<Slot>();
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        // SAFETY: the call creates a new mapping.
        let address = unsafe {
            libc::mmap(ptr::null_mut(), size, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0)
        };
        let header = (address != libc::MAP_FAILED).then_some(address.cast::<TableHeader>())?;
        // SAFETY: the mapping is writable, and has room for the header.
        unsafe { (*header).capacity = capacity };
        TABLES[restore_count % 2].store(header, SeqCst);
        Self::find_table(restore_count)
    }

    /// Returns the slot of `id`, which is empty if the table lacks it.
    fn find_slot(self, id: FileId) -> &'static Cell<Slot> {
        let mut index =
            (id.inode.wrapping_add(id.device).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
        loop {
            let cell = &self.0[index % self.0.len()];
            let slot = cell.get();
            if slot.key == id || !(slot.is_restored || slot.is_taken) {
                return cell;
            }
            index += 1;
        }
    }

    fn find_restored_id(self, id: FileId) -> Option<FileId> {
        let slot = self.find_slot(id).get();
        slot.is_restored.then_some(slot.shown_id)
    }

    fn is_taken(self, id: FileId) -> bool {
        self.find_slot(id).get().is_taken
    }
}

pub(super) fn translate_device(device: u64) -> u64 {
    let Some(table) = Table::find_table(get_restore_count()) else { return device };
    let mut id = FileId { device, inode: 0 };
    if let Some(shown_id) = table.find_restored_id(id) {
        return shown_id.device;
    }
    while table.is_taken(id) {
        id.device = id.device.wrapping_add(COLLISION_STEP);
    }
    id.device
}

/// Returns the numbers of a file to which the agent has assigned none.
pub(super) fn translate_id(mut id: FileId, change_seconds: i64) -> FileId {
    let table = Table::find_table(get_restore_count());
    if let Some(shown_id) = table.and_then(|table| table.find_restored_id(id)) {
        return shown_id;
    }
    if id.inode != 0 && has_reserved_inode(id, change_seconds) {
        id.inode = id.inode.wrapping_add(COLLISION_STEP);
    }
    id.device = translate_device(id.device);
    while id.inode != 0 && table.is_some_and(|table| table.is_taken(id)) {
        id.inode = id.inode.wrapping_add(COLLISION_STEP);
    }
    id
}

/// Fails if no memory is left. The other threads must be suspended.
pub(super) fn apply_changes(changes: &[InodeChange]) -> Option<()> {
    let restore_count = get_restore_count() + 1;
    let table = Table::find_table(restore_count)
        .filter(|table| table.0.len() > 3 * changes.len())
        .or_else(|| Table::create_table(restore_count, 4 * changes.len() + 1))?;
    table.0.iter().for_each(|slot| slot.set(Slot::default()));
    for change in changes {
        let shown_id = translate_id(change.old, i64::MAX);
        table.find_slot(change.new).update(|slot| Slot {
            key: change.new,
            shown_id,
            is_restored: true,
            ..slot
        });
        table.find_slot(shown_id).update(|slot| Slot { key: shown_id, is_taken: true, ..slot });
    }
    RESTORE_COUNT.store(restore_count, SeqCst);
    Some(())
}
