from compile_and_compare import *

model = compile_source(uses_api=True)


def run_verify(name, options, arguments):
    return subprocess.run([respare, "verify", "--ranks", "2", "--restores", "2", "--snapshot", "regions", *options, "--",
                           model, *arguments], cwd=create_directory(name), stdin=subprocess.DEVNULL,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=50, check=False)


for index, label in enumerate(["heat content"] if is_control else ["soil moisture memory", "elapsed model days", "Ice fraction"]):
    result = run_verify(f"label-{index}", [], [label])
    print("\n".join(f"  {line}" for line in result.stdout.splitlines()[-4:]))
    compare_values(f"exit status for the unregistered value {label!r}", 1, result.returncode)

outside_path = create_directory("outside") / "restart.txt"
outside_path.write_text("the user's restart\n")
os.environ["TMPDIR"] = str(create_directory("temporary"))
if any(outside_path.is_relative_to(directory) for directory in ("/tmp", "/var/tmp")):
    print("outside file: skipped, because TMPDIR is inside /tmp or /var/tmp, which are never staged")
else:
    run_verify("launch", ["--method", "kill" if is_control else "step"], ["heat content", outside_path])
    compare_values("outside file", "the user's restart\n", outside_path.read_text())
exit_with_result()
