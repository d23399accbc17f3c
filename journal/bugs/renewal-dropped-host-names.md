# A renewal dropped a controller's host names (K29)

**Found by** the review of `9aeba45`.

`hitless certs --controller c1` with no `--host` issued a certificate for loopback alone, and said nothing. Clients then refused that controller.
The command never looked at the certificate that it replaced. Now it keeps that one's hosts if none is given, and names those that a new `--host` drops.
`CertsCommandTest` fails without that. The review had no script. The cost: to drop all extra hosts, give `--host localhost`.

**A second reader** renewed a certificate that had a name, a wildcard, and addresses of IPv4 and IPv6. All four were kept.
