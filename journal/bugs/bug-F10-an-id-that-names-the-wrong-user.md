# F10, F11. An id named the wrong user, who was told "never"; and `client.New` could panic

**Found** by a tester of the fix of E5.

**F10.** A client with alice's certificate made a call with bob's token. Its id ended in `@alice`. Alice resolved it and was told "never", and then bob's put
under that id was applied. Package `client` guessed the name from its configuration, and nothing checked the guess.

**The fix.** A node refuses a write whose id names another user than its caller, whatever client sent it. Package `client` now sends the name with every copy, where it
used to add it to the error afterwards, so the id in an `UnknownError` has been checked by any node that could apply the write. It also looks at a token in the call's metadata.
If a node refutes its guess for an id of its own making, the call goes on without a name. An id that the caller gave is left as it is.

**F11.** To learn the name, `client.New` called `GetClientCertificate` with an empty request, whose context is nil. A callback that used it panicked.
Now the name is taken from what the callback returns in a real handshake.

**Tests,** in internal/server/etcdapi, which failed before: `TestAWriteUnderAnIDThatNamesAnotherUserIsRefused`, `TestTheUserOfACertificateIsNotToldNeverOfAWriteThatHadAnothersToken`
and `TestAClientAsksForItsCertificateOnlyInAHandshake`.

**Its cost.** A client that is taken for another user than it can see (a token from a dial option, or a proxy that lends another name than that of the client's certificate)
takes one more round trip for each write, and must correct the name in an id from `NewID`.

**Not tried:** only guessing better. No guess covers credentials that gRPC adds after the last interceptor.

**Attacked** by a tester of the fix, on real nodes. The first cases pass, and so did 90 s of writes while users, passwords and nodes changed. But a put was applied twice, 3 times of 3, when its repeat was taken for another user:
after a certificate was renewed under another name, at a client or at a proxy that lends it, and between two proxies that lend different names. Package `client` drops a refuted name even while a copy is in doubt.
