# short-tcp-info-aborts-the-node

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `node_runs_where_the_kernel_gives_a_short_tcp_info`
- **Tests:** none

## Known issue

Under QEMU's emulation of a single program, a node aborts at its first link.

## How it showed

Under QEMU's emulation of one program, which runs containers of another architecture, a node aborts at its first link: "invalid getsockopt implementation". The README asks only for Linux.

## Cause

`getsockopt` may return fewer bytes than were asked for, and QEMU 7.2 returns 4. nix asserts the whole length (transport/src/socket.rs). losses.rs has the same fault, since it goes by the kernel's version. Read into a zeroed buffer, and go by the length that comes back. Proven by the backtrace. f7429a71 does it too.

## Left to try

No cure has been built. The idea under Cause is untried.
