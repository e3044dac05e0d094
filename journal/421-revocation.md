# Revocation goes by issuer and never fails open

## The problem

Outside checks showed two faults. A new list of version 1, which `openssl ca -gencrl` makes without a `crlnumber`, did not parse, so the
old list stayed and the revoked client wrote. And one CA's list shut out another's client with the same serial number. Reading the code showed more:
a half-replaced key held up a new list, a PEM block that was cut short was skipped, no signature was checked, and open connections were never looked at again.

## Decisions

| question | chosen | turned down |
|---|---|---|
| A list that cannot be used | Refuse every new connection. | Keeping the last: that was the fault. |
| Open connections meanwhile | They stay, and are judged when the file is mended. | Closing them: one write in place would cut off a whole fleet. |
| Open connections after a revocation | One goroutine looks each second, and checks them only if a file has changed. | A check in each call, which costs on the hot path and misses idle watches. |
| Version 1 | Read it, with Go's deprecated `pkix.CertificateList`. | `ParseRevocationList`, which would lock everyone out over a list that OpenSSL makes. |
| A CA with no list | It has revoked nothing. | Demanding one for each CA, which breaks a rotation. |
| A list past its next update | It stays in force. | Refusing everyone, at a moment when nobody has changed anything. |

Names do not settle who issued a list, because a CA and its successor may share one. The signature does. A list in a trusted CA's name must be signed
by a trusted CA. Any other may be an intermediate's, so it is checked when a chain brings the key, and the result is kept.

Go's verified chain stops at the first trusted certificate. So an intermediate in the CA file would never have met its root's list, and we walk on upwards.

A file that is cut exactly between two lists cannot be told from a shorter one. The guide says to replace it by a rename.

`TestFilesAreFollowedAndAHalfMadeChangeIsNot` swapped the CA for a namesake and kept the old list. That is now refused, and the test checks so before it swaps the list too.
