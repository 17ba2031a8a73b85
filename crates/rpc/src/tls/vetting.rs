//! A server's own certificate, judged as its clients would judge it.

use std::time::Duration;

use tokio_rustls::rustls::client::verify_server_cert_signed_by_trust_anchor;
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{CertificateError, Error, RootCertStore};

use super::pem::Claims;
use super::provider;

/// Why `chain` must not take the place of `old` in a running server.
pub(super) fn objection(
    chain: &[CertificateDer<'_>],
    old: &[CertificateDer<'_>],
) -> Option<String> {
    let (claims, old_claims) = (Claims::of_chain(chain)?, Claims::of_chain(old)?);
    claims.lapse().or_else(|| flaw(chain, &old[1..])).or_else(|| {
        let name = old_claims.names.difference(&claims.names).next().filter(|_| old_claims.lapse().is_none())?;
        Some(format!("it lacks the name {name:?}, which the old one has (if you mean that, restart the server)"))
    })
}

/// Why clients refuse `chain` even within its dates, and even if they trust the authority that it leads to.
/// The server does not know their authorities, so the signature of the highest certificate goes unchecked.
pub(super) fn flaw(
    chain: &[CertificateDer<'_>],
    old_issuers: &[CertificateDer<'_>],
) -> Option<String> {
    let (claims, issuers) = (Claims::of_chain(chain)?, &chain[1..]);
    // Clients list such a certificate itself.
    if claims.issuer == claims.subject {
        return None;
    }
    let is_needed = |old: Claims| old.subject == claims.issuer && old.issuer != old.subject;
    if issuers.is_empty() && old_issuers.iter().filter_map(Claims::of).any(is_needed) {
        return Some(
            "it lacks its chain, which the old one has (if you mean that, restart the server)"
                .into(),
        );
    }
    let all = issuers.iter().map(Claims::of).collect::<Option<Vec<_>>>()?;
    let is_highest = |one: &Claims| {
        one.issuer == one.subject || all.iter().all(|other| other.subject != one.issuer)
    };
    let highest = issuers.iter().zip(&all).filter(|(_, claims)| is_highest(claims));
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(highest.map(|(certificate, _)| certificate.clone()));
    let first_day =
        Duration::from_secs(claims.validity.not_before.timestamp().max(0).cast_unsigned());
    let verdict = ParsedCertificate::try_from(&chain[0]).and_then(|parsed| {
        let (time, algorithms) =
            (UnixTime::since_unix_epoch(first_day), provider().signature_verification_algorithms);
        verify_server_cert_signed_by_trust_anchor(&parsed, &roots, issuers, time, algorithms.all)
    });
    match verdict.err()? {
        Error::InvalidCertificate(CertificateError::UnknownIssuer) if issuers.is_empty() => None,
        error => Some(format!("clients refuse the certificate ({error})")),
    }
}
