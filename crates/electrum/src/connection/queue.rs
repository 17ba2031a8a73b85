//! What passes between a connection's loops.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::{OVERHEAD_BYTES, QUEUE_BYTES};
use crate::clients::{Charge, Client};
use crate::output::Part;

/// A queue that is bounded in bytes, which count against its client.
pub struct Queue<T> {
    sender: mpsc::UnboundedSender<Queued<T>>,
    room: Arc<Semaphore>,
    client: Arc<Client>,
}

pub struct Queued<T> {
    pub item: T,
    pub _room: (OwnedSemaphorePermit, Charge),
}

impl<T> Queue<T> {
    pub fn new(client: &Arc<Client>) -> (Self, mpsc::UnboundedReceiver<Queued<T>>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (
            Self { sender, room: Arc::new(Semaphore::new(QUEUE_BYTES)), client: client.clone() },
            receiver,
        )
    }

    pub async fn push(&self, item: T, bytes: usize) {
        self.push_weighing(item, [bytes; 2]).await;
    }

    async fn push_weighing(&self, item: T, [held_bytes, weight_bytes]: [usize; 2]) {
        let (charge, room) = (self.client.charge(held_bytes), self.room.clone());
        let room = room.acquire_many_owned(weight_bytes.min(QUEUE_BYTES) as u32).await;
        _ = self.sender.send(Queued { item, _room: (room.expect("it never closes"), charge) });
    }
}

impl Queue<Vec<Part>> {
    pub async fn send(&self, mut parts: Vec<Part>) {
        parts.retain(|part| part.weight_bytes() > 0);
        if !parts.is_empty() {
            let sum =
                |size: fn(&Part) -> usize| parts.iter().map(|it| size(it) + OVERHEAD_BYTES).sum();
            let bytes = [sum(Part::held_bytes), sum(Part::weight_bytes)];
            self.push_weighing(parts, bytes).await;
        }
    }
}
