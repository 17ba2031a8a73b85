//! A client's call, as the gateway passes it on, and what comes back.

use ferro_chain::BlockHash;
use ferro_rpc::accounts::Account;
use ferro_rpc::auth::Role;
use ferro_rpc::client::{CallError, Client, Reply};
use ferro_rpc::envelope;
use ferro_rpc::error::{Code, RpcError};
use ferro_rpc::methods::{Class, describe};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

/// Longer arguments are passed on unread, since they can take a hundred times their size once decoded.
const MAX_READ_PARAMS_BYTES: usize = 16 << 10;

/// What a client is told: a node's result as the node wrote it, or an error.
pub type Outcome = Result<Box<RawValue>, RpcError>;

/// A client's call, or one of the gateway's own.
#[derive(Clone, Debug)]
pub struct Call {
    pub method: String,
    pub params: Option<Box<RawValue>>,
    pub role: Role,
    /// Present if that is a named account.
    pub account: Option<Account>,
    pub class: Class,
    /// Whether its answer can take many megabytes, so that it should have a request of its own.
    pub may_be_large: bool,
}

impl Call {
    /// A read of the gateway's own.
    pub fn new(method: &str, params: Value) -> Self {
        let params = Some(params).filter(|params| !params.is_null()).map(|params| raw(&params));
        Self {
            method: method.to_owned(),
            params,
            role: Role::Operator,
            account: None,
            class: Class::Plain,
            may_be_large: false,
        }
    }

    pub fn tip() -> Self {
        Self::new("getblockchaininfo", Value::Null)
    }

    /// A client's call, unless there is no such method or its role does not allow it.
    pub fn admit(
        request: envelope::Request,
        (role, account): (Role, Option<Account>),
    ) -> Result<Self, RpcError> {
        let (access, class) = describe(&request.method)
            .ok_or_else(|| Code::MethodNotFound.because("Method not found"))?;
        role.require(access, &request.method)?;
        let params = request.params.map(ToOwned::to_owned);
        let call = Self {
            method: request.method.into_owned(),
            params,
            role,
            account,
            class,
            may_be_large: false,
        };
        let class = if call.leaves_pool_out() { Class::Plain } else { class };
        Ok(Self { class, may_be_large: call.asks_for_much(), ..call })
    }

    /// Whether it saves or ends a record.
    pub fn is_change(&self) -> bool {
        self.is_judged() || self.class == Class::Change
    }

    /// Whether it is a change that a node accepts or refuses by its tip and its pool.
    pub fn is_judged(&self) -> bool {
        self.is_rescue() || self.class == Class::Payment
    }

    pub fn is_arming(&self) -> bool {
        matches!(self.method.as_str(), "armpackage" | "armladder")
    }

    /// Whether it is a submission that goes by courier.
    pub fn is_rescue(&self) -> bool {
        self.class == Class::Rescue
    }

    pub fn size_bytes(&self) -> usize {
        self.params.as_ref().map_or(0, |params| params.get().len())
    }

    fn read_params(&self) -> Option<Value> {
        let params = self.params.as_ref().filter(|_| self.size_bytes() <= MAX_READ_PARAMS_BYTES)?;
        serde_json::from_str(params.get()).ok()
    }

    /// The argument in this place, or of this name.
    pub fn param(&self, place: usize, name: &str) -> Option<Value> {
        let params = self.read_params()?;
        params.get(place).or(params.get(name)).or(params["args"].get(place)).cloned()
    }

    /// One field of the argument `options`, which is in this place. Null if it is not given.
    pub fn option(&self, place: usize, name: &str) -> Value {
        self.param(place, "options").unwrap_or_default()[name].clone()
    }

    /// Whether it is a read that could show the pool, and asks only for the chain.
    fn leaves_pool_out(&self) -> bool {
        match self.method.as_str() {
            "gettxout" => self.param(2, "include_mempool").is_some_and(|flag| flag == false),
            "getrawtransaction" => self.param(2, "blockhash").is_some_and(|hash| hash.is_string()),
            _ => false,
        }
    }

    fn asks_for_much(&self) -> bool {
        match self.method.as_str() {
            "listspends" | "listatrisk" | "listaccounts" | "getblock" | "getblockscripts"
            | "getrawmempool" | "getpoolchanges" => true,
            "listpackages" => {
                self.option(0, "txid").is_null() || self.option(0, "snapshot") == true
            }
            "gettxspendingprevout" => {
                self.size_bytes() > MAX_READ_PARAMS_BYTES
                    || self.option(1, "return_spending_tx") == true
            }
            _ => false,
        }
    }

    /// A `getblocktemplate` without its `longpollid`, and the tip that this names.
    pub fn without_long_poll(&self) -> (Self, Option<BlockHash>) {
        let Some(mut params) = self.read_params() else { return (self.clone(), None) };
        let known = ["/0", "/template_request", "/args/0"].into_iter().find_map(|place| {
            let id =
                params.pointer_mut(place)?.get_mut("longpollid").filter(|id| id.is_string())?;
            BlockHash::deserialize(id.take()).ok()
        });
        (Self { role: self.role, account: self.account, ..Self::new(&self.method, params) }, known)
    }
}

/// `client`, in the role of whoever made `calls`. The gateway's own password may be a wallet's, so an
/// operator's calls name no role.
pub fn acting_for(client: Client, calls: &[Call]) -> Client {
    if let Some(account) = calls.iter().find_map(|call| call.account) {
        return client.with_account(account);
    }
    match role_of(calls) {
        Role::Operator => client,
        role => client.with_role(role),
    }
}

/// The role of whoever made `calls`, which may have some of the gateway's own among them.
pub fn role_of(calls: &[Call]) -> Role {
    calls
        .iter()
        .map(|call| call.role)
        .find(|role| *role != Role::Operator)
        .unwrap_or(Role::Operator)
}

/// A node's own answer, to pass on to the client. Any other failure is the outer error.
pub fn outcome_of(reply: Reply) -> Result<Outcome, CallError> {
    match reply.parse() {
        Ok(result) => Ok(Ok(result)),
        Err(CallError::Rpc(error)) => {
            let passed_on =
                Code::from_repr(error.code).unwrap_or(Code::Misc).because(error.message);
            Ok(Err(error.data.iter().fold(passed_on, RpcError::with_data)))
        }
        Err(error) => Err(error),
    }
}

pub fn has_code(outcome: &Outcome, code: Code) -> bool {
    outcome.as_ref().is_err_and(|error| error.code == code)
}

pub fn raw(json: &impl Serialize) -> Box<RawValue> {
    to_raw_value(json).expect("it is plain data")
}
