from compile_and_compare import *

ram_directory, secret_path = create_directory("ram"), work_directory / "secret"
secret_path.touch(0o600)
secret_path.write_text(os.urandom(24).hex())
agent = subprocess.Popen(
    [respare, "agent", "--seeds", "127.0.0.1:29475", "--listen", "127.0.0.1:29475", "--secret-file", secret_path,
     "--ram-directory", ram_directory, "--ranks", "2", "--", compile_source("../../membership/first-of-two-seeds-down-refuses-job/model.c")],
    cwd=create_directory("launch"), stdin=subprocess.PIPE)
atexit.register(terminate_process, agent)


def wait_until(predicate):
    deadline = time.monotonic() + 20
    while not predicate() and time.monotonic() < deadline:
        time.sleep(0.001)
    return predicate()


require_precondition(wait_until(lambda: any(path.name != "removed-by-respare" for path in ram_directory.glob("*/*"))),
                     "the agent has not begun to copy stdin")
terminate_process(agent)
compare_values("the RAM directory is removed", True, wait_until(lambda: not any(ram_directory.iterdir())))
exit_with_result()
