from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

DIRECTORY = "../../scratch"
NAMES = ["appended", "replaced", "shared_lock", "exclusive_lock"]
SETUP = f"mkdir {DIRECTORY}; cd {DIRECTORY}; for name in {' '.join(NAMES)}; do echo old > $name; done"
EDIT = f"""cd {DIRECTORY}; echo other >> appended; echo other > new; mv new replaced
           echo other >> shared_lock; echo other >> exclusive_lock"""
OPERATIONS = [
    f"0 open 0 {DIRECTORY}/appended r",
    f"0 open 1 {DIRECTORY}/replaced r",
    f"1 open 1 {DIRECTORY}/replaced r",
    f"0 open 2 {DIRECTORY}/shared_lock r",
    "0 flock 2 1",
    f"0 open 3 {DIRECTORY}/exclusive_lock +a",
    "0 flock 3 2",
    "0 write 3 10 1",
    "await 1",
    "0 write 3 10 2",
    *(f"0 read {slot}" for slot in range(len(NAMES))),
    "1 read 1",
    *(f"0 get {DIRECTORY}/{name}" for name in NAMES),
    f"1 sh flock -n {DIRECTORY}/exclusive_lock true",
]
actions = [("stdout", EDIT, *([] if IS_CONTROL else ["kill"]))]
compare_launchers("held", SETUP, "\n".join(OPERATIONS), actions, "1s", ["--parity", "1", "--spares", "1"])
exit_with_result()
