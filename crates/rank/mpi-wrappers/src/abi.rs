//! The two binary interfaces: Open MPI's, and MPICH's, which Intel MPI shares.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

/// A handle as the application sees it: predefined, or an index into a table.
pub type Handle = usize;
/// A handle of the lower half. It is valid only while the state is locked.
pub type RealHandle = usize;

pub const UNDEFINED: i32 = -32766;
pub const ANY_TAG: i32 = -1;
pub const COMMUNICATOR_ERROR: i32 = 5;

static IS_OPEN_MPI: AtomicBool = AtomicBool::new(false);

pub(crate) fn set_open_mpi(is_open_mpi: bool) {
    IS_OPEN_MPI.store(is_open_mpi, Relaxed);
}

#[inline(always)]
pub fn is_open_mpi() -> bool {
    IS_OPEN_MPI.load(Relaxed)
}

/// Returns the value for the application's MPI library.
#[inline(always)]
pub fn select<T>(mpich: T, open_mpi: T) -> T {
    if is_open_mpi() { open_mpi } else { mpich }
}

macro_rules! define_constants {
    ($($name:ident: $type:ty = $mpich:expr, $open_mpi:expr;)*) => {$(
        #[inline(always)]
        pub fn $name() -> $type {
            select($mpich, $open_mpi)
        }
    )*};
}

define_constants! {
    get_any_source: i32 = -2, -1;
    get_null_process: i32 = -1, -2;
    get_in_place: usize = usize::MAX, 1;
    get_status_ignore: usize = 1, 0;
    get_status_size: usize = 20, 24;
    get_invalid_keyval: i32 = 0x2400_0000, -1;
    get_shared_split_type: i32 = 1, 0;
    get_cartesian_topology: i32 = 2, 1;
    get_graph_topology: i32 = 1, 2;
    get_argument_error: i32 = 12, 13;
    get_buffer_error: i32 = 1, 1;
    get_count_error: i32 = 2, 2;
    get_datatype_error: i32 = 3, 3;
    get_in_status_error: i32 = 17, 18;
    get_keyval_error: i32 = 48, 36;
    get_memory_error: i32 = 34, 39;
    get_other_error: i32 = 15, 16;
    get_out_of_handles_error: i32 = 65, 60;
    get_request_error: i32 = 19, 7;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Communicator,
    Datatype,
    ErrorHandler,
    File,
    Group,
    Info,
    Message,
    Operation,
    Request,
    Window,
}

impl Kind {
    pub const COUNT: usize = Self::Window as usize + 1;

    /// Returns whether handles are pointers. The others are 32-bit integers.
    #[inline(always)]
    pub fn is_pointer(self) -> bool {
        is_open_mpi() || self == Self::File
    }

    /// Reads element `index` of an array of handles.
    ///
    /// # Safety
    /// The element is readable.
    #[inline(always)]
    pub unsafe fn read(self, array: usize, index: usize) -> usize {
        // SAFETY: the caller's obligation is the same.
        unsafe {
            match self.is_pointer() {
                true => (array as *const usize).add(index).read_unaligned(),
                false => (array as *const u32).add(index).read_unaligned() as usize,
            }
        }
    }

    /// Writes element `index` of an array of handles.
    ///
    /// # Safety
    /// The element is writable.
    #[inline(always)]
    pub unsafe fn write(self, array: usize, index: usize, handle: usize) {
        // SAFETY: the caller's obligation is the same.
        unsafe {
            match self.is_pointer() {
                true => (array as *mut usize).add(index).write_unaligned(handle),
                false => (array as *mut u32).add(index).write_unaligned(handle as u32),
            }
        }
    }

    /// Returns `handles` in the layout of a C array.
    pub fn pack(self, handles: impl ExactSizeIterator<Item = usize>) -> Vec<usize> {
        let mut array = vec![0; handles.len()];
        for (index, handle) in (0..array.len()).zip(handles) {
            // SAFETY: the array has a word for each handle.
            unsafe { self.write(array.as_mut_ptr() as usize, index, handle) };
        }
        array
    }
}

/// `MPI_Status`. MPICH uses the first five fields.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, align(8))]
pub struct Status([i32; 6]);

impl Status {
    pub fn new(source: i32, tag: i32, byte_count: usize) -> Self {
        let (low, high) = (byte_count as i32, (byte_count >> 32) as i32);
        Self(select([low, high << 1, source, tag, 0, 0], [source, tag, 0, 0, low, high]))
    }

    pub fn create_empty() -> Self {
        Self::new(get_any_source(), ANY_TAG, 0)
    }

    #[inline(always)]
    pub fn get_source(&self) -> i32 {
        self.0[select(2, 0)]
    }

    pub fn get_tag(&self) -> i32 {
        self.0[select(3, 1)]
    }

    pub fn get_error(&self) -> i32 {
        self.0[select(4, 2)]
    }

    #[inline(always)]
    pub fn is_cancelled(&self) -> bool {
        select(self.0[1] & 1, self.0[3]) != 0
    }

    pub fn get_byte_count(&self) -> usize {
        let (low, high) = select((self.0[0], self.0[1] as u32 >> 1), (self.0[4], self.0[5] as u32));
        (high as usize) << 32 | low as u32 as usize
    }

    /// Reads element `index` of an array of statuses.
    ///
    /// # Safety
    /// The element is readable.
    #[inline(always)]
    pub unsafe fn read(array: usize, index: usize) -> Self {
        let (fields, mut status) = ((array + index * get_status_size()) as *const i32, [0; 6]);
        // SAFETY: only the fields of the library's own layout are read.
        unsafe {
            fields.copy_to_nonoverlapping(status.as_mut_ptr(), 5);
            if is_open_mpi() {
                status[5] = fields.add(5).read();
            }
        }
        Self(status)
    }

    /// Writes element `index` of `array`, unless that is `MPI_STATUS_IGNORE`. Without `error`, the
    /// field `MPI_ERROR` keeps its value.
    ///
    /// # Safety
    /// The element is writable.
    #[inline(always)]
    pub unsafe fn write(mut self, array: usize, index: usize, error: Option<i32>) {
        if array <= 1 {
            return;
        }
        let (fields, error_index) = ((array + index * get_status_size()) as *mut i32, select(4, 2));
        // SAFETY: only the fields of the library's own layout are accessed.
        unsafe {
            self.0[error_index] = error.unwrap_or_else(|| fields.add(error_index).read());
            fields.copy_from_nonoverlapping(self.0.as_ptr(), 5);
            if is_open_mpi() {
                fields.add(5).write(self.0[5]);
            }
        }
    }
}

/// The language of a callback or of an attribute's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Language {
    C,
    /// Attribute values are `INTEGER(KIND=MPI_ADDRESS_KIND)`.
    Fortran,
    /// Attribute values are `INTEGER`, as in MPI 1.
    LegacyFortran,
    /// A user operation of Intel MPI's `mpi_f08`, which gets the addresses of its two pointers.
    IntelFortran2008,
}
