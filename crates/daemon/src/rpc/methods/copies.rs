//! Listing and importing saved records, as backups do.

use std::fmt::Display;
use std::ops::ControlFlow;
use std::str::FromStr;

use ferro_chain::Txid;
use ferro_node::{
    Ancestor, Armed, ArmedPage, ArmedQuery, Call, Ending, Import, Listed, Listing, Node, PackageId,
    PackageState, Query, Reply, SavedReply, Snapshot, StorageError, Timestamp, WatchChange,
    WatchExport,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_with::skip_serializing_none;

use super::arming::read_armed;
use super::watching::watched_count;
use crate::rpc::args::{self, Args, FromArg};
use crate::rpc::error::{Code, RpcError};
use crate::rpc::json::{Hex, Id};
use crate::rpc::member::require_all_commits;
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::origin::{Follow, Origin, Restored};
use crate::rpc::plan::{Answer, Plan, read_between_writes, storage_failed, unexpected};
use crate::rpc::reply::on_worker;
use crate::rpc::snapshots::Cursor;
use crate::storage::Identity;

const MAX_PAGE: usize = 10_000;
const MAX_BRIEF_PAGE: usize = 100_000;
/// A page ends early once its records take this much, so that large ladders cannot exhaust memory.
const MAX_PAGE_BYTES: usize = 16 << 20;

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "listpackages",
        about: "Pages through the saved records: abandonments, then open records with the best \
                first, then the rest. A record that changes meanwhile may be listed twice or not \
                at all, unless you give `txid` or `snapshot`.",
        params: &[Param::optional(
            "options",
            Kind::Object,
            "{}",
            "any of these:\n  \
             - `after`: the `next` of the page before\n  \
             - `limit`: 1,000 by default, and at most 10,000, or 100,000 with `brief`\n  \
             - `brief`: read nothing from the disk\n  \
             - `state`, `txid`, `ids`: filters. Armed records need `state: \"armed\"` or a \
             snapshot\n  \
             - `superseded`: list superseded packages too\n  \
             - `snapshot`: list one moment's records. Repeat it on every page, unfiltered. A \
             restart, an idle minute or four later snapshots end it (-8)\n  \
             - `store`: on a first page, identify the store. Without it, a member that has no \
             leader gives -28",
        )],
        result: "`{packages: [{id, stamp, account?, kind, state, feerate, ladder?: {rung, rungs, \
                 deadline_height, goal}, txids?, children?, record?, ancestors?, outpoints?}], next?, \
                 total, unreadable?, store?: {id, position, complete, runs?, members?, stamp}}`. `id` is the same on every \
                 node. `kind` is `payment`, `package`, `ladder`, `abandonment`, `ancestor`, `watches` or \
                 `removals`. \
                 `state` is as in `getpackagestatus`, or `abandoned` or `superseded`. `feerate` is \
                 in sat/vB. `total` counts this page and those after it. `unreadable` has an error \
                 for each record of a snapshot that could not be read. Before you import a record, \
                 import each of its `ancestors` from `exportancestor`.",
        plan: listpackages,
    },
    Method {
        name: "exportancestor",
        about: "Exports one of a listed record's `ancestors`. Error -5 if no record needs it.",
        params: &[Param::required("txid", Kind::Text, "one of an entry's `ancestors`")],
        result: "`{record}`, which `importpackage` takes.",
        plan: exportancestor,
    },
    Method {
        name: "importpackage",
        about: "Saves a record from `listpackages`, whether or not this pool takes it now. The \
                order of imports does not matter. Error -22 if it is damaged, and -20 if the disk \
                or the quota is full.",
        params: &[Param::required(
            "package",
            Kind::Object,
            "an entry of `listpackages`, or only its `record`. Before another store's entries, \
             `{foreign: true}` has slots take no new state until `markcomplete`. After all of a snapshot's, \
             `{restored: store}` tells the node that it has had them. `{follow: stamp}` puts its next calls above that.",
        )],
        result: "`{outcome}`: `saved`, `known` if this node has that copy or a later one, \
                 `superseded` if it has a later package that ends it, or `buried` if it has ended \
                 already.",
        plan: importpackage,
    },
];

fn listpackages(args: &Args) -> Result<Plan, RpcError> {
    let options: Options = args.optional("options")?.unwrap_or_default();
    let (is_brief, limit) = (options.brief, options.limit.unwrap_or(1_000));
    if !(1..=if is_brief { MAX_BRIEF_PAGE } else { MAX_PAGE }).contains(&limit) {
        return Err(Code::InvalidParameter.because(format!("limit {limit} is out of range")));
    }
    let (member, tells_origin) = (args.member.clone(), options.store);
    let origin = move |node: &Node, store: &Identity| {
        if !tells_origin {
            require_all_commits(node, member.as_ref())?;
        }
        Ok(tells_origin.then(|| Origin::of(node, member.as_ref(), store)))
    };
    if options.snapshot {
        return page_of_snapshot(options, limit, origin);
    }
    if options.state.as_deref() == Some("armed") {
        return page_of_armed(args, options, limit);
    }
    let listing = Listing::new(options.into_query()?, limit);
    Ok(Plan::with_backend(move |backend| {
        let store = backend.store.clone();
        let origin = move |node: &Node| origin(node, &store);
        Plan::sliced((listing, origin), move |node, (mut listing, origin)| {
            match node.list_saved(&mut listing) {
                Ok(false) => ControlFlow::Continue((listing, origin)),
                Ok(true) => ControlFlow::Break(origin(node).and_then(|store| {
                    Answer::from_disk(move || Ok(Page { store, ..Page::new(listing, is_brief)? }))
                })),
                Err(error) => ControlFlow::Break(Err(storage_failed(&error))),
            }
        })
    }))
}

fn page_of_armed(args: &Args, options: Options, limit: usize) -> Result<Plan, RpcError> {
    let bad = |why: &str| Code::InvalidParameter.because(why);
    if options.ids.is_some() || options.store {
        return Err(bad("A listing of armed records takes neither `ids` nor `store`"));
    }
    let start = options.after.map_or(Ok(0), |text| u32::from_str_radix(&text, 16));
    let start = start.map_err(|_| bad("`after` is not valid"))?;
    let query = ArmedQuery { funding: None, txid: options.txid, viewer: None, start, limit };
    Ok(read_armed(args, query, move |ArmedPage { records, next, total, .. }| {
        let entries = records.iter().map(|(armed, stamp)| {
            let record = (!options.brief).then(|| Hex(armed.export(*stamp)));
            Entry { record, ..Entry::armed(armed, *stamp) }
        });
        let next = next.map(|slot| format!("{slot:x}"));
        Page { packages: entries.collect(), next, total: total as u64, ..Page::default() }
    }))
}

fn page_of_snapshot(
    options: Options,
    limit: usize,
    origin: impl FnOnce(&Node, &Identity) -> Result<Option<Origin>, RpcError> + Send + 'static,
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
                let store = backend.store.clone();
                let take = move |node: &Node| Ok((origin(node, &store)?, node.snapshot_saved()));
                let ((origin, mut snapshot), position) =
                    read_between_writes(&backend, take).await?;
                if snapshot.position() != position {
                    return Err(Code::NotReady.because("The node was too busy to take a snapshot"));
                }
                let sorted = on_worker(move || {
                    snapshot.sort();
                    snapshot
                });
                let sorted = sorted.await;
                (backend.snapshots.open(sorted), origin)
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
    let Exported(bytes) = match args.required("package") {
        Err(_) if let Ok(restored) = args.required::<Restored>("package") => {
            return Ok(Plan::task(async |backend| {
                restored.note(&backend).await?;
                Answer::of(Imported { outcome: "known" })
            }));
        }
        Err(_) if let Ok(Foreign { foreign: true }) = args.required("package") => {
            return Ok(import(Call::Watch(WatchChange::fence())));
        }
        Err(_) if let Ok(Follow { follow }) = args.required("package") => {
            return Ok(Plan::task(async move |backend| {
                backend.node.read(move |node| node.follow_stamp(Timestamp(follow))).await?;
                Answer::of(Imported { outcome: "known" })
            }));
        }
        exported => exported?,
    };
    let call = match Ancestor::decode(&bytes) {
        Some(ancestor) => Call::ImportAncestor(ancestor.map_err(not_a_record)?),
        None if let Some(change) = WatchChange::import(&bytes) => {
            Call::Watch(change.map_err(not_a_record)?)
        }
        None => Call::Import(Box::new(Import::decode(&bytes).map_err(not_a_record)?)),
    };
    Ok(import(call))
}

#[derive(Serialize)]
struct Imported {
    outcome: &'static str,
}

/// The word of a restore that it is about to import another store's records.
#[derive(Deserialize)]
struct Foreign {
    foreign: bool,
}

impl FromArg for Foreign {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        args::parse(json, "an object with `foreign`")
    }
}

fn import(call: Call) -> Plan {
    Plan::submit(call, |reply| match reply {
        Reply::Saved(SavedReply::Imported(outcome)) => {
            Answer::of(Imported { outcome: outcome.as_str() })
        }
        Reply::Saved(SavedReply::Watching(_)) => {
            watched_count(reply).and_then(|_| Answer::of(Imported { outcome: "saved" }))
        }
        other => Err(unexpected(&other)),
    })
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
    state: Option<String>,
    txid: Option<Txid>,
    ids: Option<Vec<String>>,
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
        Ok(Query {
            after: after.transpose()?,
            states: state.transpose()?,
            with_superseded: self.superseded,
            ids: self.ids.map(|ids| ids.iter().map(id).collect()).transpose()?,
            txid: self.txid,
            ..Query::default()
        })
    }
}

/// The state with this name.
pub(in crate::rpc) fn package_state(name: &str) -> Result<PackageState, RpcError> {
    let state = PackageState::ALL.into_iter().find(|state| state.as_str() == name);
    state.ok_or_else(|| Code::InvalidParameter.because("No such state"))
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
#[derive(Default, Serialize)]
struct Entry {
    id: String,
    stamp: u64,
    account: Option<u32>,
    kind: &'static str,
    state: &'static str,
    feerate: f64,
    ladder: Option<Ladder>,
    txids: Option<Vec<Id>>,
    children: Option<Vec<Id>>,
    record: Option<Hex<Vec<u8>>>,
    ancestors: Option<Vec<Id>>,
    outpoints: Option<usize>,
}

#[derive(Serialize)]
pub(in crate::rpc) struct Ladder {
    rung: usize,
    rungs: usize,
    deadline_height: u32,
    goal: &'static str,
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
            let added = match snapshot.read_watches(place) {
                Some(export) => export.map(|export| page.add_watches(place, export, is_brief)),
                None => snapshot.read(place).and_then(|listed| page.add(&listed, is_brief)),
            };
            if let Err(error) = added {
                page.unreadable.push(error.to_string());
            }
        }
        Self { next: places.next().map(|place| start.at(place).to_string()), ..page }
    }

    fn add_watches(&mut self, place: usize, export: WatchExport, is_brief: bool) {
        let WatchExport { outpoints, armed, is_ancestor, bytes } = export;
        self.bytes += bytes.len();
        let rows = Entry { id: format!("{place:016x}"), ..Entry::default() };
        let entry = match armed {
            Some((armed, stamp)) => Entry::armed(&armed, stamp),
            None if is_ancestor => Entry { kind: "ancestor", state: "kept", ..rows },
            None if outpoints == 0 => Entry { kind: "removals", state: "removed", ..rows },
            None => Entry { kind: "watches", state: "watched", outpoints: Some(outpoints), ..rows },
        };
        self.packages.push(Entry { record: (!is_brief).then_some(Hex(bytes)), ..entry });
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
    fn armed(armed: &Armed, Timestamp(stamp): Timestamp) -> Self {
        Self {
            stamp,
            id: format!("{:.16}", armed.id().to_string()),
            kind: if armed.ladder.is_some() { "ladder" } else { "package" },
            state: "armed",
            account: armed.owner.account(),
            txids: Some(armed.shown_txids().iter().copied().map(Id::from).collect()),
            ..Self::default()
        }
    }

    fn brief(listed: &Listed) -> Self {
        let idle = match (listed.ending, listed.ladder) {
            (Some(Ending::Superseded), None) => "superseded",
            _ => "abandoned",
        };
        Self {
            id: format!("{:016x}", listed.id.0),
            stamp: listed.timestamp.0,
            account: listed.submitter.account(),
            kind: listed.kind.as_str(),
            state: listed.state.map_or(idle, PackageState::as_str),
            feerate: f64::from(listed.priority.0) / 1_000.,
            ladder: Ladder::of(listed),
            txids: None,
            children: None,
            record: None,
            ancestors: None,
            outpoints: None,
        }
    }
}

impl Ladder {
    pub fn of(listed: &Listed) -> Option<Self> {
        let it = listed.ladder?;
        let goal = it.goal.as_str();
        Some(Self { rung: it.rung, rungs: it.rungs, deadline_height: it.deadline_height, goal })
    }
}

impl FromArg for Options {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        serde_json::from_str(json.get())
            .map_err(|why| Code::InvalidParameter.because(why.to_string()))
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
        // The parser's error for a string would quote all of it.
        let listed =
            json.get().starts_with('{').then(|| serde_json::from_str::<Listed>(json.get()).ok());
        let record = listed.flatten().map_or(json, |listed| listed.record);
        let bytes = faster_hex::hex_decode_vec(String::from_arg(record)?.as_bytes());
        bytes.map(Self).map_err(|_| not_a_record("not hexadecimal"))
    }
}

fn not_a_record(why: impl Display) -> RpcError {
    Code::Undecodable.because(format!("Not a record: {why}"))
}
