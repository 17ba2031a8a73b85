use std::fs;

use super::*;

const NODE_DOCS: &str = include_str!("../../../../docs/node.toml");
const NETWORK_DOCS: &str = include_str!("../../../../docs/network.toml");

fn load(node_file: &str, flags: &[&str]) -> Result<Config, ConfigError> {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("node.toml"), node_file).unwrap();
    fs::write(dir.path().join("network.toml"), NETWORK_DOCS).unwrap();
    let flags: Vec<Override> = flags.iter().map(|flag| flag.parse().unwrap()).collect();
    Config::load(&dir.path().join("node.toml"), &flags)
}

#[test]
fn the_documented_defaults_are_the_real_ones() {
    let is_setting = |rest: &&str| rest.starts_with(char::is_alphabetic);
    let lines =
        NODE_DOCS.lines().map(|line| line.strip_prefix('#').filter(is_setting).unwrap_or(line));
    let shown: NodeFile = toml::from_str(&lines.collect::<Vec<_>>().join("\n")).unwrap();
    assert_eq!(format!("{shown:#?}"), format!("{:#?}", NodeFile::default()));
}

#[test]
fn flags_override_the_file() {
    let flags = ["peers.outbound=3", "rpc.auth=a:b"];
    let config = load("[peers]\noutbound = 5\nmax_inbound = 7", &flags).unwrap();
    assert_eq!((config.node.peers.outbound, config.node.peers.max_inbound), (3, 7));
    assert_eq!(config.node.rpc.auth.as_deref(), Some("a:b"));
    assert!(!config.is_builder());
}

#[test]
fn two_flags_can_fill_one_section_and_the_wrong_one_is_blamed() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("node.toml");
    fs::write(&path, "").unwrap();
    let load = |flags: [&str; 2]| NodeFile::load(&path, &flags.map(|flag| flag.parse().unwrap()));
    assert!(load(["rpc.tls.certificate=a.pem", "rpc.tls.key=b.pem"]).unwrap().rpc.tls.is_some());
    let error = load(["rpc.tls.certificate=a.pem", "peers.outbound=3"]).unwrap_err();
    assert!(
        error.place.contains("rpc.tls.certificate") && error.problem.contains("`key`"),
        "{error}"
    );
}

#[test]
fn only_a_lab_build_switches_off_a_defence() {
    assert_eq!(NodeFile::default().defences_off(), []);
    // An older file may spell out the defaults.
    assert!(load("[pool.defences]\ntotal_fee = true\n[gossip]\nmove_on = true", &[]).is_ok());
    let loaded = load("\n[pool.defences]\ntotal_fee = false", &[]);
    if cfg!(feature = "lab") {
        assert_eq!(loaded.unwrap().node.defences_off()[0].setting, "pool.defences.total_fee");
    } else {
        assert!(
            loaded.unwrap_err().to_string().contains("line 3: `pool.defences.total_fee` switches")
        );
    }
}

#[test]
fn a_wrong_setting_is_refused_with_its_place_and_its_fix() {
    for (file, flags, place, fix) in [
        ("\n[peers]\noutbond = 5", &[][..], "line 3", "expected one of `bootstrap`, `outbound`"),
        ("[peers]\n\n\noutbound = 500", &[], "line 4", "must be from 0 to 48"),
        ("[peers]\nbootstrap = ['10.0.0.1:1']", &[], "line 2", "ID@IP:PORT"),
        ("listen = 'localhost:1'", &[], "line 1", "an IP address and a port"),
        ("listen = '0.0.0.0:18643'", &[], "line 1", "a different port from `rpc.listen`"),
        ("[rpc]\nlisten = '0.0.0.0:1'", &[], "line 2", "`rpc.allow_cleartext = true`"),
        (
            "[rpc.tls]\ncertificate = 'network.toml'\nkey = 'node.toml'",
            &[],
            "network.toml",
            "BEGIN CERTIFICATE",
        ),
        ("job_niceness = 20", &[], "line 1", "must be from 0 to 19"),
        ("[pool]\nmax_vbytes = '75MB'", &[], "line 2", "no sign, unit or quotes"),
        ("[pool]\ncluster_txs = 0", &[], "line 2", "unknown field"),
        ("[chain]\nkeep_blocks = 1", &[], "line 2", "must be at least 24"),
        ("log = 'loud'", &[], "line 1", "off, error, warn"),
        ("", &["rpc.auth=alice"], "rpc.auth = \"alice\"", "user:password"),
        ("", &["peers.outbound=many"], "peers.outbound = \"many\"", "a whole number"),
    ] {
        let error = load(file, flags).unwrap_err();
        assert!(error.place.ends_with(place) && error.problem.contains(fix), "{error}");
    }
}

#[test]
fn a_group_has_three_or_five_members_of_which_this_node_is_one() {
    let dir = tempfile::tempdir().unwrap();
    let key_file = dir.path().join("node.key");
    let own = Secret::load_or_create(&key_file).unwrap().id();
    let others = Vec::from_iter((1..=9).map(|byte| Secret([byte; 32]).id()));
    let list = |ids: &[NodeId]| {
        Vec::from_iter(ids.iter().zip(1..).map(|(id, host)| format!("{id}@10.0.0.{host}:1")))
    };
    let load = |members: &[String], added: &[String]| {
        let sections = format!("[group]\nmembers = {members:?}\n[peers]\naddnode = {added:?}");
        load(&format!("key_file = {key_file:?}\n{sections}"), &[])
    };

    let three = list(&[others[1], own, others[0]]);
    let node = load(&three, &three[..1]).unwrap().node;
    assert!(node.group.members.is_sorted_by_key(|member| member.id));
    assert!(node.peers.addnode.len() == 2 && node.peers.addnode.iter().all(|peer| peer.id != own));

    let one_address = [own, others[0], others[1]].map(|id| format!("{id}@10.0.0.1:1"));
    for (members, added, fix) in [
        (&three[..2], &[][..], "line 3: `group.members` must list three or five nodes"),
        (&list(&[own, others[0], own]), &[], "an id twice"),
        (&one_address, &[], "an address twice"),
        (&list(&others[..3]), &[], &format!("this node too, whose id is {own}")),
        (&three, &list(&others[2..]), "8 nodes together"),
    ] {
        let error = load(members, added).unwrap_err().to_string();
        assert!(error.contains(fix), "{error}");
    }
}

#[test]
fn a_key_is_made_once() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("node.key");
    assert_eq!(Secret::load_or_create(&path), Secret::load_or_create(&path));
    fs::write(&path, "half a key").unwrap();
    assert!(Secret::load_or_create(&path).is_err());
}
