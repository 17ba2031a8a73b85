//! What all the gateway's tasks share.

use std::sync::Arc;

use crate::events::Events;
use crate::front::Front;
use crate::members::Group;

pub struct Gateway {
    pub group: Arc<Group>,
    pub events: Events,
    pub front: Arc<Front>,
}
