//! The environment variables that an agent sets for its ranks.

/// The name of the supervisor's socket in the abstract namespace.
pub const SOCKET: &str = "RESPARE_SOCKET";
pub const RANK: &str = "RESPARE_RANK";
pub const RANK_COUNT: &str = "RESPARE_RANK_COUNT";
/// The generation in which the process was launched.
pub const GENERATION: &str = "RESPARE_GENERATION";
/// Set if the preloaded image runtime may take the rank's snapshots: `image` if it must, or `auto`.
pub const SNAPSHOT: &str = "RESPARE_SNAPSHOT";
/// The path of the lower half's program.
pub const LOWER_HALF: &str = "RESPARE_LOWER_HALF";
/// In a generation that resumes from images, the encoded `RestoreRole` of a new process.
pub const RESTORE_ROLE: &str = "RESPARE_RESTORE_ROLE";
/// Set beside [`RESTORE_ROLE`] if the image can have the vDSO of another kernel.
pub const MOVES_VDSO: &str = "RESPARE_MOVES_VDSO";
/// A restored process passes the old and new ids of its tree to the programs that it executes.
pub const PROCESS_IDS: &str = "RESPARE_PROCESS_IDS";
/// Those of [`PMI_RANK`] and [`PMIX_RANK`] that the rank's command has got, separated by spaces.
pub const LAUNCHER_RANK_VARIABLES: &str = "RESPARE_LAUNCHER_RANK_VARIABLES";
pub const PMI_RANK: &str = "PMI_RANK";
pub const PMIX_RANK: &str = "PMIX_RANK";
/// Set if `PMI_FD` leads to the agent, which serves version 1 of the protocol.
pub const PMI_SERVER: &str = "RESPARE_PMI_SERVER";
/// Set if `PMI_FD` leads to the agent, which relays it to the site's launcher.
pub const PMI_RELAY: &str = "RESPARE_PMI_RELAY";
/// The agent answers this request on `PMI_FD` with one line once all ranks have sent it, both as a
/// server and as a relay.
pub const AGENT_BARRIER_REQUEST: &str = "cmd=respare_barrier\n";
/// The rank's `MPI_APPNUM`, if the site's launcher reports another.
pub const APPLICATION_INDEX: &str = "RESPARE_APPLICATION_INDEX";
/// They make Intel MPI use Slurm's client library, which cannot talk to the agent.
pub const FOREIGN_PMI_VARIABLES: [&str; 2] = ["I_MPI_PMI_LIBRARY", "I_MPI_PMI"];
/// With this prefix, a variable is a default that only the MPI library of an image sees.
pub const MPI_DEFAULT_PREFIX: &str = "RESPARE_MPI_DEFAULT_";
/// Selects the components that implement Open MPI's windows.
pub const WINDOW_COMPONENTS: &str = "OMPI_MCA_osc";
/// The agent's own value of [`WINDOW_COMPONENTS`], if all workers are on one host.
pub const LOCAL_WINDOW_COMPONENTS: &str = "RESPARE_LOCAL_WINDOW_COMPONENTS";
/// The inodes of the pipes from which the agent reads the rank's stdout and stderr.
pub const STDOUT_INODE: &str = "RESPARE_STDOUT_INODE";
pub const STDERR_INODE: &str = "RESPARE_STDERR_INODE";
/// The number of the first collective of a communicator for which MPICH uses shared memory.
pub const MPICH_THRESHOLD: &str = "MPIR_CVAR_POSIX_NUM_COLLS_THRESHOLD";
/// The user's value of [`MPICH_THRESHOLD`], which the MPI wrappers of an image reproduce.
pub const USER_MPICH_THRESHOLD: &str = "RESPARE_USER_MPICH_THRESHOLD";

/// A restore starts a new MPI library, so the order of a reduction must not depend on earlier calls,
/// on timing or on the host. The user cannot change these values. See journal/reduction-order.md.
pub const REDUCTION_ORDER_VARIABLES: &[(&str, &str)] = &[
    // The MPICH family switches to shared memory at a communicator's fifth collective. It compares
    // this value with an `int` counter, which can wrap. Under images, the MPI wrappers raise it for
    // the first calls.
    (MPICH_THRESHOLD, "-2147483648"),
    // Beyond this many KiB, the algorithm depends on which communicators were used first.
    ("MPIR_CVAR_COLL_SHM_LIMIT_PER_NODE", "2097151"),
    ("MPIR_CVAR_ENABLE_INTRANODE_TOPOLOGY_AWARE_TREES", "0"),
    // MVAPICH 2 and 3 switch to shared memory at the 16th collective, and no variable moves that.
    ("MV2_USE_SHMEM_COLL", "0"),
    ("MVP_USE_SHMEM_COLL", "0"),
    // Cray MPICH gives its 8 shared-memory cells per node to the first communicators that use them.
    ("MPICH_SHARED_MEM_COLL_OPT", "0"),
    // These libraries reduce in switches while resources last, or in order of arrival.
    ("MPIR_CVAR_ENABLE_HCOLL", "0"),
    ("I_MPI_COLL_EXTERNAL", "0"),
    ("OMPI_MCA_coll_hcoll_enable", "0"),
    ("OMPI_MCA_coll_ucc_enable", "0"),
    ("OMPI_MCA_coll_adapt_priority", "0"),
];

/// Returns the value of [`APPLICATION_INDEX`].
pub fn find_application_index() -> Option<&'static i32> {
    static VALUE: std::sync::LazyLock<Option<i32>> =
        std::sync::LazyLock::new(|| std::env::var(APPLICATION_INDEX).ok()?.parse().ok());
    VALUE.as_ref()
}

/// Returns the value that replaces the library's for the communicator attribute `keyval`.
pub fn find_attribute_override(keyval: i32, is_open_mpi: bool) -> Option<&'static i32> {
    let appnum_keyval = if is_open_mpi { 4 } else { 0x6440_000d };
    if keyval == appnum_keyval { find_application_index() } else { None }
}
