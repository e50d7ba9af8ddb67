# Credentials and transport security

**Problem.** The log holds subscribers' addresses, and a forged batch changes a bill. Security must need no step from
someone who only runs `demo`, and the speed figures must include it.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the role? | In the certificate's subject (OU and CN). Each request type declares the access it needs, and the router checks it before decoding | A table in Raft: nodes could not authenticate each other before the first election |
| Which server name do clients verify? | One fixed name that only node certificates have | The host name: every change of address would need a new certificate, and any node is as trusted as another |
| Revocation | Certificate digests in the control state, checked on each request, with a copy on each node's disk | CRL files: they must be distributed, and apply only at the handshake, while a tap keeps its connection for months |
| HTTP credential | Random tokens, stored as digests | Client certificates: hard to install in a planner's browser. A token in the URL: it ends up in history and logs |
| Audit log | A file on the executing node | In Raft: the control state would grow with uptime |
| Cipher | AES-128-GCM from `ring` | aws-lc has post-quantum key exchange, but a much heavier build. rustls marks the `ring` provider deprecated for that reason; this should be revisited |

These choices were made by reasoning, not by measurement. Certificates start in 1975, because a clock that steps back would
otherwise make a new certificate "not yet valid" and cut its node off. Loopback HTTP reads need no token, so the `Host`
header is checked: without that, any web page could read reports through DNS rebinding.

## Key type and key exchange

Every owner connects to every holder, so handshakes grow with the square of the node count. The libraries' defaults
were P-384 for both keys and key exchange, for which `ring` has no assembly.

| change | share of all CPU time before it |
|---|---|
| certificate keys from P-384 to P-256 | 45%, in a short run with 120 nodes |
| key exchange from P-384 to X25519 | 14%, in a two-minute trace with 240 nodes |

A handshake now costs about 0.5 ms at both ends together (`scaling.md`).
