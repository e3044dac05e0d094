# No collapse after a stall

Decision: the rivals of a hot key wait without goroutines and without the leader, and the one attempt that can win passes the queue. 2027-01-10.

The figures follow once they have all been taken.
