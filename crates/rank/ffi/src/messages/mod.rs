//! Counts the point-to-point messages of a program whose snapshot is its regions, so that the
//! coordinator refuses a cut that a message crosses. See journal/messages-under-regions.md.

mod calls;
mod imports;
mod ledger;

use std::ffi::c_int;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use self::calls::{Library, Operation, intercept_call};
pub(crate) use self::ledger::list_message_counts;

/// The replacement of the function `name`.
struct Hook {
    name: &'static str,
    address: usize,
    /// The function that it calls.
    target: &'static AtomicUsize,
}

/// Every parameter of these functions is an integer or a pointer, so it takes one register or one
/// stack slot. The suffix `_c` marks the variant with large counts.
macro_rules! list_hooks {
    (@ $prefix:literal $name:ident $suffix:literal ($($parameter:ident)*) $operation:expr) => {{
        static TARGET: AtomicUsize = AtomicUsize::new(0);
        unsafe extern "C" fn call_target($($parameter: usize),*) -> c_int {
            let target = TARGET.load(Ordering::Acquire);
            // SAFETY: the program passes the arguments of the function `target`.
            unsafe { intercept_call($operation, target, &[$($parameter),*]) }
        }
        let name = concat!($prefix, stringify!($name), $suffix);
        Hook { name, address: call_target as *const () as usize, target: &TARGET }
    }};
    ($([$($name:ident)+] $parameters:tt => $operation:expr,)*) => {
        [$($([
            list_hooks!(@ "MPI_" $name "" $parameters $operation),
            list_hooks!(@ "MPI_" $name "_c" $parameters $operation),
            list_hooks!(@ "PMPI_" $name "" $parameters $operation),
            list_hooks!(@ "PMPI_" $name "_c" $parameters $operation),
        ],)+)*]
    };
}

/// Redirects the calls of all loaded objects to a shared MPI library. It can be called again.
pub(crate) fn install_hooks() -> io::Result<()> {
    use Operation::*;
    let hooks = list_hooks! {
        [Send Bsend Rsend Ssend] (buffer count datatype peer tag communicator) => Send,
        [Isend Ibsend Irsend Issend] (buffer count datatype peer tag communicator request) => Send,
        [Send_init Bsend_init Rsend_init Ssend_init]
            (buffer count datatype peer tag communicator request) => CreateSend,
        [Recv] (buffer count datatype peer tag communicator status) => Receive,
        [Irecv] (buffer count datatype peer tag communicator request) => PostReceive,
        [Recv_init] (buffer count datatype peer tag communicator request) => CreateReceive,
        [Sendrecv] (
            buffer count datatype peer tag input input_count input_type source input_tag
            communicator status
        ) => Exchange { is_blocking: true },
        [Isendrecv] (
            buffer count datatype peer tag input input_count input_type source input_tag
            communicator request
        ) => Exchange { is_blocking: false },
        [Sendrecv_replace] (buffer count datatype peer tag source input_tag communicator status)
            => Exchange { is_blocking: true },
        [Isendrecv_replace] (buffer count datatype peer tag source input_tag communicator request)
            => Exchange { is_blocking: false },
        [Mprobe] (source tag communicator message status) => Match { flag: None },
        [Improbe] (source tag communicator flag message status) => Match { flag: Some(3) },
        [Mrecv] (buffer count datatype message status) => ReceiveMatched { is_blocking: true },
        [Imrecv] (buffer count datatype message request) => ReceiveMatched { is_blocking: false },
        [Start] (request) => Start { is_array: false },
        [Startall] (count requests) => Start { is_array: true },
        [Request_free] (request) => FreeRequest,
        [Wait] (request status) => CompleteAll { is_array: false, flag: None },
        [Test] (request flag status) => CompleteAll { is_array: false, flag: Some(1) },
        [Waitall] (count requests statuses) => CompleteAll { is_array: true, flag: None },
        [Testall] (count requests flag statuses) => CompleteAll { is_array: true, flag: Some(2) },
        [Waitany] (count requests index status) => CompleteAny,
        [Testany] (count requests index flag status) => CompleteAny,
        [Waitsome Testsome] (count requests completed_count indexes statuses) => CompleteSome,
        [Probe] (source tag communicator status) => Synchronize,
        [Barrier] (communicator) => Synchronize,
        [Bcast] (buffer count datatype root communicator) => Synchronize,
        [Allreduce Scan Exscan Reduce_scatter Reduce_scatter_block]
            (buffer result count datatype operation communicator) => Synchronize,
        [Reduce] (buffer result count datatype operation root communicator) => Synchronize,
        [Allgather Alltoall Neighbor_allgather Neighbor_alltoall]
            (buffer count datatype result result_count result_type communicator) => Synchronize,
        [Gather Scatter] (buffer count datatype result result_count result_type root communicator)
            => Synchronize,
        [Allgatherv Neighbor_allgatherv]
            (buffer count datatype result counts offsets result_type communicator) => Synchronize,
        [Gatherv] (buffer count datatype result counts offsets result_type root communicator)
            => Synchronize,
        [Scatterv] (buffer counts offsets datatype result count result_type root communicator)
            => Synchronize,
        [Alltoallv Alltoallw Neighbor_alltoallv Neighbor_alltoallw] (
            buffer counts offsets datatype result result_counts result_offsets result_type
            communicator
        ) => Synchronize,
        [Win_fence] (assertion window) => Synchronize,
    };
    for import in imports::list_mpi_imports() {
        // Open MPI's components complete their requests by internal calls.
        let path = import.object_path.to_string_lossy();
        let file_name = path.rsplit('/').next().unwrap_or_default();
        let is_component = file_name.trim_start_matches("lib").starts_with("mca_");
        let prefix = if import.has_public_stub { "P" } else { "" };
        if let Some(hook) = hooks.as_flattened().iter().find(|hook| hook.name == import.name)
            && !is_component
            && Library::identify(&import)
            && let Some(target) = import.find_symbol(&format!("{prefix}{}", hook.name))
        {
            // Another object's lookup can give the executable's stub, which leads to this hook.
            let _ = hook.target.compare_exchange(0, target, Ordering::Release, Ordering::Relaxed);
            // SAFETY: `Library::identify` has found the MPI that the object is linked to, and the
            // hook takes the parameters of its function.
            unsafe { import.redirect(hook.address) }?;
        }
    }
    Ok(())
}
