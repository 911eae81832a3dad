package dev.keymine.server.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The time that the machine's cores have spent in each state since it started. */
record CpuTimes(Map<String, Long> millisByState) {
  /** The columns of /proc/stat, in hundredths of a second. */
  private static final List<String> STATES =
      List.of("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal");

  static CpuTimes readTimes() {
    try {
      return parseTimes(Files.readAllLines(Path.of("/proc/stat")).getFirst());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Parses the first line of /proc/stat. */
  static CpuTimes parseTimes(String line) {
    String[] ticks = line.split(" +", -1);
    Map<String, Long> millisByState = new LinkedHashMap<>();
    for (int i = 0; i < STATES.size(); i++) {
      millisByState.put(STATES.get(i), 10 * Long.parseLong(ticks[i + 1]));
    }
    return new CpuTimes(millisByState);
  }

  long getMillis(String state) {
    return millisByState.getOrDefault(state, 0L);
  }

  /** Returns the time in which a core had work, whether or not the hypervisor ran it. */
  long countRequestedMillis() {
    return STATES.stream().mapToLong(this::getMillis).sum()
        - getMillis("idle")
        - getMillis("iowait");
  }
}
