//! Identifies a run outside respare, for ranks that cannot use MPI to agree on it.

use std::os::unix::process::parent_id;
use std::{env, fs};

use respare_coding::compute_checksum;

/// With these, PMIx, Open MPI and Intel MPI give all ranks of a run the same value, and the next run another one.
const RUN_VARIABLES: [&str; 3] =
    ["PMIX_NAMESPACE", "OMPI_MCA_orte_precondition_transports", "I_MPI_HYDRA_UUID"];
/// With any of these, consecutive runs of Hydra use the same port.
const PORT_VARIABLES: [&str; 4] =
    ["MPIEXEC_PORT_RANGE", "MPIEXEC_PORTRANGE", "MPICH_PORT_RANGE", "MPIR_CVAR_CH3_PORT_RANGE"];
/// Among the fields of `/proc/PID/stat` that follow the command name.
const PARENT_INDEX: usize = 1;
const START_TIME_INDEX: usize = 19;

/// MPICH's Hydra sets no such variable. Its proxy is an ancestor of each rank, and has the address of `mpiexec`.
fn describe_hydra_run() -> Option<String> {
    let rank_count = env::var_os("PMI_SIZE")?;
    let mut process_id = parent_id();
    loop {
        let status = fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
        let fields = Vec::from_iter(status.rsplit_once(')')?.1.split_whitespace());
        let command = fs::read(format!("/proc/{process_id}/cmdline")).ok()?;
        let command = String::from_utf8_lossy(&command);
        let mut arguments = command.split('\0');
        if arguments.next()?.ends_with("hydra_pmi_proxy") {
            let address = arguments.skip_while(|&argument| argument != "--control-port").nth(1)?;
            if env::var_os("MPI_LOCALNRANKS") == Some(rank_count) {
                return Some(format!("{address} {process_id} {}", fields.get(START_TIME_INDEX)?));
            }
            let is_port_random = PORT_VARIABLES.iter().all(|name| env::var_os(name).is_none());
            return is_port_random.then(|| address.into());
        }
        process_id = fields.get(PARENT_INDEX)?.parse().ok()?;
    }
}

/// Returns a value that all ranks of this run share, unless its launcher is unknown.
pub(super) fn find_run_id() -> Option<u64> {
    let description = match RUN_VARIABLES.map(env::var_os) {
        // `mpiexec` starts only the ranks of other hosts in a step, so that comes last.
        [None, None, None] => describe_hydra_run().or_else(|| {
            Some(format!("{:?}", (env::var_os("SLURM_JOB_ID"), env::var_os("SLURM_STEP_ID")?)))
        })?,
        values => format!("{values:?}"),
    };
    Some(compute_checksum(description.as_bytes()))
}
