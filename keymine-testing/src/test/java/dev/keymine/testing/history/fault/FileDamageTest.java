package dev.keymine.testing.history.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDamageTest {
  @Test
  void restoresALastRowWithANull(@TempDir Path directory) throws IOException {
    String original = "a,b,c\n1,2,3\n12,,4\n";
    Path file = Files.writeString(directory.resolve("shard.csv"), original);

    FileDamage.toggleLastRows(directory);
    assertThat(file).hasContent("a,b,c\n1,2,3\n1r,,t\n");

    FileDamage.toggleLastRows(directory);
    assertThat(file).hasContent(original);
  }
}
