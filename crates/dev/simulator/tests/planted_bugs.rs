//! Shows that the simulator catches bugs. The test copies the sources, plants every bug in the copy
//! behind a condition on the variable `PLANTED_BUG`, builds it once, and runs it once per bug.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The schedules within which every bug must be caught.
const SCHEDULE_COUNT: u32 = 4000;

struct PlantedBug {
    name: &'static str,
    /// Relative to the source directory of the protocol crate.
    file: &'static str,
    /// Occurs exactly once in `file`.
    original: &'static str,
    /// `ORIGINAL` stands for `original`, and `PLANTED` is true if this bug is selected.
    replacement: &'static str,
    /// A part of the message of the expected violation.
    violation: &'static str,
}

const BUGS: &[PlantedBug] = &[
    PlantedBug {
        name: "a successor gets its lease before that of the fenced node has ended",
        file: "node/lease.rs",
        original: "now >= self.exclusive_at",
        replacement: "(ORIGINAL || PLANTED)",
        violation: "has the lease of worker",
    },
    PlantedBug {
        name: "a new leader disregards the leases of earlier leaders",
        file: "node/lease.rs",
        original: "map_or(self.elected_at,",
        replacement: "map_or(if PLANTED { Duration::ZERO } else { self.elected_at },",
        violation: "has the lease of worker",
    },
    PlantedBug {
        name: "a leader without a quorum grants leases",
        file: "node/lease.rs",
        original: "received_at.saturating_sub(self.confirmed_at)",
        replacement: "ORIGINAL * u32::from(!PLANTED)",
        violation: "has the lease of worker",
    },
    PlantedBug {
        name: "old parity is freed when the next epoch opens",
        file: "node/participant/mod.rs",
        original: "live_epochs.contains(&Some(epoch))",
        replacement: "ORIGINAL && !(PLANTED && index >= stripe.worker_count && live_epochs[1] > Some(epoch))",
        violation: "P1: host",
    },
    PlantedBug {
        name: "an epoch is committed without the last stripe",
        file: "coordinator/epochs.rs",
        original: ".map(|stripe| stripe.get_holders().map(get_acknowledgement).collect())",
        replacement: ".take((state.stripes.len() - usize::from(PLANTED)).max(1)) ORIGINAL",
        violation: "is saved without shard",
    },
    PlantedBug {
        name: "an epoch is committed without the parity nodes' acknowledgements",
        file: "coordinator/epochs.rs",
        original: "stripe.get_holders().map(get_acknowledgement)",
        replacement: "stripe.get_holders().take(if PLANTED { stripe.worker_count as usize } else { 256 }).map(get_acknowledgement)",
        violation: "is saved without shard",
    },
    PlantedBug {
        name: "the coordinator skips the generation check of reports",
        file: "coordinator/recovery.rs",
        original: "ranks.generation == state.generation",
        replacement: "ORIGINAL || PLANTED",
        violation: "P2: the job stopped",
    },
    PlantedBug {
        name: "the coordinator skips the epoch check of acknowledgements",
        file: "coordinator/epochs.rs",
        original: "(*reported_epoch == epoch).then_some(progress)",
        replacement: "(*reported_epoch == epoch || PLANTED && matches!(progress, EpochProgress::Acknowledged(_))).then_some(progress)",
        violation: "is saved without shard",
    },
    PlantedBug {
        name: "the result of an earlier rebuild completes the current one",
        file: "coordinator/recovery.rs",
        original: "*reported_id == id",
        replacement: "ORIGINAL || PLANTED",
        violation: "P1: host",
    },
    PlantedBug {
        name: "a worker is replaced without a new generation",
        file: "state/apply.rs",
        original: "self.generation.0 += 1;",
        replacement: "self.generation.0 += u64::from(!PLANTED);",
        violation: "P4: a worker changed",
    },
    PlantedBug {
        name: "a node skips the generation check of a rank's failure",
        file: "node/participant/ranks.rs",
        original: "ranks.generation == generation\n                    && ranks.failure",
        replacement: "(ranks.generation == generation || PLANTED) && ranks.failure",
        violation: "P2: the job stopped",
    },
    PlantedBug {
        name: "a promoted parity node drops its parity before the rebuild",
        file: "state/stripe.rs",
        original: "worker.intact_since.is_some() || slot.intact_since.is_none()",
        replacement: "ORIGINAL || PLANTED && self.repair.is_some()",
        violation: "the stripe cannot be decoded",
    },
    PlantedBug {
        name: "a spare frees the result of a speculation that is then adopted",
        file: "node/participant/mod.rs",
        original: "stripe.get_transfer_node(index)",
        replacement: "ORIGINAL.filter(|_| !PLANTED)",
        violation: "P1: host",
    },
    PlantedBug {
        name: "the cut is the call limit of one worker",
        file: "coordinator/epochs.rs",
        original: "latest_call.max(call)",
        replacement: "if PLANTED { call } else { ORIGINAL }",
        violation: "a rank has passed the cut",
    },
    PlantedBug {
        name: "the job succeeds before its output is published",
        file: "coordinator/recovery.rs",
        original: "report.published == state.get_saved_epoch()",
        replacement: "ORIGINAL || PLANTED",
        violation: "incomplete output",
    },
    PlantedBug {
        name: "a message in flight at the cut is ignored",
        file: "coordinator/epochs.rs",
        original: "sum.wrapping_add(ack.message_hash)",
        replacement: "if PLANTED { 0 } else { ORIGINAL }",
        violation: "with a message in flight",
    },
    PlantedBug {
        name: "redundancy is restored before the voter is replaced",
        file: "state/mod.rs",
        original: "stripe != 0 ||",
        replacement: "PLANTED || ORIGINAL",
        violation: "P2: the job stopped",
    },
    PlantedBug {
        name: "a node counts its own pause as the silence of others",
        file: "node/mod.rs",
        original: ".min(longest_step)",
        replacement: ".min(if PLANTED { Duration::MAX } else { longest_step })",
        violation: "P2: the job stopped",
    },
    PlantedBug {
        name: "broken links are never reported",
        file: "node/links.rs",
        original: ".filter(is_silent)",
        replacement: "ORIGINAL.filter(|_| !PLANTED)",
        violation: "the job does not end",
    },
    PlantedBug {
        name: "the fault of one node ends the job",
        file: "coordinator/faults.rs",
        original: "!state.can_lose(stripe, is_faulty)",
        replacement: "ORIGINAL || PLANTED",
        violation: "P2: the job stopped",
    },
    PlantedBug {
        name: "a silent agent counts as exited",
        file: "coordinator/detector.rs",
        original: "prober.has_exited(holder)",
        replacement: "ORIGINAL || PLANTED && self.suspects.contains(&holder)",
        violation: "its passing faults would have saved it",
    },
    PlantedBug {
        name: "open requests for spares are not counted",
        file: "state/mod.rs",
        original: "self.spare_requests.len()",
        replacement: "ORIGINAL / (1 + usize::from(PLANTED))",
        violation: "more nodes are requested",
    },
    PlantedBug {
        name: "a request is passed on without a shared directory",
        file: "coordinator/spares.rs",
        original: "state.output_token.is_some()",
        replacement: "(ORIGINAL || PLANTED)",
        violation: "runs twice",
    },
    PlantedBug {
        name: "a node with more work counts as slow",
        file: "coordinator/slow_nodes.rs",
        original: "is_busy && compute_ratio >= COMPUTE_FACTOR",
        replacement: "is_busy && (compute_ratio >= COMPUTE_FACTOR || PLANTED)",
        violation: "is drained as slow",
    },
    PlantedBug {
        name: "an error exit fails the job without a probe",
        file: "coordinator/recovery.rs",
        original: "!failure.kind.is_kill()",
        replacement: "ORIGINAL && !PLANTED",
        violation: "P2: the job stopped",
    },
    PlantedBug {
        name: "the cut is 30 calls after the fastest rank's",
        file: "coordinator/epochs.rs",
        original: "call: latest_call,",
        replacement: "call: latest_call + 30 * u64::from(PLANTED),",
        violation: "P5: no epoch was saved",
    },
    PlantedBug {
        name: "an epoch opens 8 failure timeouts late",
        file: "coordinator/epochs.rs",
        original: "interval_time >= interval?",
        replacement: "ORIGINAL + state.config.failure_timeout * 8 * u32::from(PLANTED)",
        violation: "P5: no epoch was saved",
    },
];

/// Bugs that only a `--focus` reaches often enough.
const FOCUSED_BUGS: &[(&str, PlantedBug)] = &[
    (
        "no-spares",
        PlantedBug {
            name: "the workers hold at most one parity row",
            file: "state/pieces.rs",
            original: "take(max_row_count as usize)",
            replacement: "ORIGINAL.take(if PLANTED { 1 } else { 256 })",
            violation: "lacks a parity row",
        },
    ),
    (
        "no-spares",
        PlantedBug {
            name: "pieces are freed when the next epoch opens",
            file: "node/participant/mod.rs",
            original: "self.pieces.retain(|key, _| is_needed(key)",
            replacement: "ORIGINAL && !(PLANTED && live_epochs[1] > Some(key.0))",
            violation: "P1: host",
        },
    ),
    (
        "no-spares",
        PlantedBug {
            name: "the job does not wait for a requested node",
            file: "coordinator/detector.rs",
            original: ".filter(|_| lacks_nodes)",
            replacement: "ORIGINAL.filter(|_| !PLANTED)",
            violation: "although a node is requested",
        },
    ),
    (
        "no-spares",
        PlantedBug {
            name: "--min-extra-nodes is ignored",
            file: "coordinator/spares.rs",
            original: "config.min_extra_node_count == 0",
            replacement: "ORIGINAL || PLANTED",
            violation: "below --min-extra-nodes",
        },
    ),
    (
        "drain",
        PlantedBug {
            name: "a handover starts while an epoch is open",
            file: "coordinator/handover.rs",
            original: "filter(|_| !is_saving)",
            replacement: "filter(|_| !is_saving || PLANTED)",
            violation: "a handover delays an epoch",
        },
    ),
    (
        "drain",
        PlantedBug {
            name: "a handover starts before the retry of an aborted epoch",
            file: "coordinator/handover.rs",
            original: "state.is_epoch_overdue",
            replacement: "ORIGINAL && !PLANTED",
            violation: "a handover delays an epoch",
        },
    ),
    (
        "second-group",
        PlantedBug {
            name: "a minority of the seeds starts the job without a shared directory",
            file: "coordinator/startup.rs",
            original: "seeds.is_quorum(bootstrap_seeds.len())",
            replacement: "ORIGINAL || PLANTED",
            violation: "runs beside job",
        },
    ),
    (
        "outages",
        PlantedBug {
            name: "ranks restart while the network is down",
            file: "coordinator/ports.rs",
            original: "is_outage && needs_network",
            replacement: "ORIGINAL && !PLANTED",
            violation: "P2: the job stopped",
        },
    ),
    (
        "outages",
        PlantedBug {
            name: "ranks continue after errors of the file system",
            file: "state/outage.rs",
            original: "rolls_back && !self.is_finished()",
            replacement: "ORIGINAL && !PLANTED",
            violation: "can have seen errors",
        },
    ),
    (
        "outages",
        PlantedBug {
            name: "a node whose ranks keep crashing is never replaced",
            file: "coordinator/suspect_workers.rs",
            original: "is_repeated && !has_followed_rank",
            replacement: "ORIGINAL && !PLANTED",
            violation: "P2: the job stopped",
        },
    ),
    (
        "outages",
        PlantedBug {
            name: "a worker is replaced although the voters have lost the file system too",
            file: "coordinator/mounts.rs",
            original: "filter(|_| can_replace_all)",
            replacement: "filter(|_| can_replace_all || PLANTED)",
            violation: "fenced without a fault",
        },
    ),
    (
        "no-spares",
        PlantedBug {
            name: "a new leader waits a whole interval to retry an epoch",
            file: "coordinator/epochs.rs",
            original: "state.is_epoch_overdue",
            replacement: "ORIGINAL && !PLANTED",
            violation: "is retried",
        },
    ),
];

/// Returns every bug with its focus.
fn list_bugs() -> impl Iterator<Item = (&'static str, &'static PlantedBug)> {
    let focused = FOCUSED_BUGS.iter().map(|(focus, bug)| (*focus, bug));
    BUGS.iter().map(|bug| ("everything", bug)).chain(focused)
}

fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let target = destination.join(entry.file_name());
        match entry.path().is_dir() {
            true => copy_directory(&entry.path(), &target),
            false => fs::write(target, fs::read(entry.path()).unwrap()).unwrap(),
        }
    }
}

fn plant_bug(source_directory: &Path, bug: &PlantedBug) {
    let path = source_directory.join(bug.file);
    let source = fs::read_to_string(&path).unwrap();
    let count = source.matches(bug.original).count();
    assert_eq!(count, 1, "{:?} must occur once in {}; update this test", bug.original, bug.file);
    let condition = format!("(*crate::PLANTED_BUG == {:?})", bug.name);
    let replacement =
        bug.replacement.replace("ORIGINAL", bug.original).replace("PLANTED", &condition);
    fs::write(path, source.replace(bug.original, &replacement)).unwrap();
}

/// Returns the path of a simulator whose protocol contains all bugs.
fn build_mutated_simulator() -> PathBuf {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let root = Path::new(env!("CARGO_TARGET_TMPDIR")).join("planted-bugs");
    if root.join("crates").exists() {
        fs::remove_dir_all(root.join("crates")).unwrap();
    }
    for name in ["core/coding", "core/protocol", "dev/simulator", "core/types"] {
        copy_directory(&repository.join("crates").join(name), &root.join("crates").join(name));
    }
    for name in ["Cargo.toml", "Cargo.lock"] {
        fs::copy(repository.join(name), root.join(name)).unwrap();
    }
    let source_directory = root.join("crates/core/protocol/src");
    list_bugs().for_each(|(_, bug)| plant_bug(&source_directory, bug));
    let library = fs::read_to_string(source_directory.join("lib.rs")).unwrap()
        + "static PLANTED_BUG: std::sync::LazyLock<String> = \
           std::sync::LazyLock::new(|| std::env::var(\"PLANTED_BUG\").unwrap());";
    fs::write(source_directory.join("lib.rs"), library).unwrap();

    let output = Command::new(env!("CARGO"))
        .args(["build", "--release", "--offline", "--package", "respare-simulator"])
        .args(["--target-dir", "target"])
        .envs([("CARGO_PROFILE_RELEASE_OPT_LEVEL", "1"), ("CARGO_PROFILE_RELEASE_DEBUG", "false")])
        .current_dir(&root)
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    root.join("target/release/respare-simulator")
}

/// Returns the violations of the 100 schedules from `first_seed`, with the bug `name`.
fn collect_violations(simulator: &Path, name: &str, focus: &str, first_seed: u32) -> Vec<String> {
    let output = Command::new(simulator)
        .args(["--first-seed", &first_seed.to_string(), "--count", "100", "--focus", focus])
        .env("PLANTED_BUG", name)
        .output()
        .unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(stdout.contains("100 schedules"), "the simulator did not finish: {:?}", output.status);
    stdout.lines().filter(|line| line.starts_with("seed ")).map(str::to_owned).collect()
}

#[test]
fn every_planted_bug_is_caught() {
    let simulator = build_mutated_simulator();
    assert_eq!(collect_violations(&simulator, "none", "everything", 1), [""; 0]);
    let is_missed = |bug: &PlantedBug, focus| {
        let first_seeds = (1..SCHEDULE_COUNT).step_by(100);
        let mut violations =
            first_seeds.flat_map(|seed| collect_violations(&simulator, bug.name, focus, seed));
        let violation = violations.find(|violation| violation.contains(bug.violation));
        println!("{}: {violation:?}", bug.name);
        violation.is_none()
    };
    let missed = list_bugs().filter(|&(focus, bug)| is_missed(bug, focus));
    let missed = Vec::from_iter(missed.map(|(_, bug)| bug.name));
    assert_eq!(missed, [""; 0]);
}
