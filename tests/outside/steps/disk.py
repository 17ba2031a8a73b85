"""Nodes on disks that fail. It needs a C compiler, and `unshare -rm` to mount a small tmpfs.

`Disk` preloads a small library into the real program, which can fail, hold or kill any file operation
under one directory, and which keeps a journal of all that is written and synced there. `Disk.after_power_cuts` then
builds what a power cut at any point of that journal could have left: each sector, change of size and name that was not
synced is kept or dropped by itself.
"""
import contextlib
import functools
import json
import os
import random
import re
import shutil
import socket
import struct
import subprocess
import tempfile
import time
from pathlib import Path

from common import need
from ferro import FAUCET_ADDRESS, Node, RpcError, Tx, coin, environment

FERRO = os.environ.get("FERRO", "target/release/ferro")
AUTH = "wallet:secret"


def soon(condition, seconds=10):
    """Whether `condition` comes true in time."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with contextlib.suppress(ConnectionError, RpcError):
            if condition():
                return True
        time.sleep(0.01)
    return False


SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { FDS = 65536, RULES = 4096, PATH = 1024 };
static char *names[FDS], *root, *control;
static long journal = -1, seen[RULES];
static pthread_mutex_t order = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void begin(void) {
    root = getenv("DISK_ROOT"), control = getenv("DISK_RULES");
    if (root) journal = syscall(SYS_openat, AT_FDCWD, getenv("DISK_JOURNAL"), O_WRONLY | O_APPEND | O_CLOEXEC);
}

static void note(char op, uint64_t inode, uint64_t number, const void *bytes, uint32_t len) {
    struct __attribute__((packed)) { char op; uint64_t inode, number; uint32_t len; } head = {op, inode, number, len};
    struct iovec parts[] = {{&head, sizeof head}, {(void *)bytes, len}};
    syscall(SYS_writev, journal, parts, 2);
}

static uint64_t inode_of(int fd) { struct stat it; return fstat(fd, &it) ? 0 : it.st_ino; }
static char *name_of(int fd) { return fd >= 0 && fd < FDS ? names[fd] : NULL; }

/* The absolute path, if it is under the root. */
static char *watched(const char *path, char *out) {
    if (!root) return NULL;
    char cwd[PATH / 2];
    if (*path == '/') snprintf(out, PATH, "%s", path);
    else snprintf(out, PATH, "%s/%s", getcwd(cwd, sizeof cwd) ? cwd : "", path);
    size_t len = strlen(root);
    return !strncmp(out, root, len) && (!out[len] || out[len] == '/') ? out : NULL;
}

static void read_rules(char *text, size_t room) {
    long fd = syscall(SYS_openat, AT_FDCWD, control, O_RDONLY | O_CLOEXEC), len = fd < 0 ? 0 : syscall(SYS_read, fd, text, room - 1);
    if (fd >= 0) syscall(SYS_close, fd);
    text[len > 0 ? len : 0] = 0;
}

/* Applies the rules, one to a line: id, operation, part of a path, action, skip, times, first byte, end.
   Returns an errno, or 0. A bad sector is cured by writing over it, cutting it off or removing its file. */
static int fault(const char *op, const char *path, long from, long to) {
    char text[4096], *rest, wanted[16], part[256], action[16], cured[PATH];
    long id, skip, times, first, end;
    read_rules(text, sizeof text);
    for (char *line = strtok_r(text, "\n", &rest); line; line = strtok_r(NULL, "\n", &rest)) {
        if (sscanf(line, "%ld %15s %255s %15s %ld %ld %ld %ld", &id, wanted, part, action, &skip, &times, &first, &end) != 8) continue;
        if (!strstr(path, part) || to <= first || from >= end) continue;
        if (!strcmp(action, "bad-sector")) {
            snprintf(cured, PATH, "%s.%ld.cured", control, id);
            if (!strcmp(op, "write") || !strcmp(op, "truncate") || !strcmp(op, "unlink")) syscall(SYS_mkdirat, AT_FDCWD, cured, 0700);
            if (!access(cured, F_OK)) continue;
        }
        if (strcmp(op, wanted)) continue;
        long count = __atomic_fetch_add(&seen[id % RULES], 1, __ATOMIC_SEQ_CST);
        if (count < skip || count >= skip + times) continue;
        note('F', id, 0, path, strlen(path));
        if (!strcmp(action, "kill")) kill(getpid(), SIGKILL), pause();
        if (strcmp(action, "hold")) return *action == 'b' ? EIO : atoi(action);
        char now[4096];
        for (int waited = 0; waited < 12000 && (read_rules(now, sizeof now), strstr(now, line)); waited++) usleep(5000);
    }
    return 0;
}

#define FAULT(op, path, from, to) do { int error = fault(op, path, from, to); if (error) { errno = error; return -1; } } while (0)
#define ALL 0, INT64_MAX
#define IN_ORDER(call, then) ({ pthread_mutex_lock(&order); long result = call; int kept = errno; \
    if (result >= 0) { then; } pthread_mutex_unlock(&order); errno = kept; result; })

int open64(const char *given, int flags, ...) {
    va_list more; va_start(more, flags); int mode = va_arg(more, int); va_end(more);
    char buffer[PATH], *path = watched(given, buffer);
    if (!path) return syscall(SYS_openat, AT_FDCWD, given, flags, mode);
    FAULT("open", path, 0, INT64_MAX);
    int is_new = access(path, F_OK);
    return IN_ORDER(syscall(SYS_openat, AT_FDCWD, path, flags, mode), {
        if (result < FDS) names[result] = strdup(path);
        if (is_new) note('C', inode_of(result), 0, path, strlen(path));
        else if (flags & O_TRUNC) note('T', inode_of(result), 0, "", 0);
    });
}

int close(int fd) {
    char *path = name_of(fd);
    if (path) names[fd] = NULL, free(path);
    return syscall(SYS_close, fd);
}

ssize_t pwrite64(int fd, const void *bytes, size_t len, off64_t at) {
    if (!name_of(fd)) return syscall(SYS_pwrite64, fd, bytes, len, at);
    FAULT("write", names[fd], at, at + len);
    return IN_ORDER(syscall(SYS_pwrite64, fd, bytes, len, at), note('W', inode_of(fd), at, bytes, result));
}

ssize_t write(int fd, const void *bytes, size_t len) {
    if (!name_of(fd)) return syscall(SYS_write, fd, bytes, len);
    long at = lseek(fd, 0, SEEK_CUR);
    FAULT("write", names[fd], at, at + len);
    return IN_ORDER(syscall(SYS_write, fd, bytes, len), note('W', inode_of(fd), at, bytes, result));
}

ssize_t pread64(int fd, void *bytes, size_t len, off64_t at) {
    if (name_of(fd)) FAULT("read", names[fd], at, at + len);
    return syscall(SYS_pread64, fd, bytes, len, at);
}

ssize_t read(int fd, void *bytes, size_t len) {
    if (name_of(fd)) { long at = lseek(fd, 0, SEEK_CUR); FAULT("read", names[fd], at, at + len); }
    return syscall(SYS_read, fd, bytes, len);
}

/* The journal says what is durable, so the real disk need not be waited for. */
int fsync(int fd) {
    if (!name_of(fd)) return syscall(SYS_fsync, fd);
    int error = fault("sync", names[fd], ALL);
    IN_ORDER(0, note(error ? 'X' : 'S', inode_of(fd), 0, names[fd], strlen(names[fd])));
    return error ? errno = error, -1 : 0;
}
int fdatasync(int fd) { return fsync(fd); }

int ftruncate64(int fd, off64_t len) {
    if (!name_of(fd)) return syscall(SYS_ftruncate, fd, len);
    FAULT("truncate", names[fd], len, INT64_MAX);
    return IN_ORDER(syscall(SYS_ftruncate, fd, len), note('T', inode_of(fd), len, "", 0));
}

int mkdir(const char *given, mode_t mode) {
    char buffer[PATH], *path = watched(given, buffer);
    if (!path) return syscall(SYS_mkdirat, AT_FDCWD, given, mode);
    FAULT("mkdir", path, 0, INT64_MAX);
    struct stat it;
    return IN_ORDER(syscall(SYS_mkdirat, AT_FDCWD, path, mode), stat(path, &it); note('M', it.st_ino, 0, path, strlen(path)));
}

int unlink(const char *given) {
    char buffer[PATH], *path = watched(given, buffer);
    if (!path) return syscall(SYS_unlinkat, AT_FDCWD, given, 0);
    FAULT("unlink", path, 0, INT64_MAX);
    return IN_ORDER(syscall(SYS_unlinkat, AT_FDCWD, path, 0), note('U', 0, 0, path, strlen(path)));
}

static int name_anew(char op, const char *given, const char *other) {
    char one[PATH], two[PATH], both[2 * PATH];
    long call = op == 'R' ? SYS_renameat2 : SYS_linkat;
    if (!watched(given, one) || !watched(other, two)) return syscall(call, AT_FDCWD, given, AT_FDCWD, other, 0);
    FAULT("rename", two, 0, INT64_MAX);
    int len = snprintf(both, sizeof both, "%s\n%s", one, two);
    return IN_ORDER(syscall(call, AT_FDCWD, one, AT_FDCWD, two, 0), note(op, 0, 0, both, len));
}
int rename(const char *from, const char *to) { return name_anew('R', from, to); }
int link(const char *from, const char *to) { return name_anew('L', from, to); }
int linkat(int one, const char *from, int other, const char *to, int flags) {
    return one == AT_FDCWD && other == AT_FDCWD ? name_anew('L', from, to) : syscall(SYS_linkat, one, from, other, to, flags);
}
"""
SECTOR = 512


@functools.cache
def shim():
    folder = tempfile.TemporaryDirectory(prefix="ferro-shim-")
    path = Path(folder.name, "shim.so")
    need(shutil.which("cc"), "there is no C compiler")
    built = subprocess.run(["cc", "-O1", "-w", "-shared", "-fPIC", "-pthread", "-xc", "-", "-o", path],
                           input=SHIM, text=True, capture_output=True)
    need(built.returncode == 0, f"the library does not build: {built.stderr[-300:]}")
    return path, folder


class File:
    """A file as processes see it (`live`), and as the disk has it."""

    def __init__(self, content=b""):
        self.live, self.disk, self.dirty, self.sizes = bytearray(content), bytearray(content), {}, []

    def write(self, at, data):
        if at + len(data) > len(self.live):
            self.resize(at + len(data))
        self.live[at:at + len(data)] = data
        for start in range(at - at % SECTOR, at + len(data), SECTOR):
            self.dirty.setdefault(start, []).append(bytes(self.live[start:start + SECTOR]))

    def resize(self, size):
        self.live = self.live[:size] if size < len(self.live) else self.live + bytes(size - len(self.live))
        self.sizes.append(size)

    def sync(self):
        self.disk = self.merged(len(self.live), True, {at: self.live[at:at + SECTOR] for at in self.dirty})
        self.dirty, self.sizes = {}, []

    def fail_sync(self, chance):
        """As on Linux, what could not be written stays readable, and no later sync writes it."""
        written = {at: self.live[at:at + SECTOR] for at in self.dirty if chance.random() < 0.5}
        self.disk, self.dirty, self.sizes = self.merged(len(self.live), True, written), {}, []

    def after_cut(self, chance, kept):
        size = chance.choice(self.sizes) if self.sizes and chance.random() < kept else len(self.disk)
        size = len(self.live) if kept == 1 else size
        pick = (lambda versions: versions[-1]) if kept == 1 else chance.choice
        sectors = {at: pick(versions) for at, versions in self.dirty.items() if chance.random() < kept}
        return self.merged(size, size != len(self.disk) or chance.random() < kept, sectors)

    def merged(self, size, is_cut, sectors):
        content = self.disk[:min([size, *self.sizes]) if is_cut else size]
        content += bytes(size - len(content))
        for at, data in sectors.items():
            data = data[:max(0, size - at)]
            content[at:at + len(data)] = data
        return content


class Folder:
    """The same for the names in a directory. A rename is kept or dropped whole."""

    def __init__(self):
        self.live, self.disk, self.changes = {}, {}, []

    def change(self, names):
        self.live.update(names)
        self.changes.append(names)

    def sync(self):
        self.disk, self.changes = dict(self.live), []

    def fail_sync(self, _):
        pass

    def write_after_cut(self, path, chance, kept):
        names = dict(self.disk)
        for change in self.changes:
            names.update(change if chance.random() < kept else {})
        path.mkdir()
        for name, it in names.items():
            if isinstance(it, Folder):
                it.write_after_cut(path / name, chance, kept)
            elif it:
                (path / name).write_bytes(it.after_cut(chance, kept))


class Disk:
    """The directory `root`, for the processes that are given `env`. What it holds now counts as synced."""

    def __init__(self, root):
        self.root, self.rules, self.rule_count = Path(root), {}, 0
        self.side = Path(tempfile.mkdtemp(prefix="disk-", dir=self.root.parent))
        self.journal = self.side / "journal"
        self.journal.touch()
        self.first = {path: (path.stat().st_ino, None if path.is_dir() else path.read_bytes())
                      for path in [self.root, *sorted(self.root.rglob("*"))]}
        self.env = dict(os.environ, LD_PRELOAD=str(shim()[0]), DISK_ROOT=str(self.root),
                        DISK_JOURNAL=str(self.journal), DISK_RULES=str(self.side / "rules"))

    def rule(self, op, part, action, skip=0, times=10**9, span=(0, 2**62)):
        """From now on, `op` (open, read, write, sync, truncate, mkdir, rename, unlink) on a path that has `part` in
        it meets `action`: an errno, "hold" until the rule is lifted, "kill", or for reads "bad-sector"."""
        self.rule_count += 1
        self.rules[self.rule_count] = f"{self.rule_count} {op} {part} {action} {skip} {times} {span[0]} {span[1]}\n"
        self.lift()
        return self.rule_count

    def lift(self, *rules):
        self.rules = {number: line for number, line in self.rules.items() if number not in rules}
        (self.side / "draft").write_text("".join(self.rules.values()))
        (self.side / "draft").replace(self.side / "rules")

    def hits(self, rule):
        return sum(op == "F" and inode == rule for _, op, inode, _, _ in self.entries())

    def position(self):
        return self.journal.stat().st_size

    def entries(self):
        """(the position after it, operation, inode, number, bytes) of each thing that was done."""
        data, at = self.journal.read_bytes(), 0
        while at + 21 <= len(data):
            op, inode, number, size = struct.unpack_from("<cQQI", data, at)
            at += 21 + size
            yield at, op.decode(), inode, number, data[at - size:at]

    def after_power_cuts(self, positions, chance, deaf_to=None):
        """Yields (position, write) in order. `write(path, kept)` makes what a cut there leaves, if each thing that
        is not synced survives with probability `kept`. Syncs of paths with `deaf_to` in them do nothing."""
        inodes, paths = {}, {}
        for path, (inode, content) in self.first.items():
            it = inodes[inode] = Folder() if content is None else File(content)
            if content is None:
                paths[path] = it
            if path != self.root:
                paths[path.parent].change({path.name: it})
        for folder in paths.values():
            folder.sync()
        positions = sorted(positions, reverse=True)

        def write(path, kept):
            paths[self.root].write_after_cut(path, chance, kept)
        for end, op, inode, number, data in self.entries():
            while positions and positions[-1] < end:
                yield positions.pop(), write
            path = Path(data.decode().split("\n")[0]) if op in "CMURL" else None
            if op in "CM":
                it = inodes[inode] = File() if op == "C" else paths.setdefault(path, Folder())
                paths[path.parent].change({path.name: it})
            elif op == "U":
                paths[path.parent].change({path.name: None})
            elif op in "RL":
                folder, new = paths[path.parent], Path(data.decode().split("\n")[1])
                folder.change({new.name: folder.live[path.name], **({path.name: None} if op == "R" else {})})
            elif op == "W":
                inodes[inode].write(number, data)
            elif op == "T":
                inodes[inode].resize(number)
            elif op == "S" and not (deaf_to and deaf_to in data.decode()):
                inodes[inode].sync()
            elif op == "X":
                inodes[inode].fail_sync(chance)
        while positions:
            yield positions.pop(), write

    def cut_power(self, kept=0):
        """Replaces the directory by what a cut leaves now. Its processes must be dead."""
        for _, write in self.after_power_cuts([self.position()], random.Random(0)):
            shutil.rmtree(self.root)
            write(self.root, kept)


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as it:
        return it.getsockname()[1]


class Site:
    """Builders and relays with their own settings. Node `name` keeps its data in `disks/name/data`."""

    def __init__(self, builders=("builder",)):
        self.dir, self.nodes, self.builders = Path(tempfile.mkdtemp(prefix="ferro-")).resolve(), [], builders
        self.ports = {name: free_port() for name in builders}
        head = "block_interval_s = 0\n"
        anyone = "8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c"  # until the real ids are known
        (self.dir / "network.toml").write_text(head + f'[[builders]]\nid = "{anyone}"\n')
        for name in builders:
            head += f'[[builders]]\nid = "{self.node(name).check().stdout.strip()}"\naddress = "127.0.0.1:{self.ports[name]}"\n'
        (self.dir / "network.toml").write_text(head)

    def node(self, name, settings="", key=None, auth=AUTH):
        self.nodes.append(Process(self, name, settings, key or f"{name}.key", auth))
        return self.nodes[-1]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.kill()
        shutil.rmtree(self.dir, ignore_errors=True)


class Process(Node):
    """One node. Any unknown attribute is an RPC method."""

    def __init__(self, site, name, settings, key, auth):
        port, self.home = free_port(), site.dir / "disks" / name
        self.home.mkdir(parents=True, exist_ok=True)
        self.data, self.config, self.log = self.home / "data", site.dir / f"{name}-{port}.toml", site.dir / f"{name}-{port}.log"
        self.config.write_text(
            f'key_file = "{key}"\ndatadir = "{self.data}"\nlisten = "127.0.0.1:{site.ports.get(name) or free_port()}"\n{settings}\n'
            f'[rpc]\nlisten = "127.0.0.1:{port}"\n' + (f'auth = "{auth}"\n' if auth else ""))
        self.uses_cookie, self.has_come_up = not auth, False
        super().__init__({"name": name, "rpc": f"http://127.0.0.1:{port}", "auth": auth or "none:yet", "pid": None})

    def check(self, disk=None):
        return subprocess.run([FERRO, "node", "--config", self.config, "--check"], text=True, capture_output=True, env=disk and disk.env)

    def launch(self, *flags, disk=None, program=None):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([program or FERRO, "node", "--config", self.config, *flags], stdout=log, stderr=log,
                                            env=environment(not self.has_come_up, disk and disk.env))
        self.pid, self.connection = self.process.pid, None
        return self

    def comes_up(self, seconds=20):
        def answers():
            if self.uses_cookie and (self.data / ".cookie").exists():
                self.entry["auth"] = (self.data / ".cookie").read_text()
            with contextlib.suppress(ValueError):
                return self.answers()
        is_up = soon(lambda: not self.runs() or answers(), seconds) and self.runs()
        self.has_come_up |= bool(is_up)
        return is_up

    def start(self, *flags, **options):
        need(self.launch(*flags, **options).comes_up(), f"{self.entry['name']} did not start: {self.last_words()}")
        return self

    def runs(self):
        return self.process.poll() is None

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def shut_down(self):
        self.process.terminate()
        self.process.wait(30)

    def last_words(self):
        lines = [line for line in self.log.read_text().splitlines() if line[:1].strip() and not line.startswith(("note:", "stack "))]
        return re.sub(r"\S*/disks/[^/]+/|^\S+Z +|[0-9a-f]{56}\b", "", lines[-1] if lines else "nothing")[:260]

    def records(self):
        """{id: (stamp, whether it is abandoned)}"""
        page = self.listpackages({"brief": True, "limit": 100_000})["packages"]
        return {it["id"]: (it["stamp"], it["state"] == "abandoned") for it in page}

    def knows(self, tx):
        try:
            return bool(self.getpackagestatus(tx.txid))
        except RpcError as error:
            if error.code != -5:
                raise
            return False

    def block(self, *txs):
        return self.generateblock(FAUCET_ADDRESS, [tx.hex for tx in txs])["hash"]

    def packages(self, verb, path, url=None):
        command = [FERRO, "packages", verb, "--url", url or self.entry["rpc"], "--auth", self.entry["auth"], path]
        done = subprocess.run(command, text=True, capture_output=True, timeout=100)
        return done.returncode == 0, " ".join((done.stdout + done.stderr).replace(str(path), "FILE").split())


def rescue(channel, fee, **child):
    """A zero-fee commitment and the child that pays for it."""
    parent = Tx([coin(2 * channel)], 0, outputs=2, version=3, anchor=True)
    return parent, Tx([parent.anchor, coin(2 * channel + 1)], fee, version=3, **child)


def accept_all(node, packages):
    for at in range(0, len(packages), 50):
        calls = [{"jsonrpc": "2.0", "id": 0, "method": "submitpackage", "params": [[tx.hex for tx in it], 0]} for it in packages[at:at + 50]]
        replies = json.loads(node.post(json.dumps(calls))[1])
        need(all(it.get("result", {}).get("package_msg") == "success" for it in replies), f"a package was refused: {replies[0]}")


def zero(node, pattern):
    for path in (node.data / "chain").glob(pattern):
        path.write_bytes(bytes(path.stat().st_size))


def heights_answered(node, funding, seconds=3, **options):
    """Starts the node as a supervisor would, and asks it for a coin. Returns the heights that it gave with that."""
    heights, end = set(), time.monotonic() + seconds
    node.launch(**options)
    while time.monotonic() < end:
        if not node.runs():
            node.launch(**options)
            end = time.monotonic() + seconds
        with contextlib.suppress(ConnectionError, RpcError):
            node.gettxout(funding.txid, 0, False)
            heights.add(node.getblockcount())
        time.sleep(0.02)
    node.kill()
    return heights


def chain_of_nine(builder):
    funding = Tx([coin(1)], 1_000, outputs=2)
    builder.block(funding), builder.mine(8)
    time.sleep(0.5)
    return funding
