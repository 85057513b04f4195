// Heat diffusion on a ring of ranks.

use respare::communicator::{Incoming, Outgoing, Rank};
use respare::{Process, ProgramResult};

const CELL_COUNT: usize = 1000;

fn main() -> std::process::ExitCode {
    respare::run(|info| Ok(vec![f64::from(info.rank + 1); CELL_COUNT + 2]), diffuse_heat)
}

fn diffuse_heat(process: &mut Process, cells: &mut Vec<f64>) -> ProgramResult {
    let (rank, count) = (process.get_rank(), process.get_rank_count());
    let (left, right) = (Rank((rank + count - 1) % count), Rank((rank + 1) % count));
    for step in process.get_first_step()..100_000 {
        process.checkpoint(step, cells)?;
        let mut old = cells.clone();
        let (left_halo, right_halo) = old.split_at_mut(CELL_COUNT + 1);
        process.get_communicator().exchange(
            &mut [
                Outgoing::new(left, 0, &cells[1..2]),
                Outgoing::new(right, 1, &cells[CELL_COUNT..][..1]),
            ],
            &mut [Incoming::new(left, 1, &mut left_halo[..1]), Incoming::new(right, 0, right_halo)],
        )?;
        for (cell, window) in cells[1..].iter_mut().zip(old.windows(3)) {
            *cell = 0.25 * window[0] + 0.5 * window[1] + 0.25 * window[2];
        }
    }
    println!("rank {rank}: edge temperature {}", cells[1]);
    Ok(())
}
