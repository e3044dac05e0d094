# 431. Flags as etcd's and Kubernetes' users type them

`--memory-bytes 8Gi`, `--retention 7d` and `--client-listen http://127.0.0.1:2379` all failed in v0.2.0, the last with a complaint about colons.
kubeadm gives etcd two client addresses, and a node took one.

| question | options | choice |
|---|---|---|
| Where | A type at each flag's definition, which the next flag forgets. One pass over all commands. | One pass, by the flag's type and name. Variables go through the same code. |
| Sizes | Kubernetes' `resource` package lacks `GiB`, which v0.2.0 documented, and reads `512m` as half a byte. Others read it as megabytes. | A pattern of our own. `m` and `g` are refused. |
| A duration with no unit | etcd reads `--auto-compaction-retention 72` as hours, and other flags as milliseconds. | Refused. A guess could delete history. |
| A URL's scheme | Let it choose TLS for each address, as etcd does: a plain port beside a secure one then skips the client certificates. Ignore it: `https://` would serve plain text. | It must agree with `--cert-file`. A mixed list is refused. |
| `https://` in `--client-advertise` without a certificate | Refuse it, or allow it. | Allowed: it opens no port, and something in front may end TLS. |
| etcd's names, such as `--listen-client-urls` | Aliases would suggest that all its flags work. | Refused, with our name. |

An empty address used to listen on a random port of every interface. It is now refused, unless the flag is off by default.
