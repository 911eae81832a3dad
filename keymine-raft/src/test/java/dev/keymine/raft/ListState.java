package dev.keymine.raft;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.FileReference;
import dev.keymine.raft.model.ReplicatedState;
import dev.keymine.raft.model.UnreadableCommandException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * A list of strings. The commands {@code +FILE} and {@code -FILE} add and remove a file reference.
 */
final class ListState implements ReplicatedState {
  static final String INVALID_COMMAND = "invalid";

  private final List<String> values = new ArrayList<>();
  private int loadedSnapshotCount;
  private String unreadableCommand = "";
  private volatile CompletableFuture<?> applyGate = CompletableFuture.completedFuture(true);

  static byte[] encode(String command) {
    return command.getBytes(StandardCharsets.UTF_8);
  }

  static byte[] encodeReference(FileReference file) {
    return encode("+" + file.id() + " " + file.sizeBytes() + " " + file.checksum());
  }

  synchronized List<String> getValues() {
    return List.copyOf(values);
  }

  /** Blocks every later command until {@code gate} completes. */
  void blockCommandsUntil(CompletableFuture<?> gate) {
    applyGate = gate;
  }

  synchronized void setUnreadableCommand(String command) {
    unreadableCommand = command;
  }

  synchronized int getLoadedSnapshotCount() {
    return loadedSnapshotCount;
  }

  @Override
  public synchronized byte[] applyCommand(byte[] command) {
    applyGate.join();
    String value = new String(command, StandardCharsets.UTF_8).stripTrailing();
    if (!value.isEmpty() && value.equals(unreadableCommand)) {
      throw new UnreadableCommandException(new IllegalArgumentException("Unknown command"));
    }
    if (value.equals(INVALID_COMMAND)) {
      throw new KeymineException(ErrorCode.CONFLICT, "Invalid command");
    }
    if (value.startsWith("-")) {
      values.removeIf(existing -> existing.startsWith("+" + value.substring(1)));
    } else {
      values.add(value);
    }
    return encode(Integer.toString(values.size()));
  }

  @Override
  public synchronized void writeSnapshot(OutputStream output) throws IOException {
    output.write(encode(String.join("\n", values)));
  }

  @Override
  public synchronized void readSnapshot(InputStream input) throws IOException {
    values.clear();
    values.addAll(new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList());
    loadedSnapshotCount++;
  }

  @Override
  public synchronized Set<FileReference> getReferencedFiles() {
    return values.stream()
        .filter(value -> value.startsWith("+"))
        .map(value -> value.substring(1).split(" "))
        .map(fields ->
            new FileReference(fields[0], Long.parseLong(fields[1]), Long.parseLong(fields[2])))
        .collect(Collectors.toSet());
  }
}
