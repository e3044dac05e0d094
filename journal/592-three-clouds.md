# Google's and Azure's stores, and what their SDKs cost

**Problem.** Google's S3 endpoint ignores conditions, and Azure has none, so Cairn could live in one cloud of three.

A backend is now four requests and a table of errors. The guard, the stall watchdog, the pace, the test of absence and the URL's parser are in `bucket/internal/remote`.
The identity that tells a copy needed nothing: it goes by the URL and by a listed time. On GCS that is `timeCreated`, since `updated` moves with a change of storage class.

## Which library

Each was linked into a program that already had gRPC and `net/http`.

| library | adds | modules | allocated as it starts | verdict |
|---|---|---|---|---|
| `cloud.google.com/go/storage` 1.71.1 | 30 MB | 40 | 2.0 MB | It brings xDS and Cloud Monitoring. Its retries, resumed reads and chunked uploads would all have to be off. |
| **`google.golang.org/api/storage/v1`** | 4 MB | 20 | 0.2 MB | Chosen. It is the client that the first one wraps. Its page calls it deprecated in favour of that one, and also officially supported. |
| **`azblob` 1.8.4 with `azidentity`** | 10 MB | 20 | 0.1 MB | Chosen. It links Apache Arrow, for a form of listing that we do not use. |
| gocloud.dev, Thanos's objstore | | | | One has no portable `If-Match`, and the other does not return the new version. |
| plain HTTP | | | | Credentials are the hard part, and should be the cloud's own. |

In all, with `cairn check`, the program grew from 49.5 to 65.6 MB. `cairn version`, the median of 40 runs, three times in turn on a busy machine, went from 14.0–15.2 to 19.0–19.5 ms, and from 25 to 31 MB of memory.

## What was not run

No real cloud. fake-gcs-server never throttles, and takes no credentials, so the limit on a name was tried through `s3://` and the emulator. Tokens came from mocks of the two metadata services.
Azure's puts carry MD5, which Azurite is seen to test. Its CRC-64 would be cheaper, and was not tried. Nor was an account with a hierarchical namespace.
