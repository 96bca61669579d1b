"""Reads the serial numbers in a revocation list.

OpenSSL's own check wants a list from each certificate's issuer. While Weir's authority is being replaced, the new one
signs the only list, for both. The signature is not checked, since the file is as trusted as `ca-cert.pem` beside it.
"""

import base64
import re

SEQUENCE = 0x30
LONG_FORM = 0x80


def revoked_serials(pem: str) -> set[int]:
    """Raises `ValueError` if the text is damaged. The layout is that of RFC 5280, section 5.1."""
    lists = re.findall(r"-----BEGIN X509 CRL-----(.*?)-----END X509 CRL-----", pem, re.DOTALL)
    if not lists:
        raise ValueError("it has no revocation list")
    serials = set()
    for text in lists:
        [whole] = _sequences(base64.b64decode(text))
        signed, _ = _sequences(whole)
        _algorithm, _issuer, *revoked = _sequences(signed)
        for entry in _sequences(b"".join(revoked)):
            (_, serial), *_rest = _elements(entry)
            serials.add(int.from_bytes(serial))
    return serials


def _sequences(der: bytes) -> list[bytes]:
    return [content for tag, content in _elements(der) if tag == SEQUENCE]


def _elements(der: bytes) -> list[tuple[int, bytes]]:
    found, at = [], 0
    while at < len(der):
        tag, length = der[at : at + 2]
        at += 2
        if length >= LONG_FORM:
            digits = length - LONG_FORM
            length, at = int.from_bytes(der[at : at + digits]), at + digits
        if at + length > len(der):
            raise ValueError("its revocation list is cut short")
        found.append((tag, der[at : at + length]))
        at += length
    return found
