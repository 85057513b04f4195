from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

SETUP = f"mkdir ../work; {'touch' if IS_CONTROL else 'mkfifo'} ../work/pipe"
compare_launchers("fifo", SETUP, "0 rename ../work work\n0 unlink work/pipe\n0 unlink ../work/pipe")
exit_with_result()
