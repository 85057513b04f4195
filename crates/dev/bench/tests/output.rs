//! Runs the output benchmark on a small job, and checks the figures that do not depend on timing.

use std::process::Command;

use respare_driver::get_binary;
use serde_json::Value;

/// Each rank writes 8 records of 64 KiB.
const SMALL_JOB: &str = "means --concurrent workers=2 ranks_per_node=1 parity=1 steps=8 step_ms=20 \
    record_every=1 record_count=2 record_kb=64 latency_ms=0 has_write_back=1 failure_timeout=10s";
const PROGRAM_BYTES: u64 = 2 * 8 * 65536;
const LIBRARIES: [&str; 4] = ["fortran", "netcdf4", "hdf5", "pnetcdf"];

#[test]
fn privileged_output_benchmark_compares_the_files_of_each_library() {
    let output = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/output/measure_output.py"))
        .arg(get_binary("respare"))
        .args(SMALL_JOB.split(' '))
        .args(LIBRARIES.iter().flat_map(|library| ["--library", library]))
        .output()
        .unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{stdout}{}", String::from_utf8_lossy(&output.stderr));
    let results: Vec<Value> =
        stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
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
