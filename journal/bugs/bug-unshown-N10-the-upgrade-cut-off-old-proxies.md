# unshown-N10: The upgrade's steps cut off every proxy of v0.2.0

**Who found it.** An independent test of the limits that had left the manual.

**How it showed.** After the six steps from v0.2.0 the nodes served, and no call through an old proxy succeeded. The manual upgraded the proxies last, and had lost its warning about that release.

**Cause.** v0.2.0 has version 2 of the additions to etcd's API, and every later release has 3. Each side refuses the other, so no order of upgrades avoids a moment at which both change.

**Fix.** The steps now restart such proxies, and programs with package `client`, together with the old leader. Serving version 2 too would have been code that is kept only so that old programs run.

**Test.** There is no new code. The original script keeps the old proxy, so it still exits with 1. With the proxy restarted as step 5 now says, a put through it succeeded 0.2 s after the restart began.

**Cost.** Callers behind a proxy of v0.2.0 wait from the takeover until the operator restarts it.
