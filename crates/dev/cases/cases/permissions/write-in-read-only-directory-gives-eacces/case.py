from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

MODE = "0750" if IS_CONTROL else "0550"
SETUP = "mkdir -p data/deep; for name in a b c d deep/e; do seq 9 > data/$name; done"
CHANGES = f"""
    0 chmod data {MODE}
    0 put data/a wa 0 10 1
    1 put data/b wt 0 10 2
    0 chmod data/c 0600
    1 put data/deep/e wa 0 10 3
    0 put data/deep/new wc 0 10 4
    0 put data/refused wc 0 10 5
    1 stat data
    """
LATER_CHANGES = """
    1 put data/a wa 0 10 6
    0 truncate data/d 3
    1 unlink data/a
    0 get data/a
    0 stat data
    """
compare_launchers("one-epoch", SETUP, CHANGES + LATER_CHANGES.lstrip(), interval="never")
compare_launchers("restored", SETUP, f"{CHANGES}await 1{LATER_CHANGES}await 2{LATER_CHANGES}",
                  actions=[("stdout", "true"), ("stdout", "true", "kill")], options=["--parity", "1", "--spares", "1"])
exit_with_result()
