//! Where a node stands in its group.

use ferro_node::{Call, Excerpt, GroupRole, GroupStatus, Node, Reply};
use ferro_rpc::auth::{Access, Role};
use ferro_rpc::info::{GroupInfo, MemberInfo, MemberRole, NodeInfo, Trouble};
use ferro_rpc::tls::Certificate;

use crate::rpc::NodeIdentity;
use crate::rpc::error::Code;
use crate::rpc::health::{INCOMPLETE, saving_troubles, warnings};
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Plan, unexpected};
use crate::rpc::status;

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "getgroupinfo",
        about: "Shows this node's view of its group: its role, the leader and each member's \
                progress.",
        params: &[],
        result: "`{node_id, listen, run, committed, network, ready, readable, may_be_stale, \
                 tip: {hash, height, chainwork}, \
                 max_request_bytes, warnings, unreliable, read_only, group: {id, role, term, leader, committed, applied, parked, \
                 fit, awaited, members: [{id, linked, lagging, applied}], trouble: {reason, advice}}}`. `unreliable` says why \
                 wallets cannot count on its records, or is null. `read_only` is whether the caller has that role. `group` is \
                 null on a lone node. `role` is `leader`, `follower`, `candidate`, `recovering` while \
                 the `awaited` members have yet to answer, or `catching-up`. `parked` counts the records \
                 that it offers and that are not in the log yet.",
        plan: |_| {
            Ok(Plan::task(|backend| async move {
                let (identity, limit) = (backend.identity, backend.requests.limit_bytes());
                let role = backend.role;
                let mut info =
                    backend.node.read(move |node| node_info(node, identity, limit, role)).await?;
                info.warnings.extend(backend.certificate.iter().flat_map(Certificate::warnings));
                Answer::of(info)
            }))
        },
    },
    Method {
        name: "claimlead",
        about: "For gateways that cannot reach the leader: asks it to hand over to this member.",
        params: &[],
        result: "null, whether or not it will.",
        plan: |_| Ok(Plan::call(Call::ClaimLead, |_| Answer::of(()))),
    },
    Method {
        name: "exportlog",
        about: "For gateways: gives the next commits.",
        params: &[Param::required("after", Kind::Number, "another member's `committed`")],
        result: "What `importlog` takes, or null if it has none.",
        plan: |args| {
            let after = args.required("after")?;
            Ok(Plan::task(move |backend| async move {
                let excerpt = backend.node.read(move |node| node.excerpt(after)).await?;
                Answer::of(excerpt.map(|excerpt| faster_hex::hex_string(&excerpt.encode())))
            }))
        },
    },
    Method {
        name: "importlog",
        about: "For gateways: brings those to a member without a leader.",
        params: &[Param::required("excerpt", Kind::Text, "a result of `exportlog`")],
        result: "null, whether or not it takes them.",
        plan: |args| {
            let bytes = faster_hex::hex_decode_vec(args.required::<String>("excerpt")?.as_bytes());
            let excerpt = bytes.ok().and_then(|bytes| Excerpt::decode(&bytes).ok());
            let excerpt = excerpt.ok_or_else(|| {
                Code::InvalidParameter.because("That is no result of `exportlog`")
            })?;
            Ok(Plan::call(Call::TakeExcerpt(Box::new(excerpt)), |_| Answer::of(())))
        },
    },
    Method {
        name: "notestall",
        about: "For gateways: says that no majority can commit.",
        params: &[Param::required("committed", Kind::Number, "the last commit that it knows of")],
        result: "null.",
        plan: |args| {
            Ok(Plan::call(Call::NoteStall(args.required("committed")?), |_| Answer::of(())))
        },
    },
    Method {
        name: "resumegroup",
        about: "Vouches that this restarted member's disk is not an old copy, so that the group \
                commits again while another member is down. Error -1 if the member is not waiting, \
                or its disk is known to be empty or old.",
        params: &[],
        result: "null.",
        plan: |_| {
            Ok(Plan::call(Call::ResumeGroup, |reply| match reply {
                Reply::Resumed(Ok(())) => Answer::of(()),
                Reply::Resumed(Err(error)) => Err(Code::Misc.because(error.to_string())),
                other => Err(unexpected(&other)),
            }))
        },
    },
];

fn node_info(
    node: &Node,
    identity: NodeIdentity,
    max_request_bytes: usize,
    caller: Role,
) -> NodeInfo {
    NodeInfo {
        node_id: identity.id.to_string(),
        listen: identity.listen,
        run: format!("{:016x}", identity.run),
        committed: node.committed(),
        network: format!("{:016x}", identity.network),
        ready: node.is_ready(),
        readable: node.why_no_reads().is_none(),
        may_be_stale: node.freshness().is_stale,
        tip: status::tip(node),
        max_request_bytes,
        warnings: warnings(node)
            .into_iter()
            .map(String::from)
            .chain(node.left_out().map(|member| member.to_string()))
            .collect(),
        unreliable: saving_troubles(node)
            .next()
            .or(node.incomplete().map(|_| INCOMPLETE))
            .map(String::from),
        read_only: !caller.may(Access::Broadcast),
        group: node.group().map(|group| group_info(group, node.saved_stats().parked)),
    }
}

fn group_info(status: GroupStatus, parked: u64) -> GroupInfo {
    let members = status.members.iter().map(|member| MemberInfo {
        id: member.id.to_string(),
        linked: member.is_linked,
        lagging: member.is_lagging,
        applied: member.applied,
    });
    GroupInfo {
        id: status.id.map(|id| faster_hex::hex_string(&id)),
        role: match status.role {
            GroupRole::Recovering => MemberRole::Recovering,
            GroupRole::CatchingUp => MemberRole::CatchingUp,
            GroupRole::Follower => MemberRole::Follower,
            GroupRole::Candidate => MemberRole::Candidate,
            GroupRole::Leader => MemberRole::Leader,
        },
        term: status.term,
        leader: status.leader.map(|id| id.to_string()),
        committed: status.committed,
        applied: status.applied,
        parked,
        fit: status.is_fit,
        awaited: status.awaited.iter().map(ToString::to_string).collect(),
        members: members.collect(),
        trouble: (status.trouble)
            .map(|trouble| Trouble { reason: trouble.word().into(), advice: trouble.to_string() }),
    }
}
