# J5: Requests that took turns on a slow connection were ended as stalled

**How it showed.** Forty requests of 64 KiB shared a connection of 32 KiB/s in turns, and were told that they "did not arrive in time".

**Cause.** Each had to grow by 16 KiB in 10 s, whatever the others were doing.

**Fix.** While the connection brings 64 KiB in 10 s, a request is stalled only once that has brought two turns of 16 KiB for each of its calls. JSON requests over HTTP/2 at first kept the old rule, and now share this one.

**Test.** `TestMessagesThatTakeTurnsOnASlowLinkHaveNotStalled` in internal/server/grpcserver, which failed before. A request in it that really has stopped is still ended.

**Cost.** A client that keeps one connection busy can hold its unfinished requests for longer: about 5 s for each call on it. They count against its share of `--max-inflight-bytes` as before.

**Attacked.** `TestMessagesThatAreNeverFinished` in test/abuse passes with `-full`. By reading, padding and empty frames do not make a connection busy. A caller that does keep one busy was not tried.

**JSON.** `TestJSONRequestsThatTakeTurnsOnASlowLinkHaveNotStalled` in internal/server/etcdapi showed it in real time. `TestHTTPRequestsThatTakeTurnsOnASlowLinkHaveNotStalled` in internal/server/grpcserver
does on a simulated clock, and also requires the end of one that has stopped. Both failed before.

**JSON, attacked** with real processes, at a node and at a proxy. Thirty puts of 36 KB that shared a connection of 32 KiB a second were all confirmed, and one beside them that had stopped got 503.
