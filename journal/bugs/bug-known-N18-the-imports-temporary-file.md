# known-N18: the import's temporary file was not encrypted

**Found by** a review of the manual's limits against the promises. With a key, `cairn import` still wrote a packed, piped or live source in the clear to `$TMPDIR`.

**Cause.** bbolt read the database, and it maps its file.

**Fix.** The walk that checked the pages of a file without a hash reads the items too, from any `io.ReaderAt`. The temporary file is encrypted in blocks of 4 KiB, under a key that is only in memory. bbolt is left to the tests.
A file in memory was weighed. It would have added the whole database to the import's memory, and macOS has none.

**Cost.** A system call and a decryption for each page. That was not timed at full size.

**Test.** `TestWithAKeyNoTemporaryFileShowsASecret`.
