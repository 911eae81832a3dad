package dev.keymine.engine.encoding.run;

import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.protocol.DictionaryPass;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.SavedDictionary;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The dictionaries and templates that the owners of a run have saved. */
final class DictionaryCatalog {

  private final String snapshotId;
  private final Map<ColumnVersion, List<DictionaryPlanner.SavedPass>> savedPasses = new HashMap<>();
  private final Map<ColumnVersion, Integer> templateOwners = new HashMap<>();

  DictionaryCatalog(String snapshotId, List<List<SavedDictionary>> dictionariesByOwner) {
    this.snapshotId = snapshotId;
    for (int ownerIndex = 0; ownerIndex < dictionariesByOwner.size(); ownerIndex++) {
      for (SavedDictionary saved : dictionariesByOwner.get(ownerIndex)) {
        DictionaryPass pass = saved.pass();
        if (pass != null) {
          savedPasses
              .computeIfAbsent(saved.version(), _ -> new ArrayList<>())
              .add(new DictionaryPlanner.SavedPass(pass, ownerIndex, saved));
        } else {
          templateOwners.put(saved.version(), ownerIndex);
        }
      }
    }
  }

  List<DictionaryPlanner.SavedPass> listPasses(ColumnVersion version) {
    return savedPasses.getOrDefault(version, List.of());
  }

  @Nullable Integer findTemplateOwner(ColumnVersion version) {
    return templateOwners.get(version);
  }

  /**
   * Returns whether shards that lack a version may get codes from what is saved of it. Only the
   * snapshot's own root versions are patched: for any other, an ancestor costs less, or the
   * unchanged files would have to be parsed anyway.
   */
  boolean isExtensible(ColumnHeader header) {
    ColumnVersion version = header.version();
    boolean complete =
        header.isOffsetCoded()
            || templateOwners.containsKey(version)
            || hasAllPartitions(listPasses(version));
    return complete || (header.snapshotId().equals(snapshotId) && version.findParent() == null);
  }

  private static boolean hasAllPartitions(List<DictionaryPlanner.SavedPass> saved) {
    if (saved.isEmpty()) {
      return false;
    }
    DictionaryPass layout = saved.getFirst().pass();
    BitSet partitions = new BitSet();
    for (DictionaryPlanner.SavedPass part : saved) {
      for (int index : part.dictionary().partitionIndexes()) {
        partitions.set(part.pass().passIndex() * layout.partitionCount() + index);
      }
    }
    return partitions.cardinality() == layout.passCount() * layout.partitionCount();
  }
}
