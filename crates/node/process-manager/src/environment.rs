//! The environment variables that configure the MPI libraries.

use std::collections::HashSet;
use std::env;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::process::Command;

use respare_preload::get_variable;
use respare_rank_ipc::environment::{
    LOCAL_WINDOW_COMPONENTS, MPI_DEFAULT_PREFIX, MPICH_THRESHOLD, REDUCTION_ORDER_VARIABLES,
    USER_MPICH_THRESHOLD, WINDOW_COMPONENTS,
};
use respare_rank_ipc::tcp_interface::{
    DEFAULT_INCLUSION_VARIABLE, INCLUSION_VARIABLE, has_exclusion,
};
use respare_types::Rank;

use crate::context::GenerationContext;

pub(crate) const YIELD_LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/yield.so"));

/// No rank gets it, because Intel's tuner times the algorithms of a reduction in turn.
const INTEL_TUNING_VARIABLE: &str = "I_MPI_TUNING_MODE";

/// The variables of the launcher that started the agent, such as `srun --mpi=pmix`. They describe
/// the agent's own job step, which a rank must not join.
pub(crate) fn remove_launcher_variables(command: &mut Command) {
    for (name, _) in env::vars_os().filter(|(name, _)| is_launcher_variable(name)) {
        command.env_remove(name);
    }
}

fn is_launcher_variable(name: &OsStr) -> bool {
    let has_prefix = |prefix: &str| name.as_bytes().starts_with(prefix.as_bytes());
    ["PMI_", "PMIX_", "OMPI_COMM_WORLD_"].into_iter().any(has_prefix)
        && !["PMIX_MCA_", "PMIX_INSTALL_PREFIX"].into_iter().any(has_prefix)
}

/// Sets a variable unless the user or the caller has set it.
pub(crate) fn set_default(command: &mut Command, name: &str, value: impl AsRef<OsStr>) {
    if get_variable(command, name).is_none() {
        command.env(name, value);
    }
}

/// Returns whether this host has an InfiniBand, Omni-Path, EFA or Slingshot device.
fn has_fabric_device() -> bool {
    ["/sys/class/infiniband", "/sys/class/cxi"]
        .iter()
        .any(|class| fs::read_dir(class).is_ok_and(|mut devices| devices.next().is_some()))
}

/// Returns the directory of the files that back the windows of which `rank` is the first on its
/// node. Open MPI 4 names them by a context identifier, which disjoint communicators share.
pub(crate) fn get_window_directory(context: &GenerationContext, rank: Rank) -> PathBuf {
    context.directory.join(format!("windows-{}", rank.0))
}

/// Sets the variables that do not depend on the process management interface.
pub(crate) fn configure_libraries(context: &GenerationContext, rank: Rank, command: &mut Command) {
    command.env("OMPI_MCA_osc_rdma_backing_directory", get_window_directory(context, rank));
    // Segment names contain the host name and the local rank, so nodes on one host would collide.
    for name in [
        "OMPI_MCA_btl_vader_backing_directory",
        "OMPI_MCA_btl_sm_backing_directory",
        "OMPI_MCA_osc_sm_backing_directory",
        "OMPI_MCA_orte_tmpdir_base",
    ] {
        command.env(name, &context.directory);
    }
    command.envs(get_variable(command, MPICH_THRESHOLD).map(|value| (USER_MPICH_THRESHOLD, value)));
    command.envs(REDUCTION_ORDER_VARIABLES.iter().copied());
    command.env_remove(INTEL_TUNING_VARIABLE);
    if context.is_oversubscribed {
        // The value is a lower bound of the ranks per CPU, since other nodes can share the host.
        let cpu_count = std::thread::available_parallelism().map_or(1, usize::from);
        let ranks_per_cpu = context.get_local_ranks().len().div_ceil(cpu_count);
        command.env("RESPARE_OVERSUBSCRIBED", ranks_per_cpu.to_string());
        set_default(command, "OMPI_MCA_mpi_yield_when_idle", "1");
        set_default(command, "MPIR_CVAR_ENABLE_HEAVY_YIELD", "1");
    }
    let hosts = context.exchange.get_workers().iter().map(|peer| peer.address.ip());
    let is_one_host = hosts.filter(|host| !host.is_loopback()).collect::<HashSet<_>>().len() <= 1;
    // Fabric providers choose a device by its PCI locality. Without a device they only add delay.
    if !has_fabric_device() {
        // The program's own hwloc must see the devices.
        command.env(format!("{MPI_DEFAULT_PREFIX}HWLOC_COMPONENTS"), "-pci,-linuxio,-opencl,-gl");
        set_default(command, "OMPI_MCA_pml", "ob1");
        set_default(command, "OMPI_MCA_btl", "^ofi,openib,uct,usnic");
        // Debian disables pt2pt, without which Open MPI 4 has no window that spans workers.
        if get_variable(command, WINDOW_COMPONENTS).is_none() {
            let components = "^ucx";
            command.env(WINDOW_COMPONENTS, components);
            command.envs(is_one_host.then_some((LOCAL_WINDOW_COMPONENTS, components)));
        }
    }
    // Open MPI 5 finds no route between two nodes on one host through any other interface.
    let interface = if is_one_host { Some("lo") } else { context.interface.as_deref() };
    // Open MPI would connect to its own host through an address that several have, such as that of `docker0`.
    let interface = interface.or(context.fence.get_unambiguous_interface());
    if let Some(interface) =
        interface.filter(|_| get_variable(command, INCLUSION_VARIABLE).is_none())
        && !has_exclusion(|name| get_variable(command, name), None)
    {
        command.env(INCLUSION_VARIABLE, interface).env(DEFAULT_INCLUSION_VARIABLE, interface);
    }
    if let Some(interface) = &context.interface {
        for name in ["FI_TCP_IFACE", "FI_SOCKETS_IFACE", "MPIR_CVAR_NEMESIS_TCP_NETWORK_IFACE"] {
            set_default(command, name, interface);
        }
        // UCX would take the name of an IP interface as a ban on RDMA.
        if !has_fabric_device() {
            set_default(command, "UCX_NET_DEVICES", interface);
        }
    }
}
