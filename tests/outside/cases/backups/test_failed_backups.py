"""What a backup leaves when it fails, and what a restore makes of that."""
import json
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from ferro import Tx, coin
from harness import Net, Node, happens, need, spawn, wait
from storage import arm, channel, done, flip, packages, pair, state
from verdicts import reporting_case


@reporting_case
def restore_of_a_failed_backup_does_not_hide_the_whole_one(is_trigger: bool) -> str | None:
    """A bit flips under a justice, so the next backup fails. Both files are restored. The trigger is to begin with the newer."""
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        cheat, justice = channel(1)
        whole, draft = relay.dir / "packages.jsonl", relay.dir / "packages.jsonl.new"
        arm(relay, justice, 1)
        done(packages(relay, "backup", whole))
        relay.accept(Tx([coin(2)], 1_000))
        flip(relay, justice)
        need(packages(relay, "backup", whole).returncode and draft.exists(), "the second backup did not fail")
        wait(lambda: "salvaged" in relay.log(), "the node to restart itself")
        need(state(relay.reaches(1), justice) == -28, "the node does not know of its loss")

        said = [packages(relay, "restore", file) for file in ([draft, whole] if is_trigger else [whole, draft])]
        time.sleep(1)
        if (found := state(relay, justice)) == "armed":
            return None
        health, again = relay.health()[0], packages(relay, "backup", whole)
        builder.block(cheat)
        relay.reaches(2)
        time.sleep(2)
        return (f"the restores say {[(it.returncode, it.stdout.strip()) for it in said]}. The justice is {found}, and the builder "
                f"{'has' if builder.holds(justice) else 'lacks'} it after the cheat. /health is {health}. The next backup exits "
                f"{again.returncode}, and {'keeps' if justice.txid in whole.read_text() else 'overwrites'} the only copy")


def stop_before(word: bytes, node: Node) -> int:
    """A port that passes requests on to `node`, and closes the connection at one that has `word`."""
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            if word not in (body := self.rfile.read(int(self.headers["content-length"]))):
                reply = json.dumps(node.http("POST", "/", body)[1]).encode()
                self.wfile.write(b"HTTP/1.0 200 OK\r\ncontent-length: %d\r\nconnection: close\r\n\r\n%s" % (len(reply), reply))
    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    node.net.closers.append(server.shutdown)
    spawn(server.serve_forever)
    return server.server_port


@reporting_case
def repeat_of_a_restore_says_how_to_complete_the_node(is_trigger: bool) -> str | None:
    """A restore is run again. The trigger is that the first had got through its last call, and not broken before that."""
    with Net(relays=1) as (builder, relay):
        pair(builder, relay)
        arm(relay, channel(1)[1], 1)
        done(packages(relay, "backup", file := relay.dir / "packages.jsonl"))
        relay.wipe()
        relay.again().reaches(1)
        port = stop_before(b"no such call" if is_trigger else b"restored", relay)
        need((packages(relay, "restore", file, "--url", f"http://127.0.0.1:{port}").returncode == 0) == is_trigger, "the first restore")
        said = done(packages(relay, "restore", file))
        if relay.health()[0] == 503 and "markcomplete" not in said:
            return f"the second restore exits 0 with {said!r}, and /health stays 503 with {relay.health()[1]['warnings']}"
        relay.markcomplete()
        return None if happens(lambda: relay.health()[0] == 200, 5) else "`markcomplete` does not complete the node"
