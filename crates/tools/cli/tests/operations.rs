//! The operator's commands, against real jobs.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use respare_driver::{Event, Job, JobCommand, Signal, get_binary};
use respare_plan::rates;
use serde_json::Value;

const TIMEOUT: Duration = Duration::from_secs(120);
const PRODUCTION_CASE: &str = "plan --ranks 4096 --ranks-per-node 32 --state-size 2GB --json";

fn run_respare(arguments: &str, path: Option<&Path>) -> Output {
    Command::new(get_binary("respare")).args(arguments.split(' ')).args(path).output().unwrap()
}

fn read_stdout(arguments: &str, path: Option<&Path>) -> String {
    let output = run_respare(arguments, path);
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn read_json(arguments: &str, path: Option<&Path>) -> Value {
    serde_json::from_str(&read_stdout(arguments, path)).unwrap()
}

fn expect_refusal(arguments: &str, path: Option<&Path>, expected: &str) {
    let output = run_respare(arguments, path);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2), "{arguments}: {stderr}");
    assert!(stderr.contains(expected), "{arguments}: {stderr}");
}

fn create_ocean_command(step_count: u64) -> JobCommand {
    JobCommand::new(get_binary("respare"), get_binary("respare-ocean"))
        .with_option("--ranks", 4)
        .with_option("--checkpoint-interval", "200ms")
        .with_arguments([
            "--state-size",
            "256KiB",
            "--output-interval",
            "2000",
            "--steps",
            &step_count.to_string(),
        ])
}

fn start_until_saved(command: &JobCommand) -> Job {
    let mut job = command.start().unwrap();
    job.wait_for_event(
        TIMEOUT,
        |event| matches!(event, Event::EpochSaved { step, .. } if step.0 > 0),
    )
    .unwrap();
    job
}

#[test]
fn plan_sizes_the_production_case() {
    let plan = read_json(&format!("{PRODUCTION_CASE} --parity 2"), None);
    assert_eq!((&plan["worker_count"], &plan["parity_node_count"]), (&128.into(), &4.into()));
    assert_eq!(
        (&plan["mode"], &plan["worker_memory_bytes"]),
        (&"background".into(), &192_000_000_000u64.into())
    );
    assert_eq!(plan["rebuild_seconds"], 5.12, "64 GB at 100 Gb/s");
    // Daly's formula by hand: 20-minute checkpoints every 64.9 minutes, a failure every 3 hours.
    assert!((plan["disk_checkpoints"]["goodput"].as_f64().unwrap() - 0.535).abs() < 0.002);
    let (expected, spares) =
        (plan["expected_failure_count"].as_f64().unwrap(), plan["spare_count"].as_f64().unwrap());
    assert!((21.0..22.0).contains(&expected) && spares > expected + 2.0 * expected.sqrt());
    let get_seconds = |name| plan[name].as_f64().unwrap();
    let period = get_seconds("interval_seconds") + get_seconds("save_seconds");
    assert!(
        (get_seconds("failure_free_overhead") - get_seconds("cost_seconds") / period).abs() < 1e-9
    );

    let tight = read_json(&format!("{PRODUCTION_CASE} --node-memory 160GB"), None);
    assert_eq!(tight["mode"], "blocking");
    assert!(tight["goodput"].as_f64() < plan["goodput"].as_f64());
    expect_refusal(&format!("{PRODUCTION_CASE} --node-memory 100GB"), None, "too little memory");
    let packed = read_json(
        &format!("{PRODUCTION_CASE} --parity 2 --node-memory 100GB --packed-fraction 0.5"),
        None,
    );
    assert_eq!(packed["worker_memory_bytes"], 96_000_000_000_u64);
    assert_eq!(packed["parity_memory_bytes"], 64_000_000_000_u64);
}

#[test]
fn plan_adds_the_extra_rows_that_fit_the_mode_and_gives_the_risk_of_bursts() {
    // A piece is 1/31 of the 64 GB with two rows, and 1/63 with one.
    for (options, row_count, worker_gigabytes, min_risk, max_risk) in [
        ("--spares 2", 2, 196, 0.015, 0.023),
        ("--node-memory 195GB", 1, 194, 0.045, 0.065),
        ("--node-memory 193GB", 0, 192, 0.13, 0.18),
        ("--parity 2", 0, 192, 0.13, 0.18),
    ] {
        let plan = read_json(&format!("{PRODUCTION_CASE} --replacement-time 1h {options}"), None);
        assert_eq!(
            (&plan["mode"], &plan["extra_row_count"]),
            (&"background".into(), &row_count.into())
        );
        assert_eq!(plan["parity_node_count"], 4);
        assert_eq!(plan["tolerated_neighbor_count"], 2 * (2 + row_count));
        assert_eq!(plan["worker_memory_bytes"].as_u64().unwrap() / 1_000_000_000, worker_gigabytes);
        let risk = plan["burst_loss_probability"].as_f64().unwrap();
        assert!((min_risk..max_risk).contains(&risk), "{risk} with {options}");
    }
}

#[test]
fn plan_models_requested_spares_changed_state_and_failure_domains() {
    let read_plan =
        |options: &str| read_json(&format!("{PRODUCTION_CASE} --parity 2 {options}"), None);
    let requested = read_plan("--replacement-time 10m --spares 3");
    let ratio = requested["goodput_per_node_hour"].as_f64().unwrap()
        / requested["goodput"].as_f64().unwrap();
    assert!((ratio - 128.0 / 135.0).abs() < 1e-9);
    assert_eq!(
        read_plan("--replacement-time 100h")["spare_count"],
        read_json(&format!("{PRODUCTION_CASE} --parity 2"), None)["spare_count"]
    );

    let cost = read_plan("--changed-fraction 25%")["cost_seconds"].as_f64().unwrap();
    let expected = 2.0 * (rates::SECONDS_PER_COMPARED_GB + 0.25 * rates::SECONDS_PER_CHANGED_GB);
    assert!((cost - expected).abs() < 1e-6, "{cost}");
    expect_refusal(&format!("{PRODUCTION_CASE} --changed-fraction 25"), None, "0 to 1");

    assert_eq!(requested["tolerated_neighbor_count"], 4);
    for (options, stripe_count, domain_count) in
        [("4", 4, 2), ("16", 8, 1), ("16 --stripe-width 64", 2, 0)]
    {
        let plan = read_plan(&format!("--nodes-per-domain {options}"));
        assert_eq!(
            (&plan["stripe_count"], &plan["tolerated_domain_count"]),
            (&stripe_count.into(), &domain_count.into())
        );
    }
}

#[test]
fn plan_defaults_to_the_measured_costs() {
    let command =
        format!("{PRODUCTION_CASE} --changed-fraction 0.78 --replacement-time 1h --spares 1");
    let read_value = |options: &str, name: &str| {
        read_json(&format!("{command}{options}"), None)[name].as_f64().unwrap()
    };
    assert!((read_value("", "cost_seconds") - 5.0).abs() < 0.05);
    let goodput_ratio = read_value(" --steady-overhead 0", "goodput") / read_value("", "goodput");
    assert!((goodput_ratio - 1.015).abs() < 1e-4, "{goodput_ratio}");
}

#[test]
fn plan_recommends_known_spare_counts() {
    // 21.3 failures are expected. The 32nd reserved spare lowers the probability of a loss by more
    // than its share of the node-hours, and the 33rd does not. Requested spares need few in reserve.
    for (options, expected_count) in
        [("", 32), (" --replacement-time 6h", 3), (" --replacement-time 1h", 0)]
    {
        let plan =
            read_json(&format!("{PRODUCTION_CASE} --parity 2 --checkpoint-cost 5s{options}"), None);
        assert_eq!(plan["spare_count"], expected_count, "{options}");
    }
}

#[test]
fn plan_offers_three_extra_nodes_unless_a_failure_domain_exceeds_them() {
    let costs = "--changed-fraction 0.65 --checkpoint-cost 3375ms --steady-overhead 0";
    let command = format!("{PRODUCTION_CASE} {costs} --replacement-time 1h");
    let plan = read_json(&command, None);
    let offer = &plan["reliable_layout"];
    assert_eq!((&plan["stripe_width"], &offer["node_count"]), (&64.into(), &131.into()));
    assert!(offer["unrecoverable_probability"].as_f64().unwrap() <= 1e-3, "{offer}");
    assert!(offer["goodput_per_node_hour"].as_f64().unwrap() >= 0.945, "{offer}");
    let plan = read_json(&format!("{command} --nodes-per-domain 4"), None);
    assert!(plan["reliable_layout"]["tolerated_neighbor_count"].as_u64() >= Some(4), "{plan}");
}

#[test]
fn run_prints_its_risk_if_it_knows_the_failure_rate() {
    let command = create_ocean_command(10).with_option("--ranks", 5);
    let result = command.with_option("--mean-time-between-failures", "12h").run(TIMEOUT).unwrap();
    let prefix = "WARNING: the chance that node failures end this run within 24.00 h is ";
    let (_, rest) = result.stderr.split_once(prefix).expect(&result.stderr);
    let percentage: f64 = rest.split_once('%').unwrap().0.parse().unwrap();
    let job = "--ranks 5 --spares 2 --mean-time-between-failures 12h --run-length 24h --steady-overhead 0";
    let plan = read_json(&format!("plan --json --state-size 256KiB {job}"), None);
    let expected = 100.0 * plan["unrecoverable_probability"].as_f64().unwrap();
    assert!((percentage - expected).abs() < 0.5, "{percentage}% instead of {expected}%");
}

#[test]
fn plan_recommends_the_spares_with_the_fewest_node_hours() {
    for (options, spare_counts) in [("--replacement-time 1h", 0..8), ("--parity 2", 20..45)] {
        let command = format!("{PRODUCTION_CASE} {options}");
        let get_node_hours = |plan: &Value| plan["expected_node_hours"].as_f64().unwrap();
        let plans =
            spare_counts.map(|count| read_json(&format!("{command} --spares {count}"), None));
        let best = plans.min_by(|a, b| get_node_hours(a).total_cmp(&get_node_hours(b))).unwrap();
        assert_eq!(read_json(&command, None)["node_count"], best["node_count"], "{options}");
    }
}

#[test]
fn plan_counts_restarts_without_parity_and_scales_the_disk_time() {
    expect_refusal(&format!("{PRODUCTION_CASE} --parity 0"), None, "would make no progress");
    // A run of one mean time between failures needs e - 1 times its length.
    let plan = read_json(&format!("{PRODUCTION_CASE} --parity 0 --run-length 3h"), None);
    assert!((0.54..0.582).contains(&plan["goodput"].as_f64().unwrap()), "{plan}");
    let small = read_json("plan --ranks 64 --state-size 2GB --json", None);
    let seconds = small["disk_checkpoints"]["checkpoint_seconds"].as_f64().unwrap();
    assert!((seconds - 1200.0 / 64.0).abs() < 0.01, "{seconds}");
}

/// The measurements are those of journal/separate-machines.md.
#[test]
fn plan_matches_measurements_on_separate_machines() {
    let read_figure = |options: &str, name: &str| {
        let job =
            "plan --json --ranks-per-node 8 --stripe-width 16 --state-size 64MiB --copy-rate 8GB/s";
        read_json(&format!("{job} {options}"), None)[name].as_f64().unwrap()
    };
    let one_stripe = "--ranks 128 --node-cpus 2 --link-rate 200MB/s --encoding-rate 165MB/s";
    assert!((read_figure(one_stripe, "cost_seconds") - 2.5).abs() < 0.1);
    // That save filled its links. A background save now has the same rate on links that are twice as fast.
    let faster_links = one_stripe.replace("200MB/s", "400MB/s");
    assert!((read_figure(&faster_links, "save_seconds") - 3.2).abs() < 0.3);
    // The median first epoch of journal/pacing.md, which took 2.19 times the links' 5.14 s.
    let paced = "plan --json --ranks 16 --ranks-per-node 1 --stripe-width 16 --node-cpus 4 \
                 --state-size 98MiB --link-rate 20MB/s";
    assert!((read_json(paced, None)["save_seconds"].as_f64().unwrap() / 11.26 - 1.0).abs() < 0.1);
    let with_failures = "--ranks 1000 --link-rate 180MB/s --checkpoint-cost 3300ms \
                         --mean-time-between-failures 208s --run-length 1h";
    assert!((read_figure(with_failures, "goodput") - 0.72).abs() < 0.05);
}

#[test]
fn run_refuses_impossible_jobs() {
    expect_refusal("run --ranks 0 -- true", None, "--ranks is 0");
    expect_refusal("run --ranks 4 --stripe-width 255 -- true", None, "exceeds 256");
    expect_refusal("run --ranks 4000000000 -- true", None, "the limit is");
    expect_refusal("run --ranks 4 --checkpoint-interval soon -- true", None, "expected `auto`");
    expect_refusal("run --ranks 4 -- ./absent", None, "./absent is not an executable file");
}

#[test]
fn status_and_metrics_follow_a_failure() {
    let mut job = start_until_saved(&create_ocean_command(u64::MAX / 2));
    let killed_node = job.get_cluster().list_workers(0)[1];
    job.signal_node(killed_node, Signal::KILL).unwrap();
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. })).unwrap();
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. })).unwrap();
    let directory = Some(job.get_output_directory());

    let status = read_json("status --json --output-directory", directory);
    assert_eq!(
        (&status["phase"], &status["generation"], &status["spare_count"]),
        (&"running".into(), &1.into(), &1.into())
    );
    assert!(status["nodes"].as_array().unwrap().iter().all(|node| node["node"] != killed_node.0));
    assert!(
        read_stdout("status --output-directory", directory).contains("survives 2 more failures")
    );

    let secret_file = tempfile::NamedTempFile::new().unwrap();
    for (secret, mode, message) in [
        ("the secret of another job", 0o600, "is not the secret of the job"),
        ("the secret of another job", 0o604, "has mode 604"),
        ("x\n", 0o600, "has 1 bytes and needs 16"),
    ] {
        std::fs::write(&secret_file, secret).unwrap();
        let permissions = std::os::unix::fs::PermissionsExt::from_mode(mode);
        std::fs::set_permissions(&secret_file, permissions).unwrap();
        let path = secret_file.path().display();
        expect_refusal(
            &format!("status --secret-file {path} --output-directory"),
            directory,
            message,
        );
    }

    let mut server = Command::new(get_binary("respare"));
    server.args(["metrics", "--listen", "127.0.0.1:0", "--output-directory"]).args(directory);
    let mut server = server.stderr(Stdio::piped()).spawn().unwrap();
    let banner = BufReader::new(server.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    let mut stream = TcpStream::connect(banner.split('/').nth(2).unwrap()).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut metrics = String::new();
    stream.read_to_string(&mut metrics).unwrap();
    server.kill().unwrap();
    server.wait().unwrap();
    for line in
        ["respare_up 1", "respare_rollbacks_total 1", "respare_tolerated_failures{stripe=\"0\"} 2"]
    {
        assert!(metrics.lines().any(|actual| actual == line), "{line} is not in {metrics}");
    }
}

#[test]
fn drain_loses_no_work_and_keeps_the_result() {
    let command = create_ocean_command(20_000).with_option("--checkpoint-interval", "1h");
    let reference = command.run(TIMEOUT).unwrap();
    let mut job = command.start().unwrap();
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. })).unwrap();
    let (worker, leader) =
        (job.get_cluster().list_workers(0)[2], job.get_cluster().leader.unwrap());
    for node in [worker, leader] {
        read_stdout(&format!("drain {node} --output-directory"), Some(job.get_output_directory()));
    }
    let remaining = job.get_cluster().list_workers(0)[0];
    expect_refusal(
        &format!("drain {remaining} --output-directory"),
        Some(job.get_output_directory()),
        "no spare",
    );

    let result = job.wait(TIMEOUT).unwrap();
    result.check_identical(&reference).unwrap();
    assert_eq!(
        result.count_events(
            |event| matches!(event, Event::NodeFenced { reason, .. } if reason == "drained")
        ),
        2
    );
    // The only periodic epoch is at step 0, so a later step proves that the drain saved its own.
    let resumes_later = |event: &Event| matches!(event, Event::RecoveryStarted { step: Some(step), .. } if step.0 > 0);
    assert_eq!(result.count_events(resumes_later), 1);
}

#[test]
fn report_shows_why_agents_stopped_unless_the_job_continued() {
    let mut log = r#"{"event":"job_started","time":1,"sequence":0}
        {"event":"agent_stopped","node":3,"status":"unrecoverable","message":"cannot recover","time":2}
        "#.to_owned();
    let render_report = |log: &str| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, log).unwrap();
        read_stdout("report --output -", Some(file.path()))
    };
    let page = render_report(&log);
    assert!(page.contains("Job not finished") && page.contains("Node 3 says: cannot recover"));
    log += r#"{"event":"node_fenced","node":3,"reason":"silent","time":3,"sequence":1}"#;
    assert!(!render_report(&log).contains("cannot recover"));
}

#[test]
fn report_accounts_for_the_time_and_escapes_text() {
    let log = [
        r#"{"event":"node_started","node":0,"pid":1,"address":"127.0.0.1:1","time":100}"#,
        r#"{"event":"job_started","time":110,"sequence":0}"#,
        r#"{"event":"epoch_saved","epoch":1,"step":7,"state_bytes":8,"stall_seconds":1,"save_seconds":4,"max_node_sent_bytes":8,"mode":"background","cost_seconds":2,"time":144,"sequence":1}"#,
        "",
        r#"{"event":"node_fenced","node":0,"reason":"<script>","time":155,"sequence":2}"#,
        r#"{"event":"node_fenced","node":0,"reason":"<script>","time":155,"sequence":2}"#,
        r#"{"event":"recovery_started","generation":1,"epoch":1,"step":7,"time":155,"sequence":3}"#,
        r#"{"event":"recovery_completed","generation":1,"epoch":1,"step":7,"rebuild_seconds":3,"time":160,"sequence":4}"#,
        r#"{"event":"job_finished","status":"succeeded","message":"","time":200}"#,
        r#"{"event":"cut_sho"#,
    ];
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, log.join("\r\n")).unwrap();
    let page = read_stdout("report --output -", Some(file.path()));
    for (name, time) in [
        ("Useful computing", "68.0 s"),
        ("Lost work and detection", "15.0 s"),
        ("Recovery", "5.00 s"),
        ("Start-up", "10.0 s"),
    ] {
        assert!(
            page.contains(&format!("<td>{name}</td><td class=\"number\">{time}</td>")),
            "{name}: {page}"
        );
    }
    assert!(page.contains("<dt>Failures</dt><dd>1</dd>"));
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script"));

    assert!(page.contains(">80 s</text>") && page.contains("0:00:55.000"), "{page}");

    let first_ranks = [1, 2].map(|pid| {
        format!(
            r#"{{"event":"rank_started","rank":0,"node":0,"pid":{pid},"generation":0,"time":1}}"#
        )
    });
    std::fs::write(&file, first_ranks.join("\n")).unwrap();
    expect_refusal("report --output -", Some(file.path()), "belong to 2 jobs");
    std::fs::write(&file, "digest 0123\n").unwrap();
    expect_refusal("report --output -", Some(file.path()), "not a respare event log");
}

#[test]
fn report_adds_up_the_jobs_of_a_campaign() {
    let format_log = |job: &str, start_hour: u32| {
        [
            (0, r#""node_started","node":2,"pid":1,"address":"127.0.0.1:1""#),
            (0, r#""role_assigned","node":0,"role":"worker","stripe":0,"ranks":[0],"sequence":0"#),
            (0, r#""role_assigned","node":1,"role":"parity","stripe":0,"ranks":[],"sequence":1"#),
            (
                0,
                &format!(
                    r#""job_identified","job":"{job}","command":["ocean"],"slurm_job":{start_hour}"#
                ),
            ),
            (0, &format!(r#""rank_started","rank":0,"node":0,"pid":{start_hour},"generation":0"#)),
            (1, r#""job_started","sequence":2"#),
            (2, r#""node_fenced","node":2,"reason":"silent","sequence":3"#),
            (4, r#""job_finished","status":"succeeded","message":"""#),
        ]
        .map(|(hour, fields)| {
            format!("{{\"event\":{fields},\"time\":{}}}\n", 3600 * (start_hour + hour))
        })
        .concat()
    };
    let directory = tempfile::tempdir().unwrap();
    let [first, second] = ["first", "second"].map(|name| directory.path().join(name));
    std::fs::write(&first, format_log("a", 1) + &format_log("<b>", 6)).unwrap();
    std::fs::write(&second, format_log("c", 12)).unwrap();
    let page = read_stdout(&format!("report --output - {}", second.display()), Some(&first));
    for expected in [
        "<h1>Campaign of 3 jobs</h1>",
        "<dt>Node-hours</dt><dd>30.00</dd>",
        "<dt>Useful node-hours</dt><dd>9.00</dd>",
        "<dt>Failures</dt><dd>3</dd>",
        "\"#job-1\">&lt;b&gt; (Slurm job 6)</a>",
    ] {
        assert!(page.contains(expected), "{expected}: {page}");
    }
}

#[test]
fn tail_prints_unsaved_stdout_and_marks_a_rollback() {
    let command = create_ocean_command(u64::MAX / 2).with_option("--checkpoint-interval", "1h");
    let mut job = command.with_option("--ranks", 2).start().unwrap();
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. })).unwrap();
    let directory = job.get_output_directory().to_owned();
    let status = read_json("status --json --output-directory", Some(&directory));
    let nodes = status["nodes"].as_array().unwrap();
    assert!(nodes.iter().all(|node| node["host"].as_str().is_some_and(|name| !name.is_empty())));
    assert!(nodes.iter().any(|node| node["available_memory_bytes"].as_u64() > Some(0)), "{status}");
    expect_refusal("tail --rank 2 --output-directory", Some(&directory), "last rank is 1");

    let mut tail = Command::new(get_binary("respare"));
    tail.args(["tail", "--lines", "1000", "--output-directory"]).arg(&directory);
    let mut tail = tail.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines().map(Result::unwrap);
    let unsaved_line = lines.find(|line| line.starts_with("step   2000")).unwrap();
    job.signal_node(job.get_cluster().list_workers(0)[0], Signal::KILL).unwrap();
    assert!(lines.any(|line| line.starts_with("==> respare: rollback to epoch")));
    assert!(lines.by_ref().take(10).any(|line| line == unsaved_line));
    read_stdout("stop --signal TERM --output-directory", Some(&directory));
    lines.for_each(drop);
    assert!(tail.wait().unwrap().success());
}

#[test]
fn report_names_the_job_its_failed_hosts_and_its_final_protection() {
    let mut job = start_until_saved(&create_ocean_command(u64::MAX / 2).with_option("--spares", 0));
    let node = job.get_cluster().list_workers(0)[1];
    job.signal_node(node, Signal::KILL).unwrap();
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. })).unwrap();
    let log = std::fs::read(job.get_directory().join("events.jsonl")).unwrap();
    // A record that a crash has torn, with another host's record behind it on the same line.
    let torn_line = format!(
        r#"{{"event":"epoch_sa{{"event":"host_identified","node":{node},"host":"n<7>","time":1e9}}"#
    );
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, [torn_line.as_bytes(), b"\n\0\xff\n", &log].concat()).unwrap();
    let page = read_stdout("report --output -", Some(file.path()));
    for expected in [
        "<h1>respare-ocean not finished",
        "--state-size 256KiB",
        "Hosts of lost nodes: n&lt;7&gt;",
        "At the end, stripe 0 had reduced protection",
        "this page omits: ",
        "<dt>Failures</dt><dd>1</dd>",
    ] {
        assert!(page.contains(expected), "{expected}: {page}");
    }
}

#[test]
fn path_that_is_not_utf8_is_named() {
    use std::os::unix::ffi::OsStrExt;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(std::ffi::OsStr::from_bytes(b"caf\xe9"));
    std::fs::create_dir(&path).unwrap();
    for (option, expected) in
        [(Some("--output-directory"), "--output-directory"), (None, "the current directory")]
    {
        let mut command = Command::new(get_binary("respare"));
        command.args(["run", "--ranks", "1"]);
        match option {
            Some(option) => command.arg(option).arg(&path),
            None => command.current_dir(&path),
        };
        let stderr = String::from_utf8(command.arg("true").output().unwrap().stderr).unwrap();
        assert!(
            stderr.contains(expected) && stderr.contains("caf\\xE9\" is not valid UTF-8"),
            "{stderr}"
        );
    }
}

#[test]
fn join_says_what_it_waits_for() {
    let arguments =
        "agent --join --ranks 1 --unrecoverable-timeout 1s --output-directory absent -- true";
    expect_refusal(
        arguments,
        None,
        "--join waits up to 1s for a running job: no job has started in absent",
    );
}

#[test]
fn drain_fails_if_a_failure_takes_the_last_spare() {
    let command = create_ocean_command(1 << 60)
        .with_option("--spares", 1)
        .with_option("--failure-timeout", "30s");
    let job = start_until_saved(&command);
    let workers = job.get_cluster().list_workers(0);
    // The stopped worker holds up the drain's epoch, and its death then takes the spare.
    job.signal_node(workers[0], Signal::STOP).unwrap();
    let (directory, arguments) =
        (job.get_output_directory().to_owned(), format!("drain {} --output-directory", workers[1]));
    std::thread::scope(|scope| {
        scope.spawn(|| expect_refusal(&arguments, Some(&directory), "no spare is left"));
        while !read_stdout("status --output-directory", Some(&directory)).contains("draining") {
            std::thread::sleep(Duration::from_millis(50));
        }
        job.signal_node(workers[0], Signal::KILL).unwrap();
    });
}
