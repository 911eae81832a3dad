# H16: long polls within the limits blocked `/health` and all users

**Found by** an independent tester of confirmed state.

**Symptom.** With 550 long polls from each of four users, `/health` and an admin's request got no answer.

**Cause.** Each request held one of 2,048 threads, and the limit of 600 is for each user.

**Fix.** A long poll runs on a virtual thread. Other requests can wait too, for a scan or for a permit, so once only 256 threads are left, a user who has four requests in progress gets 429.

**Rejected.** Virtual threads for all requests: formatting a large result would occupy the carriers on which the coordinators talk to each other. The guard alone would have refused long
polls that the limits allow.

**Tests.** `ConcurrentRequestsTest`; both cases timed out at `/health`.

**Cost.** Past 1,792 busy threads, requests within a user's limit can get 429, which the clients retry.
