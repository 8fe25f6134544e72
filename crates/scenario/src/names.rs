//! From the names in a scenario's files to numbers.

use std::collections::HashMap;

pub struct Names<T> {
    what: &'static str,
    /// What to do about a name that is missing.
    cure: &'static str,
    numbers: HashMap<String, T>,
}

impl<T: Copy> Names<T> {
    pub fn new(what: &'static str, cure: &'static str) -> Self {
        Self { what, cure, numbers: HashMap::new() }
    }

    pub fn add(&mut self, name: &str, number: T) -> Result<(), String> {
        if name.is_empty() || name.trim() != name || name.contains(char::is_control) {
            let cure = "write it on one line, with no space at either end";
            return Err(format!("`{name}` cannot name a {}: {cure}", self.what));
        }
        match self.numbers.insert(name.into(), number) {
            Some(_) => Err(format!("there is already a {} named `{name}`: rename one", self.what)),
            None => Ok(()),
        }
    }

    pub fn get(&self, name: &str) -> Result<T, String> {
        (self.numbers.get(name).copied())
            .ok_or_else(|| format!("no {} is named `{name}`: {}", self.what, self.cure))
    }
}
