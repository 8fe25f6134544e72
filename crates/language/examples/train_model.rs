//! Trains the built-in model: `train_model LINES WEIGHTS`. See `model/README.md`.

use std::error::Error;
use std::{env, fs};

fn main() -> Result<(), Box<dyn Error>> {
    let [_, input, output] = &Vec::from_iter(env::args())[..] else {
        return Err("usage: train_model LINES WEIGHTS".into());
    };
    Ok(fs::write(output, harrow_language::Model::train(&fs::read_to_string(input)?)?.bytes())?)
}
