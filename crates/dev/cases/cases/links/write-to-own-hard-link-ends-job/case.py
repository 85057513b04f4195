from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

SCRATCH = "../../scratch"
OPERATIONS = f"""
    0 put first wc 0 10 1
    0 link first second
    1 put second wa 0 10 2
    0 get first
    0 stat first
    1 link input copy
    0 put copy w 1 2 3
    1 chmod input 0600
    0 open 0 log wca
    0 link log log.link
    0 write 0 10 4
    0 put {SCRATCH}/work wc 0 10 5
    0 open 1 {SCRATCH}/work wa
    0 link {SCRATCH}/work result
    0 write 1 10 6
    0 link {SCRATCH}/existing kept
    1 link table {SCRATCH}/table
    await 1
    0 write 0 10 7
    0 write 1 10 8
    1 put first wt 0 5 9
    0 put {SCRATCH}/existing wa 0 10 10
    1 put {SCRATCH}/table wa 0 10 11
    1 get table
    0 close 1
    1 get result
    0 unlink {SCRATCH}/work
    await 2
    0 write 0 10 12
    0 close 0
    1 get log.link
    0 rename second third
    0 put third wa 0 10 13
    1 get first
    0 put {SCRATCH}/existing wa 0 10 14
    0 get kept
    0 get {SCRATCH}/existing
    1 put {SCRATCH}/table wa 0 10 15
"""
operations = OPERATIONS.replace(" link ", " symlink ") if IS_CONTROL else OPERATIONS
setup = f"mkdir {SCRATCH}; echo old | tee input table > {SCRATCH}/existing"
options = ["--parity", "1", "--spares", "2"]
compare_launchers("no epoch", setup, operations, [("stderr", "true")] * 2, "never", options)
compare_launchers("rollbacks", setup, operations, [("stdout", "true", "kill"), ("stderr", "true", "kill")], "1s", options)
compare_launchers("edited", "true", "0 put first wc 0 10 1\n0 link first second\n0 put first wa 0 10 2\nawait 1\n0 get second",
                  [("stdout", "echo other > new; mv new second")])
exit_with_result()
