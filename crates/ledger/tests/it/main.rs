//! The rules, without a node.

mod channel;
mod pages;
mod properties;
