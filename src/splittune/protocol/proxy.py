"""Tunnels through the HTTP proxy that `HTTPS_PROXY` and `NO_PROXY` select. TLS still ends at the pool."""

import base64
import contextlib
import ipaddress
import socket
import urllib.request
from dataclasses import dataclass, field
from urllib.parse import unquote, urlsplit

from splittune.common.errors import InvalidInputError
from splittune.protocol.http_stream import HttpStream

_HTTP_PORT = 80


@dataclass(frozen=True)
class Proxy:
    host: str
    port: int
    authorization: str | None = field(repr=False)  # The value of `Proxy-Authorization`.

    def open_tunnel(self, proxy_socket: socket.socket, host: str, port: int) -> None:
        """Make the proxy forward proxy_socket to host:port. Raises one of HTTP_ERRORS."""
        address = f"[{host}]:{port}" if ":" in host else f"{host.encode('idna').decode()}:{port}"
        headers = {"Proxy-Authorization": self.authorization} if self.authorization else {}
        stream = HttpStream(proxy_socket)
        stream.send_request("CONNECT", address, {"Host": address, **headers})
        if not 200 <= (status := stream.read_head().status_code) < 300:
            raise ConnectionError(f"the proxy answered CONNECT with {status=}")


def find_proxy(host: str, port: int) -> Proxy | None:
    """Return the proxy for host:port; None if there is none, or for loopback or a host in `NO_PROXY`."""
    variables = urllib.request.getproxies_environment()
    if not (url := variables.get("https")) or _is_direct(host, port, variables.get("no", "")):
        return None
    with contextlib.suppress(ValueError):
        parts = urlsplit(url if "://" in url else f"http://{url}")
        if parts.scheme == "http" and parts.hostname:
            login = unquote(f"{parts.username}:{parts.password or ''}").encode()
            authorization = f"Basic {base64.b64encode(login).decode()}" if parts.username else None
            return Proxy(parts.hostname, parts.port or _HTTP_PORT, authorization)
    # The message omits the value, which may contain a password.
    raise InvalidInputError("HTTPS_PROXY must have the form http://[USER:PASSWORD@]HOST:PORT")


def _is_direct(host: str, port: int, no_proxy: str) -> bool:
    entries = ["localhost", "127.0.0.0/8", "::1", *no_proxy.lower().replace(",", " ").split()]
    return any(_matches_entry(host, port, entry) for entry in entries)


def _matches_entry(host: str, port: int, entry: str) -> bool:
    """An entry is `*`, an IP address or range, or a domain with its subdomains; a port may follow."""
    if entry.count(":") == 1 or "]:" in entry:
        entry, _, entry_port = entry.rpartition(":")
        if entry_port != str(port):
            return False
    with contextlib.suppress(ValueError):
        network = ipaddress.ip_network(entry.replace("[", "").replace("]", ""), strict=False)
        return ipaddress.ip_address(host) in network
    return entry == "*" or f".{host}".endswith(f".{entry.lstrip('*.')}")
