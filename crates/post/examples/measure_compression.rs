//! How small and how quick compression is on a file with one text a line: `measure_compression LINES`.

use std::time::Instant;
use std::{env, fs, io};

use harrow_post::compress::{compress, expand};

fn main() -> io::Result<()> {
    let file =
        fs::read_to_string(env::args().nth(1).ok_or(io::Error::other("usage: measure_compression LINES"))?)?;
    let (mut count, mut plain, mut bits, began) = (0.0, 0, 0, Instant::now());
    for line in file.lines() {
        let packed = compress(line);
        assert_eq!(expand(&packed).as_deref(), Ok(line));
        count += 1.0;
        plain += line.len();
        bits += packed.last().map_or(0, |last| 8 * packed.len() - last.trailing_zeros() as usize);
    }
    println!("{count} texts of {:.2} bytes become {:.2}", plain as f64 / count, bits as f64 / 8.0 / count);
    println!("{:.0} µs a text, there and back", began.elapsed().as_secs_f64() * 1e6 / count);
    Ok(())
}
