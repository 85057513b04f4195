//! Forwards an MPI call, and records its messages in the ledger.

use std::cell::Cell;
use std::ffi::{CStr, CString, c_int, c_void};
use std::mem::{Discriminant, discriminant, transmute};
use std::ptr::NonNull;
use std::sync::OnceLock;

use respare_output_client::symbols::find_symbol;

use super::finalization::prepare_finalization;
use super::groups::GroupFunctions;
use super::imports::find_object_path;
use super::ledger::{Transfer, WindowAccess, hash_pair, lock_ledger};
use super::scope::{Scope, pin_object};
use crate::world::MPICH_COMM_WORLD;

/// A function without a hook, which an MPI library defines and a profiling library does not.
pub(super) const IDENTIFYING_NAME: &str = "PMPI_Request_get_status";
/// The parameter count of `MPI_Rget_accumulate`.
const MAX_ARGUMENT_COUNT: usize = 13;

/// What a function does. `flag` is the index of the argument that says whether it has done that.
#[derive(Clone, Copy)]
pub(super) enum Operation {
    Send,
    CreateSend,
    Receive,
    PostReceive,
    CreateReceive,
    Exchange {
        is_blocking: bool,
    },
    Match {
        flag: Option<usize>,
    },
    ReceiveMatched {
        is_blocking: bool,
    },
    Start {
        is_array: bool,
    },
    FreeRequest,
    CompleteAll {
        is_array: bool,
        flag: Option<usize>,
    },
    CompleteAny,
    CompleteSome,
    /// Blocks, but transfers no point-to-point message.
    Synchronize,
    CreateUncountedRequest {
        is_persistent: bool,
    },
    CreateCommunicator,
    StartDuplication,
    /// Creates a communicator without a call that is collective over one parent.
    CreateFromMembers {
        is_inter: bool,
    },
    FreeCommunicator,
    GetAttribute,
    /// Returns the value itself, as an `MPI_Aint` or an `MPI_Fint`.
    GetFortranAttribute {
        is_address_sized: bool,
    },
    Abort,
    Finalize,
    /// Has the size as its second argument, or else the members of the communicator in its first.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    CreateGroup {
        get_communicator_size: Option<Query>,
    },
    OpenEpoch {
        is_exposure: bool,
    },
    CloseEpoch {
        is_exposure: bool,
        flag: Option<usize>,
    },
    /// `target` and `window` are indexes of arguments.
    AccessWindow {
        target: usize,
        window: usize,
        is_fetch: bool,
    },
    CompleteAccesses {
        has_target: bool,
        is_local: bool,
    },
}

/// The constants in which Open MPI's ABI, that of the MPICH family and the standard one differ.
struct Abi {
    is_standard: bool,
    has_pointer_handles: bool,
    any_source: c_int,
    status_ignore: usize,
    status_bytes: usize,
    source_offset: usize,
    /// `MPI_ERR_TRUNCATE`
    truncation_class: c_int,
    /// `MPI_ERR_IN_STATUS`
    in_status_class: c_int,
    /// Replaces an `MPI_Test_cancelled` that a static library has not contributed to the executable.
    test_cancelled: Option<Query>,
}

const OPEN_MPI_ABI: Abi = Abi {
    is_standard: false,
    has_pointer_handles: true,
    any_source: -1,
    status_ignore: 0,
    status_bytes: 24,
    source_offset: 0,
    truncation_class: 15,
    in_status_class: 18,
    test_cancelled: Some(test_cancelled_flag::<3>),
};
const MPICH_ABI: Abi = Abi {
    is_standard: false,
    has_pointer_handles: false,
    any_source: -2,
    status_ignore: 1,
    status_bytes: 20,
    source_offset: 8,
    truncation_class: 14,
    in_status_class: 17,
    test_cancelled: Some(test_cancelled_flag::<1>),
};
/// The ABI of MPI 5. Its error classes of invalid arguments have the numbers of Open MPI.
const STANDARD_ABI: Abi = Abi {
    is_standard: true,
    has_pointer_handles: true,
    any_source: -1,
    status_ignore: 0,
    status_bytes: 32,
    source_offset: 0,
    truncation_class: 15,
    in_status_class: 19,
    test_cancelled: None,
};
pub(crate) const STANDARD_COMM_WORLD: usize = 0x101;
const STANDARD_APPNUM_KEYVAL: c_int = 505;
const STANDARD_LAST_ERROR_CODE: c_int = 0x3fff;

/// The bits of an error code that hold its class. Open MPI returns the class itself.
const ERROR_CLASS_MASK: c_int = 0x7f;

/// Holds an `MPI_Status` of any ABI.
type Status = [u64; 4];

/// MPI 5 prescribes the name `libmpi_abi`. A library with its own ABI can export the same functions.
pub(crate) fn is_standard_library(function_address: usize) -> bool {
    let path = find_object_path(function_address).unwrap_or_default();
    path.to_string_lossy().rsplit('/').next().is_some_and(|name| name.starts_with("libmpi_abi"))
}

pub(super) type Query = unsafe extern "C" fn(usize, &mut c_int) -> c_int;
type StatusQuery = unsafe extern "C" fn(usize, &mut c_int, usize) -> c_int;

/// An executable contains only the functions of a static MPI that it calls.
pub(super) struct Library {
    abi: Abi,
    get_rank: Query,
    test_cancelled: Query,
    get_request_status: Option<StatusQuery>,
    groups: Option<GroupFunctions>,
}

static LIBRARY: OnceLock<Library> = OnceLock::new();

/// `MPI_Test_cancelled` for a status that has the flag in the lowest bit of its integer at `INDEX`.
unsafe extern "C" fn test_cancelled_flag<const INDEX: usize>(
    status: usize,
    flag: &mut c_int,
) -> c_int {
    // SAFETY: the status has that integer.
    *flag = unsafe { (status as *const c_int).add(INDEX).read() } & 1;
    0
}

impl Library {
    fn find(abi: Abi, world: usize, find_function: impl Fn(&str) -> Option<usize>) -> Option<Self> {
        // SAFETY: both functions take a handle or a pointer, and a pointer to the result.
        let find_query =
            |name| find_function(name).map(|it| unsafe { transmute::<usize, Query>(it) });
        let default_test = abi.test_cancelled;
        Some(Self {
            abi,
            get_rank: find_query("PMPI_Comm_rank")?,
            test_cancelled: find_query("PMPI_Test_cancelled").or(default_test)?,
            // SAFETY: the function takes a handle, and pointers to a flag and a status.
            get_request_status: find_function(IDENTIFYING_NAME)
                .map(|address| unsafe { transmute::<usize, StatusQuery>(address) }),
            groups: GroupFunctions::find(&find_function, world),
        })
    }

    /// Returns an address in its code.
    fn get_address(&self) -> usize {
        self.get_request_status.map_or(self.get_rank as usize, |function| function as usize)
    }

    /// Returns the path of the MPI library in `scope`, unless that has an unknown ABI, is a serial stub,
    /// or is a second library.
    pub fn identify(scope: &Scope) -> Option<CString> {
        let address = scope.find_symbol(IDENTIFYING_NAME)?;
        let (abi, world) = match scope.find_symbol("ompi_mpi_comm_world") {
            _ if is_standard_library(address) => (STANDARD_ABI, STANDARD_COMM_WORLD),
            Some(world) => (OPEN_MPI_ABI, world),
            None => scope.find_symbol("MPIR_Dup_fn").map(|_| (MPICH_ABI, MPICH_COMM_WORLD))?,
        };
        let library = Self::find(abi, world, |name| scope.find_symbol(name))?;
        let first_address = LIBRARY.get_or_init(|| library).get_address();
        find_object_path(address)
            .filter(|path| find_object_path(first_address).as_ref() == Some(path))
    }

    /// Returns whether `find_function` leads to the first library that is identified. That is MPICH
    /// without `open_mpi_world`.
    #[cfg(target_arch = "x86_64")]
    pub fn identify_static(
        open_mpi_world: Option<usize>,
        find_function: impl Fn(&str) -> Option<usize>,
    ) -> bool {
        let (abi, world) =
            open_mpi_world.map_or((MPICH_ABI, MPICH_COMM_WORLD), |world| (OPEN_MPI_ABI, world));
        Self::find(abi, world, find_function).is_some_and(|library| LIBRARY.set(library).is_ok())
    }

    #[cfg(target_arch = "x86_64")]
    pub fn has_group_functions() -> bool {
        LIBRARY.get().is_some_and(|library| library.groups.is_some())
    }

    /// A program that uses only MPI's sessions has no world, which the lists of members need.
    fn find_groups(&self) -> Option<&GroupFunctions> {
        self.groups.as_ref().filter(|groups| groups.has_world())
    }
}

/// Like [`find_symbol`], but also searches the MPI library of the hooks, which a local `dlopen` hides.
pub(crate) fn find_mpi_symbol(name: &CStr) -> Option<NonNull<c_void>> {
    static HANDLE: OnceLock<Option<usize>> = OnceLock::new();
    find_symbol(name).or_else(|| {
        let address = LIBRARY.get()?.get_address();
        let open_library = || pin_object(address).map(|handle| handle.as_ptr() as usize);
        let handle = (*HANDLE.get_or_init(open_library))?;
        // SAFETY: `name` is a C string, and `handle` is never closed.
        NonNull::new(unsafe { libc::dlsym(handle as *mut c_void, name.as_ptr()) })
    })
}

/// A call whose arguments are valid for the function `target`, as [`intercept_call`] requires. The
/// methods take the indexes of arguments with the matching types.
struct Call {
    library: &'static Library,
    target: usize,
    arguments: [usize; MAX_ARGUMENT_COUNT],
    /// A status or a request is always the last argument.
    last: usize,
    /// Replaces `MPI_STATUS_IGNORE`.
    statuses: Vec<Status>,
    /// Whether it comes from a callback of another call.
    is_nested: bool,
}

/// The operation of a call, and the lower halves of its first arguments. If a nested call has the key of
/// its caller, the library implements one function with another, as Open MPI's `MPI_Sendrecv_replace` does.
type CallKey = (Discriminant<Operation>, [u32; 2]);

/// # Safety
/// `target` is an MPI function that performs `operation`, and `arguments` are valid for it.
pub(super) unsafe fn intercept_call(
    operation: Operation,
    target: usize,
    arguments: &[usize],
) -> c_int {
    thread_local! {
        static CURRENT_KEY: Cell<Option<CallKey>> = const { Cell::new(None) };
    }
    let library = LIBRARY.get().expect("hooks are installed after `identify`");
    let (last, statuses) = (arguments.len() - 1, Vec::new());
    let outer_key = CURRENT_KEY.get();
    let is_nested = outer_key.is_some();
    let mut call =
        Call { library, target, arguments: [0; MAX_ARGUMENT_COUNT], last, statuses, is_nested };
    call.arguments[..=last].copy_from_slice(arguments);
    if matches!(
        operation,
        Operation::GetAttribute
            | Operation::GetFortranAttribute { .. }
            | Operation::Abort
            | Operation::Finalize
    ) {
        return call.record(operation).err().unwrap_or(0);
    }
    // `Call` can replace the last argument.
    let second_argument = if last > 1 { arguments[1] } else { 0 };
    let key = Some((discriminant(&operation), [arguments[0] as u32, second_argument as u32]));
    CURRENT_KEY.set(key);
    let has_pointer_handles = library.abi.has_pointer_handles;
    let result = if key == outer_key {
        call.forward()
    } else if is_nested {
        call.record(operation)
    } else {
        rank_library::raw::report_mpi_call(has_pointer_handles, || {
            call.record(operation).map(|()| call.has_progressed(operation))
        })
    };
    CURRENT_KEY.set(outer_key);
    result.err().unwrap_or(0)
}

impl Call {
    fn forward(&self) -> Result<(), c_int> {
        #[rustfmt::skip]
        type Function = unsafe extern "C" fn(
            usize, usize, usize, usize, usize, usize, usize, usize, usize, usize, usize, usize,
            usize,
        ) -> c_int;
        let [a, b, c, d, e, f, g, h, i, j, k, l, m] = self.arguments;
        // SAFETY: see `Call`. A C function ignores arguments after its own.
        match unsafe {
            transmute::<usize, Function>(self.target)(a, b, c, d, e, f, g, h, i, j, k, l, m)
        } {
            0 => Ok(()),
            error_code => Err(error_code),
        }
    }

    /// Forwards a call whose last argument is an array of `count` statuses.
    fn forward_with_statuses(&mut self, count: usize) -> Result<(), c_int> {
        let address = self.arguments[self.last];
        // Open MPI ends a rank with the error class of the failed request.
        if self.library.abi.has_pointer_handles || address == 0 || self.is_nested {
            return self.forward();
        }
        // SAFETY: see `Call`.
        let statuses = unsafe { std::slice::from_raw_parts_mut(address as *mut _, count) };
        let result = rank_library::raw::report_mpich_statuses(statuses, |shared_address| {
            self.arguments[self.last] = shared_address;
            self.forward()
        });
        self.arguments[self.last] = address;
        result
    }

    /// Intel MPI's `libmpi_abi` follows a draft of the standard ABI, in which `MPI_APPNUM` has the keyval
    /// that `MPI_LASTUSEDCODE` has now. Both report the same version of the ABI.
    fn find_standard_appnum_keyval(&self) -> c_int {
        type GetAttribute =
            unsafe extern "C" fn(usize, c_int, &mut Option<&c_int>, &mut c_int) -> c_int;
        let (mut value, draft_keyval) = (None, STANDARD_APPNUM_KEYVAL + 1);
        // SAFETY: `target` gets an attribute, and a predefined one is the address of an integer.
        unsafe {
            transmute::<usize, GetAttribute>(self.target)(
                STANDARD_COMM_WORLD,
                draft_keyval,
                &mut value,
                &mut 0,
            )
        };
        if value >= Some(&STANDARD_LAST_ERROR_CODE) { STANDARD_APPNUM_KEYVAL } else { draft_keyval }
    }

    fn override_attribute(&self, operation: Operation) {
        let [_, keyval, result, flag, ..] = self.arguments;
        let (abi, keyval) = (&self.library.abi, keyval as c_int);
        let value = match abi.is_standard {
            true => rank_library::raw::find_application_index()
                .filter(|_| keyval == self.find_standard_appnum_keyval()),
            false => rank_library::raw::find_attribute_override(keyval, abi.has_pointer_handles),
        };
        if let Some(value) = value {
            // SAFETY: see `Call`.
            unsafe {
                match operation {
                    Operation::GetFortranAttribute { is_address_sized: true } => {
                        (result as *mut isize).write(*value as isize)
                    }
                    Operation::GetFortranAttribute { .. } => (result as *mut c_int).write(*value),
                    _ => (result as *mut *const c_int).write(value),
                }
                (flag as *mut c_int).write(1);
            }
        }
    }

    fn read_integer(&self, argument: usize, index: usize) -> c_int {
        // SAFETY: see `Call`.
        unsafe { (self.arguments[argument] as *const c_int).add(index).read() }
    }

    fn read_handle(&self, argument: usize, index: usize) -> usize {
        match self.library.abi.has_pointer_handles {
            // SAFETY: see `Call`.
            true => unsafe { (self.arguments[argument] as *const usize).add(index).read() },
            false => self.read_integer(argument, index) as usize,
        }
    }

    /// Returns a handle that is passed by value.
    fn get_handle(&self, argument: usize) -> usize {
        match self.library.abi.has_pointer_handles {
            true => self.arguments[argument],
            false => self.arguments[argument] as c_int as usize,
        }
    }

    fn get_communicator_id(&self, communicator: usize) -> u64 {
        lock_ledger().get_communicator_id(self.get_handle(communicator))
    }

    fn list_requests(&self, is_array: bool) -> impl Iterator<Item = usize> {
        let count = if is_array { self.arguments[0] as c_int } else { 1 };
        (0..count.max(0) as usize).map(move |index| self.read_handle(is_array.into(), index))
    }

    fn get_own_rank(&self, communicator: usize) -> u32 {
        let mut rank = 0;
        // SAFETY: MPI has just accepted this communicator.
        unsafe { (self.library.get_rank)(self.arguments[communicator], &mut rank) };
        rank as u32
    }

    /// Returns `None` for `MPI_PROC_NULL`, as does [`Self::describe_receive`].
    fn describe_send(&self, communicator: usize) -> Option<Transfer> {
        let destination = (self.arguments[3] as c_int).try_into().ok()?;
        Some(Transfer::Send {
            source: self.get_own_rank(communicator),
            destination,
            tag: self.arguments[4] as u32,
            communicator_id: self.get_communicator_id(communicator),
        })
    }

    fn describe_receive(&self, source: usize, communicator: usize) -> Option<Transfer> {
        // `MPI_ANY_TAG` is negative.
        let tag = (self.arguments[source + 1] as c_int).try_into().ok();
        let source = match self.arguments[source] as c_int {
            source if source == self.library.abi.any_source => None,
            source => Some(source.try_into().ok()?),
        };
        Some(Transfer::Receive {
            source,
            destination: self.get_own_rank(communicator),
            tag,
            communicator_id: self.get_communicator_id(communicator),
        })
    }

    fn provide_statuses(&mut self, count: usize) {
        if self.arguments[self.last] == self.library.abi.status_ignore {
            self.statuses = vec![Status::default(); count];
            self.arguments[self.last] = self.statuses.as_mut_ptr() as usize;
        }
    }

    fn get_status(&self, index: usize) -> usize {
        self.arguments[self.last] + index * self.library.abi.status_bytes
    }

    /// Takes the source and the tag of a wildcard receive from the status at the address `status`.
    fn resolve_wildcards(&self, mut transfer: Transfer, status: usize) -> Transfer {
        if let Transfer::Receive { source, tag, .. } = &mut transfer {
            let fields = (status + self.library.abi.source_offset) as *const c_int;
            // SAFETY: MPI has filled this status. In all ABIs the tag follows the source.
            let read_field = |index| unsafe { fields.add(index).read() }.try_into().ok();
            (*source, *tag) = (source.or_else(|| read_field(0)), tag.or_else(|| read_field(1)));
        }
        transfer
    }

    /// Counts the receive of a request that has completed with the status at the address `status`.
    fn count_completion(&self, transfer: Transfer, status: usize) {
        let Transfer::Receive { .. } = transfer else { return };
        let mut is_cancelled = 0;
        // SAFETY: MPI has filled this status.
        unsafe { (self.library.test_cancelled)(status, &mut is_cancelled) };
        if is_cancelled == 0 {
            lock_ledger().count_transfer(self.resolve_wildcards(transfer, status));
        }
    }

    /// A receive that is freed before it completes stays in flight, as nothing shows when it ends.
    fn release_request(&self, handle: usize) {
        let request = lock_ledger().requests.remove(&handle);
        let Some(request) = request.filter(|request| request.is_active) else { return };
        let Some(get_request_status) = self.library.get_request_status else { return };
        let (mut is_complete, mut status) = (0, Status::default());
        let status = status.as_mut_ptr() as usize;
        // SAFETY: the request is not freed yet, and `status` is large enough for all ABIs.
        let result = unsafe { get_request_status(handle, &mut is_complete, status) };
        if result == 0 && is_complete != 0 {
            self.count_completion(request.transfer, status);
        }
    }

    fn count_transfer(&self, transfer: Option<Transfer>) {
        transfer.inspect(|&transfer| {
            lock_ledger().count_transfer(self.resolve_wildcards(transfer, self.get_status(0)))
        });
    }

    fn add_request(&self, transfer: Option<Transfer>, is_persistent: bool) {
        let handle = self.read_handle(self.last, 0);
        transfer.inspect(|&transfer| lock_ledger().add_request(handle, transfer, is_persistent));
    }

    /// Counts a receive that has completed, or keeps its request.
    fn record_receive(&self, transfer: Option<Transfer>, is_blocking: bool) {
        if is_blocking { self.count_transfer(transfer) } else { self.add_request(transfer, false) }
    }

    fn record(&mut self, operation: Operation) -> Result<(), c_int> {
        use Operation::*;
        let mut matched_message = None;
        match operation {
            CompleteAll { is_array: false, .. } => {
                return self.record_completions(operation, false);
            }
            CompleteAll { .. } | CompleteAny | CompleteSome => {
                return self.record_completions(operation, true);
            }
            Receive | Exchange { is_blocking: true } | Match { .. } => self.provide_statuses(1),
            ReceiveMatched { .. } => {
                matched_message = lock_ledger().matched_messages.remove(&self.read_handle(3, 0));
            }
            Abort => rank_library::raw::report_mpi_abort(self.arguments[1] as c_int),
            Finalize if !self.library.abi.has_pointer_handles => {
                prepare_finalization(self.library.get_address());
            }
            FreeRequest => self.release_request(self.read_handle(0, 0)),
            FreeCommunicator => drop(lock_ledger().communicators.remove(&self.read_handle(0, 0))),
            _ => {}
        }
        let result = self.forward();
        if result.is_err_and(|error_code| !self.is_message_consumed(error_code)) {
            return result;
        }
        match operation {
            GetAttribute | GetFortranAttribute { .. } => self.override_attribute(operation),
            Send => self.count_transfer(self.describe_send(5)),
            CreateSend => self.add_request(self.describe_send(5), true),
            Receive => self.record_receive(self.describe_receive(3, 5), true),
            PostReceive => self.record_receive(self.describe_receive(3, 5), false),
            CreateReceive => self.add_request(self.describe_receive(3, 5), true),
            Exchange { is_blocking } => {
                let (source, communicator) = (self.last - 3, self.last - 1);
                self.count_transfer(self.describe_send(communicator));
                self.record_receive(self.describe_receive(source, communicator), is_blocking);
            }
            Match { flag } if self.is_flag_set(flag) => {
                if let Some(transfer) = self.describe_receive(0, 2) {
                    let handle = self.read_handle(self.last - 1, 0);
                    lock_ledger()
                        .matched_messages
                        .insert(handle, self.resolve_wildcards(transfer, self.get_status(0)));
                }
            }
            ReceiveMatched { is_blocking } => self.record_receive(matched_message, is_blocking),
            Start { is_array } => {
                self.list_requests(is_array).for_each(|handle| lock_ledger().start_request(handle));
            }
            CreateUncountedRequest { is_persistent } => {
                self.add_request(Some(Transfer::Uncounted), is_persistent)
            }
            CreateCommunicator => {
                lock_ledger().add_communicator(self.get_handle(0), self.read_handle(self.last, 0))
            }
            // Open MPI and MPICH set the handle before the request completes.
            StartDuplication => lock_ledger()
                .add_communicator(self.get_handle(0), self.read_handle(self.last - 1, 0)),
            CreateFromMembers { is_inter } if let Some(groups) = self.library.find_groups() => {
                let handle = self.read_handle(self.last, 0);
                let hash_members = |is_remote| {
                    // `MPI_Comm_create_group` gives a rank outside the group `MPI_COMM_NULL`.
                    let members = match is_inter {
                        true => groups.list_members(handle, is_remote),
                        false => groups.list_world_ranks(self.get_handle(1)),
                    };
                    members.into_iter().map(u64::from).fold(0, hash_pair)
                };
                // Only the leaders of an intercommunicator need to pass its tag.
                let other =
                    if is_inter { hash_members(true) } else { (self.arguments[2] as u32).into() };
                let key = hash_members(false).wrapping_add(other);
                lock_ledger().add_communicator_of_members(key, handle);
            }
            OpenEpoch { is_exposure } if let Some(groups) = self.library.find_groups() => {
                let peers = groups.list_world_ranks(self.get_handle(0));
                lock_ledger().window_epochs.insert((self.get_handle(2), is_exposure), peers);
            }
            CreateGroup { get_communicator_size } => {
                let mut size = self.arguments[1] as c_int;
                if let Some(get_size) = get_communicator_size {
                    // SAFETY: MPI has just accepted this communicator.
                    unsafe { get_size(self.arguments[0], &mut size) };
                }
                lock_ledger().group_sizes.insert(self.read_handle(self.last, 0), size as usize);
            }
            // Without the group functions every process counts as rank 0, so only the totals are compared.
            OpenEpoch { is_exposure } => {
                let mut ledger = lock_ledger();
                let size = ledger.group_sizes.get(&self.get_handle(0)).copied().unwrap_or(0);
                ledger.window_epochs.insert((self.get_handle(2), is_exposure), vec![0; size]);
            }
            CloseEpoch { is_exposure, flag } if self.is_flag_set(flag) => {
                let rank = self.library.find_groups().map_or(0, GroupFunctions::get_world_rank);
                lock_ledger().close_window_epoch(self.get_handle(0), is_exposure, rank);
            }
            AccessWindow { target, window, is_fetch } => {
                // `MPI_PROC_NULL` is negative.
                if let Ok(target) = (self.arguments[target] as c_int).try_into() {
                    let access = WindowAccess { window: self.get_handle(window), target, is_fetch };
                    lock_ledger().window_accesses.insert(access);
                }
            }
            CompleteAccesses { has_target, is_local } => {
                lock_ledger().window_accesses.retain(|access| {
                    access.window != self.get_handle(self.last)
                        || has_target && access.target != self.arguments[0] as u32
                        || is_local && !access.is_fetch
                });
            }
            _ => {}
        }
        result
    }

    /// A receive whose buffer is too short has still matched its message.
    fn is_message_consumed(&self, error_code: c_int) -> bool {
        error_code == 0 || error_code & ERROR_CLASS_MASK == self.library.abi.truncation_class
    }

    fn read_status_error(&self, index: usize) -> c_int {
        let fields = (self.get_status(index) + self.library.abi.source_offset) as *const c_int;
        // SAFETY: MPI has filled this status. In all ABIs the error follows the source and the tag.
        unsafe { fields.add(2).read() }
    }

    fn is_flag_set(&self, flag: Option<usize>) -> bool {
        flag.is_none_or(|flag| self.read_integer(flag, 0) != 0)
    }

    /// Returns whether this call, which has succeeded, was more than a poll without a result.
    fn has_progressed(&self, operation: Operation) -> bool {
        use Operation::*;
        match operation {
            CompleteAll { flag, .. } | Match { flag } | CloseEpoch { flag, .. } => {
                self.is_flag_set(flag)
            }
            // `MPI_Waitany` lacks the flag of `MPI_Testany`.
            CompleteAny => self.is_flag_set((self.last == 4).then_some(3)),
            CompleteSome => self.read_integer(2, 0) != 0,
            _ => true,
        }
    }

    fn record_completions(&mut self, operation: Operation, is_array: bool) -> Result<(), c_int> {
        let receives: Vec<_> = {
            let ledger = lock_ledger();
            let find_receive = |handle| {
                let request = ledger.requests.get(&handle).filter(|request| request.is_active);
                request.map(|&request| (handle, request))
            };
            self.list_requests(is_array).map(find_receive).collect()
        };
        if receives.iter().all(Option::is_none) {
            return self.forward();
        }
        self.provide_statuses(receives.len());
        let result = match operation {
            Operation::CompleteAll { is_array: true, .. } | Operation::CompleteSome => {
                self.forward_with_statuses(receives.len())
            }
            _ => self.forward(),
        };
        let error_code = result.err().unwrap_or(0);
        let has_status_errors = error_code & ERROR_CLASS_MASK == self.library.abi.in_status_class;
        if !has_status_errors && !self.is_message_consumed(error_code) {
            return result;
        }
        // `MPI_UNDEFINED` is negative. A status has the position of its index in this list.
        let completed_indexes: Vec<c_int> = match operation {
            Operation::CompleteAll { flag, .. } if has_status_errors || self.is_flag_set(flag) => {
                (0..receives.len() as c_int).collect()
            }
            Operation::CompleteAny => vec![self.read_integer(2, 0)],
            Operation::CompleteSome => (0..self.read_integer(2, 0).max(0) as usize)
                .map(|position| self.read_integer(3, position))
                .collect(),
            _ => Vec::new(),
        };
        for (position, index) in completed_indexes.into_iter().enumerate() {
            if let Some(&Some((handle, request))) = receives.get(index as usize)
                && (!has_status_errors
                    || self.is_message_consumed(self.read_status_error(position)))
            {
                lock_ledger().finish_request(handle, request);
                self.count_completion(request.transfer, self.get_status(position));
            }
        }
        result
    }
}
