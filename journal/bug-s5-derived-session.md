# S5: a derived session survived the sign-out of its parent

**Found by** independent testers of confirmed state and of the clients.

**Symptom.** A session that was opened with another session's credential still worked after that one was closed.

**Cause.** A session did not record what had opened it.

**Fix.** It records its parent, and is valid only while the whole chain is. Deleting the children at a sign-out would not do: the holder of a copied credential could first evict the parent
by opening 32 more sessions.

**Test.** `PageSessionsTest.endsTheSessionsThatAClosedSessionOpened`.

**Cost.** A derived session also ends when its parent is idle for too long. The page opens sessions only with a token.
