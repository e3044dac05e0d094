# A caller from another machine needs credentials

## The problem

The README's command for production had a server certificate and no client CA, and a new cluster has no users. An outside check ran it, and a
client with no certificate and no password wrote a key and saved the whole store. The only guard asked at the start whether there was TLS.

## Options

| option | verdict |
|---|---|
| Refuse to start beyond loopback without `--trusted-ca-file`. | It breaks TLS with passwords, which the guide described. |
| Refuse to start unless the store has users. | Nobody could make the first user, and `auth disable` would open a running cluster. |
| Let anonymous callers use the Auth service until there are users. | Whoever comes first owns the cluster. |
| Judge each call, by its connection and by whether authentication is on. | Chosen. |

The rule is three lines in `checkAccess`, which every check of rights already went through, so open watches end after `auth disable` as
they do when a permission is revoked. `admit` applies it before every handler too, so a new method is closed until someone opens it.
It adds two look-ups in the context to each check while authentication is off. That was not measured.

- **Loopback is trusted, also on a port that listens everywhere.** That is how the first user is made. Letting it use only the Auth service would
  gain nothing, since it could make itself root. Both ends must be loopback, because a service mesh can relay from a loopback source to the pod's address.
  The outside check's script calls such a port from 127.0.0.1, so it still gets in. From any other address it does not.
- **A proxy cannot judge alone,** since it does not know whether authentication is on, and with it off any made-up token would do. So it marks the
  call, and the node decides. The JSON gateway has the same problem and uses the same mark. The mark only takes rights away, so it needs no proof.
  A proxy with `--cert` and no client CA already refused to listen beyond loopback. The node now also lends a marked call no certificate's user.
- **One flag.** A separate `--allow-anonymous` would have broken every deployment with `--insecure-listen`, or been implied by it.
- **What stays open:** health, the version, signing in, Follow and Leader, and the HTTP port. A proxy has no credentials of its own, and must find the nodes.

**The first of these decisions was then reversed.** A local caller can indeed make itself root, but that misses how the leak comes about. With HAProxy or a
container's port forwarder on the node's machine, every caller is local, everything works with no credentials, and nobody finds out. Now a process that listens beyond
loopback lets a local caller use the Auth service and nothing else. Such a deployment fails at its first put, with the remedy, and the guide's way to make the first user still works.
`TestAPortThatIsOpenToOtherMachinesLetsALocalCallerOnlySetUpUsers` shows it.

## etcd's variables

`ETCD_TRUSTED_CA_FILE` and its kin were ignored in silence. Obeying them would be half a translation, since `ETCD_LISTEN_CLIENT_URLS` and others have no
equal here, and some clients of etcd use the same names for their own files. So they are refused, with our spelling, unless that is given too.
