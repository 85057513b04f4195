from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

SETUP, OPTIONS = "mkdir ../exchange; echo old > ../exchange/table", ["--unprotected-directory", "../exchange"]
CHANGES = ["0 link ../exchange/table table", "0 put ../exchange/table wa 0 10 1"]
compare_launchers("link", SETUP, "\n".join(CHANGES[::-1] if IS_CONTROL else CHANGES), interval="never", options=OPTIONS)
if not IS_CONTROL:
    compare_launchers("calls", SETUP, """
        0 put ../exchange/removed wc 0 10 1
        0 link ../exchange/removed removed
        0 put ../exchange/removed w 0 10 2
        1 get removed
        1 put ../exchange/removed wa 0 10 3
        1 unlink ../exchange/removed
        0 put ../exchange/replaced wc 0 10 4
        0 link ../exchange/replaced replaced
        0 put ../exchange/new wc 0 10 5
        0 rename ../exchange/new ../exchange/replaced
        0 put ../exchange/replaced wa 0 10 6
        0 open 0 ../exchange/table wa
        0 link ../exchange/table first
        0 link ../exchange/table second
        0 link second third
        0 rename first moved
        0 rename ../exchange/table ../exchange/moved
        0 write 0 10 7
        """, interval="never", options=OPTIONS)
    compare_launchers("restore", SETUP, """
        0 link ../exchange/table table
        await 1
        1 get table
        1 put ../exchange/table w 20 10 1
        await 2
        0 put ../exchange/table w 30 10 2
        0 stat table
        1 chmod ../exchange/table 0600
        """, [("stdout", "echo edit >> ../exchange/table"), ("stdout", "cmp table ../exchange/table", "kill")], options=OPTIONS)
exit_with_result()
