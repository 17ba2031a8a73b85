# ruff: noqa: B023 (each closure is called within its own turn of the loop)
import time

from cryptography import x509

from ferro import Tx, coin
from harness import Net, happens, need, promise, wait
from storage import TLS, again, certificate, channel, gateway_for, install, metrics, outcome, pair, pem, point, start_after, start_group, wallet_calls
from verdicts import case


@case
def gateway_is_not_healthy_while_its_lone_node_cannot_save():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        gateway = gateway_for([relay])
        gateway.accept(Tx([coin(1)], 1_000))
        relay.fill_disk()
        said = outcome(lambda: gateway.submitpackage([Tx([coin(2)], 1_000).hex])["package_msg"])
        need(said in ("storage-failed", -20) and relay.health()[0] == 503, f"the node can save: {said}")
        promise(happens(lambda: gateway.health()[0] == 503, 5), f"a package gets {said}, and /health is {gateway.health()}")


@case
def gateway_is_not_healthy_while_its_group_refuses_every_package():
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members, "[saved]\nquota_bytes = 1000000\n")
        gateway, coins = gateway_for(members), iter(range(1, 2_000))
        for pad in 50_000, 2_000, 0:
            while (said := again(lambda: gateway.submitpackage([Tx([coin(next(coins))], 100_000, pad=pad).hex], 0))["package_msg"]) == "success":
                pass
        need(said == "storage-failed", said)
        wait(lambda: all(it.health()[0] == 503 for it in members), "every member to say so")
        promise(happens(lambda: gateway.health()[0] == 503, 5), f"a package gets {said}, each member is 503, and the gateway is {gateway.health()[0]}")


@case
def health_or_an_alert_tells_that_arming_is_refused():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay, "[saved]\narmed_quota_bytes = 1000000\n")
        need(relay.health()[0] == 200, "not healthy at first")
        replies = relay.batch([("armpackage", [channel(k)[1].hex], point(k)) for k in range(4_000)])
        need(replies[0]["result"]["package_msg"] == "success", str(replies[0]))
        said = relay.armpackage([channel(5_000)[1].hex], point(5_000))["package_msg"]
        need(said == "storage-failed", said)
        (code, health), page, status = relay.health(), metrics(relay), relay.command("status")
        alerts = page['ferro_submissions_total{result="storage-failed"}'] > 0 or page["ferro_saved_failing"] == 1
        promise(alerts and health["warnings"],
                f"armpackage gets {said}; /health is {code} {health['warnings']}, `ferro status` exits {status.returncode}, FerroCannotSave fires: {alerts}")


@case
def members_status_fails_while_another_is_down():
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_group(builder, members)
        need(members[1].command("status").returncode == 0, "the control is not ok")
        members[0].kill()
        time.sleep(5)
        status = members[1].command("status")
        need("down" in status.stdout, "it has not noticed")
        promise(status.returncode != 0, f"exit 0; it has a warning: {'Warnings' in status.stdout}")


@case
def health_is_not_ok_on_a_read_only_disk():
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        need(relay.health()[0] == 200, "the control is not healthy")
        relay.stop()
        start_after(relay, 'mount --bind -o ro "$0" "$0"')
        relay.reaches(1)
        time.sleep(12)
        is_told = relay.health()[0] == 503
        said = relay.submitpackage([Tx([coin(1)], 1_000).hex])["package_msg"]
        need(said == "storage-failed", said)
        promise(is_told, f"/health was 200 after 12 s, and then a package got {said}")


@case
def status_fails_once_the_certificate_has_expired():
    with Net() as (node,):
        root = certificate("root", is_authority=True)
        own = certificate("node", root, seconds=6)
        (node.dir / "ca.pem").write_bytes(pem(root))
        install(node, pem(own), own[1])
        node.start(settings=TLS)
        wait(lambda: wallet_calls(node) is None, "the node", 5)
        need(node.command("status").returncode == 0, "the control is not ok")
        wait(lambda: "expired" in (wallet_calls(node) or ""), "the certificate to expire")
        status = node.command("status")
        promise(status.returncode != 0, f"no wallet can connect, and `ferro status` exits 0 with {status.stdout.splitlines()[0]!r}")


@case
def broken_renewal_leaves_the_old_certificate_in_use():
    with Net() as (node,):
        root = certificate("root", is_authority=True)
        middle, lapsed = certificate("middle", root, is_authority=True), certificate("lapsed", root, -3_600, True)
        (node.dir / "ca.pem").write_bytes(pem(root))

        def renew(make):
            install(node, *make())
            time.sleep(1.2)
            return wallet_calls(node)

        def chain(issuer=middle, edit=lambda text: text, **options):
            own = certificate("node", issuer, **options)
            return edit(pem(own)) + pem(issuer), own[1]

        def wrong_letter(text):
            at = text.rindex(b"\n-----END") - 10
            at -= text[at] == 10
            return text[:at] + (b"A" if text[at:at + 1] != b"A" else b"B") + text[at + 1:]
        install(node, *chain())
        node.start(settings=TLS)
        wait(lambda: wallet_calls(node) is None, "the node")
        need(renew(lambda: chain(seconds=-60)) is None, "the control, an expired certificate, was taken")
        taken = []
        for name, make in {"one wrong letter": lambda: chain(edit=wrong_letter), "an expired intermediate": lambda: chain(lapsed),
                           "CA:TRUE, which is openssl's default": lambda: chain(is_authority=True),
                           "for clients only": lambda: chain(purpose=x509.ExtendedKeyUsageOID.CLIENT_AUTH)}.items():
            need(renew(chain) is None, "a good renewal was refused")
            if renew(make):
                taken.append(f"{name} (status exits {node.command('status').returncode})")
        promise(not taken, f"every client is shut out by: {taken}")
