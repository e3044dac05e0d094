# One turn for each key

Decision: only the node whose attempt has won tells its next loser, and a node's patience follows the rounds that it sees. 2027-01-10.

After a pause of 3 s at 6,000 writes a second, half of them on 200 keys, the build before made 5.9 attempts for each write and had not drained after 14 s. This one makes 2.0, and drains in 3 s.
