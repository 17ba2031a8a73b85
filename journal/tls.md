# TLS

## The problem

Passwords and ladders' unshown rungs crossed the network in the clear. The documents said to use a tunnel, and the sample `gateway.toml` did not.

## Decisions

| Question | Chosen | What else was considered |
|---|---|---|
| Who proves itself? | The server by its certificate, and the client by its password. | Clients' certificates. Roles already hang on passwords, and Bitcoin's client libraries have nothing else. |
| One port, or two? | One, which answers clear text with a 400 that says to use `https://`. | Clear text from loopback on the same port, which would spare local commands a certificate. Any proxy on that machine would then open it to all. |
| How does `--config` trust its server? | It takes the certificate that the file names. | By authority and name. The file knows neither, and the command dials 127.0.0.1. The cost is that it needs `--ca` while a renewal is refused. Without that it says what is wrong with the files. |
| When is a renewal noticed? | A thread reads the files four times a second, and acts once two readings agree. | SIGHUP, which needs a hook in every renewing tool. The files' times, which `cp -p` and swapped links keep. A read at each handshake, which lets a hung disk stop all clients. |
| What is a wrong renewal? | One that does not parse, has another key, is outside its dates, or drops a name. | Refusing only one that shares no name. Two machines' certificates often share `localhost`. |
| An expired certificate at a start | The server starts, and warns. | Refusing it would stop the node's ladders from climbing. |
| Where do handshakes run? | On one thread of their own. | On the RPC thread, where 1,024 strangers could put a signature each ahead of a rescue. |
| `ferro gateway --check` with a node down | A warning. Only a wrong certificate, password or role fails. | Failing. Units in use run it before each start, so one dead member would keep the gateway down. |
| LDK's client, which has no TLS | A tunnel of 50 lines in the example. | Another HTTP client. The example is there to show that LDK's own works. |

## What went wrong

- rustls refuses the certificate that `openssl req -x509` makes, even when that very file is trusted, because it is marked as an authority. A certificate that is listed in `ca` byte for byte now skips the chain. Its names and dates are still checked.
- A handshake first had the two seconds of a request's head. But in TLS 1.3 the client has finished before the server, so one that was cut off would send its call into a closed socket, and be in doubt. It has ten.
