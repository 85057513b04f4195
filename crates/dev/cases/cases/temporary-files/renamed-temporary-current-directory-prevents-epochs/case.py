from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = f"""
    1 mkdir ../scratch/work 0755
    1 chdir ../scratch/work
    1 put first wc 0 10 1
    1 chdir {"../../run" if IS_CONTROL else "."}
    RENAME
    1 put second wc 0 10 2
    await 1
    1 put third wc 0 10 3
    1 list .
    """
for label, rename in [("other-rank", "0 rename ../scratch/work work"), ("same-rank", "1 rename ../scratch/work work" if IS_CONTROL else "1 rename ../work ../../run/work")]:
    compare_launchers(label, "mkdir ../scratch", OPERATIONS.replace("RENAME", rename),
                      actions=[("stdout", "true", "kill")], options=["--parity", "1", "--spares", "1"])
exit_with_result()
