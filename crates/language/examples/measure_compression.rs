//! How small and how quick compression is on a file with one text a line: `measure_compression LINES [SAMPLE]`.
//! With a sample, the model is trained on that.

use std::error::Error;
use std::time::Instant;
use std::{env, fs};

use harrow_language::{Model, compress, expand};

fn main() -> Result<(), Box<dyn Error>> {
    let file = fs::read_to_string(env::args().nth(1).ok_or("usage: measure_compression LINES [SAMPLE]")?)?;
    let sample = env::args().nth(2).map(fs::read_to_string).transpose()?;
    let model = sample.as_deref().map(Model::train).transpose()?.unwrap_or_default();
    let (mut count, mut plain, mut bits, began) = (0.0, 0, 0, Instant::now());
    for line in file.lines() {
        let packed = compress(line, &model);
        assert_eq!(expand(&packed, &model).as_deref(), Ok(line));
        count += 1.0;
        plain += line.len();
        bits += packed.last().map_or(0, |last| 8 * packed.len() - last.trailing_zeros() as usize);
    }
    println!("{count} texts of {:.2} bytes become {:.2}", plain as f64 / count, bits as f64 / 8.0 / count);
    println!("{:.0} µs a text, there and back", began.elapsed().as_secs_f64() * 1e6 / count);
    Ok(())
}
