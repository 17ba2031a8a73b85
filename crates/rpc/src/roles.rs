//! Who may call what.

use axum::http::{HeaderMap, StatusCode};

use crate::accounts::Account;
use crate::error::{Code, RpcError};

/// A request's header that names a lesser [`Role`] than its password's, for servers that pass on
/// the calls of others.
pub const ROLE_HEADER: &str = "ferro-role";

/// Who a client is, by its password.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString, strum::IntoStaticStr,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Role {
    /// Runs the node.
    Operator,
    /// Saves packages and ladders, and gives them up.
    Wallet,
    /// The same for one of the operator's customers, who sees nothing else of the node's own.
    Account,
    /// Watches the node, and changes nothing.
    ReadOnly,
    /// The same by a wallet's password, which shows no other account's records.
    WalletReader,
    /// Anybody at all, through a public server.
    Stranger,
}

/// What a method does, which decides who may call it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Reads the chain or the pool, which any peer can do too.
    Public,
    /// Reads what is this node's own, such as its links.
    Read,
    /// Reads how saved packages stand. A wallet or an account is shown only its own.
    Records,
    /// Submits transactions.
    Broadcast,
    /// Saves a ladder, or ends a record.
    Wallet,
    /// Asks a group for another leader, as a gateway does.
    Routing,
    /// Steers the node, or reads or writes whole records, with the rungs that are not shown yet.
    Operator,
}

impl Access {
    /// The allow list.
    pub fn roles(self) -> &'static [Role] {
        use Role::{Account, Operator, ReadOnly, Stranger, Wallet};
        match self {
            Self::Public => &[Operator, Wallet, Account, ReadOnly, Stranger],
            Self::Read => &[Operator, Wallet, ReadOnly],
            Self::Records => &[Operator, Wallet, Account, ReadOnly],
            Self::Broadcast => &[Operator, Wallet, Account, Stranger],
            Self::Wallet => &[Operator, Wallet, Account],
            Self::Routing => &[Operator, Wallet],
            Self::Operator => &[Operator],
        }
    }
}

impl Role {
    /// Whether the allow list of `access` has this role.
    pub fn may(self, access: Access) -> bool {
        access.roles().contains(&if self == Self::WalletReader { Self::ReadOnly } else { self })
    }

    /// Whether it saves nothing of the operator's, so that its callers must never be in a wallet's way.
    pub fn is_outsider(self) -> bool {
        !self.may(Access::Wallet)
    }

    /// The id of the only account whose records it is shown, if it is not shown all.
    pub fn viewer(self, account: Option<Account>) -> Option<u32> {
        matches!(self, Self::Wallet | Self::WalletReader | Self::Account)
            .then(|| account.map_or(0, |it| it.id))
    }

    /// Refuses a call of `method` unless this role has `access`.
    pub fn require(self, access: Access, method: &str) -> Result<(), RpcError> {
        if self.may(access) {
            return Ok(());
        }
        let roles: Vec<&str> = access.roles().iter().map(<&str>::from).collect();
        let roles = roles.join(" or ");
        Err(Code::Misc
            .because(format!("The {self} role does not allow `{method}`: it needs {roles}")))
    }

    /// The role of a request with these `headers`, whose password has this one.
    pub(crate) fn lowered_by(self, headers: &HeaderMap) -> Result<Self, Denial> {
        let Some(named) = headers.get(ROLE_HEADER) else { return Ok(self) };
        let named = named.to_str().ok().and_then(|name| name.parse().ok()).ok_or((
            StatusCode::BAD_REQUEST,
            "Ferro-Role must be operator, wallet, account, read-only or stranger\n",
        ))?;
        let is_included = match self {
            Self::Operator => true,
            Self::Wallet if named == Self::ReadOnly => return Ok(Self::WalletReader),
            Self::Wallet => named != Self::Operator && named != Self::Account,
            // A server that acts as a wallet need not know that its password is an account's.
            Self::Account if named == Self::Wallet => return Ok(self),
            Self::Account => named == self || named == Self::Stranger,
            Self::ReadOnly | Self::WalletReader | Self::Stranger => named == self,
        };
        let beyond = (StatusCode::FORBIDDEN, "This password does not include that Ferro-Role\n");
        is_included.then_some(named).ok_or(beyond)
    }
}

/// Something that callers wait for: one for [outsiders](Role::is_outsider), and one for the others.
#[derive(Debug)]
pub struct ByRole<T>([T; 2]);

impl<T> ByRole<T> {
    /// Makes both.
    pub fn new(make: impl Fn() -> T) -> Self {
        Self([make(), make()])
    }

    /// Takes the others', and then the outsiders'.
    pub fn of(both: [T; 2]) -> Self {
        Self(both)
    }
}

impl<T> std::ops::Index<Role> for ByRole<T> {
    type Output = T;

    fn index(&self, role: Role) -> &T {
        &self.0[usize::from(role.is_outsider())]
    }
}

/// Why a request with a good password is turned away.
pub(crate) type Denial = (StatusCode, &'static str);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_never_gains_any_access_or_any_account_s_records() {
        let accesses =
            [Access::Public, Access::Read, Access::Broadcast, Access::Wallet, Access::Operator];
        for &held in Access::Public.roles() {
            for &named in Access::Public.roles() {
                let mut headers = HeaderMap::new();
                headers.insert(ROLE_HEADER, named.to_string().parse().unwrap());
                let gains = accesses.iter().any(|&access| named.may(access) && !held.may(access));
                let wanted = match (held, named) {
                    // That would be another's records.
                    (Role::Wallet, Role::Account) => None,
                    (Role::Account, Role::Wallet) => Some(held),
                    (Role::Wallet, Role::ReadOnly) => Some(Role::WalletReader),
                    _ => (!gains).then_some(named),
                };
                assert_eq!(held.lowered_by(&headers).ok(), wanted);
                let sees_all =
                    |role: Role| role.may(Access::Records) && role.viewer(None).is_none();
                assert!(sees_all(held) || !wanted.is_some_and(sees_all));
            }
        }
    }
}
