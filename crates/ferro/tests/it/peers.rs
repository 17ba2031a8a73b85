//! The operator's say over links: host names, `addnode` and `setban`.

use std::fs;

use ferro_launcher::Directory;
use ferro_wire::Contact;
use serde_json::json;

use crate::clients::corepc;
use crate::harness::*;

pub fn contacts(network: &Network) -> Vec<Contact> {
    Directory::new(network.dir()).unwrap().contacts().unwrap()
}

/// Wipes a builder and its relay, so that neither will dial by itself.
fn stop_and_part(network: &Network) -> anyhow::Result<()> {
    // A builder that is slow to start would call the relay, which is the bootstrap node.
    let (file, relay) = (network.dir().join("network.toml"), contacts(network)[1].address);
    fs::write(&file, fs::read_to_string(&file)?.replace(&relay.to_string(), "127.0.0.1:1"))?;
    for node in network.iter() {
        let file = network.dir().join(&node.entry.name).join("node.toml");
        fs::write(&file, fs::read_to_string(&file)?.replace("outbound = 8", "outbound = 0"))?;
        node.kill();
        node.wipe();
    }
    Ok(())
}

fn links(node: &Node) -> Vec<String> {
    let links = node.call("getpeerinfo", json!([]));
    let gossip = links.as_array().unwrap().iter().filter(|link| link["purpose"] == "gossip");
    gossip.map(|link| link["connection_type"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn gossip_and_the_courier_find_a_builder_by_its_host_name() {
    let network = Network::start("--nodes 2 --builders 1");
    let (builder, wallet) = (&network[0], &network[1]);
    let file = network.dir().join("network.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("127.0.0.1", "localhost")).unwrap();
    network.iter().for_each(|node| {
        node.kill();
        node.wipe();
    });
    network.iter().for_each(|node| node.spawn_with("--new-network"));
    network.until_all("the restart", Node::answers);

    let package = rescue(0, 1, 10_000);
    wallet.accept(&package);
    until("the receipt", || wallet.status(&package[1])["builders"]["holding"] == 1);
    network.mine(1);
    let address = json!(contacts(&network)[0].address);
    assert!(
        wallet
            .call("getpeerinfo", json!([]))
            .as_array()
            .unwrap()
            .iter()
            .any(|peer| peer["addr"] == address)
    );
    assert!(builder.pool().is_empty());
}

#[test]
fn an_added_name_leads_the_courier_to_a_builder_that_has_left_its_published_address()
-> anyhow::Result<()> {
    let network = Network::start("--nodes 2 --builders 1");
    let (relay, Contact { id, address }) = (&network[1], contacts(&network)[0]);
    relay.kill();
    let file = network.dir().join("network.toml");
    fs::write(&file, fs::read_to_string(&file)?.replace(&address.to_string(), "127.0.0.1:1"))?;
    relay.spawn();
    until("the restart", || relay.try_call("uptime", json!([])).is_ok());
    relay.call("addnode", json!([format!("{id}@localhost:{}", address.port()), "add"]));
    until("the tip", || relay.try_call("getblockcount", json!([])).is_ok());
    let tx = payment(0, 500);
    relay.accept([&tx]);
    until("a receipt", || relay.status(&tx)["builders"]["holding"] == 1);
    Ok(())
}

#[test]
fn an_added_address_is_dialled_though_a_file_gives_its_node_a_name() -> anyhow::Result<()> {
    let network = Network::start("--nodes 2 --builders 1");
    let (relay, Contact { id, address }) = (&network[1], contacts(&network)[0]);
    stop_and_part(&network)?;
    let file = network.dir().join("network.toml");
    fs::write(&file, fs::read_to_string(&file)?.replace(&address.to_string(), "localhost:1"))?;
    network.iter().for_each(Node::spawn);
    network.until_all("the restart", |node| node.try_call("uptime", json!([])).is_ok());

    relay.call("addnode", json!([format!("{id}@{address}"), "add"]));
    until("the link", || links(relay) == ["manual"]);
    Ok(())
}

#[test]
fn an_added_node_is_kept_linked_until_it_is_removed() -> anyhow::Result<()> {
    let network = Network::start("--nodes 2 --builders 1");
    let (builder, relay) = (&network[0], &network[1]);
    stop_and_part(&network)?;
    network.iter().for_each(Node::spawn);
    network.until_all("the restart", |node| node.try_call("uptime", json!([])).is_ok());
    assert!(links(relay).is_empty());

    let Contact { id, address } = contacts(&network)[0];
    let name = format!("{id}@localhost:{}", address.port());
    relay.call("addnode", json!([name, "add"]));
    until("the link", || links(relay) == ["manual"]);
    assert_eq!(relay.error("addnode", json!([name, "add"])).code, -23);
    let added = &corepc(relay).get_added_node_info()?.0[0];
    assert!(added.connected && added.added_node == name, "{added:?}");

    builder.kill();
    until("the link to go", || links(relay).is_empty());
    builder.spawn();
    until("the link to return", || links(relay) == ["manual"]);

    relay.call("addnode", json!([name, "remove"]));
    assert!(links(relay).is_empty());
    assert_eq!(relay.error("addnode", json!([name, "remove"])).code, -24);
    assert_eq!(relay.error("addnode", json!([address, "add"])).code, -8);
    relay.call("addnode", json!([name, "onetry"]));
    until("the single try", || links(relay) == ["manual"]);
    relay.call("disconnectnode", json!([address]));
    assert!(links(relay).is_empty());
    assert_eq!(relay.error("disconnectnode", json!(["", 1_000_000])).code, -29);
    Ok(())
}

#[test]
fn a_ban_closes_links_and_outlasts_a_restart() -> anyhow::Result<()> {
    let network = Network::start("--nodes 2 --builders 1");
    let (builder, relay) = (&network[0], &network[1]);
    let is_alone = |node: &Node| node.call("getpeerinfo", json!([])) == json!([]);
    relay.call("setban", json!(["127.9.9.9/8", "add", 3_600]));
    assert!(is_alone(relay));
    assert_eq!(relay.error("setban", json!(["127.0.0.0/8", "add"])).code, -23);
    assert_eq!(relay.error("setban", json!(["127.0.0.1", "remove"])).code, -30);
    assert_eq!(relay.error("setban", json!(["localhost", "add"])).code, -30);
    assert_eq!(relay.error("setban", json!(["10.0.0.1", "add", 1, true])).code, -8);

    relay.kill();
    relay.spawn();
    until("the restart", || {
        relay.try_call("uptime", json!([])).is_ok_and(|count| count.as_u64() >= Some(2))
    });
    assert!(is_alone(relay) && is_alone(builder));
    let ban = &corepc(relay).list_banned()?.0[0];
    assert_eq!((ban.address.as_str(), ban.ban_duration), ("127.0.0.0/8", 3_600));

    corepc(relay).clear_banned()?;
    until("the relay to catch up", || relay.answers());
    network.mine(1);
    Ok(())
}
