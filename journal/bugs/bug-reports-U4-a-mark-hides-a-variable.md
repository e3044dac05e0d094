# reports-U4: a byte order mark turned encryption off

**Found** by an independent test that tried other projects' bug reports.

**How it showed.** An environment file began with a byte order mark and `CAIRN_ENCRYPTION_KEY_FILE`, and its loader kept the mark. The node stored values in the clear, and said nothing.

**Cause.** The check for mistyped variables passed over any name that did not begin with exactly `CAIRN_`. The check of etcd's variables did the like.

**Fix.** Every command refuses a variable whose name has a character that does not show, and is otherwise Cairn's, etcd's or a cloud's. A name in lower case is refused like any other near miss.

**What it cannot see.** A loader that drops such a line, as a shell and systemd do with a complaint of their own. The shipped file begins with a comment for the mark to fall on.

**Test.** `TestAMistypedVariableIsRefusedAndOthersAreNot` in cmd/cairn.
