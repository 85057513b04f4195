from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

SCRATCH = "scratch" if IS_CONTROL else "../scratch"
SETUP = f"mkdir {SCRATCH}; for top in logs {SCRATCH}/results; do mkdir -p $top/{{a,empty}}; seq 9000 > $top/a/b; ln -s a/b $top/link; done"
RENAMES = f"""
    0 put {SCRATCH}/results/field wc 0 10 1
    0 rename {SCRATCH}/results logs
    0 rename {SCRATCH}/results results
    0 rename logs {SCRATCH}/logs
    0 link results/field {SCRATCH}/field
    0 rename results {SCRATCH}/missing/results
    0 chmod . 0750
    """
READS = f"""
    1 get results/link
    1 list results
    0 get {SCRATCH}/logs/link
    0 list {SCRATCH}
    0 get {SCRATCH}/field
    1 stat .
    """
OPTIONS = ["--parity", "1", "--spares", "1"]
compare_launchers("saved", SETUP, f"{RENAMES}await 1{READS}", actions=[("stdout", "true", "kill")], options=OPTIONS)
compare_launchers("repeated", SETUP, f"await 1{RENAMES}await 2{READS}", interval="1s", options=OPTIONS,
                  actions=[("stdout", "true"), ("stderr", "true", "kill")])
compare_launchers("wrapper", SETUP, "0 put stage/a/b wa 0 10 1\n0 put stage/c wc 0 10 1\nawait 1\n1 get stage/a/b\n1 list stage",
                  actions=[("stdout", "true", "kill")], options=OPTIONS,
                  wrapper=f'set -e; if [ $PMIX_RANK = 0 ]; then mkdir -p {SCRATCH}/stage/a; echo 1 > {SCRATCH}/stage/a/b; '
                          f'mv {SCRATCH}/stage stage; chmod 750 .; fi; exec "$@"')
exit_with_result()
