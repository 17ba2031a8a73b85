//! Certificates and keys, from PEM files as people save them.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use ferro_settings::{ConfigError, read_text};
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use x509_parser::certificate::Validity;
use x509_parser::extensions::GeneralName;
use x509_parser::time::ASN1Time;

/// The text of one file.
#[derive(Clone, PartialEq)]
pub(super) struct PemFile {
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

    /// Those of the first certificate, which is valid only while all the others are.
    pub fn of_chain(chain: &[CertificateDer<'_>]) -> Option<Self> {
        chain[1..].iter().try_fold(Self::of(&chain[0])?, |mut first, other| {
            let (own, other) = (&mut first.validity, Self::of(other)?.validity);
            own.not_before = own.not_before.max(other.not_before);
            own.not_after = own.not_after.min(other.not_after);
            Some(first)
        })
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
