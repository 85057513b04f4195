//! The settings that make an MPI library safe in the lower half.

/// A stale registration lets a network adapter read or write pages that an address no longer maps.
/// The caches of UCX and of libfabric follow `CACHE_SWITCH`. Every other cache that depends on hooks
/// in libc is off, whatever the environment says. Those of XPMEM and of PSM2's driver are invalidated by the kernel.
/// Turn one on only with a test like those in journal/rdma.md.
const REQUIRED_VARIABLES: &[(&str, &str)] = &[
    // Open MPI: without `leave_pinned`, its registration cache keeps only buffers that are in use.
    // UCX and libfabric then install their own hooks.
    ("OMPI_MCA_memory", "^patcher"),
    ("OMPI_MCA_mpi_leave_pinned", "0"),
    ("OMPI_MCA_mpi_leave_pinned_pipeline", "0"),
    ("OMPI_MCA_opal_common_ucx_opal_mem_hooks", "0"),
    // HCOLL's own cache cannot be turned off.
    ("OMPI_MCA_coll_hcoll_enable", "0"),
    ("MPIR_CVAR_ENABLE_HCOLL", "0"),
    // An older UCX has a further cache for the KNEM driver.
    ("UCX_KNEM_RCACHE", "n"),
    // The lower half does not see the application's calls of a GPU runtime.
    ("UCX_MEMTYPE_CACHE", "n"),
    ("UCX_WARN_UNUSED_ENV_VARS", "n"),
    // These providers of libfabric have their own caches.
    ("FI_EFA_MR_CACHE_ENABLE", "0"),
    ("PSM3_MR_CACHE_MODE", "0"),
    // MVAPICH 2, and later versions.
    ("MV2_USE_LAZY_MEM_UNREGISTER", "0"),
    ("MVP_USE_LAZY_MEM_UNREGISTER", "0"),
    // A hint must not select this component for shared file pointers; see `exclude_individual_pointers`.
    ("OMPI_MCA_sharedfp_individual_priority", "1"),
    // PMIx maps its shared store at an address that its server chooses, outside the lower half.
    ("PMIX_MCA_gds", "hash"),
];

/// With the value `on`, UCX and libfabric keep their caches, which saves a registration for each
/// large message. It is off by default, because the upper half cannot forward an inline system call
/// that unmaps a buffer. Turn it on for programs that unmap only through libc (journal/rdma.md).
const CACHE_SWITCH: &str = "RESPARE_REGISTRATION_CACHE";
const DISABLED_CACHE_VARIABLES: &[(&str, &str)] = &[
    // UCX has one cache from version 1.15 on, and one for each transport before.
    ("UCX_MEM_EVENTS", "n"),
    ("UCX_RCACHE_ENABLE", "n"),
    ("UCX_IB_REG_METHODS", "direct"),
    ("FI_MR_CACHE_MAX_COUNT", "0"),
    (MONITOR_VARIABLE, "disabled"),
];

const MONITOR_VARIABLE: &str = "FI_MR_CACHE_MONITOR";
/// The tested ways in which libfabric notices unmappings. The first replaces any other.
const TESTED_MONITORS: [&str; 3] = ["memhooks", "userfaultfd", "disabled"];

/// Open MPI's component `individual` has no shared file pointer to save, and keeps written data in files of its own.
/// Returns `OMPI_MCA_sharedfp` without it, if that variable requests it.
fn exclude_individual_pointers() -> Option<(String, String)> {
    const VARIABLE: &str = "OMPI_MCA_sharedfp";
    let value = std::env::var(VARIABLE).ok().filter(|value| !value.starts_with('^'))?;
    let (excluded, others): (Vec<_>, Vec<_>) =
        value.split(',').partition(|name| *name == "individual");
    let value = if others.is_empty() { "^individual".into() } else { others.join(",") };
    (!excluded.is_empty()).then(|| (VARIABLE.into(), value))
}

pub(crate) fn list_required_variables() -> Vec<(String, String)> {
    let monitor = std::env::var(MONITOR_VARIABLE).unwrap_or_default();
    let tested_monitor = TESTED_MONITORS.into_iter().find(|name| *name == monitor);
    let monitor_variable = [(MONITOR_VARIABLE, tested_monitor.unwrap_or(TESTED_MONITORS[0]))];
    let cache_variables = if respare_image::is_switch_on(CACHE_SWITCH) {
        &monitor_variable
    } else {
        DISABLED_CACHE_VARIABLES
    };
    let variables = REQUIRED_VARIABLES.iter().chain(cache_variables);
    variables
        .map(|&(name, value)| (name.into(), value.into()))
        .chain(exclude_individual_pointers())
        .collect()
}
