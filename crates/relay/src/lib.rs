//! The peer protocol, without sockets: links, gossip, blocks and the courier.
