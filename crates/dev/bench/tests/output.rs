//! Runs the output benchmark on a small job, and checks the figures that do not depend on timing.

use std::process::Command;

use respare_driver::get_binary;
use serde_json::Value;

/// Each rank writes 8 records of 64 KiB.
const SMALL_JOB: &str = "means --concurrent workers=2 ranks_per_node=1 parity=1 steps=8 step_ms=20 \
    record_every=1 record_count=2 record_kb=64 latency_ms=0 has_write_back=1 failure_timeout=10s";
const PROGRAM_BYTES: u64 = 2 * 8 * 65536;
const LIBRARIES: [&str; 4] = ["fortran", "netcdf4", "hdf5", "pnetcdf"];

/// Four workers write one file of 24 MiB, which is large for staging.
const LARGE_FILE_JOB: &str = "none --concurrent workers=4 ranks_per_node=1 parity=2 step_ms=100 latency_ms=0 \
    client_mb_per_s=1000 total_mb_per_s=4000 cache_mb=0 has_write_back=1 failure_timeout=10s \
    restart_files=0 restart_kb=6144 restart_fields=1 restart_every=1000";
const LARGE_FILE_BYTES: u64 = 24 << 20;

/// Returns the result of each scenario. It fails unless all leave the files of `mpiexec`.
fn run_benchmark(arguments: &str) -> Vec<Value> {
    let output = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/output/measure_output.py"))
        .arg(get_binary("respare"))
        .args(arguments.split(' '))
        .output()
        .unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{stdout}{}", String::from_utf8_lossy(&output.stderr));
    stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn privileged_output_benchmark_compares_the_files_of_each_library() {
    let results =
        run_benchmark(&format!("{SMALL_JOB} --library {}", LIBRARIES.join(" --library ")));
    // The stdout of 2 ranks, and one file per rank or one shared file.
    let compared_counts: Vec<_> = results.iter().map(|result| &result["compared_count"]).collect();
    assert_eq!(compared_counts, [4, 4, 3, 3]);
    for result in &results {
        for launcher in ["mpiexec", "respare"] {
            let written_bytes = result[launcher]["written_bytes"].as_u64().unwrap();
            assert!(written_bytes >= PROGRAM_BYTES, "{launcher} in {result}");
        }
    }
}

/// In a shared file, a write below the end lets each worker's journal save up to 4 MiB, so that file is larger.
#[test]
fn privileged_large_restart_is_written_once_and_never_read() {
    for (files_per_rank, rank_kibibytes) in [(1, 17 << 10), (0, 64 << 10)] {
        let result = &run_benchmark(&format!(
            "{LARGE_FILE_JOB} restart_files={files_per_rank} restart_kb={rank_kibibytes} restart_first=2 steps=3 \
             interval=never"
        ))[0];
        let restart_bytes: u64 = (4 * rank_kibibytes) << 10;
        let count_bytes = |name| result["respare"][name].as_u64().unwrap();
        let written_bytes = count_bytes("written_bytes");
        assert!((restart_bytes..restart_bytes * 11 / 10).contains(&written_bytes), "{result}");
        assert!(count_bytes("read_bytes") < restart_bytes / 10, "{result}");
    }
}

/// With the rename, the other workers no longer find the file under the name that they have written.
#[test]
fn privileged_large_restart_survives_the_loss_of_unsynced_writes() {
    for is_renamed in [0, 1] {
        let result = &run_benchmark(&format!(
            "{LARGE_FILE_JOB} restart_first=1 restart_renames={is_renamed} steps=30 interval=300ms kills=step:15:0:1+2"
        ))[0];
        assert_eq!(result["respare"]["missed_kills"], 0, "{result}");
    }
}

#[test]
fn privileged_all_workers_copy_a_large_open_file() {
    let result = &run_benchmark(&format!(
        "{LARGE_FILE_JOB} shared_every=10 shared_kb=6144 steps=39 interval=300ms kills=step:25:0:1"
    ))[0];
    assert_eq!(result["respare"]["missed_kills"], 0, "{result}");
    for read_megabytes in result["respare"]["worker_read_mb"].as_array().unwrap() {
        assert!(read_megabytes.as_u64().unwrap() * 1_000_000 >= LARGE_FILE_BYTES / 5, "{result}");
    }
}
