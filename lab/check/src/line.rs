//! Where an event was read.

use std::fmt;
use std::rc::Rc;

/// Where an event was read, to be quoted as evidence.
#[derive(Clone, Debug)]
pub(crate) struct Line {
    pub file: Rc<str>,
    pub number: usize,
    pub excerpt: Box<str>,
}

impl Line {
    pub fn file(&self) -> &str {
        &self.file
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}: {}", self.file, self.number, self.excerpt)
    }
}
