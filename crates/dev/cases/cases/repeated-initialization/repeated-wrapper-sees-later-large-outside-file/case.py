from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

# The link makes the target a staged directory although the case runs in a temporary one.
SETUP = "mkdir ../scratch; ln -s ../scratch; "
SETUP += f"head -c {10 if IS_CONTROL else 2 << 20} /dev/zero > scratch/history"
ACTIONS = [("stdout", "true", "kill")]
REMOVAL_WRAPPER = 'test -s scratch/history && "$@"'
WRAPPER = 'size=$(stat -c %s scratch/history) && "$@" && echo $size > first_size$PMIX_RANK'
OPERATIONS = "0 put scratch/history wa 0 10 1\nawait 1\nwait 10"
compare_launchers("extended", SETUP, OPERATIONS, actions=ACTIONS, wrapper=WRAPPER)
OPERATIONS = "0 unlink scratch/history\nawait 1\nwait 10"
compare_launchers("removed", SETUP, OPERATIONS, actions=ACTIONS, wrapper=REMOVAL_WRAPPER)
exit_with_result()
