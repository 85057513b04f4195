//! The settings that make an MPI library safe in the lower half.

/// The lower half does not see the application's `munmap`, `mremap`, `madvise` and `brk`. A cached
/// registration would then let a network card read or write pages that the address no longer maps.
/// So every cache that depends on such hooks is off, whatever the user's environment says. The
/// caches of XPMEM and of PSM2's driver are invalidated by the kernel, and need no setting.
pub const REQUIRED_VARIABLES: &[(&str, &str)] = &[
    // Open MPI: without `leave_pinned`, its registration cache keeps only buffers that are in use.
    ("OMPI_MCA_memory", "^patcher"),
    ("OMPI_MCA_mpi_leave_pinned", "0"),
    ("OMPI_MCA_mpi_leave_pinned_pipeline", "0"),
    ("OMPI_MCA_opal_common_ucx_opal_mem_hooks", "0"),
    // HCOLL's own cache cannot be turned off.
    ("OMPI_MCA_coll_hcoll_enable", "0"),
    ("MPIR_CVAR_ENABLE_HCOLL", "0"),
    // UCX has one cache from version 1.15 on, and one for each transport before.
    ("UCX_MEM_EVENTS", "n"),
    ("UCX_RCACHE_ENABLE", "n"),
    ("UCX_IB_REG_METHODS", "direct"),
    ("UCX_KNEM_RCACHE", "n"),
    ("UCX_MEMTYPE_CACHE", "n"),
    ("UCX_WARN_UNUSED_ENV_VARS", "n"),
    // libfabric, under MPICH, Open MPI, Intel MPI and Cray MPICH.
    ("FI_MR_CACHE_MAX_COUNT", "0"),
    ("FI_MR_CACHE_MONITOR", "disabled"),
    ("FI_EFA_MR_CACHE_ENABLE", "0"),
    ("PSM3_MR_CACHE_MODE", "0"),
    // MVAPICH 2, and later versions.
    ("MV2_USE_LAZY_MEM_UNREGISTER", "0"),
    ("MVP_USE_LAZY_MEM_UNREGISTER", "0"),
    // PMIx maps its shared store at an address that its server chooses, outside the lower half.
    ("PMIX_MCA_gds", "hash"),
];
