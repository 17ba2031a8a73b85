# The commit in a version

Every release said `0.1.0`, so an operator could not tell which members had been upgraded. Now `ferro --version` gives `0.1.0+COMMIT`. So do `getstatus`, for each member behind a gateway too, `ferro-status` and the metric `ferro_build_info`.

| Option | Verdict |
|---|---|
| A build script in `rpc`, which all servers use | Each commit would rebuild most of the workspace. |
| A field in each server's settings | Four ways to carry one constant |
| `vergen` or `built` | More to compile, for three calls to `git` |
| **A build script in `ferro`, whose `main` sets one static** | A commit rebuilds only that crate. |

Without git, or within some other repository, the commit is `FERRO_COMMIT` or else `unknown`. Changes that are not committed are not marked, since the script would then have to run at every build. Peers and strangers are not told the commit.
