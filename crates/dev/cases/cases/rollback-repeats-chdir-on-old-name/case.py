from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = """
    0 chdir experiment
    0 put first wc 0 3 1
    await 1
    0 put second wc 0 3 2
"""
# Rank 0 enters the directory twice before the rename. The calls after it must fail, also that of rank 1.
LATER_CALLS = """
    0 chdir group/experiment
    0 chdir ../..
    0 chdir group/experiment
    0 put first wc 0 3 1
    await 1
    0 put second wc 0 3 2
    0 chdir ../..
    0 chdir group/experiment
    1 chdir group/experiment
    0 put third wc 0 3 3
"""
for label, setup, operations, command in (
    ("renamed", "mkdir experiment", OPERATIONS, "mv experiment experiment.1"),
    ("later-calls", "mkdir -p group/experiment", LATER_CALLS, "mv group/experiment group/experiment.1"),
    ("ancestor", "mkdir -p group/experiment", LATER_CALLS, "mv group group.1"),
):
    compare_launchers(label, setup, operations, [("stderr", "true" if IS_CONTROL else command)], "never")
exit_with_result()
