# J6: etcd's data directory and a mistyped variable passed in silence

**How it showed.** A node that was given etcd's data directory served an empty cluster (J6). `CAIRN_CLIENT_CERT_AUHT=true` did nothing (J7).

**Cause.** Nothing looked.

**Fix.** A directory that has `member/snap` is refused, with the advice to import. A variable within two edits of one of the command's own is refused, or within one if the flag's name is short.
Refusing every unknown one would stop a node for some script's `CAIRN_HOME`, so those get a line on standard error. What Kubernetes sets for a service named `cairn` or `cairn-anything` is passed over.

**Tests.** `TestEtcdsDataDirectoryIsRefused` in internal/node and `TestAMistypedVariableIsRefusedAndOthersAreNot` in cmd/cairn. Both failed before.

**Cost.** That line is plain text, also with `--log-format json`.

**Attacked.** It held. `serve`, `proxy`, `inspect head`, `status` and `version` refused nothing in an environment with deploy/systemd/cairn.env, Kubernetes' variables for four services, and those of `cairn dev` and the tests.
