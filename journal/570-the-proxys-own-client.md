# The proxy's own client

Decision: the proxy calls the nodes with a client of ours, whose reader writes events to the callers' sockets without decoding them. 2027-01-08. Stands.
