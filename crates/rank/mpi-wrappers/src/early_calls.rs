//! Info objects that are created before `MPI_Init`, when the upper copy of the library still runs
//! natively.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString, c_int};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use crate::abi::{Handle, Kind};
use crate::info::Hints;
use crate::library::Library;

type InfoFunction = unsafe extern "C" fn(usize, usize, usize, usize, usize) -> c_int;

/// `None` after `MPI_Init`.
static EARLY_INFOS: Mutex<Option<BTreeSet<Handle>>> = Mutex::new(Some(BTreeSet::new()));

fn lock_infos() -> MutexGuard<'static, Option<BTreeSet<Handle>>> {
    EARLY_INFOS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns the function of the MPI library, which leads to the wrapper after `MPI_Init`.
fn find_function(name: &CStr) -> InfoFunction {
    let library = Library::find_mpi().expect("the caller has loaded an MPI library");
    crate::abi::set_open_mpi(library.is_open_mpi());
    let function = library.find_export(name).unwrap_or_else(|| {
        respare_image::fail_unsupported(&format!(
            "calls {name:?}, which {} lacks",
            library.path.display()
        ))
    });
    // SAFETY: the functions take at most five words, and ignore surplus ones.
    unsafe { std::mem::transmute::<usize, InfoFunction>(function) }
}

macro_rules! define_interposers {
    ($($name:ident, $profiling_name:ident, $symbol:literal, $index:literal, $is_creating:literal;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $profiling_name(first: usize, second: usize, third: usize) -> c_int {
            static FUNCTION: OnceLock<InfoFunction> = OnceLock::new();
            let function = *FUNCTION.get_or_init(|| find_function($symbol));
            // SAFETY: the arguments are the application's.
            unsafe { record_call(function, [first, second, third], $index, $is_creating) }
        }

        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(first: usize, second: usize, third: usize) -> c_int {
            // SAFETY: the arguments are the application's.
            unsafe { $profiling_name(first, second, third) }
        }
    )*};
}

define_interposers! {
    MPI_Info_create, PMPI_Info_create, c"PMPI_Info_create", 0, true;
    MPI_Info_create_env, PMPI_Info_create_env, c"PMPI_Info_create_env", 2, true;
    MPI_Info_dup, PMPI_Info_dup, c"PMPI_Info_dup", 1, true;
    MPI_Info_free, PMPI_Info_free, c"PMPI_Info_free", 0, false;
}

/// # Safety
/// `arguments` are valid for `function`, and argument `index` points to an info handle.
unsafe fn record_call(
    function: InfoFunction,
    arguments: [usize; 3],
    index: usize,
    is_creating: bool,
) -> c_int {
    let is_early = !crate::lifecycle::has_wrappers();
    // SAFETY: the caller's obligation is the same.
    unsafe {
        if is_early && !is_creating {
            lock_infos().as_mut().map(|infos| infos.remove(&Kind::Info.read(arguments[index], 0)));
        }
        let code = function(arguments[0], arguments[1], arguments[2], 0, 0);
        if is_early && is_creating && code == 0 {
            lock_infos().as_mut().map(|infos| infos.insert(Kind::Info.read(arguments[index], 0)));
        }
        code
    }
}

/// Reads the info objects from the upper copy, before its functions are redirected.
pub fn read_infos(library: &Library) -> Vec<(Handle, Hints)> {
    let read_info = |handle| {
        if let Some(function) =
            library.find_export(c"PMPI_Info_c2f").filter(|_| library.is_open_mpi())
        {
            // SAFETY: the function takes a handle, and ignores surplus words.
            let index =
                unsafe { std::mem::transmute::<usize, InfoFunction>(function)(handle, 0, 0, 0, 0) };
            crate::conversion::register_early_info(handle, index as usize);
        }
        Hints::read_with(handle, |function, words| {
            let name = CString::new(format!("PMPI_{}", function.get_name()))
                .expect("a name has no zero byte");
            let function = library.find_export(&name).expect("every MPI library has the function");
            let [first, second, third, fourth, fifth] =
                std::array::from_fn(|index| words.get(index).copied().unwrap_or(0));
            // SAFETY: the words are valid for the function, which ignores surplus ones.
            unsafe {
                std::mem::transmute::<usize, InfoFunction>(function)(
                    first, second, third, fourth, fifth,
                )
            };
        })
    };
    lock_infos().take().into_iter().flatten().map(|handle| (handle, read_info(handle))).collect()
}
