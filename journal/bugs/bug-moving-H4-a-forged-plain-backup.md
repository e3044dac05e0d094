# moving-H4: `cairn restore` with the key took forged data

**Found by** an independent test of moving in and of encryption.

**How it showed.** An encrypted backup was replaced by a plain one. A restore with the key printed a notice, and made an encrypted cluster that served the forged value.

**Cause.** The source decided whether it needed the key, since a restore is also how encryption is turned on.

**Fix.** With a key, the source must be encrypted unless the operator gives `--source-unencrypted`. The other commands already refused a plain bucket.

**Cost.** Turning encryption on takes that flag.

**Test.** `TestEveryToolWorksOnAnEncryptedClusterAndWhatItMakesIsEncrypted` in `test/recovery`.
