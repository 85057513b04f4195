from compile_and_compare import *

model = compile_source(options=["-DSTEP_COUNT=40"])
first_port = int(os.environ.get("FIRST_PORT", "29120"))
addresses = [f"127.0.0.1:{first_port + index}" for index in range(5)]
secret_path = work_directory / "secret"
secret_path.touch(0o600)
secret_path.write_text(os.urandom(24).hex())
agents = []
for index in (0 if is_control else 1, 2, 3, 4):
    agents.append(subprocess.Popen(
        [respare, "agent", "--seeds", ",".join(addresses[:2]), "--listen", addresses[index], "--secret-file", secret_path,
         *["--ranks", "2", "--parity", "1", "--unrecoverable-timeout", "12s", "--"], model],
        cwd=create_directory(f"host-{index}"), stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
        stderr=(work_directory / "stderr").open("a")))
    atexit.register(terminate_process, agents[-1])
statuses = [agent.wait(60) for agent in agents]
print(*(work_directory / "stderr").read_text().splitlines()[-4:], sep="\n")
compare_values("exit statuses", [0] * 4, statuses)
exit_with_result()
