package dev.keymine.testing.history.table;

/** A snapshot's name, from which the checker knows the table that the snapshot must consist of. */
public record SnapshotName(String runId, int sequenceNumber, int tableIndex, boolean replicated) {
  public static SnapshotName parse(String name) {
    String[] parts = name.split("\\.", -1);
    return new SnapshotName(
        parts[0],
        Integer.parseInt(parts[1]),
        Integer.parseInt(parts[2]),
        parts[3].equals("replicated"));
  }

  @Override
  public String toString() {
    return runId
        + "."
        + sequenceNumber
        + "."
        + tableIndex
        + (replicated ? ".replicated" : ".single");
  }
}
