# W48: the page uploaded a mix of two versions of a file

**Found by** trying [W32](bug-w32-python-upload-mixes-versions.md) on the web page.

**How it showed.** A file of 16 MiB was overwritten in place during its upload. The snapshot had 8,191 rows of the old version and 4,186,113 of the new one.

**Cause.** The page relied on the browser, which refuses to read a changed file. Chromium checks that only when it opens the file.

**Fix.** After the upload the page opens the file again. If that fails, it deletes the snapshot by its id and asks for the file again; if the deletion fails too, it says so.
As with the other clients, the snapshot exists for that moment, and stays if the tab is closed just then.

**Test.** `WebUploadTest.keepsNoSnapshotOfAFileThatChangesDuringItsUpload`. The fix has no cost.
