from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

for label, flags in [("epochs", []), ("restore", ["kill"])]:
    for holder in [0, 1]:
        compare_launchers(f"{label}-{holder}", "echo old > restart; ln restart latest", f"""
            {holder} open 0 restart wa
            {holder} write 0 3 2
            {holder if IS_CONTROL else 1 - holder} unlink restart
            await 1
            {holder} write 0 10 1
            await 2
            {holder} write 0 5 3
            {holder} close 0
            await 3""", actions=[("stdout", "true"), ("stdout", "true", *flags), ("stdout", "true")],
                          options=["--parity", "1", "--spares", "1"])
exit_with_result()
