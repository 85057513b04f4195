import subprocess

from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/mnt"], check=True)
RESULTS = "/mnt/scratch/results" if IS_CONTROL else "/mnt/results"
SETUP = f"rm -rf {RESULTS}; mkdir -p {RESULTS}; echo 1 > {RESULTS}/first"
WRAPPER = (f'set -eo pipefail; if [ "$PMIX_RANK" = 0 ]; then tar c {RESULTS} | wc -c > byte_count; '
           f'rm -r {RESULTS}; mkdir {RESULTS}; fi; "$@"')
compare_launchers("archive", SETUP, f"0 put {RESULTS}/second wc 0 5 1\nawait 1\nwait 100",
                  actions=[("stdout", "true", "kill")], wrapper=WRAPPER)
exit_with_result()
