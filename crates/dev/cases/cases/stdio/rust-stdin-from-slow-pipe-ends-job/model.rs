fn main() -> std::process::ExitCode {
    respare::run(
        |_| Ok(std::io::read_to_string(std::io::stdin())?.into_bytes()),
        |process, input: &mut Vec<u8>| {
            for step in process.get_first_step()..100 {
                process.checkpoint(step, input)?;
                process.get_communicator().barrier()?;
            }
            print!("{}", String::from_utf8_lossy(input));
            Ok(())
        },
    )
}
