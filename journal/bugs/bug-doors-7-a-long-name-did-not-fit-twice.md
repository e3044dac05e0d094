# doors-7: package `client` could not write as a user with a very long name

**Found by** an independent test of the clients.

**How it showed.** With a name of 32,000 bytes, every put failed for the size of its headers.

**Cause.** The name was in both the token and the request id.

**Fix.** An id leaves out a name of over 20 KiB, as it does one that the client cannot know.

**Tests.** `TestAUserWithTheLongestNameCanWrite` in client failed before.
