# zstd on a busy stream

Decision: a stream between zones that carries over 32 MiB a second sends no lean batches. Below that rate nothing changes. 2027-01-10.

## The problem

With zones, 30,000 writes a second had two or three times the p99 that they have in one zone. A stream may spend half of its time on [lean batches](690-bytes-between-zones.md), and get 40 ms ahead of that.
At that rate each of the leader's two far streams uses the whole share, in bursts, and every commit waits for one of the two.

## The options

All ran by turns on one 32-core machine, with files on its disk, and passed the audit. The fleet's hot keys were kept. The runs are short, and have few keys and watchers:

```sh
go run ./bench fleet --list-after 0 --compact-every 0 --warm-up 1s --audience 0.02 --duration 5s --zones x,y,z --no-disk-check \
    --cairn-flag=--memory-bytes=16GiB --rate 30000 --tasks 6    # or --rate 3000 --tasks 2
```

First the constants. Both variants also skip a batch that has over 64 KiB beside its largest frame. The host was noisy in the first two rounds.

| share; burst | at 30,000: p50, ms | p99, ms | bytes between zones, a write | at 3,000: p99, ms | bytes |
|---|---|---|---|---|---|
| a half; 40 ms, as it was | 8.9, 32.6, 9.6 | 29, 176, 54 | 4,058, 4,314, 4,102 | 7.2, 7.7, 7.5 | 2,980, 2,967, 2,992 |
| a half; 2 ms | 52.6, 10.6, 9.1 | 1,514, 48, 24 | 5,229, 4,278, 4,224 | 7.3, 17.9, 7.7 | 2,999, 2,975, 2,982 |
| a fifth; 2 ms | 6.3, 6.7, 7.6 | 15, 20, 20 | 5,190, 5,203, 5,201 | 6.7, 7.0, 6.8 | **3,352, 3,436, 3,404** |

The wrong guess was that the burst was the trouble, and that the fleet needs far less than a fifth. A short burst alone gained nothing that shows, and a fifth cost the fleet 14% more bytes.
Each small block has a fixed cost, so time does not tell a light stream from a flooded one. Bytes do: the fleet's stream has 13 MB a second, and the target's 126.

So the stream has a leaky bucket, which counts every batch that asks to be lean.

| | before | with the bucket |
|---|---|---|
| at 30,000: p50, ms | 9.4, 14.9, 10.8, 12.1 | **6.5, 8.3, 7.4, 8.0** |
| p99, ms | 73.6, 65.1, 28.4, 39.8 | **18.2, 23.8, 28.6, 19.9** |
| the nodes' cores | 14.9, 13.5, 13.9, 14.1 | 12.8, 11.8, 12.3, 13.0 |
| bytes between zones, a write | 4,168, 4,245, 4,265, 4,384 | **5,469, 5,440, 5,474, 5,481** |
| at 3,000: p50, ms | 3.3, 4.0, 3.5, 3.6 | 3.4, 3.8, 3.6, 3.4 |
| p99, ms | 7.0, 9.5, 8.2, 8.1 | 7.1, 8.8, 7.6, 7.7 |
| cores | 3.9, 4.3, 4.1, 4.2 | 4.0, 4.3, 4.2, 4.2 |
| bytes between zones, a write | 2,980, 2,965, 2,973, 2,982 | 2,970, 2,963, 2,971, 2,978 |

The ranges of the median and of the cores lie apart. Those of the p99 just touch.

## What it costs

**A flooded stream neither compresses with zstd nor quotes, so at 30,000 writes a second 28% more bytes cross zones.** The fleet reaches the limit at about 7,500 writes a second.
A burst of up to 4 MiB, and so any one value, is still quoted.

Two ways to keep the quotes in a flood were thought through, and not built:

- A lean batch may be uncompressed. But the author would then send 4.2 KB in place of 1.8, to save 1.8 on the way back.
- Quotes in a batch that is packed with s2 need a new kind of record, and the leader could no longer pack a parcel once for all its peers.

Packing each value once, at the node that receives it, would end this trade: see [900](900-the-formats-of-this-round.md).
