package dev.keymine.engine.runtime;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.lattice.PackedSets;
import dev.keymine.storage.file.SharedDisk;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Moves the data of packed sets to scratch files. Any snapshot of a cover may still read a block,
 * so a file is freed by the garbage collector, or else by {@link #close}. Thread-safe.
 */
public final class SetSpool implements AutoCloseable {
  private final SharedDisk disk;

  @GuardedBy("this")
  private final Set<ScratchFile> files = Collections.newSetFromMap(new WeakHashMap<>());

  @GuardedBy("this")
  private boolean isClosed;

  public SetSpool(SharedDisk disk) {
    this.disk = disk;
  }

  /** Moves the resident blocks of {@code sets} to one new file, or throws {@code DISK_FULL}. */
  public void spillSets(PackedSets sets) {
    if (sets.countResidentBytes() > 0) {
      ScratchFile file = createFile();
      for (PackedSets.Block block : sets.blocks()) {
        block
            .data()
            .spillBytes(bytes -> {
              long offset = file.appendBytes(bytes);
              int length = bytes.length;
              return () -> file.readBytes(offset, length);
            });
      }
    }
  }

  /** A later read of a spilled block throws {@code STATE_LOST}. */
  @Override
  public synchronized void close() {
    isClosed = true;
    files.forEach(ScratchFile::close);
  }

  private synchronized ScratchFile createFile() {
    if (isClosed) {
      throw new KeymineException(ErrorCode.STATE_LOST, "The spool of agree sets is closed");
    }
    ScratchFile file = new ScratchFile(disk);
    files.add(file);
    return file;
  }
}
