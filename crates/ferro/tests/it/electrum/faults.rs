//! The server's own files and its link to the node go wrong.

use std::net::TcpListener;

use super::*;

#[test]
fn nothing_that_is_out_of_place_in_the_index_keeps_the_server_from_starting() {
    let network = Network::solo();
    let mut server = Server::start(&network[0], "");
    network[0].mine_only([&payment(0, 500)]);
    server.connect().follow(&network[0]);
    let files = ["keyspaces/.DS_Store", "keyspaces/1/tables/notes", "keyspaces/1", "keyspaces", ""];
    let folders =
        ["keyspaces/lost+found", "keyspaces/1/tables/old", "salt-1", "keyspaces/1/current"];
    for name in files.into_iter().chain(folders) {
        println!("{name}");
        server.kill();
        let path = server.dir.path().join("index/electrum-index").join(name);
        let path = path.components().as_path();
        _ = fs::remove_dir_all(path).or_else(|_| fs::remove_file(path));
        if files.contains(&name) { fs::write(path, "x") } else { fs::create_dir(path) }.unwrap();
        server.restart();
        server.connect().follow(&network[0]);
    }
}

#[test]
fn a_broadcast_that_the_node_may_have_saved_is_said_to_be_in_doubt() {
    let (address, tx) = (free_address(), payment(0, 500));
    let server = Server::start_at(&format!("http://{address}"), "user:password", "");
    let mut wallet = server.connect();
    let mut is_in_doubt = || {
        let error = wallet.try_call(BROADCAST, json!([hex(&tx)])).unwrap_err();
        assert_eq!(error["code"], CATCHING_UP);
        error["data"]["in_doubt"] == true
    };
    assert!(!is_in_doubt());

    // This node dies once it has read the call, so the later tries do not reach it.
    let listener = TcpListener::bind(address).unwrap();
    let node = std::thread::spawn(move || {
        listener.incoming().flatten().any(|stream| {
            let mut request = Vec::new();
            _ = BufReader::new(stream).read_until(b'}', &mut request);
            String::from_utf8_lossy(&request).contains("sendrawtransaction")
        })
    });
    assert!(is_in_doubt());
    assert!(node.join().unwrap());
}
