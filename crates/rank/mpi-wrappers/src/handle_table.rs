//! The objects behind virtual handles.

use std::ops::{Deref, DerefMut, Index, IndexMut, Range};

use crate::abi::{Handle, RealHandle};

/// MPICH has no object kind for these values, and they are positive Fortran integers. A virtual
/// handle therefore has the same value in both languages and in both binary interfaces.
pub const VIRTUAL_HANDLES: Range<Handle> = 0x7c00_0000..0x8000_0000;

#[inline(always)]
pub fn is_virtual(handle: Handle) -> bool {
    VIRTUAL_HANDLES.contains(&handle)
}

pub struct Entry<T> {
    pub real: RealHandle,
    /// The application's handle is one reference, and each dependent object holds another.
    pub reference_count: usize,
    pub value: T,
}

impl<T> Deref for Entry<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Entry<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.value
    }
}

/// Reuses the handles of removed objects, so that its size follows the number of live ones.
pub struct Table<T> {
    entries: Vec<Option<Entry<T>>>,
    free_indices: Vec<usize>,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { entries: Vec::new(), free_indices: Vec::new() }
    }
}

impl<T> Table<T> {
    #[inline(always)]
    pub fn insert(&mut self, real: RealHandle, value: T) -> Handle {
        let index = self.free_indices.pop().unwrap_or_else(|| {
            self.entries.push(None);
            self.entries.len() - 1
        });
        assert!(index < VIRTUAL_HANDLES.len(), "more than {index} MPI objects of one kind exist");
        // The slot is empty, so there is nothing to drop.
        std::mem::forget(self.entries[index].replace(Entry { real, reference_count: 1, value }));
        VIRTUAL_HANDLES.start + index
    }

    #[inline(always)]
    pub fn get(&self, handle: Handle) -> Option<&Entry<T>> {
        self.entries.get(handle.wrapping_sub(VIRTUAL_HANDLES.start))?.as_ref()
    }

    #[inline(always)]
    pub fn get_mut(&mut self, handle: Handle) -> Option<&mut Entry<T>> {
        self.entries.get_mut(handle.wrapping_sub(VIRTUAL_HANDLES.start))?.as_mut()
    }

    #[inline(always)]
    pub fn find_real(&self, handle: Handle) -> Option<RealHandle> {
        self.get(handle).map(|entry| entry.real)
    }

    #[inline(always)]
    pub fn remove(&mut self, handle: Handle) -> Option<Entry<T>> {
        let index = handle.wrapping_sub(VIRTUAL_HANDLES.start);
        let entry = self.entries.get_mut(index)?.take()?;
        self.free_indices.push(index);
        Some(entry)
    }

    /// Adds a reference. Returns `false` if `handle` is not in the table.
    #[inline(always)]
    pub fn retain(&mut self, handle: Handle) -> bool {
        self.get_mut(handle).map(|entry| entry.reference_count += 1).is_some()
    }

    /// Drops a reference, and returns the entry if that was the last one.
    #[inline(always)]
    pub fn release(&mut self, handle: Handle) -> Option<Entry<T>> {
        let entry = self.get_mut(handle)?;
        entry.reference_count -= 1;
        if entry.reference_count == 0 { self.remove(handle) } else { None }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Handle, &Entry<T>)> {
        VIRTUAL_HANDLES
            .zip(&self.entries)
            .filter_map(|(handle, slot)| Some((handle, slot.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Handle, &mut Entry<T>)> {
        let slots = VIRTUAL_HANDLES.zip(&mut self.entries);
        slots.filter_map(|(handle, slot)| Some((handle, slot.as_mut()?)))
    }

    /// Returns the handles of the objects for which `get_key` has a value, in the order of the keys.
    pub fn sort_handles<K: Ord>(&self, get_key: impl Fn(&T) -> Option<K>) -> Vec<Handle> {
        let keys = self.iter().filter_map(|(handle, entry)| Some((get_key(entry)?, handle)));
        let mut keys: Vec<_> = keys.collect();
        keys.sort_unstable();
        keys.into_iter().map(|(_, handle)| handle).collect()
    }

    pub fn list_handles(&self, is_included: impl Fn(&T) -> bool) -> Vec<Handle> {
        self.iter().filter(|(_, entry)| is_included(entry)).map(|(handle, _)| handle).collect()
    }
}

impl<T> Index<Handle> for Table<T> {
    type Output = Entry<T>;
    #[inline(always)]
    fn index(&self, handle: Handle) -> &Entry<T> {
        self.get(handle).expect("the handle is live")
    }
}

impl<T> IndexMut<Handle> for Table<T> {
    #[inline(always)]
    fn index_mut(&mut self, handle: Handle) -> &mut Entry<T> {
        self.get_mut(handle).expect("the handle is live")
    }
}
