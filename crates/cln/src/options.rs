//! The plugin's lines in `lightningd`'s configuration.

use std::path::Path;

use anyhow::{Context, bail};
use cln_plugin::options::StringConfigOption as Setting;
use ferro_rpc::auth::Auth;
use ferro_rpc::client::{Client, Security};
use ferro_rpc::tls::Trust;

const URL: Setting = Setting::new_str_no_default(
    "ferro-url",
    "The http://host:port or https://host:port of a ferro node or gateway",
);
pub const AUTH: Setting =
    Setting::new_str_no_default("ferro-auth", "A wallet's user:password there");
const COOKIE: Setting = Setting::new_str_no_default(
    "ferro-cookie",
    "Or a file that has one, such as the node's cookie. It is read for each call",
);
const CA: Setting = Setting::new_str_no_default(
    "ferro-ca",
    "The authority that has signed its certificate, if not one of the system's",
);

pub const ALL: [Setting; 4] = [URL, AUTH, COOKIE, CA];

/// The client that the options describe. A path is relative to `dir`.
pub fn client(
    dir: &Path,
    value: impl Fn(&Setting<'static>) -> anyhow::Result<Option<String>>,
) -> anyhow::Result<Client> {
    let url = value(&URL)?.context("ferro-url is missing")?;
    let auth = match (value(&AUTH)?, value(&COOKIE)?) {
        (Some(password), None) => Auth::Password(password),
        (None, Some(file)) => Auth::Cookie(dir.join(file)),
        _ => bail!("give either ferro-auth or ferro-cookie"),
    };
    let ca = value(&CA)?.map(|file| dir.join(file));
    let trust = Trust::authorities(ca.as_deref()).context("ferro-ca is wrong")?;
    Client::with_auth(&url, &auth, &Security { trust, allow_cleartext: false })
        .context("ferro-url is wrong")
}
