# Dead machines, and the comparison with the stock client: 2027-01-05

Every full-size run of that day. A death is written as p99 to the last watcher in ms / write gap in ms / failed calls / the victim's
percentage of the traffic to clients. "Stolen" is the time that the 32 virtual cores waited for their host's, in core-seconds.

## A first look, at 3898059

The generator had 5 processors, which was too few. Steady figures are p50 / p99 in ms.

| `bench dead --rounds 1 --clients` | steady | leader unplugged | follower paused | |
|---|---|---|---|---|
| plain | 2.79 / 29.6 | | | |
| package | 2.81 / 28.6 | 583/556/0 | 925/158/0 | |
| proxy | 13.4 / 114 | 745/630/0 | 603/15/0 | 380 stolen; the proxy took 5.6 cores and 400 MB |

`bench idle` gave 1.68 cores, against 0.19 without clients. `bench dead --idle-clients 12000` failed before any fault: 15,048 clients from one
address passed the 14,232 connections that a node with 20,000 descriptors allows it. With 9 and 14 processors for the generator, the package's
steady figures were 3.06 / 11.3 and 2.84 / 5.78.

## Ordinary clients, at 0890445

That commit was rebased afterwards, so the history has no commit of that name.

Two runs of five rounds each. The first three rows ran side by side on one machine (9 and 1,547 stolen), and so did HAProxy's two runs (1,147 stolen).

```
plain, leader unplugged    39944/353/15503/40 40213/336/17460/52 40140/606/19461/89 39931/441/16859/59 39994/352/18201/71
                           40591/389/15356/37 40071/405/16609/53 41498/345/20255/89 40035/380/16895/59 40282/410/17679/68
plain, follower unplugged  39955/219/15532/40 40006/12/16512/54 40154/375/19516/88 39962/15/16826/54 39951/12/18248/73
                           40026/52/16613/38 40215/42/16708/54 40572/58/20589/87 39999/33/16952/60 40062/108/18625/72
etcd, leader unplugged     47551/1269/21506/35 50364/1445/21965/51 55205/1386/22746/73 51814/1486/22360/69 52988/1531/22199/71
                           49403/1203/21275/37 55316/851/433193/52 57359/1082/22860/70 54706/1268/22393/65 55343/1202/21509/71
haproxy, leader unplugged  866/419/1614/36 2166/541/2582/51 1457/414/2414/51 1052/324/2615/50 1566/364/2452/50
                           881/351/1705/35 1581/388/2733/55 1983/380/2574/55 1551/404/2740/54 1339/351/2662/53
  leader paused            2012/531/2506/50 1736/546/2458/52 1324/538/2383/52 1137/454/2526/51 1344/403/2446/51
                           1650/341/2621/54 1490/423/2438/53 1228/788/2648/53 1247/496/2562/55 1021/415/2546/51
  follower unplugged       1439/84/2524/51 1799/135/2453/53 1162/93/2416/51 1213/98/2644/50 1101/112/2700/50
                           1602/132/2659/53 1603/110/2698/53 1449/83/2533/53 1066/59/2489/53 1520/45/2799/53
  follower paused          1106/74/2567/51 1328/58/2617/51 1506/192/2598/52 1661/192/2661/51 965/70/2534/52
                           1465/89/2577/54 1664/103/2722/55 1184/140/2778/52 1278/131/2564/53 877/68/2682/50
  clients cut off          1721/126/2430/51 1669/71/2586/51 1245/39/2593/51 1437/90/2712/53 1309/69/2581/51
                           2486/94/2539/54 1535/79/2604/54 1501/51/2673/54 1358/75/2627/53 991/64/2620/51
```

## 1753ed3, a1c5ef7 and etcd in turn

`bench compare --rows steady,most,kill --duration 20s --step 4s`, always with the benchmark of a1c5ef7. Stolen: 264, 71 and 1 for
1753ed3, and 678, 305 and 144 for the other two together. The two builds' ranges overlap in every row, though the later one's median of most writes is a tenth lower.

| | 1753ed3 | a1c5ef7 | etcd 3.7.4 |
|---|---|---|---|
| steady p50, ms | 2.68, 2.51, 2.33 | 2.83, 3.13, 2.47 | 11.0, 6.69, 5.99 |
| steady p99, ms | 11.6, 8.27, 5.89 | 8.79, 14.9, 5.52 | 74.3, 69.6, 102 |
| cores | 5.10, 5.18, 5.00 | 5.22, 5.11, 5.12 | 10.6, 10.4, 10.4 |
| most writes a second | 9,219; 28,361; 25,554 | 18,368; 22,779; 25,233 | 6,133; 7,468; 6,736 |
| p99 across a kill, ms | | 155, 13, 152 | 4,458; 3,359; 3,738 |
| gap then, ms | | 225, 72, 202 | 1,584; 1,366; 1,274 |
| loading, s | 21.4, 14.1, 12.5 | 16.9, 13.3, 12.6 | 45.5, 44.0, 39.7 |
| memory, GB | 6.31, 6.26, 6.50 | 6.47, 6.44, 6.56 | 3.11, 3.13, 3.12 |

## Package client and the proxy

```
bench dead --clients package, at a1c5ef7; the faults took turns; 204 stolen; steady 2.77 / 6.69
  leader unplugged    504/541/0/37 529/483/0/97 487/483/0/97 1982/433/0/97 2552/485/0/96 1755/680/0/96 1668/550/0/88 1618/795/0/89 2204/406/0/89 514/548/0/89
  leader paused       543/598/0/55 1180/619/0/99 1165/664/0/99 1140/473/0/98 1396/408/0/98 1173/513/0/98 1310/667/0/90 1346/467/0/90 778/611/0/91 964/471/0/91
  follower unplugged  456/59/0/62 1216/71/0/99 1262/76/0/98 1417/154/0/96 1536/73/0/98 1248/127/61/98 1198/69/0/90 1120/118/0/90 1174/64/0/91 1303/47/0/90
  follower paused     564/96/0/69 1152/83/0/99 1313/76/0/98 1253/50/0/98 1372/74/0/98 707/73/0/73 1393/80/0/91 1347/812/0/91 837/105/0/91 1168/94/0/91
  clients cut off     4351/2007/0/100 4437/34/0/99 4329/16/0/98 4729/21/0/98 4751/27/0/98 4186/61/0/91 4303/13/0/91 3965/9/0/90 4176/12/0/89 3861/14/0/91
the same with --idle-clients 9000
  leader unplugged    1204/887/0/37 1217/814/0/53
bench dead --clients package --rest 9s, at eacf9dc; 10 stolen. The rest was added after the run above.
  leader unplugged    410/472/0/38 477/538/0/56 417/448/0/60 462/520/0/70 535/427/0/100 532/582/0/100 701/765/0/99 1117/511/0/100 533/590/0/100 1075/406/0/100
bench dead --clients proxy, at eacf9dc; 21 stolen
  leader unplugged    506/473/0/35 749/369/0/75 743/354/0/68 785/347/0/64 831/377/0/63 824/427/0/61 579/548/0/62 703/412/0/68 919/412/0/66 696/378/0/68
  follower paused     630/17/0/50 753/48/0/63 723/56/0/63 719/33/0/68 802/34/0/71 702/29/0/71 716/21/0/72 687/20/0/67 741/61/0/63 683/67/0/66
```

`bench idle` at a1c5ef7 gave 0.515 cores and 484 MB a node, against 0.199 and 43 MB without clients.

| steady, for 8 or 10 s | p50, ms | p99 | nodes' cores | proxy's cores | its MB, idle | and loaded |
|---|---|---|---|---|---|---|
| proxy, eacf9dc | 4.20 | 80.8 | 4.30 | 5.52 | 31.3 | 398 |
| proxy, 1d210b1 | 3.84, 3.73, 3.84 | 26.5, 27.8, 41.7 | 4.31, 4.14, 4.21 | 5.15, 5.03, 5.01 | 31.9, 32.0, 30.4 | 420, 406, 417 |
| the same, merging watches | 3.73, 3.93, 3.50 | 18.2, 22.1, 13.9 | 4.05, 4.05, 3.83 | 4.53, 4.61, 4.31 | 31.6, 30.3, 31.1 | 371, 359, 378 |
| HAProxy | 3.15 | 8.72 | 5.93 | 2.93 | 25.2 | 39.7 |
| plain, at `--scale 0.1` | 2.23 | 4.50 | 1.16 | | | |
| proxy, at `--scale 0.1` | 3.16 | 6.79 | 1.09 | 0.64 | 32.1 | 141 |

## Separate machines, at 7caeb7b

Five clusters ran `bench dead --endpoints` at once. Every 64 s one machine of each was cut off from all others for 15 s. For a power cut its
unsynced writes and its processes were dropped a second later, and it was started again at the end. A death is p99 / write gap.

```
package, leader cut off    720/392 658/486 781/416 590/399 870/435 1240/433 1213/588 739/455 602/436     steady 11.7 / 76
package, leader's power    853/395 996/447 1985/458 1068/450 552/436 624/457 790/417 797/172              steady 9.3 / 181
  and once as a follower   139/47
package, follower's power  668/72 183/28 202/23 239/44 172/25 209/47 238/66 207/39                        steady 11.7 / 199
proxy, --scale 0.3, leader's power  427/335 273/337 279/326 418/471 412/408 345/348 406/386 290/370 349/375   steady 8.7 / 21
etcd, leader cut off for 143 s      45177/1784, with 22,303 failed calls                                  steady 21.5 / 211
```

The follower's cluster was not back in time for two of its ten deaths, and was stopped before the final audit of keys and watchers. Its other checks ran
throughout. The gap of 172 ms is shorter than the leader timeout, and we did not find out why.

## After clients were kept spread

Three runs at each commit, each on a fresh cluster on a quiet 32-core machine, at full size with no rest. The deaths alternate, the leader's first.

    go run ./bench dead --clients package --faults leader-unplugged,follower-unplugged --rounds 4

| commit | p99 after each death, ms | the victim's share of the traffic | failed calls |
|---|---|---|---|
| 0714a2b | 602, 473, 564, 1391, 1006, 1545, 639, 1844 | 0.36, 0.54, 0.59, 0.74, 1, 1, 0.99, 0.99 | 0 |
| | 438, 546, 1458, 3097, 1418, 1188, 971, 1506 | 0.35, 0.50, 0.85, 0.85, 0.84, 0.83, 0.83, 0.83 | 0 |
| | 581, 480, 510, 507, 1438, 2032, 1761, 1564 | 0.36, 0.55, 0.63, 0.71, 0.93, 0.96, 0.95, 0.94 | 200, in the fourth |
| f6cd7d7 | 618, 587, 517, 448, 500, 712, 454, 497 | 0.35, 0.50, 0.80, 0.61, 0.66, 0.59, 0.68, 0.63 | 0 |
| | 447, 380, 436, 572, 473, 454, 485, 498 | 0.39, 0.51, 0.71, 0.64, 0.62, 0.69, 0.67, 0.65 | 0 |
| | 403, 395, 462, 436, 434, 435, 468, 436 | 0.37, 0.51, 0.70, 0.62, 0.69, 0.69, 0.65, 0.67 | 0 |

The write gaps after the leader's deaths at f6cd7d7 were 595, 414, 500, 442, 485, 475, 508, 431, 466, 463, 478 and 345 ms.

The proxy's steady cost at f6cd7d7, with all the watchers and writes but an eighth of the keys, was taken three times in turn with a plain client:

    go run ./bench dead --tasks 5 --clients plain,proxy --rounds 0 --warm-up 3s --duration 8s

| | p50, ms | p99, ms | nodes' cores | proxy's cores | its MB, idle | and loaded |
|---|---|---|---|---|---|---|
| plain | 3.02, 2.92, 2.71 | 14.5, 19.6, 5.6 | 5.5, 5.4, 5.1 | | | |
| proxy | 3.45, 3.74, 3.52 | 22.4, 21.4, 17.4 | 4.0, 4.1, 4.1 | 3.6, 3.8, 3.7 | 31.6, 31.9, 31.1 | 330, 326, 328 |
