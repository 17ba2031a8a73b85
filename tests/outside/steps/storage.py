"""Armed channels, backups and health."""
import base64
import datetime
import errno
import http.client
import ipaddress
import subprocess
import time
from contextlib import suppress

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from common import group_of
from disk import Disk
from ferro import GENESIS, RpcError, Tx, coin, environment
from harness import FERRO, Node, need, wait


def point(k):
    return {"txid": GENESIS, "vout": k}


def state(node, tx):
    """A record's state, or the error's code."""
    try:
        return node.getpackagestatus(tx.txid)["state"]
    except RpcError as error:
        return error.code
    except OSError:
        return None


def outcome(call):
    try:
        return call()
    except RpcError as error:
        return error.code


def again(call, seconds=20):
    """Repeats a call while it gets -20 or -28, as a wallet is told to."""
    end = time.monotonic() + seconds
    while True:
        try:
            return call()
        except (RpcError, OSError) as error:
            need(getattr(error, "code", -28) in (-20, -28) and time.monotonic() < end, f"no clear answer: {error}")
            time.sleep(0.05)


def is_healthy(node):
    with suppress(OSError):
        return node.health()[1]["status"] == "ok"


def channel(k, fee=5_000):
    """A cheat that spends genesis coin `k`, and its justice."""
    cheat = Tx([coin(k)], 1_000)
    return cheat, Tx([cheat.out(0)], fee)


def arm(node, justice, k):
    need(again(lambda: node.armpackage([justice.hex], point(k)))["package_msg"] == "success", "it was not armed")


def rungs(spent, count=8):
    return [Tx([spent], 1_000 << n) for n in range(count)]


def packages(node, verb, file, *flags):
    return node.command("packages", verb, str(file), *flags)


def done(result):
    need(result.returncode == 0, f"the command failed: {result.stderr[-300:]}")
    return result.stdout.strip()


def mark_complete(*nodes):
    """The operator's last step after a loss. A member learns of its group's loss only once it has caught up."""
    def marks():
        with suppress(OSError, RpcError):
            [it.markcomplete() for it in nodes]
        return all(map(is_healthy, nodes))
    wait(marks, "the marks to go", 30)


def flip(node, tx, folder="saved"):
    """Flips one bit in each copy of `tx`."""
    wanted, count = bytes.fromhex(tx.hex), 0
    for path in (node.data / folder).glob("*.segment"):
        data, at = path.read_bytes(), -1
        with open(path, "r+b") as file:
            while (at := data.find(wanted, at + 1)) >= 0:
                file.seek(at + 50), file.write(bytes([data[at + 50] ^ 1]))
                count += 1
    need(count, "the record is not on the disk")


def pair(builder, relay, settings=""):
    builder.start().reaches(0).mine()
    relay.start(addnode=[builder], settings=settings).reaches(1)


def start_group(builder, members, settings=""):
    for member in members:
        member.start(addnode=[builder], settings=group_of(members) + settings)
    wait(lambda: all(map(is_healthy, members)), "the group", 30)


def gateway_for(members, program=FERRO):
    net = members[0].net
    gateway = Node(net, f"gateway-{len(net.closers)}")
    gateway.dir.joinpath("node.toml").write_text(
        f'listen = "127.0.0.1:{gateway.rpc_port}"\nauth = "user:password"\ncopies = {len(members) // 2 + 1}\n'
        + "".join(f'[[nodes]]\nrpc = "http://127.0.0.1:{it.rpc_port}"\nauth = "user:password"\n' for it in members))
    with open(gateway.dir / "log", "a") as log:
        gateway.process = subprocess.Popen([program, "gateway", "--config", gateway.dir / "node.toml"], stdout=log, stderr=log)
    net.closers.append(gateway.kill)
    wait(lambda: is_healthy(gateway), "the gateway", 30)
    return gateway


def start_with(node, env=None, program=FERRO, **options):
    with open(node.dir / "log", "a") as log:
        node.process = subprocess.Popen([program, "node", "--config", node.dir / "node.toml"], stdout=log, stderr=log,
                                        env=environment(False, env), **options)
    return node


def start_after(node, mount):
    """Starts it in a mount namespace of its own, after a command in which $0 is its data directory."""
    with open(node.dir / "log", "a") as log:
        node.process = subprocess.Popen(["unshare", "-rm", "sh", "-c", f'{mount} && exec "$@"', node.data,
                                         FERRO, "node", "--config", node.dir / "node.toml"], stdout=log, stderr=log)


def metrics(node):
    connection = http.client.HTTPConnection("127.0.0.1", node.rpc_port, timeout=10)
    connection.request("GET", "/metrics", headers={"Authorization": "Basic " + base64.b64encode(b"user:password").decode()})
    lines = connection.getresponse().read().decode().splitlines()
    return {line.rpartition(" ")[0]: float(line.rpartition(" ")[2]) for line in lines if not line.startswith("#")}


def first_file_is_unread(relay):
    """Fills a second file, and starts the node while the first cannot be read."""
    relay.batch([("submitpackage", [Tx([coin(k)], 200_000, pad=95_000).hex], 0) for k in range(1_000, 1_050)])
    relay.stop()
    disk = Disk(relay.data)
    rule = disk.rule("read", "saved/0000000000000000.segment", errno.EIO)
    start_with(relay, disk.env).reaches(1)
    need(list((relay.data / "saved").glob("*.unread")), "no file was set aside as unread")
    disk.lift(rule)


def fail_one_read(node, disk, tx):
    path = node.data / "saved/0000000000000000.segment"
    at = path.read_bytes().rindex(bytes.fromhex(tx.hex))
    return disk.rule("read", f"saved/{path.name}", errno.EIO, times=1, span=(at, at + 1))


def certificate(name, issuer=None, seconds=86_400, is_authority=False, purpose=None):
    """A certificate and its key."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    draft = (x509.CertificateBuilder().subject_name(subject).issuer_name(issuer[0].subject if issuer else subject)
             .public_key(key.public_key()).serial_number(x509.random_serial_number())
             .not_valid_before(now - datetime.timedelta(days=30)).not_valid_after(now + datetime.timedelta(seconds=seconds))
             .add_extension(x509.BasicConstraints(is_authority, None), True)
             .add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))]), False))
    if purpose:
        draft = draft.add_extension(x509.ExtendedKeyUsage([purpose]), False)
    return draft.sign(issuer[1] if issuer else key, hashes.SHA256()), key


def pem(*chain):
    return b"".join(it[0].public_bytes(serialization.Encoding.PEM) for it in chain)


def install(node, text, key):
    (node.dir / "tls.key").write_bytes(key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
    (node.dir / "tls.pem").write_bytes(text)


def wallet_calls(node):
    """The error of a client that trusts `ca.pem`, if it gets one."""
    words = ["rpc", "--url", f"https://127.0.0.1:{node.rpc_port}", "--ca", node.dir / "ca.pem", "--auth", "user:password", "getblockcount"]
    result = subprocess.run([FERRO, *words], capture_output=True, text=True, timeout=30)
    return result.stderr.strip() if result.returncode else None


TLS = '[rpc.tls]\ncertificate = "tls.pem"\nkey = "tls.key"\n'
