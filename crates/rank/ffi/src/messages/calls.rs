//! Forwards an MPI call, and records its messages in the ledger.

use std::cell::Cell;
use std::ffi::c_int;
use std::mem::transmute;
use std::sync::OnceLock;

use super::imports::Import;
use super::ledger::{Transfer, WindowAccess, lock_ledger};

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
    FreeCommunicator,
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

/// The constants in which the ABIs of Open MPI and of the MPICH family differ.
struct Abi {
    has_pointer_handles: bool,
    any_source: c_int,
    status_ignore: usize,
    status_bytes: usize,
    source_offset: usize,
}

const OPEN_MPI_ABI: Abi = Abi {
    has_pointer_handles: true,
    any_source: -1,
    status_ignore: 0,
    status_bytes: 24,
    source_offset: 0,
};
const MPICH_ABI: Abi = Abi {
    has_pointer_handles: false,
    any_source: -2,
    status_ignore: 1,
    status_bytes: 20,
    source_offset: 8,
};

type Query = unsafe extern "C" fn(usize, &mut c_int) -> c_int;
type StatusQuery = unsafe extern "C" fn(usize, &mut c_int, usize) -> c_int;

pub(super) struct Library {
    abi: Abi,
    get_rank: Query,
    test_cancelled: Query,
    get_request_status: StatusQuery,
}

static LIBRARY: OnceLock<Library> = OnceLock::new();

impl Library {
    /// Returns whether the object of `import` uses an MPI of a known ABI, and not a serial stub.
    pub fn identify(import: &Import) -> bool {
        let find_query = |name| {
            // SAFETY: both functions take a handle or a pointer, and a pointer to the result.
            import.find_symbol(name).map(|address| unsafe { transmute::<usize, Query>(address) })
        };
        let find_library = || {
            let abi = match import.find_symbol("ompi_mpi_comm_world") {
                Some(_) => OPEN_MPI_ABI,
                None => import.find_symbol("MPIR_Dup_fn").map(|_| MPICH_ABI)?,
            };
            let get_rank = find_query("PMPI_Comm_rank")?;
            let address = import.find_symbol("PMPI_Request_get_status")?;
            // SAFETY: the function takes a handle, and pointers to a flag and a status.
            let get_request_status = unsafe { transmute::<usize, StatusQuery>(address) };
            Some(Self {
                abi,
                get_rank,
                get_request_status,
                test_cancelled: find_query("PMPI_Test_cancelled")?,
            })
        };
        find_library().map(|library| LIBRARY.get_or_init(|| library)).is_some()
    }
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
    statuses: Vec<[u64; 3]>,
}

/// # Safety
/// `target` is an MPI function that performs `operation`, and `arguments` are valid for it.
pub(super) unsafe fn intercept_call(
    operation: Operation,
    target: usize,
    arguments: &[usize],
) -> c_int {
    thread_local! {
        /// A profiling library passes a call on to `PMPI_`, which must not count it again.
        static IS_IN_CALL: Cell<bool> = const { Cell::new(false) };
    }
    let library = LIBRARY.get().expect("hooks are installed after `identify`");
    let (last, statuses) = (arguments.len() - 1, Vec::new());
    let mut call = Call { library, target, arguments: [0; MAX_ARGUMENT_COUNT], last, statuses };
    call.arguments[..=last].copy_from_slice(arguments);
    let result = match IS_IN_CALL.replace(true) {
        // An attribute's callback can free a communicator, and recording that twice is harmless.
        true if matches!(operation, Operation::FreeCommunicator) => {
            return call.record(operation).err().unwrap_or(0);
        }
        true => return call.forward().err().unwrap_or(0),
        false => rank_library::raw::report_mpi_call(|| call.record(operation)),
    };
    IS_IN_CALL.set(false);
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
            self.statuses = vec![[0; 3]; count];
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
            // SAFETY: MPI has filled this status. In both ABIs the tag follows the source.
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
        let (mut is_complete, mut status) = (0, [0_u64; 3]);
        let status = status.as_mut_ptr() as usize;
        // SAFETY: the request is not freed yet, and `status` is large enough for both ABIs.
        let result = unsafe { (self.library.get_request_status)(handle, &mut is_complete, status) };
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
            FreeRequest => self.release_request(self.read_handle(0, 0)),
            FreeCommunicator => drop(lock_ledger().communicators.remove(&self.read_handle(0, 0))),
            _ => {}
        }
        self.forward()?;
        match operation {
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
        Ok(())
    }

    fn is_flag_set(&self, flag: Option<usize>) -> bool {
        flag.is_none_or(|flag| self.read_integer(flag, 0) != 0)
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
        self.forward()?;
        // `MPI_UNDEFINED` is negative. A status has the position of its index in this list.
        let completed_indexes: Vec<c_int> = match operation {
            Operation::CompleteAll { flag, .. } if self.is_flag_set(flag) => {
                (0..receives.len() as c_int).collect()
            }
            Operation::CompleteAny => vec![self.read_integer(2, 0)],
            Operation::CompleteSome => (0..self.read_integer(2, 0).max(0) as usize)
                .map(|position| self.read_integer(3, position))
                .collect(),
            _ => Vec::new(),
        };
        for (position, index) in completed_indexes.into_iter().enumerate() {
            if let Some(&Some((handle, request))) = receives.get(index as usize) {
                lock_ledger().finish_request(handle, request);
                self.count_completion(request.transfer, self.get_status(position));
            }
        }
        Ok(())
    }
}
