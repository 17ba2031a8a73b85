//! Who is connected, and who makes way when connections or memory run out.
//!
//! A newcomer always gets in. It is the address that holds the most that loses some, so a stranger can
//! crowd out only those who share its address.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::config::Limits;
use crate::lanes::{Lane, Lanes, Turn};

/// No two connections share an id, whatever their listeners.
static ARRIVALS: AtomicU64 = AtomicU64::new(1);

pub struct Clients {
    limits: Limits,
    lanes: Lanes,
    started: Instant,
    bytes: AtomicUsize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    count: usize,
    crowds: HashMap<IpAddr, Crowd>,
}

/// The connections of one address.
struct Crowd {
    lanes: Arc<Lanes>,
    members: HashMap<u64, Arc<Client>>,
}

/// One connection.
pub struct Client {
    pub id: u64,
    /// Cancelled to close it.
    pub closing: CancellationToken,
    /// Whether it takes silence to mean that nothing has changed.
    pub is_subscriber: AtomicBool,
    pub address: IpAddr,
    all: Arc<Clients>,
    lanes: Arc<Lanes>,
    bytes: AtomicUsize,
    last_request_us: AtomicU64,
}

/// Memory that counts against a client, until it is dropped.
pub struct Charge {
    client: Arc<Client>,
    bytes: usize,
}

impl Clients {
    pub fn new(limits: Limits) -> Arc<Self> {
        let (lanes, started, bytes) = (Lanes::of_server(), Instant::now(), AtomicUsize::new(0));
        Arc::new(Self { limits, lanes, started, bytes, table: Mutex::default() })
    }

    /// Takes a connection, which must [leave](Client::leave) when it ends.
    pub fn admit(self: &Arc<Self>, address: IpAddr) -> Arc<Client> {
        let address = match address.to_canonical() {
            // One host commonly has a whole /64.
            IpAddr::V6(host) => Ipv6Addr::from_bits(host.to_bits() >> 64 << 64).into(),
            host => host,
        };
        let mut table = self.table.lock();
        if table.count >= self.limits.connections {
            // Many at once, so that a flood of connections does not cost a search for each.
            let quietest_first = |client: &Client| client.last_request_us.load(Relaxed);
            table.close(self.limits.connections.div_ceil(200), |_| 1, quietest_first);
        }
        table.count += 1;
        let id = ARRIVALS.fetch_add(1, Relaxed);
        let crowd = table.crowds.entry(address).or_insert_with(|| Crowd {
            lanes: Arc::new(Lanes::of_address()),
            members: HashMap::new(),
        });
        let client = Arc::new(Client {
            id,
            closing: CancellationToken::new(),
            is_subscriber: false.into(),
            address,
            all: self.clone(),
            lanes: crowd.lanes.clone(),
            bytes: 0.into(),
            last_request_us: 0.into(),
        });
        client.note_request();
        crowd.members.insert(id, client.clone());
        client
    }

    pub fn count(&self) -> usize {
        self.table.lock().count
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// Closes every connection that has a subscription.
    pub fn close_subscribers(&self) {
        let table = self.table.lock();
        let all = table.crowds.values().flat_map(|crowd| crowd.members.values());
        all.filter(|client| client.is_subscriber.load(Relaxed))
            .for_each(|gone| gone.closing.cancel());
    }

    fn free_memory(&self) {
        // Whoever has the table may be doing this already, and the next charge tries again.
        let Some(mut table) = self.table.try_lock() else { return };
        let bytes = |client: &Client| client.bytes.load(Relaxed);
        let held: usize = table.crowds.values().map(|crowd| crowd.total(bytes)).sum();
        let excess = held.saturating_sub(self.limits.client_bytes / 16 * 15);
        table.close(excess, bytes, |client| !bytes(client) as u64);
    }
}

impl Table {
    /// Closes connections whose `share` comes to `excess`, each from the address that then has the most,
    /// and there by the lowest `rank`.
    fn close(&mut self, excess: usize, share: fn(&Client) -> usize, rank: impl Fn(&Client) -> u64) {
        let totals = self.crowds.iter().map(|(address, crowd)| (crowd.total(share), *address));
        let mut totals = std::collections::BinaryHeap::from_iter(totals);
        let (mut lines, mut freed) = (HashMap::new(), 0);
        while freed < excess
            && let Some((total, address)) = totals.pop()
        {
            let line = lines.entry(address).or_insert_with(|| {
                let mut line = Vec::from_iter(self.crowds[&address].members.values().cloned());
                line.sort_by_cached_key(|client| rank(client));
                line.into_iter()
            });
            let Some(victim) = line.next() else { continue };
            freed += share(&victim);
            totals.push((total.saturating_sub(share(&victim)), address));
            tracing::debug!(%address, "closing a connection to make room");
            victim.closing.cancel();
            self.remove(&victim);
        }
    }

    fn remove(&mut self, client: &Client) {
        let Some(crowd) = self.crowds.get_mut(&client.address) else { return };
        self.count -= usize::from(crowd.members.remove(&client.id).is_some());
        if crowd.members.is_empty() {
            self.crowds.remove(&client.address);
        }
    }
}

impl Crowd {
    fn total(&self, share: fn(&Client) -> usize) -> usize {
        self.members.values().map(|client| share(client)).sum()
    }
}

impl Client {
    pub fn note_request(&self) {
        self.last_request_us.store(self.all.started.elapsed().as_micros() as u64, Relaxed);
    }

    pub async fn enter(&self, lane: Lane) -> Turn {
        self.lanes.enter(lane, &self.all.lanes).await
    }

    /// Lets other sockets be served. Only a lane's few places are ready to run at any time, so however
    /// many connections are busy, one that has just become so does not wait behind them all.
    pub async fn give_way(&self, lane: Lane) {
        let _turn = self.enter(lane).await;
        tokio::task::yield_now().await;
    }

    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        let mut charge = Charge { client: self.clone(), bytes: 0 };
        charge.set(bytes);
        charge
    }

    pub fn leave(&self) {
        self.all.table.lock().remove(self);
    }
}

impl Charge {
    pub fn set(&mut self, bytes: usize) {
        let (client, old) = (&self.client, std::mem::replace(&mut self.bytes, bytes));
        let change = bytes.wrapping_sub(old);
        client.bytes.fetch_add(change, Relaxed);
        let total = client.all.bytes.fetch_add(change, Relaxed).wrapping_add(change);
        if bytes > old && total > client.all.limits.client_bytes {
            client.all.free_memory();
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn closed(clients: &[Arc<Client>]) -> Vec<usize> {
        (0..clients.len()).filter(|at| clients[*at].closing.is_cancelled()).collect()
    }

    #[test]
    fn the_most_crowded_address_loses_its_quietest_connection() {
        let all = Clients::new(Limits { connections: 4, ..Limits::default() });
        let hosts = ["192.0.2.1", "2001:db8::1", "2001:db8::2", "2001:db8::3"];
        let clients = hosts.map(|host| {
            std::thread::sleep(std::time::Duration::from_millis(1));
            all.admit(host.parse().unwrap())
        });
        clients[1].note_request();
        all.admit("192.0.2.2".parse().unwrap());
        assert_eq!(closed(&clients), [2]);
    }

    #[test]
    fn the_address_with_the_most_memory_loses_its_largest_connection() {
        let all = Clients::new(Limits { client_bytes: 1_600, ..Limits::default() });
        let clients = [1, 2, 2, 2].map(|host| all.admit([192, 0, 2, host].into()));
        let _held =
            [(0, 600), (1, 300), (2, 400), (3, 300)].map(|(at, bytes)| clients[at].charge(bytes));
        assert!(closed(&clients).is_empty());
        let _more = clients[0].charge(1);
        assert_eq!(closed(&clients), [2]);
    }
}
