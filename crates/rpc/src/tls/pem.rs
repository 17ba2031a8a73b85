//! Certificates and keys, from PEM files as people save them.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use ferro_settings::{ConfigError, read_text};
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use x509_parser::certificate::Validity;
use x509_parser::extensions::GeneralName;
use x509_parser::time::ASN1Time;

/// The authorities that the system trusts. Reading them takes milliseconds, and most clients never need to.
pub(super) static SYSTEM_CERTIFICATES: LazyLock<Vec<CertificateDer<'static>>> =
    LazyLock::new(|| rustls_native_certs::load_native_certs().certs);

/// The text of one file.
#[derive(Clone, PartialEq)]
pub(crate) struct PemFile {
    path: PathBuf,
    text: String,
}

/// What a certificate says of itself.
pub(super) struct Claims {
    pub validity: Validity,
    pub names: BTreeSet<String>,
    pub subject: Vec<u8>,
    pub issuer: Vec<u8>,
}

impl PemFile {
    pub fn read(path: &Path) -> Result<Self, ConfigError> {
        let text = read_text(path);
        let text = text.map_err(|error| {
            ConfigError::in_file(path, format!("cannot read it as PEM text: {error}"))
        })?;
        // A copy from a page or from YAML is indented.
        Ok(Self {
            path: path.to_owned(),
            text: text.lines().flat_map(|line| [line.trim(), "\n"]).collect(),
        })
    }

    /// At least one.
    pub fn certificates(&self) -> Result<Vec<CertificateDer<'static>>, ConfigError> {
        let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(self.text.as_bytes()).collect();
        let all = all
            .and_then(|all| if all.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(all) });
        all.map_err(|error| self.lacks("CERTIFICATE", &error))
    }

    pub fn key(&self) -> Result<PrivateKeyDer<'static>, ConfigError> {
        if ["BEGIN ENCRYPTED", "4,ENCRYPTED"].iter().any(|mark| self.text.contains(mark)) {
            return Err(self.error("the key has a passphrase: take that off with `openssl pkey`"));
        }
        PrivateKeyDer::from_pem_slice(self.text.as_bytes())
            .map_err(|error| self.lacks("PRIVATE KEY", &error))
    }

    pub fn error(&self, problem: impl ToString) -> ConfigError {
        ConfigError::in_file(&self.path, problem)
    }

    fn lacks(&self, label: &str, error: &pem::Error) -> ConfigError {
        match error {
            pem::Error::NoItemsFound => {
                self.error(format!("it has no line `-----BEGIN {label}-----`"))
            }
            // The library's words would quote the file, which may be a key.
            _ => self.error("it is cut short or damaged"),
        }
    }
}

impl Claims {
    pub fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
        let names = parsed.subject_alternative_name().ok()?.map(|names| &names.value.general_names);
        let names = names.into_iter().flatten().filter_map(|name| match *name {
            GeneralName::DNSName(name) => Some(name.to_ascii_lowercase()),
            GeneralName::IPAddress(&[a, b, c, d]) => Some(IpAddr::from([a, b, c, d]).to_string()),
            GeneralName::IPAddress(bytes) => {
                Some(IpAddr::from(*bytes.first_chunk::<16>()?).to_string())
            }
            _ => None,
        });
        Some(Self {
            validity: parsed.validity().clone(),
            names: names.collect(),
            subject: parsed.subject().as_raw().into(),
            issuer: parsed.issuer().as_raw().into(),
        })
    }

    /// Those of the first certificate, which is valid only while its signer's is. Clients may need none above that.
    pub fn of_chain(chain: &[CertificateDer<'_>]) -> Option<Self> {
        let mut all = chain.iter().map(Self::of).collect::<Option<Vec<_>>>()?;
        let mut first = all.remove(0);
        let signer =
            first.signer_among(&all).map(|at| &all[at]).filter(|signer| !signer.is_self_signed());
        if let Some(Validity { not_before, not_after }) =
            signer.map(|signer| signer.validity.clone())
        {
            first.validity.not_before = first.validity.not_before.max(not_before);
            first.validity.not_after = first.validity.not_after.min(not_after);
        }
        Some(first)
    }

    pub fn is_self_signed(&self) -> bool {
        self.issuer == self.subject
    }

    /// The place of the best copy of its signer's certificate.
    pub fn signer_among(&self, others: &[Self]) -> Option<usize> {
        let copies = (0..others.len())
            .filter(|at| others[*at].subject == self.issuer && !self.is_self_signed());
        copies.max_by_key(|at| (others[*at].lapse().is_none(), others[*at].validity.not_after))
    }

    /// Why clients refuse it at present, if its dates are the reason.
    pub fn lapse(&self) -> Option<String> {
        let (Validity { not_before, not_after }, now) = (&self.validity, ASN1Time::now());
        if now > *not_after {
            return Some(format!("the certificate expired on {not_after}"));
        }
        (now < *not_before).then(|| format!("the certificate is not valid before {not_before}"))
    }
}
