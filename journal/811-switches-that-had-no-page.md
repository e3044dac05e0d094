# The switches that are off by default and had no page

Each switch that is off names its page in the code. These had none, since no experiment decided them. None has a measured gain or cost.

| switch | if it were on by default |
|---|---|
| `--cert-file`, `--trusted-ca-file` and `--client-crl-file` | A node would have to make its own certificate, which no client trusts. Instead it [refuses to listen beyond loopback](420-strangers.md) without TLS. |
| `cairn proxy --lend-identity` | Whoever reached the proxy would have the rights of its certificate's user, even where the certificate was given only to get past the nodes' TLS. |
| `cairn proxy --http-listen` | Each proxy would open a second port, without TLS, for what its first one serves. |
| `cairn inspect --values` | Secrets would end up in terminals and tickets. |
| `--json`, of `cairn status` and of the checker | People would have to ask for the form that they can read. |
| the benchmark's `--no-disk-check` | A run could fill the disk, and spoil itself and its neighbours. |
| the checker's `--shared`, `--self-compacts` and `--allow-down` | Each gives up a check, so a run would pass what it should catch. |
| the checker's `--cairn`, `--stock-keepalive`, `--secure` and the like | The plain case, of a stock client against any server of etcd's API, would go unchecked. The plans turn each on where it belongs. |
| the tests' `-known` and `-picture` | CI would be slower, and with `-known` could fail by chance. |
