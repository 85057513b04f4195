import pathlib
import re
import shutil

from compare_file_operations import IS_CONTROL, run_job, work_directory
from verdict import compare_values, exit_with_result

DIRECTORY = "../../scratch"
NAMES = ["created", "existing", "linked", "removed"]
SETUP = f"mkdir {DIRECTORY}; cd {DIRECTORY}; echo old > existing; echo old > linked; ln linked alias"
OPERATIONS = [
    *(f"0 open {slot} {DIRECTORY}/{name} wct" for slot, name in enumerate(NAMES)),
    *(f"0 write {slot} 10 1" for slot in range(len(NAMES))),
    "await 1",
    f"0 unlink {DIRECTORY}/removed",
]
EDIT = f"cd {DIRECTORY}; for name in {' '.join(NAMES)}; do echo other-$name >> $name; done"
root = work_directory / "job"
lines, stderr = run_job(root, True, SETUP, "\n".join(OPERATIONS), [("stdout", EDIT, *([] if IS_CONTROL else ["kill"]))],
                        "1s", ["--parity", "1", "--spares", "1"], None)
print(stderr)
stores = [pathlib.Path(path) for path in re.findall(r"/\S*/\.respare-displaced[\w-]*", stderr)]
files = [*(root / "scratch").iterdir(), *(path for store in stores for path in store.glob("*/content"))]
names = sorted({name for path in files for name in re.findall(r"other-(\w+)", path.read_text())})
for store in stores:
    shutil.rmtree(store)
compare_values("files whose foreign write remains", ("exit status 0", NAMES[:3]), (lines[0], names))
exit_with_result()
