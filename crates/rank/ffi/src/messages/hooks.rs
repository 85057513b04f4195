//! The MPI functions that have hooks.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::calls::{Operation, intercept_call};

/// The replacement of the function `name`.
pub(super) struct Hook {
    name: &'static str,
    pub address: usize,
    /// The address of the function. At first it is 0, unless a weak reference has found it.
    pub entry: usize,
    /// The function that it calls.
    pub target: &'static AtomicUsize,
}

impl Hook {
    pub fn get_target(&self) -> usize {
        self.target.load(Ordering::Acquire)
    }
}

/// Returns the address of a symbol through a weak reference, or 0.
#[cfg(target_arch = "x86_64")]
macro_rules! get_linked_address {
    ($name:expr) => {{
        let address: usize;
        // SAFETY: the instruction reads an entry of the global offset table.
        unsafe {
            std::arch::asm!(
                concat!(".weak ", $name),
                concat!("mov {}, [rip + ", $name, "@GOTPCREL]"),
                out(reg) address,
                options(pure, readonly, nostack, preserves_flags),
            );
        }
        address
    }};
}
#[cfg(target_arch = "x86_64")]
pub(super) use get_linked_address;

/// Every parameter of these functions is an integer or a pointer, so it takes one register or one
/// stack slot. The suffix `_c` marks the variant with large counts.
macro_rules! list_hooks {
    (@ linked $prefix:literal $name:ident $suffix:literal $parameters:tt $operation:expr) => {
        Hook {
            #[cfg(target_arch = "x86_64")]
            entry: get_linked_address!(concat!($prefix, stringify!($name), $suffix)),
            ..list_hooks!(@ $prefix $name $suffix $parameters $operation)
        }
    };
    (@ $prefix:literal $name:ident $suffix:literal ($($parameter:ident)*) $operation:expr) => {{
        static TARGET: AtomicUsize = AtomicUsize::new(0);
        unsafe extern "C" fn call_target($($parameter: usize),*) -> c_int {
            let target = TARGET.load(Ordering::Acquire);
            // SAFETY: the program passes the arguments of the function `target`.
            unsafe { intercept_call($operation, target, &[$($parameter),*]) }
        }
        let name = concat!($prefix, stringify!($name), $suffix);
        Hook { name, address: call_target as *const () as usize, entry: 0, target: &TARGET }
    }};
    ($([$($name:ident)+] $parameters:tt => $operation:expr,)*) => {
        [$($([
            list_hooks!(@ "MPI_" $name "" $parameters $operation),
            list_hooks!(@ "MPI_" $name "_c" $parameters $operation),
            list_hooks!(@ linked "PMPI_" $name "" $parameters $operation),
            list_hooks!(@ linked "PMPI_" $name "_c" $parameters $operation),
        ],)+)*]
    };
}

/// Returns the hooks that record the size of each group. It returns none if the executable cannot query the size of a
/// communicator, or contains another function that creates a group.
#[cfg(target_arch = "x86_64")]
pub(super) fn create_group_size_hooks() -> Vec<Hook> {
    fn find_size_query() -> Option<super::calls::Query> {
        let address = get_linked_address!("PMPI_Comm_size");
        // SAFETY: the address is 0, or that of a function which takes a handle and a pointer to the result.
        unsafe { std::mem::transmute::<usize, Option<super::calls::Query>>(address) }
    }
    macro_rules! list_addresses {
        ($($name:literal)*) => { [$(get_linked_address!($name)),*] };
    }
    let other_constructors = list_addresses!(
        "PMPI_Group_excl" "PMPI_Group_range_incl" "PMPI_Group_range_excl" "PMPI_Group_union"
        "PMPI_Group_intersection" "PMPI_Group_difference" "PMPI_Group_from_session_pset"
        "PMPI_Comm_remote_group" "PMPI_Win_get_group" "PMPI_File_get_group"
    );
    if find_size_query().is_none() || other_constructors.iter().any(|&address| address != 0) {
        return Vec::new();
    }
    vec![
        list_hooks!(@ linked "PMPI_" Group_incl "" (parent size ranks result)
            Operation::CreateGroup { get_communicator_size: None }),
        list_hooks!(@ linked "PMPI_" Comm_group "" (communicator result)
            Operation::CreateGroup { get_communicator_size: find_size_query() }),
    ]
}

/// Returns the hooks by their names.
pub(super) fn create_hooks() -> BTreeMap<&'static str, Hook> {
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
        [Ibarrier] (communicator request) => CreateUncountedRequest { is_persistent: false },
        [Barrier_init] (communicator info request)
            => CreateUncountedRequest { is_persistent: true },
        [Ibcast] (buffer count datatype root communicator request)
            => CreateUncountedRequest { is_persistent: false },
        [Bcast_init] (buffer count datatype root communicator info request)
            => CreateUncountedRequest { is_persistent: true },
        [Iallreduce Iscan Iexscan Ireduce_scatter Ireduce_scatter_block]
            (output input count datatype operation communicator request)
            => CreateUncountedRequest { is_persistent: false },
        [Allreduce_init Scan_init Exscan_init Reduce_scatter_init Reduce_scatter_block_init]
            (output input count datatype operation communicator info request)
            => CreateUncountedRequest { is_persistent: true },
        [Ireduce] (output input count datatype operation root communicator request)
            => CreateUncountedRequest { is_persistent: false },
        [Reduce_init] (output input count datatype operation root communicator info request)
            => CreateUncountedRequest { is_persistent: true },
        [Iallgather Ialltoall Ineighbor_allgather Ineighbor_alltoall]
            (output count datatype input input_count input_type communicator request)
            => CreateUncountedRequest { is_persistent: false },
        [Allgather_init Alltoall_init Neighbor_allgather_init Neighbor_alltoall_init]
            (output count datatype input input_count input_type communicator info request)
            => CreateUncountedRequest { is_persistent: true },
        [Igather Iscatter]
            (output count datatype input input_count input_type root communicator request)
            => CreateUncountedRequest { is_persistent: false },
        [Gather_init Scatter_init]
            (output count datatype input input_count input_type root communicator info request)
            => CreateUncountedRequest { is_persistent: true },
        [Iallgatherv Ineighbor_allgatherv]
            (output count datatype input counts offsets input_type communicator request)
            => CreateUncountedRequest { is_persistent: false },
        [Allgatherv_init Neighbor_allgatherv_init]
            (output count datatype input counts offsets input_type communicator info request)
            => CreateUncountedRequest { is_persistent: true },
        [Igatherv] (output count datatype input counts offsets input_type root communicator request)
            => CreateUncountedRequest { is_persistent: false },
        [Gatherv_init]
            (output count datatype input counts offsets input_type root communicator info request)
            => CreateUncountedRequest { is_persistent: true },
        [Iscatterv]
            (output counts offsets datatype input count input_type root communicator request)
            => CreateUncountedRequest { is_persistent: false },
        [Scatterv_init]
            (output counts offsets datatype input count input_type root communicator info request)
            => CreateUncountedRequest { is_persistent: true },
        [Ialltoallv Ialltoallw Ineighbor_alltoallv Ineighbor_alltoallw] (
            output counts offsets types input input_counts input_offsets input_types
            communicator request
        ) => CreateUncountedRequest { is_persistent: false },
        [Alltoallv_init Alltoallw_init Neighbor_alltoallv_init Neighbor_alltoallw_init] (
            output counts offsets types input input_counts input_offsets input_types
            communicator info request
        ) => CreateUncountedRequest { is_persistent: true },
        [Psend_init Precv_init]
            (buffer partitions count datatype peer tag communicator info request)
            => CreateUncountedRequest { is_persistent: true },
        [Put] (buffer count datatype peer offset peer_count peer_type window)
            => AccessWindow { target: 3, window: 7, is_fetch: false },
        [Rput] (buffer count datatype peer offset peer_count peer_type window request)
            => AccessWindow { target: 3, window: 7, is_fetch: false },
        [Get] (buffer count datatype peer offset peer_count peer_type window)
            => AccessWindow { target: 3, window: 7, is_fetch: true },
        [Rget] (buffer count datatype peer offset peer_count peer_type window request)
            => CreateUncountedRequest { is_persistent: false },
        [Accumulate] (buffer count datatype peer offset peer_count peer_type operation window)
            => AccessWindow { target: 3, window: 8, is_fetch: false },
        [Raccumulate]
            (buffer count datatype peer offset peer_count peer_type operation window request)
            => AccessWindow { target: 3, window: 8, is_fetch: false },
        [Get_accumulate] (
            buffer count datatype input input_count input_type peer offset peer_count
            peer_type operation window
        ) => AccessWindow { target: 6, window: 11, is_fetch: true },
        [Rget_accumulate] (
            buffer count datatype input input_count input_type peer offset peer_count
            peer_type operation window request
        ) => CreateUncountedRequest { is_persistent: false },
        [Fetch_and_op] (buffer input datatype peer offset operation window)
            => AccessWindow { target: 3, window: 6, is_fetch: true },
        [Compare_and_swap] (buffer expected input datatype peer offset window)
            => AccessWindow { target: 4, window: 6, is_fetch: true },
        [Win_fence] (assertion window) => CompleteAccesses { has_target: false, is_local: false },
        [Win_start] (group assertion window) => OpenEpoch { is_exposure: false },
        [Win_post] (group assertion window) => OpenEpoch { is_exposure: true },
        [Win_complete] (window) => CloseEpoch { is_exposure: false, flag: None },
        [Win_wait] (window) => CloseEpoch { is_exposure: true, flag: None },
        [Win_test] (window flag) => CloseEpoch { is_exposure: true, flag: Some(1) },
        [Win_unlock_all Win_flush_all] (window)
            => CompleteAccesses { has_target: false, is_local: false },
        [Win_unlock Win_flush] (peer window)
            => CompleteAccesses { has_target: true, is_local: false },
        [Win_flush_local] (peer window) => CompleteAccesses { has_target: true, is_local: true },
        [Win_flush_local_all] (window) => CompleteAccesses { has_target: false, is_local: true },
        [Comm_dup] (parent result) => CreateCommunicator,
        [Comm_dup_with_info Comm_create Cart_sub Intercomm_merge] (parent option result)
            => CreateCommunicator,
        [Comm_split] (parent color key result) => CreateCommunicator,
        [Comm_split_type] (parent kind key info result) => CreateCommunicator,
        [Cart_create Graph_create] (parent count sizes layout reorder result) => CreateCommunicator,
        [Dist_graph_create] (parent count sources degrees destinations weights info reorder result)
            => CreateCommunicator,
        [Dist_graph_create_adjacent]
            (parent source_count sources source_weights count peers weights info reorder result)
            => CreateCommunicator,
        [Comm_idup] (parent result request) => StartDuplication,
        [Comm_idup_with_info] (parent info result request) => StartDuplication,
        [Comm_create_group] (parent group tag result) => CreateFromMembers { is_inter: false },
        [Intercomm_create] (local leader bridge remote_leader tag result)
            => CreateFromMembers { is_inter: true },
        [Comm_free Comm_disconnect] (communicator) => FreeCommunicator,
        [Comm_get_attr Attr_get] (communicator keyval result flag) => GetAttribute,
        [Abort] (communicator error_code) => Abort,
        [Finalize] (unused) => Finalize,
    };
    // Open MPI's Fortran bindings call these instead of `PMPI_Comm_get_attr` and `PMPI_Attr_get`.
    let fortran_hooks = [
        list_hooks!(@ linked "ompi_" attr_get_aint "" (table keyval result flag)
            GetFortranAttribute { is_address_sized: true }),
        list_hooks!(@ linked "ompi_" attr_get_fint "" (table keyval result flag)
            GetFortranAttribute { is_address_sized: false }),
    ];
    hooks.into_iter().flatten().chain(fortran_hooks).map(|hook| (hook.name, hook)).collect()
}
