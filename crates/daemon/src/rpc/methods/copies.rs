//! Listing, comparing and importing saved records: for backups, and for a gateway that keeps several
//! nodes alike.

use std::fmt::Display;
use std::ops::{ControlFlow, RangeInclusive};
use std::str::FromStr;

use ferro_chain::Txid;
use ferro_node::{
    Ancestor, Call, Digests, Ending, Import, Listed, Listing, Node, PackageId, PackageState, Query,
    Reply, Snapshot, Stamp, StorageError,
};
use ferro_rpc::Identity;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_with::skip_serializing_none;

use crate::fronting::{marks_of, text_of};
use crate::rpc::args::{Args, FromArg};
use crate::rpc::error::{Code, RpcError};
use crate::rpc::json::{Hex, Id};
use crate::rpc::member::MemberRequest;
use crate::rpc::method::{Access, Kind, Method, Param};
use crate::rpc::plan::{Answer, Plan, long_read, storage_failed, unexpected};
use crate::rpc::reply::on_worker;
use crate::rpc::snapshots::{Cursor, Origin};

const MAX_BUCKETS: u32 = 65_536;
const MAX_PAGE: usize = 10_000;
const MAX_BRIEF_PAGE: usize = 100_000;
/// A page ends early once its records take this much, so that large ladders cannot exhaust memory.
const MAX_PAGE_BYTES: usize = 16 << 20;

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "listpackages",
        access: Access::Operator,
        about: "Pages through the saved records: abandonments, then open records best first, then \
                the rest. A record that changes during a listing may be in it twice or not at all. For one \
                moment's records, give a `txid` or ask for a `snapshot`.",
        params: &[Param::optional(
            "options",
            Kind::Object,
            "{}",
            "`after`: the `next` of the page before; `limit`: 1,000 by default and at most 10,000, \
             or 100,000 if `brief`; `brief`: leave out what must be read from the disk; `snapshot`, on every page and with no \
             filter: list the open and settled records and the abandonments of one moment, as a backup does. Error -8 \
             after a restart, a minute without a page, or four later snapshots; `store`, on a first page: say whose \
             records they are; `superseded`: \
             list superseded packages too; `endings`: mark their records, so that a node \
             that lacks the bump leaves the record out. The rest are filters: `state`, \
             `txid`, `ids`, and as in `getpackagedigests`, `before_stamp`, `after_stamp`, and \
             `buckets` with `in_buckets`, a list of bucket numbers",
        )],
        result: "`{packages: [{id, version, stamp, kind, state, feerate, ladder?: {rung, rungs, \
                 deadline_height}, txids?, children?, record?, ancestors?}], next?, total, unreadable?, store?: {id, position, complete}}`. `id` is the same \
                 on every node, and `version` on those that have the same copy. `kind` is `payment`, `package`, `ladder` or `abandonment`. `state` \
                 is as in `getpackagestatus`, `abandoned` or `superseded`. `feerate` is in sat/vB. `total` counts \
                 this page and those after it. `ancestors` are the txids of undone ones that do not \
                 fit in the record: import each from `exportancestor` before it. `unreadable` has an error for each \
                 record of a snapshot that the disk does not give back. A member that has no leader gives \
                 -28, unless `store` is asked for, whose `complete` is then false.",
        plan: listpackages,
    },
    Method {
        name: "exportancestor",
        access: Access::Operator,
        about: "Gives an ancestor that moves apart from its records. Error -5 if no record needs it.",
        params: &[Param::required("txid", Kind::Text, "one of an entry's `ancestors`")],
        result: "`{record}`, which `importpackage` takes.",
        plan: exportancestor,
    },
    Method {
        name: "importpackage",
        access: Access::Operator,
        about: "Saves a record that some node has listed, with its stamp, whether or not this pool \
                takes it now. The order of imports does not matter, and neighbours in a batch share \
                a sync. Error -22 if it is damaged, and -20 if the disk refuses it or open records \
                exceed the quota by a quarter.",
        params: &[
            Param::required(
                "package",
                Kind::Object,
                "an entry of `listpackages`, or only its `record`",
            ),
            Param::optional(
                "awaited",
                Kind::Boolean,
                "false",
                "fail with -40 where the call that saved it would",
            ),
        ],
        result: "`{outcome}`: `saved`, `known` if this node has that copy or a later one, \
                 `superseded` if it has a later package that ends it, or `buried` if blocks have, or if it is marked by `endings` and nothing here ends it.",
        plan: importpackage,
    },
    Method {
        name: "getpackagedigests",
        access: Access::Operator,
        about: "Summarizes the saved records, so that two nodes can be compared without listing \
                them. A record is in the bucket `id` modulo `buckets`. Two nodes with the same \
                records in a bucket, in the same versions, have the same digest.",
        params: &[
            Param::optional("buckets", Kind::Number, "256", "1 to 65,536"),
            Param::optional("before_stamp", Kind::Number, "none", "leave out this stamp and later"),
            Param::optional(
                "after_stamp",
                Kind::Number,
                "none",
                "but keep what is later than this",
            ),
        ],
        result: "`{count, superseded, digests}`, with one digest in hex for each bucket. `count` \
                 leaves out the `superseded` packages, and the digests do not.",
        plan: getpackagedigests,
    },
    Method {
        name: "setrefilled",
        access: Access::Operator,
        about: "For gateways: says that the node has been given what it missed while it was down or \
                paused. A node that has ever had this call climbs no old ladder after a start or a \
                pause, nor over a rival that the ladder's own wallet has signed, until it has it \
                again or the ladder's deadline is near.",
        params: &[
            Param::required(
                "node",
                Kind::Text,
                "its header `Ferro-Node` from before the refill; error -8 if it has restarted since",
            ),
            Param::optional(
                "done",
                Kind::Boolean,
                "true",
                "false says that a refill begins, whose ladders then wait too",
            ),
        ],
        result: "null.",
        plan: setrefilled,
    },
    Method {
        name: "notecomplete",
        access: Access::Operator,
        about: "For gateways: says or asks in which groups of nodes this one has been compared with so \
                many others, since its start, that it has every change which it ever acknowledged. It \
                remembers the last 16 until it stops, for gateways that start later.",
        params: &[
            Param::required(
                "node",
                Kind::Text,
                "its header `Ferro-Node`; error -8 if it has restarted since",
            ),
            Param::optional(
                "group",
                Kind::Number,
                "none",
                "a gateway's name for its list of nodes",
            ),
        ],
        result: "The groups for which that has been said.",
        plan: notecomplete,
    },
    Method {
        name: "sharemarks",
        access: Access::Operator,
        about: "For gateways: tells the node how far each writer has got, and asks what it knows of \
                that. Its own later calls have seen those.",
        params: &[Param::required(
            "marks",
            Kind::Text,
            "ticks that their writers have given, as in `Ferro-Seen`, the latest first",
        )],
        result: "Those that the node has heard of, in the same form.",
        plan: sharemarks,
    },
];

fn listpackages(args: &Args) -> Result<Plan, RpcError> {
    let options: Options = args.optional("options")?.unwrap_or_default();
    let (is_brief, limit) = (options.brief, options.limit.unwrap_or(1_000));
    if !(1..=if is_brief { MAX_BRIEF_PAGE } else { MAX_PAGE }).contains(&limit) {
        return Err(Code::InvalidParameter.because(format!("limit {limit} is out of range")));
    }
    let (member, tells_origin) = (args.member.clone(), options.store);
    let origin = move |node: &Node| {
        if !tells_origin && member.as_ref().is_some_and(MemberRequest::may_be_stale) {
            return Err(
                Code::NotReady.because("Without a leader, this member may lack some changes")
            );
        }
        Ok(tells_origin.then(|| Origin::of(node, member.as_ref())))
    };
    if options.snapshot {
        return page_of_snapshot(options, limit, origin);
    }
    let listing = Listing::new(options.into_query()?, limit);
    Ok(Plan::sliced((listing, origin), move |node, (mut listing, origin)| {
        match node.list_saved(&mut listing) {
            Ok(false) => ControlFlow::Continue((listing, origin)),
            Ok(true) => ControlFlow::Break(origin(node).and_then(|store| {
                Answer::from_disk(move || Ok(Page { store, ..Page::new(listing, is_brief)? }))
            })),
            Err(error) => ControlFlow::Break(Err(storage_failed(&error))),
        }
    }))
}

fn page_of_snapshot(
    options: Options,
    limit: usize,
    origin: impl FnOnce(&Node) -> Result<Option<Origin>, RpcError> + Send + 'static,
) -> Result<Plan, RpcError> {
    let bad = |why: &str| Code::InvalidParameter.because(why);
    let brief = options.brief;
    let cursor = options.after.as_deref().map(Cursor::from_str).transpose();
    let cursor = cursor.map_err(|_| bad("`after` is not from a snapshot"))?;
    let filters = Options {
        snapshot: false,
        store: false,
        brief: false,
        after: None,
        limit: None,
        ..options
    };
    if filters != Options::default() {
        return Err(bad("A snapshot takes no filter"));
    }
    Ok(Plan::task(move |backend| async move {
        let (cursor, store) = match cursor {
            Some(cursor) => (cursor, None),
            None => {
                let take = move |node: &Node| Ok((origin(node)?, node.snapshot_saved()));
                let (origin, mut snapshot) = long_read(&backend, take).await?;
                let sorted = on_worker(move || {
                    snapshot.sort();
                    snapshot
                });
                (backend.snapshots.open(sorted.await), origin)
            }
        };
        let snapshot = backend.snapshots.get(cursor);
        let snapshot = snapshot.ok_or_else(|| bad("That snapshot is gone: list from the start"))?;
        Answer::from_disk(move || {
            let page = Page::of_snapshot(&snapshot, cursor, limit, brief);
            if page.next.is_none() {
                backend.snapshots.close(cursor);
            }
            Ok(Page { store, ..page })
        })
    }))
}

fn exportancestor(args: &Args) -> Result<Plan, RpcError> {
    #[derive(Serialize)]
    struct Entry {
        record: Hex<Vec<u8>>,
    }
    let txid = args.required("txid")?;
    Ok(Plan::read(move |node| {
        let ancestor = node.saved_ancestor(&txid);
        let ancestor =
            ancestor.ok_or_else(|| Code::NotFound.because("No such ancestor is saved"))?;
        Answer::later(usize::MAX, move || Ok(Entry { record: Hex(ancestor.encode()) }))
    }))
}

fn importpackage(args: &Args) -> Result<Plan, RpcError> {
    #[derive(Serialize)]
    struct Imported {
        outcome: &'static str,
    }
    let Exported(bytes) = args.required("package")?;
    let is_awaited = args.optional("awaited")?.unwrap_or(false);
    let call = match Ancestor::decode(&bytes) {
        Some(ancestor) => Call::ImportAncestor(ancestor.map_err(not_a_record)?),
        None => {
            let mut import = Import::decode(&bytes).map_err(not_a_record)?;
            import.is_awaited = is_awaited;
            Call::Import(Box::new(import))
        }
    };
    Ok(Plan::submit(call, |reply| match reply {
        Reply::Imported(outcome) => Answer::of(Imported { outcome: outcome.as_str() }),
        other => Err(unexpected(&other)),
    }))
}

fn getpackagedigests(args: &Args) -> Result<Plan, RpcError> {
    #[derive(Serialize)]
    struct Summary {
        count: u64,
        superseded: u64,
        digests: Vec<String>,
    }
    let buckets = bucket_count(args.optional("buckets")?.unwrap_or(256))?;
    let left_out = left_out(args.optional("before_stamp")?, args.optional("after_stamp")?);
    Ok(Plan::sliced(Digests::new(buckets, left_out), |node, mut it| {
        if !node.digest_saved(&mut it) {
            return ControlFlow::Continue(it);
        }
        ControlFlow::Break(Answer::later(it.digests.len(), move || {
            let digests = it.digests.iter().map(|digest| format!("{digest:016x}")).collect();
            Ok(Summary { count: it.count, superseded: it.superseded, digests })
        }))
    }))
}

fn setrefilled(args: &Args) -> Result<Plan, RpcError> {
    let named = Identity::parse(&args.required::<String>("node")?);
    let is_done = args.optional("done")?.unwrap_or(true);
    Ok(Plan::task(move |backend| async move {
        let Identity { doubts, .. } = this_run(named, backend.fronting.identity)?;
        let call = if is_done { Call::Refilled { doubts } } else { Call::Refilling };
        backend.node.call(call).await?;
        Answer::from_disk(move || {
            let remembered = backend.fronting.remember_gateway();
            remembered.map_err(|why| Code::Database.because(format!("storage-failed: {why}")))
        })
    }))
}

fn notecomplete(args: &Args) -> Result<Plan, RpcError> {
    let named = Identity::parse(&args.required::<String>("node")?);
    let group = args.optional("group")?;
    Ok(Plan::task(move |backend| async move {
        this_run(named, backend.fronting.identity)?;
        Answer::of(backend.fronting.note_complete(group))
    }))
}

fn this_run(named: Option<Identity>, own: Identity) -> Result<Identity, RpcError> {
    let named = named.filter(|it| it.is_same_run(own));
    named.ok_or_else(|| Code::InvalidParameter.because("That is not this run of this node"))
}

fn sharemarks(args: &Args) -> Result<Plan, RpcError> {
    let marks = marks_of(&args.required::<String>("marks")?);
    let marks = marks.ok_or_else(|| Code::InvalidParameter.because("Those are no marks"))?;
    Ok(Plan::task(move |backend| async move {
        backend.fronting.note_hearsay(&backend.node);
        match backend.node.call(Call::ShareMarks(marks)).await? {
            Reply::Marks(heard) => Answer::of(text_of(&heard)),
            other => Err(unexpected(&other)),
        }
    }))
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Options {
    after: Option<String>,
    limit: Option<usize>,
    brief: bool,
    snapshot: bool,
    store: bool,
    superseded: bool,
    endings: bool,
    state: Option<String>,
    txid: Option<Txid>,
    ids: Option<Vec<String>>,
    before_stamp: Option<u64>,
    after_stamp: Option<u64>,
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
            left_out: left_out(self.before_stamp.map(Stamp), self.after_stamp.map(Stamp)),
            with_superseded: self.superseded,
            with_endings: self.endings,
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

fn left_out(before: Option<Stamp>, after: Option<Stamp>) -> Option<RangeInclusive<Stamp>> {
    Some(before?..=after.unwrap_or(Stamp(u64::MAX)))
}

fn bucket_count(count: u32) -> Result<usize, RpcError> {
    let problem = || Code::InvalidParameter.because(format!("{count} buckets are out of range"));
    (1..=MAX_BUCKETS).contains(&count).then_some(count as usize).ok_or_else(problem)
}

#[skip_serializing_none]
#[derive(Default, Serialize)]
struct Page {
    packages: Vec<Entry>,
    next: Option<String>,
    total: u64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unreadable: Vec<String>,
    store: Option<Origin>,
    #[serde(skip)]
    bytes: usize,
}

#[skip_serializing_none]
#[derive(Serialize)]
struct Entry {
    id: String,
    version: String,
    stamp: u64,
    kind: &'static str,
    state: &'static str,
    feerate: f64,
    ladder: Option<Ladder>,
    txids: Option<Vec<Id>>,
    children: Option<Vec<Id>>,
    record: Option<Hex<Vec<u8>>>,
    ancestors: Option<Vec<Id>>,
}

#[derive(Serialize)]
pub(in crate::rpc) struct Ladder {
    rung: usize,
    rungs: usize,
    deadline_height: u32,
}

impl Page {
    fn new(listing: Listing, is_brief: bool) -> Result<Self, RpcError> {
        let (mut page, mut next) =
            (Self { total: listing.total(), ..Self::default() }, listing.next());
        let mut last = None;
        for listed in listing.into_page() {
            if page.is_full() {
                next = last;
                break;
            }
            last = Some(listed.cursor);
            page.add(&listed, is_brief).map_err(|error| storage_failed(&error))?;
        }
        Ok(Self { next: next.map(|cursor| format!("{cursor:x}")), ..page })
    }

    fn of_snapshot(snapshot: &Snapshot, start: Cursor, limit: usize, is_brief: bool) -> Self {
        let mut places = start.place..snapshot.count();
        let mut page = Self { total: places.len() as u64, ..Self::default() };
        while !page.is_full()
            && places.start < start.place + limit
            && let Some(place) = places.next()
        {
            if let Err(error) = snapshot.read(place).and_then(|listed| page.add(&listed, is_brief))
            {
                page.unreadable.push(error.to_string());
            }
        }
        Self { next: places.next().map(|place| start.at(place).to_string()), ..page }
    }

    fn is_full(&self) -> bool {
        self.bytes > MAX_PAGE_BYTES
    }

    /// Reads the disk, unless the page is brief.
    fn add(&mut self, listed: &Listed, is_brief: bool) -> Result<(), StorageError> {
        let mut entry = Entry::brief(listed);
        if !is_brief {
            let Some(export) = listed.export()? else { return Ok(()) };
            let ids = |txids: &[Txid]| txids.iter().copied().map(Id::from).collect();
            self.bytes += export.bytes.len() + size_of_val(&*export.ancestors);
            entry.ancestors = (!export.ancestors.is_empty()).then(|| ids(&export.ancestors));
            entry.txids = Some(ids(&export.txids));
            entry.children = listed.ladder.map(|_| ids(&export.rungs));
            entry.record = Some(Hex(export.bytes));
        }
        self.packages.push(entry);
        Ok(())
    }
}

impl Entry {
    fn brief(listed: &Listed) -> Self {
        let idle = match (listed.ending, listed.ladder) {
            (Some(Ending::Superseded), None) => "superseded",
            _ => "abandoned",
        };
        Self {
            id: format!("{:016x}", listed.id.0),
            version: format!("{:016x}", listed.version),
            stamp: listed.stamp.0,
            kind: listed.kind.as_str(),
            state: listed.state.map_or(idle, PackageState::as_str),
            feerate: f64::from(listed.priority.0) / 1_000.,
            ladder: Ladder::of(listed),
            txids: None,
            children: None,
            record: None,
            ancestors: None,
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

/// The `record` of an entry.
struct Exported(Vec<u8>);

impl FromArg for Exported {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        #[derive(Deserialize)]
        struct Listed<'a> {
            #[serde(borrow)]
            record: &'a RawValue,
        }
        let record = serde_json::from_str::<Listed>(json.get()).map_or(json, |it| it.record);
        let bytes = faster_hex::hex_decode_vec(String::from_arg(record)?.as_bytes());
        bytes.map(Self).map_err(|_| not_a_record("not hexadecimal"))
    }
}

fn not_a_record(why: impl Display) -> RpcError {
    Code::Undecodable.because(format!("Not a record: {why}"))
}
