# Q3: A JSON write of unknown outcome could be told that it was refused

**How it showed.** By reading, and then in a test. A put that was applied, and whose answer the node lost, got `400 request body too large` because too much white space followed it.
By reading, so could one whose last newline found no room, or whose body's end came 10 s late over HTTP/2. All those errors say that nothing was written.

**Cause.** The gateway decodes one request, skips the rest of the body, ignores any error in that, and makes the call. If the call failed, its error was replaced by the body's.

**Fix.** Once a request is whole, the call's own error stands.

**Test.** `TestAJSONWriteThatWasMadeIsNotSaidToBeRefusedForWhatFollowedIt` in internal/server/etcdapi, which failed before.

**Cost.** None.

**Attacked** with real processes, over HTTP/1.1 and HTTP/2. Puts with 5 MiB of spaces behind them, whose leader was paused, got `request timed out` and were applied later. No put that was followed by spaces,
nonsense or a late end was told anything false, at a node or a proxy. Over HTTP/1.1 the late one gets `499 context canceled`, and was not applied. Of five JSON transactions whose responses found no room, only the two that wrote nothing were refused.
