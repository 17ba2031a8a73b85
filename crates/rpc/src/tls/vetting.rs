//! A server's own certificate, judged as its clients would judge it.

use std::time::Duration;

use tokio_rustls::rustls::client::verify_server_cert_signed_by_trust_anchor;
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{CertificateError, Error, RootCertStore};

use super::pem::{Claims, SYSTEM_CERTIFICATES};
use super::provider;

/// The certificates of a server's file. Those that are not on the way from the first to an authority count for nothing.
pub(super) struct Chain<'a> {
    certificates: &'a [CertificateDer<'a>],
    claims: Claims,
    each: Vec<Claims>,
    /// The places of those that are on that way, lowest first. It stops short of any that has lapsed.
    path: Vec<usize>,
}

impl<'a> Chain<'a> {
    /// None if one of them is damaged.
    pub fn of(certificates: &'a [CertificateDer<'a>]) -> Option<Self> {
        let each = certificates.iter().map(Claims::of).collect::<Option<Vec<_>>>()?;
        let signer =
            |at: &usize| each[*at].signer_among(&each).filter(|at| each[*at].lapse().is_none());
        let path = std::iter::successors(Some(0), signer).take(each.len()).collect();
        Some(Self { certificates, claims: Claims::of_chain(certificates)?, each, path })
    }

    /// Why it must not take the place of `old` in a running server.
    pub fn objection(&self, old: &Self) -> Option<String> {
        self.claims.lapse().or_else(|| self.flaw()).or_else(|| {
            let name = old.claims.names.difference(&self.claims.names).next();
            let lack = (name.map(|name| format!("the name {name:?}")))
                .or_else(|| self.stops_short_of(old).then(|| "an intermediate certificate".into()))
                .filter(|_| old.claims.lapse().is_none())?;
            Some(format!(
                "it lacks {lack}, which the old one has (if you mean that, restart the server)"
            ))
        })
    }

    /// Why clients refuse it even within its dates, and even if they trust the authority that it leads to.
    /// The server does not know their authorities, so the signature of the highest certificate goes unchecked.
    pub fn flaw(&self) -> Option<String> {
        let roots = Vec::from_iter(self.path[1..].last().map(|at| self.certificates[*at].clone()));
        match self.verify(&roots).err()? {
            // Clients list such a certificate itself.
            _ if self.claims.is_self_signed() => None,
            Error::InvalidCertificate(CertificateError::UnknownIssuer) if roots.is_empty() => None,
            error => Some(format!("clients refuse the certificate ({error})")),
        }
    }

    /// Whether its path is the shorter, and ends at no authority that the server knows of.
    fn stops_short_of(&self, old: &Self) -> bool {
        self.path.len() < old.path.len()
            && !self.highest().is_self_signed()
            && self.highest().issuer != old.highest().issuer
            && self.verify(&SYSTEM_CERTIFICATES).is_err()
    }

    fn highest(&self) -> &Claims {
        &self.each[self.path[self.path.len() - 1]]
    }

    /// As of a moment within its dates, since those are judged apart.
    fn verify(&self, authorities: &[CertificateDer<'_>]) -> Result<(), Error> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(authorities.iter().cloned());
        let starts = self.path.iter().map(|at| self.each[*at].validity.not_before.timestamp());
        let time = UnixTime::since_unix_epoch(Duration::from_secs(
            starts.fold(0, i64::max).cast_unsigned(),
        ));
        let signers =
            Vec::from_iter(self.path[1..].iter().map(|at| self.certificates[*at].clone()));
        let (own, algorithms) = (
            ParsedCertificate::try_from(&self.certificates[0])?,
            provider().signature_verification_algorithms,
        );
        verify_server_cert_signed_by_trust_anchor(&own, &roots, &signers, time, algorithms.all)
    }
}
