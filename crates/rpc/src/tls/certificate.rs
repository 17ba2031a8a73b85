//! The server's side.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use ferro_settings::ConfigError;
use serde::Deserialize;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::{Error, RootCertStore, ServerConfig};

use super::pem::{Claims, PemFile};
use super::provider;
use super::vetting::Chain;
use crate::renewal::{self, Renewable, Renewed};

/// The `[tls]` section of a server's file.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFiles {
    /// A PEM file of the server's certificate, followed by its chain.
    pub certificate: PathBuf,
    /// A PEM file of its key. It may be the same file.
    pub key: PathBuf,
}

/// What a server shows its clients. Clones share it.
#[derive(Clone)]
pub struct Certificate(Arc<Renewed<Identity>>);

struct Identity {
    acceptor: TlsAcceptor,
    claims: Claims,
    chain: Vec<CertificateDer<'static>>,
    flaw: Option<String>,
}

impl CertificateFiles {
    /// The same files, with relative paths starting at `home`.
    pub fn within(&self, home: &Path) -> Self {
        Self { certificate: home.join(&self.certificate), key: home.join(&self.key) }
    }

    /// Fails if [`load`](Self::load) would.
    pub fn check(&self) -> Result<(), ConfigError> {
        Identity::from_files(&renewal::read::<Identity>(&self.paths())?, None).map(drop)
    }

    /// Reads them, and goes on following them.
    pub fn load(&self) -> Result<Certificate, ConfigError> {
        Certificate::load(self.paths())
    }

    /// Fails if [`load_with_clients`](Self::load_with_clients) would.
    pub fn check_with_clients(&self, authorities: &Path) -> Result<(), ConfigError> {
        let paths = [self.paths(), vec![authorities.to_owned()]].concat();
        Identity::from_files(&renewal::read::<Identity>(&paths)?, None).map(drop)
    }

    /// As [`load`](Self::load), for a server that takes only clients whose certificates those `authorities` have signed.
    pub fn load_with_clients(&self, authorities: &Path) -> Result<Certificate, ConfigError> {
        Certificate::load([self.paths(), vec![authorities.to_owned()]].concat())
    }

    fn paths(&self) -> Vec<PathBuf> {
        vec![self.certificate.clone(), self.key.clone()]
    }
}

impl Certificate {
    fn load(paths: Vec<PathBuf>) -> Result<Self, ConfigError> {
        let certificate = Self(Renewed::load(paths)?);
        certificate.warnings().for_each(|warning| tracing::warn!("{warning}"));
        Ok(certificate)
    }

    /// For the next connection. Those that are open outlast a renewal.
    pub fn acceptor(&self) -> TlsAcceptor {
        self.0.get().acceptor.clone()
    }

    /// When the one in use expires.
    pub fn expiry_unix_s(&self) -> i64 {
        self.0.get().claims.validity.not_after.timestamp()
    }

    /// What the operator must see to.
    pub fn warnings(&self) -> impl Iterator<Item = String> + use<> {
        self.refusal().into_iter().chain(self.0.warning())
    }

    /// Whether clients refuse the one in use.
    pub fn is_refused(&self) -> bool {
        self.refusal().is_some()
    }

    fn refusal(&self) -> Option<String> {
        let identity = self.0.get();
        identity.claims.lapse().or_else(|| identity.flaw.clone())
    }
}

impl Renewable for Identity {
    type File = PemFile;
    const NAME: &str = "certificate";

    fn read_file(path: &std::path::Path) -> Result<PemFile, ConfigError> {
        PemFile::read(path)
    }

    fn from_files(files: &[PemFile], old: Option<&Self>) -> Result<Self, ConfigError> {
        let (chain, key) = (files[0].certificates()?, files[1].key()?);
        let claims = Claims::of_chain(&chain)
            .ok_or_else(|| files[0].error("a certificate in it is damaged"))?;
        let clients = files.get(2).map_or(Ok(WebPkiClientVerifier::no_client_auth()), signed_by)?;
        let config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .and_then(|builder| {
                builder.with_client_cert_verifier(clients).with_single_cert(chain.clone(), key)
            })
            .map_err(|error| match error {
                Error::InconsistentKeys(_) => {
                    files[1].error("this is not the key of the first certificate in `certificate`")
                }
                Error::InvalidCertificate(why) => files[0]
                    .error(format!("it must be of version 3, with a subjectAltName ({why})")),
                error => files[1]
                    .error(format!("the key must be RSA, P-256, P-384 or Ed25519 ({error})")),
            })?;
        // A start takes one that clients refuse: a node must look after its packages even if none can call.
        if let Some(objection) =
            old.and_then(|old| Chain::of(&chain)?.objection(&Chain::of(&old.chain)?))
        {
            return Err(files[0].error(objection));
        }
        let flaw = Chain::of(&chain).and_then(|chain| chain.flaw());
        Ok(Self { acceptor: Arc::new(config).into(), claims, chain, flaw })
    }
}

fn signed_by(authorities: &PemFile) -> Result<Arc<dyn ClientCertVerifier>, ConfigError> {
    let mut roots = RootCertStore::empty();
    for certificate in authorities.certificates()? {
        roots.add(certificate).map_err(|error| authorities.error(error))?;
    }
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider());
    verifier.build().map_err(|error| authorities.error(error))
}
