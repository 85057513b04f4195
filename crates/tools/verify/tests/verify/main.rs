//! Runs `respare verify` on a model with selectable defects.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use respare_driver::get_binary;

static MODEL: LazyLock<PathBuf> = LazyLock::new(|| {
    let package = Path::new(env!("CARGO_MANIFEST_DIR"));
    let model = Path::new(env!("CARGO_TARGET_TMPDIR")).join("verify-model");
    // Another process can be running an earlier copy.
    let new_model = model.with_extension(std::process::id().to_string());
    let mut compiler = Command::new("cc");
    compiler.args(["-Wall", "-Werror", "-I"]).arg(package.join("../../../include"));
    compiler.arg(package.join("tests/verify/model.c")).arg(get_binary("librespare.a"));
    assert!(compiler.args(["-lm", "-o"]).arg(&new_model).status().unwrap().success());
    fs::rename(new_model, &model).unwrap();
    model
});

/// Checks the exit status and that nothing is left behind, and returns stdout and stderr.
fn run_verify(options: &str, program: &Path, arguments: &str, expected_status: i32) -> String {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("work");
    fs::create_dir(&directory).unwrap();
    let output = Command::new(get_binary("respare"))
        .arg("verify")
        .args(options.split_whitespace())
        .args(if options.contains("--snapshot") { None } else { Some("--snapshot=regions") })
        .arg("--")
        .arg(program)
        .args(arguments.split_whitespace())
        .current_dir(&directory)
        .env("TMPDIR", &directory)
        .output()
        .unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(expected_status), "{text}");
    assert_eq!(fs::read_dir(directory).unwrap().count(), 0);
    text
}

#[track_caller]
fn check_report(
    options: &str,
    arguments: &str,
    expected_status: i32,
    expected_text: &str,
) -> String {
    let report = run_verify(options, &MODEL, arguments, expected_status);
    assert!(report.contains(expected_text), "{report}");
    report
}

#[test]
fn complete_programs_pass() {
    let expected = "Restored at steps 0, 1, 2, 3, 19, 38, 61, 86, 109, 122, 151, 166.\nData files: equal\nLogs: equal\nOK:";
    check_report("", "200", 0, expected);
    check_report("--ranks 2 --ranks-per-node 1", "200 files", 0, expected);
    check_report(
        "",
        "1 print-counter",
        0,
        "Restored at steps 0.\nData files: none\nLogs: equal\nOK:",
    );
    check_report("", "1", 1, "Restored at steps 0.\nFAILED: there is no output to compare");
}

#[test]
fn ocean_model_passes() {
    let arguments = "--state-size 256KiB --steps 30 --output-interval 10";
    assert!(
        run_verify("--ranks 3 --restores 2", &get_binary("respare-ocean"), arguments, 0)
            .contains("OK:")
    );
}

#[test]
fn first_differing_step_rank_and_region_are_named() {
    let expected = "The state first differs at step 151, after the restore at step 97:\n  \
                    rank 1, region \"flow\"\n  rank 1, region \"sum\"\nOutput";
    check_report("--ranks 2 --restores 1", "200 forget-counter", 1, expected);
}

#[test]
fn incomplete_restart_file_is_named() {
    let expected =
        "at step 151, after the restore at step 97:\n  rank 1, restart file \"pickup\"\n";
    check_report("--ranks 2 --restores 1", "200 files forget-counter", 1, expected);
}

#[test]
fn forgotten_accumulator_is_found_beside_timings() {
    let report = check_report(
        "",
        "40 forget-sum timings",
        1,
        "first:\n  means-0.bin, from byte 0\nState that differs",
    );
    assert!(!report.contains("The state first differs"), "{report}");
}

#[test]
fn timings_are_not_blamed_on_a_restore() {
    let expected = "plain runs too:\n  rank 0, region \"timer\"\nIgnored, because timings and dates differ here between plain runs too:\n  stdout/rank-0.log, line 1 and 3 more: \"step 9 flow";
    check_report("", "40 timings", 0, expected);
}

#[test]
fn wrong_number_with_a_resource_label_does_not_pass_beside_equal_data_files() {
    let (options, arguments) = ("--ranks 2 --restores 1", "40 forget-counter print-counter");
    check_report(options, arguments, 1, "Data files: equal\nLogs: inconclusive\nFAILED");
    check_report(&format!("{options} --trust-labels"), arguments, 0, "Accepted by --trust-labels");
}

#[test]
fn nondeterministic_program_does_not_pass() {
    check_report("", "40 random", 1, "exactness cannot be shown");
}

#[test]
fn checkpoint_that_changes_the_state_is_reported() {
    check_report("", "40 files perturb", 1, "checkpoints change even without a restore:\n");
}

#[test]
fn crash_after_a_restore_is_reported() {
    check_report(
        "",
        "40 crash",
        1,
        "0, 1, 2, 3.\nAfter the last of these restores, rank 0 was terminated",
    );
}

#[test]
fn write_outside_staging_is_reported() {
    check_report("", "5 escape", 1, "/escaped.txt\nFAILED: the program writes outside staging");
}

#[test]
fn empty_temporary_file_is_not_reported() {
    let (launch, temporary) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let output = Command::new(get_binary("respare"))
        .args([
            "verify",
            "--snapshot=regions",
            "--",
            "sh",
            "-c",
            ": > \"$TMPDIR/scratch\"; exec \"$0\" 5 print-counter",
        ])
        .arg(&*MODEL)
        .current_dir(launch.path())
        .env("TMPDIR", temporary.path())
        .output()
        .unwrap();
    assert!(temporary.path().join("scratch").exists());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

#[test]
fn unusable_programs_get_a_clear_error() {
    check_report("", "0", 1, "makes no checkpoint call");
    assert!(run_verify("", Path::new("true"), "", 1).contains("without initializing respare"));
    assert!(run_verify("", Path::new("/no/such/model"), "", 2).contains("not an executable file"));
}

#[test]
fn kills_accept_a_complete_program_and_list_its_timings() {
    let options =
        "--method kill --restores 3 --ranks 2 --failure-timeout 10s --events ignored --parity 9";
    let report =
        check_report(options, "400 slow timings", 0, "stdout/rank-1.log, line 1 and 39 more");
    assert!(report.starts_with("Restored at steps ") && report.contains("\nOK:"), "{report}");
}

#[test]
fn kills_reject_a_wrong_restore_beside_timings() {
    let options = "--method kill --restores 3 --ranks 2";
    let report =
        check_report(options, "400 slow timings forget-counter", 1, "means-1.bin, from byte");
    assert!(
        report.contains("FAILED: the program does not restore exactly")
            && !report.contains("means-0"),
        "{report}"
    );
}

#[test]
fn kills_compare_files_outside_the_launch_directory_and_leave_the_originals() {
    let parent = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [launch, scratch] = ["launch", "scratch"].map(|name| parent.path().join(name));
    fs::create_dir(&launch).unwrap();
    fs::create_dir_all(scratch.join("old")).unwrap();
    fs::write(scratch.join("means-1.bin"), "earlier!").unwrap();
    fs::write(scratch.join("old/restart"), "restart").unwrap();
    std::os::unix::fs::symlink(scratch.join("means-1.bin"), launch.join("means-1.bin")).unwrap();
    let script = r#"[ "$RESPARE_RANK" = 1 ] || rm -rf ../scratch/old; exec "$0" 400 slow "$1""#;
    for (defect, expected_status, expected_text) in
        [("none", 0, "\nOK:"), ("forget-counter", 1, "/scratch/means-1.bin, from byte")]
    {
        let output = Command::new(get_binary("respare"))
            .args("verify --snapshot=regions --method=kill --restores=3 --ranks=2".split(' '))
            .args(["--", "sh", "-c", script])
            .args([MODEL.as_os_str(), defect.as_ref()])
            .current_dir(&launch)
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(expected_status), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stdout).contains(expected_text), "{output:?}");
        assert_eq!(fs::read_to_string(scratch.join("means-1.bin")).unwrap(), "earlier!");
        assert_eq!(fs::read_to_string(scratch.join("old/restart")).unwrap(), "restart");
        assert_eq!(fs::read_dir(&scratch).unwrap().count(), 2);
    }
}

#[test]
fn kills_give_advice_for_each_cause() {
    let options = "--method kill --restores 2";
    check_report(options, "200 slow random", 1, "Fix the random seeds");
    check_report(options, "200 slow files perturb", 1, "FAILED: checkpoints change the output");
    check_report(options, "400 slow crash", 1, "fails after one");
    check_report("--method kill --ignore-files *", "200 slow", 1, "no output to compare");
    check_report("--method kill --restores 0", "5", 1, "before any epoch was restored");
}

#[test]
fn images_are_verified_by_kills_and_need_no_registration() {
    let options = "--snapshot auto --restores 2 --ranks 2 --trust-labels";
    let report =
        check_report(options, "400 slow timings peak-memory forget-counter forget-sum", 0, "\nOK:");
    assert!(
        report.starts_with("Restored at steps ") && report.contains("run 2, restored\n"),
        "{report}"
    );
    check_report("--snapshot image --method step", "5", 2, "cannot compare images");
}

#[test]
fn every_run_reads_the_same_stdin() {
    let directory = tempfile::tempdir().unwrap();
    let run_with_stdin = |options: &str| {
        let script =
            format!(r#"echo 200 | "$0" verify {options} --restores 1 -- "$1" 0 slow read-steps"#);
        let mut shell = Command::new("sh");
        shell.args(["-c", &script]).arg(get_binary("respare")).arg(&*MODEL);
        shell.current_dir(&directory).output().unwrap()
    };
    let output = run_with_stdin("--keep runs");
    assert!(output.status.success(), "{output:?}");
    let log = fs::read_to_string(directory.path().join("runs/1-plain/stdout/rank-0.log")).unwrap();
    assert!(log.contains("step 199 "), "{log}");
    // `respare run` refuses this program too.
    let output = run_with_stdin("--snapshot regions");
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("has a position in stdin"),
        "{output:?}"
    );
}
