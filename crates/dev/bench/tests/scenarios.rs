//! Runs every scenario on a small job and checks the figures that do not depend on timing.

use std::path::Path;
use std::process::{Command, Output};

use respare_driver::get_binary;
use serde_json::Value;

/// Below 16 MiB, rounding to whole segments exceeds the 3 % that the traffic bound allows.
const SMALL_JOB: &str =
    "--ranks 3 --state-size 16MiB --repeats 1 --checkpoint-interval 50ms --timeout 2m";

fn run_bench(directory: &Path, arguments: &[&str]) -> Output {
    Command::new(get_binary("respare-bench"))
        .args(arguments)
        .current_dir(directory)
        .output()
        .unwrap()
}

fn run_successfully(directory: &Path, arguments: &str) {
    let output = run_bench(directory, &arguments.split(' ').collect::<Vec<_>>());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Runs a scenario, leaves `report.json` in `directory`, and returns a lookup of its medians.
fn measure_scenario(directory: &Path, arguments: &str) -> impl Fn(&str) -> f64 + use<> {
    run_successfully(directory, &format!("{arguments} --json report.json"));
    let report: Value =
        serde_json::from_slice(&std::fs::read(directory.join("report.json")).unwrap()).unwrap();
    move |name| {
        let figure =
            report["figures"].as_array().unwrap().iter().find(|figure| figure["name"] == name);
        figure.unwrap_or_else(|| panic!("no figure {name:?}"))["median"].as_f64().unwrap()
    }
}

#[test]
fn overview_reports_checkpoints_and_recoveries_and_can_be_plotted() {
    let directory = tempfile::tempdir().unwrap();
    let get_median =
        measure_scenario(directory.path(), &format!("overview {SMALL_JOB} --duration 3s"));
    assert_eq!(get_median("extra nodes"), 4.0);
    assert!(
        (1.0..=get_median("  traffic bound, equal shards"))
            .contains(&get_median("sent by busiest node"))
    );
    assert!(get_median("peak worker memory") >= 2.0 * get_median("shard size S"));
    for name in ["stall", "save time", "goodput", "1 kill: recovery time", "2 kills: rebuild"] {
        assert!(get_median(name) > 0.0, "{name}");
    }
    for (kind, label) in [("timeline", "detection"), ("scaling", "save time")] {
        run_successfully(directory.path(), &format!("plot {kind} report.json --output plot.svg"));
        assert!(
            std::fs::read_to_string(directory.path().join("plot.svg")).unwrap().contains(label)
        );
    }
}

#[test]
fn traffic_of_small_shards_exceeds_the_bound_by_at_most_one_segment() {
    const SEGMENTS_PER_SHARD: f64 = 16.0;
    let directory = tempfile::tempdir().unwrap();
    let job = SMALL_JOB.replace("16MiB", "1MiB");
    let get_median = measure_scenario(directory.path(), &format!("overview {job} --duration 3s"));
    let limit = get_median("  traffic bound, equal shards") + 1.0 / SEGMENTS_PER_SHARD;
    assert!((1.0..=limit).contains(&get_median("sent by busiest node")));
}

#[test]
fn microbenchmarks_verify_and_report_each_operation() {
    let directory = tempfile::tempdir().unwrap();
    let get_median =
        measure_scenario(directory.path(), "communicator --ranks 3 --ranks-per-node 2 --repeats 1");
    assert!(get_median("halo exchange, 4 x 8 B") > 0.0 && get_median("allreduce, 4194304 B") > 0.0);
    let get_median = measure_scenario(directory.path(), "checkpoint-call --ranks 1 --repeats 1");
    assert!(get_median("checkpoint call, none due") > 0.0);
}

#[test]
fn a_run_whose_output_differs_fails_the_benchmark() {
    let directory = tempfile::tempdir().unwrap();
    let script = format!(
        "'{}' --state-size 1MiB --steps 10 && echo $$",
        get_binary("respare-ocean").display()
    );
    let output =
        run_bench(directory.path(), &["overhead", "--ranks", "1", "--", "sh", "-c", &script]);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains("wrong result"), "{stderr}");
}

const SMALL_SCALE_MODEL: &str = "checkpoint-cost --workers 3 --ranks-per-node 1 --oversubscribe \
    --state-size 4MiB,1MiB,1MiB --checkpoint-interval 200ms --timeout 3m";

#[test]
fn privileged_scale_model_reports_the_cost_for_each_coupling() {
    let directory = tempfile::tempdir().unwrap();
    let baseline = format!(" --baseline {} --repeats 1", get_binary("respare").display());
    for (coupling, options) in [("allreduce", &*baseline), ("halo", ""), ("none", "")] {
        let arguments = format!("{SMALL_SCALE_MODEL} --epochs 2 --coupling {coupling}{options}");
        let get_median = measure_scenario(directory.path(), &arguments);
        let scale = get_median("cost at 2 GB per rank") / get_median("cost");
        assert!((scale - 2e9 / (2.0 * 1024.0 * 1024.0)).abs() < 1e-6, "{scale}");
        assert!(get_median("changed bytes") > 0.0 && get_median("save time") > 0.0);
        if options == baseline {
            let expected = get_median("cost") / get_median("baseline: cost");
            assert!((get_median("cost over baseline") / expected - 1.0).abs() < 1e-6);
        }
    }
}

#[test]
fn privileged_scale_model_recovers_from_more_kills_than_it_has_spares() {
    let directory = tempfile::tempdir().unwrap();
    // The slow link keeps each save open until the kill.
    let arguments = format!("{SMALL_SCALE_MODEL} --kills 2 --link-rate-per-cpu 8MB");
    let get_median = measure_scenario(directory.path(), &arguments);
    assert!(get_median("kills that aborted an epoch") >= 1.0);
    assert!(get_median("worst kill: recovery time") >= get_median("all kills: recovery time"));
    assert!(get_median("worst kill: recovery time") > get_median("worst kill: rebuild"));
}
