# reports-U7: `ETCDCTL_PASSWORD` was ignored

**Found by** an independent test against other projects' bug reports, on 7e9f140d. With `ETCDCTL_USER=root` and `ETCDCTL_PASSWORD`, etcdctl signed in, and `cairn du` said that the user's name was empty.

**Cause.** A name without a password went to etcd's client, which then does not sign in.

**Fix.** Every command that calls a node takes the password from that variable if the name comes without one, and otherwise says that it lacks one. Before, a name alone beside a certificate silently acted as the certificate's user.

**Test.** `TestAPasswordIsTakenAsEtcdctlTakesItOrAskedFor`, which failed without the fix. It costs nothing.
