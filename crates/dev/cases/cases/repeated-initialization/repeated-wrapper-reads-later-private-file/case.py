from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

# The link makes the target a staged directory although the case runs in a temporary one.
SETUP = f"mkdir ../scratch; ln -s ../scratch; head -c {2 << 20} /dev/zero > scratch/history; "
SETUP += f"chmod {644 if IS_CONTROL else 600} scratch/history"
WRAPPER = 'size=$(cat scratch/history | wc -c) && "$@" && echo $size > first_size$PMIX_RANK'
OPERATIONS = "0 put scratch/history wa 0 10 1\nawait 1\nwait 10"
compare_launchers("private", SETUP, OPERATIONS, actions=[("stdout", "true", "kill")], wrapper=WRAPPER)
exit_with_result()
