# K1: does a data path depend on the launcher's setting for short copies?

**Found by** reading [the record of the miscompiled copy](short-copies.md): Keymine's own classes avoid the JDK's loop, and libraries were covered only by a system property.

**Result: no path does.** Of the 121 jars of the distribution, three libraries refer to `java.lang.foreign`. Their bytecode has these calls of `MemorySegment.copy` without
layouts, `copyFrom`, `fill` or `mismatch`:

| Library | Caller | Reached |
|---|---|---|
| aircompressor 3.18 | `Lz4FrameCompression` | No. Keymine uses the block decompressor `Lz4JavaDecompressor`, on arrays |
| Hardwood 1.0.1 | `LibdeflateDecompressor` | No. `Decompressors` replaces all of Hardwood's decompressors |
| hash4j 0.31.0 | None | |

Within the sources of `java.base` 25, only the linker calls those methods, to pass or return a struct by value. `ArchitectureTest` forbids them in Keymine's classes. Nothing was changed; the
property stays, for later versions of the libraries.
