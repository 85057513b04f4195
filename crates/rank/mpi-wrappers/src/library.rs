//! The application's copy of the MPI library, and the redirection of its functions.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString, OsStr, c_void};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use object::{Object, ObjectSymbol, SymbolKind};
use respare_image::{fail_unsupported, patch_function_entries};

use crate::function::Function;
use crate::tool_interface;

/// These use no state of the library, and also work before `MPI_Init`.
const PURE_FUNCTIONS: [&str; 5] =
    ["Get_version", "Get_library_version", "Abi_get_version", "Session_c2f", "Session_f2c"];
/// The `MPIX_` functions that have wrappers end with one of these.
const EXTENSION_SUFFIXES: [&str; 2] = ["_init", "_support"];
pub(crate) const THUNK_COUNT: usize = 2048;
const THUNK_SIZE: usize = 16;

static UNSUPPORTED_NAMES: OnceLock<Vec<CString>> = OnceLock::new();

/// Defines a function that returns the address of one of `THUNK_COUNT` thunks. A thunk calls
/// `$target` with its caller's first four arguments, and with its own index as the fifth.
macro_rules! define_thunks {
    ($name:ident, $target:path) => {
        fn $name(index: usize) -> usize {
            #[unsafe(naked)]
            unsafe extern "C" fn thunks() {
                std::arch::naked_asm!(
                    ".set .Lthunk_index, 0",
                    ".rept {count}",
                    "endbr64",
                    ".byte 0x41, 0xb8", // mov r8d
                    ".long .Lthunk_index",
                    ".byte 0xe9", // jmp
                    ".long {target} - . - 4",
                    "int3",
                    ".set .Lthunk_index, .Lthunk_index + 1",
                    ".endr",
                    count = const $crate::library::THUNK_COUNT,
                    target = sym $target,
                )
            }
            $crate::library::get_thunk_address(thunks as *const () as usize, index)
        }
    };
}
pub(crate) use define_thunks;

pub(crate) fn get_thunk_address(first_thunk: usize, index: usize) -> usize {
    assert!(index < THUNK_COUNT, "thunk index {index} is not below {THUNK_COUNT}");
    first_thunk + index * THUNK_SIZE
}

define_thunks!(get_refusal_thunk, refuse_call);

extern "C" fn refuse_call(_: usize, _: usize, _: usize, _: usize, index: usize) -> ! {
    let name =
        UNSUPPORTED_NAMES.get().expect("the names precede the thunks")[index].to_string_lossy();
    let name = name.trim_start_matches('P');
    fail_unsupported(&format!("calls {name}, which process images do not support"))
}

pub struct Export {
    pub name: CString,
    pub address: usize,
    pub size: u64,
    pub is_function: bool,
}

/// A shared object that the application has loaded.
pub struct Library {
    pub path: PathBuf,
    pub exports: Vec<Export>,
}

/// Returns the path and the load address of each shared object, in the order of loading.
pub fn list_loaded_objects() -> Vec<(PathBuf, usize)> {
    unsafe extern "C" fn add_object(
        info: *mut libc::dl_phdr_info,
        _: usize,
        list: *mut c_void,
    ) -> i32 {
        // SAFETY: the loader passes a valid description, and `list` is the vector below.
        unsafe {
            let path = OsStr::from_bytes(CStr::from_ptr((*info).dlpi_name).to_bytes());
            (*list.cast::<Vec<(PathBuf, usize)>>()).push((path.into(), (*info).dlpi_addr as usize));
        }
        0
    }
    let mut objects = Vec::<(PathBuf, usize)>::new();
    // SAFETY: the callback expects this vector.
    unsafe { libc::dl_iterate_phdr(Some(add_object), (&raw mut objects).cast()) };
    objects.retain(|(path, _)| path.as_os_str().as_bytes().contains(&b'/'));
    objects
}

impl Library {
    pub fn read(path: &Path, load_address: usize) -> Result<Self, Box<dyn std::error::Error>> {
        // SAFETY: the loader has the same file mapped, so it must not change anyway.
        let content = unsafe { memmap2::Mmap::map(&File::open(path)?)? };
        let file = object::File::parse(&*content)?;
        let exports = file.dynamic_symbols().filter(|symbol| !symbol.is_undefined());
        let exports = exports.filter_map(|symbol| {
            Some(Export {
                name: CString::new(symbol.name_bytes().ok()?).ok()?,
                address: load_address + symbol.address() as usize,
                size: symbol.size(),
                is_function: symbol.kind() == SymbolKind::Text,
            })
        });
        Ok(Self { path: path.into(), exports: exports.collect() })
    }

    /// Returns the loaded object that implements MPI. Profiling libraries do not define `PMPI_` names.
    pub fn find_mpi() -> Option<Self> {
        let mut objects = list_loaded_objects();
        // This order only saves time.
        objects.sort_by_key(|(path, _)| {
            !path.as_os_str().as_bytes().windows(6).any(|part| part == b"libmpi")
        });
        let mut libraries =
            objects.iter().filter_map(|(path, address)| Self::read(path, *address).ok());
        libraries.find(|library| library.find_export(c"PMPI_Comm_dup").is_some())
    }

    pub fn find_export(&self, name: &CStr) -> Option<usize> {
        self.exports.iter().find(|export| *export.name == *name).map(|export| export.address)
    }

    pub fn is_open_mpi(&self) -> bool {
        self.find_export(c"ompi_mpi_comm_world").is_some()
    }

    /// Returns the definition to which the application's references are bound.
    pub fn find_bound_symbol(&self, name: &CStr) -> Option<usize> {
        // SAFETY: `name` is a C string.
        let global = unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) } as usize;
        Some(global).filter(|&address| address != 0).or_else(|| self.find_export(name))
    }

    /// Redirects every MPI function to its wrapper, or to a thunk that ends the job.
    pub(crate) fn install_wrappers(&self) {
        let wrappers: BTreeMap<_, _> = Function::ALL
            .iter()
            .map(|function| (function.get_name(), function.get_wrapper()))
            .chain(tool_interface::list_wrappers())
            .collect();
        let (mut patches, mut unsupported_names) = (BTreeMap::new(), Vec::new());
        for export in self.exports.iter().filter(|export| export.is_function) {
            let name = export.name.to_str().unwrap_or_default();
            let name = name.strip_prefix('P').unwrap_or(name);
            let Some(name) = name.strip_prefix("MPI_").or(name.strip_prefix("MPIX_")) else {
                continue;
            };
            // Names without lowercase letters are Fortran's predefined callbacks and helpers.
            if PURE_FUNCTIONS.contains(&name)
                || tool_interface::runs_in_upper_half(name)
                || !name.bytes().any(|byte| byte.is_ascii_lowercase())
            {
                continue;
            }
            let is_extension = export.name.to_bytes().windows(5).any(|part| part == b"MPIX_");
            let is_known =
                !is_extension || EXTENSION_SUFFIXES.iter().any(|end| name.ends_with(end));
            let wrapper = wrappers.get(name).filter(|_| is_known);
            patches.entry(export.address).or_insert_with(|| {
                wrapper.copied().unwrap_or_else(|| {
                    unsupported_names.push(export.name.clone());
                    get_refusal_thunk(unsupported_names.len() - 1)
                })
            });
        }
        UNSUPPORTED_NAMES.get_or_init(|| unsupported_names);
        // SAFETY: the entries are functions with at least 5 bytes before the next one, and MPI
        // allows no other thread to call them during `MPI_Init`.
        unsafe { patch_function_entries(&Vec::from_iter(patches)) }.unwrap_or_else(|error| {
            let path = self.path.display();
            fail_unsupported(&format!("cannot redirect the functions of {path}: {error}"))
        });
    }
}
