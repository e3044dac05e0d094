# guards-T4: bad requests to `Top` took a node past its memory

**Found by** an independent test of the guards, with real processes.

**How it showed.** 32 callers sent a `by` of 2 MB of control characters, and took a node of 256 MiB to 350.

**Cause.** The error quoted the whole text, at four times its length, and was copied twice. None of that was charged.

**Fix.** Every request to the operator's service is refused, unread, beyond 32 KiB. That covers `Usage` and the others too, where shortening each quotation would have left the next one to be forgotten.

**Tests.** `TestAHugeRequestIsRefusedUnread` in internal/server/operator failed before, with an error of 4 MB.

**Cost.** `cairn du` takes no prefix of over about 24 KB.
