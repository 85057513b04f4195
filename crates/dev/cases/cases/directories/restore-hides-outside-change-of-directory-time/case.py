from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

SETUP = "mkdir data; touch -d @1000000000 data"
for label, command, path in [("chmod", "chmod 750 data", "data"), ("rename", "mv data moved", "moved")]:
    delivery = f"until touch {path}/request; [ {path} -nt marker ]; do rm {path}/request; done"
    touch = f"touch {path}/own; " if IS_CONTROL else ""
    operations = f"0 sh {command}; touch marker\nawait 1\n0 sh {touch}test {path} -nt marker"
    compare_launchers(label, SETUP, operations, actions=[("stdout", delivery, "kill")],
                      options=["--parity", "1", "--spares", "1"])
exit_with_result()
