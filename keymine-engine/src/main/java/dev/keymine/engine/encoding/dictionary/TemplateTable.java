package dev.keymine.engine.encoding.dictionary;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.values.NumberRanges;
import dev.keymine.engine.encoding.values.PackedValues;
import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.ValueTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Merges digit templates and their number ranges, and then assigns their codes. Thread-safe. */
public final class TemplateTable {
  private final ValueHasher hasher;

  @GuardedBy("this")
  private final ValueTable templates;

  @GuardedBy("this")
  private final NumberRanges ranges = new NumberRanges();

  @GuardedBy("this")
  private boolean overflowed;

  @GuardedBy("this")
  private long @Nullable [] bases;

  @GuardedBy("this")
  private long maxCode;

  /** The bounds of the saved generations, and of the current one once it is sealed. */
  @GuardedBy("this")
  private final List<long[]> generations = new ArrayList<>();

  @GuardedBy("this")
  private CodeShifts shifts = CodeShifts.NONE;

  public TemplateTable(ValueHasher hasher, long maxBytes, LongConsumer memory) {
    this.hasher = hasher;
    templates = new ValueTable(hasher, maxBytes, memory);
  }

  /**
   * Merges templates with their alternating minimum and maximum numbers, and returns their indexes.
   * The indexes are undefined if the table overflows.
   */
  public synchronized int[] add(ValueBuffer added, long[] bounds) {
    if (bases != null) {
      throw new KeymineException(ErrorCode.STATE_LOST, "The templates are sealed");
    }
    int count = added.getCount();
    int[] hashes = new int[count];
    int[] indexes = new int[count];
    if (!overflowed) {
      hasher.hashAll(added.getValues(), count, hashes);
      templates.addAll(added.getValues(), count, hashes, indexes);
      ranges.ensureCapacity(templates.getSize());
    }
    for (int i = 0; i < count && !overflowed; i++) {
      if (indexes[i] == ValueTable.ABSENT) {
        overflowed = true;
      } else {
        ranges.add(indexes[i], bounds[2 * i], bounds[2 * i + 1]);
      }
    }
    return indexes;
  }

  /** As {@link #add}, but once sealed it returns null unless all ranges have codes already. */
  synchronized int @Nullable [] register(ValueBuffer added, long[] bounds) {
    if (bases == null) {
      return add(added, bounds);
    }
    int count = added.getCount();
    int[] hashes = new int[count];
    int[] indexes = new int[count];
    hasher.hashAll(added.getValues(), count, hashes);
    boolean covered = templates.findAll(added.getValues(), count, hashes, indexes);
    for (int i = 0; covered && i < count; i++) {
      covered = ranges.contains(indexes[i], bounds[2 * i], bounds[2 * i + 1]);
    }
    return covered || overflowed ? indexes : null;
  }

  /** Fills an empty table with the saved generations, whose codes then stay the same. */
  synchronized void restoreOnce(Supplier<List<SavedDictionaries.Partition>> readGenerations) {
    if (generations.isEmpty()) {
      List<long[]> restored = new ArrayList<>();
      for (SavedDictionaries.Partition saved : readGenerations.get()) {
        var _ = add(ValueBuffer.unpack(saved.values()), saved.bounds());
        restored.add(saved.bounds());
      }
      generations.addAll(restored);
    }
  }

  synchronized CodeShifts getShifts() {
    return shifts;
  }

  public synchronized PackedValues packTemplates() {
    return templates.getEntries().pack();
  }

  public synchronized long[] copyBounds() {
    return ranges.copyBounds(templates.getSize());
  }

  /**
   * Returns the largest code, or {@link NumberRanges#TOO_WIDE} if the column needs a dictionary.
   */
  synchronized long sealTemplates() {
    if (bases == null) {
      bases = new long[templates.getSize()];
      maxCode = overflowed ? NumberRanges.TOO_WIDE : ranges.assignBases(bases);
      if (maxCode != NumberRanges.TOO_WIDE) {
        generations.add(copyBounds());
        shifts = CodeShifts.computeShifts(generations, bases);
      }
    }
    return maxCode;
  }

  synchronized long[] getBases(long[] indexes) {
    if (bases == null) {
      throw new KeymineException(ErrorCode.STATE_LOST, "The templates are not sealed");
    }
    long[] selected = new long[indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      selected[i] = bases[(int) indexes[i]];
    }
    return selected;
  }
}
