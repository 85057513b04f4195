//! Process images of an MPI program whose messages travel over verbs, on soft-RoCE.
//!
//! Linux 6.1 runs soft-RoCE only in the initial network namespace, so all nodes share one device.

use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use respare_driver::{Event, Job, JobCommand, JobResult, Mpi, Rank, Signal};
use respare_site::{VirtualMachine, get_guest_binary, run_script};

const PROGRAM: &str = "remapped_buffers";
const THROTTLE_FILE: &str = "/tmp/throttled";
const CACHE_SWITCH: &str = "RESPARE_REGISTRATION_CACHE";
const TIMEOUT: Duration = Duration::from_secs(400);
const RANK_COUNT: u32 = 2;
/// A message has 512 KiB, and a packet at most 4 KiB.
const PACKETS_PER_MESSAGE: u64 = 128;

/// Selects reliable connections.
const UCX_VARIABLES: &[(&str, &str)] = &[
    ("OMPI_MCA_pml", "ucx"),
    ("OMPI_MCA_pml_ucx_tls", "any"),
    ("OMPI_MCA_pml_ucx_devices", "any"),
    ("OMPI_MCA_btl", "self"),
    ("UCX_TLS", "rc_verbs,ud_verbs,self"),
    ("UCX_NET_DEVICES", "rxe0:1"),
    ("UCX_IB_GID_INDEX", "1"),
    // UCX 1.13 misreads the headers of soft-RoCE, and would drop every datagram.
    ("UCX_UD_VERBS_ETH_DGID_CHECK", "n"),
];

/// Selects the verbs provider.
const LIBFABRIC_VARIABLES: &[(&str, &str)] = &[
    ("MPIR_CVAR_CH4_NETMOD", "ofi"),
    ("MPIR_CVAR_NOLOCAL", "1"),
    ("FI_PROVIDER", "verbs;ofi_rxm"),
    ("FI_VERBS_IFACE", "roce0"),
    // The default sizes exceed the limits of soft-RoCE.
    ("FI_UNIVERSE_SIZE", "4"),
    ("FI_VERBS_INLINE_SIZE", "64"),
    ("FI_OFI_RXM_USE_SRX", "0"),
];

fn run_with_device(mpi: Mpi, test: impl FnOnce() -> Result<()>) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let program = directory.path().join(PROGRAM);
    if !VirtualMachine::is_guest() {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("programs/remapped_buffers.c");
        let status = mpi
            .create_c_compiler()
            .args(["-O2", "-pthread", "-o"])
            .arg(&program)
            .arg(source)
            .status()?;
        ensure!(status.success(), "{PROGRAM} does not compile");
    }
    VirtualMachine { files: vec![program], ..VirtualMachine::default() }.run_test(|| {
        run_script(
            "hostname localhost
             modprobe --all dummy rdma_rxe ib_uverbs rdma_ucm
             ip link add roce0 mtu 9000 up type dummy
             ip address add 10.1.0.1/24 dev roce0
             rdma link add rxe0 type rxe netdev roce0",
        )?;
        test()
    })
}

fn read_packet_count() -> Result<u64> {
    let path = "/sys/class/infiniband/rxe0/ports/1/hw_counters/rcvd_pkts";
    // The kernel refreshes the counters at most every 10 ms.
    thread::sleep(Duration::from_millis(20));
    Ok(fs::read_to_string(path)?.trim().parse()?)
}

fn create_job(variables: &[(&str, &str)]) -> JobCommand {
    let command = JobCommand::new(get_guest_binary("respare"), get_guest_binary(PROGRAM));
    let command = JobCommand { working_directory: Some("/mnt".into()), ..command }
        .with_variable("HOME", "/tmp")
        .with_variable(CACHE_SWITCH, "on")
        // MPI's own large buffers then come from its heap, which shrinks when they are freed.
        .with_variable("MALLOC_MMAP_THRESHOLD_", "16000000")
        .with_variable("THROTTLE_FILE", THROTTLE_FILE)
        .with_option("--ranks", RANK_COUNT)
        .with_option("--parity", 1)
        .with_option("--spares", 2)
        .with_option("--failure-timeout", "20s")
        .with_option("--checkpoint-interval", "1s");
    variables.iter().fold(command, |command, (name, value)| command.with_variable(name, value))
}

/// Fails unless the job has succeeded, and the device has received all of its messages.
fn check_messages(result: &JobResult, initial_packet_count: u64) -> Result<()> {
    println!("{}", result.stderr);
    result.check_success()?;
    ensure!(!result.stderr.contains("corrupt message"), "a message is corrupt");
    let stdout = str::from_utf8(&result.stdout)?;
    let count = stdout.trim().strip_prefix("checked messages: ").context(stdout.to_owned())?;
    let (message_count, packet_count) =
        (count.parse::<u64>()?, read_packet_count()? - initial_packet_count);
    println!("{message_count} messages, {packet_count} packets");
    ensure!(packet_count >= message_count * PACKETS_PER_MESSAGE, "RDMA has not carried them");
    let start_count = result.stderr.matches("program started").count();
    ensure!(start_count == RANK_COUNT as usize, "{start_count} starts");
    Ok(())
}

/// Shows that a cache is on, and that only the forwarding keeps it current: an unmapping that is not
/// forwarded corrupts the next message, as it does under `mpiexec`.
fn check_stale_cache_corrupts(variables: &[(&str, &str)]) -> Result<()> {
    let stderr = create_job(variables).with_variable("METHOD", "inline").run(TIMEOUT)?.stderr;
    ensure!(stderr.contains("corrupt message after inline in step 1"), "no corruption: {stderr}");
    Ok(())
}

/// By default, no cache is on, even if the environment asks MPI for one.
fn check_inline_unmapping_by_default(variables: &[(&str, &str)]) -> Result<()> {
    let command = create_job(variables).with_variable(CACHE_SWITCH, "");
    let command = command.with_variable("UCX_RCACHE_ENABLE", "y");
    let command = command.with_variable("FI_MR_CACHE_MONITOR", "memhooks");
    check_job(command.with_variable("METHOD", "inline"))
}

fn check_job(command: JobCommand) -> Result<()> {
    let packet_count = read_packet_count()?;
    check_messages(&command.run(TIMEOUT)?, packet_count)
}

fn wait_for_later_step(job: &mut Job) -> Result<()> {
    let saved_step = job.get_cluster().saved.map_or(0, |(_, step)| step.0);
    let is_later =
        |event: &Event| matches!(event, Event::EpochSaved { step, .. } if step.0 > saved_step);
    job.wait_for_event(TIMEOUT, is_later).map(drop)
}

fn wait_for_restore(job: &mut Job) -> Result<()> {
    let is_restored =
        |event: &Event| matches!(event, Event::RecoveryCompleted { epoch: Some(_), .. });
    job.wait_for_event(TIMEOUT, is_restored).map(drop)
}

/// Kills a node, and then pauses another with its rank until that is replaced.
fn run_under_faults(command: &JobCommand) -> Result<JobResult> {
    fs::write(THROTTLE_FILE, [])?;
    let mut job = command.start()?;
    wait_for_later_step(&mut job)?;
    job.signal_node(job.get_cluster().ranks[&Rank(0)].node, Signal::KILL)?;
    wait_for_restore(&mut job)?;
    wait_for_later_step(&mut job)?;

    let old_process = job.get_cluster().ranks[&Rank(1)];
    let owns_queue_pair = |pid: u32| -> Result<bool> {
        Ok(run_script("rdma resource show qp")?.contains(&format!(" pid {pid} ")))
    };
    ensure!(owns_queue_pair(old_process.pid)?, "rank 1 has no queue pair");
    job.signal_node(old_process.node, Signal::STOP)?;
    wait_for_restore(&mut job)?;
    ensure!(!owns_queue_pair(old_process.pid)?, "the old rank can still send");
    job.signal_node(old_process.node, Signal::CONT)?;
    wait_for_later_step(&mut job)?;
    fs::remove_file(THROTTLE_FILE)?;
    job.wait(TIMEOUT)
}

fn check_transport(variables: &[(&str, &str)]) -> Result<()> {
    check_inline_unmapping_by_default(variables)?;
    check_stale_cache_corrupts(variables)?;
    check_job(create_job(variables))?;
    let command = create_job(variables).with_variable("METHOD", "shmdt");
    check_job(command.with_option("--checkpoint-interval", "never"))?;
    let packet_count = read_packet_count()?;
    check_messages(&run_under_faults(&create_job(variables))?, packet_count)
}

#[test]
fn remapped_buffers_survive_faults_over_ucx() -> Result<()> {
    run_with_device(Mpi::OpenMpi5, || check_transport(UCX_VARIABLES))
}

/// UCX 1.13 has a cache in the transport too.
#[test]
fn remapped_buffers_are_current_over_an_older_ucx() -> Result<()> {
    run_with_device(Mpi::OpenMpi4, || {
        check_inline_unmapping_by_default(UCX_VARIABLES)?;
        check_stale_cache_corrupts(UCX_VARIABLES)?;
        check_job(create_job(UCX_VARIABLES))
    })
}

#[test]
fn remapped_buffers_survive_faults_over_libfabric() -> Result<()> {
    run_with_device(Mpi::Mpich5, || {
        check_transport(LIBFABRIC_VARIABLES)?;
        let command = create_job(LIBFABRIC_VARIABLES);
        check_job(command.with_variable("FI_MR_CACHE_MONITOR", "userfaultfd"))
    })
}
