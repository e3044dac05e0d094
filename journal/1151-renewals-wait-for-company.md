# 1151. Renewals wait for company

Decision: periodic renewals of key leases leave a node in one batch each 10 ms at most. 2027-01-10.
