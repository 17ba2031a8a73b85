//! Drops real packets between nodes, with Linux's traffic control.

use std::io;
use std::net::Ipv4Addr;
use std::process::Command;

/// The loopback device of a network namespace that is ours alone.
pub(crate) struct Links(());

impl Links {
    /// Takes over the loopback device if it is down, as it is only in a fresh namespace. One that
    /// is up may be carrying somebody's traffic, and is left alone.
    pub fn take_over() -> io::Result<Option<Self>> {
        if !run("ip link show lo").is_ok_and(|device| device.contains("<LOOPBACK>")) {
            return Ok(None);
        }
        // Packets are sent into a cable that leads nowhere. Few kernels lack what that needs.
        run("ip link set lo up")?;
        run("ip link add sink up type veth peer name drain")?;
        run("ip link set drain up")?;
        run("tc qdisc add dev lo ingress")?;
        Ok(Some(Self(())))
    }

    /// Drops what `from` sends to `to`. Clients are on neither side.
    pub fn cut(&self, from: &[usize], to: &[usize]) -> io::Result<()> {
        let mut pairs =
            from.iter().flat_map(|from| to.iter().map(move |to| [*from, *to].map(address)));
        pairs.try_for_each(|[from, to]| drop_if(&format!("match ip src {from} match ip dst {to}")))
    }

    /// Drops each packet between nodes whose IP identification ends in three one bits. Linux gives
    /// every SYN-ACK the identification 0, so those are chosen by their TCP timestamp instead.
    pub fn lose_an_eighth(&self) -> io::Result<()> {
        let nodes = format!("{}/24", address(0));
        let choices = ["match u16 7 7 at 4", "match u8 0x12 0xff at 33 match u32 7 7 at 48"];
        choices.into_iter().try_for_each(|choice| {
            drop_if(&format!("match ip src {nodes} match ip dst {nodes} {choice}"))
        })
    }

    /// Drops each packet between nodes whose IP identification ends in three zero bits, as that of
    /// every SYN-ACK does.
    pub fn lose_an_eighth_and_handshakes(&self) -> io::Result<()> {
        let nodes = format!("{}/24", address(0));
        drop_if(&format!("match ip src {nodes} match ip dst {nodes} match u16 0 7 at 4"))
    }

    pub fn heal(&self) -> io::Result<()> {
        run("tc filter del dev lo ingress").map(drop)
    }
}

/// Each node has a loopback address of its own, which no other run on this machine shares.
pub(crate) fn address(node: usize) -> Ipv4Addr {
    let [.., high, low] = std::process::id().to_be_bytes();
    Ipv4Addr::new(127, high | 0x80, low, 1 + node as u8)
}

fn drop_if(matches: &str) -> io::Result<()> {
    let action = "action mirred egress redirect dev sink";
    run(&format!("tc filter add dev lo ingress protocol ip prio 1 u32 {matches} {action}"))
        .map(drop)
}

fn run(command: &str) -> io::Result<String> {
    let mut words = command.split(' ');
    let output = Command::new(words.next().unwrap_or_default()).args(words).output()?;
    if !output.status.success() {
        let complaint = String::from_utf8_lossy(&output.stderr);
        return Err(io::Error::other(format!("`{command}` failed: {complaint}")));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
