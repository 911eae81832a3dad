package dev.keymine.testing.history.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** Changes the bytes of files, or deletes files. */
final class FileDamage {
  /** Every value of a shard's last row ends with a digit, which this bit turns into a letter. */
  private static final int DIGIT_BIT = 0x40;

  private FileDamage() {}

  /** Inverts one byte in about half of the files below {@code directory}, if it exists. */
  static void corruptFiles(Path directory, Random random) throws IOException {
    for (Path path : Files.exists(directory) ? listFiles(directory) : List.<Path>of()) {
      if (Files.size(path) > 0 && random.nextBoolean()) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          flipBits(file, random.nextLong(file.length()), 0xFF);
        }
      }
    }
  }

  /**
   * Deletes a coordinator's oldest closed log segment, its latest snapshot or that snapshot's
   * checksum, or inverts a byte near the start of it. Before the first of those files exists, the
   * open segment is damaged.
   */
  static void damageRaftFile(Path stateDirectory, Random random) throws IOException {
    List<Path> files = listFiles(stateDirectory.resolve("raft"));
    Comparator<Path> byIndex = Comparator.comparingLong(FileDamage::parseLastIndex);
    List<Path> targets =
        Stream.of(
                filterByName(files, "log_\\d+-\\d+").min(byIndex),
                filterByName(files, "snapshot\\.\\d+_\\d+").max(byIndex),
                filterByName(files, "snapshot\\.\\d+_\\d+\\.md5").max(byIndex))
            .flatMap(Optional::stream)
            .toList();
    Path target =
        targets.isEmpty()
            ? filterByName(files, "log_inprogress_\\d+").findAny().orElseThrow()
            : targets.get(random.nextInt(targets.size()));
    if (random.nextBoolean()) {
      Files.delete(target);
    } else {
      try (RandomAccessFile file = new RandomAccessFile(target.toFile(), "rw")) {
        flipBits(file, random.nextLong(Math.min(file.length(), 32)), 0xFF);
      }
    }
  }

  /**
   * Gives each file below {@code directory} the size of its counterpart below {@code written}, and
   * either the start or the end of the range in which the two differ.
   */
  static void tearFiles(Path directory, Path written, Random random) throws IOException {
    for (Path path : listFiles(directory)) {
      Path writtenPath = written.resolve(directory.relativize(path));
      if (Files.mismatch(path, writtenPath) < 0) {
        continue;
      }
      byte[] writtenContent = Files.readAllBytes(writtenPath);
      byte[] content = Arrays.copyOf(Files.readAllBytes(path), writtenContent.length);
      int start = Arrays.mismatch(content, writtenContent);
      if (start >= 0) {
        int last = content.length - 1;
        while (content[last] == writtenContent[last]) {
          last--;
        }
        int split = start == last ? start : random.nextInt(start + 1, last + 1);
        if (random.nextBoolean()) {
          System.arraycopy(writtenContent, start, content, start, split - start);
        } else {
          System.arraycopy(writtenContent, split, content, split, last + 1 - split);
        }
      }
      Files.write(path, content);
    }
  }

  /** Changes every value in the last row of each CSV file. A second call restores the files. */
  static void toggleLastRows(Path directory) throws IOException {
    for (Path path : listFiles(directory)) {
      FileTime modifiedTime = Files.getLastModifiedTime(path);
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        int nextByte = '\n';
        for (long offset = file.length() - 2; readByte(file, offset) != '\n'; offset--) {
          // An empty value ends with the previous delimiter, which must stay.
          if ((nextByte == '\n' || nextByte == ',') && readByte(file, offset) != ',') {
            flipBits(file, offset, DIGIT_BIT);
          }
          nextByte = readByte(file, offset);
        }
      }
      Files.setLastModifiedTime(path, modifiedTime);
    }
  }

  private static Stream<Path> filterByName(List<Path> files, String pattern) {
    return files.stream().filter(path -> path.toFile().getName().matches(pattern));
  }

  private static long parseLastIndex(Path path) {
    return Long.parseLong(path.toFile().getName().replaceAll(".*[-_](\\d+)(\\.md5)?", "$1"));
  }

  private static int readByte(RandomAccessFile file, long offset) throws IOException {
    file.seek(offset);
    return file.read();
  }

  private static void flipBits(RandomAccessFile file, long offset, int mask) throws IOException {
    int value = readByte(file, offset);
    file.seek(offset);
    file.write(value ^ mask);
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
