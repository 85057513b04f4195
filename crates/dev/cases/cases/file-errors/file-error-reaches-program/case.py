import collections
import concurrent.futures
import os
import pathlib
import random
import re
import stat
import subprocess
import sys
import time

SCRIPT = """
echo first > new; echo second >> new; echo more >> history; echo other > replaced
[ -e input ] && echo input >> found; [ -e new ] && echo new >> found; [ -e absent ] && echo absent >> found
mkdir directory; ln -s ../new directory/link; cp input directory/copy; mv new moved; chmod 600 moved
ln moved linked; truncate -s 3 shortened; rm removed; mv old renamed; rmdir empty
ls . directory renamed > listing
sed -i s/e/E/ history; flock lock touch -d 2001-01-01 stamp; stat -c '%n %Y %h' stamp > times; ln -f input second
mkdir -p deep/er; cp -a renamed deep/er/; mv directory deep/
(cd deep/directory; echo x > inner; mv ../directory ../other; echo y > after; ls > ../../inside)
find deep -type f -name 'e*' > matches; dd if=input of=replaced bs=1 seek=2 conv=notrunc 2> /dev/null
readlink deep/other/link > target; rm -r renamed; mkdir renamed; ls renamed >> target; true
"""
# Their errors reach a program in any case.
EXEMPT_OPERATIONS = {"read", "readdir", "release"}
ERROR_NUMBERS = {"EIO": 5, "ESTALE": 116, "EDQUOT": 122, "EMFILE": 24}
ALLOCATING_OPERATIONS = {"create", "write", "mkdir", "symlink"}
PROGRAM_THREADS = {"sh", "mkdir", "ln", "cp", "mv", "chmod", "truncate", "rm", "rmdir", "ls", "sed", "flock", "touch", "stat", "find", "dd", "readlink"}
# An error of the other threads, which also prepare the job, can refuse its start.
AGENT_THREADS = {"output", "publisher", "file-locks"}
# A sample of the trace would change with each build.
FIXED_FAULTS = [
    {"FAULT_PATTERN": pattern, "FAULT_ERRNO": str(ERROR_NUMBERS[error]), "DEFER_WRITE_ERRORS": "1"}
    for pattern, error in [
        ("^sh create .*/files/new$", "EDQUOT"), ("^sh write .*/files/history$", "EIO"), ("^cp write .*/copy$", "EIO"),
        ("^chmod chmod .*/moved$", "EIO"), ("^truncate truncate .*/shortened$", "EIO"), ("^ln symlink .*/link$", "ESTALE"),
        ("^output open /history$", "EMFILE"), ("^output rename .*/files/moved$", "ESTALE"),
    ]
]

respare, work_directory, model = sys.argv[1], pathlib.Path(sys.argv[2]), sys.argv[3]


def create_inputs(name):
    directory = work_directory / name
    for child in ["old", "empty"]:
        (directory / child).mkdir(parents=True)
    for child in ["input", "history", "replaced", "shortened", "removed", "old/entry"]:
        (directory / child).write_text(f"{child}\n")
    return directory


def describe_entry(path):
    content = os.readlink(path) if path.is_symlink() else path.read_text() if path.is_file() else None
    return stat.filemode(path.lstat().st_mode), content


def describe_tree(directory):
    return {str(path.relative_to(directory)): describe_entry(path) for path in directory.rglob("*") if ".respare" not in path.parts}


def run_job(name, variables):
    """Returns the job's status, its files, the operations of the file system, and stderr."""
    directory, mount_point, trace = create_inputs(name), work_directory / f"{name}.mount", work_directory / f"{name}.trace"
    mount_point.mkdir()
    environment = {**os.environ, "FAULT_TRACE": str(trace), **variables}
    server = subprocess.Popen([work_directory / "fault_file_system", directory, mount_point], env=environment)
    try:
        while not os.path.ismount(mount_point) and server.poll() is None:
            time.sleep(0.01)
        options = ["--ranks", "1", "--spares", "0", "--checkpoint-interval", "never", "--failure-timeout", "4s"]
        command = ["timeout", "-k", "5", "120", respare, "run", *options, "--", model, SCRIPT]
        job = subprocess.run(command, cwd=mount_point, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)
    finally:
        server.terminate()
        server.wait()
    return job.returncode, describe_tree(directory), trace.read_text().splitlines(), job.stderr


def list_faults(operations, generator):
    """Returns the variables for up to 3 faults of each operation on each path. Names with random digits count as one path."""
    counts = collections.Counter()
    for thread, operation, path in (line.split(" ", 2) for line in operations):
        if operation not in EXEMPT_OPERATIONS and (thread in PROGRAM_THREADS or thread in AGENT_THREADS):
            counts[thread, operation, re.sub("[0-9a-f]{8,}", "[0-9a-f]+", path)] += 1
    for (thread, operation, path), count in sorted(counts.items()):
        for error, number in ERROR_NUMBERS.items():
            if error == "EDQUOT" and operation not in ALLOCATING_OPERATIONS or error == "EMFILE" and (thread not in AGENT_THREADS or operation != "open"):
                continue
            for index in generator.sample(range(count), min(count, 3)):
                variables = {"FAULT_PATTERN": f"^{thread} {operation} {path}$", "FAULT_INDEX": str(index), "FAULT_ERRNO": str(number)}
                yield variables
                if operation == "write":
                    yield {**variables, "DEFER_WRITE_ERRORS": "1"}


def check_fault(index, variables):
    status, tree, operations, stderr = run_job(f"fault-{index}", variables)
    is_right = status == 0 and tree == expected_tree
    if not is_right:
        differences = {name: tree.get(name) for name in tree.keys() | expected_tree.keys() if tree.get(name) != expected_tree.get(name)}
        print(f"WRONG: {variables}: status {status}, differences {differences}\n{stderr[-400:]}", flush=True)
    return is_right, any(line.endswith(" FAILED") for line in operations)


plain_directory = create_inputs("plain")
subprocess.run(["sh", "-c", SCRIPT], cwd=plain_directory, check=True)
expected_tree = describe_tree(plain_directory)
status, tree, operations, stderr = run_job("reference", {})
if (status, tree) != (0, expected_tree):
    print(f"INVALID CASE: without a fault, the status is {status} and the files are {tree}\n{stderr}")
    sys.exit(2)
if os.environ.get("CONTROL"):
    sys.exit(0)
generator = random.Random(os.environ.get("FAULT_SEED", "0"))
faults = [fault for fault in list_faults(operations, generator) if re.search(os.environ.get("FAULT_FILTER", ""), fault["FAULT_PATTERN"])]
sample_count = os.environ.get("FAULT_SAMPLE_COUNT")
sample = generator.sample(faults, min(len(faults), int(sample_count))) if sample_count else FIXED_FAULTS
with concurrent.futures.ThreadPoolExecutor(int(os.environ.get("FAULT_JOB_COUNT", "4"))) as pool:
    results = list(pool.map(check_fault, range(len(sample)), sample))
injected_count = sum(is_injected for _, is_injected in results)
print(f"{injected_count} of {len(faults)} faults were injected, and {sum(not is_right for is_right, _ in results)} jobs were wrong")
sys.exit(2 if injected_count < (1 if sample_count else len(FIXED_FAULTS)) else 0 if all(is_right for is_right, _ in results) else 1)
