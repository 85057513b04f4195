import shutil

from compile_and_compare import *
from gates import Gates

USER_ID = 65534
require_precondition(os.geteuid() == 0, "the effective user id must be 0")
model = compile_source()
binary_directory, launch_directory = create_directory("bin"), create_directory("launch")
for name in ("respare", "respare-lower-half", "librespare_image_preload.so"):
    shutil.copy(build_directory / name, binary_directory)
table_path = launch_directory / "table.txt"
table_path.write_text("job=0000 user=old\n")
table_path.chmod(0o664)
os.chown(table_path, USER_ID if is_control else 0, USER_ID)
work_directory.chmod(0o755)
for directory in (launch_directory, create_directory("home")):
    os.chown(directory, USER_ID, USER_ID)
gates = Gates(launch_directory, [600])
process = subprocess.Popen([binary_directory / "respare", "run", "--ranks", "2", "--parity", "1", "--spares", "0",
                            "--checkpoint-interval", "3s", "--failure-timeout", "5s", "--", model],
                           cwd=launch_directory, user=USER_ID, group=USER_ID, extra_groups=[], stdin=subprocess.DEVNULL,
                           stdout=subprocess.DEVNULL, stderr=(work_directory / "stderr").open("w"),
                           env={**os.environ, **gates.variables, "HOME": str(work_directory / "home"), "TMPDIR": str(work_directory / "home")})
atexit.register(terminate_process, process)
deadline = time.monotonic() + 30
while table_path.read_text().startswith("job=0000") and process.poll() is None and time.monotonic() < deadline:
    time.sleep(0.01)
time.sleep(1)
require_precondition(process.poll() is None, (work_directory / "stderr").read_text())
with table_path.open("r+") as file:
    file.seek(14)
    file.write("NEW")
if os.environ.get("HAS_EQUAL_TIME"):
    copy_paths = [path for path in launch_directory.glob(".respare/**/table.txt") if path.is_file()]
    os.utime(table_path, ns=(0, max(path.stat().st_mtime_ns for path in copy_paths)))
gates.open_gates()
status = process.wait(40)
print(f"status={status} content={table_path.read_text()!r}")
compare_values("field that the other process wrote", "user=NEW", table_path.read_text()[9:17])
exit_with_result()
