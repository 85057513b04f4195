from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

compare_launchers("rename", "mkdir ../exchange; echo old | tee ../exchange/new > ../exchange/table", f"""
    0 link ../exchange/table table
    0 sh {"true" if IS_CONTROL else "mv -n ../exchange/new ../exchange/table; true"}
    0 put ../exchange/table wa 0 10 1
    1 get table
    0 rename ../exchange/absent ../exchange/table
    0 put ../exchange/table wa 0 10 2
    1 get table
    0 sh mv -b ../exchange/new ../exchange/table
    0 put ../exchange/table~ wa 0 10 3
    1 get table
    """, interval="never", options=["--unprotected-directory", "../exchange"])
exit_with_result()
