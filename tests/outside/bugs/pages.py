"""Reads the pages of journal/bugs, which say of each bug whether it is open, and what shows it."""
import re
from collections import namedtuple
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
PAGES = ROOT / "journal/bugs"
KINDS = ["lost data", "security", "wrong answer", "crash or hang", "broken promise"]  # the worst first

Bug = namedtuple("Bug", "name state is_open rank kinds cases tests known_issue")


def case_files():
    """The file of each black-box case, by its name."""
    return {name: file for file in HERE.parent.glob("cases/*/test_*.py") for name in re.findall(r"^@.*\ndef (\w+)\(", file.read_text(), re.M)}


def read_bug(page):
    text = page.read_text()
    fields = dict(re.findall(r"^- \*\*([\w ]+):\*\* (.*)", text, re.M))
    kinds = fields.get("Kind", "").split(", ")
    if fields.get("State") not in ("open", "fixed", "limit") or fields.get("Rank") not in ("1", "2", "3") or not set(kinds) <= set(KINDS):
        raise SystemExit(f"{page}: it needs a State (open, fixed or limit), a Rank (1 to 3) and a Kind ({', '.join(KINDS)})")
    if "Found by" not in fields:
        raise SystemExit(f"{page}: it needs a line `- **Found by:** ...`")
    cases, tests = (re.findall(r"`(\w+)`", fields.get(name, "")) for name in ("Cases", "Tests"))
    issue = re.search(r"^## Known issue\n(.*?)(?=^## |\Z)", text, re.M | re.S)
    return Bug(page.stem, fields["State"], fields["State"] != "fixed", int(fields["Rank"]), kinds, cases, tests, issue and " ".join(issue[1].split()))


def read_bugs():
    """All of them, the worst first."""
    bugs = (read_bug(page) for page in PAGES.glob("*.md") if page.name != "README.md")
    return sorted(bugs, key=lambda bug: (bug.rank, min(map(KINDS.index, bug.kinds)), bug.name))
