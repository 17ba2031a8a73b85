//! Listing, comparing and importing saved records: for backups, and for a gateway that keeps several
//! nodes alike.

use std::ops::ControlFlow;

use ferro_chain::Txid;
use ferro_node::{
    Call, Digests, Import, Listed, Listing, PackageId, PackageState, Query, Reply, Stamp,
};
use ferro_rpc::Identity;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_with::skip_serializing_none;

use crate::rpc::args::{Args, FromArg};
use crate::rpc::error::{Code, RpcError};
use crate::rpc::json::{Hex, Id};
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Plan, storage_failed, unexpected};

const MAX_BUCKETS: u32 = 65_536;
const MAX_PAGE: usize = 10_000;
const MAX_BRIEF_PAGE: usize = 100_000;
/// A page ends early once its records take this much, so that large ladders cannot exhaust memory.
const MAX_PAGE_BYTES: usize = 16 << 20;

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "listpackages",
        about: "Pages through the saved records: abandonments, then open records best first, then \
                the rest. A record that changes between two pages may be on both or on neither.",
        params: &[Param::optional(
            "options",
            Kind::Object,
            "{}",
            "`after`: the `next` of the page before; `limit`: 1,000 by default and at most 10,000, \
             or 100,000 if `brief`; `brief`: leave out what must be read from the disk. The rest \
             are filters: `state`, `txid`, `ids`, `before_stamp`, and `buckets` with `in_buckets`, \
             a list of bucket numbers as in `getpackagedigests`",
        )],
        result: "`{packages: [{id, stamp, kind, state, feerate, ladder?: {rung, rungs, \
                 deadline_height}, txids?, children?, record?}], next?, total}`. `id` is the same \
                 on every node. `kind` is `payment`, `package`, `ladder` or `abandonment`. `state` \
                 is as in `getpackagestatus`, or `abandoned`. `feerate` is in sat/vB. `total` counts \
                 this page and those after it.",
        plan: listpackages,
    },
    Method {
        name: "importpackage",
        about: "Saves a record that some node has listed, with its stamp, whether or not this pool \
                takes it now. The order of imports does not matter, and neighbours in a batch share \
                a sync. Error -20 if the disk or the quota refuses it.",
        params: &[Param::required(
            "package",
            Kind::Object,
            "an entry of `listpackages`, or only its `record`",
        )],
        result: "`{outcome}`: `saved`, `known` if this node has it with that stamp or a later one, \
                 or `superseded` if it has a later package that ends it.",
        plan: importpackage,
    },
    Method {
        name: "getpackagedigests",
        about: "Summarizes the saved records, so that two nodes can be compared without listing \
                them. A record is in the bucket `id` modulo `buckets`. Two nodes with the same \
                records in a bucket, with the same stamps and abandonments, have the same digest.",
        params: &[
            Param::optional("buckets", Kind::Number, "256", "1 to 65,536"),
            Param::optional("before_stamp", Kind::Number, "none", "leave out this stamp and later"),
        ],
        result: "`{count, digests}`, with one digest in hex for each bucket.",
        plan: getpackagedigests,
    },
    Method {
        name: "setrefilled",
        about: "For gateways: says that the node has been given what it missed while it was down or \
                paused. A node that has ever had this call climbs no old ladder after a start or a \
                pause until it has it again, or the ladder's deadline is near.",
        params: &[Param::required(
            "node",
            Kind::Text,
            "its header `Ferro-Node` from before the refill; error -8 if it has restarted since",
        )],
        result: "null.",
        plan: setrefilled,
    },
];

fn listpackages(args: &Args) -> Result<Plan, RpcError> {
    let options: Options = args.optional("options")?.unwrap_or_default();
    let (is_brief, limit) = (options.brief, options.limit.unwrap_or(1_000));
    if !(1..=if is_brief { MAX_BRIEF_PAGE } else { MAX_PAGE }).contains(&limit) {
        return Err(Code::InvalidParameter.because(format!("limit {limit} is out of range")));
    }
    let listing = Listing::new(options.into_query()?, limit);
    Ok(Plan::sliced(listing, move |node, mut listing| match node.list_saved(&mut listing) {
        Ok(false) => ControlFlow::Continue(listing),
        Ok(true) => {
            ControlFlow::Break(Answer::from_disk(move || Page::new(listing, limit, is_brief)))
        }
        Err(error) => ControlFlow::Break(Err(storage_failed(&error))),
    }))
}

fn importpackage(args: &Args) -> Result<Plan, RpcError> {
    #[derive(Serialize)]
    struct Imported {
        outcome: &'static str,
    }
    Ok(Plan::submit(Call::Import(Box::new(args.required("package")?)), |reply| match reply {
        Reply::Imported(outcome) => Answer::of(Imported { outcome: outcome.as_str() }),
        other => Err(unexpected(&other)),
    }))
}

fn getpackagedigests(args: &Args) -> Result<Plan, RpcError> {
    #[derive(Serialize)]
    struct Summary {
        count: u64,
        digests: Vec<String>,
    }
    let buckets = bucket_count(args.optional("buckets")?.unwrap_or(256))?;
    let before_stamp = args.optional("before_stamp")?.unwrap_or(Stamp(u64::MAX));
    Ok(Plan::sliced(Digests::new(buckets, before_stamp), |node, mut it| {
        if !node.digest_saved(&mut it) {
            return ControlFlow::Continue(it);
        }
        ControlFlow::Break(Answer::later(it.digests.len(), move || {
            let digests = it.digests.iter().map(|digest| format!("{digest:016x}")).collect();
            Ok(Summary { count: it.count, digests })
        }))
    }))
}

fn setrefilled(args: &Args) -> Result<Plan, RpcError> {
    let named = Identity::parse(&args.required::<String>("node")?);
    Ok(Plan::task(move |backend| async move {
        let Identity { pauses, .. } = named
            .filter(|it| it.is_same_run(backend.fronting.identity))
            .ok_or_else(|| Code::InvalidParameter.because("That is not this run of this node"))?;
        backend.node.call(Call::Refilled { pauses }).await?;
        Answer::from_disk(move || {
            let remembered = backend.fronting.remember_gateway();
            remembered.map_err(|why| Code::Database.because(format!("storage-failed: {why}")))
        })
    }))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Options {
    after: Option<String>,
    limit: Option<usize>,
    brief: bool,
    state: Option<String>,
    txid: Option<Txid>,
    ids: Option<Vec<String>>,
    before_stamp: Option<u64>,
    buckets: Option<u32>,
    in_buckets: Option<Vec<usize>>,
}

impl Options {
    fn into_query(self) -> Result<Query, RpcError> {
        let bad = |what: &str| Code::InvalidParameter.because(format!("`{what}` is not valid"));
        let after =
            self.after.map(|text| u128::from_str_radix(&text, 16).map_err(|_| bad("after")));
        let id =
            |text: &String| u64::from_str_radix(text, 16).map(PackageId).map_err(|_| bad("ids"));
        let state = self.state.map(|name| match name.as_str() {
            "abandoned" => Ok(vec![None]),
            name => Ok::<_, RpcError>(vec![Some(package_state(name)?)]),
        });
        let mut buckets = None;
        if let Some(numbers) = self.in_buckets {
            let wanted = buckets.insert(vec![false; bucket_count(self.buckets.unwrap_or(256))?]);
            for number in numbers {
                *wanted.get_mut(number).ok_or_else(|| bad("in_buckets"))? = true;
            }
        }
        Ok(Query {
            newest_first: false,
            after: after.transpose()?,
            states: state.transpose()?,
            before_stamp: self.before_stamp.map(Stamp),
            ids: self.ids.map(|ids| ids.iter().map(id).collect()).transpose()?,
            buckets,
            txid: self.txid,
        })
    }
}

/// The state with this name.
pub(in crate::rpc) fn package_state(name: &str) -> Result<PackageState, RpcError> {
    let state = PackageState::ALL.into_iter().find(|state| state.as_str() == name);
    state.ok_or_else(|| Code::InvalidParameter.because("No such state"))
}

fn bucket_count(count: u32) -> Result<usize, RpcError> {
    let problem = || Code::InvalidParameter.because(format!("{count} buckets are out of range"));
    (1..=MAX_BUCKETS).contains(&count).then_some(count as usize).ok_or_else(problem)
}

#[skip_serializing_none]
#[derive(Serialize)]
struct Page {
    packages: Vec<Entry>,
    next: Option<String>,
    total: u64,
}

#[skip_serializing_none]
#[derive(Serialize)]
struct Entry {
    id: String,
    stamp: u64,
    kind: &'static str,
    state: &'static str,
    feerate: f64,
    ladder: Option<Ladder>,
    txids: Option<Vec<Id>>,
    children: Option<Vec<Id>>,
    record: Option<Hex<Vec<u8>>>,
}

#[derive(Serialize)]
pub(in crate::rpc) struct Ladder {
    rung: usize,
    rungs: usize,
    deadline_height: u32,
}

impl Page {
    /// Reads the disk, unless the page is brief.
    fn new(listing: Listing, limit: usize, is_brief: bool) -> Result<Self, RpcError> {
        let total = listing.total();
        let (mut packages, mut bytes, mut last) = (Vec::new(), 0, None);
        let mut has_more = total > limit as u64;
        for listed in listing.into_page() {
            if bytes > MAX_PAGE_BYTES {
                has_more = true;
                break;
            }
            last = Some(listed.cursor);
            let mut entry = Entry::brief(&listed);
            if !is_brief {
                let Some(export) = listed.export().map_err(|it| storage_failed(&it))? else {
                    continue;
                };
                let ids = |txids: &[Txid]| txids.iter().copied().map(Id::from).collect();
                bytes += export.bytes.len();
                entry.txids = Some(ids(&export.txids));
                entry.children = listed.ladder.map(|_| ids(&export.rungs));
                entry.record = Some(Hex(export.bytes));
            }
            packages.push(entry);
        }
        let next = last.filter(|_| has_more).map(|cursor| format!("{cursor:x}"));
        Ok(Self { packages, next, total })
    }
}

impl Entry {
    fn brief(listed: &Listed) -> Self {
        Self {
            id: format!("{:016x}", listed.id.0),
            stamp: listed.stamp.0,
            kind: listed.kind.as_str(),
            state: listed.state.map_or("abandoned", PackageState::as_str),
            feerate: f64::from(listed.priority.0) / 1_000.,
            ladder: Ladder::of(listed),
            txids: None,
            children: None,
            record: None,
        }
    }
}

impl Ladder {
    pub fn of(listed: &Listed) -> Option<Self> {
        let it = listed.ladder?;
        Some(Self { rung: it.rung, rungs: it.rungs, deadline_height: it.deadline_height })
    }
}

impl FromArg for Options {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        serde_json::from_str(json.get())
            .map_err(|why| Code::InvalidParameter.because(why.to_string()))
    }
}

impl FromArg for Stamp {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        let stamp = serde_json::from_str(json.get()).map(Stamp);
        stamp.map_err(|_| Code::Type.because("expected microseconds since 1970"))
    }
}

impl FromArg for Import {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        #[derive(Deserialize)]
        struct Listed<'a> {
            #[serde(borrow)]
            record: &'a RawValue,
        }
        let record = serde_json::from_str::<Listed>(json.get()).map_or(json, |it| it.record);
        let failed = |why: String| Code::Undecodable.because(format!("Not a record: {why}"));
        let bytes = faster_hex::hex_decode_vec(String::from_arg(record)?.as_bytes());
        let bytes = bytes.map_err(|_| failed("not hexadecimal".into()))?;
        Self::decode(&bytes).map_err(|why| failed(why.to_string()))
    }
}
