//! A cluster pool: admission, replacement, eviction and templates.
