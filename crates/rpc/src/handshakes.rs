//! The TLS handshakes of a server's new connections.

use std::io;
use std::sync::LazyLock;

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use tokio_util::task::AbortOnDropHandle;

use crate::stalls::Impatient;
use crate::tls::{Certificate, HANDSHAKE_RECORD};

const NOT_TLS: &[u8] =
    b"HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: 39\r\n\r\n\
    This port takes only TLS: use https://\n";

/// Anybody can make a server sign. This stops a flood of that from holding up the calls on open connections.
static SIGNING_THREAD: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("handshakes")
        .enable_time()
        .build();
    runtime.expect("the system has room for a thread")
});

/// A client's connection, plain or encrypted.
pub(crate) type Stream = Either<Impatient<TcpStream>, Box<TlsStream<Impatient<TcpStream>>>>;

/// Encrypts `plain`, if the server has a certificate. The caller limits the time that this may take.
pub(crate) async fn open(
    mut plain: Impatient<TcpStream>,
    certificate: Option<Certificate>,
) -> io::Result<Stream> {
    let Some(certificate) = certificate else { return Ok(Either::Left(plain)) };
    let mut first = [HANDSHAKE_RECORD];
    plain.stream.peek(&mut first).await?;
    if first != [HANDSHAKE_RECORD] {
        plain.write_all(NOT_TLS).await?;
        plain.shutdown().await?;
        // A socket that is closed with bytes unread is reset, and the answer would be lost.
        tokio::io::copy(&mut plain, &mut tokio::io::sink()).await?;
        return Err(io::ErrorKind::InvalidData.into());
    }
    let handshake = SIGNING_THREAD.spawn(certificate.acceptor().accept(plain));
    Ok(Either::Right(Box::new(AbortOnDropHandle::new(handshake).await??)))
}
