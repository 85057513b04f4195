import json

import compare_file_operations
from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result, work_directory
from verdict import compare_values

compare_file_operations.TIMEOUT_SECONDS = 60
MAX_SAVE_SECONDS = 5
# Each search lists the whole file system of the work directory, which must take at least 0.5 s.
SETUP = "mkdir -p output/{1..10}; for directory in output/*; do touch $directory/part.tmp; done"
OPERATIONS = """
    await 1
    0 sh find output -name '*.tmp' -delete
    await 2
    await 3
    0 put result wc 0 3 3
"""
actions = [("stdout", "true"), ("stderr", "true" if IS_CONTROL else "rm -r output"), ("stdout", "true")]
compare_launchers("removed", SETUP, OPERATIONS, actions, "2s")
events = map(json.loads, (work_directory / "removed.protected/job.events.jsonl").read_text().splitlines())
save_seconds = max(event["save_seconds"] for event in events if event["event"] == "epoch_saved")
print(f"{save_seconds=}")
compare_values("slow checkpoint", False, save_seconds > MAX_SAVE_SECONDS)
exit_with_result()
