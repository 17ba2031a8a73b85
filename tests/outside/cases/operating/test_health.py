import datetime
import errno
import http.client
import shutil
import ssl
import subprocess
import time
from contextlib import suppress

from cryptography import x509
from cryptography.hazmat.primitives import hashes

from disk import Disk
from ferro import RpcError, Tx, coin
from groups import Group, is_success, outcome
from harness import FERRO, Net, happens, need, promise, wait
from storage import TLS, certificate, install, pair, pem, start_after, start_with, wallet_calls
from verdicts import case


@case
def health_is_ok_below_every_builder():
    """docs/operating.md: "`GET /health` is 200 when wallets can rely on the node." """
    with Net(1, 1) as (builder, relay):
        builder.start().reaches(0).mine(1), relay.start(addnode=[builder]).reaches(1)
        block = builder.block(Tx([coin(0)], 1_000))
        relay.reaches(2)
        need(relay.health()[0] == 200 and not relay.shows_spent_coin(), "control")
        relay.invalidateblock(block), builder.mine(20), time.sleep(40)
        info = relay.getblockchaininfo()
        promise(relay.health()[0] != 200 or info["may_be_stale"],
                f"at height {info['blocks']} of 22: {relay.health()}, may_be_stale is false, a spent coin shows: {relay.shows_spent_coin()}")


@case
def health_is_ok_while_payments_are_refused():
    """docs/operating.md: `/health` is 503 if the node is "unable to save"."""
    with Net(1) as (node,):
        node.start(settings="[saved]\nquota_bytes = 1000000\n").reaches(0).mine(1)
        need(node.health()[0] == 200 and node.sendrawtransaction(Tx([coin(0)], 2_000).hex), "control")
        for k in range(1, 400):
            try:
                node.sendrawtransaction(Tx([coin(k)], 20_000, witness_pad=10_000).hex)
            except RpcError as error:
                time.sleep(2)
                return promise(node.health()[0] != 200, f"{error}; /health is {node.health()}")
        need(False, "the quota did not fill")


ROOT, OLD_ROOT = certificate("root", is_authority=True), certificate("old root", is_authority=True)
MIDDLE = certificate("middle", ROOT, is_authority=True)


def cross_signed(seconds):
    """The root, signed by an older one for the sake of old clients."""
    now = datetime.datetime.now(datetime.UTC)
    return (x509.CertificateBuilder().subject_name(ROOT[0].subject).issuer_name(OLD_ROOT[0].subject)
            .public_key(ROOT[1].public_key()).serial_number(x509.random_serial_number())
            .not_valid_before(now - datetime.timedelta(days=30)).not_valid_after(now + datetime.timedelta(seconds=seconds))
            .add_extension(x509.BasicConstraints(True, None), True).sign(OLD_ROOT[1], hashes.SHA256()), ROOT[1])


def start(node, own, *others):
    (node.dir / "ca.pem").write_bytes(pem(ROOT))
    install(node, pem(own, *others), own[1])
    node.start(settings=TLS)
    wait(lambda: wallet_calls(node) is None, "a wallet to be served", 5)


def health(node):
    context = ssl.create_default_context(cafile=node.dir / "ca.pem")
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    connection = http.client.HTTPSConnection("127.0.0.1", node.rpc_port, context=context, timeout=5)
    connection.request("GET", "/health")
    reply = connection.getresponse()
    return reply.status, reply.read().decode()[:120]


@case
def spare_certificate_raises_no_alarm():
    def told(issuer, *others):
        with Net() as (node,):
            start(node, certificate("node", issuer), *others)
            return health(node)
    need(told(MIDDLE, MIDDLE, cross_signed(9_999))[0] == 200, "the control is not healthy")
    seen = [told(MIDDLE, MIDDLE, cross_signed(-99)), told(ROOT, OLD_ROOT)]
    promise(all(code == 200 for code, _ in seen), f"rustls and OpenSSL both connect, and /health is {seen}")


@case
def spare_certificate_stops_no_renewal():
    for seconds, check in (9_999, need), (-99, promise):
        with Net() as (node,):
            start(node, certificate("node", MIDDLE, seconds=5), MIDDLE)
            new = certificate("node", MIDDLE)
            install(node, pem(new, MIDDLE, cross_signed(seconds)), new[1])
            time.sleep(6.5)
            error = wallet_calls(node)
            check(error is None, f"a sound renewal was refused, and now a wallet gets: {error}")


@case
def renewal_that_lacks_an_intermediate_leaves_the_old_certificate_in_use():
    root = certificate("root", is_authority=True)
    first, second = (certificate(name, root, is_authority=True) for name in ("R10", "R11"))
    low = certificate("low", first, is_authority=True)

    def shuts_out(old_chain, issuer, new_chain):
        with Net() as (node,):
            (node.dir / "ca.pem").write_bytes(pem(root))
            old, new = certificate("node", old_chain[0]), certificate("node", issuer)
            install(node, pem(old, *old_chain), old[1])
            node.start(settings=TLS)
            wait(lambda: wallet_calls(node) is None, "the node")
            install(node, pem(new, *new_chain), new[1])
            time.sleep(1.3)
            return wallet_calls(node) and f"status exits {node.command('status').returncode}"
    need(not shuts_out([first], second, [second]) and not shuts_out([first], first, []), "a control failed")
    seen = {"no chain, and another intermediate": shuts_out([first], second, []), "one intermediate of two": shuts_out([low, first], low, [low])}
    promise(not any(seen.values()), f"every client is shut out: {seen}")


@case
def node_that_is_no_tower_is_healthy():
    def told(setting):
        with Net() as (node,):
            node.start(settings=f"[saved]\n{setting}\n").reaches(0).accept(Tx([coin(1)], 1_000))
            code, health = node.health()
            return code, health["warnings"]
    need(told("stranger_quota_bytes = 0")[0] == 200, "the control is not healthy")
    seen = [told("max_watched = 0"), told("armed_quota_bytes = 0")]
    promise(all(code == 200 for code, _ in seen), f"it does all that it is set to do, and /health is {seen}")


@case
def one_large_refused_payment_does_not_fail_health_for_good():
    with Net() as (node,):
        node.start(settings="[saved]\nquota_bytes = 2000000\n").reaches(0).mine()
        [node.accept(Tx([coin(k)], 100_000, pad=50_000)) for k in range(29)]
        need(node.health()[0] == 200, "the control is not healthy")
        with suppress(RpcError):
            node.sendrawtransaction(Tx([coin(100)], 200_000, pad=90_000).hex, 0)
        is_well = happens(lambda: node.health()[0] == 200, 65, 1)
        node.sendrawtransaction(Tx([coin(101)], 1_000).hex)
        promise(is_well, f"/health was 503 for 65 s, until a payment was taken. Then it was {node.health()[0]}")


@case
def gateway_is_not_healthy_while_too_few_disks_take_copies():
    def is_told(fault):
        with Group() as group:
            gateway, file = group.gateway, group.gateway.dir / "gateway.toml"
            gateway.kill()
            file.write_text(file.read_text().replace("copies = 2", "copies = 3"))
            gateway.process = subprocess.Popen([FERRO, "gateway", "--config", file], stderr=subprocess.DEVNULL)
            follower = group.settled()[1]
            gateway.accept(Tx([coin(1)], 1_000))
            fault(follower)
            need(not is_success(outcome(lambda: gateway.submitpackage([Tx([coin(2)], 1_000).hex]))), "it was acknowledged")
            return happens(lambda: gateway.health()[0] == 503, 8)
    need(is_told(lambda member: member.kill()), "the control, a dead member, gave no 503")
    promise(is_told(lambda member: member.fill_disk()), "no package is acknowledged, and the gateway's /health is 200")


@case
def health_is_not_ok_after_a_start_on_a_full_disk():
    def after_start(junk_bytes):
        with Net(relays=1) as (builder, relay):
            pair(builder, relay)
            relay.accept(Tx([coin(1)], 1_000))
            relay.stop()
            shutil.copytree(relay.data, relay.dir / "copy")
            start_after(relay, 'mount -t tmpfs -o size=60m tmpfs "$0" && cp -a --sparse=never "$0/../copy/." "$0" && '
                               f'(head -c {junk_bytes} /dev/zero > "$0/junk"; true)')
            wait(lambda: relay.height() == 1 and "there are no peers" not in relay.health()[1]["warnings"], "a peer")
            is_told = happens(lambda: relay.health()[0] == 503, 5)
            return is_told, relay.command("status").returncode, relay.submitpackage([Tx([coin(2)], 1_000).hex])["package_msg"]
    need(after_start(1)[::2] == (False, "success"), "the control failed")
    is_told, code, said = after_start(70_000_000)
    need(said == "storage-failed", f"the package got {said}")
    promise(is_told, f"/health was 200, `ferro status` exited {code}, and the first package got {said}")


@case
def health_stays_bad_while_syncs_fail():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        relay.stop()
        disk = Disk(relay.data)
        start_with(relay, disk.env).reaches(1)
        disk.rule("sync", "saved/", errno.EIO)
        need(relay.submitpackage([Tx([coin(1)], 1_000).hex])["package_msg"] == "storage-failed", "it was saved")
        need(relay.health()[0] == 503, "the control failed")
        time.sleep(62)
        code = relay.health()[0]
        need(relay.submitpackage([Tx([coin(2)], 1_000).hex])["package_msg"] == "storage-failed", "it was saved")
        promise(code == 503, "/health was 200 again after a minute, and the next package got storage-failed")
