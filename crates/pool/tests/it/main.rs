//! The pool through its public interface.

mod examples;
mod full_size;
mod model;
