"""An authority of the run's own, and the certificates that it signs."""

import socket
import ssl
import subprocess
from pathlib import Path

FILES = {"certificate": "certificate.pem", "key": "key.pem"}


def openssl(*words: object) -> None:
    subprocess.run(["openssl", *map(str, words)], capture_output=True, check=True)


def make_key(path: Path) -> None:
    openssl("genpkey", "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256", "-out", path)


class Authority:
    def __init__(self, directory: Path) -> None:
        self.certificate, self.key = directory / "ca.pem", directory / "ca.key"
        make_key(self.key)
        openssl("req", "-x509", "-key", self.key, "-subj", "/CN=authority", "-out", self.certificate)
        self.context = ssl.create_default_context(cafile=self.certificate)

    def issue(self, home: Path, ip: str) -> bytes:
        """Writes a new key and its certificate over the old ones, one after the other, and returns the certificate."""
        certificate, key = home / FILES["certificate"], home / FILES["key"]
        make_key(key)
        extensions = ["-addext", f"subjectAltName=IP:{ip}", "-addext", "basicConstraints=CA:FALSE"]
        openssl("req", "-x509", "-key", key, "-subj", "/CN=node", "-CA", self.certificate, "-CAkey", self.key, *extensions, "-out", certificate)
        return ssl.PEM_cert_to_DER_cert(certificate.read_text())

    def shown_at(self, ip: str, port: int) -> bytes | None:
        """The certificate that a new connection gets. It is empty if the handshake fails, and None if nothing answers."""
        try:
            with socket.create_connection((ip, port), 5) as plain, self.context.wrap_socket(plain, server_hostname=ip) as secured:
                return secured.getpeercert(binary_form=True)
        except ssl.SSLEOFError:
            return None
        except ssl.SSLError:
            return b""
        except OSError:
            return None
