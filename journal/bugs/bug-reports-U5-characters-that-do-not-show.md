# reports-U5: errors did not name the stray character that caused them

**Found** by an independent test that tried other projects' bug reports.

**How it showed.** A CR or a space after the bucket, a newline after an access key, a byte order mark before AWS's credentials, and two key files with marks that were joined, each gave an error about something else.
`cairn init` with a space after the prefix made a second cluster.

**Cause.** Values were passed on as they came.

**Fix.** One function, `stray.Check`, refuses such a value and names the character. It sees every flag that is a name, a path or a URL, but for a password, and also a bucket's URL and a data directory that a program gives, and AWS's variables.
A key file's marks are dropped wherever they are. The SDK reads AWS's files, and takes one with a mark for empty, so a denial of a request that went unsigned says that it did, and names the mark.

**Cost.** A prefix that ends in a space must be written with `%20`, and a directory with such a name must be renamed or reached through a link.

**Tests.** `TestAValueWithACharacterThatDoesNotShowIsRefusedByName` in cmd/cairn, `TestCredentialsWithACharacterThatDoesNotShowAreNamedAsTheCause` in bucket/s3, and `TestAKeyFileAsPeopleSaveItGivesTheSameKey` in internal/format/crypt.
