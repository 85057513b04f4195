from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

PATH = "../../scratch/data"
REMOVE = f"0 unlink {PATH}"
START = [f"0 put {PATH} wc 0 10 1", f"0 link {PATH} result", *([REMOVE] if IS_CONTROL else [])]
VARIANTS = {
    "writer": ["0 open 0 result wa", "0 write 0 3 2", REMOVE, "0 write 0 3 3", "0 close 0", "0 get result"],
    "reader": ["0 chmod result 0644", "0 open 0 result r", REMOVE, "0 put result wa 0 3 2", "0 read 0"],
}
for label, operations in VARIANTS.items():
    compare_launchers(label, "mkdir ../../scratch", "\n".join(START + operations), interval="never")
exit_with_result()
