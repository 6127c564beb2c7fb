"""Tunnels through the HTTP proxy that `HTTPS_PROXY` and `NO_PROXY` select. TLS still ends at the pool."""

import base64
import contextlib
import http.client
import ipaddress
import socket
import urllib.request
from dataclasses import dataclass, field
from urllib.parse import unquote, urlsplit

from splittune.common.errors import InvalidInputError


@dataclass(frozen=True)
class Proxy:
    host: str
    port: int
    authorization: str | None = field(repr=False)  # The value of `Proxy-Authorization`.

    def open_tunnel(self, proxy_socket: socket.socket, host: str, port: int) -> None:
        """Make the proxy forward proxy_socket to host:port. Raises OSError or HTTPException."""
        address = f"[{host}]:{port}" if ":" in host else f"{host.encode('idna').decode()}:{port}"
        header = f"Proxy-Authorization: {self.authorization}\r\n" if self.authorization else ""
        proxy_socket.sendall(f"CONNECT {address} HTTP/1.1\r\nHost: {address}\r\n{header}\r\n".encode())
        with http.client.HTTPResponse(proxy_socket, method="CONNECT") as response:
            response.begin()
        if not 200 <= response.status < 300:
            raise ConnectionError(f"the proxy answered CONNECT with status={response.status}")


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
            return Proxy(parts.hostname, parts.port or http.client.HTTP_PORT, authorization)
    # The message omits the value, which may contain a password.
    raise InvalidInputError("HTTPS_PROXY must have the form http://[USER:PASSWORD@]HOST:PORT")


def _is_direct(host: str, port: int, no_proxy: str) -> bool:
    with contextlib.suppress(ValueError):
        address = ipaddress.ip_address(host)
        if address.is_loopback:
            return True
        for entry in no_proxy.split(","):  # urllib does not match CIDR ranges.
            with contextlib.suppress(ValueError):
                if address in ipaddress.ip_network(entry.strip(), strict=False):
                    return True
    return host == "localhost" or bool(urllib.request.proxy_bypass(f"{host}:{port}"))
