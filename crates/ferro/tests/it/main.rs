//! The built program, tested from outside: real processes, sockets and disks.

mod attacks;
mod backups;
mod clients;
mod command_line;
mod dashboard;
mod estimates;
mod faults;
mod free_relay;
mod full_split;
mod gateway;
mod gateway_faults;
mod harness;
mod hosts;
mod http;
mod lab;
mod launcher;
mod lightning;
mod network;
mod operating;
mod peers;
mod pool;
mod prices;
mod rescue;
mod tools;
mod wallets;
mod watching;
