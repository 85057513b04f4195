//! The server side of libpmix 3.2 or later, loaded at run time.
//!
//! The declarations follow `pmix_server.h` and `pmix_common.h`, whose ABI the PMIx Standard fixes.
//! The server process ends with its generation, so nothing that libpmix allocates here is freed.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::net::SocketAddr;
use std::path::Path;
use std::ptr::{self, null_mut};
use std::slice;
use std::sync::OnceLock;

use libloading::os::unix::{Library as SharedObject, RTLD_GLOBAL, RTLD_NOW};
use tokio::sync::mpsc::UnboundedSender;

use crate::detection::PMIX_LIBRARY_VARIABLE;

type Status = c_int;
type Pointer = *mut c_void;

const SUCCESS: Status = 0;
const NOT_SUPPORTED: Status = -47;
const OPERATION_SUCCEEDED: Status = -157;
const RANK_WILDCARD: u32 = u32::MAX - 1;

#[repr(C)]
struct Process {
    namespace: [u8; 256],
    rank: u32,
}

/// `pmix_info_t`.
#[repr(C)]
struct Info {
    key: [u8; 512],
    flags: u32,
    /// `pmix_value_t`: a type code and a union of 24 bytes.
    value: [u64; 4],
}

#[repr(C)]
struct DataArray {
    element_type: u16,
    length: usize,
    elements: Pointer,
}

type FenceCallback =
    unsafe extern "C" fn(Status, *const u8, usize, Pointer, unsafe extern "C" fn(Pointer), Pointer);

/// `pmix_server_module_t`. Null entries are unsupported operations; later versions append entries.
#[repr(C)]
struct ServerModule {
    client_connected: *const (),
    client_finalized: *const (),
    abort: *const (),
    fence: *const (),
    other_operations: [*const (); 124],
}

pub(super) enum Attribute {
    Bool(bool),
    Text(String),
    U16(u16),
    U32(u32),
    Rank(u32),
    Map(CompressedMap),
    Array(Vec<(&'static str, Attribute)>),
}

/// A node or rank list in the encoding of libpmix, which can contain null bytes.
pub(super) struct CompressedMap(*const c_char);

/// A request of libpmix, made on its own thread.
pub(super) enum Upcall {
    Connected { rank: u32 },
    Fence { data: Vec<u8>, completion: FenceCompletion },
    Abort { rank: u32, error_code: i32, message: String },
}

pub(super) struct FenceCompletion {
    callback: FenceCallback,
    context: Pointer,
}

// SAFETY: libpmix moves the work of the callback to its own thread, so any thread may call it.
unsafe impl Send for FenceCompletion {}

impl FenceCompletion {
    /// Releases the local ranks with the concatenated `data` of all nodes.
    pub fn complete_fence(self, data: Vec<u8>) {
        unsafe extern "C" fn release_data(data: Pointer) {
            // SAFETY: libpmix passes the pointer from `Box::into_raw` below exactly once.
            drop(unsafe { Box::from_raw(data.cast::<Vec<u8>>()) });
        }
        let (address, length) = (data.as_ptr(), data.len());
        let owner = Box::into_raw(Box::new(data)).cast();
        // SAFETY: `self` is consumed, so the callback runs once; the bytes live until the release.
        unsafe { (self.callback)(SUCCESS, address, length, self.context, release_data, owner) }
    }
}

static UPCALLS: OnceLock<UnboundedSender<Upcall>> = OnceLock::new();

fn send_upcall(upcall: Upcall) {
    let _ = UPCALLS.get().map(|sender| sender.send(upcall));
}

extern "C" fn handle_connection(process: &Process, _: Pointer, _: Pointer, _: Pointer) -> Status {
    send_upcall(Upcall::Connected { rank: process.rank });
    OPERATION_SUCCEEDED
}

/// Never completes the request: the rank waits until its agent ends the job.
unsafe extern "C" fn handle_abort(
    process: &Process,
    _server_object: Pointer,
    error_code: c_int,
    message: *const c_char,
    _targets: *const Process,
    _target_count: usize,
    _callback: Pointer,
    _context: Pointer,
) -> Status {
    // SAFETY: libpmix passes null or a C string that is valid during the call.
    let message = if message.is_null() { c"" } else { unsafe { CStr::from_ptr(message) } };
    let message = message.to_string_lossy().into_owned();
    send_upcall(Upcall::Abort { rank: process.rank, error_code, message });
    SUCCESS
}

unsafe extern "C" fn handle_fence(
    first_participant: &Process,
    participant_count: usize,
    _directives: Pointer,
    _directive_count: usize,
    data: *const u8,
    length: usize,
    callback: FenceCallback,
    context: Pointer,
) -> Status {
    if participant_count != 1 || first_participant.rank != RANK_WILDCARD {
        return NOT_SUPPORTED;
    }
    // SAFETY: libpmix passes null or `length` bytes that are valid during the call.
    let data = if data.is_null() { &[] } else { unsafe { slice::from_raw_parts(data, length) } };
    send_upcall(Upcall::Fence {
        data: data.to_vec(),
        completion: FenceCompletion { callback, context },
    });
    SUCCESS
}

/// Calls the function `$name` of libpmix with the given argument types.
macro_rules! call {
    ($library:expr, $name:ident($($argument:expr => $type:ty),*) -> $result:ty) => {
        $library.0
            .get::<unsafe extern "C" fn($($type),*) -> $result>(stringify!($name).as_bytes())
            .map_err(|error| format!("{error}; respare needs libpmix 3.2 or later"))
            .map(|function| function($($argument),*))
    };
    ($library:expr, $name:ident($($argument:expr => $type:ty),*)) => {
        call!($library, $name($($argument => $type),*) -> Status).and_then(|status| match status {
            SUCCESS | OPERATION_SUCCEEDED => Ok(()),
            _ => Err(format!("{} failed with PMIx status {status}", stringify!($name))),
        })
    };
}

fn create_c_string(text: &str) -> Result<CString, String> {
    CString::new(text).map_err(|error| error.to_string())
}

fn create_process(namespace: &str, rank: u32) -> Process {
    let mut process = Process { namespace: [0; 256], rank };
    process.namespace[..255][..namespace.len()].copy_from_slice(namespace.as_bytes());
    process
}

pub(super) struct Library(&'static SharedObject);

impl Library {
    pub fn load(path: &Path) -> Result<Self, String> {
        // SAFETY: the initializers of libpmix have no preconditions, and it is never unloaded.
        // Its plugins need its symbols in the global scope.
        let object = unsafe { SharedObject::open(Some(path), RTLD_NOW | RTLD_GLOBAL) };
        let object = object.map_err(|error| {
            format!(
                "cannot load the PMIx library: {error}; set {PMIX_LIBRARY_VARIABLE} to the \
                 libpmix.so.2 that your Open MPI uses"
            )
        })?;
        Ok(Self(Box::leak(Box::new(object))))
    }

    fn build_array(&self, attributes: &[(&str, Attribute)]) -> Result<DataArray, String> {
        let infos = attributes.iter().map(|(key, attribute)| self.create_info(key, attribute));
        let infos = infos.collect::<Result<Vec<_>, _>>()?.leak();
        Ok(DataArray { element_type: 24, length: infos.len(), elements: infos.as_mut_ptr().cast() })
    }

    fn create_info(&self, key: &str, attribute: &Attribute) -> Result<Info, String> {
        let mut info = Info { key: [0; _], flags: 0, value: [0; _] };
        info.key[..511][..key.len()].copy_from_slice(key.as_bytes());
        let (text, array);
        let (data, type_code): (*const c_void, u16) = match attribute {
            Attribute::Bool(value) => (ptr::from_ref(value).cast(), 1),
            Attribute::Text(value) => {
                text = create_c_string(value)?;
                (text.as_ptr().cast(), 3)
            }
            Attribute::U16(value) => (ptr::from_ref(value).cast(), 13),
            Attribute::U32(value) => (ptr::from_ref(value).cast(), 14),
            Attribute::Rank(value) => (ptr::from_ref(value).cast(), 40),
            Attribute::Map(map) => (map.0.cast(), 49),
            Attribute::Array(attributes) => {
                array = self.build_array(attributes)?;
                (ptr::from_ref(&array).cast(), 39)
            }
        };
        let value: Pointer = info.value.as_mut_ptr().cast();
        // SAFETY: the signature is that of pmix.h, under the names since and before version 4.1.1.
        // `data` has the C type that `type_code` names, and libpmix copies it.
        unsafe {
            call!(self, PMIx_Value_load(value => Pointer, data => *const c_void, type_code => u16) -> ())
                .or_else(|_| call!(self, pmix_value_load(value => Pointer, data => *const c_void, type_code => u16) -> ()))?;
        }
        Ok(info)
    }

    pub fn initialize_server(
        &self,
        upcalls: UnboundedSender<Upcall>,
        attributes: &[(&str, Attribute)],
    ) -> Result<(), String> {
        UPCALLS.set(upcalls).map_err(|_| "the PMIx server is already initialized")?;
        let module = Box::leak(Box::new(ServerModule {
            client_connected: handle_connection as *const (),
            client_finalized: ptr::null(),
            abort: handle_abort as *const (),
            fence: handle_fence as *const (),
            other_operations: [ptr::null(); _],
        }));
        let array = self.build_array(attributes)?;
        // SAFETY: the signatures of the call and of the handlers are those of pmix_server.h.
        unsafe {
            call!(self, PMIx_server_init(
                module => *mut ServerModule, array.elements => Pointer, array.length => usize
            ))
        }
    }

    /// Encodes comma-separated node names.
    pub fn generate_node_map(&self, names: &str) -> Result<Attribute, String> {
        let (names, mut map) = (create_c_string(names)?, ptr::null());
        // SAFETY: the signature is that of pmix_server.h, and both pointers are valid.
        unsafe {
            call!(self, PMIx_generate_regex(names.as_ptr() => *const c_char, &mut map => *mut *const c_char))?;
        }
        Ok(Attribute::Map(CompressedMap(map)))
    }

    /// Encodes the comma-separated ranks of each node, with semicolons between nodes.
    pub fn generate_rank_map(&self, ranks: &str) -> Result<Attribute, String> {
        let (ranks, mut map) = (create_c_string(ranks)?, ptr::null());
        // SAFETY: the signature is that of pmix_server.h, and both pointers are valid.
        unsafe {
            call!(self, PMIx_generate_ppn(ranks.as_ptr() => *const c_char, &mut map => *mut *const c_char))?;
        }
        Ok(Attribute::Map(CompressedMap(map)))
    }

    pub fn register_namespace(
        &self,
        namespace: &str,
        local_rank_count: usize,
        attributes: &[(&str, Attribute)],
    ) -> Result<(), String> {
        let (process, array) = (create_process(namespace, 0), self.build_array(attributes)?);
        // SAFETY: the signature is that of pmix_server.h. Without a callback the call blocks.
        unsafe {
            call!(self, PMIx_server_register_nspace(
                process.namespace.as_ptr() => *const u8, local_rank_count as c_int => c_int,
                array.elements => Pointer, array.length => usize,
                null_mut() => Pointer, null_mut() => Pointer
            ))
        }
    }

    pub fn register_client(&self, namespace: &str, rank: u32) -> Result<(), String> {
        let process = create_process(namespace, rank);
        let user = rustix::process::geteuid().as_raw();
        let group = rustix::process::getegid().as_raw();
        // SAFETY: the signature is that of pmix_server.h. Without a callback the call blocks.
        unsafe {
            call!(self, PMIx_server_register_client(
                &process => *const Process, user => libc::uid_t, group => libc::gid_t,
                null_mut() => Pointer, null_mut() => Pointer, null_mut() => Pointer
            ))
        }
    }

    /// Returns the TCP address in the environment that libpmix would give to the client `rank`.
    pub fn get_address(&self, namespace: &str, rank: u32) -> Result<SocketAddr, String> {
        let process = create_process(namespace, rank);
        let mut entries: *mut *const c_char = null_mut();
        // SAFETY: the signature is that of pmix_server.h. The call allocates a null-terminated
        // array of C strings.
        unsafe {
            call!(self, PMIx_server_setup_fork(
                &process => *const Process, &mut entries => *mut *mut *const c_char
            ))?;
            while !entries.is_null() && !(*entries).is_null() {
                let entry = CStr::from_ptr(*entries).to_string_lossy();
                if let Some((_, address)) = entry.split_once(";tcp4://") {
                    return address.parse().map_err(|error| format!("{error} in {entry}"));
                }
                entries = entries.add(1);
            }
        }
        Err("libpmix does not listen on an IPv4 address".to_owned())
    }
}
