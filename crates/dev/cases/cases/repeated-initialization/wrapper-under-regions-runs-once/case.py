import pathlib
import tempfile

import compile_and_compare as case

# A background process waits for it, and so has work left at both failures.
GATE_PATH = case.work_directory / "wrapper-gate"
# The build directory is not temporary in CI.
input_directory_owner = tempfile.TemporaryDirectory(dir=case.build_directory)
INPUT_DIRECTORY = pathlib.Path(input_directory_owner.name)
INSPECT = f"cd {INPUT_DIRECTORY}; readlink link; cat private; test -e new && echo new; test -f removed && echo removed"
# Each rank has its own directory, whose name no second run would choose.
PROLOGUE = (f'echo wrapper started >&2; cd $(mktemp -d run.XXXXXX); wait_for_gate() {{ while [ -e "{GATE_PATH}" ]; do sleep 0.02; done; }}; '
            'wait_for_step() { until [ -e stepped ]; do sleep 0.02; done; }; ')
START = "pwd; umask; ulimit -Ss; ulimit -Sn; nice; grep SigIgn /proc/self/status; echo $VALUE"
# Each script, and the files of each rank's directory at its end.
VARIANTS = {
    "start": ((f'umask 027; ulimit -Ss 4096 -Sn 777; trap "" USR2; export VALUE=$RANDOM.$$; exec nice -n 1 "$0" "{START}; echo $$" '
               '"echo \\$VALUE > value; [ -s value ]; echo \\$? > value"'), {"value": "0\n"}),
    "loop": (('(wait_for_step; for i in 1 2; do echo $i >> log; echo line $i; done; wait_for_gate; echo 3 >> log; echo line 3) & '
              '"$0" true "touch stepped"; wait'), {"log": "1\n2\n3\n", "stepped": ""}),
    "open-log": (('(wait_for_step; mv stepped moved; echo 1; wait_for_gate; echo 2) > log & "$0" true "touch stepped"; wait'),
                 {"log": "1\n2\n", "moved": ""}),
    "inputs": (('echo $$ > counter; head -c 17M /dev/urandom > large; mkdir old; cp "$0" model; exec >> log; echo 1; '
                './model "cat counter; echo 0 > counter; cksum large; ls -d old" "rm -r large old model; mv log renamed"; echo 2'),
               {"counter": "0\n", "renamed": "1\n2\n"}),
    "outside": ((f'value=$(readlink {INPUT_DIRECTORY}/link); [ -e {INPUT_DIRECTORY}/new ] && value=new; '
                 f'"$0" "echo $value; {INSPECT}" "touch stepped"; echo $value > value'), {"value": "first\n", "stepped": ""}),
    "temporary": (('work=$(mktemp -d); echo $$ >> $work/input; ln -s $work link; "$0" "cat link/input" "touch stepped"; '
                   '[ $(cat $work/input) = $$ ] && rm -r $work link'), {"stepped": ""}),
}
# What the last epoch before the first failure must have.
SAVED_FILES = {"start": ("value", "0\n"), "loop": ("log", "1\n2\n"), "open-log": ("log", "1\n"), "inputs": ("renamed", "1\n")}

model = case.compile_source(uses_api=True)
for variant in case.select_variants(" ".join(VARIANTS)):
    script, expected_files = VARIANTS[variant]
    GATE_PATH.touch()
    (INPUT_DIRECTORY / "new").unlink(missing_ok=True)
    (INPUT_DIRECTORY / "link").unlink(missing_ok=True)
    (INPUT_DIRECTORY / "link").symlink_to("first")
    (INPUT_DIRECTORY / "removed").touch()
    (INPUT_DIRECTORY / "private").touch(mode=0o600)
    job = case.start_job(variant, ["bash", "-c", PROLOGUE + script, model], ["--snapshot", "regions"], interval="100ms", gate_steps=[15])
    name, text = SAVED_FILES.get(variant, ("stepped", ""))

    def is_saved(job=job, name=name, text=text):
        return [path.read_text() for path in job.output_directory.glob(f"run.*/{name}")] == [text] * 2

    case.require_precondition(job.wait_until(is_saved) and job.wait_for_saved_step(15), job.get_stderr_tail())
    (INPUT_DIRECTORY / "new").touch()
    (INPUT_DIRECTORY / "removed").unlink()
    (INPUT_DIRECTORY / "private").write_text(variant)
    (INPUT_DIRECTORY / "link").unlink()
    (INPUT_DIRECTORY / "link").symlink_to("second")
    for recovery_count in [] if case.is_control else [1, 2]:
        job.kill_node(job.get_live_nodes("worker")[0])
        if not job.wait_until(lambda job=job, count=recovery_count: job.count_epochs_after_recovery(count) > 1):
            break
    GATE_PATH.unlink()
    status, stdout = case.get_job_result(job)
    files = [{path.name: path.read_text() for path in directory.iterdir() if path.is_file()} for directory in job.output_directory.glob("run.*")]
    expected_lines = sorted(["line 1", "line 2", "line 3"] * 2) if variant == "loop" else []
    case.compare_values(variant, (0, 2, [expected_files] * 2, expected_lines),
                        (status, job.stderr_path.read_text().count("wrapper started"), files, sorted(stdout.splitlines())))
case.exit_with_result()
