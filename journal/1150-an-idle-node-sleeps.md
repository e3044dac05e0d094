# 1150. An idle node sleeps

Decision: every periodic chore wakes on one beat of 40 ms, and a replica at rest is stepped only on that beat or at its next deadline. 2027-01-10.
