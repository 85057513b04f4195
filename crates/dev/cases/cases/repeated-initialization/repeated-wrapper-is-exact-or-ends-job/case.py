import compile_and_compare as case

# While it exists, a repeated script waits, so that its changes follow the reset.
GATE_PATH = case.work_directory / "wrapper-gate"
# No image of a wrapper can give the program its pipe again, so a restore repeats the script.
PROLOGUE = f'exec 9<<< ""; wait_for_start() {{ until [ -e started ] && [ ! -e "{GATE_PATH}" ]; do sleep 0.02; done; }}; '
# Each script, a pattern of the file that the resumed epoch has and the start of its text, and the job's error.
VARIANTS = {
    "rotation": ('echo 1 > log; "$0" "touch started" & wait_for_start; mv log log.1; echo new > log; wait',
                 "log", "new\n", 'has replaced or removed "log.1" a second time'),
    "replacement": ('"$0" "touch started" & wait_for_start; echo $RESPARE_GENERATION > copy; wait',
                    "copy", "0\n", 'has replaced or removed "copy" a second time'),
    "finished-writer": (('(wait_for_start; echo 1 >> log; echo 2 >> log) & writer=$!; (tail -s 0.02 --pid $writer -f /dev/null; '
                        'echo done > done) & "$0" "touch started"; wait'), "done", "done\n", 'appends to "log" a second time'),
    "same-content": ('"$0" "touch started" & wait_for_start; echo running > status; wait', "status", "running\n", None),
    "monitor": (('(wait_for_start; while :; do sleep 0.05 >> samples; date +%N > heartbeat; echo 1 >> samples; done) & '
                '"$0" "touch started"; kill $!'), "samples", "1\n" * 10, None),
    "orphan-of-step": ('"$0" "(sleep 0.1; echo 1 >> log) &" "(sleep 0.1; echo 2 >> log) &"; until grep -q 2 log; do sleep 0.02; done',
                       "log", "1\n", None),
    "variable": ('export OUT=out.$$; "$0" \'echo 1 > $OUT\'; cp $OUT final', "out.*", "1\n", 'has given OUT a value without "out.'),
    "unused-variable": ('export RUN=run.$$; "$0" "echo 1 > out"; cp out final', "out", "1\n", None),
    "renamed-log": ('exec >> log; echo 1; "$0" "mv log old"; echo 2', "old", "1\n", 'has opened "log" in its wrapper script'),
    "renamed-directory": ('mkdir new; cd new; echo 1 > log; env -C .. "$0" "mv new run"; echo 2 >> log',
                          "run/log", "1\n", 'has opened "new" in its wrapper script'),
    "read-only-directory": ('mkdir input; echo 1 > input/file; chmod 555 input; "$0" true; [ $(stat -c %a input) = 555 ]',
                            "input/file", "1\n", None),
}

model = case.compile_source(uses_api=True)
for variant in case.select_variants(" ".join(VARIANTS)):
    script, pattern, expected_text, error_text = VARIANTS[variant]
    job = case.start_job(variant, ["bash", "-c", PROLOGUE + script, model], ["--snapshot", "regions"], rank_count=1,
                         interval="100ms", gate_steps=[15])

    def read_texts(job=job, pattern=pattern):
        try:
            return [path.read_text() for path in job.output_directory.glob(pattern)]
        except FileNotFoundError:  # The publisher has just renamed it.
            return []

    case.require_precondition(job.wait_until(lambda start=expected_text: "".join(read_texts()).startswith(start)), job.get_stderr_tail())
    if not case.is_control:
        case.require_precondition(job.wait_for_saved_step(15), job.get_stderr_tail())
        GATE_PATH.touch()
        job.kill_node(job.get_live_nodes("worker")[0])
        job.wait_until(lambda job=job: job.read_events("recovery_completed"))
        GATE_PATH.unlink()
        job.wait_until(lambda job=job: job.count_epochs_after_recovery(1) > 2)
    status, _ = case.get_job_result(job)
    if error_text and not case.is_control:
        case.compare_values(variant, (2, True, [expected_text]), (status, error_text in job.stderr_path.read_text(), read_texts()))
    else:
        case.compare_values(variant, 0, status)
case.exit_with_result()
