"""Certificates that are renewed while servers run."""
import os
import socket
import ssl
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from common import group_of
from ferro import Tx, coin
from harness import FERRO, Net, Node, happens, need, wait
from storage import TLS, certificate, install, is_healthy, outcome, pem, start_with, wallet_calls
from verdicts import reporting_case

ISSUE = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


def shell(node: Node, command: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command, shell=True, cwd=node.dir, capture_output=True, text=True)


def make_authority(node: Node, name: str = "ca", days: int = 3_650, prefix: str = "") -> None:
    """As docs/guide.md does."""
    made = shell(node, f"{prefix} {ISSUE} -days {days} -subj /CN=ferro-ca -addext keyUsage=keyCertSign -keyout {name}.key -out {name}.pem")
    need(made.returncode == 0, made.stderr)


def certify_as(node: Node, names: str | None, appended: str = "ca.pem") -> None:
    """The same, with the authority's certificate appended as docs/operating.md asks."""
    made = shell(node, f"{ISSUE} -days 90 -subj /CN=node -CA ca.pem -CAkey ca.key -keyout tls.key -out tls.pem -addext basicConstraints=CA:FALSE "
                       f"{f'-addext subjectAltName={names}' if names else ''} && cat {appended} >>tls.pem")
    need(made.returncode == 0, made.stderr)


def openssl_objects(node: Node) -> str | None:
    """The error of a client that uses OpenSSL, as curl and Python do."""
    try:
        with socket.create_connection(("127.0.0.1", node.rpc_port), 5) as link:
            ssl.create_default_context(cafile=node.dir / "ca.pem").wrap_socket(link, server_hostname="127.0.0.1").close()
    except ssl.SSLCertVerificationError as error:
        return error.verify_message
    return None


def started(node: Node) -> None:
    node.start(settings=TLS)
    wait(lambda: "Tip" in node.command("status").stdout, "the node")
    time.sleep(1)


@reporting_case
def renewal_that_gives_an_address_as_a_name_leaves_the_old_certificate_in_use(is_trigger: bool) -> str | None:
    """The old one has `IP:127.0.0.1`. The new one has `DNS:` with a host's name, or as the trigger with that address."""
    with Net() as (node,):
        make_authority(node)
        certify_as(node, "IP:127.0.0.1")
        started(node)
        certify_as(node, "DNS:127.0.0.1" if is_trigger else "DNS:node.example")
        time.sleep(1.5)
        if not (refusal := wallet_calls(node)):
            return None
        return f"`ferro status` exits {node.command('status').returncode}. OpenSSL says {openssl_objects(node)!r}, and `ferro rpc` {refusal!r}"


@reporting_case
def status_fails_for_a_certificate_without_a_name(is_trigger: bool) -> str | None:
    """The trigger is a first certificate with no `subjectAltName`."""
    with Net() as (node,):
        make_authority(node)
        certify_as(node, None if is_trigger else "IP:127.0.0.1")
        started(node)
        refusal = wallet_calls(node)
        return f"`ferro status` exits 0, and a wallet gets {refusal!r}" if refusal and node.command("status").returncode == 0 else None


@reporting_case
def status_fails_once_the_appended_authority_has_expired(is_trigger: bool) -> str | None:
    """The authority was made 31 days ago. The trigger is that it has OpenSSL's default life of 30 days."""
    with Net() as (node,):
        make_authority(node, days=30 if is_trigger else 3_650, prefix="faketime '-31 days'")
        certify_as(node, "IP:127.0.0.1")
        started(node)
        refusal, status = openssl_objects(node), node.command("status")
        if not refusal or status.returncode:
            return None
        return f"OpenSSL says {refusal!r}, and `ferro status` exits 0 with {' '.join(status.stdout.splitlines()[-1].split())!r}"


@reporting_case
def second_authority_of_the_same_name_fails_no_sound_node(is_trigger: bool) -> str | None:
    """Both authorities are appended, as `ca` has them during a change. The trigger is that the one which has not signed lasts longer."""
    with Net() as (node,):
        make_authority(node)
        make_authority(node, "other", days=3_700 if is_trigger else 3_600)
        certify_as(node, "IP:127.0.0.1", appended="ca.pem other.pem")
        started(node)
        need(not wallet_calls(node) and not openssl_objects(node), "clients refuse the certificate")
        status = node.command("status")
        return f"all clients get in, and `ferro status` fails with {status.stdout.splitlines()[-1]!r}" if status.returncode else None


def gateway_over_tls(members: list[Node], authority: bytes) -> Node:
    gateway = Node(members[0].net, "gateway")
    (gateway.dir / "ca.pem").write_bytes(authority)
    (gateway.dir / "node.toml").write_text(
        f'listen = "127.0.0.1:{gateway.rpc_port}"\nauth = "user:password"\ncopies = 2\nca = "ca.pem"\n'
        + "".join(f'[[nodes]]\nrpc = "https://127.0.0.1:{it.rpc_port}"\nauth = "user:password"\n' for it in members))
    with open(gateway.dir / "log", "a") as log:
        gateway.process = subprocess.Popen([FERRO, "gateway", "--config", gateway.dir / "node.toml"], stdout=log, stderr=log)
    gateway.net.nodes.append(gateway)
    wait(lambda: is_healthy(gateway), "the gateway", 30)
    return gateway


@reporting_case
def gateway_is_not_ok_while_it_can_open_no_connection_to_a_member(is_trigger: bool) -> str | None:
    """The members' certificates are renewed. The trigger is that their signer is not in the gateway's `ca`."""
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        old, new = (certificate("ferro-ca", is_authority=True) for _ in range(2))

        def certify(authority: object) -> None:
            for member in members:
                own = certificate(member.name, authority)
                install(member, pem(own), own[1])
        certify(old)
        for member in members:
            member.start(addnode=[builder], settings=group_of(members) + TLS)
        gateway = gateway_over_tls(members, pem(old))
        time.sleep(2)
        certify(new if is_trigger else old)

        def submit(k: int) -> object:
            return outcome(lambda: gateway.submitpackage([Tx([coin(k)], 1_000).hex])["package_msg"])
        if happens(lambda: not is_healthy(gateway), 20, step=0.97):
            return None
        with ThreadPoolExecutor(16) as wallets:
            said = Counter(wallets.map(submit, range(1, 201)))
        return None if set(said) == {"success"} else f"/health is 200 and `ok` for 20 s after the renewal. 16 wallets then get {dict(said)}"


@reporting_case
def status_says_why_a_renewal_that_the_node_cannot_read_is_refused(is_trigger: bool) -> str | None:
    """The node has a user of its own, as under its service, and root renews. The trigger is that only root may read the new key."""
    need(os.geteuid() == 0, "it needs root")
    net = Net()
    with net as (node,):
        root = certificate("root", is_authority=True)
        (node.dir / "ca.pem").write_bytes(pem(root))

        def renew() -> None:
            own = certificate("node", root)
            (node.dir / "tls.key").unlink(missing_ok=True)
            install(node, pem(own), own[1])
        renew()
        node.start(settings=TLS)
        wait(lambda: wallet_calls(node) is None, "the node")
        node.stop()
        net.dir.chmod(0o755)
        subprocess.run(["chown", "-R", "65534", node.dir], check=True)
        start_with(node, user=65534)
        wait(lambda: wallet_calls(node) is None, "the node")
        renew()
        (node.dir / "tls.key").chmod(0o600)
        if not is_trigger:
            (node.dir / "tls.key").write_text("")
            (node.dir / "tls.key").chmod(0o644)
        wait(lambda: "a renewal was refused" in node.log(), "the refusal")
        status = node.command("status")
        said = " ".join((status.stdout + status.stderr).split())
        return None if "tls.key" in said else f"the log names the key, and `ferro status` says only {said!r}"
