//! Tests of whole nodes, through their inputs and outputs alone.

mod blame;
mod blameless;
mod carriers;
mod deep_reorganizations;
mod delivery;
mod failing_disk;
mod fallback;
mod floods;
mod groups;
mod islands;
mod junk;
mod ladders;
mod lost_blocks;
mod model;
mod readiness;
mod receipts;
mod reorganizations;
mod rig;
mod rivals;
mod rulings;
mod searches;
mod signatures;
mod slow_disk;
mod unpaid;
mod watching;
