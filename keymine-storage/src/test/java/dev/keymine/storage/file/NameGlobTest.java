package dev.keymine.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.KeymineException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class NameGlobTest {
  private static final List<String> GLOB_PARTS =
      List.of(
          "a", "b", "-", ",", "*", "*", "?", "{", "}", "{a,}", "{*b,?}", "[a-c]", "[!a]", "[-a]",
          "[a-]", "[^a]", "[*,}]", "[\\]", "\\*", "\\{", "]");
  private static final List<String> NAME_PARTS =
      List.of("a", "a", "b", "c", "-", ",", "*", "{", "}", "^", "\\", "\n", "]");

  @Test
  void matchesTheNamesThatTheJdkMatches() {
    SplittableRandom random = new SplittableRandom(1);
    int matchCount = 0;
    for (int i = 0; i < 10_000; i++) {
      String segment = generateText(random, GLOB_PARTS);
      // Callers expand ** themselves.
      if (segment.equals("**")) {
        continue;
      }
      NameGlob glob;
      try {
        glob = new NameGlob(segment);
      } catch (KeymineException e) {
        continue;
      }
      PathMatcher reference = FileSystems.getDefault().getPathMatcher("glob:" + segment);
      for (int j = 0; j < 10; j++) {
        String name = generateText(random, NAME_PARTS);
        boolean expected = reference.matches(Path.of(name));
        assertThat(glob.matchesName(name))
            .as("glob=%s, name=%s", segment, name)
            .isEqualTo(expected);
        matchCount += expected ? 1 : 0;
      }
    }
    assertThat(matchCount).isGreaterThan(1000);
  }

  private static String generateText(SplittableRandom random, List<String> parts) {
    return random
        .ints(random.nextInt(1, 5), 0, parts.size())
        .mapToObj(parts::get)
        .collect(Collectors.joining());
  }
}
