from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

# The link makes the target a staged directory although the case runs in a temporary one.
SETUP = "mkdir scratch" if IS_CONTROL else "mkdir ../scratch; ln -s ../scratch"
OPERATIONS = """
0 put scratch/restart.2 wct 0 10 1
0 unlink scratch/restart.1
await 1
wait 10
"""
WRAPPER = 'set -euo pipefail; RESTART=$(ls scratch/restart.* | tail -n 1); export RESTART; "$@"'
ACTIONS = [("stdout", "true", "kill")]
for label, byte_count in [("small-restart", 10), ("large-restart", 2 << 20)]:
    setup = f"{SETUP}; head -c {byte_count} /dev/zero > scratch/restart.1"
    compare_launchers(label, setup, OPERATIONS, actions=ACTIONS, wrapper=WRAPPER)
exit_with_result()
