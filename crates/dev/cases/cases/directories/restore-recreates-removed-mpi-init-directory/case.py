from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

COUNT = 10 if IS_CONTROL else 1000
OPERATIONS = f"""
    0 rmdir ../../scratch/setup-0
    0 sh cd ../../scratch; touch $(seq {COUNT}); rm $(seq {COUNT})
    await 1
    await 2
    0 list ../../scratch
"""
compare_launchers("removed", "mkdir ../../scratch", OPERATIONS, [("stdout", "true"), ("stdout", "true", "kill")],
                  options=["--parity", "1", "--spares", "1"],
                  wrapper='mkdir ../../scratch/setup-${OMPI_COMM_WORLD_RANK:-$RESPARE_RANK}; exec "$@"')
exit_with_result()
