# A wrong answer from a miscompiled copy

## Problem

Four of nine fresh encodings of one table, 18 million rows on 12 machines, gave results that differed from the other five and from each other.
No fault had been injected during the encodings. In the two that we examined, equal strings of one dictionary column had different codes.

## Cause

The optimizing compiler of Temurin 25.0.3 can miscompile `MemorySegment.copy` for fewer than 64 bytes, which the JDK does with a Java loop: some 8-byte
words are not copied. The message codec used it for every short array. With 504 partitions, a dictionary's replies are such arrays.

A program that only encodes and decodes messages shows it:

| JVM options | Processes with a changed array |
|---|---|
| None | 10 of 217 |
| `-Xbatch`, where a seed always gives the same outcome | 19 of 64 |
| `-Xbatch`, after the fix | 0 of 80 |

On one failing seed, `-XX:-LoopUnswitching` and `-XX:LoopUnrollLimit=0` each hid the fault. Turning off vectorization, merged stores, escape analysis
or range check elimination did not.

## Fix

`Segment.copyBytes` uses the overload with layouts, which has no such loop, and `ArchitectureTest` forbids the others. The launcher also sets the JDK's
threshold for that loop to zero, for libraries. Two further encodings on 12 machines gave the right checksum. A compiler option alone would not cover a client that another program embeds.

## Wrong guesses

| Guess | What refuted it |
|---|---|
| The new kernel, or tasks with a subset of the cover | A second job on the same encoding gave the same wrong checksum |
| A defective machine, since one group of machines failed twice in the same column | Another group failed next |
| A race in the staging or the dictionaries | 70 encodings in one process were right. They pass messages by reference, as nearly all tests do |

Checks after each step of a lookup, on the real machines, found replies whose bytes 8 to 31 were partly zero.
