# Servers behind a load balancer

**Problem.** Servers fetched each other's status reports at `--advertise-url`. Behind a balancer any server answered, so
`status` showed 1 or 2 of 3. `pin` sent its copies the same way, so a copy could be counted for a server that had none.

| How a server reaches a peer's HTTP handlers | Outcome |
|---|---|
| The peer address's host with the HTTPS port | Rejected unbuilt: fails behind port mapping, or when `--listen` is a loopback address. |
| A third address option | Rejected unbuilt: wrong by default for those deployments. |
| Messages of the round protocol | Rejected unbuilt: a 4.8 GB checkpoint would need its own streaming and progress reports. |
| HTTP `CONNECT` to the peer port, then HTTPS with mutual TLS | **Chosen.** Peers must reach that port anyway, its first byte tells the two uses apart, and aiohttp supports it as a proxy. The traffic also bypasses the front end. |

**Terminating TLS.** Devices trust only the pool's CA. The servers' certificate would work on a balancer, but it also
authenticates to peer ports. `issue-balancer-certificate` omits the client usage.

Both sections of `deploy/haproxy.cfg` were run with HAProxy 2.6.12 before 3 servers with rounds of 1.3 s: `status` showed 3 of
3, `pin` succeeded, and 6 devices took 6 steps each while one server was killed. Other balancers were not tried.
