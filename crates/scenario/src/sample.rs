//! The sample of texts from which an exchange learns its language. A scenario's folder may have one, as a founding's may.

use std::fs::File;
use std::io::{ErrorKind, Read};
use std::path::Path;

use harrow_language::{BadSample, Model, SAMPLE_BYTES};

use crate::ScenarioError;
use crate::error::Placed;

pub const SAMPLE: &str = "sample-texts.txt";

/// `None` if the folder has none. One that is returned can be trained on.
pub fn read_sample(folder: &Path) -> Result<Option<String>, ScenarioError> {
    let mut file = match File::open(folder.join(SAMPLE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file.at(SAMPLE)?,
    };
    let (size, mut bytes) = (file.metadata().at(SAMPLE)?.len() as usize, Vec::new());
    if size > *SAMPLE_BYTES.end() {
        return Err(BadSample::Long(size)).at(SAMPLE);
    }
    file.read_to_end(&mut bytes).at(SAMPLE)?;
    // A byte-order mark, such as that of UTF-16, overrules the encoding.
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    if is_malformed || text.contains('\0') {
        return Err("it is not plain text in UTF-8: save it as that").at(SAMPLE);
    }
    Model::check_sample(&text).at(SAMPLE)?;
    Ok(Some(text.into_owned()))
}

/// The built-in model if there is no sample.
pub fn learn_language(sample: Option<&str>) -> Result<Model, ScenarioError> {
    Ok(sample.map(Model::train).transpose().at(SAMPLE)?.unwrap_or_default())
}
