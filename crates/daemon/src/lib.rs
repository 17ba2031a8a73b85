//! A node with sockets, a disk and JSON-RPC.
