# K9: mixed character sets within one CSV file go unnoticed

**Found in** the journal of the CSV reader. An independent tester of the inputs appended windows-1252 rows to a UTF-8 file, and `postcode -> city` was lost.

**Cause.** An earlier test refused any file with both valid and invalid UTF-8 sequences. It was removed, because it refused two ordinary files: windows-1252 in which `ß“` is UTF-8 by chance,
and UTF-8 with a value that a database had cut inside a character.

**Fix.** The counts of sequences only trigger a second pass, which compares whole lines. A file is refused if one line is non-ASCII UTF-8, and another is not UTF-8 even without a cut
character at the end of a field. The message names both lines. Both ordinary files are still read.

**Rejected.** A threshold on the counts: one appended row breaks a dependency, whatever its share.

**Limits.** If the only non-ASCII bytes of the other character set are capitals or `ß` at the end of a field, as in `JOSÉ`, they are the same bytes as a cut character. A file in one legacy character set
is refused if a whole line is UTF-8 by chance, as is likely in GBK; `--encoding` reads it.

**Cost.** A file with both kinds of sequence is read twice.

**Tests.** `AmbiguousRowsTest.refusesAFileWithRowsInTwoCharacterSets` and `readsUtf8WithAValueThatIsCutInsideACharacter`.

**Expected failure.** `AmbiguousRowsTest.refusesLatin1BesideUtf8AsTheLastLetterOfAField`.

**Since 0.5.0.** The exception for a cut character is removed, which closes the rest. See [foreign-formats](foreign-formats.md).
