# W17: a locale that is not installed damages non-ASCII arguments

**Found by** an independent tester of the rules. A tester of the connectors saw the same with a file name (part of W19).

**How it showed.** With `LANG=fi_FI.UTF-8` in a container, `--rule-where "city <> 'Tromsø'"` listed a row of Tromsø for removal, with exit status 0.

**Cause.** The launcher chose UTF-8 only if the variables said `C` or `POSIX`. `setlocale` also falls back to ASCII if a locale is missing, and the JVM
then replaces each non-ASCII byte with U+FFFD.

**Fix.** The launcher asks `locale charmap`. One missing category is enough, such as an `LC_TIME` that ssh has forwarded; `locale` then still prints
`UTF-8`, so its warning counts too. The command line also refuses any argument with U+FFFD, which covers Latin-1 bytes under a UTF-8 locale.

**Rejected.** Always setting `C.UTF-8`. It is simpler, but breaks users whose terminal and locale really are Latin-1.

**Test.** `LocaleTest`.

**Cost.** One more process at each start. U+FFFD itself can no longer be typed in an argument, only in a contract file.
