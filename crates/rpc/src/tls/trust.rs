//! The client's side.

use std::fmt;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use ferro_settings::ConfigError;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::client::{
    Resumption, verify_server_cert_signed_by_trust_anchor, verify_server_name,
};
use tokio_rustls::rustls::crypto::{
    WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature,
};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};

use super::certificate::CertificateFiles;
use super::pem::{Claims, PemFile, SYSTEM_CERTIFICATES};
use super::provider;
use super::vetting::Chain;
use crate::renewal::{Renewable, Renewed};

static ALGORITHMS: LazyLock<WebPkiSupportedAlgorithms> =
    LazyLock::new(|| provider().signature_verification_algorithms);
static SYSTEM: LazyLock<Authorities> =
    LazyLock::new(|| Authorities::new(SYSTEM_CERTIFICATES.clone()));
const NOT_ITS_OWN: Error =
    Error::InvalidCertificate(CertificateError::ApplicationVerificationFailure);

/// Which certificates a client takes. By default, those that the system's authorities have signed.
#[derive(Clone, Default)]
pub struct Trust {
    file: Option<Arc<Renewed<Authorities>>>,
    own: Option<Arc<Own>>,
}

/// What a server's own files hold.
struct Own {
    chain: Option<Vec<CertificateDer<'static>>>,
    fault: Option<ConfigError>,
}

struct Authorities {
    listed: Vec<CertificateDer<'static>>,
    roots: RootCertStore,
}

impl Trust {
    /// The certificates in the file at `path`, and those that they have signed. Without a file, the default.
    pub fn authorities(path: Option<&Path>) -> Result<Self, ConfigError> {
        let file = path.map(|path| Renewed::load(vec![path.to_owned()])).transpose()?;
        Ok(Self { file, own: None })
    }

    /// Also the certificate in a server's own files, whatever its names and dates. That is for commands on the
    /// server's machine, which do not call it by its name.
    pub fn with_own(self, files: &CertificateFiles) -> Self {
        let read = |()| PemFile::read(&files.certificate)?.certificates();
        // A reader of the settings may have no right to the key.
        let is_sound = if PemFile::read(&files.key).is_ok() { files.check() } else { Ok(()) };
        let own = Own { chain: read(()).ok(), fault: is_sound.and_then(read).err() };
        Self { own: Some(Arc::new(own)), ..self }
    }

    /// What the operator must see to.
    pub fn warning(&self) -> Option<String> {
        self.file.as_ref()?.warning()
    }

    pub(crate) fn client_config(&self) -> ClientConfig {
        let mut config = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("ring has both versions")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(self.clone()))
            .with_no_client_auth();
        // A resumed session shows no certificate, so it would outlast one that is no longer trusted.
        config.resumption = Resumption::disabled();
        config
    }
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self
            .own
            .as_ref()
            .is_none_or(|own| own.chain.as_ref().map(|chain| &chain[0]) != Some(shown))
        {
            let file = self.file.as_ref().map(|file| file.get());
            let verdict =
                file.as_deref().unwrap_or_else(|| &SYSTEM).verify(shown, chain, name, now);
            verdict.map_err(|error| {
                self.own.as_ref().map_or(error, |own| {
                    own.mismatch(&[std::slice::from_ref(shown), chain].concat())
                })
            })?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, shown, signature, &ALGORITHMS)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, shown, signature, &ALGORITHMS)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        ALGORITHMS.supported_schemes()
    }
}

impl fmt::Debug for Trust {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_tuple("Trust").finish_non_exhaustive()
    }
}

impl Own {
    /// Why the server has `shown` another certificate.
    fn mismatch(&self, shown: &[CertificateDer<'_>]) -> Error {
        let objection = || Chain::of(self.chain.as_ref()?)?.objection(&Chain::of(shown)?);
        self.fault.as_ref().map(ToString::to_string).or_else(objection).map_or(NOT_ITS_OWN, |why| {
            Error::General(format!("the server keeps its old certificate, since the new one is wrong: {why}. Mend that, or add --ca"))
        })
    }
}

impl Authorities {
    fn new(listed: Vec<CertificateDer<'static>>) -> Self {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(listed.iter().cloned());
        Self { listed, roots }
    }

    fn verify(
        &self,
        shown: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        now: UnixTime,
    ) -> Result<(), Error> {
        let parsed = ParsedCertificate::try_from(shown)?;
        if let Some(lapse) = Claims::of(shown).ok_or(CertificateError::BadEncoding)?.lapse() {
            return Err(Error::General(lapse));
        }
        // `openssl req -x509` marks a self-signed certificate as an authority, which rustls lets no server be.
        if self.listed.iter().all(|listed| listed != shown) {
            verify_server_cert_signed_by_trust_anchor(
                &parsed,
                &self.roots,
                chain,
                now,
                ALGORITHMS.all,
            )?;
        }
        verify_server_name(&parsed, name)
    }
}

impl Renewable for Authorities {
    type File = PemFile;
    const NAME: &str = "certificate";

    fn read_file(path: &std::path::Path) -> Result<PemFile, ConfigError> {
        PemFile::read(path)
    }

    fn from_files(files: &[PemFile], _: Option<&Self>) -> Result<Self, ConfigError> {
        let all = Self::new(files[0].certificates()?);
        (all.roots.len() == all.listed.len())
            .then_some(all)
            .ok_or_else(|| files[0].error("a certificate in it is damaged"))
    }
}

/// Whether the server may only have yet to read the file that the client has.
pub(crate) fn is_awaiting_renewal(error: &Error) -> bool {
    *error == NOT_ITS_OWN
}

/// Why a handshake failed, and what to do.
pub(crate) fn explain(error: &Error) -> String {
    use CertificateError::{BadSignature, NotValidForNameContext, Other, UnknownIssuer};
    match error {
        _ if is_awaiting_renewal(error) => {
            "the server's certificate is not the one that these settings name".into()
        }
        Error::InvalidCertificate(why @ (UnknownIssuer | BadSignature | Other(_))) => {
            format!(
                "no trusted authority has signed the server's certificate ({why}): name the right one with --ca, or `ca` in the settings"
            )
        }
        Error::InvalidCertificate(why @ NotValidForNameContext { .. }) => {
            format!(
                "{why}. Call the server by a name in its subjectAltName, or give it the right certificate"
            )
        }
        Error::InvalidMessage(_) => {
            "the server does not speak TLS: give it a certificate, or use http://".into()
        }
        Error::General(words) => words.clone(),
        _ => error.to_string(),
    }
}
