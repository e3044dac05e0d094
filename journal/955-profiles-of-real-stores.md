# Profiles of real stores

Decision: the emulator keeps its defaults, and gains the profiles `s3`, `gcs` and `s3-express`. No real cloud was reached. 2027-01-10.

## The problem

The defaults draw each latency by itself from 50 to 300 ms. Eight copies of a request then take about 80 ms, so a failover looked up to twice as quick as
with a steady 175 ms. No request took over 300 ms, a connection had no speed, a new one cost nothing, and a name took any number of writes.

## Sources

Only excerpts of the vendors' pages could be read, and for some only a quotation elsewhere.

| figure | read in |
|---|---|
| S3: small requests have a median of tens of milliseconds; repeat one after 2 s, on a new connection; repeat the slowest 1% | [AWS's paper on performance](https://docs.aws.amazon.com/whitepapers/latest/s3-optimizing-performance-best-practices/timeouts-and-retries-for-latency-sensitive-applications.html), and its translations |
| S3: 100 to 200 ms; 85 to 90 MB/s for a request; 3,500 writes and 5,500 reads a second | copies and quotations of AWS's user guide in public repositories |
| S3 Express: single-digit milliseconds; 2,000,000 gets and 200,000 puts a second | AWS's [differences](https://docs.aws.amazon.com/en_us/AmazonS3/latest/userguide/s3-express-differences.html) and [practices](https://docs.amazonaws.cn/en_us/AmazonS3/latest/userguide/s3-express-optimizing-performance-design-patterns.md) |
| GCS: one write a second to a name; 1,000 writes a second at first | [a transcription](https://raw.githubusercontent.com/api-evangelist/gcp-cloud-storage/refs/heads/main/rate-limits/gcp-cloud-storage-rate-limits.yml) of Google's page of quotas |
| GCS: 5,000 reads a second at first | [a comparison of the clouds](http://www.cloudexpat.com/blog/enterprise-cloud-storage-deep-dive-p2) |
| p99 of regional stores: read 100 ms, write 200 ms, a page 150 ms; 100 MiB/s for a connection. Of zonal ones: 50, 200 and 100 ms | [napkin-math](https://github.com/sirupsen/napkin-math), measured on AWS and Google in March 2026 |

No latency from Google itself was found, so `gcs` has the times of `s3`. A measured p99 is the upper end of a uniform draw here, which makes the medians too slow if anything.
For S3 Express, AWS's claim is the usual time, and the measured p99 is the tail.

**Assumed:** the lower ends, the length of the tail, all of the spells, the cost of a connection, the rate of failures, and the speed of a connection to S3 Express.

## Options

| option | |
|---|---|
| A latency that wanders, as an autoregressive process | It has more parameters, and there is no more data to set them by. |
| **Spells that add one draw to every request** | It is the simplest thing that copies cannot hide. |
| Real TLS and name lookups in the emulator | Every test would need a certificate. A delay on each new connection has the same effect, and lookups are tested in `bucket/internal/remote`. |
| Listings that slow down with each delete marker | No figure was found. `listLatency` gives a slow listing. |

## First runs

Six fault stories passed once on each profile: a killed leader, one paused past its lease, one cut off in five ways, a killed node with an empty disk, all nodes killed at once, and a slow bucket.
Only the stories that have the usual load take the profile.

`bench failover --scale 0.002 --rate 100 --rounds 5 --faults kill`, with all four running at once on three cores. Trust only the large differences: these are not figures for a fleet.

| the longest gap in writes after a kill | median | worst |
|---|---|---|
| the defaults | 0.29 s | 0.35 s |
| `s3` | 0.24 s | 0.69 s |
| `gcs` | 1.48 s | 1.56 s |
| `s3-express` | 0.11 s | 0.39 s |

`gcs` has the latencies of `s3`, so what slows it is most likely the limit of one write a second to the head.
