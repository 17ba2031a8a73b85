//! The order of calls on a node that is in no group: by what each call has seen.
//!
//! A gateway in front of such nodes stamps each call, and copies records between them. A group's log
//! does both jobs, and uses nothing from here.

pub(super) mod import;
pub(super) mod remainders;
pub(in crate::saved) mod salvage;
pub(super) mod search;
pub(super) mod stamping;
