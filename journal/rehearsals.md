# Rehearsals for 12,000 nodes

[The first run at that size](full-size.md) failed on hosts that were 3% idle, and lost its ending to false starts. So each step here asks one question that one machine could not answer, on as few machines as will do.

## What else uses a host's cores?

In that run 2.3 of each host's 8 cores were neither idle nor a relay's, and the tunnel between the machines explains 0.7. Loopback has no tunnel, interrupts or hypervisor, so one machine cannot show the rest.
Four hosts with 51 relays each are profiled whole, while three others hold the 40 builders and the wallets. To go on, what is not a relay's must be under 1.2 cores.
