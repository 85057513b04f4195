import subprocess

from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

# On tmpfs one file suffices, without a kill. On ext4 the names must exceed one block of a new staged directory.
FILE_COUNT = 100
OPERATIONS = "0 mkdir results\n"
OPERATIONS += "".join(f"0 put results/{index:060} wc 0 5 1\n" for index in range(FILE_COUNT))
ACTIONS = [("stdout", "true", "kill")]
COMMAND = "cat results/*" if IS_CONTROL else "tar c results"
WRAPPER = f'set -eo pipefail; "$@"; [ "$PMIX_RANK" != 0 ] || {COMMAND} | wc -c > byte_count'
compare_launchers("archive", "true", OPERATIONS + "await 1\nwait 100", actions=ACTIONS,
                  wrapper=WRAPPER)

# A restore repeats the wrapper, which archives an earlier job's output on a second file system.
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/mnt"], check=True)
RESULTS = "/mnt/scratch/results"
SETUP = f"rm -rf {RESULTS}; mkdir -p {RESULTS}; echo 1 > {RESULTS}/first; echo 2 > {RESULTS}/second"
WRAPPER = (f'set -eo pipefail; if [ "$PMIX_RANK" = 0 ]; then (cd /mnt/scratch; {COMMAND}) | wc -c > byte_count; '
           f'rm -r {RESULTS}; mkdir {RESULTS}; fi; "$@"')
compare_launchers("repeated-archive", SETUP, f"0 put {RESULTS}/third wc 0 5 1\nawait 1\nwait 100",
                  actions=ACTIONS, wrapper=WRAPPER)
exit_with_result()
