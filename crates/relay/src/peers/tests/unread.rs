//! A node that has time for its ticks, and none for reading a link.

use super::*;
use crate::LinkAction;

/// Ticks once in each of these seconds, reads nothing, and returns what the node wants done.
fn tick(endpoint: &mut Endpoint, seconds: std::ops::Range<u32>) -> Vec<LinkAction> {
    for second in seconds {
        endpoint.peers.handle_timeout(&mut endpoint.out, Moment::START + second * SECOND, |_| 0);
    }
    std::iter::from_fn(|| endpoint.out.poll()).collect()
}

fn has_close(actions: &[LinkAction]) -> bool {
    actions.iter().any(|action| matches!(action, LinkAction::Close { .. }))
}

#[test]
fn a_starved_node_keeps_an_unread_peer_and_lets_it_hear_pings() {
    for purpose in [Purpose::Gossip, Purpose::Courier] {
        let mut endpoint = Endpoint::new(Settings::default());
        endpoint.knock(0, 0, |hello| hello.purpose = purpose).unwrap();
        assert!(!has_close(&tick(&mut endpoint, 1..600)), "{purpose:?}");
        // The other end would hang up after seven seconds.
        let is_ping = |action: &LinkAction| matches!(action, LinkAction::Send { .. });
        assert!(tick(&mut endpoint, 600..605).iter().any(is_ping), "{purpose:?}");
    }
}

#[test]
fn a_drained_link_is_closed_only_if_it_is_still_silent() {
    for has_spoken in [false, true] {
        let mut endpoint = Endpoint::new(Settings::default());
        let link = endpoint.knock(0, 0, |_| {}).unwrap().link;
        assert!(matches!(tick(&mut endpoint, 1..9)[..], [.., LinkAction::Drain { .. }]));
        if has_spoken {
            endpoint.peers.handle_traffic(link);
        }
        endpoint.peers.handle_drained(&mut endpoint.out, Moment::START + 8 * SECOND, link);
        assert_eq!(has_close(&tick(&mut endpoint, 0..0)), !has_spoken);
    }
}
