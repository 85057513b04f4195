use std::process::Command;

use super::*;
use crate::report::{Problem, Report};

/// Compares directories with one file `name`: the expected one, the actual one and the repetitions.
fn compare_files(name: &str, contents: &[impl AsRef<[u8]>], filter: &Filter) -> Comparison {
    let parent = tempfile::tempdir().unwrap();
    let directories = Vec::from_iter(contents.iter().enumerate().map(|(index, content)| {
        let directory = parent.path().join(index.to_string());
        fs::create_dir_all(directory.join(name).parent().unwrap()).unwrap();
        fs::write(directory.join(name), content).unwrap();
        directory
    }));
    let output =
        compare_outputs(&directories[0], &directories[1], &directories[2..], filter).unwrap();
    if output.logs.get_verdict() == Verdict::Empty { output.data_files } else { output.logs }
}

fn compare_logs(contents: &[impl AsRef<[u8]>]) -> Comparison {
    compare_files("log", contents, &Filter::default())
}

#[track_caller]
fn check_accepted(comparison: &Comparison) {
    assert!(comparison.get_verdict() <= Verdict::Exact, "{comparison:#?}");
}

/// Checks that `contents` are inconclusive, and that `--trust-labels` accepts them and lists `expected_text`.
#[track_caller]
fn check_needs_trust(contents: &[impl AsRef<[u8]>], expected_text: &str) {
    let comparison = compare_logs(contents);
    assert_eq!(comparison.get_verdict(), Verdict::Inconclusive, "{comparison:#?}");
    let mut filter = Filter::default();
    filter.trusts_labels = true;
    let comparison = compare_files("log", contents, &filter);
    check_accepted(&comparison);
    assert!(comparison.assumed.concat().contains(expected_text), "{comparison:#?}");
}

#[test]
fn timing_does_not_hide_a_value_on_its_line() {
    let compare =
        |actual| compare_logs(&["a\nenergy 0.5 cpu 0.1\n", actual, "a\nenergy 0.5 cpu  12\n"]);
    let comparison = compare("a\nenergy 0.5 cpu 0.3\n");
    check_accepted(&comparison);
    assert_eq!(comparison.varying, [r#"log, line 2: "energy 0.5 cpu 0.1""#]);
    for (actual, expected) in [
        ("a\nenergy 0.6 cpu 0.3\n", "log, line 2: expected \"energy 0.5"),
        ("a\nenergy NaN cpu 0.3\n", "log, line 2: expected \"energy 0.5"),
        ("a\nenergy 0.5 cpu 0.1\nb\n", "log, line 3: expected no such line"),
        ("a\n", "got no such line"),
        ("a \nenergy 0.5 cpu 0.1\n", "log, line 1"),
        ("a\nenergy 0.5 cpu 0.1", "<end of file>"),
    ] {
        let differences = compare(actual).differences;
        assert!(differences.concat().contains(expected), "{actual:?}: {differences:?}");
    }
}

#[test]
fn duration_is_compared_if_plain_runs_agree_on_nanoseconds() {
    for (expected, is_compared) in [
        ("CPU time = 47.118264093812345", true),
        ("wall time 0.47118264093812D+02 s", true),
        ("CPU time = 47.120000000000000", false),
        ("CPU time = 47.119998931884766", false),
        ("CPU time = 47.118264", false),
        ("wall time per step = 1.666666666666667", false),
        ("mean CPU time = 6.731428571 s", false),
        ("CPU time = 9.5367431640625E-007", false),
        ("CPU time = 3.814697265625 us", false),
        ("CPU time = 33.333333333333 %", false),
        ("memory usage = 123.45703125", false),
    ] {
        let number = expected.split(' ').find(|word| word.contains('.')).unwrap();
        let actual = expected.replace(number, "5.5");
        let comparison = compare_logs(&[expected, &actual, expected]);
        let counts = (comparison.differences.len(), comparison.resource_differences.len());
        assert_eq!(counts, if is_compared { (1, 0) } else { (0, 1) }, "{expected}");
    }
}

#[test]
fn timing_on_which_plain_runs_agree_needs_trust() {
    let format_table = |reading: &str, kernel: &str, calls: u32| {
        format!(
            "Elapsed CPU time profile:\n\n  Reading ....  {reading}   {calls} calls\n  Kernel .....  {kernel}   7 calls\n"
        )
    };
    let list_runs =
        |actual| [format_table("0.001", "8.154", 3), actual, format_table("0.001", "8.377", 3)];
    check_needs_trust(&list_runs(format_table("0.039", "9.001", 3)), "0.039");
    assert_eq!(compare_logs(&list_runs(format_table("0.001", "9.001", 4))).differences.len(), 1);
    for (expected, actual) in [
        ("Elapsed time: 2 seconds\n", "Elapsed time: 3 seconds\n"),
        ("Total wall time: 0:00:27\n", "Total wall time: 0:00:41\n"),
        ("memory usage 1234\n", "memory usage 1235\n"),
    ] {
        check_needs_trust(&[expected, actual, expected], actual.trim_end());
    }
}

#[test]
fn timing_that_varies_on_another_line_of_its_pattern_is_accepted() {
    let format_log = |first, energy| format!("energy 1 took {first}\nenergy {energy} took 0.1\n");
    let list_runs = |energy| {
        let actual = format_log("0.2", energy).replace("took 0.1", "took 0.9");
        [format_log("0.2", 2), actual, format_log("0.3", 2)]
    };
    check_accepted(&compare_logs(&list_runs(2)));
    assert_eq!(compare_logs(&list_runs(3)).get_verdict(), Verdict::Different);
}

#[test]
fn breakdown_of_a_total_time_needs_no_heading() {
    let format_log = |total_label: &str, digit: u32, mixing: &str, last_line: &str| {
        format!(
            "{total_label:14}  14.50394{digit}\nStart-up         0.25876{digit}\nDynamics         3.55050{digit}\n\
             (CO2 tracer)     0.49503{digit}\nMixing           {mixing}\n{last_line}"
        )
    };
    let compare = |total_label, last_lines: [&str; 3]| {
        let runs = [(1, "0.000001"), (2, "0.000004"), (3, "0.000002")].into_iter().zip(last_lines);
        compare_logs(&Vec::from_iter(
            runs.map(|((digit, mixing), line)| format_log(total_label, digit, mixing, line)),
        ))
    };
    check_accepted(&compare("Total runtime", [""; 3]));
    assert!(compare("Total mass", [""; 3]).nondeterministic.concat().contains("Total mass"));
    for format_result in [
        |digit| format!("Energy          15.00000{digit}\n"),
        |digit| format!("Energy          -1.00000{digit}\n"),
        |digit| format!("Energy          1.000000{digit}\n"),
        |digit| format!("Energy 1.{digit}       1.000000\n"),
        |digit| format!("\nEnergy           1.00000{digit}\n"),
    ] {
        let lines = [1, 2, 3].map(format_result);
        let comparison = compare("Total runtime", lines.each_ref().map(String::as_str));
        assert!(comparison.nondeterministic.concat().contains("Energy"), "{comparison:?}");
    }
    let [expected, wrong] = ["Energy           1.234567\n", "Energy           1.234568\n"];
    assert_eq!(compare("Total runtime", [expected, wrong, expected]).differences.len(), 1);
}

#[test]
fn varying_result_below_a_timing_table_is_nondeterministic() {
    let compare = |rest: &str| {
        let table = "Timing breakdown\nSolver     1.25{}\nHalo      10.50{}\n";
        compare_logs(&["1", "2", "3"].map(|digit| [table, rest].concat().replace("{}", digit)))
    };
    for rest in
        ["\nfinal energy = 1.2345678{}\n", "final energy = 1.2345678{}\n", "done\nmass 7.00{}\n"]
    {
        let comparison = compare(rest);
        assert_eq!(comparison.nondeterministic.len(), 1, "{rest}: {comparison:#?}");
    }
    for rest in [
        "\nTotal     11.75{}\n",
        "Output and restart 0.50{}\n",
        "\nfirst part of it 1.{} 2\nsecond part      2.{} 3\nthird part       3.{} 4\n",
    ] {
        check_accepted(&compare(rest));
    }
}

#[test]
fn uuid_is_accepted_only_if_plain_runs_vary_in_it() {
    let [first, second, third] = [
        "0b1f7c52-9e3d-4a66-8c11-5d2e7f90ab34",
        "12345678-1e10-4000-a000-000000000dec",
        "fedcba98-7654-4321-bfed-cba987654321",
    ]
    .map(|uuid| format!(":uuid = \"{uuid}\" 0.5\n"));
    check_accepted(&compare_logs(&[&first, &second, &third]));
    assert_eq!(compare_logs(&[&first, &second, &first]).get_verdict(), Verdict::Different);
    let changed_value = second.replace("0.5", "0.6");
    assert_eq!(compare_logs(&[&first, &changed_value, &third]).get_verdict(), Verdict::Different);
}

#[test]
fn printed_options_exclude_what_varies_between_plain_runs() {
    for (name, format, expected_option, expected_value) in [
        ("log", "step 1 kept\n  step 1 (seed) {}\n", "--ignore-lines", r"^\s*step.*\(seed\).*"),
        ("log", "kept 1\n:source = x{}y\n", "--ignore-lines", r"^\s*:source ="),
        ("ids[1]", "{}\n", "--ignore-files", "ids[[]1[]]"),
    ] {
        let contents = ["1", "2", "3"].map(|number| format.replace("{}", number));
        let exclusions = compare_files(name, &contents, &Filter::default()).exclusions;
        assert_eq!(exclusions, [(expected_option, expected_value.to_owned())]);
        let (values, no_values) = (&[expected_value.to_owned()][..], &[][..]);
        let (lines, files) = if name == "log" { (values, no_values) } else { (no_values, values) };
        check_accepted(&compare_files(
            name,
            &contents,
            &Filter::new(lines, files, &[], false).unwrap(),
        ));
    }
    // A difference that only a restore causes gets no such offer.
    assert!(compare_logs(&["seed 1\n", "seed 2\n", "seed 1\n"]).exclusions.is_empty());
}

#[test]
fn dates_and_resource_usage_are_accepted() {
    for contents in [
        [
            "Thursday - January 7, 2027 - 11:59:42 PM\n",
            "Thursday - January 7, 2027 - 11:59:59 PM\n",
            "Friday - January 8, 2027 - 12:00:09 AM\n",
        ],
        ["on  7Jan2027 at 23: 9:15\n", "on  7Jan2027 at 23: 9:28\n", "on  7Jan2027 at 23:10: 1\n"],
        ["Total wall time: 0:00:27\n", "Total wall time: 0:00:41\n", "Total wall time: 0:00:28\n"],
        ["VmSize = 1,467.5898\n", "VmSize = 967.5898\n", "VmSize = 1,467.6012\n"],
        ["solver : 58.10s CPU\n", "solver : 1m 3.20s CPU\n", "solver : 57.90s CPU\n"],
    ] {
        check_accepted(&compare_logs(&contents));
        let strict = compare_files("log", &contents, &Filter::new(&[], &[], &[], true).unwrap());
        assert_eq!(strict.differences.len() + strict.nondeterministic.len(), 1, "{strict:?}");
    }
}

/// Returns the report on three runs that write `contents` to `name`, and optionally `states` to a data file.
fn create_report(name: &str, contents: [&str; 3], states: Option<[&str; 3]>) -> Report {
    let runs = [0, 1, 2].map(|index| {
        let run = tempfile::tempdir().unwrap();
        fs::write(run.path().join(name), contents[index]).unwrap();
        states.inspect(|states| fs::write(run.path().join("state"), states[index]).unwrap());
        run
    });
    let repetitions = [runs[2].path().to_owned()];
    let output =
        compare_outputs(runs[0].path(), runs[1].path(), &repetitions, &Filter::default()).unwrap();
    let mut report = Report::default();
    report.add_differences(Problem::WrongImageRestore, &output);
    report.add_unchecked_parts(&output);
    report
}

#[test]
fn data_files_and_logs_have_separate_verdicts() {
    let (equal, wrong) = (["1\n"; 3], ["1\n", "2\n", "1\n"]);
    let varying = ["solver 0.31\n", "solver 0.32\n", "solver 0.33\n"];
    let memory = ["VmSize = 1,467.5898\n", "VmSize = 967.5898\n", "VmSize = 1,467.5898\n"];
    for (name, contents, states, expected) in [
        ("model.log", varying, Some(equal), "equal\nLogs: inconclusive\nFAILED"),
        ("model.log", memory, Some(equal), "equal\nLogs: inconclusive\nFAILED"),
        ("model.log", equal, Some(equal), "equal\nLogs: equal\nOK: the program"),
        ("model.log", wrong, Some(equal), "equal\nLogs: different\nFAILED"),
        ("model.log", varying, Some(wrong), "different\nLogs: inconclusive\nFAILED"),
        ("model.log", varying, None, "none\nLogs: inconclusive\nFAILED"),
        ("model.log", memory, None, "none\nLogs: inconclusive\nFAILED"),
        ("catalog.csv", varying, Some(equal), "inconclusive\nLogs: none\nFAILED"),
        ("catalog.csv", memory, Some(equal), "inconclusive\nLogs: none\nFAILED"),
    ] {
        let report = create_report(name, contents, states);
        assert!(report.to_string().contains(&format!("Data files: {expected}")), "{report}");
        assert_eq!(report.has_passed(), expected.contains("OK"), "{report}");
    }
}

#[test]
fn varying_result_is_not_taken_for_a_timing() {
    for format_log in [
        |value| format!("step 1 time 0.5 energy 1.{value}\n"),
        |value| format!("energy 1.{value} time 0.5\n"),
        |value| format!("wall time 0.{value}\nenergy 1.{value}\n"),
        |value| format!("2027-01-07 23:00:0{value} energy 1.{value}\n"),
        |value| format!("wall shear 1.5, flux 1.{value}\n"),
    ] {
        let comparison = compare_logs(&[1, 2, 3].map(format_log));
        assert!(comparison.nondeterministic.concat().contains(" 1."), "{comparison:?}");
    }
}

/// Returns the comparison of three runs that differ only in the number that replaces `{}` in `template`.
fn compare_varying_number(template: &str) -> Comparison {
    compare_logs(
        &["13.970005877", "12.250000001", "13.970005921"].map(|it| template.replace("{}", it)),
    )
}

#[test]
fn result_beside_a_colon_or_a_similar_word_is_nondeterministic() {
    for template in [
        "step 19: {}\n",
        "step 19:{}\n",
        "rank 0: {}\n",
        "time 3600: {}\n",
        "time step = {}\n",
        "time-averaged flux {}\n",
        "model time {}\n",
        "section transport {}\n",
        "update {}\n",
        "wind speed {} m/s\n",
        "transport {} m3/s\n",
        "runoff {} kg/s\n",
        "luminosity {} erg/s\n",
        "precipitation {} mm/day\n",
        "sediment load {}\n",
        "wall shear {}\n",
        "energy imbalance {}\n",
        "Mar {}\n",
        "temperature profile {}\n",
        "temperature profile\n{}\n",
        "clockwise circulation\n{}\n",
        "running on 4 CPUs\n{}\n",
        "wall time limit = 3600\n{}\n",
    ] {
        let comparison = compare_varying_number(template);
        assert!(!comparison.nondeterministic.is_empty(), "{template}: {comparison:#?}");
    }
}

#[test]
fn labelled_timing_is_accepted() {
    for template in [
        "solver_time={}\n",
        "ExecutionTime = {}\n",
        "time (min, max): {} {}\n",
        "rank 0: {} s\n",
        "wall {}\n",
        "Mop/s total = {}\n",
        "FOM = {} (z/s)\n",
        "2027-01-07T23:00:{}Z\n",
        "{} timesteps/s\n",
        "elapsed on rank 0: {}\n",
        "elapsed 1:{}\n",
        "2027-01-07T23:00:{}\n",
        "MPI task timing breakdown:\nPair {}\n",
        "Nonlinear model elapsed CPU time profile, Grid: 01\nReading {}\n",
    ] {
        check_accepted(&compare_varying_number(template));
    }
    check_accepted(&compare_logs(&["Jan 7 23:58\n", "Jan 7 23:59\n", "Jan 8 00:01\n"]));
}

#[test]
fn text_in_latin_1_is_compared_by_field_and_differs_from_utf_8() {
    let format_log = |unit: &[u8], time: &[u8]| [b"20 ", unit, b"C\nwall time ", time].concat();
    let compare = |unit| {
        compare_logs(&[
            format_log(b"\xb0", b"1"),
            format_log(unit, b"2"),
            format_log(b"\xb0", b"3"),
        ])
    };
    check_accepted(&compare(b"\xb0"));
    for unit in [&b"\xb1"[..], "\u{b0}".as_bytes(), "\u{ffff}\u{b0}".as_bytes()] {
        assert_eq!(compare(unit).get_verdict(), Verdict::Different, "{unit:?}");
    }
}

#[test]
fn lines_after_an_optional_line_are_still_compared() {
    let compare = |actual| compare_logs(&["a 1\nb 2\n", actual, "a 1\nload imbalance 7%\nb 2\n"]);
    check_accepted(&compare("a 1\nload imbalance 9%\nb 2\n"));
    assert!(compare("a 1\nb 3\n").differences.concat().contains("got \"b 3\""));
}

#[test]
fn patterns_exclude_lines_and_files() {
    let filter =
        Filter::new(&["^seed ".into()], &["./logs/".into(), "*.cpt".into()], &[], false).unwrap();
    let comparison = compare_files("log", &["seed 1\nx 1\n", "x 1\nseed a\nseed b\n"], &filter);
    check_accepted(&comparison);
    assert_eq!(comparison.excluded, ["log, 1 of 2 lines"]);
    for (name, difference_count) in [("logs/a", 0), ("run/state.cpt", 0), ("logs2/a", 1)] {
        assert_eq!(
            compare_files(name, &["1", "2"], &filter).differences.len(),
            difference_count,
            "{name}"
        );
    }
    assert!(Filter::new(&["(".into()], &[], &[], false).is_err());
}

#[test]
fn few_varying_bytes_are_ignored_and_their_neighbors_need_trust() {
    let change_byte =
        |offset: usize| Vec::from_iter((0..1000).map(|other| u8::from(other == offset)));
    let compare = |actual, repetition| compare_logs(&[vec![0; 1000], actual, repetition]);
    check_accepted(&compare(change_byte(0), change_byte(0)));
    check_needs_trust(&[vec![0; 1000], change_byte(7), change_byte(0)], "byte 7");
    assert_eq!(compare(change_byte(8), change_byte(0)).differences, ["log, from byte 8"]);
    assert_eq!(compare(vec![0; 999], change_byte(999)).differences, ["log, from byte 999"]);
    assert_eq!(compare(vec![0; 1000], vec![1; 1000]).nondeterministic, ["log, from byte 0"]);
}

/// Returns a file that `ncgen` writes in the format `kind`.
fn create_netcdf(kind: &str, time: &str, storage: &str, last_value: &str) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let source = format!(
        "netcdf model {{ dimensions: time = unlimited; x = 3; length = 8;
         variables: double zeta(time, x); zeta:units = \"m\"; {storage} int mask(x); char written(length);
         :history = \"Thursday - January 7, 2027 - {time} PM\";
         data: zeta = 1, 2, 3, 4, 5, {last_value}; mask = 1, 0, 1; written = \"{time}\"; }}"
    );
    fs::write(directory.path().join("model.cdl"), source).unwrap();
    let mut command = Command::new("ncgen");
    command.args(["-k", kind, "-o", "model.nc", "model.cdl"]).current_dir(directory.path());
    assert!(command.status().expect("ncgen is installed").success());
    fs::read(directory.path().join("model.nc")).unwrap()
}

#[test]
fn netcdf_files_are_compared_by_variable() {
    for kind in ["classic", "64-bit offset", "cdf5", "netCDF-4", "netCDF-4 classic model"] {
        // Other chunks move the data within the file.
        let storage = if kind.starts_with("netCDF") {
            "zeta:_ChunkSizes = 2, 2; zeta:_DeflateLevel = 1;"
        } else {
            ""
        };
        let compare = |actual_value, repeated_value, filter: &Filter| {
            let contents = [
                create_netcdf(kind, "11:09:42", "", "0.0"),
                create_netcdf(kind, "11:09:50", storage, actual_value),
                create_netcdf(kind, "11:10:02", "", repeated_value),
            ];
            compare_files("model.nc", &contents, filter)
        };
        let comparison = compare("0.0", "0.0", &Filter::default());
        check_accepted(&comparison);
        assert!(comparison.varying.concat().contains(":history"), "{kind}: {comparison:?}");
        let expected = ["model.nc, variable zeta, from index [1, 2]"];
        assert_eq!(compare("1e-300", "0.0", &Filter::default()).differences, expected, "{kind}");
        assert_eq!(compare("0.0", "7.0", &Filter::default()).nondeterministic, expected, "{kind}");
        check_accepted(&compare(
            "6.0",
            "7.0",
            &Filter::new(&[], &[], &["z*".into()], false).unwrap(),
        ));
    }
}

#[test]
fn truncated_netcdf_file_is_a_difference() {
    for kind in ["classic", "netCDF-4"] {
        let content = create_netcdf(kind, "11:09:42", "", "6.0");
        let comparison = compare_files(
            "model.nc",
            &[&content[..], &content[..content.len() / 2]],
            &Filter::default(),
        );
        assert_eq!(comparison.differences.len(), 1, "{comparison:?}");
    }
}
