//! The addresses that the operator has banned. They are kept in the data directory.
//!
//! A node never bans an address by itself, because honest nodes share addresses with attackers.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::time::UNIX_EPOCH;

use ferro_store::DataDir;
use ipnet::IpNet;

const FILE: &str = "bans";

pub(crate) struct Bans {
    list: RwLock<Arc<List>>,
    /// Held while the list is changed and written. The main loop never waits for it.
    dir: Mutex<Arc<DataDir>>,
}

type List = BTreeMap<IpNet, Ban>;

/// In seconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ban {
    pub(crate) created_s: u64,
    pub(crate) until_s: u64,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum BanError {
    #[error("IP/Subnet already banned")]
    AlreadyBanned,
    #[error("Unban failed. Requested address/subnet was not previously manually banned.")]
    NotBanned,
    #[error("Cannot write the list of bans: {0}")]
    Disk(#[from] io::Error),
}

impl Bans {
    pub(crate) fn load(dir: Arc<DataDir>) -> Self {
        let parse = |line: &str| {
            let mut words = line.split(' ');
            let subnet = words.next()?.parse().ok()?;
            let (created_s, until_s) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
            Some((subnet, Ban { created_s, until_s }))
        };
        let file = dir.recall(FILE).unwrap_or_default();
        let list = String::from_utf8_lossy(&file).lines().filter_map(parse).collect();
        Self { list: RwLock::new(Arc::new(list)), dir: Mutex::new(dir) }
    }

    /// The cost does not grow with the list, so that a long one does not help a flood of connections.
    pub(crate) fn contains(&self, ip: IpAddr) -> bool {
        let list = self.snapshot();
        let subnets = std::iter::successors(Some(IpNet::from(ip.to_canonical())), IpNet::supernet);
        !list.is_empty()
            && subnets.filter_map(|subnet| list.get(&subnet)).any(|ban| ban.until_s > now_s())
    }

    /// Those that have not ended.
    pub(crate) fn list(&self) -> List {
        let (mut list, now_s) = (List::clone(&self.snapshot()), now_s());
        list.retain(|_, ban| ban.until_s > now_s);
        list
    }

    pub(crate) fn add(&self, subnet: IpNet, ban: Ban) -> Result<(), BanError> {
        self.change(|list| {
            list.insert(subnet, ban).map_or(Ok(()), |_| Err(BanError::AlreadyBanned))
        })
    }

    pub(crate) fn remove(&self, subnet: IpNet) -> Result<(), BanError> {
        self.change(|list| list.remove(&subnet).map(drop).ok_or(BanError::NotBanned))
    }

    pub(crate) fn clear(&self) -> Result<(), BanError> {
        self.change(|list| {
            list.clear();
            Ok(())
        })
    }

    /// Changes a copy, which takes effect once it is written.
    fn change(&self, edit: impl FnOnce(&mut List) -> Result<(), BanError>) -> Result<(), BanError> {
        let dir = self.dir.lock().unwrap_or_else(PoisonError::into_inner);
        let mut list = self.list();
        edit(&mut list)?;
        let lines =
            list.iter().map(|(net, ban)| format!("{net} {} {}\n", ban.created_s, ban.until_s));
        dir.remember(FILE, lines.collect::<String>().as_bytes())?;
        *self.list.write().unwrap_or_else(PoisonError::into_inner) = Arc::new(list);
        Ok(())
    }

    fn snapshot(&self) -> Arc<List> {
        self.list.read().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

pub(crate) fn now_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ban_covers_its_subnet_until_it_ends_and_outlasts_a_restart() {
        let path = tempfile::tempdir().unwrap();
        let dir = Arc::new(DataDir::lock(path.path()).unwrap());
        let bans = Bans::load(dir.clone());
        for (subnet, until_s) in
            [("10.1.0.0/16", u64::MAX), ("2a00::/32", u64::MAX), ("10.2.0.1/32", 1)]
        {
            bans.add(subnet.parse().unwrap(), Ban { created_s: 0, until_s }).unwrap();
        }
        let bans = Bans::load(dir);
        let is_banned = |ip: &str| bans.contains(ip.parse().unwrap());
        assert!(is_banned("10.1.2.3") && is_banned("::ffff:10.1.2.3") && is_banned("2a00::7"));
        assert!(!is_banned("10.2.0.1") && !is_banned("10.0.255.255") && !is_banned("2a01::7"));
        assert_eq!(bans.list().len(), 2);
    }
}
