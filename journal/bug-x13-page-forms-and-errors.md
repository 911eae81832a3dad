# X13: forms, errors and progress on the page

**Found by** an independent tester of the web page. Each test below failed before its fix.

| Part | Showed | Cause and fix | Test |
|---|---|---|---|
| a | A column with `;` could not be extracted | The field was split at every `;`. Quoted names are now kept whole | `extractsATableWhoseKeyHasASemicolon` |
| b | An error covered the form | It was sticky. It is now above the view, and scrolled to once | `showsAnErrorInViewWithoutCoveringAForm` |
| c | A dead worker led to "Continue on" another coordinator | Both are `unavailable`. The page now asks `/health`, and offers no other coordinator to a ready leader | `offersNoOtherCoordinatorIfAWorkerFails` |
| d | A refused download showed nothing | The download manager got the refusal. Reports are now fetched by the page, and a listing is first requested with `limit=0` | `showsWhyADownloadIsRefused` |
| e | The CSV of a partial approximate search had an ordinary name | Two places made names; now one does | `namesTheDownloadOfAPartialApproximateSearch` |
| f | "Levels 0 to 1 are whole" above "Levels checked: none" | A new driver's progress starts empty. The figure now includes the saved levels | `countsTheSavedLevelsOfARestartedSearchAsChecked` |
| g | Both suggestions for a row of units gave a wrong table | The refusal knew only titles. It now also says to delete that line, or how to read the data without names | `explainsHowToUploadATableWithARowOfUnits` |
| h | "Continue on" led back to the dead leader | A follower redirects until it misses the leader. The link now names the failed coordinator, to which no follower redirects | `continuesOnAFollowerThatStillNamesTheFailedLeader` |
| i | `_bersicht_M_rz`; a refused `windows-1252 `; columns out of view | Accents are removed, the encoding is trimmed, and names wrap | `suggestsANameWithoutAccents`, `acceptsSpacesAroundTheEncoding`, `wrapsALongSnapshotName` |

The tests of e and f edit the responses in the browser, and that of h fails only the page's requests, because the real states depend on timing.

**Rejected.** For c, another error code: clients retry `unavailable`, which is right if the shard has a replica. For d, starting each download twice to see its status: the
abandoned stream would count against the user's limit. For h, linking to `/index.html`: on a follower the user would always have to sign in twice.

**Limits.** No option skips a row below the header, so for g the names are kept only by editing the file. A download that breaks after its start is reported by the browser alone.

**Cost.** One small request before a listing's download, and after a response with `unavailable`.
