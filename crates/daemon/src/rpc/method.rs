//! One row of the method table.

use ferro_rpc::auth::Access;
use ferro_rpc::params::Signature;
pub(super) use ferro_rpc::params::{Kind, Param};

use super::args::Args;
use super::error::RpcError;
use super::plan::Plan;

pub(super) struct Group {
    pub title: &'static str,
    pub methods: &'static [Method],
}

pub(super) struct Method {
    pub name: &'static str,
    pub about: &'static str,
    pub params: &'static [Param],
    /// The shape of the result. A `?` marks a member that may be absent.
    pub result: &'static str,
    /// Decodes the arguments, away from the main loop.
    pub plan: fn(&Args) -> Result<Plan, RpcError>,
}

impl Method {
    /// Who may call it.
    pub fn access(&self) -> Access {
        ferro_rpc::methods::describe(self.name).expect("each method is listed there too").0
    }

    pub fn signature(&self) -> Signature {
        Signature { name: self.name, params: self.params }
    }

    pub fn usage(&self) -> String {
        self.signature().usage()
    }

    /// All but the usage line, as Markdown that also reads well in a terminal.
    pub fn description(&self) -> String {
        let params: String = self.params.iter().map(Param::description).collect();
        let gap = if params.is_empty() { "" } else { "\n" };
        let roles: Vec<&str> = self.access().roles().iter().map(<&str>::from).collect();
        let roles = if self.access() == Access::Public { "any".into() } else { roles.join(", ") };
        format!("{} Roles: {roles}.\n\n{params}{gap}Result: {}", self.about, self.result)
    }
}
