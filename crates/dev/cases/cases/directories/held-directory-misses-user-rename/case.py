from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

REPLACE = "mv experiment experiment.1; mkdir experiment; echo second > experiment/input; echo other > experiment/result"
ENTER = """
    0 mkdir experiment
    0 chdir experiment
    0 sh echo first > input
    await 1
    0 sh cat input > result; basename "$(pwd -P)"> name
    0 list .
"""
DESCRIPTOR = """
    0 open 1 experiment r
    await 1
    0 open 2 experiment r
    0 createat 1 old
    0 createat 2 new
    0 fchdir 1
    0 sh echo first > result
"""
# Rank 0 stays in its directory while rank 1 enters a new one with that name.
TWO_CREATIONS = """
    0 mkdir experiment
    0 chdir experiment
    await 1
    1 mkdir experiment
    1 chdir experiment
    await 2
    0 sh echo first > result
    1 sh echo second > result
    await 3
    0 sh echo first > summary
    1 sh echo second > summary
"""
UNSEALED = """
    0 chdir experiment
    await 1
    0 sh echo first > result
    await 2
    0 get result
"""


def compare(label, setup, operations, actions, interval="100ms"):
    actions = [(stream, "true" if IS_CONTROL else command, *flags) for stream, command, *flags in actions]
    compare_launchers(label, setup, operations, actions, interval)


compare("archived", "mkdir -p ../archive/2026", ENTER, [("stdout", "mv experiment ../archive/2026/run")])
compare("descriptor", "mkdir experiment", DESCRIPTOR, [("stdout", REPLACE)])
compare("two-creations", "true", TWO_CREATIONS,
        [("stdout", "mv experiment experiment.1"), ("stdout", "true"), ("stdout", "mv experiment.1 experiment.2")])
# The rename and the fault follow the first epoch, which has created the directory.
compare("restore", "true", ENTER, [("stdout", REPLACE, "kill")], "2s")
compare("unsealed", "mkdir experiment", UNSEALED, [("stdout", "true"), ("stderr", REPLACE)], "2s")
exit_with_result()
